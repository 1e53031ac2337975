#!/usr/bin/env python3
"""Profiles one honest run of sea.c on a worker, from its grant to its root. It exits 0 if hashing took at most 3% of that. It needs perf."""
import argparse
import json
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from fleet import Machine, Row
from rig import Rig
from usage import Census

HERE = Path(__file__).resolve().parent
TARGET_PERCENT, HISTORY_FILES, HISTORY_MIB = 3, 10, 20


def first_attempt(rig: Rig) -> Row:
    attempts: list[Row] = rig.rows("job", "sea", "only")[0].get("attempts") or [{}]
    return attempts[0]


def percent_in(report: str, symbol: str) -> float:
    return sum(float(line.split("%")[0]) for line in report.splitlines() if symbol in line and not line.startswith("#"))


def profile(rig: Rig, args: list[str]) -> Row:
    subprocess.run(["cc", "-O3", "-mavx2", "-o", rig.folder / "sea", HERE / "sea.c"], check=True)
    (lab := rig.folder / "lab").mkdir()
    rig.leader()
    began = time.monotonic()
    if (reply := rig.client.call("program", "add", "sea", "--jail-only", "--", "../sea", *args, cwd=lab, limit=None))["status"] != 0:
        sys.exit(reply["stderr"])
    adding_s = time.monotonic() - began
    rig.enrol([Machine("ada", disk="2TB"), Machine("bob", disk="2TB")], loss=0)
    (batch := rig.folder / "batch.jsonl").write_text(json.dumps({"name": "only", "program": "sea", "args": args}))
    rig.once("submit", batch, "--batch", "sea")
    while not (name := first_attempt(rig).get("worker")):
        time.sleep(0.2)
    worker = next(w for w in rig.workers if w.name == name)
    assert worker.child
    samples, steps = rig.folder / "samples", 0
    # The worker's children were started for its admission, so perf must be told of them.
    family = ",".join(map(str, Census().family(worker.child.pid)))
    with subprocess.Popen(["perf", "record", "-q", "-F", "99", "-e", "cpu-clock", "-o", samples, "-p", family]) as perf:
        while (attempt := first_attempt(rig))["state"] == "running":
            steps = max([steps, *map(int, re.findall(r"at step (\d+)", attempt.get("note", "")))])
            time.sleep(1)
        perf.send_signal(signal.SIGINT)
    report = subprocess.run(["perf", "report", "-i", samples, "-n", "--sort", "sym", "--stdio"], check=True, capture_output=True, text=True).stdout
    run_s = sum(int(line.split()[1]) for line in report.splitlines() if line.strip() and not line.startswith("#")) / 99
    return {"adding_s": round(adding_s), "run_s": round(run_s), "steps": steps,
            "fingerprints_percent": round(percent_in(report, "xxh3"), 2), "sha256_percent": round(percent_in(report, "sha256"), 2)}


def finish(rig: Rig, args: list[str]) -> Row:
    """Waits for the job's check, and compares its output with a bare run's."""
    if (reply := rig.client.call("wait", "sea", limit=None))["status"] != 0:
        sys.exit(reply["stderr"])
    print(rig.printed("job", "sea", "only").decode(), file=sys.stderr)
    rig.once("results", "sea", "--out", out := rig.folder / "out")
    (bare := rig.folder / "bare").mkdir()
    (bare / "stdout").write_bytes(subprocess.run([rig.folder / "sea", *args], cwd=bare, check=True, capture_output=True).stdout)
    return {"right": all(file.read_bytes() == (out / "only" / file.name).read_bytes() for file in bare.iterdir())}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin", type=Path, help="the twinstep to measure")
    parser.add_argument("--mib", type=int, default=4096, help="the model's memory; the whole run needs three times as much")
    parser.add_argument("--time-steps", type=int, default=900, help="each takes about 0.17 s for each GiB")
    parser.add_argument("--whole", action="store_true", help="go on until the job is accepted, and check its output")
    parser.add_argument("--port", type=int, default=7400)
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        rig = Rig(flags.bin.resolve(), Path(folder), 1, flags.port, [], "", None)
        try:
            figures = profile(rig, args := [str(n) for n in (1, flags.mib, flags.time_steps, HISTORY_FILES, HISTORY_MIB)])
            if flags.whole:
                figures |= finish(rig, args)
        finally:
            rig.stop()
    print(json.dumps(figures))
    return int(figures["fingerprints_percent"] + figures["sha256_percent"] > TARGET_PERCENT or not figures.get("right", True))


if __name__ == "__main__":
    sys.exit(main())
