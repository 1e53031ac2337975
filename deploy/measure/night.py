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
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

POLL_S = 0.25
PATIENCE_S = 600  # the longest wait with no job ending
NOT_WHOLE = 3  # the exit status of `results` for a batch with an alarm or a job that was not accepted
PROBE_SHARE = 0.01  # of a machine's cores
EARLY_READING = 0.4  # results are also read when this share has ended, to see that none changes
# The verdict that each misdeed may bring. A worker's misdeeds are what it confesses on standard output.
DESERVES = {"lie": "wrong-step", "flip": "wrong-step", "lazy": "wrong-step", "mute": "wrong-step", "reorder": "drift"}


def lines(text):
    return [json.loads(line) for line in text.splitlines()]


def twinstep(args, *words):
    done = subprocess.run([args.twinstep, *map(str, words)], stdout=subprocess.PIPE)
    if done.returncode not in (0, NOT_WHOLE):
        sys.exit(f"`twinstep {words[0]}` failed")
    return done.stdout


def digest(path, ignored=()):
    """An output's `sha256`: of a file's bytes, or of a folder's sorted `sha256sum` listing."""
    if path.is_file():
        return hashlib.sha256(path.read_bytes()).hexdigest()
    names = sorted((str(file.relative_to(path)) for file in path.rglob("*") if file.is_file() and file.name not in ignored), key=str.encode)
    return hashlib.sha256("".join(f"{digest(path / name)}  {name}\n" for name in names).encode()).hexdigest()


def run_bare(args, job):
    """Runs a job outside twinstep. Returns its output's digest and its processor time."""
    with tempfile.TemporaryDirectory() as folder:
        folder = Path(folder)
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


def probe(args):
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


def bare(args):
    """Runs this machine's share of the jobs outside twinstep, for the true outputs and the machine's speed."""
    jobs = lines(args.file.read_text())[args.machine::args.machines]
    began = time.time()
    with ThreadPoolExecutor(args.slots) as pool:
        runs = list(pool.map(lambda job: run_bare(args, job), jobs))
    record = {"machine": args.machine, "slots": args.slots, "span": (began, time.time()), "cpu_s": sum(cpu_s for _, cpu_s in runs),
              "digests": {job["name"]: sha256 for job, (sha256, _) in zip(jobs, runs)}}
    (args.records / f"bare-{args.machine}.json").write_text(json.dumps(record))


def worker(args):
    """Declares an owner, and becomes one of its workers."""
    token = twinstep(args, "owner", "add", args.owner, "--slots", args.owner_slots).decode().strip()
    for stream, suffix in (sys.stdout, "misdeeds"), (sys.stderr, "log"):
        os.dup2(os.open(args.records / f"{args.name}.{suffix}", os.O_WRONLY | os.O_CREAT | os.O_APPEND), stream.fileno())
    os.execvpe(args.twinstep, [args.twinstep, "worker", "--name", args.name, *args.flags], {**os.environ, "TWINSTEP_TOKEN": token})


def lab(args):
    """Submits the batch, and times it until its last output is downloaded."""
    def ask(*words):
        return lines(twinstep(args, *words, "--json"))

    began, progress, early = time.monotonic(), [(0, 0)], None
    twinstep(args, "submit", args.file, "--batch", args.batch, *args.flags)
    submit_s = time.monotonic() - began
    while True:
        status, = ask("status", args.batch)
        now, ended = time.monotonic() - began, status["accepted"] + status["both_wrong"] + status["unresolved"]
        if ended > progress[-1][1]:
            progress.append((now, ended))
        elif now - progress[-1][0] > PATIENCE_S:
            sys.exit(f"no job ended for {PATIENCE_S} s: {status}")
        if early is None and ended >= EARLY_READING * status["jobs"]:
            early = ask("results", args.batch)
        if ended == status["jobs"] and not status["open_recalls"]:
            break
        time.sleep(POLL_S)
    with tempfile.TemporaryDirectory() as folder:
        results = ask("results", args.batch, "--out", f"{folder}/out")
        wall_s, ended_at = time.monotonic() - began, time.time()
        downloaded = {path.name: digest(path, args.ignore) for path in Path(folder, "out").iterdir()}
    while ask("status", args.batch)[0]["open_disputes"] and time.monotonic() - began < wall_s + PATIENCE_S:
        time.sleep(POLL_S)
    record = {"wall_s": wall_s, "span": (ended_at - wall_s, ended_at), "submit_s": submit_s, "progress": progress, "early": early,
              "results": results, "downloaded": downloaded, "status": ask("status", args.batch)[0],
              "verdicts": ask("verdicts", args.batch), "workers": ask("workers")}
    (args.records / "lab.json").write_text(json.dumps(record))


