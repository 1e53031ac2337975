"""A workload's machines, when each is there, and the time in which they could have done the work."""
import math
import os
import re
from collections import Counter
from dataclasses import dataclass, replace
from typing import Any

CORES = len(os.sched_getaffinity(0))
Row = dict[str, Any]  # a part of a workload, or a line that twinstep printed


@dataclass(frozen=True)
class Machine:
    """One of a workload's "workers". Times are in seconds from the first submission."""
    owner: str
    misbehave: str = ""
    party: str = ""
    slots: int = 1
    trusted: bool = False  # if any machine is, the coordinators run no replays
    interchangeable: bool = False  # said of its owner
    joins_s: float = 0
    leaves_s: float = math.inf  # it is killed, and its disk is gone
    turns_s: float = math.inf  # if set, it is honest until then, and counts for nothing afterwards
    up_mbit: float = 0  # 0 is no limit
    down_mbit: float = 0

    @property
    def speed(self) -> float:
        """A worker that is always slow counts as a part of one."""
        slow = re.fullmatch(r"slow:factor=([\d.]+),seed=\d+", self.misbehave)
        return 1 / float(slow[1]) if slow else 1

    def misbehaviour(self, at_s: float) -> str:
        return "" if at_s < self.turns_s < math.inf else self.misbehave

    def counts(self, at_s: float) -> bool:
        return not self.trusted and self.joins_s <= at_s < min(self.leaves_s, self.turns_s)

    def stretched(self, by: float) -> "Machine":
        """The same machine in a night that goes so many times more slowly."""
        return replace(self, joins_s=self.joins_s * by, leaves_s=self.leaves_s * by, turns_s=self.turns_s * by,
                       up_mbit=self.up_mbit / by, down_mbit=self.down_mbit / by)


def trusted(slots: float) -> Row:
    """A trusted machine. A part of a slot is a slot that sleeps for the rest of its time."""
    whole = math.ceil(slots)
    return {"owner": "trusted", "trusted": True, "slots": whole, "misbehave": f"slow:factor={whole / slots:.3f},seed=0" * (whole > slots)}


def set_trusted_slots(load: Row, slots: float) -> None:
    load["workers"] = [worker for worker in load["workers"] if not worker.get("trusted")] + [trusted(slots)]


def declared_slots(machines: list[Machine]) -> Counter[str]:
    """Each owner's size when its first machine joins. A replacement adds nothing, and a trusted machine has no weight."""
    first = {m.owner: m.joins_s for m in sorted(machines, key=lambda m: -m.joins_s)}
    slots: Counter[str] = Counter()
    for m in machines:
        slots[m.owner] += m.slots * (m.joins_s == first[m.owner] and not m.trusted)
    return slots


def capacity(machines: list[Machine], at_s: float, cores: int) -> float:
    """The cores' worth of work that the fleet can do at one moment."""
    return min(cores, sum(m.slots * m.speed for m in machines if m.counts(at_s)))


def ideal_s(machines: list[Machine], work_s: float, cores: int) -> float:
    """How long the capacity that is there takes for so many seconds of one core."""
    changes = sorted({0, math.inf} | {at for m in machines for at in (m.joins_s, m.leaves_s, m.turns_s)})
    for begin, end in zip(changes, changes[1:]):
        if slots := capacity(machines, begin, cores):
            if work_s <= slots * (end - begin):
                return begin + work_s / slots
            work_s -= slots * (end - begin)
    raise ValueError("the fleet leaves before it could have done the work")
