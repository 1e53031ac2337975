"""Faults in work that overlaps: a submission of many entries, a download during its batch, a late root, and a new leader's first plans."""
import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from jobs import digest
from known import turn
from users import truths
from world import World, beside, long_faults, ocean, pardon, sound_plume, staged, trial, until

WRITES = "trace=write,pwrite64,openat,mkdirat,renameat,renameat2,fsync,fdatasync,syncfs"


class Command:
    """A command that runs beside its scenario. With `traced`, strace appends its writes and syncs to that file."""

    def __init__(self, w: World, *args: object, traced: Path | None = None) -> None:
        self.w, self.args, self.log = w, [str(arg) for arg in args], w.folder / f"command{next(w.downloads)}.txt"
        prefix = ["strace", "-f", "--seccomp-bpf", "-qq", "-y", "-z", "-s", "0", "-e", WRITES, "-e", "signal=none", "-A", "-o", str(traced)] if traced else []
        with self.log.open("w") as log:
            self.child = subprocess.Popen([*prefix, w.client.binary, *self.args], stdout=log, stderr=log, process_group=0,
                                          env={**w.client.env, "TWINSTEP_TOKEN": w.client.token})

    def signal(self, number: int) -> None:
        if self.child.poll() is None:
            os.killpg(self.child.pid, number)

    def end(self, seconds: float) -> int:
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.child.wait(seconds)
        self.signal(signal.SIGKILL)
        self.w.record.add("command", args=self.args, status=self.child.wait(), said=self.log.read_text()[-600:])
        return self.child.returncode


def replace_leader(w: World) -> None:
    leader = w.cluster.leader()
    w.kill(leader)
    time.sleep(2)
    w.start(leader)


@trial(on_request=True)
def split_submission(w: World) -> None:
    """Nodes fail while 20,000 jobs are being logged. Then the same file is submitted again, or another, or both at once."""
    def write(letter: str) -> Path:
        path: Path = w.jobs.folder / f"{letter}.jsonl"
        path.write_text("".join(json.dumps({"name": name, **job}) + "\n" for name, job in files[letter].items()))
        return path

    def logged() -> int:
        assert leader.child
        return int(Path(f"/proc/{leader.child.pid}/io").read_text().split("wchar:")[1].split()[0])

    def look(batch: str) -> list[int]:
        counts = [line["jobs"] for line in w.insist("status", "--json")["lines"] if line["batch"] == batch]
        w.expect("D28", f"the jobs of {batch}", counts, [], [size])
        return counts

    def number(batch: str) -> int:
        answer = subprocess.run(["curl", "-sf", "--cacert", w.folder / "keys" / "ca.pem", "-H", f"Authorization: Bearer {w.client.token}", "--json", json.dumps({"batch": batch}),
                                 f"https://{w.cluster.leader().address}:7400/twinstep.v1.LabService/ListBatches"], capture_output=True, check=True, env={"PATH": os.environ["PATH"]})
        return int(json.loads(answer.stdout)["batches"][0]["id"])

    def judge(batch: str, letter: str) -> None:
        w.insist("cancel", batch, batch=batch)
        until("it has ended", lambda: w.call("wait", batch, batch=batch)["status"] in (0, 3))
        w.insist("results", batch, "--json=true", save=w.jobs.folder / "list", batch=batch)
        lines = [json.loads(line) for line in (w.jobs.folder / "list").open()]
        w.expect("D28", f"{batch} has just the jobs of file {letter}", sorted(line["name"] for line in lines) == sorted(files[letter]), True)
        accepted = [line for line in lines if line["outcome"] == "accepted"][-30:]
        w.expect("B7", f"wrong outputs among {len(accepted)} of {batch}",
                 [line["name"] for line in accepted if line["sha256"] != w.jobs.run_natively(batch, files[letter][line["name"]])["sha256"]], [])

    size = 20_000
    files = {letter: {f"{letter}{n}": ocean(n + size * k, 20_000) for n in range(size)} for k, letter in enumerate("ab")}
    paths = {letter: write(letter) for letter in files}
    w.worker("ada"), w.worker("bob")
    leader = w.cluster.leader()
    before = logged()
    w.insist("submit", paths["a"], "--batch", "calm", batch="calm")
    whole = logged() - before
    judge("calm", "a")
    for n, (fault, then) in enumerate([("kill", "a"), ("kill", "b"), ("kill all", "ab"), ("kill", "go on"), ("pause", "b"), ("wipe", "a"), ("kill all", "b"), ("cut", "ab")]):
        batch, leader = f"split{n}", w.cluster.leader()
        others = [node for node in w.nodes if node is not leader]
        mark = logged() + whole * w.rng.uniform(0.3, 0.7)
        first = Command(w, "submit", paths["a"], "--batch", batch)
        while logged() < mark and first.child.poll() is None:
            time.sleep(0.001)
        victims = w.nodes if fault == "kill all" else [leader]
        w.cut(victims, others) if fault == "cut" else {"pause": w.pause, "wipe": w.wipe}.get(fault, w.kill)(*victims)
        if then != "go on":
            first.end(0)
        if fault not in ("pause", "cut"):
            w.start(*victims)
        exists = look(batch)
        tries = {"a": first} if then == "go on" else {letter: Command(w, "submit", paths[letter], "--batch", batch) for letter in then}
        time.sleep(1)
        w.cut(victims, others, "del") if fault == "cut" else w.resume(leader)
        look(batch)
        confirmed = [letter for letter, command in tries.items() if command.end(120) == 0]
        # A try that was killed may still be completed, so either file may win.
        w.expect("D28", f"the files that were confirmed as {batch}", confirmed, ["a"], *([["b"]] * (not exists)), *([[]] * (then == "b")))
        w.expect("D28", f"{batch} exists in the end", look(batch), [size])
        judge(batch, (confirmed or ["a"])[0])
    discarded = number(batch) - number("calm") - (n + 1)  # each took a number with its first entry
    w.record.add("discarded", count=discarded)
    staged("a batch was left half logged", discarded)
    w.finish()