def violations(seen, truth, misdeeds):
    results = {row["name"]: row for row in seen["results"]}
    for name, sha256 in truth.items():
        if seen["downloaded"].get(name) != sha256:
            yield f"{name} is missing or wrong: {results.get(name)}"
    if len(truth) != seen["status"]["jobs"]:
        yield f"only {len(truth)} of {seen['status']['jobs']} jobs have a bare run: gather the records of every machine"
    for row in seen["early"]:
        if results.get(row["name"]) != row:
            yield f"{row} became {results.get(row['name'])}"
    for v in seen["verdicts"]:
        if not any(DESERVES.get(m["misdeed"]) == v["kind"] and (v["kind"] == "drift" or m["step"] == v["step"])
                   for m in misdeeds[v["worker"], v["attempt"]]):
            yield f"an unjust verdict, or one at the wrong step: {v}"
    if seen["status"]["open_disputes"]:
        yield "a dispute never ended"


def conditions(records, machine, batch_span):
    """What the probes say of one machine during the batch: its speed over that in its bare runs, and where its cores' time went."""
    probes = [row for file in records.rglob(f"probes-{machine['machine']}.jsonl") for row in lines(file.read_text())]
    before, during = ([row for row in probes if first <= row["at"] <= last] for first, last in (machine["span"], batch_span))
    if not before or len(during) < 2:
        sys.exit(f"machine {machine['machine']} has too few probes: start `probe` before `bare`, with a shorter command")

    def speed(rows):
        # Without the kernel's time. A virtual machine can take longer to find a short run its memory than to run it.
        return sum(1 / row["user_s"] for row in rows) / len(rows)

    def share(kind):
        return (during[-1][kind] - during[0][kind]) / (during[-1]["ticks"] - during[0]["ticks"])
    probed = sum(row["cpu_s"] for row in during) / machine["slots"] / (batch_span[1] - batch_span[0])
    return {"speed": speed(during) / speed(before), "probed": probed, "idle": share("idle"), "stolen": share("stolen")}


def check(args):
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

    # Machines differ, and the quick ones make more of the runs. So the ideal goes by their summed speed.
    runs_s = [machine["cpu_s"] / len(machine["digests"]) for machine in machines]
    rates = [machine["slots"] / run_s for machine, run_s in zip(machines, runs_s)]
    states = [conditions(args.records, machine, seen["span"]) for machine in machines]
    fleet = {key: sum(rate * state[key] for rate, state in zip(rates, states)) / sum(rates) for key in states[0]}
    raw_ideal_s = 2 * len(truth) / sum(rates)
    ideal_s = raw_ideal_s / fleet["speed"] / (1 - fleet["probed"])
    times = [at for at, _ in seen["progress"]]
    print(json.dumps({
        "violations": len(found), "ratio": round(seen["wall_s"] / ideal_s, 3), "raw_ratio": round(seen["wall_s"] / raw_ideal_s, 3),
        "wall_s": round(seen["wall_s"], 1), "ideal_s": round(ideal_s, 1), "submit_s": round(seen["submit_s"], 1),
        **{key: round(value, 3) for key, value in fleet.items()},
        "bare_run_s": [round(min(runs_s), 3), round(max(runs_s), 3)], "first_result_s": round(times[1], 1), "last_result_s": round(times[-1], 1),
        "longest_pause_s": round(max((b - a for a, b in zip(times[1:], times[2:])), default=0), 1),
        "misdeeds": Counter(m["misdeed"] for some in misdeeds.values() for m in some), "verdicts": Counter(v["kind"] for v in seen["verdicts"]),
        "replayed": sum("referee" in row.get("owners", ()) for row in seen["results"]), "workers": Counter(w["state"] for w in seen["workers"]),
    }))
    sys.exit(bool(found))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--twinstep", default="twinstep", help="the binary")
    parser.add_argument("--records", type=Path, required=True, help="the folder of this machine's records; for `check`, of all of them")
    parser.add_argument("--ignore", action="append", default=[], metavar="NAME", help="do not compare output files of this name, such as a log with times in it")
    commands = parser.add_subparsers(required=True)

    def command(run):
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
    add("flags", nargs="*", help="for `twinstep submit`, after --")
    command(check)

    args = parser.parse_args()
    args.records.mkdir(parents=True, exist_ok=True)
    args.run(args)


if __name__ == "__main__":
    main()
