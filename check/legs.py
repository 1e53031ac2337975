"""Runs in legs: lost machines, liars, colluders, leaders that die between legs, stops, restores, lost states and receipts."""
import copy
import itertools
import json
import random
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from threading import Event

import bucket
from cluster import BUCKET_KEYS, Process
from jobs import digest
from known import listing, turn, wrong_ones
from lost import Line, expect_clean, kill_leader, machine, rent, variants, verified_receipt
from upgrades import forgive
from world import PROJECT, World, beside, long_faults, ocean, pardon, staged, trial, until, watch

LEG = {"basin": 40, "ocean": 400}  # steps. Both have states that are too large for the ledger.


def run_of(w: World, model: str, legs: float, seed: int = 0) -> Line:
    steps, seed = int(LEG[model] * legs), seed or w.rng.getrandbits(30)
    return dict(ocean(seed, steps, size=96)) if model == "ocean" else {"program": model, "steps": steps, "args": [str(seed), str(steps)]}


def legs_of(w: World, batch: str = "night", job: str = "j0") -> list[Line]:
    return [leg for story in w.read("job", batch, job) for leg in story.get("legs", [])]


def accepted(w: World, batch: str = "night", job: str = "j0") -> int:
    return sum(bool(leg.get("owners")) for leg in legs_of(w, batch, job))


def honest(w: World, *names: str) -> list[Process]:
    return [w.worker(name) for name in names]


