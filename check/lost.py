"""Runs that are lost on the way: prefixes, finishes, heirs and SIGTERM. Also silent liars, and the recalls of earlier nights."""
import itertools
import json
import random
import re
import signal
import subprocess
import time
from collections.abc import Sequence
from threading import Event
from typing import Any

from cluster import Process
from known import barred, listing, turn, wrong_ones
from world import World, beside, long_faults, ocean, staged, trial, until, watch

Line = dict[str, Any]
STEPS = {"basin": 3200, "ocean": 2_500_000}  # several seconds each


def long_job(w: World, model: str, share: float = 1) -> Line:
    steps = int(STEPS[model] * share)
    if model == "ocean":
        return dict(ocean(w.rng.getrandbits(30), steps))
    return {"program": model, "steps": steps, "args": [str(w.rng.getrandbits(30)), str(steps)]}


def cheat(kind: str, model: str, share: float, seed: int = 1) -> str:
    return f"{kind}:rate=1,seed={seed},step={int(STEPS[model] * share)}"


def begin(w: World, model: str, *flags: object) -> None:
    w.jobs.add_program(model)
    w.submit("night", [long_job(w, model)], "--run-time", "20s", *flags)


def runs(w: World, batch: str = "night", job: str = "j0") -> list[Line]:
    return list(w.insist("job", batch, job, "--json")["lines"][0]["attempts"])


def replays(w: World) -> int:
    return sum(run["owner"] == "referee" and "finishes" not in run for run in runs(w))


def commits(w: World, worker: Process, batch: str = "night") -> None:
    until(f"{worker.name} has committed", lambda: w.attempts(batch, "j0", worker, "committed"), 120)


def reaches(w: World, worker: Process, model: str, share: float) -> None:
    def step() -> int:
        notes = " ".join(run.get("note", "") for run in w.attempts("night", "j0", worker, "running"))
        return max(map(int, re.findall(r"at step (\d+)", notes)), default=0)
    until(f"{worker.name} is {share:.0%} through its run", lambda: step() >= STEPS[model] * share, 150)


def terminate(w: World, worker: Process, grace: float) -> None:
    w.note("sigterm", [worker])
    child, worker.child = worker.child, None
    assert child
    child.send_signal(signal.SIGTERM)
    try:
        status: int | None = child.wait(grace + 3)
    except subprocess.TimeoutExpired:
        status = None
        child.kill()
    w.expect("D100", f"the status of {worker.name}, 3 s after its grace has ended", status, 0)


def machine(w: World, owner: str, number: int, misbehave: str = "") -> Process:
    """Starts one of an owner's machines. They share a folder, and so a user and an address."""
    name, shared = f"{owner}-{number}", w.folder / "disks" / f"{owner}.shared"
    shared.mkdir(exist_ok=True)
    shared.chmod(0o777)
    sibling = next((other for other in w.cluster.workers if other.name.startswith(f"{owner}-")), None)
    worker: Process = w.worker(name, misbehave, owner=owner, like=sibling, flags=["--shared", shared, "--grace", "2s"])
    return worker


def rent(w: World, owner: str, slots: int = 1) -> None:
    w.insist("owner", "add", owner, "--slots", slots, "--interchangeable", save=w.folder / f"{owner}.token")


def kill_leader(w: World) -> None:
    leader = w.cluster.leader()
    w.kill(leader)
    w.start(leader)


def verified_receipt(w: World, row: str, batch: str = "night") -> Line:
    path, folder = w.jobs.folder / f"{batch}.receipt", w.jobs.folder / f"{batch}.saved"
    w.call("results", batch, "--out", folder, batch=batch)
    w.call("receipt", batch, save=path)
    pin = w.insist("checkpoint", "--json")["lines"][0]["ca"]
    reply = w.call("verify", path, "--output", folder, "--ca", pin, "--json", offline=True)
    w.expect(row, f"the status of `verify` for the receipt of {batch}: {reply['stderr'][-200:]}", reply["status"], 0)
    return dict((reply["lines"] or [{}])[0])


