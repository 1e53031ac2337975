"""The load and the faults that the scenarios of large blobs share. They need versitygw on the PATH."""
import random
import shutil
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from threading import Event
from typing import Any

from cluster import Process
from jobs import MODELS, digest
from stores import CACHE, URL, Store
from world import World, pardon, until

IN_A_BUCKET: dict[str, Any] = {"init_flags": ["--bucket", URL]}
LAB = "127.0.0.1"
Job = dict[str, Any]


def prepare(w: World, bucket: bool = True, direct: bool = True) -> Store:
    store = Store(w)
    subprocess.run(["gcc", "-O2", "-o", w.jobs.folder / "bulk", MODELS / "transfers" / "bulk.c"], check=True)
    w.insist("program", "add", "bulk", "--json", "--memory-mib", 16, "--disk-mib", 24, "--", w.jobs.folder / "bulk", 1, 8)
    if bucket and direct:
        until("every node signs URLs", lambda: all(w.logged([node], 'use the bucket directly"') for node in w.nodes), 90)
    return store


def new_input(w: World, batch: str, name: str, size: int) -> str:
    path = w.jobs.folder / "inputs" / batch / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(random.Random(f"{w.seed} {batch} {name}").randbytes(size))
    return str(path)


def members(w: World, batch: str, count: int = 4, shared: int = 17 << 20) -> list[Job]:
    """They share an input that a node reads only in part. One has an output of two parts."""
    common = {"name": "shared", "path": new_input(w, batch, "shared", shared)}
    return [{"program": "bulk", "args": [str(n), str(70 if n == 0 else 3 + 4 * (n % 4))],
             "files": [common, {"name": "own", "path": new_input(w, batch, str(n), 300_000)}]} for n in range(count)]


def fleet(w: World, cached: bool = False) -> list[Process]:
    flags = ["--cache", CACHE] if cached else []
    w.worker("cheat", f"lie:rate=0.3,seed={w.seed}")
    return [w.worker(f"honest-{n}", flags=flags if n else []) for n in range(4)]


def load(w: World) -> list[Callable[[Event], None]]:
    """Two labs each submit a batch, take its outputs, and go on from one of them. Every third batch has trusted replays."""
    def lab(name: str) -> Callable[[Event], None]:
        def play(stop: Event) -> None:
            number = 0
            while not stop.is_set():
                batch, number = f"{name}{len(w.batches)}", number + 1
                jobs = members(w, batch)
                earlier = [old for old in list(w.batches) if old[0] == name and old[1:].isdigit()]
                if earlier and w.status(earlier[-1]).get("accepted") == len(jobs):
                    jobs[1]["files"].append({"output_of": f"{earlier[-1]}/j3", "from": "out", "name": "restart.in"})
                w.submit(batch, jobs, *(["--trusted-share", 1] if number % 3 == 0 else []))
                while w.wait(batch, 10)["status"] is None and not stop.is_set():
                    pass
                glance(w, batch)
        return play
    return [lab("a"), lab("b"), lambda stop: pardon(w, stop)]


def glance(w: World, batch: str) -> None:
    """A download during a fault may fail. What it saves must be right, and must be everything if it exits 0."""
    out = w.jobs.folder / f"out{next(w.downloads)}"
    reply = w.call("results", batch, "--json", "--out", out, batch=batch)
    expect_outputs(w, batch, out, reply["status"] == 0)


def expect_outputs(w: World, batch: str, out: Path, whole: bool) -> None:
    saved = {path.name: digest(path) for path in out.glob("j*")}
    truth = {path.name: digest(path) for path in (w.jobs.folder / "truth" / batch).iterdir()}
    w.expect("D112", f"outputs of {batch} that were saved wrong", [name for name in saved if saved[name] != truth[name]], [])
    if whole:
        w.expect("D117", f"what a download of {batch} that exited 0 has left", sorted({path.name for path in out.iterdir()} - {".twinstep-outputs"}), sorted(truth))
    shutil.rmtree(out, ignore_errors=True)


@contextmanager
def mood(w: World, store: Store, how: str, whom: str) -> Iterator[None]:
    nodes = {node.address for node in w.nodes}
    w.record.add("fault", kind=f"bucket {how} for {whom}", victims=["bucket"])
    store.meets, store.mood = lambda address: whom == "all" or (address in nodes) == (whom == "nodes"), how
    yield
    store.mood = "well"


def unsuspected(w: World, row: str) -> Callable[[Event], None]:
    def play(stop: Event) -> None:
        suspects: set[str] = set()
        while not stop.wait(2):
            suspects |= {line["name"] for line in w.read("workers") if line["suspicion"] and line["name"] != "cheat"}
        w.expect(row, "honest workers that came under suspicion", sorted(suspects), [])
    return play


def finish_from_the_bucket(w: World) -> None:
    """Once the jobs have ended, the workers go and the nodes lose their copies. So nothing can be computed again unseen."""
    for batch in w.batches:
        w.wait(batch, 150)
    until("", lambda: not any(line["open_disputes"] + line["open_recalls"] for line in w.read("status")), 90, needed=False)
    w.kill(*w.cluster.workers)
    w.cluster.leader()
    restart_without_copies(w)
    w.cluster.leader()
    w.expect("D110", "the status of a backup from the bucket alone", w.call("backup", w.jobs.folder / "last.tar", limit=240)["status"], 0)
    (w.jobs.folder / "last.tar").unlink(missing_ok=True)
    w.finish(30, 5)


def restart_without_copies(w: World) -> None:
    w.kill(*w.nodes, kind="lose-copies")
    for node in w.nodes:
        shutil.rmtree(node.data / "blobs")
    w.start(*w.nodes)


def moves(counts: dict[str, int], addresses: list[Any]) -> None:
    """Returns in the middle of a transfer of one of those addresses."""
    before = sum(counts[address] for address in addresses)
    until("bytes move", lambda: sum(counts[address] for address in addresses) > before + 200_000, 120)


def start_command(w: World, *command: object) -> subprocess.Popen[bytes]:
    return subprocess.Popen([w.client.binary, *map(str, command)], env={**w.client.env, "TWINSTEP_TOKEN": w.client.token},
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def kill_command(w: World, command: subprocess.Popen[bytes]) -> None:
    if command.poll() is None:
        w.record.add("fault", kind="kill", victims=["lab"])
    command.kill()
    command.wait()