def peek(w: World, batch: str, job: Line) -> None:
    """Saves the files of a run of basin, which are true so far unless colluders are about."""
    out = w.jobs.folder / f"peek{next(w.downloads)}"
    before, reply = accepted(w, batch, job["name"]), w.call("job", batch, job["name"], "--out", out, "--timeout", "3s")
    if (out / "history.txt").exists():
        got, whole = (out / "history.txt").read_text(), (w.jobs.folder / "truth" / batch / job["name"] / "history.txt").read_text()
        w.expect("D135", f"{batch}/{job['name']}: the files so far are true, and reach leg {before}",
                 whole.startswith(got) and (got == whole or got.count("\n") >= before * LEG["basin"] // 8), True)
        w.expect("D135", f"the status of `job --out`: {reply['stderr'][-200:]}", reply["status"], *([0, 3] if (out / "stdout").read_text() else [3]))
    shutil.rmtree(out, ignore_errors=True)


def follow(w: World, files: bool = True) -> Callable[[Event], None]:
    def play(stop: Event) -> None:
        rng = random.Random(f"{w.seed} follow")
        while not stop.wait(0.4):
            if jobs := [(batch, job) for batch, jobs in list(w.batches.items()) for job in jobs]:
                batch, job = rng.choice(jobs)
                if files and job["program"] == "basin":
                    peek(w, batch, job)
                legs_of(w, batch, job["name"])
    return play


def forge_receipts(w: World, batch: str = "night") -> None:
    """Cuts, swaps and alters the legs in the receipt of a sound run, whose output `verified_receipt` has saved."""
    path, pin = w.jobs.folder / "forged.receipt", w.insist("checkpoint", "--json")["lines"][0]["ca"]
    w.insist("receipt", batch, "j0", save=path)
    first, rest = path.read_text().split("\n", 1)
    legs = json.loads(first)["predicate"]["earlierLegs"]
    lone = copy.deepcopy(legs)
    del lone[1]["commitments"][1:]
    for name, changed in {"nothing changed": legs, "no first leg": legs[1:], "no third leg": legs[:2] + legs[3:], "no leg but the last": [],
                          "two legs swapped": [legs[1], legs[0], *legs[2:]], "one signature for a leg": lone}.items():
        statement = json.loads(first)
        statement["predicate"]["earlierLegs"] = changed
        path.write_text(json.dumps(statement, separators=(",", ":")) + "\n" + rest)
        reply = w.call("verify", path, "--ca", pin, "--output", w.jobs.folder / f"{batch}.saved" / "j0", offline=True)
        w.expect("D137", f"the status of `verify` for a receipt with {name}", reply["status"], 0 if changed is legs else 1)


def kept_mb(w: World) -> int:
    """The size of a backup, which has every blob that the ledger names."""
    path = w.jobs.folder / "kept.tar"
    w.insist("backup", path, patience=60)
    size = path.stat().st_size
    path.unlink()
    return int(size // 10**6)


def expect_right(w: World, row: str) -> None:
    for batch in w.batches:
        w.expect(row, f"results of {batch} that are wrong or are not accepted",
                 wrong_ones(w, batch) + [line for line in listing(w, batch) if line["outcome"] != "accepted"], [])
        reply = w.wait(batch, 120)
        w.expect(row, f"the status of `wait {batch}`: {reply['stderr'][-200:]}", reply["status"], 0)


@trial(**{model: {"model": model} for model in LEG})
def twenty_legs(w: World, model: str) -> None:
    """A run in 20 legs loses a machine in every third, and has a liar in the second."""
    leg, numbers = 4 * LEG[model], itertools.count()
    step = leg + w.rng.randint(1, leg)
    w.jobs.add_program(model)
    w.submit("night", [run_of(w, model, 80)], "--leg", leg)
    w.worker("bonnie", f"lie:rate=1,seed=1,step={step}")
    w.worker("ada-first", owner="ada")
    until("Bonnie is convicted", lambda: w.read("verdicts"), 120)
    for owner in ("bob", "cy"):
        w.worker(f"{owner}-first", owner=owner)
    lost: set[int] = set()

    def lose_one() -> bool:
        now = legs_of(w)
        for run in now[-1].get("attempts", []) if now and len(now) % 3 == 0 and len(now) not in lost else []:
            if run["state"] == "running" and run["owner"] != "referee":
                w.wipe(next(worker for worker in w.cluster.workers if worker.name == run["worker"]))
                w.worker(f"{run['owner']}-{next(numbers)}", owner=run["owner"])
                lost.add(len(now))
        return len(now) == 20

    with beside(follow(w)):
        until("", lose_one, 600, needed=False)
    w.finish(120)
    staged(f"a machine was lost in five legs or more: {lost}", len(lost) >= 5 or accepted(w) < 20)
    expect_right(w, "D130")
    w.expect("D133", "the verdicts", [[line["worker"], line["step"]] for line in w.read("verdicts")], [["bonnie", step]])
    verified_receipt(w, "D137")
    forge_receipts(w)
    pin = w.insist("checkpoint", "--json")["lines"][0]["ca"]
    for command in (["report", "night"], ["verify", str(w.jobs.folder / "night.receipt"), "--ca", pin]):
        w.call(*command, batch="night", save=w.folder / "said.txt")
        w.expect("D137", f"`{command[0]}` says that legs were used", "legs" in (w.folder / "said.txt").read_text(), True)
    expect_clean(w, "D93", "ada", "bob", "cy")


@trial(**{model: {"model": model} for model in LEG})
def edges_of_legs(w: World, model: str) -> None:
    """Every kind of cheat goes wrong at the first or the last step of a leg. One run ends with a leg, one a step later, and one far short of its bound."""
    leg = LEG[model]
    w.jobs.add_program(model)
    kinds = ["lie", "flip", "lazy", "fail", "badproof", "badoutput", *(["early", "endless", "mute"] if model == "basin" else [])]
    for n, (kind, step) in enumerate(itertools.product(kinds, (2 * leg, 2 * leg + 1))):
        w.insist("owner", "add", f"{kind}-{step}", "--party", "liars", "--slots", 1, save=w.folder / f"{kind}-{step}.token")
        w.worker(f"{kind}-{step}", f"{kind}:rate=1,seed={w.seed + n},step={step}")
    for name in ("ada", "bob", "cy"):
        w.worker(name, declared=12, slots=2)
    w.online()
    for n in range(3):
        jobs = [run_of(w, model, legs) for legs in (3, 3 + 1.5 / leg, 3.5, 4) * 2]
        if model == "basin":
            jobs[0]["steps"] = jobs[2]["steps"] = 7 * leg
        w.submit(f"b{n}", jobs, "--leg", leg)
        with beside(follow(w)):
            w.wait(f"b{n}", 60)
    w.finish(300, 120)
    staged("six cheats were caught", len({line["worker"] for line in w.read("verdicts")}) >= 6)
    expect_right(w, "D130")
    for batch in w.batches:
        verified_receipt(w, "D137", batch)
    expect_clean(w, "D103", "ada", "bob", "cy")


@trial()
def between_legs(w: World) -> None:
    """Whenever a leg is seen to be accepted, the leader is killed or loses its disk, or every node is killed, or both of the leg's workers lose their disks."""
    for model in ("basin", "beacon"):
        w.jobs.add_program(model)
    fleet = honest(w, "ada", "bob", "cy")
    w.submit("night", [run_of(w, "basin", 70), run_of(w, "basin", 9.5)], "--leg", LEG["basin"])
    w.submit("sea", [run_of(w, "ocean", 70)], "--leg", LEG["ocean"])
    w.submit("talk", [{"program": "beacon", "args": [str(w.seed), "55"]}], "--leg", "1s")
    whole = [(w.jobs.folder / "truth" / "talk" / "j0" / name).read_text() for name in ("stdout", "stderr")]
    with beside(follow(w)):
        for how in ("leader", "wipe", "all", "workers") * 3:
            leader = w.cluster.leader()
            done = accepted(w)
            until("", lambda: accepted(w) > min(done, 69), 90, needed=False)
            victims = {"all": w.nodes, "workers": [leader, *fleet]}.get(how, [leader])
            w.wipe(*victims) if how in ("wipe", "workers") else w.kill(*victims)
            w.start(*victims)
            lines = [line.removeprefix("[unverified]").strip() for line in w.call("logs", "talk", "j0")["printed"][0].splitlines()]
            w.expect("D135", "lines of a running job's log that are out of place", [line for line, true in zip(lines, whole[0].splitlines()) if line != true], [])
    w.finish(600)
    staged("the run that prints had legs", accepted(w, "talk") > 1)
    out, err = w.call("logs", "talk", "j0")["printed"]
    w.expect("D130", "the log, after the line that says where it is from", [out, err.partition("\n")[2]], whole)
    expect_right(w, "D130")
    expect_clean(w, "D93", "ada", "bob", "cy")


@trial(**variants(running={"how": "running"}, ended={"how": "ended"}, audited={"how": "audited"}, dropped={"how": "dropped"}, cancelled={"how": "cancelled"}))
def false_leg(w: World, model: str, how: str) -> None:
    """Colluders win the third leg of 30, and honest workers go on from it. The lie is found later, when that leg's start may be gone. Nodes fail meanwhile."""
    leg, unended = LEG[model], how in ("running", "cancelled")
    lie = f"lie:rate=1,seed={w.seed},step={2 * leg + leg // 2}"
    w.jobs.add_program(model)
    bonnie, clyde = w.worker("bonnie", lie), w.worker("clyde", lie)
    w.submit("night", [run_of(w, model, 120 if unended else 30) for _ in range(1 if model == "basin" else 3)], "--leg", leg)
    names = [job["name"] for job in w.batches["night"]]
    until("they have won", lambda: all(accepted(w, job=name) >= 3 for name in names) or w.read("verdicts"), 120)
    w.kill(bonnie, clyde)
    staged("no sample has caught them", not w.read("verdicts"))
    for name in ("bonnie", "clyde"):
        w.insist("owner", "add", name, "--slots", 0)
    honest(w, "ada", "bob", "cy", "di")
    until("honest workers have gone on", lambda: accepted(w) >= 16, 300)
    if how == "cancelled":
        w.insist("cancel", "night", "--json", batch="night")
    elif how != "running":
        w.wait("night", 300)
        staged("a wrong output was accepted", wrong_ones(w, "night"))
    if how == "dropped":
        w.insist("drop", "night", batch="night", patience=0)
        w.dropped.add("night")
    with beside(follow(w, files=False), *long_faults(w)[:how != "running"]):
        if how == "audited":
            w.call("audit", "night", limit=300, batch="night")
        else:
            w.insist("owner", "add", "bonnie", "--slots", 1)
            turn(w, bonnie, f"lie:rate=1,seed=2,step={leg // 2}")
            w.submit("bait", [run_of(w, model, 1) for _ in range(24)], "--priority", 5)
            until("Bonnie is convicted", lambda: w.read("verdicts"), 120)
            if not unended and any(not line.get("alarm") for line in wrong_ones(w, "night")):
                w.expect("D134", "the status of `wait`, once one of the pair is convicted", w.wait("night", 3)["status"], None, 3)
        until("", lambda: w.status("night").get("alarms"), 60, needed=False)
    w.finish(400, 200)
    lines = listing(w, "night")
    w.expect("D134", "wrong outputs with no alarm", [line for line in wrong_ones(w, "night") if not line.get("alarm")], [])
    w.expect("D134", "open and blocked recalls", [w.status("night").get(key) for key in ("open_recalls", "blocked_recalls")], [0, 0])
    w.expect("D134", "alarms in `status`, beside those in `results`", w.status("night").get("alarms"), sum(bool(line.get("alarm")) for line in lines))
    w.expect("D134", "the status of `wait`", w.wait("night", 10)["status"], 3)
    if model == "basin":  # in which every flipped bit reaches the files
        out = w.jobs.folder / "so-far"
        reply = w.call("job", "night", "j0", "--out", out)
        w.expect("D134", "the job has an alarm", bool(lines and lines[0].get("alarm")), True)
        w.expect("D29", f"`job --out` hands over files that were built on the false leg: {reply['stderr'][-300:]}", out.exists(), False)
    w.expect("D134", "honest owners whose pay was reversed", [line for line in w.read("accounts") if line["reversed_jobs"] and line["owner"] not in ("bonnie", "clyde")], [])
    expect_clean(w, "D134", "ada", "bob", "cy", "di")
    if how in ("ended", "audited"):
        reply = w.call("retry", "night", "--wait", limit=400, batch="night-retry")
        w.expect("D24", f"the status of `retry`: {reply['stderr'][-200:]}", reply["status"], 0)
        again = {line["name"]: line.get("sha256") for line in listing(w, "night-retry")}
        for job in w.batches["night"]:
            if job["name"] in {line["name"] for line in wrong_ones(w, "night")}:
                w.expect("D24", "the output of the retry", again.get(job["name"]), w.jobs.run_natively("again", job)["sha256"])


@trial(**{kind: {"kind": kind} for kind in ("lie", "early", "fail", "endless")})
def forged_end(w: World, kind: str) -> None:
    """In the third leg of five, colluders lie, exit, fail or stand still. A later job is built on any output. An audit must find what is wrong."""
    leg = LEG["basin"]
    w.jobs.add_program("basin")
    pair = [w.worker(name, f"{kind}:rate=1,seed={w.seed},step={2 * leg + 9}") for name in ("bonnie", "clyde")]
    w.submit("night", [{**run_of(w, "basin", 5), "steps": 9 * leg}], "--leg", leg)
    w.wait("night", 200)
    w.wipe(*pair)
    for worker in pair:
        w.insist("owner", "add", worker.name, "--slots", 0)
    staged("they have won", listing(w, "night") and not w.read("verdicts"))
    honest(w, "ada", "bob", "cy")
    if wrong := wrong_ones(w, "night"):
        w.submit("next", [{**run_of(w, "basin", 3), "files": [{"output_of": "night/j0", "from": "history.txt", "name": "earlier"}]}], "--leg", leg)
        w.take("next", 200)
    kill_leader(w)
    w.call("audit", "night", limit=300, batch="night")
    w.finish(200, 120)
    for batch in w.batches if wrong else []:
        w.expect("D134", f"the alarms of {batch}, and the status of `wait`", [w.status(batch).get("alarms"), w.wait(batch, 10)["status"]], [1, 3])
        w.expect("D134", f"`report {batch}` says yes", w.read("report", batch, batch=batch)[0]["answer"] == "yes", False)
    expect_clean(w, "D134", "ada", "bob", "cy")


@trial(**{model: {"model": model} for model in LEG})
def false_state_lost(w: World, model: str) -> None:
    """Colluders win a leg, and leave. Then every state is lost, and no honest run can make the false one again. The job must end, with an alarm."""
    w.jobs.add_program(model)
    programs = {path.name for node in w.nodes for path in node.data.glob("blobs/??/*")}
    pair = [w.worker(name, f"lie:rate=1,seed={w.seed},step={LEG[model] * 3 // 2}") for name in ("bonnie", "clyde")]
    w.submit("night", [run_of(w, model, 200)], "--leg", LEG[model])
    until("they have gone on", lambda: accepted(w) >= 4 or w.read("verdicts"), 120)
    staged("no sample has caught them", not w.read("verdicts") and not listing(w, "night"))
    w.wipe(*pair)
    for worker in pair:
        w.insist("owner", "add", worker.name, "--slots", 0)
    w.kill(*w.nodes, kind="lose-states")
    for path in [path for node in w.nodes for path in node.data.glob("blobs/??/*") if path.name not in programs]:
        path.unlink()
    w.start(*w.nodes)
    honest(w, "ada", "bob", "cy")
    w.finish(400, 120)
    w.expect("D138", "wrong outputs with no alarm", [line for line in wrong_ones(w, "night") if not line.get("alarm")], [])
    w.expect("D138", "open recalls", w.status("night").get("open_recalls"), 0)
    expect_clean(w, "D134", "ada", "bob", "cy")


@trial(finished={"heir": False}, inherited={"heir": True})
def lost_leg(w: World, heir: bool) -> None:
    """Bonnie lies late in the second leg. The honest machine that has that leg is lost half way, and only accomplices, or its heir too, are left."""
    leg = 2000
    lie = f"lie:rate=1,seed=1,step={2 * leg - 50}"
    w.jobs.add_program("basin")
    if heir:
        rent(w, "cloud")
    w.submit("night", [run_of(w, "basin", 101)], "--leg", leg, "--run-time", "120s")
    w.worker("bonnie", lie)
    leaver = machine(w, "cloud", 0)

    def step() -> int:
        return max((int(n) for run in w.attempts("night", "j0", leaver, "running") for n in re.findall(r"at step (\d+)", run.get("note", ""))), default=0)

    until("it is half way through the second leg", lambda: step() > 1.4 * leg, 500)
    w.wipe(leaver)
    if heir:
        machine(w, "cloud", 1)
    for name in ("clyde", "buck"):
        w.worker(name, lie)
    w.take("night", 150)
    honest(w, "bob", "cy")
    w.finish(400, 120)
    staged("its run was taken up", any(("inherits" if heir else "finishes") in run for run in legs_of(w)[1]["attempts"]))
    expect_right(w, "D131")
    verified_receipt(w, "D137")
    expect_clean(w, "D93", "cloud", "bob", "cy")


@trial(plain={}, bucket={"init_flags": ["--bucket", bucket.URL], "in_bucket": True})
def twin_runs(w: World, in_bucket: bool = False) -> None:
    """Three batches have the same runs, and so the same states. One is cancelled and dropped in mid-run, and one is paused. The others must lose nothing."""
    if in_bucket:
        bucket.Bucket()
    honest(w, "ada", "bob", "cy")
    for batch in ("doomed", "night", "slow"):
        w.submit(batch, [run_of(w, "ocean", 30, seed) for seed in (1, 1, 2)], "--leg", LEG["ocean"])
    with beside(follow(w), lambda stop: watch(w, stop)):
        until("the runs are under way", lambda: accepted(w, "doomed") >= 8, 200)
        w.insist("pause", "slow", batch="slow")
        w.insist("cancel", "doomed", "--json", batch="doomed")
        kill_leader(w)
        stopped = accepted(w, "doomed")
        w.insist("drop", "doomed", batch="doomed", patience=60)
        w.dropped.add("doomed")
        w.take("night", 300)
        w.insist("drop", "night", batch="night", patience=60)
        w.dropped.add("night")
        w.insist("resume", "slow", batch="slow")
        w.wait("slow", 300)
        for batch in ("slow", "night"):
            reply = w.call("audit", batch, limit=300, batch=batch)
            w.expect("D136", f"the status of `audit {batch}`: {reply['stderr'][-300:]}", reply["status"], 0)
            w.expect("D137", f"legs of {batch} that the audit has not replayed",
                     [leg["leg"] for leg in legs_of(w, batch) if not any(run["owner"] == "referee" and run.get("root") for run in leg["attempts"])], [])
    w.finish(200)
    w.expect("D32", "the legs of the cancelled run", accepted(w, "doomed"), stopped)
    del w.batches["doomed"]
    expect_right(w, "D136")


@trial()
def steered_legs(w: World) -> None:
    """Runs in legs are paused, cancelled and overtaken by a deadline. One that has ended loses every blob, and is fetched from Python."""
    w.jobs.add_program("basin")
    programs, programs_mb = {path.name for node in w.nodes for path in node.data.glob("blobs/??/*")}, kept_mb(w)
    honest(w, "ada", "bob", "cy")
    w.submit("night", [run_of(w, "basin", 27)], "--leg", LEG["basin"])
    w.submit("late", [run_of(w, "basin", 100)], "--leg", LEG["basin"], "--deadline", "20s")
    w.submit("doomed", [run_of(w, "basin", 100)], "--leg", LEG["basin"])
    until("the runs are under way", lambda: accepted(w, "doomed") >= 3, 200)
    w.insist("pause", "doomed", batch="doomed")
    paused = accepted(w, "doomed")
    kill_leader(w)
    w.take("night", 400)
    w.expect("D32", "legs that were accepted during a pause", accepted(w, "doomed") - paused, 0, 1)
    w.insist("cancel", "doomed", "j0", batch="doomed", job="j0")
    peek(w, "doomed", w.batches["doomed"][0])
    kept = [n for n in range(1, 27) if w.call("job", "night", "j0", "--leg", n, "--out", out := w.jobs.folder / f"leg{n}") and out.exists()]
    w.expect("D136", f"it keeps the ends of legs {kept}, which are 1 to 11", 1 <= len(kept) <= 11, True)
    w.note("lose-output", w.nodes)
    for path in [path for node in w.nodes for path in node.data.glob("blobs/??/*") if path.name not in programs]:
        path.unlink(missing_ok=True)
    reply = w.call("audit", "night", limit=400, batch="night")
    w.expect("D138", f"the status of `audit`, with every state lost: {reply['stderr'][-300:]}", reply["status"], 0)
    script = "import twinstep; c = twinstep.Client(); print(c.wait('night', progress=False).whole, [r.name for r in c.results('night')]); c.download('night', 'py')"
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, cwd=w.jobs.folder, timeout=400,
                          env={**w.client.env, "TWINSTEP_TOKEN": w.client.token, "PYTHONPATH": str(PROJECT / "python")})
    w.expect("D130", f"what Python gets: {done.stderr[-300:]}", [done.stdout, digest(w.jobs.folder / "py" / "j0")],
             ["True ['j0']\n", digest(w.jobs.folder / "truth" / "night" / "j0")])
    w.finish(300)
    for batch in w.batches:
        w.expect("B4", f"the status of `wait {batch}`", w.wait(batch, 60)["status"], 0 if batch == "night" else 3)
    most = sum(min(accepted(w, batch), 11) for batch in w.batches)
    left = kept_mb(w) - programs_mb
    w.expect("D136", f"{left} MB are kept, which is more than {most} states of 4.6 MB", left > 4.6 * most + 3, False)


@trial()
def drift_in_legs(w: World) -> None:
    """Runs with states small enough for the ledger meet two machines that drift alike, while nodes fail."""
    fleet = honest(w, "ada", "bob", "cy", "di")
    w.submit("sun", [ocean(n, 2000) for n in range(16)])  # so that all are admitted
    w.take("sun", 90)
    for worker in fleet[:2]:
        turn(w, worker, "reorder")
    w.submit("night", [ocean(n, 200_000) for n in range(8)], "--leg", 20_000)
    with beside(long_faults(w)[0], follow(w)):
        w.wait("night", 60)
    w.finish(400, 120)
    staged("a machine has drifted", w.read("verdicts"))
    expect_right(w, "B11")
    verified_receipt(w, "D137")


@trial(restored={"how": "restore"}, restored_bucket={"how": "restore", "init_flags": ["--bucket", bucket.URL], "in_bucket": True},
       lost={"how": "lose"}, rotten={"how": "rot"})
def states_are(w: World, how: str, in_bucket: bool = False) -> None:
    """In mid-run, backups are made while states come and go, and the last is restored. Or every copy of every state is lost, or rots."""
    if in_bucket:
        bucket.Bucket()
    w.jobs.add_program("basin")
    programs = {path.name for node in w.nodes for path in node.data.glob("blobs/??/*")}
    fleet = honest(w, "ada", "bob", "cy")
    w.submit("night", [run_of(w, "basin", 24) for _ in range(2)], "--leg", LEG["basin"])
    w.submit("sea", [run_of(w, "ocean", 30) for _ in range(2)], "--leg", LEG["ocean"])
    with beside(follow(w)):
        for legs in (2, 4, 6, 8):
            until("the runs are under way", lambda: accepted(w) >= legs, 200)
            if how == "restore":
                backup = w.call("backup", w.folder / "backup.tar")
                w.expect("D41", f"the status of `backup`: {backup['stderr'][-300:]}", backup["status"], 0)
        saved = accepted(w)
        until("they have gone on", lambda: accepted(w) >= saved + 3 or accepted(w) == 24, 200)
    w.kill(*w.nodes, kind="lose-states")
    if how == "restore":
        w.wipe(*w.nodes)
        w.insist("restore", w.folder / "backup.tar", "--replace", "--data", w.nodes[0].data, "--config", w.folder / "keys" / "node-1.conf",
                 offline=True, patience=0, env=BUCKET_KEYS)
        w.record.add("restored", backup_began=backup["began"])
    else:
        w.wipe(*fleet)
        for path in [path for node in w.nodes for path in node.data.glob("blobs/??/*") if path.name not in programs]:
            path.unlink() if how == "lose" else path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()[:1]) + path.read_bytes()[1:])
        w.start(*fleet)
    w.start(*w.nodes)
    w.cluster.leader()
    if how == "restore":
        w.insist("checkpoint", "--accept")
    w.expect("D132", "the eight legs that were accepted before are still there", accepted(w) >= 8, True)
    with beside(follow(w)):
        w.wait("night", 400)
    for batch in w.batches if how != "restore" else []:  # a run may have ended before, and only a download shows that its output is lost
        w.call("results", batch, "--out", w.jobs.folder / f"{batch}.first", batch=batch)
    w.finish(200)
    expect_right(w, "D138")
    for batch in w.batches:
        verified_receipt(w, "D137", batch)
    expect_clean(w, "D43", "ada", "bob", "cy")


