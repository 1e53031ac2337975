#!/usr/bin/env python3
"""Plays a miniature in the simulator of this checkout: the same jobs, machines and departures as `accept` has on that seed.

    measure/simulator.py lab_night --seed 1 --cores 32
"""
import argparse
import json
import math
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from random import Random

sys.dont_write_bytecode = True
from fleet import CORES, Machine, Row, declared_slots, set_trusted_slots
from miniatures import MINIATURES

ROOT = Path(__file__).resolve().parent.parent
# What a run costs a worker beyond the bare model, and how an executable is cut into steps. Measured: see journal/miniatures.md.
STEP_FUNCTION = {"Jail": 0.03, "StartUp": 0.02}
EXECUTABLE = {"Executable": True, "Jail": 0.03, "StartUp": 0.1, "TrialSeconds": 0.5, "StepSeconds": 0.11}


def rate(machine: Machine, kind: str) -> float:
    given = re.search(r"rate=([\d.]+)", machine.misbehave)
    return machine.misbehave.startswith(kind) * (float(given[1]) if given else 1)


def describe(load: Row, machines: list[Machine], runs_s: list[float], stretch: float) -> Row:
    """The night as internal/testbed/sim/miniature_test.go reads it."""
    jobs, declared = load["batches"][0]["jobs"], declared_slots(machines)
    return {
        **(EXECUTABLE if "args" in jobs[0] else STEP_FUNCTION), "Loss": load["loss"], "SharedBytes": load.get("shared_bytes", 0),
        "NodeMbit": load["links"]["node_mbit"] / stretch, "LabMbit": load["links"]["lab_mbit"] / stretch, "Bucket": bool(load.get("bucket")),
        "Jobs": [{"Seconds": run_s, "Declared": job.get("declared_s", 0) * stretch,
                  "OutputBytes": job["output_bytes"], "StateBytes": load.get("state_bytes", job["output_bytes"])}
                 for job, run_s in zip(jobs, runs_s)],
        "Machines": [{"Owner": m.owner, "Slots": m.slots, "Declared": declared[m.owner], "Speed": m.speed, "Trusted": m.trusted,
                      "Interchangeable": m.interchangeable,
                      "Drifts": rate(m, "reorder"), "Lies": rate(m, "lie"), "UpMbit": m.up_mbit, "DownMbit": m.down_mbit,
                      "Joins": m.joins_s, "Leaves": m.leaves_s if m.leaves_s < math.inf else 0, "Turns": m.turns_s if m.turns_s < math.inf else 0}
                     for m in machines]}


def build(folder: Path) -> Path:
    subprocess.run(["go", "test", "-c", "-o", folder / "sim.test", "./internal/testbed/sim"], cwd=ROOT, check=True)
    return folder / "sim.test"


def simulate(simulator: Path, night: Row) -> dict[str, float]:
    """Returns the medians of several plays, and the range of their ratios."""
    (file := simulator.with_name("miniature.json")).write_text(json.dumps(night))
    done = subprocess.run([simulator, "-test.run", "TestMiniature", "-miniature", file], stdout=subprocess.PIPE, text=True)
    if done.returncode:
        sys.exit(f"FAIL: the simulator says\n{done.stdout}")
    plays = [json.loads(line) for line in done.stdout.splitlines() if line.startswith("{")]
    ratios = [play["ratio"] for play in plays]
    return {**{f"simulated_{name}": statistics.median(play[name] for play in plays) for name in plays[0]},
            "simulated_best": min(ratios), "simulated_worst": max(ratios)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", choices=MINIATURES)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, default=CORES, help="of the machine that the miniature is for")
    parser.add_argument("--run-s", type=float, help="the `run_s` of a real run, times its `host_slowed`")
    parser.add_argument("--trusted-slots", type=float, help="as for `accept`")
    args = parser.parse_args()
    load = MINIATURES[args.workload](Random(args.seed), args.cores)
    if args.trusted_slots:
        set_trusted_slots(load, args.trusted_slots)
    runs_s = [job["run_s"] for job in load["batches"][0]["jobs"]]
    stretch = args.run_s / statistics.mean(runs_s) if args.run_s else 1
    night = describe(load, [Machine(**worker).stretched(stretch) for worker in load["workers"]], [s * stretch for s in runs_s], stretch)
    with tempfile.TemporaryDirectory() as folder:
        figures = simulate(build(Path(folder)), night)
    print(args.workload, *(f"{name}={round(value, 3)}" for name, value in figures.items()))


if __name__ == "__main__":
    main()