def expect_clean(w: World, row: str, *owners: str) -> None:
    """Nothing but suspicion for a timeout is held against those owners, or against a trusted worker."""
    for line in w.insist("owner", "--json")["lines"]:
        if line["name"] in (*owners, "referee"):
            held = {key: line[key] for key in ("faults", "barred", "wrong_results", "shared_wrong_roots", "reason") if line.get(key)}
            w.expect(row, f"what is held against {line['name']}", held, {}, {"reason": "timeouts"})
    doubted = [line for line in w.insist("owner", "--by", "party", "--json")["lines"] if line["name"] in owners and line.get("doubt")]
    w.expect(row, "honest parties that are in doubt", doubted, [])


def variants(**cases: Line) -> dict[str, Line]:
    return {f"{name}_{model}": {"model": model, **case} for name, case in cases.items() for model in STEPS}


# Prefixes and finishes.

@trial(**variants(first={"first": True}, check={}, withheld={"opener": "withhold"}, crashes={"crashes": True}))
def finished(w: World, model: str, first: bool = False, opener: str = "", crashes: bool = False) -> None:
    """Nobody lies, and Ada is lost in mid-run. Bob may refuse to open his state, or every node may be killed during the finish."""
    begin(w, model)
    if not first:
        commits(w, w.worker("bob", opener))
    ada = w.worker("ada")
    reaches(w, ada, model, 0.4)
    w.wipe(ada)
    if first:
        until("her run is closed", lambda: not w.attempts("night", "j0", ada, "running"), 90)
        w.worker("bob")
    if crashes:
        until("a finish runs", lambda: any("finishes" in run and run["state"] == "running" for run in runs(w)), 120)
        w.kill(*w.nodes)
        w.start(*w.nodes)
    w.finish(240)
    staged("Ada was lost with a prefix", any(run.get("signed_steps") for run in runs(w)))
    if not crashes:
        w.expect("D90", "finished runs, and replays", [sum("finished_by" in run for run in runs(w)), replays(w)], [0, 1] if opener else [1, 0])
    verified_receipt(w, "D94")
    w.expect("D95", "Ada's account", [line for line in w.read("accounts") if line["owner"] == "ada" and line["jobs"]], [])
    expect_clean(w, "D93", "ada", "bob")


@trial(**variants(early={"at": 0.1}, late={"at": 0.9}, paused={"at": 0.9, "how": "pause"}, cut={"at": 0.1, "how": "cut"},
                  election={"at": 0.9, "how": "election"}, fails={"at": 0.9, "kind": "fail"}, failed={"at": 0.2, "kind": "fail"}),
       exits={"model": "basin", "at": 0.9, "kind": "early"}, exited={"model": "basin", "at": 0.2, "kind": "early"})
def lost_check(w: World, model: str, at: float, how: str = "wipe", kind: str = "lie") -> None:
    """Bonnie lies inside what honest Ada then signs, or after it. Ada is lost, and two accomplices are all that is left."""
    lie = cheat(kind, model, at)
    begin(w, model)
    commits(w, w.worker("bonnie", lie))
    ada = w.worker("ada")
    reaches(w, ada, model, 0.4)
    w.pause(ada) if how == "pause" else w.cut([ada], w.nodes) if how == "cut" else w.wipe(ada)
    if how == "election":
        kill_leader(w)
    w.worker("clyde", lie)
    w.worker("buck", lie)
    w.take("night", 100)
    if how == "cut":
        w.cut([ada], w.nodes, "del")
    w.resume(ada)
    w.worker("bob")
    w.worker("cy")
    w.finish(240)
    expect_clean(w, "D93", "ada", "bob", "cy")