@trial(liars={}, colluders={"colluders": True}, bucket={"init_flags": ["--bucket", bucket.URL], "in_bucket": True})
def storm_of_legs(w: World, colluders: bool = False, in_bucket: bool = False) -> None:
    """Many runs in legs, with every option of a batch, while nodes and workers fail. Two cheats lie now and then, each by itself or both alike."""
    if in_bucket:
        bucket.Bucket()
    for model in ("basin", "plume", "swarm"):
        w.jobs.add_program(model)
    for n in range(5):
        w.worker(f"honest-{n}", drop=0.05 * (n == 1), slots=1 + 3 * (n == 0))
    for n, name in enumerate(("bonnie", "clyde")):
        w.worker(name, f"lie:rate=0.15,seed={w.seed + n * (not colluders)}", declared=1 + 2 * colluders, slots=1 + colluders)
    options: list[list[object]] = [[], [] if colluders else ["--both-at-once"], ["--trusted-share", 1], ["--draw-share", 1]]
    with beside(*long_faults(w), follow(w, files=not colluders), lambda stop: watch(w, stop), forgive(w) if colluders else partial(pardon, w)):
        for n, flags in enumerate(options):
            for model in LEG:
                w.submit(f"{model}{n}", [run_of(w, model, w.rng.uniform(1, 14)) for _ in range(3)], "--leg", LEG[model], *flags)
            w.submit(f"plume{n}", [w.jobs.plume(w.rng) for _ in range(3)] + [w.jobs.swarm(w.rng)], "--leg", 7, *flags)
            time.sleep(20)
    w.finish(600, 200)
    for batch in w.batches:
        if not colluders:
            w.expect("D130", f"wrong results of {batch}", wrong_ones(w, batch), [])
        reply = w.wait(batch, 10)
        w.expect("B4", f"`wait {batch}` ends: {reply['stderr'][-200:]}", reply["status"], 0, 3)
        if reply["status"] == 0:
            verified_receipt(w, "D137", batch)
    expect_clean(w, "D134", *[f"honest-{n}" for n in range(5)])


