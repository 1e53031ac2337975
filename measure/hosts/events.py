#!/usr/bin/env python3
"""Reads what `twinstep drill host --events` printed on every host, and says by the workers' word how a large fleet fared."""
import argparse
import gzip
import json
import math
from collections import Counter
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

OUTAGE_S = 30


class Event(NamedTuple):
    at_s: float
    worker: str
    what: str
    why: str


def read(files: Iterable[Path], zero: datetime) -> list[Event]:
    """Sorts by time alone, so that one worker's events of the same millisecond keep their order."""
    texts = (gzip.decompress(file.read_bytes()) if file.suffix == ".gz" else file.read_bytes() for file in files)
    lines = (json.loads(line) for text in texts for line in text.splitlines() if line.endswith(b"}"))
    return sorted((Event((datetime.fromisoformat(e["At"]) - zero).total_seconds(), e["Worker"], e["What"], e.get("Why", "")) for e in lines), key=lambda e: e.at_s)


def spread(times: Iterable[float], shares: tuple[int, ...] = (50, 90, 100)) -> str:
    ordered = sorted(times)
    return ", ".join(f"{share}% at {ordered[(len(ordered) * share + 99) // 100 - 1]:.1f} s" for share in shares) if ordered else "none"


def print_curve(events: list[Event], step_s: float) -> None:
    print("seconds  connected  running  runs ended")
    seen: Counter[str] = Counter()
    due_s = 0.0
    for e in events:
        while e.at_s > due_s:
            print(f"{due_s:7.0f} {seen['attended'] - seen['dropped']:10} {seen['began'] - seen['finished'] - seen['abandoned']:8} {seen['finished']:11}")
            due_s += step_s
        seen[e.what] += 1


def print_phases(events: list[Event], slots: int) -> None:
    first: dict[str, float] = {}
    full: dict[str, float] = {}
    last: dict[str, float] = {}
    running: Counter[str] = Counter()
    busy_s = 0.0
    for e in events:
        change = {"began": 1, "finished": -1, "abandoned": -1}.get(e.what)
        if change:
            running[e.worker] += change
            busy_s -= change * e.at_s
            first.setdefault(e.worker, e.at_s)
            last[e.worker] = e.at_s
            if running[e.worker] >= slots:
                full.setdefault(e.worker, e.at_s)
    for what, times in ("had a first run", first), ("had every slot filled", full), ("ended their last run", last):
        print(f"{len(times)} machines {what}: {spread(times.values())}")
    kinds = Counter(e.what for e in events)
    print(f"{kinds['began']} runs began, and {kinds['abandoned']} were abandoned.")
    if first and not running.total():
        print(f"They took {busy_s / (slots * len(first)):.1f} s of every slot.")


def print_streams(events: list[Event], killed_s: float | None) -> None:
    drops = [e for e in events if e.what == "dropped" and e.at_s >= 0]
    print(f"{len(drops)} streams ended.")
    for why, count in Counter(e.why.rpartition(": ")[2] for e in drops).most_common(8):
        print(f"  {count}: {why}")
    if killed_s is None:
        return
    lost = {e.worker: e.at_s for e in drops if killed_s <= e.at_s < killed_s + OUTAGE_S}
    back: dict[str, float] = {}
    for e in events:
        if e.what == "attended" and e.at_s >= lost.get(e.worker, math.inf):
            back.setdefault(e.worker, e.at_s - killed_s)
    times = [back.get(worker, math.inf) for worker in lost]
    print(f"Within {OUTAGE_S} s of the kill, {len(lost)} workers lost a stream. Counted from the kill, they had orders again: {spread(times, (50, 90, 99, 100))}")


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("files", type=Path, nargs="+", help="each host's standard output, which may be in gzip")
parser.add_argument("--submitted", type=datetime.fromisoformat, required=True, help="the time that `drill fleet` printed")
parser.add_argument("--killed", type=datetime.fromisoformat, help="the time at which a node was killed")
parser.add_argument("--slots", type=int, default=4, help="of each worker")
parser.add_argument("--every", type=float, default=20, help="seconds between two lines of the curve")
args = parser.parse_args()
everything = read(args.files, args.submitted)
print_curve(everything, args.every)
print_phases(everything, args.slots)
print_streams(everything, args.killed and (args.killed - args.submitted).total_seconds())
