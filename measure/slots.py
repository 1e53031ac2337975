#!/usr/bin/env python3
"""Counts the runs of sea.c that a worker takes at once. By default it plays runs of 4 GiB in 128 GB and in 8 GB at a quarter of
that size, and needs 32 GB. It exits 0 if the first took 26 and the second one, and neither held more than its --memory."""
import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from fleet import Row
from rig import Rig
from usage import Census

HERE = Path(__file__).resolve().parent
TARGETS = {"half": (128e9, 26), "laptop": (8e9, 1)}  # --memory at full size, and runs


def held_bytes(pid: int) -> int:
    """The jail's memory is shared, so each page is divided among the processes that map it."""
    total = 0
    for member in Census().family(pid):
        try:
            rollup = Path(f"/proc/{member}/smaps_rollup").read_text()
        except OSError:  # it has ended
            continue
        total += sum(int(line.split()[1]) << 10 for line in rollup.splitlines() if line.startswith(("Pss_Anon:", "Pss_Shmem:")))
    return total


def count(rig: Rig, mib: int, for_s: float) -> Row:
    subprocess.run(["cc", "-O3", "-mavx2", "-o", rig.folder / "sea", HERE / "sea.c"], check=True)
    (lab := rig.folder / "lab").mkdir()
    rig.leader()
    trial = ["../sea", "1", str(mib), "40", "0", "0"]
    if (reply := rig.client.call("program", "add", "sea", "--jail-only", "--trial-time", "8s", "--", *trial, cwd=lab, limit=None))["status"] != 0:
        sys.exit(reply["stderr"])
    figures: Row = {}
    for name, (full_bytes, _) in TARGETS.items():
        rig.once("owner", "add", name, "--slots", 64, save=(token := rig.folder / f"{name}.token"))
        figures[name] = {"memory_bytes": int(full_bytes * mib / 4096), "runs": 0, "held_bytes": 0}
        rig.workers.append(rig.launch(name, [rig.client.binary, "worker", "--name", name, "--token-file", token, "--slots", 64,
                                             "--memory", figures[name]["memory_bytes"], "--disk", "2TB"]))
    jobs = ({"name": f"j{i}", "program": "sea", "args": [str(n) for n in (i, mib, 10**6, 0, 0)]} for i in range(200))
    (batch := rig.folder / "batch.jsonl").write_text("\n".join(map(json.dumps, jobs)))
    rig.once("submit", batch, "--batch", "sea", "--run-time", "1h")
    for _ in range(round(for_s / 3)):
        time.sleep(3)
        for worker in rig.workers:
            assert worker.child
            most, status = figures[worker.name], json.loads((worker.data / "status.json").read_text())
            most["runs"], most["held_bytes"] = max(most["runs"], status["running"]), max(most["held_bytes"], held_bytes(worker.child.pid))
    return figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin", type=Path, help="the twinstep to measure")
    parser.add_argument("--mib", type=int, default=1024, help="a run's memory; the workers have as much more or less")
    parser.add_argument("--seconds", type=float, default=60, help="how long it watches")
    parser.add_argument("--port", type=int, default=7400)
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        rig = Rig(flags.bin.resolve(), Path(folder), 1, flags.port, [], "", None)
        try:
            figures = count(rig, flags.mib, flags.seconds)
        finally:
            rig.stop()
    print(json.dumps(figures))
    return int(any(f["runs"] < TARGETS[name][1] or f["held_bytes"] > f["memory_bytes"] for name, f in figures.items()))


if __name__ == "__main__":
    sys.exit(main())