@trial(**variants(early={"at": 0.1}, late={"at": 0.9}, both={"at": 0.55, "both": True}))
def lost_first(w: World, model: str, at: float, both: bool = False) -> None:
    """Honest Ada goes first, and is lost. Only colluders check her. The first of those may be lost too, with a longer, false prefix."""
    lie = cheat("lie", model, at)
    begin(w, model)
    ada = w.worker("ada")
    reaches(w, ada, model, 0.2)
    w.wipe(ada)
    until("her prefix is logged", lambda: runs(w)[0].get("signed_steps"), 90)
    bonnie = w.worker("bonnie", lie)
    if both:
        reaches(w, bonnie, model, 0.65)
        w.wipe(bonnie)
    w.worker("clyde", lie)
    w.worker("buck", lie)
    w.take("night", 100)
    w.worker("bob")
    w.worker("cy")
    w.finish(240)
    expect_clean(w, "D93", "ada", "bob", "cy")


@trial(**variants(audited={"flags": []}, shared={"flags": ["--trusted-share", 1]}))
def made_up_state(w: World, model: str, flags: Sequence[object]) -> None:
    """Bonnie signs a false prefix and leaves, and Clyde opens the false state. That finish must not pass for a replay."""
    lie = cheat("lie", model, 0.1)
    begin(w, model, *flags)
    bonnie = w.worker("bonnie", lie)
    reaches(w, bonnie, model, 0.4)
    w.wipe(bonnie)
    until("her prefix is logged", lambda: runs(w)[0].get("signed_steps"), 90)
    w.worker("clyde", lie)
    w.wait("night", 90)
    if not flags:
        staged("a finish has borne the lie out", wrong_ones(w, "night") and "finished_by" in runs(w)[0])
        w.expect("D91", "results that `report` puts on a trusted replay", w.read("report", "night", batch="night")[0]["on_trusted_replay"], 0)
        kill_leader(w)
        w.call("audit", "night", limit=200, batch="night")
    w.worker("bob")
    w.worker("cy")
    w.finish(240)
    expect_clean(w, "D93", "bob", "cy")


@trial(**variants(checked={}, cancelled={"cancel": True}))
def false_prefix(w: World, model: str, cancel: bool = False) -> None:
    """Two colluders win one job. In the next, Bonnie signs a false prefix and leaves, and honest Ada is drawn. That gamble is lost."""
    lie = cheat("lie", model, 0.1)
    w.jobs.add_program(model)
    bonnie = w.worker("bonnie", lie)
    w.submit("won", [long_job(w, model, 0.15)])
    commits(w, bonnie, "won")
    clyde = w.worker("clyde", lie)
    w.wait("won", 120)
    staged("a wrong output was accepted", wrong_ones(w, "won"))
    w.kill(clyde)
    w.insist("owner", "add", "clyde", "--slots", 0)
    w.submit("night", [long_job(w, model)], "--run-time", "20s")
    reaches(w, bonnie, model, 0.4)
    w.wipe(bonnie)
    until("her prefix is logged", lambda: runs(w)[0].get("signed_steps"), 90)
    reaches(w, w.worker("ada"), model, 0.01)
    if cancel:
        w.insist("cancel", "night", "--json", batch="night")
    w.worker("bob")
    w.worker("cy")
    until("", lambda: w.status("won").get("alarms"), 180, needed=False)
    w.finish(240)
    w.expect("D92", "wrong outputs of the gambler with no alarm", [line["name"] for line in wrong_ones(w, "won") if not line.get("alarm")], [])
    expect_clean(w, "D93", "ada", "bob", "cy")


@trial()
def lost_drifter(w: World) -> None:
    """Honest Ada drifts while she checks a late lie, and is lost. Her prefix is refuted, which must not let the lie through."""
    ada, bob = w.worker("ada"), w.worker("bob")
    w.submit("sun", [ocean(n, 2000) for n in range(8)])  # so that she is admitted
    w.take("sun", 90)
    w.kill(ada, bob)
    w.insist("owner", "add", "bob", "--slots", 0)
    lie = cheat("lie", "ocean", 0.9)
    begin(w, "ocean")
    commits(w, w.worker("bonnie", lie))
    turn(w, ada, "reorder")
    reaches(w, ada, "ocean", 0.3)
    w.wipe(ada)
    w.worker("clyde", lie)
    w.worker("buck", lie)
    w.take("night", 60)
    w.worker("cy")
    w.worker("di")
    w.finish(240)
    expect_clean(w, "D93", "ada", "cy", "di")