def unsynced(trace: Path, out: Path) -> list[str]:
    """What a power cut could still take from `out`, by the system calls of all tries."""
    dirty: set[str] = set()
    for line in trace.read_text(errors="replace").splitlines():
        if not (call := re.match(r"\d+ +(\w+)\((.*)\) += ", line)):
            continue
        name, named = call[1], [os.path.join(*pair) for pair in re.findall(r'<([^>]*)>, "([^"]+)"', call[2])]
        if name == "syncfs":
            dirty.clear()
        elif name in ("write", "pwrite64", "fsync", "fdatasync"):
            (dirty.discard if "sync" in name else dirty.add)(re.findall(r"<([^>]*)>", call[2] + "<>")[0])
        elif name.startswith("rename"):
            old, new = named
            dirty = {new + path[len(old):] if (path + "/").startswith(old + "/") else path for path in dirty} | {f"{new}/"}
        elif name == "mkdirat" or "O_EXCL" in call[2]:
            dirty.add(named[0] + "/")  # with a slash, it stands for the name in its folder
        if name == "fsync":
            folder = re.findall(r"<([^>]*)>", call[2])[0]
            dirty = {path for path in dirty if not (path.endswith("/") and os.path.dirname(path[:-1]) == folder)}
    return sorted(path for path in dirty if (path + "/").startswith(f"{out}/") and "/." not in path[len(str(out)):] and os.path.exists(path))


def hidden_files(home: Path) -> Iterator[Path]:
    for folder, _, names in os.walk(home):
        for path in (Path(folder, name) for name in names):
            if "/." in str(path.parent)[len(str(home)):] and re.search(r"/j?\d+(/|$)", str(path)[len(str(home)):]):
                yield path


def visible(out: Path) -> dict[str, str]:
    return {path.name: digest(path) for path in out.glob("[!.]*")}


