"""One machine's part in a run on several machines. Somebody else brings the faults. See the README."""
import argparse
import fcntl
import itertools
import random
import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

from cluster import Process, Worker
from jobs import Jobs, digest
from lab import DRAIN, Lab
from record import Client, Record, load
from steering import Steering, volunteer


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, meaning in [("binary", "twinstep"), ("keys", "what `twinstep init` wrote; the same on every machine"),
                          ("data", "for what a fault may destroy"), ("out", "for the record and the logs")]:
        parser.add_argument(f"--{name}", required=True, type=lambda path: Path(path).resolve(), help=meaning)
    roles = parser.add_subparsers(dest="role", required=True)
    roles.add_parser("coordinator").add_argument("number", type=int, help="its place in init's --nodes, from 1")
    roles.add_parser("worker").add_argument("workers", nargs="+", metavar="NAME[=MISBEHAVE]",
                                            help="a NAME that starts with 'volunteer' joins by invitation")
    client = roles.add_parser("client")
    client.add_argument("--seconds", type=int, default=300, help="how long to submit new jobs")
    client.add_argument("--seed", type=int, default=1)
    client.add_argument("--models", default="plume,plume,plume,ocean,ocean,relax,swarm,basin,forge,tide")
    saver = roles.add_parser("saver", help="a user of `submit --out`, whose machine may lose its power too")
    saver.add_argument("--seconds", type=int, default=300, help="how long after its first start it submits new jobs")
    saver.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def drive(args, client):
    """Runs the load, backs the cluster up now and then, and waits for every job."""
    def back_up(stop):
        while not stop.wait(100):
            client.call("backup", args.data / "backup.tar")

    client.record.add("scenario", name="several machines", seed=args.seed)
    try:
        lab = Lab(client, args.data / "lab", args.seed, args.models.split(","))
        users = Steering(lab)
        print("The load has begun.", flush=True)
        lab.work(args.seconds, lab.pardon, back_up, users.steer, users.run_long_jobs)
        lab.finish()
    except TimeoutError as error:
        client.record.add("stuck", why=str(error))
    print("The record is complete.", flush=True)


def save(args: argparse.Namespace, client: Client) -> None:
    """Saves batch after batch under --data. Each start first reads again all that a command had confirmed as saved."""
    def look(batch: str, again: bool) -> None:
        saved = {path.name: digest(path) for path in (args.data / batch).glob("[!.]*")}
        lines = client.insist("results", batch, "--json", batch=batch)["lines"]
        client.record.add("download", batch=batch, saved=saved, lines=lines, status=0, again=again)

    earlier = load(args.out)
    confirmed = [e["batch"] for e in earlier if e["event"] == "call" and e["args"][0] == "submit" and e["status"] == 0]
    begun = {e["batch"] for e in earlier if e["event"] == "truth"}
    deadline = [*earlier, client.record.add("start", name="saver")][0]["time"] + args.seconds
    with tempfile.TemporaryDirectory() as scratch:
        jobs = Jobs(Path(scratch) / "lab", client)
        for batch in (f"saved{n}" for n in itertools.count()):
            if batch not in begun and time.time() > deadline:
                break
            if batch not in confirmed:
                rng = random.Random(f"{args.seed} {batch}")
                path = jobs.write_batch(batch, [rng.choice([jobs.ocean, jobs.swarm])(rng) for _ in range(16)])
                client.insist("submit", path, "--batch", batch, "--priority", 4, "--out", args.data / batch, batch=batch, limit=DRAIN, patience=DRAIN)
            look(batch, again=batch in confirmed)
    print("The record is complete.", flush=True)


def serve(args, client):
    """Keeps this machine's processes running until it is told to stop."""
    commands = {}
    if args.role == "coordinator":
        commands[f"node-{args.number}"] = [args.binary, "coordinator", "--config", args.keys / f"node-{args.number}.conf"]
    else:
        for name, _, misbehave in (worker.partition("=") for worker in args.workers):
            invited = name.startswith("volunteer")
            commands[name] = Worker(name, "home" if invited else "", invited, misbehave).command(client, args.out)
    processes = [Process(name, command, args.data, args.out, client.record) for name, command in commands.items()]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        for process in processes:
            process.start()
        if kind := [process for process in processes if process.name.startswith("volunteer") and "--misbehave" not in process.command]:
            volunteer(client, kind, random.Random(kind[0].name), threading.Event())
        while True:
            time.sleep(60)
    finally:
        for process in processes:
            process.kill()


if __name__ == "__main__":
    arguments = parse()
    for folder in (arguments.data, arguments.out):
        folder.mkdir(parents=True, exist_ok=True)
    lock = open(arguments.out / "lock", "w")
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        sys.exit("This machine's part is running already.")
    role = {"client": drive, "saver": save}.get(arguments.role, serve)
    role(arguments, Client(arguments.binary, arguments.keys, arguments.data, Record(arguments.out)))
