#!/usr/bin/env python3
"""Times one batch on a fleet of separate machines, and checks every output and verdict.

Each command is one machine's part, and writes its records into the folder --records. README.md,
beside this file, has the order. It is for a cluster that exists only to be measured: every
machine is given the administrator's token, in TWINSTEP_TOKEN.
"""
import argparse
import hashlib
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

Row = dict[str, Any]
Args = argparse.Namespace

POLL_S = 0.25
PATIENCE_S = 600  # the longest wait with no job ending
NOT_WHOLE = 3  # the exit status of `results` for a batch with an alarm or a job that was not accepted
PROBE_SHARE = 0.01  # of a machine's cores
LAST_STORIES, OTHER_STORIES = 100, 500  # how many jobs' stories are kept: of the last to end, and at random
PASSING = "recalled", "lost"  # a result shows these only for a while
# The verdict that each misdeed may bring. A worker's misdeeds are what it confesses on standard output.
DESERVES = {"lie": "wrong-step", "flip": "wrong-step", "lazy": "wrong-step", "mute": "wrong-step", "reorder": "drift"}


def lines(text: str | bytes) -> list[Row]:
    return [json.loads(line) for line in text.splitlines()]


def twinstep(args: Args, *words: object) -> bytes:
    done = subprocess.run([args.twinstep, *map(str, words)], stdout=subprocess.PIPE)
    if done.returncode not in (0, NOT_WHOLE):
        sys.exit(f"`twinstep {words[0]}` failed")
    return done.stdout


def ask(args: Args, *words: object) -> list[Row]:
    return lines(twinstep(args, *words, "--json"))


def processor() -> str:
    facts = {key.strip(): value.strip() for key, _, value in (line.partition(":") for line in Path("/proc/cpuinfo").read_text().splitlines())}
    return f"{facts['vendor_id']} family {facts['cpu family']} model {facts['model']}"


def digest(path: Path, ignored: Collection[str] = ()) -> str:
    """An output's `sha256`: of a file's bytes, or of a folder's sorted `sha256sum` listing."""
    if path.is_file():
        return hashlib.sha256(path.read_bytes()).hexdigest()
    names = sorted((str(file.relative_to(path)) for file in path.rglob("*") if file.is_file() and file.name not in ignored), key=str.encode)
    return hashlib.sha256("".join(f"{digest(path / name)}  {name}\n" for name in names).encode()).hexdigest()


def run_bare(args: Args, job: Row) -> tuple[str, float]:
    """Runs a job outside twinstep. Returns its output's digest and its processor time."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        if args.inputs:
            shutil.copytree(args.inputs, folder, dirs_exist_ok=True)
        given = {file: digest(file) for file in folder.rglob("*") if file.is_file()}
        step_function = "args" not in job and "input" in job
        words = [job["input"], str(job["steps"])] if step_function else job.get("args", [])
        with open(folder / "stdout", "wb") as out, open(folder / "stderr", "wb") as err:
            child = subprocess.Popen([args.model.resolve(), *words], cwd=folder, stdin=subprocess.DEVNULL, stdout=out, stderr=err)
            _, child.returncode, usage = os.wait4(child.pid, 0)
        if child.returncode:
            sys.exit(f"the bare run of {job['name']} failed")
        for file, before in given.items():
            if file.exists() and digest(file) == before:
                file.unlink()
        return digest(folder / "stdout" if step_function else folder, args.ignore), usage.ru_utime + usage.ru_stime


def probe(args: Args) -> None:
    """Times a short command on each core in turn, until it is stopped. A shared host's speed moves by a third within minutes."""
    cores = sorted(os.sched_getaffinity(0))
    with open(args.records / f"probes-{args.machine}.jsonl", "a", buffering=1) as record, tempfile.TemporaryDirectory() as folder:
        for core in itertools.cycle(cores):
            os.sched_setaffinity(0, {core})
            child = subprocess.Popen(args.command, cwd=folder, stdout=subprocess.DEVNULL)
            with suppress(OSError):  # or a neighbour that wakes often would slow the probe, and flatter itself
                os.sched_setscheduler(child.pid, os.SCHED_FIFO, os.sched_param(1))
            _, child.returncode, usage = os.wait4(child.pid, 0)
            if child.returncode:
                sys.exit("the probe failed")
            cpu_s = usage.ru_utime + usage.ru_stime
            ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
            print(json.dumps({"at": time.time(), "cpu_s": cpu_s, "user_s": usage.ru_utime,
                              "ticks": sum(ticks), "idle": ticks[3] + ticks[4], "stolen": ticks[7]}), file=record)
            time.sleep(cpu_s / PROBE_SHARE / len(cores))