@trial()
def mapped_in_legs(w: World) -> None:
    """Python's `map` runs a table in legs, beside a liar, while nodes and workers fail. It is killed twice, and the last call has two more rows."""
    fleet = honest(w, "ada", "bob", "cy", "di")
    w.worker("bonnie", f"lie:rate=0.2,seed={w.seed}")
    script = ("import sys, twinstep; rows = [{'name': f'j{n}', 'seed': n} for n in range(int(sys.argv[1]))]; "
              "print(sorted(twinstep.Client().map(['./basin', '{seed}', '400'], rows, 'runs', leg=4)))")

    def call(rows: int, seconds: int) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(["timeout", "-s", "KILL", str(seconds), sys.executable, "-c", script, str(rows)], capture_output=True, text=True, cwd=w.jobs.folder,
                              env={**w.client.env, "TWINSTEP_TOKEN": w.client.token, "PYTHONPATH": str(PROJECT / "python")})

    with beside(*long_faults(w), partial(pardon, w)):
        for seconds in (20, 30):
            call(4, seconds)
    w.cluster.leader()
    done = call(6, 600)
    w.expect("D153", f"what `map` returns: {done.stderr[-400:]}", done.stdout, f"{[f'j{n}' for n in range(6)]}\n")
    for n in range(6):
        truth = w.jobs.run_natively("mapped", {"name": f"j{n}", "program": "basin", "args": [str(n), "400"]})
        w.expect("D130", f"the output of j{n}", digest(w.jobs.folder / "runs" / f"j{n}"), truth["sha256"])
    staged("the runs had legs", any(accepted(w, line["batch"]) > 1 for line in w.read("status")))
    w.finish()
    expect_clean(w, "D93", *[worker.name for worker in fleet])
