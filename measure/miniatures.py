"""The lab's night and the large night, in miniature. See journal/miniatures.md.

Each has a slot for most of the cores, and its hours pass in seconds. Runs for each slot, and departures for each run, are those
of the full night. Sizes shrink with the clock, so a transfer takes the same part of a run. The lab's link shrinks with the fleet.
"""
import math
from collections.abc import Callable
from random import Random

from fleet import CORES, Row, trusted

HOURS = 40  # after that nobody leaves, so that even a very slow night ends
REPLACED_AFTER_H = 0.05
VOLUNTEER, RENTED = {"up_mbit": 20, "down_mbit": 100}, {"up_mbit": 1000, "down_mbit": 1000}
# More than their share. The log, the reports and each node's copy of the input use these links too, and shrink with neither.
NODE_MBIT = 100
# A first guess. `accept` fits the steps to its machine.
OCEAN_CELL_S, COAST_CELL_S = 3.6e-9, 12e-9


def fleet_slots(cores: int) -> int:
    """The other cores are for the coordinators, the trusted slots and the lab."""
    return max(4, cores - max(2, cores // 8))


def cheat(rng: Random, owner: str, turns_s: float) -> Row:
    return {"owner": owner, "misbehave": f"lie:seed={rng.getrandbits(31)}", "turns_s": turns_s, **VOLUNTEER}


def leave(rng: Random, machines: list[Row], per_hour: float, hour_s: float) -> list[Row]:
    """Spreads the departures evenly over the chances, or a small fleet would lose twice as many on one seed as on another."""
    offset = rng.random()
    for i, machine in enumerate(rng.sample(machines, len(machines))):
        hours = -math.log(1 - (i + offset) / len(machines)) / per_hour
        if i < len(machines) * 3 // 4 and hours < HOURS:
            machine["leaves_s"] = hours * hour_s
    return machines


def replace(rng: Random, machines: list[Row], per_hour: float, hour_s: float, together_h: float = math.inf) -> list[Row]:
    """Has machines leave at an even pace, and a fifth of them at one time. Each is replaced, under a new name."""
    gap_h, offset, seats = 1 / (per_hour * len(machines)), rng.random(), list(machines)
    departures = [((i + offset) * gap_h, 1) for i in range(int(HOURS / gap_h))]
    departures += [(together_h, round(len(seats) / 5))] * (together_h < HOURS)
    for at_h, count in sorted(departures):
        present = [seat for seat, machine in enumerate(seats) if machine.get("joins_s", 0) < at_h * hour_s]
        for seat in rng.sample(present, count):
            gone, seats[seat] = seats[seat], {**seats[seat], "joins_s": (at_h + REPLACED_AFTER_H) * hour_s}
            gone["leaves_s"] = at_h * hour_s
            machines.append(seats[seat])
    return machines


def lab_night(rng: Random, cores: int = CORES, replaced: bool = False) -> Row:
    """40,000 runs of 15 minutes on 3,000 machines, with 29 trusted slots. Of the machines, 5% leave each hour."""
    hour_s, slots = 16, fleet_slots(cores)
    share, hostile = slots / 3000, math.ceil(slots * 0.02)
    jobs = []
    for i in range(round(40_000 * share)):
        run_s, grid = hour_s / 4 * rng.uniform(0.7, 1.3), rng.randint(44, 76)  # 10 MB of output on average, at full size
        jobs.append({"name": f"m{i:05}", "program": "lab-ocean", "steps": round(run_s / OCEAN_CELL_S / grid**2), "run_s": run_s,
                     "input": f"nx={grid} ny={grid} seed={rng.getrandbits(32)} wind={rng.randint(50, 150)}", "output_bytes": 12 * grid**2})
    honest: list[Row] = [{"owner": f"centre-{rng.randrange(5)}" if i % 2 else f"owner-{i}", **VOLUNTEER,
               "misbehave": f"reorder:rate=0.0025,seed={rng.getrandbits(31)}"} for i in range(slots - hostile)]
    workers = replace(rng, honest, 0.05, hour_s) if replaced else leave(rng, honest, 0.05, hour_s)
    workers += [cheat(rng, f"rogue-{i}", 0) for i in range(hostile)]
    return {"batches": [{"at_s": 0, "jobs": jobs}], "workers": workers + [trusted(29 * share)], "loss": 0.05, "faults": [],
            "miniature": True, "early_download": True, "links": {"node_mbit": NODE_MBIT, "lab_mbit": 1000 * share},
            "limits": {"off_simulator": 0.05}}


def lab_night_replaced(rng: Random, cores: int = CORES) -> Row:
    """The lab's night, where each machine that leaves is replaced."""
    return lab_night(rng, cores, replaced=True)


def large_night(rng: Random, cores: int = CORES, attacked: bool = False) -> Row:
    """100,000 runs of 1.5 hours on 40,000 slots, most of them rented. Of the machines, 10% are replaced each hour."""
    hour_s, slots = 12, fleet_slots(cores)
    share, gb = slots / 40_000, 1e9 * hour_s / 3600
    jobs: list[Row] = []
    for i in range(round(100_000 * share)):
        run_s = hour_s * min(4, rng.lognormvariate(math.log(1.5) - 0.125, 0.5))
        cells, saved = round(rng.uniform(2, 6) * gb / 16), round(rng.uniform(0.1, 0.3) * gb / 8)
        steps = round(run_s / COAST_CELL_S / cells)
        jobs.append({"name": f"m{i:05}", "program": "coast", "steps": steps, "run_s": run_s, "output_bytes": 8 * saved,
                     "files": ["models/forcing.bin"], "args": [str(n) for n in (rng.getrandbits(31), steps, cells, saved)]})
    guess = Random(jobs[0]["args"][0])
    for job in jobs:
        job["declared_s"] = job["run_s"] * guess.uniform(0.8, 1.2)
    hostile, volunteers = math.ceil(slots * (0.1 if attacked else 0.02)), round(slots * 0.08)
    honest: list[Row] = [{"owner": f"home-{i}", **VOLUNTEER} for i in range(volunteers)]
    while (left := slots - hostile - sum(m.get("slots", 1) for m in honest)) > 0:
        honest.append({"owner": f"cloud-{len(honest) % 4}", "slots": min(left, rng.choice([1, 2, 4])), "interchangeable": True, **RENTED})
    workers = replace(rng, honest, 0.1, hour_s, together_h=rng.uniform(2, 6))
    workers += [cheat(rng, f"rogue-{i}", attacked * rng.uniform(3, 5) * hour_s) for i in range(hostile)]
    return {"batches": [{"at_s": 0, "jobs": jobs}], "workers": workers + [trusted(math.ceil(slots * 0.06))], "loss": 0.05, "faults": [],
            "miniature": True, "early_download": True, "links": {"node_mbit": NODE_MBIT, "lab_mbit": 10_000 * share},
            "bucket": True, "shared_bytes": round(gb), "state_bytes": round(4 * gb), "trial": [1, 35, round(6 * gb / 16), round(0.3 * gb / 8)],
            "limits": {} if attacked else {"ratio": 1.35, "trusted_work": 0.03}}


def large_night_attacked(rng: Random, cores: int = CORES) -> Row:
    """The large night, where a tenth of the slots turn hostile half way. It must end, and be right."""
    return large_night(rng, cores, attacked=True)


MINIATURES: dict[str, Callable[..., Row]] = {
    "lab_night": lab_night, "lab_night_replaced": lab_night_replaced, "large_night": large_night, "large_night_attacked": large_night_attacked}
