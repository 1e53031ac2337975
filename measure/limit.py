"""A batch's limit: a time that no design could beat on its fleet. See journal/hard-nights.md."""
from collections.abc import Sequence
from dataclasses import dataclass

from fleet import Machine, Row, time_for

# `coast.c` saves numbers between 0 and 1. Only their 52 bits of mantissa are sure not to compress.
BITS_PER_OUTPUT_BYTE = 52 / 8


@dataclass(frozen=True)
class Limit:
    """Each is in seconds from the batch's submission."""
    work_s: float  # two runs of each job, on all that is there
    longest_s: float  # the longest run, always on the quickest machine that is there
    outputs_s: float  # one copy of each output, over all uplinks that are there and over the lab's link

    @property
    def s(self) -> float:
        return max(self.work_s, self.longest_s, self.outputs_s)


def limit(machines: Sequence[Machine], runs_s: Sequence[float], output_bytes: int, lab_mbit: float, at_s: float = 0) -> Limit:
    """`runs_s` are at speed 1. The batch has the fleet to itself, trusted slots too, and loses nothing when a machine leaves."""
    def there(at: float) -> list[Machine]:
        return [m for m in machines if m.can_be_right(at)]

    def mbit(at: float) -> float:
        return min(lab_mbit or float("inf"), sum(m.up_mbit or float("inf") for m in there(at)))
    return Limit(time_for(2 * sum(runs_s), lambda at: sum(m.slots * m.speed for m in there(at)), machines, at_s),
                 time_for(max(runs_s), lambda at: max((m.speed for m in there(at)), default=0), machines, at_s),
                 time_for(output_bytes * BITS_PER_OUTPUT_BYTE / 1e6, mbit, machines, at_s))


def limits(load: Row, machines: Sequence[Machine], runs_s: Sequence[Sequence[float]], stretch: float = 1) -> list[Limit]:
    """The limit of each of a workload's batches, whose runs take these times."""
    return [limit(machines, its_runs_s, sum(job["output_bytes"] for job in batch["jobs"]), load["links"]["lab_mbit"] / stretch, batch["at_s"])
            for batch, its_runs_s in zip(load["batches"], runs_s)]


def ratios(took_s: Sequence[float], bounds: Sequence[Limit]) -> dict[str, float]:
    """The first batch's time over its limit, and the worst of any others'."""
    night, *small = (took / bound.s for took, bound in zip(took_s, bounds))
    return {"ratio": night} | ({"small_ratio": max(small)} if small else {})
