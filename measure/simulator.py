#!/usr/bin/env python3
"""Plays nights in the simulator of this checkout, with the same jobs, machines and departures as `accept` has on each seed.

    measure/simulator.py hard --seeds 100                # every hard night: the median and the worst
    measure/simulator.py hard --seeds 20 --clock 100     # with runs of many minutes, beside which no fixed wait matters
    measure/simulator.py few_runs --seed 7 --account     # where one night's time went
    measure/simulator.py lab_night --seeds 15 --cores 32
"""
import argparse
import json
import math
import re
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random

sys.dont_write_bytecode = True
from fleet import CORES, Machine, Row, declared_slots, set_trusted_slots
from hard_nights import HARD_NIGHTS, STEPS_IN_A_RUN
from limit import Limit, limits, ratios
from miniatures import MINIATURES
from stories import spread

ROOT = Path(__file__).resolve().parent.parent
# What a run costs a worker beyond the bare model, and how an executable is cut into steps. Measured: see journal/miniatures.md.
STEP_FUNCTION = {"Jail": 0.03, "StartUp": 0.02}
EXECUTABLE = {"Executable": True, "Jail": 0.03, "StartUp": 0.1, "TrialSeconds": 0.5, "StepSeconds": 0.11}
# The same for a hard night, and the part of a core that a worker uses even when it is idle. See journal/hard-nights.md.
HARD_START_UP_S, HARD_STEP_S, IDLE_WORKER = 0.05, 0.0006, 0.005
HARD_CHECKING_TAKES = 1  # Its model waits for each cell, so the checking translation does not slow it. See journal/retake.md.
PAYLOAD = 0.95  # of the bytes on an uplink. The rest are headers.
NODE_PACE = 2  # among slow machines, a node has the processor time of so many
PLAYERS = {"lie": "lie", "flip": "flip", "reorder": "drift"}
REPLAYS = 15


@dataclass(frozen=True)
class Play:
    night: Row  # as internal/testbed/sim/miniature_test.go reads it
    bounds: list[Limit]  # of a hard night's batches


def describe_machine(m: Machine, declared: int, share: float) -> Row:
    options = dict(re.findall(r"(\w+)=([\d.]+)", m.misbehave))
    return {"Owner": m.owner, "Slots": m.slots, "Declared": declared, "Speed": m.speed * share - IDLE_WORKER * (share < 1), "Trusted": m.trusted,
            "Interchangeable": m.interchangeable, "UpMbit": m.up_mbit * PAYLOAD, "DownMbit": m.down_mbit,
            "Kind": PLAYERS.get(m.misbehave.partition(":")[0], ""), "Rate": float(options.get("rate", 1)), "Seed": int(options.get("seed", 0)),
            "Joins": m.joins_s, "Notice": m.notice_s, "Leaves": m.leaves_s if m.leaves_s < math.inf else 0, "Turns": m.turns_s if m.turns_s < math.inf else 0}


def describe(load: Row, machines: list[Machine], runs_s: list[list[float]], stretch: float, seed: int) -> Play:
    """`runs_s` has the bare times of each batch's jobs, at speed 1."""
    declared, share = declared_slots(machines), load.get("core_share", 1)
    night = {
        **(EXECUTABLE if "args" in load["batches"][0]["jobs"][0] else STEP_FUNCTION),
        "Seed": seed, "Loss": load["loss"], "SharedBytes": load.get("shared_bytes", 0), "NodeSpeed": min(1, NODE_PACE * share),
        "NodeMbit": load["links"]["node_mbit"] / stretch, "LabMbit": load["links"]["lab_mbit"] / stretch, "Bucket": bool(load.get("bucket")),
        "Batches": [{"At": batch["at_s"], "Jobs": [{"Seconds": run_s * share, "Declared": job.get("declared_s", 0) * stretch,
                                                    "OutputBytes": job["output_bytes"], "StateBytes": load.get("state_bytes", job["output_bytes"])}
                                                   for job, run_s in zip(batch["jobs"], its_runs_s)]}
                    for batch, its_runs_s in zip(load["batches"], runs_s)],
        "Machines": [describe_machine(m, declared[m.owner], share) for m in machines]}
    if "target" not in load:
        return Play(night, [])
    trial_s = statistics.mean(runs_s[0]) * share
    night |= {"TrialSeconds": trial_s, "StepSeconds": trial_s / STEPS_IN_A_RUN, "StartUp": HARD_START_UP_S,
              "CheckingTakes": HARD_CHECKING_TAKES, "Jail": EXECUTABLE["Jail"] + HARD_STEP_S * STEPS_IN_A_RUN / trial_s}
    return Play(night, limits(load, machines, runs_s, stretch))


def build(folder: Path) -> Path:
    subprocess.run(["go", "test", "-c", "-o", folder / "sim.test", "./internal/testbed/sim"], cwd=ROOT, check=True)
    return folder / "sim.test"


