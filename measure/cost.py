#!/usr/bin/env python3
"""Measures what a command costs on a worker: its processor time there, over that of a native run on one core.

Run it in the folder that has the command's inputs. It starts a cluster of its own on this machine, whose
two workers share the first two cores that this process may use. In each round the command runs natively
on each of those cores, and then as a job on both workers. A worker's time is that of all its processes, from
`submit` until the output is delivered. The first job is not counted, because it loads the program.
"""
import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from statistics import median

sys.dont_write_bytecode = True
from usage import Census

LOG_BYTES = 2000
OWNERS = "north", "south"
# Where `Census.stats` has these.
OWN_TIMES, ENDED_CHILDRENS_TIMES = slice(11, 13), slice(13, 15)
Child = subprocess.Popen[bytes]


def processor_times(workers: list[Child]) -> tuple[float, float]:
    """Returns the seconds that these processes and all below them have used, and the part that is the jailed processes'."""
    census, tops = Census(), [worker.pid for worker in workers]
    sandboxes = [child for pid in tops for child in census.children[pid]]
    jails = [child for pid in sandboxes for child in census.children[pid]]

    def seconds(pids: list[int], times: slice) -> float:
        return sum(int(ticks) for pid in pids for ticks in census.stats[pid][times]) / os.sysconf("SC_CLK_TCK")

    jailed = seconds(sandboxes, ENDED_CHILDRENS_TIMES) + seconds(jails, OWN_TIMES)
    return jailed + seconds(tops + sandboxes, OWN_TIMES) + seconds(tops, ENDED_CHILDRENS_TIMES), jailed


class Cluster:
    """One coordinator and two workers, which know the command as the program `model`."""

    def __init__(self, args: argparse.Namespace, folder: Path, cores: set[int], stack: ExitStack) -> None:
        self.args, self.folder, self.stack, self.batches = args, folder, stack, 0
        self.env = {**os.environ, "XDG_STATE_HOME": str(folder)}
        (folder / "log").touch()
        self.ask("init", folder / "keys", "--nodes", f"127.0.0.1:{args.port}")
        self.env["TWINSTEP_TOKEN"] = (folder / "keys/admin.token").read_text().strip()
        self.start("node", os.sched_getaffinity(0) - cores or cores, "coordinator", "--config", folder / "keys/node-1.conf")
        model, *words = args.command
        if args.step_function:
            self.ask("program", "add", "model", model)
            self.job = {"input": words[0], "steps": int(words[1])}
        else:
            self.ask("program", "add", "model", "--jail-only", "--", model, *words)
            self.job = {"args": words}
        self.workers: list[Child] = []
        for owner in OWNERS:
            (folder / f"{owner}.token").write_text(self.ask("owner", "add", owner, "--slots", "32"))
            self.workers.append(self.start(owner, cores, "worker", "--token-file", folder / f"{owner}.token", "--slots", "1", "--nice", "0"))

    def ask(self, *words: str | Path) -> str:
        done = subprocess.run([self.args.twinstep, *words], env=self.env, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        if done.returncode:
            sys.exit(f"`twinstep {words[0]}` failed: {done.stderr}The cluster's log ends with:\n{(self.folder / 'log').read_text()[-LOG_BYTES:]}")
        return done.stdout

    def start(self, name: str, cores: set[int], *words: str | Path) -> Child:
        with open(self.folder / "log", "ab") as log:
            process = subprocess.Popen([self.args.twinstep, *words, "--data", self.folder / name], env=self.env,
                                       stderr=log, preexec_fn=lambda: os.sched_setaffinity(0, cores))
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def run_job(self) -> list[float]:
        """Returns the seconds of one worker, and of its jailed process."""
        self.batches += 1
        batch, file = f"round-{self.batches}", self.folder / "job.jsonl"
        file.write_text(json.dumps({"name": "run", "program": "model", **self.job}))
        before = processor_times(self.workers)
        self.ask("submit", file, "--batch", batch, "--both-at-once")
        self.ask("wait", batch)
        return [(now - then) / len(OWNERS) for now, then in zip(processor_times(self.workers), before)]


def start_native(command: list[str], folder: Path, core: int) -> Child:
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(".", folder)
    with open(folder / "stdout", "wb") as out:
        # A jailed process has a session of its own too. Linux shares a core out among sessions first.
        return subprocess.Popen(command, cwd=folder, stdin=subprocess.DEVNULL, stdout=out, stderr=out,
                                start_new_session=True, preexec_fn=lambda: os.sched_setaffinity(0, {core}))


def seconds_of(process: Child) -> float:
    _, process.returncode, usage = os.wait4(process.pid, 0)
    if process.returncode:
        sys.exit("a native run failed")
    return float(usage.ru_utime + usage.ru_stime)


def measure(args: argparse.Namespace, folder: Path, stack: ExitStack) -> Iterator[tuple[float, ...]]:
    """Yields the seconds of a native run, of a worker, and of its jailed process, for each round."""
    cores = set(sorted(os.sched_getaffinity(0))[:len(OWNERS)])
    cluster = Cluster(args, folder, cores, stack)
    cluster.run_job()
    for _ in range(args.rounds):
        natives = [start_native(args.command, folder / f"native-{core}", core) for core in cores]
        beside = args.together and cluster.run_job()
        yield sum(map(seconds_of, natives)) / len(natives), *(beside or cluster.run_job())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--twinstep", default="twinstep", help="the binary")
    parser.add_argument("--port", type=int, default=8600, help="the first of ten for the coordinator")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--together", action="store_true", help="make the native runs and the job at the same time, on a machine whose speed drifts")
    parser.add_argument("--step-function", action="store_true", help="the command is MODEL INPUT STEPS, and the model is linked with twinstep.c")
    parser.add_argument("command", nargs="+", help="after --")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that its cluster is stopped
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        rounds = list(measure(args, Path(folder), stack))
    ratios = [worker / native for native, worker, _ in rounds]
    print(json.dumps({
        "ratio": round(median(ratios), 3), "ratios": [round(ratio, 3) for ratio in ratios],
        "jailed_alone": round(median(jailed / native for native, _, jailed in rounds), 3),
        "native_s": [round(native, 2) for native, _, _ in rounds],
    }))


if __name__ == "__main__":
    main()
