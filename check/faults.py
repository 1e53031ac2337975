"""What goes wrong. Each fault undoes itself before it returns.

Faults of nodes come one at a time, each once all nodes have caught up. So a majority of disks is always sound,
which is the condition of the promises. Faults of workers come beside them, at any time.
"""
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager

from cluster import PRIVATE_NETWORK


class Faults:
    def __init__(self, cluster, rng):
        self.cluster, self.rng = cluster, rng

    def note(self, kind, victims):
        self.cluster.record.add("fault", kind=kind, victims=[victim.name for victim in victims])

    def linger(self):
        time.sleep(self.rng.uniform(1.5, 4))

    @contextmanager
    def down(self, kind, victims):
        self.note(kind, victims)
        for victim in victims:
            victim.kill()
        yield
        for victim in victims:
            victim.start()

    @contextmanager
    def apart(self, kind, victims, one_way=False):
        """Cuts the victims off from the other nodes. Clients still reach them, and so can be told stale things."""
        others = [node for node in self.cluster.nodes if node not in victims]
        directions = [(others, victims)] if one_way else [(others, victims), (victims, others)]
        self.note(kind, victims)
        for senders, receivers in directions:
            self.cluster.links("add", senders, receivers)
        yield
        for senders, receivers in directions:
            self.cluster.links("del", senders, receivers)

    def copy_disk(self, victim):
        victim.signal(signal.SIGSTOP)
        time.sleep(0.1)
        shutil.rmtree(victim.home / "old", ignore_errors=True)
        subprocess.run(["cp", "-a", victim.data, victim.home / "old"], capture_output=True)
        victim.signal(signal.SIGCONT)

    def put_old_disk_back(self, victim):
        victim.wipe()
        if (victim.home / "old").exists():
            (victim.home / "old").rename(victim.data)

    # Faults of nodes or of workers.

    def kill(self, victims):
        with self.down("kill", victims):
            self.linger()

    def pause(self, victims):
        self.note("pause", victims)
        for number in (signal.SIGSTOP, signal.SIGCONT):
            for victim in victims:
                victim.signal(number)
            if number == signal.SIGSTOP:
                self.linger()
                self.linger()

    def cut(self, victims):
        with self.apart("cut", victims):
            self.linger()
            self.linger()

    def wipe(self, victims):
        with self.down("wipe", victims):
            for victim in victims:
                victim.wipe()

    def roll_back(self, victims):
        for victim in victims:
            self.copy_disk(victim)
        self.linger()
        with self.down("roll-back", victims):
            for victim in victims:
                self.put_old_disk_back(victim)

    # Faults of nodes alone. The victims are a minority.

    def deafen(self, victims):
        with self.apart("deafen", victims, one_way=True):
            self.linger()

    def kill_all(self, _):
        with self.down("kill-all", self.cluster.nodes):
            time.sleep(0.5)

    def rot(self, _):
        """Flips a bit in some of one node's blobs. It is always the same node, so that a sound copy remains."""
        node = self.cluster.nodes[0]
        self.note("rot", [node])
        blobs = sorted(path for path in node.data.glob("blobs/??/*") if len(path.name) == 64)
        for path in self.rng.sample(blobs, len(blobs) // 4):
            try:
                with open(path, "r+b") as blob:
                    first = blob.read(1)
                    blob.seek(0)
                    blob.write(bytes(byte ^ 1 for byte in first))
            except FileNotFoundError:
                pass

    def amnesia(self, _):
        """The trap for a node that votes too soon.

        A bare majority confirms some writes. Then one of them comes back with an old or empty disk while the rest
        are down. With those who missed the writes, it makes a majority that knows nothing of them.
        """
        leader = self.cluster.leader()
        forgetful, *rest = self.rng.sample([n for n in self.cluster.nodes if n is not leader], len(self.cluster.nodes) - 1)
        behind, witnesses = rest[:len(self.cluster.nodes) // 2], [leader, *rest[len(self.cluster.nodes) // 2:]]
        self.copy_disk(forgetful)
        with self.apart("cut", behind):
            self.linger()
            for witness in witnesses:
                witness.kill()
            with self.down("amnesia", [forgetful]):
                self.rng.choice([forgetful.wipe, lambda: self.put_old_disk_back(forgetful)])()
        time.sleep(5)
        for witness in witnesses:
            witness.start()

    def deck(self, faults, stop):
        """Deals the faults in shuffled rounds, so that each comes up. The first round is always finished."""
        if not PRIVATE_NETWORK:
            faults = [fault for fault in faults if fault not in (self.cut, self.deafen, self.amnesia)]
        yield from self.rng.sample(faults, len(faults))
        while True:
            for fault in self.rng.sample(faults, len(faults)):
                if stop.is_set():
                    return
                yield fault

    def harm_nodes(self, stop):
        nodes = self.cluster.nodes
        for fault in self.deck([self.kill, self.pause, self.cut, self.wipe, self.roll_back, self.deafen,
                                self.kill_all, self.rot, self.amnesia], stop):
            leader = self.cluster.leader()
            time.sleep(self.rng.uniform(1, 3))
            victims = self.rng.sample(nodes, len(nodes) // 2)
            if (self.rng.random() < 0.7 or fault in (self.cut, self.pause)) and leader not in victims:
                victims[0] = leader
            fault(victims)
        self.cluster.leader()

    def harm_workers(self, stop):
        for fault in self.deck([self.kill, self.pause, self.cut, self.wipe, self.roll_back], stop):
            time.sleep(self.rng.uniform(0.5, 2))
            fault(self.rng.sample(self.cluster.workers, self.rng.randint(1, 2)))
