"""Faults while something is short: memory, an uplink, or machines. Also generated code, and commands that wait through a pause or an upgrade."""
import contextlib
import os
import random
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from threading import Event

from bulk import new_input, prepare
from cluster import Process
from jobs import MODELS
from lost import Line, expect_clean, kill_leader, terminate
from overlaps import Command, replace_leader, visible
from thrift import count_bytes, shape
from upgrades import start_with, stop_cleanly
from world import World, beside, long_faults, ocean, pardon, staged, trial, until, watch

SET_ASIDE = "set a run aside"


def add(w: World, model: str, flags: list[object], *args: object) -> None:
    subprocess.run(["gcc", "-O2", "-w", "-o", w.jobs.folder / model, MODELS / "pressures" / f"{model}.c"], check=True)
    w.insist("program", "add", model, "--json", *flags, "--", w.jobs.folder / model, *args, patience=0, limit=200)


def job(w: World, model: str, *args: object) -> Line:
    return {"program": model, "args": [str(arg) for arg in (w.rng.getrandbits(30), *args)]}


def all_attempts(w: World) -> list[Line]:
    return [a for batch, jobs in w.batches.items() for line in jobs for story in w.read("job", batch, line["name"]) for a in story["attempts"]]


def spoil(w: World, path: Path, how: str) -> None:
    w.record.add("fault", kind=f"{how} a file", victims=[str(path.relative_to(w.folder))])
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        size = os.fstat(file.fileno()).st_size
        if how == "cut short":
            file.truncate(size // 2)
        elif how == "delete":
            path.unlink()
        for at in range(size // 2, size, 50_000) if how == "rot" else []:
            os.pwrite(file.fileno(), bytes(byte ^ 1 for byte in os.pread(file.fileno(), 1, at)), at)


def large_files(folder: Path, least: int) -> Iterator[Path]:
    for path in (Path(home, name) for home, _, names in os.walk(folder) for name in names):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and path.stat().st_size >= least:
                yield path


def memory_mb(worker: Process) -> int:
    """Its share of every page that it or one of its descendants has mapped."""
    def below(pid: str) -> int:
        with contextlib.suppress(OSError, IndexError):
            children = [child for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]
            return int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("Pss:")[1].split()[0]) + sum(map(below, children))
        return 0
    return below(str(child.pid)) * 1024 // 10**6 if (child := worker.child) else 0


@trial(on_request=True, calm={}, harmed={"harmed": True})
def set_aside(w: World, harmed: bool = False) -> None:
    """Runs outgrow their trial on workers that are full, and a liar makes those answer. A worker is harmed just after it has set a run aside."""
    def count(worker: Process) -> int:
        return int((w.folder / f"{worker.name}.log").read_text(errors="replace").count(SET_ASIDE))

    def meter(stop: Event) -> None:
        peak, before = 0, [0] * len(full)
        while not stop.wait(0.3):
            now = [memory_mb(worker) for worker in full]
            peak, before = max(peak, *(min(pair) for pair in zip(now, before))), now
        w.expect("D217", f"the most that a worker held, {peak} MB, is within its {limit}", 0 < peak <= limit, True)

    def harm(stop: Event) -> None:
        for how in ("rot", "kill", "cut short", "leader", "delete", "pause"):
            seen = {worker: count(worker) for worker in full}
            while not (hit := [worker for worker in full if count(worker) > seen[worker]]):
                if stop.wait(0.1):
                    return
            if how == "kill":
                w.kill(hit[0]), w.start(hit[0])
            elif how == "leader":
                kill_leader(w)
            elif how == "pause":
                w.pause(hit[0]), stop.wait(12), w.resume(hit[0])
            else:
                for path in large_files(hit[0].data, 10 << 20):
                    spoil(w, path, how)

    limit = 700
    add(w, "swell", ["--memory-mib", 256], 1, 24, 0, 20)
    full = [w.worker(name, slots=3, declared=3, flags=["--memory", f"{limit}MB"]) for name in ("ada", "bob")]
    w.worker("cheat", f"lie:rate=1,seed={w.seed}")
    w.online()
    with beside(meter, lambda stop: pardon(w, stop), *[harm] * harmed):
        while len(w.batches) < 5 and sum(map(count, full)) < (8 if harmed else 3):
            w.submit(batch := f"b{len(w.batches)}", [job(w, "swell", 24, 190, 12) for _ in range(6)], "--run-time", "20s")
            w.take(batch, 300)
    staged("a run was set aside", sum(map(count, full)))
    w.record.add("set-aside", count=sum(map(count, full)))
    if not harmed:
        lost = [a for a in all_attempts(w) if a["worker"] in ("ada", "bob") and not a.get("root")]
        w.expect("D216", "honest runs that gave no root", lost, [])
        w.expect("D216", "suspects", [line["name"] for line in w.read("workers") if line["suspicion"] and line["name"] != "cheat"], [])
    expect_clean(w, "D216", "ada", "bob")
    w.finish(120, 120)


@trial(on_request=True)
def generated_code(w: World) -> None:
    """Cheats go wrong amid generated code, while workers restart from checkpoints and nodes fail. Some jobs run in legs."""
    add(w, "forge", [], 1, 150)
    for name in ("ada", "bob", "cy"):
        w.worker(name)
    w.worker("cheat", f"lie:rate=0.5,seed={w.seed}"), w.worker("mute", f"mute:rate=0.3,seed={w.seed + 1}")
    with beside(lambda stop: pardon(w, stop), *long_faults(w)[::2]):
        for n, flags in enumerate(["", "--leg 40", "--trusted-share 1"]):
            w.submit(f"b{n}", [job(w, "forge", w.rng.choice([1, 150, 150, 400])) for _ in range(8 if n == 0 else 3)], *flags.split())
        w.take("b0", 150)
    w.finish(300, 120)


@trial(on_request=True)
def sent_from_trace(w: World) -> None:
    """Both holders of an output are on thin links. In mid-upload, the sender's trace rots, is cut short or deleted, or the sender is killed."""
    prepare(w, bucket=False)
    workers = [w.worker(name) for name in ("ada", "bob", "cy")]
    w.online()
    shape(workers, "src", 700)
    counters = {worker: count_bytes(f"ip saddr {worker.address}") for worker in workers}
    for n, how in enumerate(["rot", "cut short", "delete", "kill", "rot, and kill", "rot all"]):
        before = {worker: sent() for worker, sent in counters.items()}
        w.submit(f"b{n}", [job(w, "bulk", 48)])
        sender = until("an upload", lambda: [worker for worker, sent in counters.items() if sent() > before[worker] + 500_000], 120)[0]
        for worker in workers if how == "rot all" else [sender] * (how != "kill"):
            for path in large_files(worker.data, 5 << 20):
                spoil(w, path, "rot" if "rot" in how else how)
        if "kill" in how:
            w.kill(sender), w.start(sender)
        w.expect("D218", f"the status of `wait` after: {how}", w.wait(f"b{n}", 240)["status"], 0)
    expect_clean(w, "D218", "ada", "bob", "cy")
    w.finish()


@trial(on_request=True, calm={}, false={"quick": "badoutput:rate=0.5,seed=1"}, withheld={"quick": "withhold:rate=0.5,seed=1"}, harmed={"harmed": True})
def quicker_holder(w: World, quick: str = "", harmed: bool = False) -> None:
    """One holder of each output sends 100 kB/s. The other is quick, but may send false bytes, send nothing, or fail with the nodes."""
    def harm(stop: Event) -> None:
        rng = random.Random(w.seed)
        while not stop.wait(rng.uniform(3, 8)):
            w.kill(other) if rng.random() < 0.5 else w.wipe(other)
            w.start(other)

    prepare(w, bucket=False)
    thin, other = w.worker("thin"), w.worker("quick", quick, declared=4)
    spares = [w.worker("spare")] if quick else []  # or no honest pair would be left
    w.online()
    shape([thin, *spares], "src", 100)
    sent = count_bytes(f"ip saddr {thin.address}")
    with beside(lambda stop: pardon(w, stop), *[harm, long_faults(w)[0]] * harmed):
        w.submit("night", [job(w, "bulk", 12) for _ in range(12)])
        w.take("night", 90)
    w.wait("night", 300)
    w.record.add("sent", bytes=sent(), outputs=12 * 12 << 17)
    if not quick and not harmed:
        w.expect("D219", f"the thin link carried {sent()} bytes, which is less than half of the outputs", sent() < 6 * 12 << 17, True)
    if not harmed:
        w.expect("D219", "the thin worker is under suspicion", [bool(line["suspicion"]) for line in w.read("workers") if line["name"] == "thin"], [False])
    expect_clean(w, "D219", "thin")
    w.finish()


@trial(on_request=True, **{how: {"how": how} for how in ("calm", "rot", "delete", "leader", "gone", "thin_liar")})
def one_side(w: World, how: str) -> None:
    """A liar's first parts have reached the nodes, and the honest side is on a thin link. Then the nodes' copies are damaged, the leader is wiped, or the liar goes."""
    w.jobs.add_program("basin")
    ada, liar = w.worker("ada"), w.worker("liar", f"lie:rate=1,seed={w.seed},step=30")
    w.online()
    thin, quick = (liar, ada) if how == "thin_liar" else (ada, liar)
    shape([thin], "src", 100)
    counters = {worker: count_bytes(f"ip saddr {worker.address}") for worker in (thin, quick)}
    old = {path for node in w.nodes for path in large_files(node.data / "blobs", 0)}

    def copies() -> list[Path]:
        return [path for node in w.nodes for path in large_files(node.data / "blobs", 200_000) if path not in old and len(path.name) == 64]

    w.submit("night", [{**job(w, "basin", 60), "steps": 60}])
    until("two nodes have a part", lambda: len({path.relative_to(w.folder).parts[1] for path in copies()}) > 1, 120)
    if how in ("rot", "delete"):
        for path in copies():
            spoil(w, path, how)
    elif how == "leader":
        w.wipe(leader := w.cluster.leader()), w.start(leader)
    elif how == "gone":
        w.wipe(liar)
    harmed_ms = time.time() * 1000
    verdicts = until("a verdict", lambda: w.read("verdicts"), 240, needed=False)
    staged("the fault came before the verdict", how in ("calm", "thin_liar") or all(line["issued_ms"] > harmed_ms for line in verdicts))
    w.record.add("sent", thin=counters[thin](), quick=counters[quick]())
    if how in ("calm", "thin_liar"):
        w.expect("D220", f"the thin side sent {counters[thin]()} bytes, which is less than half a state", counters[thin]() < 2 << 20, True)
    w.expect("D220", "the honest side is under suspicion", [bool(line["suspicion"]) for line in w.read("workers") if line["name"] == "ada"], [False])
    w.worker("bob")
    w.finish(200, 120)
    w.expect("D41", "the status of a backup", w.call("backup", w.jobs.folder / "last.tar")["status"], 0)


@trial(on_request=True, liars={}, colluders={"colluders": True})
def uneven_fleet(w: World, colluders: bool = False) -> None:
    """Few runs, of lengths that are wrongly declared, on machines of unlike speeds that leave, return, freeze and are cut off with work waiting."""
    def churn(mine: list[Process]) -> Callable[[Event], None]:
        def play(stop: Event) -> None:
            rng = random.Random(f"{w.seed} {mine[0].name}")
            while not stop.wait(rng.uniform(2, 6)):
                worker, (harm, mend) = rng.choice(mine), rng.choice(faults)
                harm(worker)
                stop.wait(rng.choice([0, 2, 15]))
                mend(worker)
        return play

    faults: list[tuple[Callable[[Process], object], Callable[[Process], object]]] = [
        (w.kill, w.start), (w.wipe, w.start), (lambda worker: terminate(w, worker, 2), w.start), (w.pause, w.resume),
        (lambda worker: w.cut([worker], w.nodes), lambda worker: w.cut([worker], w.nodes, "del"))]
    honest = [w.worker(f"honest-{n}", "slow:factor=3" * (n == 0), drop=0.05 * (n % 2), flags=["--grace", "2s"]) for n in range(4)]
    for n in range(2):
        w.worker(f"cheat-{n}", f"lie:rate=0.4,seed={w.seed + n * (not colluders)}")
    w.worker("rented")
    w.online()
    w.insist("workers", "trust", "rented")
    with beside(churn(honest[:2]), churn(honest[2:]), long_faults(w)[0], lambda stop: pardon(w, stop), lambda stop: watch(w, stop)):
        for n, declared in enumerate(["10m", "100ms", "5s"]):
            w.submit(f"b{n}", [ocean(w.rng.getrandbits(30), w.rng.choice([20_000, 60_000, 400_000])) for _ in range(14)], "--run-time", declared)
            w.take(f"b{n}", 45)
    w.finish(300, 120)


@trial(on_request=True)
def offers(w: World) -> None:
    """A worker has fetched the input of a job that it has not been granted. Just then it is lost, frozen or restarted, or the leader dies."""
    def offered() -> tuple[Process, str] | None:
        for worker in workers:
            for path in large_files(worker.data / "inputs", size) if worker.child else []:
                with contextlib.suppress(FileNotFoundError):
                    name = f"j{(path.stat().st_size - size) >> 17}"  # each has a size of its own
                    if len(path.name) == 64 and name in names and (worker, name) not in seen:
                        seen.add((worker, name))
                        if all(a["worker"] != worker.name for a in w.insist("job", "night", name, "--json")["lines"][0]["attempts"]):
                            return worker, name
        return None

    size, names = 5 << 20, [f"j{n}" for n in range(20)]
    seen: set[tuple[Process, str]] = set()
    add(w, "swell", [], 1, 8, 0, 100)
    workers = [w.worker(f"honest-{n}", "slow:factor=6") for n in range(5)]
    w.worker("cheat", f"lie:rate=1,seed={w.seed}")
    w.online()
    w.submit("night", [{**job(w, "swell", 8, 0, 300), "files": [{"name": "own", "path": new_input(w, "night", name, size + (n << 17))}]} for n, name in enumerate(names)])
    until("each has been granted a job", lambda: {worker.name for worker in workers} <= {a["worker"] for a in all_attempts(w)}, 120)
    while offered():  # those are the inputs of admission tests
        pass
    for how in ("lost", "leader", "frozen", "restarted"):
        worker, name = until("an offer", offered, 150)
        if how == "lost":
            w.wipe(worker)
        elif how == "leader":
            kill_leader(w)
        elif how == "frozen":
            w.pause(worker)
            time.sleep(15)
            w.resume(worker)
        else:
            w.kill(worker), w.start(worker)
        w.record.add("offered", worker=worker.name, job=name, then=how)
    w.expect("D228", "the status of `wait`", w.wait("night", 500)["status"], 0)
    expect_clean(w, "D228", *(worker.name for worker in workers))
    w.finish()


@trial(on_request=True)
def waits_through_pause(w: World) -> None:
    """`submit --out` and `exec` wait through a pause in which all nodes stop. Then their batches are resumed or cancelled."""
    def truth_of(batch: str) -> dict[str, str]:
        return {line["name"]: w.jobs.run_natively(batch, line)["sha256"] for line in w.batches[batch]}

    ada = w.worker("ada")
    commands, truth = {}, {}
    for batch in ("resumed", "cancelled"):
        w.batches[batch] = [ocean(w.rng.getrandbits(30), 3000) for _ in range(150)]
        commands[batch] = Command(w, "submit", w.jobs.write_batch(batch, w.batches[batch]), "--batch", batch, "--out", w.jobs.folder / batch)
        truth[batch] = truth_of(batch)
    truth["exec"] = {str(n): w.jobs.run_natively("exec", {"name": str(n), "program": "swarm", "args": [str(n), "3", "2"]})["sha256"] for n in range(1, 41)}
    commands["exec"] = Command(w, "exec", "--out", w.jobs.folder / "exec", "--", w.jobs.folder / "swarm", "{1..40}", 3, 2)
    (of_exec,) = until("`exec` has submitted", lambda: {line["batch"] for line in w.read("status")} - set(w.batches), 120)
    for batch in (*w.batches, of_exec):
        w.insist("pause", batch, batch=batch)
    w.worker("bob")
    time.sleep(8)
    replace_leader(w)
    stop_cleanly(w, w.nodes)
    time.sleep(70)  # longer than the usual --timeout
    w.start(*w.nodes), w.kill(ada), w.start(ada)
    w.cluster.leader()
    w.expect("D223", "the status of `wait` in a pause", w.wait("resumed", 60)["status"], 3)
    w.expect("D223", "commands that have ended", [batch for batch, command in commands.items() if command.child.poll() is not None], [])
    w.insist("cancel", "cancelled", batch="cancelled"), w.insist("resume", "resumed"), w.insist("resume", of_exec)
    kill_leader(w)
    for batch, command in commands.items():
        w.expect("D223", f"the status of {batch}", command.end(300), 3 if batch == "cancelled" else 0)
        if batch != "cancelled":
            w.expect("D29", f"{batch} has just the true outputs", visible(w.jobs.folder / batch) == truth[batch], True)
    w.finish()


@trial(on_request=True, **{"88c8937c": {"release": "88c8937c"}})
def waits_to_upgrade(w: World, release: str) -> None:
    """Nodes get the new version one by one. The first is killed while it waits, and goes back to the old version once."""
    def waiting(nodes: list[Process]) -> None:
        due = {n + 1: [m + 1 for m, other in enumerate(w.nodes) if other not in nodes] for n, node in enumerate(w.nodes) if node in nodes}

        def shown() -> dict[int, list[int]]:
            return {line["node"]: line.get("waiting_for") for line in w.read("cluster", "status") if line["state"] == "recovering" and line["node"] in due}
        until("", lambda: shown() == due, 40, needed=False)
        w.expect("D224", "for whom each new node waits", str(shown()), str(due))

    old, new, first = w.client.binary, w.binary, w.nodes[0]
    workers = [w.worker(name) for name in ("ada", "bob")]
    w.submit("before", [ocean(n, 3000) for n in range(10)])
    w.take("before", 120)
    stop_cleanly(w, workers)
    time.sleep(3)
    stop_cleanly(w, w.nodes)
    start_with(w, new, [first])
    w.start(*w.nodes[1:])
    w.client.binary = new
    waiting([first])
    w.client.binary = old
    w.kill(first)
    start_with(w, old, [first])
    w.cluster.leader()
    w.submit("between", [ocean(n, 2000) for n in range(10)])
    time.sleep(3)
    stop_cleanly(w, w.nodes)
    w.client.binary = new
    start_with(w, new, [first])
    waiting([first])
    w.batches["during"] = [ocean(n, 1000) for n in range(10)]
    command = Command(w, "submit", w.jobs.write_batch("during", w.batches["during"]), "--batch", "during", "--out", w.jobs.folder / "out", "--timeout", "10m")
    start_with(w, new, [w.nodes[1]])
    w.kill(first)
    start_with(w, new, [first, *workers])
    waiting(w.nodes[:2])
    start_with(w, new, [w.nodes[2]])
    w.expect("D224", "the status of a `submit --out` that began meanwhile", command.end(240), 0)
    w.finish()
