"""The standard workloads: batches, a fleet, message loss, faults, and upper limits on the figures."""
from collections.abc import Callable
from random import Random

from fleet import CORES, Row
from hard_nights import HARD_NIGHTS
from miniatures import MINIATURES


def batch(rng: Random, count: int, steps: Callable[[], int], at_s: float = 0, grid: int = 16, wind: tuple[int, int] = (50, 150)) -> Row:
    return {"at_s": at_s, "jobs": [
        {"name": f"m{i:05}", "program": "ocean", "steps": steps(),
         "input": f"nx={grid} ny={grid} seed={rng.getrandbits(32)} wind={rng.randint(*wind)}"} for i in range(count)]}


def worker(rng: Random, owner: str, spec: str = "") -> Row:
    return {"owner": owner, "misbehave": spec and f"{spec}{',' if ':' in spec else ':'}seed={rng.getrandbits(31)}"}


def honest(rng: Random, count: int, spec: str = "") -> list[Row]:
    """A few owners hold most of the machines."""
    return [worker(rng, "abacbadbace"[i % 11] + "-cloud", spec) for i in range(count)]


def rogues(rng: Random, *specs: str) -> list[Row]:
    return [worker(rng, f"rogue-{i}", spec) for i, spec in enumerate(specs)]


def fault(at_done: float, do: str, target: str, for_s: float, share: float | None = None) -> Row:
    return {"at_done": at_done, "do": do, "target": target, "for_s": for_s, "share": share}


def smoke(rng: Random) -> Row:
    """Every kind of cheat is caught, on even and odd step counts."""
    def steps() -> int:
        return rng.choice([1, 2, 3, 1023, 1024, 1025, 20_000, 200_000])
    return {"batches": [batch(rng, 400, steps)], "loss": 0, "faults": [],
            "workers": honest(rng, 6) + rogues(rng, "lie", "lie:step=1", "flip", "lazy", "badproof", "badoutput", "mute",
                                               "stall", "slow:factor=5")}


def calm(rng: Random) -> Row:
    """The night with nothing going wrong: what verification itself costs."""
    return {"batches": [batch(rng, 40_000, lambda: 200_000)], "workers": honest(rng, CORES), "loss": 0, "faults": [],
            "limits": {"ratio": 1.05, "coordinator_cpu": 0.015, "faults": 0, "drifts": 0, "worker_mb": 100}}


def night(rng: Random) -> Row:
    """The main job: 0.5% of honest pairs disagree, 5% of messages are lost, some cheat, and the leader dies."""
    return {"batches": [batch(rng, 40_000, lambda: 200_000)], "loss": 0.05,
            "workers": honest(rng, CORES, "reorder:rate=0.0025") + rogues(
                rng, "lie:rate=0.1", "flip:rate=0.1", "mute:rate=0.1", "stall:rate=0.1", "slow:factor=20"),
            "faults": [fault(0.5, "kill", "leader", 10)],
            "limits": {"ratio": 1.08, "coordinator_cpu": 0.02, "gap_s": 3, "tail99_s": 12, "rounds": 6, "replayed": 0.001, "idle_faults": 0},
            "floors": {"drifts": 1}}


