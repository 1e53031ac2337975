"""The end of a batch: hints, early deliveries, dealt checks and critical jobs. Also gathering, and workers' resumed sessions."""
import hashlib
import json
import random
import time
from threading import Event

from cluster import Process
from known import listing, wrong_ones
from legs import expect_right, kept_mb
from lost import Line, commits, expect_clean, kill_leader, runs, terminate, verified_receipt
from upgrades import forgive
from world import World, beside, long_faults, ocean, pardon, staged, trial, until, watch

STEPS = 768  # of basin, and of its trial, by which hints are spaced
JOINED = "joined a piece"


def add_basin(w: World) -> None:
    w.insist("program", "add", "basin", w.jobs.folder / "basin", "--function", "time_step", "--memory-mib", 16, "--disk-mib", 4, "--arg", 1, "--arg", STEPS)


def basin(w: World, steps: int = STEPS) -> Line:
    return {"program": "basin", "steps": steps, "args": [str(w.rng.getrandbits(30)), str(steps)]}


def wide(w: World, name: str, misbehave: str = "") -> Process:
    worker: Process = w.worker(name, misbehave, declared=4, slots=4, flags=["--log-level", "debug", "--grace", "1s"])
    return worker


def expect_unsuspected(w: World, row: str, *names: str) -> None:
    w.expect(row, "suspicion of honest workers", {line["name"]: line["suspicion"] for line in w.read("workers") if line["name"] in names and line["suspicion"]}, {})


@trial(true={"how": "true"}, missing={"how": "missing"}, rotten={"how": "rotten"})
def hints(w: World, how: str) -> None:
    """Bob's hints reach Ada, or are lost or rot on every node. Nobody lies. An audit, which has no hints, must give the same root."""
    add_basin(w)
    programs_mb = kept_mb(w)
    before = {path.name for node in w.nodes for path in node.data.glob("blobs/??/*")}
    bob = wide(w, "bob")
    w.online()
    w.submit("night", [basin(w)])
    commits(w, bob)
    stored = [path for node in w.nodes for path in node.data.glob("blobs/??/*") if path.name not in before and path.stat().st_size > 100_000]
    staged("Bob has left hints", stored)
    for path in stored if how != "true" else []:
        data = path.read_bytes()
        path.unlink() if how == "missing" else path.write_bytes(data[:-9999] + bytes([data[-9999] ^ 1]) + data[-9998:])
    ada = wide(w, "ada")
    w.take("night", 120)
    staged("Ada has joined a piece", how != "true" or w.logged([ada], JOINED))
    w.expect("D140", "the runs", [[run["worker"], run["state"]] for run in runs(w)], [["bob", "committed"], ["ada", "committed"]])
    w.call("audit", "night", limit=200, batch="night")
    w.finish()
    w.expect("D140", "different roots", len({run["root"] for run in runs(w) if run.get("root")}), 1)
    expect_right(w, "D140")
    expect_unsuspected(w, "D140", "ada", "bob")
    w.expect("D150", "MB of hints that are kept after the job", kept_mb(w) - programs_mb, 0, 1)


@trial(restored={"how": "restore"}, cancelled={"how": "cancel"}, lost_in_backup={"how": "lose"})
def hinted_jobs(w: World, how: str) -> None:
    """Jobs have hints and perhaps early outputs, and no check yet. A backup is made, even once those are lost, and is restored. Or the batch is cancelled."""
    add_basin(w)
    programs_mb = kept_mb(w)
    before = {path.name for node in w.nodes for path in node.data.glob("blobs/??/*")}
    bob = wide(w, "bob")
    w.online()
    w.submit("night", [basin(w), basin(w)])
    commits(w, bob)
    staged("Bob has left hints", kept_mb(w) > programs_mb + 3)
    if how == "cancel":
        w.insist("cancel", "night", "--json", batch="night")
    else:
        for path in [path for node in w.nodes for path in node.data.glob("blobs/??/*") if how == "lose" and path.name not in before]:
            path.unlink(missing_ok=True)
        backup = w.call("backup", w.folder / "backup.tar", limit=200)
        w.expect("D140", f"the status of `backup`: {backup['stderr'][-400:]}", backup["status"], 0)
        if backup["status"] == 0:
            w.wipe(*w.nodes)
            w.insist("restore", w.folder / "backup.tar", "--replace", "--data", w.nodes[0].data, "--config", w.folder / "keys" / "node-1.conf", offline=True, patience=0)
            w.record.add("restored", backup_began=backup["began"])
            w.start(*w.nodes)
            w.cluster.leader()
            w.insist("checkpoint", "--accept")
    wide(w, "ada")
    w.finish(300)
    if how != "cancel":
        expect_right(w, "D140")
    w.expect("D150", "MB of hints that are kept after the jobs", kept_mb(w) - programs_mb, 0, 1)