def simulate(simulator: Path, plays: list[Play], account: bool = False) -> list[dict[str, float]]:
    """Plays them side by side, and returns the figures of each. The simulator checks the promises."""
    (file := simulator.with_name("miniatures.json")).write_text(json.dumps([play.night for play in plays]))
    done = subprocess.run([simulator, "-test.run", "TestMiniature", f"-test.v={str(account).lower()}", "-miniature", file], stdout=subprocess.PIPE, text=True)
    if done.returncode:
        sys.exit("\n".join(["FAIL: the simulator says", *(line for line in done.stdout.splitlines() if not line.startswith("{"))]))
    if account:
        print(done.stdout)
    told = sorted((json.loads(line) for line in done.stdout.splitlines() if line.startswith("{")), key=lambda row: int(row["play"]))
    return [{name: row[name] for name in ("ratio", "trusted_work", "idle")} | (ratios(row["took_s"], play.bounds) if play.bounds else {})
            for play, row in zip(plays, told, strict=True)]


def replay(simulator: Path, load: Row, machines: list[Machine], runs_s: list[list[float]], stretch: float) -> dict[str, float]:
    """Returns the medians of several plays of one night, and the range of their ratios. They differ only in the draws and the lost messages."""
    plays = simulate(simulator, [describe(load, machines, runs_s, stretch, seed) for seed in range(REPLAYS)])
    return {**{f"simulated_{name}": statistics.median(play[name] for play in plays) for name in plays[0]},
            "simulated_best": min(play["ratio"] for play in plays), "simulated_worst": max(play["ratio"] for play in plays)}


def draw(name: str, seed: int, args: argparse.Namespace) -> tuple[Row, Play]:
    """The links keep their speeds under a slower clock, and the bytes grow."""
    load = HARD_NIGHTS[name](Random(seed)) if name in HARD_NIGHTS else MINIATURES[name](Random(seed), args.cores)
    if args.trusted_slots:
        set_trusted_slots(load, args.trusted_slots)
    if args.core_share and "core_share" in load:
        load["core_share"] = args.core_share
    for part in load, *load["batches"], *(job for batch in load["batches"] for job in batch["jobs"]):
        for key in part.keys() & {"at_s", "run_s", "declared_s", "output_bytes", "state_bytes", "shared_bytes"}:
            part[key] *= args.clock
    machines = [replace(m.stretched(args.clock), up_mbit=m.up_mbit, down_mbit=m.down_mbit) for m in (Machine(**worker) for worker in load["workers"])]
    return load, describe(load, machines, [[job["run_s"] for job in batch["jobs"]] for batch in load["batches"]], 1, seed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("nights", nargs="+", choices=["hard", *HARD_NIGHTS, *MINIATURES])
    parser.add_argument("--seed", type=int, default=1, help="the first")
    parser.add_argument("--seeds", type=int, default=1, help="how many")
    parser.add_argument("--clock", type=int, default=1, help="make all of a night's times and sizes so many times as large")
    parser.add_argument("--cores", type=int, default=CORES, help="of the machine that a miniature is for")
    for flag in "--trusted-slots", "--core-share":
        parser.add_argument(flag, type=float, help="as for `accept`")
    parser.add_argument("--account", action="store_true", help="print each night's work, idle time and last jobs")
    args = parser.parse_args()
    seeds, medians = range(args.seed, args.seed + args.seeds), {}
    with tempfile.TemporaryDirectory() as folder:
        simulator = build(Path(folder))
        print(f"{'night':21}target  median (error)    best     90%   worst (seed)  trusted work   idle")
        for name in (name for asked in args.nights for name in (HARD_NIGHTS if asked == "hard" else [asked])):
            loads, plays = zip(*(draw(name, seed, args) for seed in seeds))
            judged, target = loads[0].get("target", ("ratio", math.nan))
            told = simulate(simulator, list(plays), args.account)
            figures = [row[judged] for row in told]
            best, most, worst = spread(figures, 0, 0.9, 1)
            # The count of seeds below the true median has a standard deviation of half the root of their number.
            low, high = spread(figures, 0.5 - 0.5 / math.sqrt(args.seeds), 0.5 + 0.5 / math.sqrt(args.seeds))
            medians[name] = statistics.median(figures)
            trusted, idle = (statistics.median(row[figure] for row in told) for figure in ("trusted_work", "idle"))
            print(f"{name:21}{target:6.2f}{medians[name]:8.2f} {f'({(high - low) / 2:.2f})':7}{best:8.2f}{most:8.2f}{worst:8.2f} "
                  f"{f'({seeds[figures.index(worst)]})':8}{trusted:12.1%}{idle:7.0%}", flush=True)
    print("simulated", *(f"{name}={median:.3f}" for name, median in medians.items()))


if __name__ == "__main__":
    main()
