"""Nights of the kinds that twinstep finds hardest. `accept` and the simulator both play these definitions. See journal/hard-nights.md.

Times are in seconds, and a job's `run_s` is on a machine whose `pace` is 1. Such a machine has CORE_SHARE of a core, so a night is
the same on any host with NIGHT_CORES, and six fit side by side on 32. Every seed has the same amount of each hardship, and differs in
which jobs and machines it meets, and when. The lab passes no flag, and no owner is interchangeable.
"""
import math
from collections.abc import Callable
from random import Random
from statistics import NormalDist

from fleet import Row

CORE_SHARE, NIGHT_CORES = 0.2, 5
# A model's run of minutes has thousands of automatic steps. These would have twenty, and so no section to sign until they end.
STEPS_IN_A_RUN = 128
QUICK_LINK, NOTICE_S = {"up_mbit": 100, "down_mbit": 100}, 2
CELLS, OUTPUT_BYTES = 25_000, 100_000
CELL_S = 30e-9  # a first guess. `accept` fits the steps to its machine.


def cores_needed(core_share: float) -> int:
    return math.ceil(round(NIGHT_CORES * core_share / CORE_SHARE, 6))


def evenly(rng: Random, count: int, low: float = 0, high: float = 1) -> list[float]:
    """One random number from each of so many equal parts of a range, in a random order."""
    return rng.sample([low + (high - low) * (i + rng.random()) / count for i in range(count)], count)


def lengths(rng: Random, count: int, mean_s: float, sigma: float) -> list[float]:
    """Log-normal, without the last 2% at either end."""
    drawn = [math.exp(sigma * NormalDist().inv_cdf(share)) for share in evenly(rng, count, 0.02, 0.98)]
    return [mean_s * count * length / sum(drawn) for length in drawn]


def roughly(rng: Random, run_s: float) -> float:
    return run_s * rng.uniform(0.8, 1.2)


def wrongly(rng: Random, run_s: float) -> float:
    """What people ask of a batch scheduler: a guess with a wide margin, rounded up."""
    guess_s = 2 * run_s * rng.lognormvariate(0, 0.5)
    return next((round_s for round_s in (15, 30, 60) if guess_s <= round_s), 120)


