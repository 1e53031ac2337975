"""A workload's machines, when each is there, and the time in which they could have done the work."""
import math
import os
import re
from collections import Counter
from collections.abc import Callable, Sequence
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
    notice_s: float = 0  # if set, it gets SIGTERM so long before that
    turns_s: float = math.inf  # if set, it is honest until then, and counts for nothing afterwards
    up_mbit: float = 0  # 0 is no limit
    down_mbit: float = 0
    disk: str = ""  # its --disk. The default follows the free space, and a large run reserves far more than it writes.
    pace: float = 1  # in a workload with a "core_share", it gets this part of that

    @property
    def speed(self) -> float:
        """A worker that is always slow counts as a part of one."""
        slow = re.fullmatch(r"slow:factor=([\d.]+),seed=\d+", self.misbehave)
        return self.pace / float(slow[1]) if slow else self.pace

    def misbehaviour(self, at_s: float) -> str:
        return "" if at_s < self.turns_s < math.inf else self.misbehave

    def counts(self, at_s: float) -> bool:
        return not self.trusted and self.joins_s <= at_s < min(self.leaves_s, self.turns_s)

    def can_be_right(self, at_s: float) -> bool:
        """Whether it is there, and some of its runs may be true ones."""
        return self.joins_s <= at_s < self.leaves_s and not self.misbehaviour(at_s).startswith("lie:rate=1,")

    def stretched(self, by: float) -> "Machine":
        """The same machine in a night that goes so many times more slowly."""
        return replace(self, joins_s=self.joins_s * by, leaves_s=self.leaves_s * by, notice_s=self.notice_s * by, turns_s=self.turns_s * by,
                       up_mbit=self.up_mbit / by, down_mbit=self.down_mbit / by)


def trusted(slots: float) -> Row:
    """A trusted machine. A part of a slot is a slot that sleeps for the rest of its time."""
    whole = math.ceil(slots)
    return {"owner": "trusted", "trusted": True, "slots": whole, "misbehave": f"slow:factor={whole / slots:.3f},seed=0" * (whole > slots)}


def set_trusted_slots(load: Row, slots: float) -> None:
    load["workers"] = [worker for worker in load["workers"] if not worker.get("trusted")] + [trusted(slots)]


def declared_slots(machines: list[Machine]) -> Counter[str]:
    """Each owner's largest size. A replacement adds nothing, and a trusted machine has no weight."""
    slots: Counter[str] = Counter()
    for new in machines:
        there = sum(m.slots for m in machines if m.owner == new.owner and not m.trusted and m.joins_s <= new.joins_s < m.leaves_s)
        slots[new.owner] = max(slots[new.owner], there)
    return slots


def capacity(machines: list[Machine], at_s: float, cores: float) -> float:
    """The cores' worth of work that the fleet can do at one moment."""
    return min(cores, sum(m.slots * m.speed for m in machines if m.counts(at_s)))


def time_for(work: float, rate: Callable[[float], float], machines: Sequence[Machine], from_s: float = 0) -> float:
    """How long some work takes, at a rate that changes only when a machine joins, turns or leaves."""
    changes = sorted({from_s, math.inf} | {at for m in machines for at in (m.joins_s, m.leaves_s, m.turns_s) if at > from_s})
    for begin, end in zip(changes, changes[1:]):
        if each_second := rate(begin):
            if work <= each_second * (end - begin):
                return begin - from_s + work / each_second
            work -= each_second * (end - begin)
    raise ValueError("the fleet leaves before it could have done the work")


def ideal_s(machines: list[Machine], work_s: float, cores: float) -> float:
    """How long the honest, untrusted capacity that is there takes for so many seconds of one core."""
    return time_for(work_s, lambda at_s: capacity(machines, at_s, cores), machines)