def bare(args: Args) -> None:
    """Runs this machine's share of the jobs outside twinstep, for the true outputs and the machine's speed."""
    jobs = lines(args.file.read_text())[args.machine::args.machines]
    began = time.time()
    with ThreadPoolExecutor(args.slots) as pool:
        runs = list(pool.map(lambda job: run_bare(args, job), jobs))
    record = {"machine": args.machine, "processor": processor(), "slots": args.slots, "span": (began, time.time()),
              "cpu_s": sum(cpu_s for _, cpu_s in runs), "steps": sum(job.get("steps", 1) for job in jobs),
              "digests": {job["name"]: sha256 for job, (sha256, _) in zip(jobs, runs)}}
    (args.records / f"bare-{args.machine}.json").write_text(json.dumps(record))


def worker(args: Args) -> None:
    """Declares an owner, and becomes one of its workers."""
    token = twinstep(args, "owner", "add", args.owner, "--slots", args.owner_slots).decode().strip()
    (args.records / f"{args.name}.processor").write_text(processor())
    for stream, suffix in (sys.stdout, "misdeeds"), (sys.stderr, "log"):
        os.dup2(os.open(args.records / f"{args.name}.{suffix}", os.O_WRONLY | os.O_CREAT | os.O_APPEND), stream.fileno())
    os.execvpe(args.twinstep, [args.twinstep, "worker", "--name", args.name, *args.flags], {**os.environ, "TWINSTEP_TOKEN": token})


class Watch:
    """Looks at a batch while it runs, and notes whatever the cluster takes back."""

    def __init__(self, args: Args) -> None:
        self.args = args
        self.progress: list[tuple[float, int, int]] = []  # the time, and how many jobs had started and ended
        self.leaders: list[tuple[float, list[str]]] = []
        self.shown: dict[str, dict[str, Row]] = {"results": {}, "verdicts": {}}  # in the order in which they were first seen
        self.taken_back: list[str] = []

    def count(self) -> None:
        for status in ask(self.args, "status"):
            if status["batch"] == self.args.batch:
                ended = status["accepted"] + status["both_wrong"] + status["unresolved"]
                if self.progress and ended < self.progress[-1][2]:
                    self.taken_back.append(f"{self.progress[-1][2]} jobs had ended, and then only {ended}")
                self.progress.append((time.time(), status["started"], ended))

    def read(self) -> None:
        if not self.progress:
            return
        for kind, key in ("results", "name"), ("verdicts", "id"):
            rows = {row[key]: {field: row[field] for field in row if field not in PASSING} for row in ask(self.args, kind, self.args.batch)}
            self.taken_back += [f"{row} became {rows.get(name)}" for name, row in self.shown[kind].items() if rows.get(name) != row]
            self.shown[kind].update(rows)
        self.leaders.append((time.time(), [node["node"] for node in ask(self.args, "cluster", "status") if node["state"] == "leader"]))

    def is_stuck(self) -> bool:
        return any(ended == self.progress[-1][2] and time.time() - at > PATIENCE_S for at, _, ended in self.progress)


def lab(args: Args) -> None:
    """Submits the batch, and times it until its last output is downloaded."""
    def repeat(look: Callable[[], None], pause_s: float) -> None:
        while submit.returncode is None:
            look()
            if watch.is_stuck():
                submit.terminate()
            time.sleep(pause_s)

    watch = Watch(args)
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(8) as pool:
        out, began = Path(folder, "out"), time.time()
        submit = subprocess.Popen([args.twinstep, "submit", args.file, "--batch", args.batch, "--out", out, *args.flags])
        looks = [pool.submit(repeat, watch.count, POLL_S), pool.submit(repeat, watch.read, args.read_every)]
        exit_status, ended = submit.wait(), time.time()
        failed_looks = [str(look.exception()) for look in looks if look.exception()]
        watch.count()
        downloaded = {path.name: digest(path, args.ignore) for path in out.glob("*")}
        while ask(args, "status", args.batch)[0]["open_disputes"] and time.time() < ended + PATIENCE_S:
            time.sleep(POLL_S)
        watch.read()
        names = list(watch.shown["results"])
        last, others = (list(pool.map(lambda name: ask(args, "job", args.batch, name)[0], some))
                        for some in (names[-LAST_STORIES:], random.sample(names, min(len(names), OTHER_STORIES))))
    record = {"span": (began, ended), "exit_status": exit_status, "failed_looks": failed_looks, "progress": watch.progress, "leaders": watch.leaders,
              "taken_back": watch.taken_back, "results": watch.shown["results"], "verdicts": list(watch.shown["verdicts"].values()),
              "downloaded": downloaded, "status": ask(args, "status", args.batch)[0], "workers": ask(args, "workers"),
              "last_stories": last, "stories": others}
    (args.records / "lab.json").write_text(json.dumps(record))