@trial(on_request=True)
def early_download(w: World) -> None:
    """`submit --out` is killed while it has hidden outputs, some of those are damaged, and it is repeated. Nodes and workers fail meanwhile."""
    w.jobs.add_program("plume")
    w.worker("ada"), w.worker("bob"), w.worker("cy"), w.worker("cheat", f"lie:rate=0.1,seed={w.seed}")
    damaged = 0
    with beside(lambda stop: pardon(w, stop), *long_faults(w)[::2]):
        for n in range(6):
            batch, home, trace = f"b{n}", w.jobs.folder / f"home{n}", w.folder / f"b{n}.strace"
            out, jobs = home / "out", [sound_plume(w) if k % 4 == 0 else ocean(w.rng.getrandbits(30), 500, size=w.rng.choice([16, 128])) for k in range(60)]
            (out if n % 2 else home).mkdir(parents=True)
            command = "submit", w.jobs.write_batch(batch, jobs), "--batch", batch, "--out", out
            w.record.add("truths-written")
            truth, status = {name: e["sha256"] for name, e in truths(w, batch).items()}, None
            for least in (3, 15, 35, len(jobs) * 9):
                running = Command(w, *command, traced=trace)
                until("it has fetched some", lambda: running.child.poll() is not None or len(list(hidden_files(home))) >= least, 240)
                for path in w.rng.sample(files := list(hidden_files(home)), min(len(files), 2)) if running.child.poll() is None else []:
                    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:  # as rot would, with its size and time
                        stat, byte = os.fstat(file.fileno()), file.read(1)
                        if (line := w.status(batch)) and line["accepted"] < len(jobs) - 5:
                            os.pwrite(file.fileno(), bytes(b ^ 1 for b in byte), 0)
                            os.utime(file.fileno(), ns=(stat.st_atime_ns, stat.st_mtime_ns))
                            damaged += 1
                running.signal(w.rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGINT]))
                status, shown = running.end(20), visible(out)
                w.expect("D29", f"wrong outputs in view, after status {status}", [name for name in shown if shown[name] != truth[name]], [])
                if shown and (line := w.status(batch)):
                    w.expect("D170", "accepted jobs, once outputs are in view", line["accepted"], len(jobs))
                if status == 0 or out.exists() and n % 2 == 0:
                    w.expect("D170", f"{batch} is whole, after status {status}", shown == truth, True)
                if status == 0:
                    break
            w.expect("D30", f"the last status of {batch}", status, 0)
            w.expect("D170", f"what is not synced of {batch}", unsynced(trace, out)[:5], [])
            w.expect("D30", "hidden folders that are left", [path.name for path in home.rglob(".*") if path.is_dir()], [])
            w.batches[batch] = jobs
    w.record.add("damaged", count=damaged)
    staged("a hidden output was damaged", damaged)
    w.finish()


@trial(on_request=True)
def early_rivals(w: World) -> None:
    """Hidden outputs meet another batch with the same names, a twin command, a sweep of the disk, and a cancel."""
    w.worker("ada"), w.worker("bob"), w.worker("cy")
    for n, (what, exists) in enumerate(itertools.product(("other", "twin", "swept", "cancelled"), (False, True))):
        home, batch = w.jobs.folder / f"home{n}", f"b{n}"
        out = home / "out"
        (out if exists else home).mkdir(parents=True)

        def submit(name: str, count: int) -> list[object]:
            w.batches[name] = [ocean(w.rng.getrandbits(30), 1000, size=w.rng.choice([16, 128])) for _ in range(count)]
            return ["submit", w.jobs.write_batch(name, w.batches[name]), "--batch", name, "--out", out]

        command = submit(batch, 30)
        w.pause(*w.cluster.workers)
        tries = [Command(w, *command) for _ in range(1 + (what == "twin"))]
        w.resume(*w.cluster.workers)
        until("it has fetched some", lambda: len(list(hidden_files(home))) >= 4, 120)
        w.pause(*w.cluster.workers)
        staged("it still waits", tries[0].child.poll() is None)
        if what == "other":
            tries[0].end(0)
            batch = f"other{n}"
            tries = [Command(w, *submit(batch, 3))]
        elif what == "swept":
            for path in hidden_files(home):
                path.unlink()
        elif what == "cancelled":
            w.insist("cancel", batch, batch=batch)
            del w.batches[batch]
        w.resume(*w.cluster.workers)
        replace_leader(w)
        w.record.add("truths-written")
        truth = {name: e["sha256"] for name, e in truths(w, batch).items()}
        for running in tries:
            w.expect("D26", f"the status of {what}", running.end(180), 3 if what == "cancelled" else 0)
        if what == "cancelled":
            truth = {line["name"]: truth[line["name"]] for line in w.insist("results", batch, "--json", batch=batch)["lines"] if line["outcome"] == "accepted"}
            w.expect("D170", "a folder that is not whole has appeared", out.exists(), exists)
        w.expect("D29", f"just the true outputs are in view after {what}", [visible(folder) == truth for folder in home.glob("[!.]*")], [True])
    w.finish()


