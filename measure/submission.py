#!/usr/bin/env python3
"""Times `twinstep exec`, from its start to the submission of its batch, and to its end.

Run it in the folder that has the command's inputs. Each round starts a new cluster of one node and two workers on
this machine, and remembers nothing of the round before. It then runs `exec` twice, into two folders.
"""
import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

OWNERS = "north", "south"
SUBMITTED = "Submitted"


def start_cluster(args: argparse.Namespace, folder: Path, stack: ExitStack) -> dict[str, str]:
    """Returns the environment of a lab that uses it."""
    env = {**os.environ, "XDG_STATE_HOME": str(folder)}
    log = stack.enter_context(open(folder / "log", "wb"))

    def ask(*words: str | Path) -> bytes:
        return subprocess.check_output([args.twinstep, *words], env=env, stderr=log)

    def start(name: str, *words: str | Path) -> None:
        process = subprocess.Popen([args.twinstep, *words, "--data", folder / name], env=env, stderr=log)
        stack.callback(process.wait)
        stack.callback(process.kill)

    ask("init", folder / "keys", "--nodes", f"127.0.0.1:{args.port}")
    env["TWINSTEP_TOKEN"] = (folder / "keys/admin.token").read_text().strip()
    start("node", "coordinator", "--config", folder / "keys/node-1.conf")
    slots = str(max(1, len(os.sched_getaffinity(0)) // len(OWNERS)))
    for owner in OWNERS:
        (folder / f"{owner}.token").write_bytes(ask("owner", "add", owner, "--slots", slots))
        start(owner, "worker", "--token-file", folder / f"{owner}.token", "--slots", slots, "--nice", "0")
    return env


def time_exec(args: argparse.Namespace, env: dict[str, str], out: Path) -> dict[str, float]:
    began, submitted, said = time.monotonic(), None, ""
    process = subprocess.Popen([args.twinstep, "exec", "--out", out, *args.words], env=env, text=True,
                               stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    for line in process.stderr or ():
        said += f"{time.monotonic() - began:6.2f} {line}"
        if submitted is None and line.startswith(SUBMITTED):
            submitted = time.monotonic() - began
            if args.only_submit:
                process.terminate()
    _, process.returncode, usage = os.wait4(process.pid, 0)
    if submitted is None or process.returncode and not args.only_submit:
        sys.exit(f"`twinstep exec` failed:\n{said}")
    if args.verbose:
        print(said, file=sys.stderr)
    return {"submitted_s": round(submitted, 2), "ended_s": round(time.monotonic() - began, 2),
            "processor_s": round(usage.ru_utime + usage.ru_stime, 2), "peak_mib": usage.ru_maxrss >> 10}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--twinstep", default="twinstep", help="the binary")
    parser.add_argument("--port", type=int, default=8600, help="the first of ten for the coordinator")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--only-submit", action="store_true", help="run it once in each round, and interrupt it when it has submitted")
    parser.add_argument("--verbose", action="store_true", help="print what it said, with the time of each line")
    parser.add_argument("words", nargs="+", help="after --: the flags and the command for `exec`, without --out")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that its cluster is stopped
    for _ in range(args.rounds):
        with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
            env = start_cluster(args, Path(name), stack)
            runs = ["first"] if args.only_submit else ["first", "next"]
            print(json.dumps({run: time_exec(args, env, Path(name) / run) for run in runs}), flush=True)


if __name__ == "__main__":
    main()
