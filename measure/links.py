"""Shaped links, in a network namespace that only this run has. Each process there has a loopback address of its own."""
import ctypes
import json
import os
import subprocess

CLONE_NEWNET = 0x40000000
QUEUE_S = 0.05  # what a link holds before it drops packets


def run(command: str) -> None:
    subprocess.run(command.split(), check=True)


class Links:
    """Takes this thread, and all that it starts from now on, into a new network. That needs root.

    Every packet leaves by `lo`, which limits it by its sender, and comes back by `inward`, which limits it by its receiver.
    """

    def __init__(self) -> None:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
            raise OSError(f"this workload shapes its links, which needs root: {os.strerror(ctypes.get_errno())}")
        self.shaped = 0
        self.uplinks: dict[str, tuple[str, int]] = {}  # the address and the bits a second, by the class
        run("ip link set lo mtu 1500 gso_max_segs 4 up")  # a packet of 64 kB would hold a slow link for 70 ms
        run("ip link add inward up txqueuelen 10000 type ifb")
        run("tc qdisc add dev lo root handle 1: htb direct_qlen 10000")
        run("tc qdisc add dev inward root handle 1: htb direct_qlen 10000")
        run("tc qdisc add dev lo ingress")
        run("tc filter add dev lo ingress protocol ip u32 match u32 0 0 action mirred egress redirect dev inward")

    def lift(self) -> None:
        """Ends every limit."""
        for device in "lo", "inward":
            run(f"tc qdisc del dev {device} root")

    def sending_s(self) -> dict[str, float]:
        """For how long each address with a limit has kept its uplink busy."""
        queues = json.loads(subprocess.check_output("tc -s -j qdisc show dev lo".split()))
        return {uplink[0]: 8 * queue["bytes"] / uplink[1] for queue in queues if (uplink := self.uplinks.get(queue.get("parent")))}

    def shape(self, address: str, up_mbit: float, down_mbit: float) -> None:
        for device, end, mbit in ("lo", "src", up_mbit), ("inward", "dst", down_mbit):
            if mbit:
                self.shaped += 1
                flow, bits = f"1:{self.shaped:x}", round(mbit * 1e6)
                if device == "lo":
                    self.uplinks[flow] = address, bits
                run(f"tc class add dev {device} parent 1: classid {flow} htb rate {bits}bit quantum 1514")
                run(f"tc qdisc add dev {device} parent {flow} bfifo limit {max(30_000, round(bits / 8 * QUEUE_S))}")
                run(f"tc filter add dev {device} parent 1: protocol ip prio 1 u32 match ip {end} {address}/32 flowid {flow}")