@trial(on_request=True, new={}, existing={"exists": True}, repeated={"killed": True}, existing_repeated={"exists": True, "killed": True}, by_exec={"killed": True, "by_exec": True})
def early_alarm(w: World, exists: bool = False, killed: bool = False, by_exec: bool = False) -> None:
    """Colluders' outputs have been fetched early. Then they are found out, and the leader dies."""
    colluders = [w.worker(name, "lie:rate=0.5,seed=1") for name in ("bonnie", "clyde")]
    home = w.jobs.folder / "home"
    out = home / "out"
    (out if exists else home).mkdir(parents=True)
    command: list[Any]
    if by_exec:
        truth = {str(n): w.jobs.run_natively("exec", {"name": str(n), "program": "swarm", "args": [str(n), "30", "3"]})["sha256"] for n in range(1, 41)}
        command = ["exec", "--out", out, "--", w.jobs.folder / "swarm", "{1..40}", 30, 3]
    else:
        w.batches["mon"] = [ocean(n, 3000, size=64) for n in range(60)]
        command = ["submit", w.jobs.write_batch("mon", w.batches["mon"]), "--batch", "mon", "--out", out]
        w.record.add("truths-written")
        truth = {name: e["sha256"] for name, e in truths(w, "mon").items()}

    def wrong_ones() -> list[Path]:
        with contextlib.suppress(FileNotFoundError):
            return [path for path in home.rglob("*") if path.name in truth and digest(path) != truth[path.name]]
        return []

    running = Command(w, *command)
    until("wrong outputs have been fetched", lambda: len(wrong_ones()) >= 2 or running.child.poll() is not None, 120)
    w.pause(*colluders)
    staged("the command still waits", running.child.poll() is None and not visible(out))
    if killed:
        running.end(0)
    for name in ("ada", "bob", "cy"):
        w.worker(name, declared=3)
    audit = Command(w, "audit", "--owner", "bonnie")
    until("an alarm", lambda: any(line["alarms"] for line in w.read("status")), 120)
    replace_leader(w)
    w.resume(*colluders)
    running = Command(w, *command) if killed else running
    for status in (running.end(300), Command(w, *command).end(300)):
        shown = [(folder.name, name) for folder in home.glob("[!.]*") for name, got in visible(folder).items() if got != truth[name]]
        w.expect("D29", f"wrong outputs in view, after status {status}", shown, [])
        w.expect("D26", "the status", status, 3, *([0] * (visible(out) == truth)))
    audit.end(60)
    w.finish()


