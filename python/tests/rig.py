"""A real cluster on loopback, for the tests. It needs Go."""

import json
import os
import random
import socket
import subprocess
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
_TIMEOUT_S = 120


def _free_addresses(count, add_cleanup):
    """A node has ten ports, below those that the kernel hands out. As in the Go tests, listening on the last claims them."""
    addresses = []
    for port in random.sample(range(10_000, 30_000, 10), 1000):
        try:
            add_cleanup(socket.create_server(("127.0.0.1", port + 9)).close)
            with socket.create_server(("127.0.0.1", port)), socket.create_server(("127.0.0.1", port + 1)):
                addresses.append(f"127.0.0.1:{port}")
        except OSError:
            continue
        if len(addresses) == count:
            return addresses
    raise OSError("no free ports")


def until(what, done):
    deadline = time.monotonic() + _TIMEOUT_S
    while not (value := done()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited in vain until {what}")
        time.sleep(0.05)
    return value


class Rig:
    """Some nodes, and a worker for each of two owners."""

    def __init__(self, add_cleanup, nodes=3):
        self._add_cleanup = add_cleanup
        directory = tempfile.TemporaryDirectory()
        add_cleanup(directory.cleanup)
        self.dir = Path(directory.name)
        self.binary = self.dir / "twinstep"
        subprocess.run(["go", "build", "-o", self.binary, "./cmd/twinstep"], cwd=ROOT, check=True)
        self.addresses, self.nodes, self.token = _free_addresses(nodes, add_cleanup), {}, ""
        self.run("init", "keys", "--nodes", ",".join(["127.0.0.1:1", *self.addresses[1:]]))  # an address that the cluster has left
        self.run("cluster", "nodes", "keys", ",".join(self.addresses))
        self.token = (self.dir / "keys/admin.token").read_text()
        for node in range(1, nodes + 1):
            self.start_node(node)
        self.workers = [self.hire(owner) for owner in ("ada", "bob")]

    def hire(self, owner, *flags):
        return self._start("worker", "--name", owner, "--data", owner, "--slots", "2", "--nice", "0", "--token", self.run("owner", "add", owner, "--slots", "2"), *flags)

    def run(self, *arguments):
        command = [self.binary, *arguments]
        return subprocess.check_output(command, cwd=self.dir, env={"TWINSTEP_TOKEN": self.token, "PATH": os.environ["PATH"]}, text=True)

    def lines(self, *arguments):
        return [json.loads(line) for line in self.run(*arguments, "--json").splitlines()]

    def _start(self, *arguments):
        process = subprocess.Popen([self.binary, *arguments, "--log-level", "error"], cwd=self.dir)
        self._add_cleanup(process.wait)
        self._add_cleanup(process.kill)
        return process

    def start_node(self, node):
        self.nodes[node] = self._start("coordinator", "--config", f"keys/node-{node}.conf", "--data", f"node-{node}")

    def leader(self):
        """Waits until every node is well, and returns the leader's number."""

        def settled():
            states = [line["state"] for line in self.lines("cluster", "status")]
            return sorted(states) == ["follower", "follower", "leader"] and states.index("leader") + 1

        return until("the cluster is whole", settled)