@trial(lie={"kind": "lie"}, lazy={"kind": "lazy"}, early={"kind": "early"}, killed={"kind": "lie", "blows": True})
def false_hints(w: World, kind: str, blows: bool = False) -> None:
    """One liar after another goes first, and so gives Ada false hints. She must win each dispute, also inside a piece, and after she was killed."""
    add_basin(w)
    ada, steps = wide(w, "ada"), [1, STEPS // 4, STEPS // 2 + 1, STEPS - 100, STEPS - 1]
    w.online()
    for n, step in enumerate(steps):
        terminate(w, ada, 1)
        liar = wide(w, f"liar-{n}", f"{kind}:rate=1,seed={w.seed + n},step={step}")
        w.online()
        w.submit(f"b{n}", [basin(w)])
        commits(w, liar, f"b{n}")
        w.start(ada)
        if blows:
            until("Ada checks", lambda: w.attempts(f"b{n}", "j0", ada, "committed" if n % 2 else None), 120)
            time.sleep(0 if n % 2 else 1)
            w.kill(ada)
            kill_leader(w)
            w.start(ada)
        until("", lambda: any(line["worker"] == liar.name for line in w.read("verdicts")), 120, needed=False)
        w.kill(liar)
    w.worker("bob")
    w.finish(300, 600)
    staged("Ada has joined a piece", w.logged([ada], JOINED))
    expect_right(w, "D140")
    expect_clean(w, "D140", "ada", "bob")
    if not blows:
        expect_unsuspected(w, "D140", "ada")
        w.expect("D140", "Ada's runs that have no root", [run for batch in w.batches for run in runs(w, batch) if run["worker"] == "ada" and not run.get("root")], [])


@trial(killed={"how": "wipe"}, paused={"how": "pause"}, false={"how": "lie"}, damaged={"how": "badoutput"})
def early_delivery(w: World, how: str) -> None:
    """The first worker can deliver while a slow check runs. It then loses its disk, or is silent, or what it delivers is false."""
    add_basin(w)
    bob = w.worker("bob", f"{how}:rate=1,seed=1,step=400" if how in ("lie", "badoutput") else "")
    w.submit("night", [basin(w, 2 * STEPS)], "--run-time", "60s")
    commits(w, bob)
    if how == "pause":
        w.pause(bob)
    ada = w.worker("ada", "slow:factor=3")
    until("Ada checks", lambda: w.attempts("night", "j0", ada, "running"))
    time.sleep(4)
    if how != "pause":
        w.wipe(bob)
        kill_leader(w)
    early = w.results("night")
    staged("Ada still checks", w.attempts("night", "j0", ada, "running"))
    w.expect("D141", "results before the check has ended", early, [])
    commits(w, ada)
    w.resume(bob)
    w.worker("cy")
    w.finish(240, 600)
    expect_right(w, "D141")
    expect_unsuspected(w, "D141", "ada", *["bob"] * (how in ("wipe", "pause")))


@trial(calm={"faults": False}, storm={"faults": True})
def dealt(w: World, faults: bool) -> None:
    """Small batches on six parties, of which two collude, so that checks are hinted and dealt. Nodes and workers may fail."""
    add_basin(w)
    for n in range(4):
        w.worker(f"honest-{n}", declared=2, slots=2)
    for name in ("bonnie", "clyde"):
        w.worker(name, f"lie:rate=0.3,seed={w.seed}", declared=2, slots=2)
    w.online()
    with beside(*long_faults(w) * faults, lambda stop: watch(w, stop), forgive(w)):
        for n, size in enumerate((14, 3, 8, 2)):
            w.submit(f"b{n}", [basin(w) for _ in range(size)], "--run-time", "8s")
            w.take(f"b{n}", 90)
    w.finish(400, 120)
    for batch in w.batches:
        if w.wait(batch, 3)["status"] == 0:
            verified_receipt(w, "D46", batch)
    expect_clean(w, "D140", *[f"honest-{n}" for n in range(4)])


@trial()
def critical(w: World) -> None:
    """Four long runs are declared among 200 short ones. Three colluders lie in all, the honest machines are slow and are paused, and leaders die."""
    w.jobs.add_program("basin")
    fleet = [w.worker(f"honest-{n}", "slow:factor=2") for n in range(4)]
    for name in ("bonnie", "clyde", "buck"):
        w.worker(name, f"lie:rate=1,seed={w.seed},step=700")
    w.online()

    def harm(stop: Event) -> None:
        rng = random.Random(f"{w.seed} critical")
        while not stop.wait(8):
            victim = rng.choice(fleet)
            w.pause(victim)
            stop.wait(rng.uniform(2, 12))
            w.resume(victim)
            if rng.random() < 0.3:
                kill_leader(w)

    w.submit("night", [{**basin(w, 1500), "run_time": "30s"} if n % 51 == 50 else {**basin(w, 30), "run_time": "1s"} for n in range(204)])
    with beside(harm, lambda stop: watch(w, stop), lambda stop: pardon(w, stop)):
        w.take("night", 240)
    w.finish(400, 120)
    order = sorted(range(204), key=lambda n: int(runs(w, job=f"j{n}")[0]["attempt"]))
    w.expect("D143", "long runs that were not among the first 14 to start, after the sample of 20", [n for n in order[34:] if n % 51 == 50], [])
    expect_clean(w, "D143", *[worker.name for worker in fleet])


@trial(few={"members": 6}, many={"members": 70})
def gathered(w: World, members: int) -> None:
    """One job reads a file of each member, some of which colluders have forged. Nodes fail while it is submitted. An audit must reach it, and `retry` mend it."""
    w.jobs.add_program("basin")
    script = w.jobs.folder / "gather"
    script.write_text("#!/bin/sh\ncat in/* | sha256sum\n")
    script.chmod(0o755)
    w.insist("program", "add", "gather", "--file", f"in/j0={w.jobs.forcing}", "--", script, patience=0, limit=200)
    pair = [w.worker(name, f"lie:rate={4 / members},seed={w.seed},step=5") for name in ("bonnie", "clyde")]
    w.submit("mon", [basin(w, 10) for _ in range(members)])
    w.wait("mon", 200)
    staged("wrong outputs, which no sample has caught", wrong_ones(w, "mon") and not w.status("mon")["recalls"])
    w.kill(*pair)
    for worker in pair:
        w.insist("owner", "add", worker.name, "--slots", 0)
    for name in ("ada", "bob", "cy"):
        w.worker(name)
    path, saved = w.jobs.folder / "mean.jsonl", w.jobs.folder / "mon"
    path.write_text(json.dumps({"name": "mean", "program": "gather", "files": [{"output_of": "mon/*", "from": "stdout", "name": "in/*"}]}) + "\n")
    w.insist("results", "mon", "--out", saved, batch="mon")
    with beside(long_faults(w)[0]):
        time.sleep(3)
        w.insist("submit", path, "--batch", "mean", "--wait", batch="mean")
        w.call("audit", "mon", limit=300, batch="mon")
    w.expect("D148", "the gathering job has an alarm", until("", lambda: bool(listing(w, "mean")[0].get("alarm")), 60, needed=False), True)
    w.expect("D148", "the status of `wait`", w.wait("mean", 200)["status"], 3)
    w.finish(200, 120)
    reply = w.call("retry", "mon", "--wait", limit=300, batch="mon-retry")
    w.expect("D148", f"the status of `retry`: {reply['stderr'][-300:]}", reply["status"], 0)
    for batch, folder in (("mean", saved), ("mean-retry", w.jobs.folder / "truth" / "mon")):
        printed = hashlib.sha256(b"".join(file.read_bytes() for file in sorted(folder.glob("j*/stdout")))).hexdigest() + "  -\n"
        files = f"{hashlib.sha256(b'').hexdigest()}  stderr\n{hashlib.sha256(printed.encode()).hexdigest()}  stdout\n"
        w.expect("D148", f"the output of {batch}", [line.get("sha256") for line in w.results(batch)], [hashlib.sha256(files.encode()).hexdigest()])


@trial()
def resumed_session(w: World) -> None:
    """Eve's worker has met every node. Her token is revoked while she is cut off, and the nodes start again. She must get no work."""
    for name in ("ada", "bob"):
        w.worker(name)
    eve = w.worker("eve")
    for n, node in enumerate(w.nodes):
        w.submit(f"b{n}", [ocean(10 * n + k, 2000) for k in range(10)])
        w.take(f"b{n}", 90)
        w.kill(node)
        time.sleep(3)
        w.start(node)
        w.cluster.leader()
    w.cut([eve], w.nodes)
    w.record.add("revoked", name="eve")
    w.may_exit(eve, 1)
    w.insist("token", "revoke", "--owner", "eve")
    w.kill(*w.nodes)
    w.start(*w.nodes)
    w.cut([eve], w.nodes, "del")
    w.submit("night", [ocean(100 + k, 20_000) for k in range(60)])
    time.sleep(15)
    w.finish(200)
    w.expect("D149", "Eve's runs", [run for k in range(60) for run in w.attempts("night", f"j{k}", eve)], [])