@trial(flips={"seed": 2}, colludes={"seed": 1})
def bad_finisher(w: World, seed: int) -> None:
    """The only trusted worker goes wrong in a finish. If it tells Bonnie's own lie, it is convicted later, which must bring an alarm."""
    w.jobs.add_program("basin")
    for node in w.nodes:
        w.insist("workers", "drain", node.name, patience=30)
    w.worker("finisher", cheat("lie", "basin", 0.9, seed))
    w.insist("workers", "trust", "finisher")
    w.submit("night", [long_job(w, "basin")], "--run-time", "20s")
    bonnie = w.worker("bonnie", cheat("lie", "basin", 0.9))
    commits(w, bonnie)
    lost = w.worker("ada") if seed != 1 else w.worker("clyde", cheat("lie", "basin", 0.9))
    reaches(w, lost, "basin", 0.4)
    w.wipe(lost)
    until("its finish has ended", lambda: any("finishes" in run and run["state"] != "running" for run in runs(w)), 120)
    if seed == 1:
        w.wait("night", 60)
        staged("a wrong output was accepted", wrong_ones(w, "night"))
        w.wipe(bonnie)
        for name in ("bonnie", "clyde"):
            w.insist("owner", "add", name, "--slots", 0)
        w.submit("bait", [long_job(w, "basin")], "--trusted-share", 1)
    else:
        w.worker("buck", cheat("lie", "basin", 0.9))
        w.take("night", 40)
    w.worker("bob")
    w.worker("cy")
    until("it is convicted", lambda: any(line["worker"] == "finisher" for line in w.read("verdicts")), 150)
    w.worker("replayer")
    w.insist("workers", "trust", "replayer")
    w.finish(240, 90)
    w.expect("D91", "wrong outputs with no alarm", [line for line in wrong_ones(w, "night") if not line.get("alarm")], [])
    w.expect("D93", "honest machines that are barred", barred(w, "bonnie", "clyde", "buck", "finisher"), [])


@trial(restored={"how": "restore"}, wiped={"how": "wipe"})
def finish_is(w: World, how: str) -> None:
    """During a finish, the node that makes it loses its disk. Or a backup is made then, and is restored once every disk is lost."""
    begin(w, "basin")
    commits(w, w.worker("bob"))
    ada = w.worker("ada")
    reaches(w, ada, "basin", 0.25)
    w.wipe(ada)
    finish = until("a finish runs", lambda: [run for run in runs(w) if "finishes" in run and run["state"] == "running"], 120)[0]
    victims = [node for node in w.nodes if how == "restore" or node.name == finish["worker"]]
    if how == "restore":
        began = w.insist("backup", w.folder / "backup.tar", patience=0)["began"]
    w.wipe(*victims)
    if how == "restore":
        w.insist("restore", w.folder / "backup.tar", "--replace", "--data", victims[0].data, "--config", w.folder / "keys" / "node-1.conf", offline=True, patience=0)
        w.record.add("restored", backup_began=began)
    w.start(*victims)
    w.cluster.leader()
    w.insist("checkpoint", "--accept")
    w.finish(240)
    verified_receipt(w, "D94")
    expect_clean(w, "D93", "ada", "bob")


