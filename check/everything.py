#!/usr/bin/env -S python3 -B
"""Plays every scenario and control through run.sh, also those that it plays only by name. The longest start first.

    everything.py BINARY FOLDER SEED [PATTERN...]

With patterns, as in a shell, it plays only what they match, in their order. Those of scenarios.py are together called `loads`.
It starts as many as fit the cores that it may use, which `taskset -p` can change meanwhile, going by costs.txt. It prints each result as it comes.
FOLDER gets each judgement as NAME.out, and a costs.txt of this run. It ends with what summary.py prints. The exit status is as that of run.sh.
RELEASES names a folder in which the earlier builds and the S3 server are kept, so that they are built only once.
"""
import fnmatch
import os
import re
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import play
from summary import LOADS, STATUSES, summarise
from world import ON_REQUEST

KIT = Path(play.__file__).resolve().parent
CONTROLS = "lost_input drop_in_backup mute false_exit late_paused hidden_state long_away"  # beside those that play.py lists
SHARE = 0.8  # of the cores and the free disk. Scenarios come in bursts, and cannot tell on a machine that is overloaded.


class Cost(NamedTuple):
    seconds: int = 120
    processor_seconds: int = 60
    megabytes: int = 1000

    def cores(self) -> float:
        return max(0.2, self.processor_seconds / max(1, self.seconds))


def listed(script: str) -> list[str]:
    return subprocess.check_output([sys.executable, "-B", KIT / script], text=True).split()


def play_all(names: list[str], patterns: list[str], folder: Path, seed: str) -> dict[str, int]:
    """Returns the exit status of run.sh for each that a pattern matches."""
    rows = [line.split() for line in (KIT / "costs.txt").read_text().splitlines() if not line.startswith("#")]
    costs = dict.fromkeys(names, Cost()) | {name: Cost(*map(int, figures)) for name, *figures in rows}
    megabytes = SHARE * shutil.disk_usage(folder).free / 1e6
    longest_first = sorted(names, key=lambda name: -costs[name].seconds)
    waiting = list(dict.fromkeys(name for pattern in patterns for name in fnmatch.filter(longest_first, pattern)))
    count = len(waiting)
    running: dict[str, tuple[subprocess.Popen[bytes], float]] = {}
    statuses: dict[str, int] = {}

    def fits(name: str) -> bool:
        load, cores = [costs[other] for other in [name, *running]], SHARE * len(os.sched_getaffinity(0))
        return not running or sum(cost.cores() for cost in load) <= cores and sum(cost.megabytes for cost in load) <= megabytes

    while waiting or running:
        if waiting and fits(waiting[0]):
            name = waiting.pop(0)
            scenarios = listed("scenarios.py") if name == LOADS else [name]
            with open(folder / f"{name}.out", "w") as out:
                child = subprocess.Popen([KIT / "run.sh", folder / "twinstep", folder, "--seed", seed, *scenarios],
                                         stdout=out, stderr=out, env={**os.environ, "AT_ONCE": str(len(scenarios))})
            running[name] = child, time.time()
        time.sleep(0.5)
        for name, (child, began) in list(running.items()):
            ended, status, usage = os.wait4(child.pid, os.WNOHANG)
            if ended:
                statuses[name] = child.returncode = os.waitstatus_to_exitcode(status)
                del running[name]
                with open(folder / "costs.txt", "a") as out:
                    print(name, round(time.time() - began), round(usage.ru_utime + usage.ru_stime), costs[name].megabytes, file=out)
                with open(folder / STATUSES, "a") as out:
                    print(name, statuses[name], file=out)
                print(f"{len(statuses)} of {count}: {name} {outcome(statuses[name])}", flush=True)
    return statuses


def outcome(status: int) -> str:
    return {0: "held", 1: "broke a rule"}.get(status, "could not tell")


def main(binary: str, folder: Path, seed: str, patterns: list[str]) -> int:
    os.umask(0o022)
    folder.mkdir(parents=True)
    Path(shutil.copy(binary, folder / "twinstep")).chmod(0o755)
    built = Path(os.environ.get("RELEASES", folder / "releases")).resolve()
    if subprocess.run([KIT / "releases.sh", built]).returncode:
        return 2
    os.environ.update(RELEASES=str(built), OTHER=str(built / "twinstep-50c21cc"), PATH=f"{built}:{os.environ['PATH']}")

    names = [LOADS, *listed("play.py"), *sorted(ON_REQUEST), *(f"{name}+control" for name in CONTROLS.split())]
    statuses = play_all(names, patterns, folder, seed)
    total: Counter[str] = Counter()
    for name in statuses:
        for line in re.findall(r"^in all: (.*)", (folder / f"{name}.out").read_text(errors="replace"), re.MULTILINE):
            total.update({what: int(count) for count, what in re.findall(r"(\d+) ([^,]+)", line)})
    for counts in (total, Counter(map(outcome, statuses.values()))):
        print("in all:", ", ".join(f"{count} {what}" for what, count in counts.items()), flush=True)
    small = [record.parent for record in folder.glob("*/record.jsonl") if record.stat().st_size < 20e6]
    missed = subprocess.run([sys.executable, "-B", KIT / "spoil.py", *small]).returncode
    summarise(folder)
    return 1 if 1 in statuses.values() else 2 if missed or any(statuses.values()) else 0


if __name__ == "__main__":
    if len(sys.argv) < 4 or os.getuid() or Path(sys.argv[2]).exists():
        print(__doc__, "Call it as root, with a FOLDER that is new.", sep="", file=sys.stderr)
        sys.exit(2)
    sys.exit(main(sys.argv[1], Path(sys.argv[2]).resolve(), sys.argv[3], sys.argv[4:] or ["*"]))
