"""The cluster of check/cluster.py, with what a timed run adds: a fleet that changes, a bucket, links, and meters on the processes."""
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from fleet import Machine, Row, declared_slots
from links import Links
from throttle import Throttle
from usage import Census, Usage

sys.path.append(str(Path(__file__).resolve().parent.parent / "check"))
from cluster import BUCKET_KEYS, Cluster, Process

S3_SERVER = "github.com/versity/versitygw/cmd/versitygw@v1.8.0"
RETRY_S = 120
INCOMPLETE = 3  # the status of a command that gave all that there is
LAB_ADDRESS, BUCKET_ADDRESS = "127.0.0.1", "127.0.0.2"


class Stuck(Exception):
    """The cluster stopped doing its job."""


def eventually(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + RETRY_S
    while not holds():
        if time.monotonic() > deadline:
            raise Stuck(f"after {RETRY_S} s, still no {what}")
        time.sleep(0.2)


class Metered(Process):
    """A process, and what it has used over all its lives. If it exits by itself it stays down, and the run fails."""

    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self.busy = threading.Lock()  # held while a fault is in force
        self.old_data, self.died = self.home / "old", False
        self.usage, self.noticed = Usage(), False
        self.throttle: Throttle | None = None

    def start(self) -> None:
        with self.lock:
            super().start()
            self.slow_down(self.throttle)

    def slow_down(self, throttle: Throttle | None) -> None:
        self.throttle = throttle
        if throttle and self.child:
            throttle.hold(self.child.pid)

    def give_notice(self) -> None:
        """It may exit from now on, and its meters stop."""
        with self.lock:
            if self.child and not self.died:
                self.usage.end_life(self.child.pid)
                self.noticed = True
                self.child.terminate()

    def supervise(self, child: subprocess.Popen[bytes]) -> None:
        child.wait()
        self.died |= self.child is child and not self.noticed

    def kill(self) -> None:
        with self.lock:
            if self.child and not self.died and not self.noticed:
                self.usage.end_life(self.child.pid)
            super().kill()

    def copy_disk(self) -> None:
        with self.busy:
            if self.child:
                self.signal(signal.SIGSTOP)
                os.waitid(os.P_PID, self.child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                shutil.rmtree(self.old_data, ignore_errors=True)
                subprocess.run(["cp", "-a", self.data, self.old_data], check=True)
                self.signal(signal.SIGCONT)


def bucket_command(server: Sequence[str], folder: Path, listen: str) -> list[str]:
    """Makes an empty bucket called outputs, and returns the command with which versitygw serves it."""
    for path in "store/outputs", "metadata":
        (folder / path).mkdir(parents=True)
    return [*server, "--port", listen, "--quiet", "--access", BUCKET_KEYS["AWS_ACCESS_KEY_ID"],
            "--secret", BUCKET_KEYS["AWS_SECRET_ACCESS_KEY"], "posix", "--sidecar", f"{folder}/metadata", f"{folder}/store"]


@contextmanager
def bucket(server: Sequence[str], folder: Path, address: str, port: int) -> Iterator[str]:
    """Runs versitygw, and yields the address of an empty bucket."""
    command = bucket_command(server, folder, f"{address}:{port}")
    with open(folder / "log", "w") as log, subprocess.Popen(command, stdout=log, stderr=log) as child:
        try:
            yield f"http://{address}:{port}/outputs"
        finally:
            child.kill()


class Rig(Cluster[Metered]):
    process = Metered

    def __init__(self, binary: Path, folder: Path, nodes: int, port: int, flags: list[str], bucket_url: str, links: Links | None) -> None:
        super().__init__(binary, folder, nodes, *["--bucket", bucket_url] * bool(bucket_url), port=port, private=bool(links), node_flags=flags)
        self.flags, self.network = flags, links
        self.started: dict[int, Metered] = {}  # by their place in the fleet
        self.throttles: dict[int, Throttle] = {}  # by the same

    def call(self, *args: object, **options: Any) -> list[Row]:
        """Repeats a command until it succeeds, and returns the lines of its --json."""
        deadline = time.monotonic() + RETRY_S
        while (reply := self.client.call(*args, limit=RETRY_S, **options))["status"] != 0:
            if reply["status"] == INCOMPLETE and args[0] == "results":
                break
            if time.monotonic() > deadline:
                raise Stuck(f"after {RETRY_S} s, still no success from `{args[0]}`: {reply['stderr'][-300:]}")
            time.sleep(0.2)
        return list(reply["lines"])

    def rows(self, *args: object) -> list[Row]:
        return self.call(*args, "--json")

    def once(self, *args: object, **options: Any) -> None:
        """Runs a command that no outage can explain the failure of."""
        if (reply := self.client.call(*args, limit=RETRY_S, **options))["status"] != 0:
            raise Stuck(f"`{' '.join(reply['args'])}` failed: {reply['stderr']}")

    def follow(self, args: Sequence[object], over: threading.Event) -> None:
        """Runs a command that lasts as long as its batch, unless the trial is over first."""
        with open(self.folder / "follow.log", "a") as log, subprocess.Popen(
                [self.client.binary, *map(str, args)], env={**self.client.env, "TWINSTEP_TOKEN": self.client.token}, stdout=log, stderr=log) as child:
            while child.poll() is None:
                if over.wait(0.05):
                    return child.kill()
        if child.returncode not in (0, INCOMPLETE):
            raise Stuck(f"`{args[0]}` failed: see {log.name}")

    def printed(self, *args: object) -> bytes:
        self.call(*args, save=self.folder / "printed")
        return (self.folder / "printed").read_bytes()

    def shape(self, address: str | None, up_mbit: float, down_mbit: float) -> None:
        if self.network and address:
            self.network.shape(address, up_mbit, down_mbit)

    def enrol(self, machines: list[Machine], loss: float) -> None:
        """Registers every owner, and starts the machines that are there from the first."""
        self.machines, self.loss = machines, loss
        self.leader()
        # Evidence is verified after the cluster has stopped, so this cannot wait until then.
        pinned = b"--ca" in self.printed("verify", "--help") and b"checkpoint" in self.printed("--help")  # the oldest versions are not
        self.pin = ["--ca", self.rows("checkpoint")[0]["ca"]] if pinned else []
        slots = declared_slots(machines)
        for m in {m.owner: m for m in machines}.values():
            flags = ["--slots", str(slots[m.owner])] + ["--party", m.party] * bool(m.party) + ["--interchangeable"] * m.interchangeable
            self.once("owner", "add", m.owner, *flags, save=self.folder / f"{m.owner}.token")
        for i, machine in enumerate(machines):
            if not machine.joins_s:
                self.join(i)
        eventually("full fleet in `workers`", lambda: len(self.rows("workers")) >= len(self.workers))
        if trusted := [f"w{i}" for i, m in enumerate(machines) if m.trusted]:
            for name in trusted:
                self.call("workers", "trust", name)
            for node in self.nodes:
                self.call("workers", "drain", f"referee/{node.name}")

    def join(self, i: int) -> None:
        m = self.machines[i]
        command = [self.client.binary, "worker", "--name", f"w{i}", "--token-file", self.folder / f"{m.owner}.token",
                   "--slots", m.slots, "--drop", self.loss, *self.flags]
        if m.disk:
            command += ["--disk", m.disk]
        if m.notice_s:
            command += ["--grace", f"{m.notice_s:.3f}s"]
        if m.interchangeable:
            (shared := self.folder / f"{m.owner}.shared").mkdir(exist_ok=True)
            shared.chmod(0o777)  # each machine may be a user of its own
            command += ["--shared", shared]
        misbehave = m.misbehaviour(m.joins_s)
        worker = self.started[i] = self.launch(f"w{i}", command + ["--misbehave", misbehave] * bool(misbehave))
        self.workers.append(worker)
        self.shape(worker.address, m.up_mbit, m.down_mbit)
        worker.slow_down(self.throttles.get(i))

    def give_notice(self, i: int) -> None:
        self.started[i].give_notice()

    def leave(self, i: int) -> None:
        with (worker := self.started[i]).busy:
            self.workers.remove(worker)
            worker.kill()
            worker.wipe()

    def turn(self, i: int) -> None:
        """Starts an honest worker again, on its own disk, as a cheat."""
        with (worker := self.started[i]).busy:
            if worker.child:
                worker.kill()
                worker.command += ["--misbehave", self.machines[i].misbehave]
                worker.start()

    def read_meters(self) -> None:
        census = Census()
        for process in self.nodes + self.workers:
            with process.lock:
                if process.child:
                    process.usage.note(census, process.child.pid)

    def read_throttles(self) -> dict[int, tuple[float, float, float]]:
        """The seconds for which each throttled worker has computed, waited for the disk, and sent."""
        sending_s = self.network.sending_s() if self.network and self.throttles else {}
        return {i: (*w.throttle.read(), sending_s.get(str(w.address), 0)) for i, w in list(self.started.items()) if w.throttle}

    def check_alive(self) -> None:
        for process in self.nodes + self.workers:
            if process.died:
                raise Stuck(f"{process.name} exited by itself: see {process.logs / process.name}.log")

    def verifies(self, evidence: bytes) -> bool:
        (file := self.folder / "evidence").write_bytes(evidence)
        return bool(self.client.call("verify", file, *self.pin, *self.flags, offline=True, limit=RETRY_S)["status"] == 0)

    def pick(self, target: str) -> list[Metered]:
        """Waits until every coordinator has caught up, then returns those that target names."""
        leader = self.leader()
        return {"coordinators": self.nodes, "leader": [leader], "follower": [n for n in self.nodes if n is not leader][:1]}[target]

    def upset(self, processes: Sequence[Metered], do: str, for_s: float) -> None:
        """Pauses, kills, wipes or rolls back the processes together, and brings them back after for_s."""
        with ExitStack() as held:
            for process in sorted(processes, key=lambda p: p.name):
                held.enter_context(process.busy)
            self.check_alive()
            processes = [process for process in processes if process.child]  # the others have left for good
            for process in processes:
                process.signal(signal.SIGSTOP)
            if do != "pause":
                for process in processes:
                    process.kill()
            time.sleep(for_s)
            for process in processes:
                if do in ("wipe", "rollback"):
                    process.wipe()
                if do == "rollback" and process.old_data.exists():  # or it joined after the copies were made
                    subprocess.run(["cp", "-a", process.old_data, process.data], check=True)
                if do == "pause":
                    process.signal(signal.SIGCONT)
                else:
                    process.start()

    def misdeeds(self) -> list[Row]:
        """Returns what the misbehaving workers themselves say that they did."""
        return [{**json.loads(line), "worker": worker.name} for worker in self.started.values()
                for line in (worker.logs / f"{worker.name}.confessions").read_text().splitlines()]