@trial(finish={"how": "finish"}, heir={"how": "heir"}, terminated={"how": "term"}, killed={"how": "kill"})
def lost_script(w: World, how: str) -> None:
    """A script of several processes runs far longer than its trial. Its check is lost half way, or its worker is away for two seconds."""
    script = w.jobs.folder / "script"
    script.write_text(f"#!/bin/sh\n{script.with_name('beacon')} $1 $2 2>&1 | tac > lines &\n{script.with_name('basin')} $1 $2 > sum\nwait\ncat lines sum | cksum\n")
    script.chmod(0o755)
    w.insist("program", "add", "script", "--", script, 1, 3, patience=0, limit=200)
    if how == "heir":
        rent(w, "firm")
    w.submit("night", [{"program": "script", "args": [str(w.seed), "200"]}])
    commits(w, w.worker("bob"))
    checker = machine(w, "firm", 0) if how == "heir" else w.worker("firm", flags=["--grace", "1s"])
    until("it runs the check", lambda: w.attempts("night", "j0", checker, "running"))
    time.sleep(12)
    staged("it is in mid-run", w.attempts("night", "j0", checker, "running"))
    terminate(w, checker, 1) if how == "term" else w.kill(checker)
    if how == "heir":
        machine(w, "firm", 1)
    elif how != "finish":
        time.sleep(2)
        w.start(checker)
    w.finish(240)
    if how in ("term", "kill"):
        w.expect("D47", "it resumed its run", w.logged([checker], "resuming a run"), True)
    w.expect("D90", "replays", replays(w), 0)
    verified_receipt(w, "D94")
    expect_clean(w, "D93", "firm", "bob")


# Heirs.

