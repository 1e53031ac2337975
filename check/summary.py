#!/usr/bin/env -S python3 -B
"""Sorts the scenarios of a whole run, also of one that is still going, by whether expected.toml lists all that they broke.

    summary.py FOLDER

It only sorts. A listed break is still a break, and still makes everything.py exit 1.
"""
import re
import sys
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from fnmatch import fnmatch
from pathlib import Path
from typing import NamedTuple

import check
import rules
from record import load
from scenarios import SCENARIOS

LOADS = "loads"  # those of scenarios.py are played in one call, since doctor.py needs all their records
STATUSES = "statuses.txt"  # a line for each call of run.sh that has ended: its name and its exit status


class Complaint(NamedTuple):
    scenario: str
    rule: str
    words: str


class Expected(NamedTuple):
    why: str
    scenarios: str
    rules: str
    saying: str

    def covers(self, complaint: Complaint) -> bool:
        control = complaint.scenario.endswith("+control")
        return (any(fnmatch(complaint.scenario, name) and name.endswith("+control") == control for name in self.scenarios.split())
                and any(fnmatch(complaint.rule, name) for name in self.rules.split())
                and bool(re.search(self.saying, complaint.words)))


def complaints(folder: Path, name: str) -> Iterator[Complaint]:
    """Judges the records again, since NAME.out has only the first few complaints of each rule."""
    for line in re.findall(r"^(?:Traceback|MISSED:).*", (folder / f"{name}.out").read_text(errors="replace"), re.MULTILINE):
        yield Complaint(name, "the kit itself", line)
    for scenario in SCENARIOS if name == LOADS else [name]:
        try:
            events = load(folder / scenario)
            report = rules.judge(events) | (check.judge(events) if name == LOADS else {})
        except Exception as error:  # one such record must not cost the summary of the others
            report = {"the kit itself": (1, [f"its record cannot be judged: {error!r}"])}
        yield from (Complaint(scenario, rule, words) for rule, (_, found) in report.items() for words in found)


def summarise(folder: Path) -> None:
    listed = [Expected(**entry) for entry in tomllib.loads(Path(__file__).with_name("expected.toml").read_text())["break"]]
    statuses = {name: int(status) for name, status in sorted(map(str.split, (folder / STATUSES).read_text().splitlines()))}
    shown_by: dict[str, set[str]] = {entry.why: set() for entry in listed}
    others: dict[tuple[str, str], list[str]] = defaultdict(list)
    broken, surprising = [name for name in statuses if statuses[name] == 1], set()
    untold = [name for name in statuses if statuses[name] not in (0, 1)]
    for name in broken:
        for complaint in list(complaints(folder, name)) or [Complaint(name, "the kit itself", "it exited 1, and no rule complains")]:
            if why := next((entry.why for entry in listed if entry.covers(complaint)), None):
                shown_by[why].add(complaint.scenario)
            else:
                others[complaint.scenario, complaint.rule].append(complaint.words)
                surprising.add(name)

    print("\nBreaks that are expected:")
    for why, names in shown_by.items():
        print(f"  {why}\n      {' '.join(sorted(names)) or '(not seen in this run)'}")
    print("\nCould not tell:")
    for name in untold:
        last = (folder / f"{name}.out").read_text(errors="replace").strip().rpartition("\n")[2]
        print(f"  {name}: {last.removeprefix(f'could not tell: {name} ')[:300]}")
    print("\nBreaks that are NOT EXPECTED:")
    for (scenario, rule), found in others.items():
        print(f"  {scenario}, {rule}, {len(found)} of this kind: {' '.join(found[0].split())[:400]}")
    print(f"\nOf {len(statuses)}, {len(statuses) - len(broken) - len(untold)} held, {len(broken) - len(surprising)} broke only what is expected, "
          f"{len(untold)} could not tell, and {len(surprising)} broke something else.", flush=True)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    summarise(Path(sys.argv[1]))
