"""The nights that `night.py` plays. Every host derives the same jobs and fleet from a name, a seed and the number of cores."""
import math
import random
from dataclasses import dataclass, field, replace

from fleet import Machine, Row

ROGUES = "lie:rate=0.1", "flip:rate=0.1", "mute:rate=0.1", "stall:rate=0.1", "slow:factor=20"
COAST_CELLS, COAST_STEP_S, COAST_SAVED = 100_000, 1.2e-3, 25_000


@dataclass
class Load:
    jobs_name: str  # loads with the same jobs share their bare runs
    jobs: list[Row] = field(repr=False)
    machines: list[Machine]  # each is one worker, on a core of its own
    loss: float = 0
    kill_leader_s: float = math.inf
    patience_s: float = 520
    shared_bytes: int = 4_000_000
    trial: tuple[int, ...] = 1, 1000, COAST_CELLS, COAST_SAVED
    limits: tuple[str, ...] = "--disk", "2GB", "--memory", "2GB"  # of each worker


def ocean(rng: random.Random, count: int, steps: int) -> list[Row]:
    return [{"name": f"m{i:06}", "program": "lab-ocean", "steps": steps, "input": f"nx=16 ny=16 seed={rng.getrandbits(32)} wind={rng.randint(50, 150)}"}
            for i in range(count)]


def coast(rng: random.Random, count: int, run_s: float, cells: int = COAST_CELLS, saved: int = COAST_SAVED) -> list[Row]:
    step_s = COAST_STEP_S * (cells / COAST_CELLS)
    return [{"name": f"m{i:06}", "program": "coast", "files": ["forcing.bin"],
             "args": [str(n) for n in (rng.getrandbits(31), round(run_s * rng.uniform(0.7, 1.3) / step_s), cells, saved)]}
            for i in range(count)]


def fleet(rng: random.Random, cores: int, many_owners: bool, faults: bool, drift: bool, hour_s: float = 0) -> list[Machine]:
    """Of 1,024 cores, 1,000 are honest, 14 are rogues and 10 are trusted. With `hour_s`, 5% of the honest ones leave each hour."""
    trusted, rogues = max(1, cores * 10 // 1024), max(1, cores * 14 // 1024)
    machines = [Machine(f"home-{i}" if many_owners and i % 2 else "abacbadbace"[i % 11] + "-centre",
                        misbehave=f"reorder:rate=0.0025,seed={rng.getrandbits(31)}" if drift else "",
                        leaves_s=rng.expovariate(0.05) * hour_s if hour_s else math.inf) for i in range(cores - trusted - rogues)]
    machines += [Machine("trusted", trusted=True) for _ in range(trusted)]
    if faults:
        machines += [Machine(f"rogue-{i}", f"{ROGUES[i % len(ROGUES)]},seed={rng.getrandbits(31)}", turns_s=0) for i in range(rogues)]
    rng.shuffle(machines)
    return machines


def large(jobs: random.Random, rng: random.Random, count: int, share: float) -> Load:
    """The large night's shape, with a share of its sizes. The first sixth of the machines are volunteers, and two of those cheat.

    The cheats have one owner, so that no job has both and ends both-wrong."""
    run_s, cells, saved = 120 * share, round(share * 2**28), round(share * 25e6)
    trusted = max(1, count // 12)
    machines = [Machine("rogue", f"{kind}:rate=1,seed={rng.getrandbits(31)}", turns_s=0) for kind in ("lie", "flip")]
    machines += [Machine(f"home-{i}") for i in range(2, count // 6)]
    rented = [Machine(f"cloud-{i % 4}") for i in range(count - trusted - len(machines))]
    for i in range(count // 12):
        rented[i] = replace(rented[i], leaves_s=rng.uniform(1, 4) * run_s)
    machines += rented + [Machine("trusted", trusted=True)] * trusted
    return Load(f"large-{cells}", coast(jobs, round(2.5 * count), run_s, cells, saved), machines, 0.05, patience_s=2400,
                shared_bytes=round(share * 1e9), trial=(1, 4, cells, saved), limits=("--disk", "24GB", "--memory", "7GB"))


def load(name: str, seed: int, cores: int) -> Load:
    """A name may end in a dot and anything, which gives the same jobs to another fleet."""
    jobs, rng, share = random.Random(seed), random.Random(f"{name} {seed}"), cores / 1024
    match name.partition(".")[0]:
        case "calm":  # 40,000 runs of 200,000 steps, on five owners, and nothing goes wrong
            return Load("brief", ocean(jobs, round(40_000 * share), 200_000), fleet(rng, cores, False, False, False))
        case "brief":  # the same with cheats, drift, 5% of messages lost and a killed leader. Half of the machines have an owner each.
            return Load("brief", ocean(jobs, round(40_000 * share), 200_000), fleet(rng, cores, True, True, True), 0.05, 15)
        case "tiny":  # runs so short that only the coordinators matter
            return Load("tiny", ocean(jobs, round(100_000 * share), 10_000), fleet(rng, cores, False, False, False))
        case "lab":  # the lab's night, with an hour in 32 s: an executable, 13 jobs a machine, and machines that leave for good
            return Load("lab", coast(jobs, round(13_333 * share), 8), fleet(rng, cores, True, True, False, 32), 0.05, 120)
        case "large":
            return large(jobs, rng, cores, 1)
        case "large_rehearsal":
            return large(jobs, rng, cores, 1 / 64)
    raise SystemExit(f"no load is called {name}")