@trial(**variants(killed={}, terminated={"how": "term"}, rotten={"how": "rot"}, short={"how": "short"}))
def heir(w: World, model: str, how: str = "kill") -> None:
    """Bonnie lies early. The rented machine that checks her is lost, and its heir must win, with a checkpoint that may be damaged."""
    lie = cheat("lie", model, 0.1)
    rent(w, "cloud")
    begin(w, model)
    commits(w, w.worker("bonnie", lie))
    leaver = machine(w, "cloud", 0)
    reaches(w, leaver, model, 0.35)
    terminate(w, leaver, 2) if how == "term" else w.wipe(leaver)
    checkpoints = list((w.folder / "disks" / "cloud.shared").glob("*/*"))
    staged("it has left a checkpoint", checkpoints)
    for path in checkpoints if how in ("rot", "short") else []:
        data = path.read_bytes()
        at = w.rng.randrange(len(data) // 2, len(data) + 1)
        path.write_bytes(data[:at] + (bytes(byte ^ 1 for byte in data[at:at + 1]) + data[at + 1:] if how == "rot" else b""))
    successor = machine(w, "cloud", 1)
    w.worker("clyde", lie)
    w.take("night", 90)
    w.worker("bob")
    w.finish(240)
    w.expect("D96", "another machine took the run over", any("inherits" in run for run in runs(w)), True)
    if how in ("kill", "term"):
        w.expect("D96", "it went on from the checkpoint", w.logged([successor], "going on from another") and not w.logged([successor], "further back"), True)
    w.expect("D97", "the owners that the receipt calls interchangeable", verified_receipt(w, "D97").get("interchangeable"), ["cloud"])
    w.call("report", "night", batch="night", save=w.folder / "report.txt")
    w.expect("D97", "`report` says so", "interchangeable" in (w.folder / "report.txt").read_text(), True)
    w.expect("D99", "suspicion of the honest heir", [line["suspicion"] for line in w.read("workers") if line["name"] == "cloud-1"], [0])
    expect_clean(w, "D99", "cloud", "bob")


@trial(**variants(leaver={"bad": 0, "at": 0.1}, heir={"bad": 1, "at": 0.9}, heir_from_start={"bad": 1, "at": 0.1}))
def faulty(w: World, model: str, bad: int, at: float) -> None:
    """One of two rented machines that share a run flips a bit. The other must not be blamed. An heir that flips early has no checkpoint."""
    flips = [cheat("flip", model, at) * (n == bad) for n in (0, 1)]
    rent(w, "cloud")
    begin(w, model)
    leaver = machine(w, "cloud", 0, flips[0])
    reaches(w, leaver, model, 0.4)
    w.wipe(leaver)
    for path in (w.folder / "disks" / "cloud.shared").glob("*/*") if bad and at < 0.4 else []:
        path.unlink()
    commits(w, machine(w, "cloud", 1, flips[1]))
    staged("the second machine is an heir", "inherits" in runs(w)[1])
    w.worker("ada")
    w.worker("bob")
    w.finish(300, 90)
    if not bad:
        w.expect("D99", "suspicion of the sound heir", [line["suspicion"] for line in w.read("workers") if line["name"] == "cloud-1"], [0])
    expect_clean(w, "D99", "ada", "bob")


@trial(**{model: {"model": model} for model in STEPS})
def heir_gambles(w: World, model: str) -> None:
    """A hostile rented machine wins one gamble. It makes the next as an heir, with the lie in the inherited part, and loses that."""
    lie = cheat("lie", model, 0.1)
    rent(w, "cloud")
    w.jobs.add_program(model)
    gambler = machine(w, "cloud", 0, lie)
    w.submit("won", [long_job(w, model, 0.15)])
    commits(w, gambler, "won")
    clyde = w.worker("clyde", lie)
    w.wait("won", 120)
    staged("a wrong output was accepted", wrong_ones(w, "won"))
    w.kill(clyde, gambler)
    w.insist("owner", "add", "clyde", "--slots", 0)
    leaver = machine(w, "cloud", 1, lie)
    w.submit("night", [long_job(w, model)], "--run-time", "20s")
    reaches(w, leaver, model, 0.3)
    w.wipe(leaver)
    w.start(gambler)
    commits(w, gambler)
    w.worker("ada")
    w.worker("bob")
    until("", lambda: w.status("won").get("alarms"), 150, needed=False)
    w.finish(240)
    w.expect("D92", "wrong outputs of the gambler with no alarm", [line["name"] for line in wrong_ones(w, "won") if not line.get("alarm")], [])


@trial(never={"later": False}, later={"later": True})
def no_heir(w: World, later: bool) -> None:
    """An owner's honest machine checks a lie, and is lost. Its hostile machine must not speak for it, unless the operator had said so before."""
    lie = cheat("lie", "basin", 0.9)
    begin(w, "basin")
    commits(w, w.worker("bonnie", lie))
    honest = machine(w, "firm", 0)
    reaches(w, honest, "basin", 0.4)
    if later:
        w.insist("owner", "add", "firm", "--interchangeable", too_late=True)
    terminate(w, honest, 2)
    machine(w, "firm", 1, lie)
    w.take("night", 90)
    w.worker("bob")
    w.worker("cy")
    w.finish(240)
    w.expect("D98", "wrong outputs, and heirs", wrong_ones(w, "night") + [run for run in runs(w) if "inherits" in run], [])


# SIGTERM, and long runs.

@trial(**variants(early={"at": 0.1}, late={"at": 0.9}))
def terminated(w: World, model: str, at: float) -> None:
    """Ada gets SIGTERM twice while she checks a lie, and is started again. She must go on from where she was, and win the dispute."""
    begin(w, model)
    commits(w, w.worker("bonnie", cheat("lie", model, at)))
    ada = w.worker("ada", flags=["--grace", "1s"])
    for share in (0.15, 0.5):
        reaches(w, ada, model, share)
        terminate(w, ada, 1)
        w.start(ada)
    w.worker("bob")
    w.finish(240)
    w.expect("D100", "the runs that Ada resumed", (w.folder / "ada.log").read_text().count("resuming a run"), 2)
    w.expect("D100", "the states of her attempts", [run["state"] for run in runs(w) if run["worker"] == "ada" and "finished_by" not in run], ["committed"])
    w.expect("D100", "her suspicion", [line["suspicion"] for line in w.read("workers") if line["name"] == "ada"], [0])


@trial(calm={"election": False}, election={"election": True})
def longer_than_trial(w: World, election: bool) -> None:
    """One healthy job takes 100 times as long as its trial, on three idle owners. The leader may be killed in each of its runs."""
    w.jobs.add_program("beacon")
    for name in ("ada", "bob", "cy"):
        w.worker(name)
    w.online()
    w.submit("night", [{"program": "beacon", "args": [str(w.seed), "300"]}])
    for count in (1, 2) if election else ():
        until("a run has begun", lambda: len(runs(w)) >= count, 200)
        time.sleep(12)
        kill_leader(w)
    w.finish(400)
    w.expect("D101", "its runs, and its replays", [len(runs(w)), replays(w)], [2, 0])


# Silent liars, and recalls.

@trial(flips={"kinds": ["flip"] * 6}, mute={"kinds": ["mute"] * 6}, others={"kinds": ["lazy", "fail", "early", "early", "lazy", "fail"]})
def silent(w: World, kinds: Sequence[str]) -> None:
    """Six machines go wrong in an executable, at the edges of a run and of a stretch, and lose their disks. Nodes fail while they are judged."""
    w.jobs.add_program("basin")
    for n, (kind, step) in enumerate(zip(kinds, (1, 64, 65, w.rng.randint(66, 398), 399, 400))):
        w.insist("owner", "add", f"liar-{n}", "--party", "liars", "--slots", 1, save=w.folder / f"liar-{n}.token")  # so that none checks another
        liar = w.worker(f"liar-{n}", f"{kind}:rate=1,seed={w.seed + n},step={step}")
        w.submit(f"b{n}", [long_job(w, "basin", 400 / STEPS["basin"])])
        commits(w, liar, f"b{n}")
        w.insist("workers", "drain", f"{liar.name}/{liar.name}")
        if kind != "mute":
            w.wipe(liar)
    for name in ("ada", "bob", "cy"):
        w.worker(name, declared=2, slots=2)
    with beside(long_faults(w)[0], lambda stop: watch(w, stop)):
        time.sleep(45)
    w.finish(240, 90)
    w.expect("D102", "the liars that have a verdict", len({line["worker"] for line in w.read("verdicts")}), len(kinds))
    expect_clean(w, "D103", "ada", "bob", "cy")


@trial()
def audited_liars(w: World) -> None:
    """An audit finds two colluders who have lost their disks. Each must get its verdict, and `status` must show work until then."""
    w.jobs.add_program("basin")
    pair = [w.worker(name, cheat("lie", "basin", 0.1)) for name in ("bonnie", "clyde")]
    w.submit("night", [long_job(w, "basin", 0.15)])
    w.wait("night", 120)
    staged("a wrong output was accepted", wrong_ones(w, "night"))
    w.wipe(*pair)
    w.call("audit", "night", limit=200, batch="night")
    until("nothing is open", lambda: (line := w.status("night")) and not line["open_disputes"] + line["open_recalls"])
    w.expect("D102", "verdicts, once `status` shows nothing open", len(w.read("verdicts")), 2)
    until("", lambda: len(w.read("verdicts")) == 2, 90, needed=False)
    w.finish()


@trial()
def earlier_night(w: World) -> None:
    """Colluders' night has ended, with wrong results. One is convicted while another batch keeps the fleet busy, and nodes fail."""
    w.jobs.add_program("basin")
    bonnie, clyde = [w.worker(name, f"lie:rate=0.2,seed={w.seed},step=300") for name in ("bonnie", "clyde")]
    w.submit("mon", [long_job(w, "basin", 0.1) for _ in range(20)])
    w.wait("mon", 200)
    staged("wrong outputs, and no verdict", wrong_ones(w, "mon") and not w.read("verdicts"))
    w.wipe(clyde)
    w.insist("owner", "add", "clyde", "--slots", 0)
    turn(w, bonnie, "lie:rate=1,seed=2,step=100")
    for name in ("ada", "bob", "cy"):
        w.worker(name)
    w.submit("tue", [long_job(w, "basin", 0.1) for _ in range(60)])
    until("Bonnie is convicted", lambda: w.read("verdicts"), 200)
    early = listing(w, "mon")
    w.expect("D104", "wrong results that are neither recalled nor under an alarm",
             [line["name"] for line in wrong_ones(w, "mon") if not line.get("recalled") and not line.get("alarm")], [])
    w.expect("D104", f"`wait`, with {sum('recalled' in line for line in early)} results recalled", w.wait("mon", 3)["status"], None, 3)
    with beside(long_faults(w)[0], lambda stop: watch(w, stop)):
        w.wait("tue", 90)
    w.finish(400, 120)
    wrong = wrong_ones(w, "mon")
    w.expect("D104", "wrong results with no alarm", [line["name"] for line in wrong if not line.get("alarm")], [])
    lies = {json.loads(line)["attempt"] for line in (w.folder / "clyde.confessions").read_text().splitlines()}  # one may fade, and leave the output right
    lied_in = {job["name"] for job in w.batches["mon"] if any(run["attempt"] in lies and run.get("root") for run in w.attempts("mon", job["name"], clyde))}
    w.expect("D102", "jobs with a verdict on Clyde, who has lost his disk", sorted(line["job"] for line in w.read("verdicts") if line["worker"] == "clyde"),
             sorted(lied_in | {line["name"] for line in wrong}))


# All of it at once.

@trial(honest={"colluders": False}, colluders={"colluders": True})
def churn(w: World, colluders: bool) -> None:
    """Runs of seconds, on machines that leave for good, get SIGTERM, or are killed, paused or cut off. Two owners are rented. Nodes fail too."""
    numbers = itertools.count()
    w.jobs.add_program("basin")
    for owner in ("north", "south"):
        rent(w, owner)
    fleet = [machine(w, owner, next(numbers)) for owner in ("north", "south", "ada", "bob")]

    def harm(stop: Event) -> None:
        rng = random.Random(f"{w.seed} churn")
        while not stop.wait(rng.uniform(2, 6)):
            n, how = rng.randrange(len(fleet)), rng.choice(["wipe", "wipe", "leave", "term", "kill", "pause", "cut"])
            victim = fleet[n]
            if how in ("pause", "cut"):
                w.pause(victim) if how == "pause" else w.cut([victim], w.nodes)
                stop.wait(rng.uniform(2, 25))
                w.resume(victim) if how == "pause" else w.cut([victim], w.nodes, "del")
                continue
            terminate(w, victim, 2) if how in ("leave", "term") else w.kill(victim, kind=how)
            if how in ("wipe", "leave"):
                lie = victim.command[victim.command.index("--misbehave") + 1] if "--misbehave" in victim.command else ""
                fleet[n] = machine(w, victim.name.rsplit("-", 1)[0], next(numbers), lie)
            else:
                w.start(victim)

    def harm_nodes(stop: Event) -> None:  # with calm spells, since a new leader has no prefixes
        while not stop.wait(25):
            with beside(long_faults(w)[0]):
                stop.wait(20)

    with beside(harm, harm_nodes, lambda stop: watch(w, stop)):
        for n in range(12):
            for name in ("bonnie", "clyde") * (colluders and n % 4 == 0):
                fleet.append(machine(w, f"{name}{n}", next(numbers), f"lie:rate=0.5,seed={w.seed + n},step={w.rng.randint(100, 900)}"))
            w.submit(f"b{n}", [long_job(w, model, 0.3) for model in ("basin", "basin", "basin", "ocean")])
            time.sleep(5)
    w.finish(600, 120)
    for batch in w.batches:
        if w.wait(batch, 3)["status"] == 0:
            verified_receipt(w, "D94", batch)
    expect_clean(w, "D93", "north", "south", "ada", "bob")