def real_size(rng: Random) -> Row:
    """The night on an ordinary executable with 100 MB of memory: 27 runs a core, as in the lab's, but each far shorter."""
    jobs = [{"name": f"m{i:05}", "program": "basin", "steps": (steps := rng.randint(900, 1100)),
             "args": [str(rng.getrandbits(31)), str(steps)]} for i in range(27 * CORES // 2)]
    return {"batches": [{"at_s": 0, "jobs": jobs}], "loss": 0.05,
            "workers": honest(rng, CORES) + rogues(rng, "lie:rate=0.5", "flip:rate=0.5"),
            "faults": [fault(0.5, "kill", "leader", 10)],
            "limits": {"ratio": 1.20, "coordinator_cpu": 0.015, "stored_mb": 30, "worker_written_mb": 250, "replayed": 0, "rounds": 6},
            "floors": {"stored_mb": 8}}  # or the disk's writes are not being counted


def crashes(rng: Random) -> Row:
    """Many disputes, uneven runs, and every kind of crash."""
    def steps() -> int:
        return min(400_000, int(5_000 * rng.paretovariate(1.3)))
    return {"batches": [batch(rng, 2_500 * CORES, steps), batch(rng, 50, steps, at_s=5)], "loss": 0.05,
            "workers": honest(rng, 24) + rogues(rng, *["lie:rate=0.004", "flip:rate=0.002", "badproof:rate=0.001"] * 20),
            "faults": [fault(0.02, "kill", "leader", 2), fault(0.1, "kill", "coordinators", 2),
                       fault(0.2, "pause", "leader", 8), fault(0.3, "kill", "workers", 3, 0.5),
                       fault(0.4, "wipe", "follower", 1), fault(0.5, "rollback", "workers", 1, 0.3),
                       fault(0.6, "rollback", "leader", 1), fault(0.7, "pause", "workers", 15, 0.3),
                       fault(0.8, "wipe", "workers", 1, 0.3), fault(0.9, "wipe", "leader", 1)]}


def drift(rng: Random) -> Row:
    """Honest owners sum in the same wrong order, so they often agree with each other, beside real faults."""
    return {"batches": [batch(rng, 4_000, lambda: 20_000), batch(rng, 400, lambda: 50_000, grid=32, wind=(0, 0))],
            "loss": 0, "faults": [],
            "workers": honest(rng, 8) + honest(rng, 8, "reorder:rate=0.2") + honest(rng, 4, "reorder")
            + rogues(rng, "flip:rate=0.2", "lie:rate=0.2")}


def silent(rng: Random) -> Row:
    """A fifth of the machines lie and then say nothing. That must not move their jobs onto the trusted side."""
    return {"batches": [batch(rng, 200 * CORES, lambda: 200_000)], "loss": 0, "faults": [],
            "workers": honest(rng, CORES) + rogues(rng, *["mute:rate=0.05", "mute"] * max(1, CORES // 8)),
            "limits": {"replayed": 0.001, "coordinator_cpu": 0.02}}


def one_party(rng: Random) -> Row:
    """Twelve volunteers tell the same lies. They are one party, so none may ever be accepted."""
    plot = f"lie:rate=0.5,seed={rng.getrandbits(31)}"
    return {"batches": [batch(rng, 2_000, lambda: 20_000)], "loss": 0.05, "faults": [],
            "workers": honest(rng, 16) + [{"owner": f"home-{i}", "party": "volunteers", "misbehave": plot} for i in range(12)],
            "limits": {"unnamed": 1}}


def small_batches(rng: Random) -> Row:
    """Some batch is always at its end, on a busy fleet whose machines stall, go silent and die."""
    def size() -> int:
        return min(150, int(6 * rng.paretovariate(0.9)))
    return {"batches": [batch(rng, size(), lambda: 200_000, at_s=i * 14 / CORES) for i in range(120)], "loss": 0.05,
            "workers": honest(rng, CORES) + rogues(rng, *["stall:rate=0.2", "mute:rate=0.2"] * 3),
            "faults": [fault(share / 10, "kill", "workers", 6, 0.15) for share in range(1, 9)],
            "limits": {"replayed": 0.001, "coordinator_cpu": 0.03}}


def idle_fleet(rng: Random) -> Row:
    """100 jobs on 100 machines with 8 slots. So that every slot has a core when it wants one, each sleeps for most of its time."""
    factor = 640 // CORES
    return {**on_idle_machines(rng, 100, 4000, f"slow:factor={factor}"),
            "add_flags": ["--function", "time_step", "--every", "4"], "submit_flags": ["--run-time", f"{4 * factor}s"]}


def idle_cores(rng: Random) -> Row:
    """The same at full speed and with automatic steps, but with only one job for every four cores."""
    return on_idle_machines(rng, max(2, CORES // 4), 12_000, "")


def on_idle_machines(rng: Random, count: int, steps: int, spec: str) -> Row:
    size = [str(steps), "100000", "10000"]
    jobs = [{"name": f"m{i:05}", "program": "coast", "steps": steps, "files": ["models/forcing.bin"], "args": [str(rng.getrandbits(31)), *size]}
            for i in range(count)]
    return {"batches": [{"at_s": 0, "jobs": jobs}], "trial": ["1", *size], "loss": 0, "faults": [],
            "workers": [{**worker(rng, f"lab-{i % 20}", spec), "slots": 8} for i in range(count)], "limits": {"run_times": 1.4, "replayed": 0}}


def volunteers(rng: Random) -> Row:
    """The real night's shape: about 27 runs a core, machines of unlike speed, and some that leave. For 20 cores or more."""
    speeds = honest(rng, 12) + honest(rng, 8, "slow:factor=2") + honest(rng, 8, "slow:factor=4")
    return {"batches": [batch(rng, 250, lambda: 4_000_000)], "loss": 0.05,
            "workers": speeds + honest(rng, 4, "slow:factor=10"),
            "faults": [fault(0.3, "kill", "workers", 10, 0.15), fault(0.85, "kill", "workers", 40, 0.1)],
            "limits": {"ratio": 1.25, "replayed": 0}}


def boinc_short(rng: Random) -> Row:
    """The load of 0.25 s runs that we also gave BOINC. The three BOINC loads are for 12 cores: use taskset."""
    return twelve_hosts(batch(rng, 300, lambda: 200_000))


def boinc_long(rng: Random) -> Row:
    """BOINC's load of 21 s runs."""
    return twelve_hosts(batch(rng, 36, lambda: 16_000_000))


def boinc_shared_fault(rng: Random) -> Row:
    """Four owners share one fault. A pair of them is beyond the promises, so `wrong` is reported and not judged."""
    return {**twelve_hosts(batch(rng, 30, lambda: 200_000), *["lie:step=123456,seed=1"] * 4),
            "collusion": True, "limits": {"unnamed": 1}}


def twelve_hosts(jobs: Row, *specs: str) -> Row:
    specs += ("",) * (12 - len(specs))
    return {"batches": [jobs], "loss": 0, "faults": [],
            "workers": [{"owner": f"host-{i}", "misbehave": spec} for i, spec in enumerate(specs)]}


WORKLOADS: dict[str, Callable[[Random], Row]] = {make.__name__: make for make in (
    smoke, calm, night, real_size, crashes, drift, silent, one_party, small_batches, idle_fleet, idle_cores, volunteers,
    boinc_short, boinc_long, boinc_shared_fault)} | MINIATURES | HARD_NIGHTS