def violations(seen: Row, truth: dict[str, str], misdeeds: dict[tuple[str, str], list[Row]]) -> Iterator[str]:
    if seen["exit_status"]:
        yield f"`submit` exited with {seen['exit_status']}"
    yield from seen["failed_looks"] + seen["taken_back"]
    for name, sha256 in truth.items():
        if not sha256 == seen["downloaded"].get(name) == seen["results"].get(name, {}).get("sha256"):
            yield f"{name} is missing or wrong: {seen['results'].get(name)}"
    if len(truth) != seen["status"]["jobs"]:
        yield f"only {len(truth)} of {seen['status']['jobs']} jobs have a bare run: gather the records of every machine"
    for v in seen["verdicts"]:
        if not any(DESERVES.get(m["misdeed"]) == v["kind"] and (v["kind"] == "drift" or m["step"] == v["step"])
                   for m in misdeeds[v["worker"], v["attempt"]]):
            yield f"an unjust verdict, or one at the wrong step: {v}"
    if seen["status"]["open_disputes"]:
        yield "a dispute never ended"


def conditions(probes: list[Row], machine: Row, began: float, ended: float) -> dict[str, float]:
    """What the probes say of one machine during the batch: how long it stayed, its speed over that in its bare runs, and where its cores' time went."""
    before, during = ([row for row in probes if first <= row["at"] <= last] for first, last in (machine["span"], (began, ended)))
    if not before or len(during) < 2:
        sys.exit(f"machine {machine['machine']} has too few probes: start `probe` before `bare`, with a shorter command")

    def speed(rows: list[Row]) -> float:
        # Without the kernel's time. A virtual machine can take longer to find a short run its memory than to run it.
        return float(sum(1 / row["user_s"] for row in rows) / len(rows))

    def share(kind: str) -> float:
        return float((during[-1][kind] - during[0][kind]) / (during[-1]["ticks"] - during[0]["ticks"]))
    # A machine that left counts until its next probe was due. One that came back counts throughout.
    there_s = min(ended, probes[-1]["at"] + probes[-1]["cpu_s"] * (1 + 1 / PROBE_SHARE)) - began
    probed = sum(row["cpu_s"] for row in during) / machine["slots"] / there_s
    return {"there": there_s / (ended - began), "speed": speed(during) / speed(before), "probed": probed, "idle": share("idle"), "stolen": share("stolen")}


def ratios(records: Path, machines: list[Row], began: float, ended: float) -> Row:
    """Machines differ, and the quick ones make more of the runs. So the ideal goes by their summed speed, each for the time that it was there."""
    probes = {file.name: lines(file.read_text()) for file in records.rglob("probes-*.jsonl")}
    states = [conditions(probes.get(f"probes-{machine['machine']}.jsonl", []), machine, began, ended) for machine in machines]
    rates = [machine["slots"] * machine["steps"] / machine["cpu_s"] * state["there"] for machine, state in zip(machines, states)]
    fleet = {key: sum(rate * state[key] for rate, state in zip(rates, states)) / sum(rates) for key in ("speed", "probed", "idle", "stolen")}
    raw_ideal_s = 2 * sum(machine["steps"] for machine in machines) / sum(rates)
    wall_s, ideal_s = ended - began, raw_ideal_s / fleet["speed"] / (1 - fleet["probed"])
    return {"ratio": round(wall_s / ideal_s, 3), "raw_ratio": round(wall_s / raw_ideal_s, 3), "wall_s": round(wall_s, 1), "ideal_s": round(ideal_s, 1),
            **{key: round(value, 3) for key, value in fleet.items()}, "machines": len(machines), "left": sum(state["there"] < 1 for state in states)}