def batch(rng: Random, runs_s: list[float], declare: Callable[[Random, float], float], at_s: float = 0,
          cells: int = CELLS, output_bytes: int = OUTPUT_BYTES) -> Row:
    jobs = []
    for i, run_s in enumerate(runs_s):
        steps = round(run_s * CORE_SHARE / CELL_S / cells)
        jobs.append({"name": f"m{i:05}", "program": "coast", "steps": steps, "run_s": run_s, "declared_s": declare(rng, run_s),
                     "output_bytes": output_bytes, "files": ["models/forcing.bin"],
                     "args": [str(n) for n in (rng.getrandbits(31), steps, cells, output_bytes // 8)]})
    return {"at_s": at_s, "jobs": jobs}


def fleet(rng: Random, count: int, slowest: float) -> list[Row]:
    """Three centres have half of the machines, and each of the others has an owner of its own. Speeds are spread evenly in their logarithm."""
    return [{"owner": f"home-{i}" if i % 2 else f"centre-{i % 3}", "pace": slowest**share, **QUICK_LINK} for i, share in enumerate(evenly(rng, count))]


def lose(rng: Random, machines: list[Row], count: int, from_s: float, until_s: float, notice_s: float = 0) -> None:
    """Has some of those that would have stayed leave for good."""
    for at_s in evenly(rng, count, from_s, until_s):
        there = [m for m in machines if "leaves_s" not in m and "misbehave" not in m and m.get("joins_s", 0) + 2 * NOTICE_S < at_s]
        rng.choice(there).update(leaves_s=at_s, notice_s=notice_s)


def corrupt(rng: Random, machines: list[Row], *kinds: str) -> None:
    """Has some machines cheat, each in its own way. They have one owner, so no job has two of them and ends both-wrong."""
    for machine, kind in zip(rng.sample([m for m in machines if m["owner"].startswith("home")], len(kinds)), kinds):
        machine.update(owner="rogue", misbehave=f"{kind},seed={rng.getrandbits(31)}")


def night(batches: list[Row], machines: list[Row], target: float, cells: int = CELLS, trusted: int = 1) -> Row:
    machines = machines + [{"owner": "trusted", "trusted": True, **QUICK_LINK}] * trusted
    return {"batches": batches, "workers": machines, "loss": 0.05, "faults": [], "miniature": True, "early_download": True,
            "core_share": CORE_SHARE, "links": {"node_mbit": 1000, "lab_mbit": 100}, "shared_bytes": 100_000, "state_bytes": 16 * cells,
            "target": ("ratio", target), "limits": {"both_wrong": 0, "unnamed": 1}}


def few_runs(rng: Random) -> Row:
    """Three runs a slot. The longest takes five times as long as the shortest, and their declared lengths say little. Two machines are lost, and one lies."""
    machines = fleet(rng, 22, 0.6)
    corrupt(rng, machines, "lie:rate=1")
    lose(rng, machines, 2, 15, 60)
    return night([batch(rng, lengths(rng, 31, 15.5, 0.4), wrongly)], machines, 1.5)


def arriving(rng: Random) -> list[Row]:
    """Speeds differ fourfold. Half of the machines are rented, and arrive during the first half of the night."""
    machines = fleet(rng, 30, 0.3)
    for machine, at_s in zip(rng.sample(machines, 15), evenly(rng, 15, 2, 25)):
        machine["joins_s"] = at_s
    return machines


def changing_fleet(rng: Random) -> Row:
    """A fleet of unlike speeds grows to twice its size. Then a tenth of it is taken back, with notice."""
    machines = arriving(rng)
    lose(rng, machines, 3, 25, 55, NOTICE_S)
    return night([batch(rng, lengths(rng, 56, 8, 0.3), roughly)], machines, 1.4)


def many_lost(rng: Random) -> Row:
    """The same, and a third of the machines are also lost with no notice."""
    machines = arriving(rng)
    lose(rng, machines, 3, 25, 55, NOTICE_S)
    lose(rng, machines, 10, 15, 65)
    return night([batch(rng, lengths(rng, 38, 11, 0.3), roughly)], machines, 1.45, trusted=2)


def thin_uplinks(rng: Random) -> Row:
    """Two machines in three have thin uplinks, on which a state takes longer than a run. One machine lies, and one flips bits."""
    cells, machines = 200_000, fleet(rng, 22, 0.7)
    for machine, share in zip(rng.sample(machines, 15), evenly(rng, 15)):
        machine["up_mbit"] = 0.85 * 4**share
    corrupt(rng, machines, "lie:rate=1", "flip:rate=0.5")
    return night([batch(rng, lengths(rng, 52, 10, 0.3), roughly, cells=cells, output_bytes=1_600_000)], machines, 1.4, cells)


def late_turn(rng: Random) -> Row:
    """One owner has over a fifth of the fleet. It is honest for half of the night, and then all its machines lie."""
    machines, turns_s, plot = fleet(rng, 17, 0.7), rng.uniform(25, 35), f"lie:rate=1,seed={rng.getrandbits(31)}"
    machines += [{**m, "owner": "sleeper", "turns_s": turns_s, "misbehave": plot} for m in fleet(rng, 5, 0.7)]
    return night([batch(rng, lengths(rng, 58, 8.5, 0.3), roughly)], machines, 1.5)


def small_beside(rng: Random) -> Row:
    """Five batches of three short jobs come while the runs of `few_runs` fill the fleet. The figure is the worst one's wait, over its own limit."""
    load = few_runs(rng)
    load["batches"] += [batch(rng, lengths(rng, 3, 2.5, 0.1), roughly, at_s) for at_s in sorted(evenly(rng, 5, 2, 45))]
    return {**load, "target": ("small_ratio", 4)}


HARD_NIGHTS: dict[str, Callable[[Random], Row]] = {make.__name__: make for make in (
    few_runs, changing_fleet, many_lost, thin_uplinks, late_turn, small_beside)}