@trial(on_request=True)
def late_objections(w: World) -> None:
    """Liars and honest workers are cut off in mid-run until their jobs are accepted. Their roots then come while leaders die."""
    w.worker("ada"), w.worker("bob"), w.worker("cy")
    late = [w.worker(f"liar-{n}", f"lie:rate=1,seed={w.seed + n}") for n in range(2)] + [w.worker("sleeper")]
    w.online()
    w.submit("mon", [ocean(n, 600_000) for n in range(8)])
    for worker in late:
        until("it runs a job", lambda: any(w.attempts("mon", f"j{n}", worker, "running") for n in range(8)) or w.status("mon").get("accepted"), needed=False)
        w.cut([worker], w.nodes)
    w.take("mon", 240)
    for worker in late:
        w.cut([worker], w.nodes, "del")
        time.sleep(w.rng.uniform(0.5, 2))
        replace_leader(w)
    time.sleep(10)
    w.expect("D26", "the status of `wait`", w.wait("mon", 180)["status"], 0)
    w.finish()


@trial(on_request=True)
def new_views(w: World) -> None:
    """A new leader finds work that nothing new will remind it of: 40 batches, a pause, an audit, and runs of workers that are gone."""
    def ends(what: str) -> None:
        def is_over() -> bool:
            lines = w.read("status")
            return bool(lines) and all(line["accepted"] == line["jobs"] and not line["open_recalls"] + line["open_disputes"] for line in lines)
        w.expect("B4", f"all jobs end after {what}", until("", is_over, 180, needed=False), True)

    def start(prefix: str, count: int, steps: int) -> None:
        for n in range(count):
            w.submit(f"{prefix}{n}", [ocean(w.rng.getrandbits(30), steps) for _ in range(2)], "--priority", n % 3, *["--both-at-once"] * (n % 2))

    ada = w.worker("ada")
    start("half", 40, 2000)
    replace_leader(w)
    bob, cy = w.worker("bob"), w.worker("cy")
    ends("40 batches with one party")
    w.pause(ada, bob, cy)
    w.submit("held", [ocean(n, 2000) for n in range(60)])
    w.insist("pause", "held", patience=10)
    replace_leader(w)
    w.insist("resume", "held")
    w.kill(*w.nodes), w.start(*w.nodes), w.resume(ada, bob, cy)
    ends("a pause")
    w.worker("mute", f"mute:rate=1,seed={w.seed}")
    start("lost", 4, 300_000)
    w.wipe(cy)
    replace_leader(w)
    replace_leader(w)
    w.worker("di")
    ends("a lost worker and a silent liar")
    audit = Command(w, "audit", "--owner", "ada")
    until("a recall", lambda: any(line["open_recalls"] for line in w.read("status")), 10, needed=False)
    replace_leader(w)
    ends("an audit")
    w.expect("D25", "the status of the audit", audit.end(60), 0)
    w.finish()


@trial(on_request=True)
def recall_beside_load(w: World) -> None:
    """A running batch has recalls, and the leader dies. They must not wait for the end of later batches that keep every slot busy."""
    def others() -> int:
        return sum(line["accepted"] for line in w.insist("status", "--json")["lines"] if line["batch"] != "mon")

    eve = w.worker("eve")
    w.worker("ada"), w.worker("bob"), w.worker("cy")
    w.submit("mon", [ocean(n, 20_000) for n in range(80)])
    until("Eve has vouched", lambda: sum("eve" in line["owners"] for line in w.results("mon")) >= 5, 120)
    turn(w, eve, f"lie:rate=1,seed={w.seed}")
    for k in range(6):
        (path := w.jobs.folder / "busy.jsonl").write_text("".join(json.dumps({"name": f"j{n}", **ocean(n, 100_000)}) + "\n" for n in range(150)))
        w.insist("submit", path, "--batch", f"busy{k}", batch=f"busy{k}")
    until("a recall", lambda: (line := w.status("mon")).get("open_recalls") or line.get("recalls"), 120)
    replace_leader(w)
    before, began = others(), time.time()
    w.expect("B4", "the status of `wait`", w.wait("mon", 170)["status"], 0)
    w.record.add("recalls-ended", seconds=time.time() - began, others=others() - before, line=w.status("mon"))
    staged("the fleet was still busy", others() < 900)
    for k in range(6):
        w.insist("cancel", f"busy{k}", batch=f"busy{k}")
    w.finish()
