#!/usr/bin/env python3
"""Times one dispute over a run of sea.c, from the two roots to the verdict, on shaped links. It needs root.
It exits 0 if the right worker and step were named within ten minutes, and the two sides sent at most one state."""
import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from fleet import Machine, Row
from links import Links
from rig import Rig, Stuck

HERE = Path(__file__).resolve().parent
TARGET_S = 600
HEADERS, OTHER_BYTES = 1.06, 64e6  # what a link carries beside a state


def play(rig: Rig, links: Links, flags: argparse.Namespace) -> Row:
    args = [str(n) for n in (1, flags.mib, flags.time_steps, 2, 8)]
    subprocess.run(["cc", "-O3", "-mavx2", "-o", rig.folder / "sea", HERE / "sea.c"], check=True)
    (lab := rig.folder / "lab").mkdir()
    rig.leader()
    if (reply := rig.client.call("program", "add", "sea", "--jail-only", "--", "../sea", *args, cwd=lab, limit=None))["status"] != 0:
        sys.exit(reply["stderr"])
    machines = [Machine("ada", up_mbit=flags.honest_mbit, disk="2TB"), Machine("eve", f"{flags.kind}:step={flags.step}", up_mbit=flags.cheat_mbit, disk="2TB")]
    rig.enrol(machines, loss=0)
    if not flags.replays:
        for node in rig.nodes:
            rig.call("workers", "drain", f"referee/{node.name}")
    (batch := rig.folder / "batch.jsonl").write_text(json.dumps({"name": "only", "program": "sea", "args": args}))
    rig.once("submit", batch, "--batch", "sea", "--both-at-once")

    def sent_bytes() -> list[float]:
        sending_s = links.sending_s()
        return [sending_s[str(rig.started[i].address)] * m.up_mbit * 1e6 / 8 for i, m in enumerate(machines)]

    began, sending_ms = time.monotonic(), []
    before = sent_bytes()
    while not (verdicts := rig.rows("verdicts")):
        if time.monotonic() - began > flags.limit_s:
            raise Stuck("no verdict:\n" + rig.printed("job", "sea", "only").decode())
        time.sleep(1)
        if sum(now := sent_bytes()) - sum(before) > 2e5:
            sending_ms.append(time.time() * 1000)
        before = now
    pair = rig.rows("job", "sea", "only")[0]["attempts"][:2]
    roots_ms, verdict, sent = max(a["ended_ms"] for a in pair), verdicts[0], sent_bytes()
    print(rig.printed("job", "sea", "only").decode(), file=sys.stderr)
    return {"run_s": round(min(a["ended_ms"] - a["granted_ms"] for a in pair) / 1000),
            "sending_s": [round((ms - roots_ms) / 1000) for ms in sending_ms[:1] + sending_ms[-1:]],
            "verdict_s": round((verdict["issued_ms"] - roots_ms) / 1000), "kind": verdict["kind"],
            "right": [(d["worker"], d["step"]) for d in rig.misdeeds()][:1] == [(verdict["worker"], verdict["step"])],
            "honest_mb": round(sent[0] / 1e6), "cheat_mb": round(sent[1] / 1e6)}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin", type=Path, help="the twinstep to measure")
    parser.add_argument("--kind", choices=["lie", "flip", "mute"], default="lie")
    parser.add_argument("--step", type=int, default=6, help="the one that goes wrong; the first few only fill the memory")
    parser.add_argument("--mib", type=int, default=4096, help="the model's memory; the whole run needs five times as much, and as much disk")
    parser.add_argument("--time-steps", type=int, default=400, help="each takes about 0.17 s for each GiB")
    parser.add_argument("--honest-mbit", type=float, default=1000)
    parser.add_argument("--cheat-mbit", type=float, default=20)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--replays", action="store_true", help="let the nodes run trusted replays, without which a mute cheat is never named")
    parser.add_argument("--limit-s", type=float, default=3600)
    flags = parser.parse_args()
    links = Links()
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)  # each process runs as a user of its own
        rig = Rig(flags.bin.resolve(), Path(folder), flags.nodes, 7400, [], "", links)
        try:
            figures = play(rig, links, flags)
        finally:
            rig.stop()
    print(json.dumps(figures))
    one_state = (figures["honest_mb"] + figures["cheat_mb"]) * 1e6 <= HEADERS * (flags.mib << 20) + OTHER_BYTES
    return int(not (figures["right"] and figures["verdict_s"] <= TARGET_S and one_state))


if __name__ == "__main__":
    sys.exit(main())