def pace(seen: Row) -> Row:
    """When the batch got how far, in seconds from `submit`."""
    reached: dict[int, float] = {}
    for at, _, ended in seen["progress"]:
        if ended:
            reached.setdefault(ended, round(at - seen["span"][0], 1))
    times = list(reached.values())
    return {"submit_s": round(seen["progress"][0][0] - seen["span"][0], 1), "first_result_s": min(times, default=None),
            "99_percent_s": next((at for ended, at in reached.items() if ended >= 0.99 * seen["status"]["jobs"]), None),
            "last_result_s": max(times, default=None), "longest_pause_s": round(max((b - a for a, b in zip(times, times[1:])), default=0), 1)}


def check(args: Args) -> None:
    """Holds what the lab saw against the bare runs and the confessions, and prints the figures."""
    seen, = (json.loads(file.read_text()) for file in args.records.rglob("lab.json"))
    machines = [json.loads(file.read_text()) for file in args.records.rglob("bare-*.json")]
    truth = {name: sha256 for machine in machines for name, sha256 in machine["digests"].items()}
    misdeeds = defaultdict(list)
    for file in args.records.rglob("*.misdeeds"):
        for misdeed in lines(file.read_text()):
            misdeeds[file.stem, misdeed["attempt"]].append(misdeed)
    found = list(violations(seen, truth, misdeeds))
    for violation in found[:20]:
        print(violation)

    processors = {file.stem: file.read_text() for file in args.records.rglob("*.processor")}
    pairs = Counter(" and ".join(sorted({processors.get(a["worker"], "a node") for a in story["attempts"] if a.get("root")})) for story in seen["stories"])
    runs_s = [machine["cpu_s"] / len(machine["digests"]) for machine in machines]
    print(json.dumps({
        "violations": len(found), **ratios(args.records, machines, *seen["span"]), **pace(seen), "bare_run_s": [round(min(runs_s), 3), round(max(runs_s), 3)],
        "misdeeds": Counter(m["misdeed"] for some in misdeeds.values() for m in some), "verdicts": Counter(v["kind"] for v in seen["verdicts"]),
        "replayed": sum("referee" in row.get("owners", ()) for row in seen["results"].values()), "workers": Counter(w["state"] for w in seen["workers"]),
        "leaders": [name for name, _ in itertools.groupby(name for _, names in seen["leaders"] for name in names)],
        "processors": Counter(processors.values()), "pairs": pairs,
    }))
    sys.exit(bool(found))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--twinstep", default="twinstep", help="the binary")
    parser.add_argument("--records", type=Path, required=True, help="the folder of this machine's records; for `check`, of all of them")
    parser.add_argument("--ignore", action="append", default=[], metavar="NAME", help="do not compare output files of this name, such as a log with times in it")
    commands = parser.add_subparsers(required=True)

    def command(run: Callable[[Args], None]) -> Callable[..., argparse.Action]:
        sub = commands.add_parser(run.__name__, help=run.__doc__)
        sub.set_defaults(run=run)
        return sub.add_argument

    add = command(probe)
    add("--machine", type=int, required=True, help="this machine's number, from 0")
    add("command", nargs="+", help="a short run of the model, by its full path, after --")
    add = command(bare)
    add("file", type=Path, help="the batch file")
    add("--model", type=Path, required=True, help="the ordinary executable")
    add("--inputs", type=Path, help="a folder of the files that every job is given")
    add("--machine", type=int, required=True, help="this machine's number, from 0")
    add("--machines", type=int, required=True)
    add("--slots", type=int, default=os.cpu_count())
    add = command(worker)
    add("--name", required=True)
    add("--owner", required=True)
    add("--owner-slots", type=int, required=True, help="on all of the owner's machines")
    add("flags", nargs="*", help="for `twinstep worker`, after --")
    add = command(lab)
    add("--file", type=Path, required=True, help="the batch file")
    add("--batch", default="night")
    add("--read-every", type=float, default=5, metavar="SECONDS", help="read all results and verdicts this often, to see that none changes")
    add("flags", nargs="*", help="for `twinstep submit`, after --")
    command(check)

    args = parser.parse_args()
    args.records.mkdir(parents=True, exist_ok=True)
    args.run(args)


if __name__ == "__main__":
    main()
