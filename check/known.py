"""The kinds of request and fault behind the known issues, and behind their fixed twins. Each scenario names its bugs, and has a control."""
import json
import os
import shutil
import subprocess
import sys
import time

import bucket
from jobs import MODELS
from operations import as_a_stranger, is_refused, new_token, serves
from world import PROJECT, SAME_LIE, beside, busy, ocean, probe, sound_plume, staged, trial, until, watch

WITH_BUCKET = {"init_flags": ["--bucket", bucket.URL], "in_bucket": True}
REFUSAL = "lacks what the cluster has confirmed"


def build(w, name, *flags):
    path = w.jobs.folder / name
    subprocess.run(["gcc", "-O2", *flags, "-o", path, MODELS / "known" / f"{name}.c"], check=True)
    return path


def copy(source, target):
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", source, target], check=True)


def lose_machine(node):
    shutil.rmtree(node.home), node.home.mkdir()


def listing(w, batch):
    return w.insist("results", batch, "--json", batch=batch)["lines"]


def lasting(lines):
    """Those lines of `results`, without what says only how things stand now."""
    return [{key: value for key, value in line.items() if key not in ("recalled", "lost")} for line in lines]


def wrong_ones(w, batch):
    """The lines of a batch's accepted outputs that a native run does not give."""
    events = map(json.loads, (w.folder / "record.jsonl").read_text().splitlines())
    truth = {e["job"]: e["sha256"] for e in events if e["event"] == "truth" and e["batch"] == batch}
    return [line for line in listing(w, batch) if line["outcome"] == "accepted" and line["sha256"] != truth[line["name"]]]


def barred(w, *but):
    return [line["name"] for line in w.insist("workers", "--json")["lines"] if line["state"] == "barred" and line["name"] not in but]


def expect_a_copy_of_each(w, store):
    """As in `in_a_bucket`, a second copy of an object may go. The last may not, even if it is stored again later."""
    kept = {key.split(".")[0] for key in list(store.objects)}
    w.expect("D52", f"of {len(store.deleted)} objects that were deleted, those with no other copy",
             [key for key in store.deleted if key.split(".")[0] not in kept or key in store.deleted_last], [])


def turn(w, worker, misbehave):
    """The same machine starts again, and from now on misbehaves in that way."""
    w.kill(worker)
    if "--misbehave" in worker.command:
        at = worker.command.index("--misbehave")
        del worker.command[at:at + 2]
    worker.command += ["--misbehave", misbehave]
    w.record.add("worker", name=worker.name, party=worker.name, misbehave=misbehave, drop=0)
    w.start(worker)


# Old images, fast clocks and restores.

@trial(one={"nodes": 1}, three={}, one_bucket={"nodes": 1, **WITH_BUCKET}, three_bucket=WITH_BUCKET,
       moved={"how": "moved"}, empty={"how": "empty"}, one_note_left={"how": "but one"})
def old_images(w, how="image", in_bucket=False):
    """Every machine comes back as an image that was taken under load, with its notes (known-44, known-26).

    Or the old disks, or empty ones, are in new machines. The first caller has never used the cluster, and the next has.
    Then a stranger calls once more (checker4-1). The control keeps the notes. With "but one", a single node does.
    """
    store = in_bucket and bucket.Bucket()
    token, number = new_token(w, "stolen", "--role", "reader")
    with beside(*busy(w)):
        time.sleep(6)
        w.pause(*w.nodes), time.sleep(0.5)
        for node in w.nodes:
            copy(node.home, node.home.with_suffix(".image"))
        w.resume(*w.nodes), w.cluster.leader(), w.insist("token", "revoke", number)
        w.submit("tuesday", [ocean(n, 2000, size=64) for n in range(5)]), w.take("tuesday", 90)
    w.kill(*w.cluster.workers), w.kill(*w.nodes, kind="old-image")
    for node in w.nodes:
        image = node.home.with_suffix(".image")
        if not w.control and not (how == "but one" and node is w.nodes[-1]):
            copy(image, node.home) if how in ("image", "but one") else lose_machine(node)
        node.wipe() if how == "empty" else copy(image / "data", node.data)
        w.may_exit(node, 2, REFUSAL)
    if store:
        store.objects.update({key: (data, stored - 10 * 3600) for key, (data, stored) in store.objects.items()})
    (w.folder / "state").rename(w.folder / "state-of-the-lab")
    w.start(*w.nodes)
    probe(w, "wednesday", 15)
    w.expect("B15", "the nodes answer a stranger from the old state", w.call("status", "--timeout", "3s")["status"] == 0, False)
    w.expect("B16", "a write is confirmed on the old state", "wednesday" in w.batches, False)
    w.expect("D55", "a token that was revoked after the image works", any(serves(w, node, token) for node in w.nodes), False)
    for _ in range(150 * ("wednesday" in w.batches)):  # so that the new log is longer than the lost one
        w.call("pause", "wednesday", batch="wednesday"), w.call("resume", "wednesday", batch="wednesday")
    if store:
        expect_a_copy_of_each(w, store)
    as_a_stranger(w), (w.folder / "state-of-the-lab").rename(w.folder / "state")
    served = [command[0] for command in (["status"], ["verdicts"], ["submit", w.jobs.folder / "tuesday.jsonl", "--batch", "tuesday"]) * 2
              if w.call(*command, "--timeout", "5s", batch="refused")["status"] == 0]
    w.expect("D70", "what the nodes do for a caller who has seen more", served, [])
    as_a_stranger(w), time.sleep(10)  # a node that has exited is started again, as by Kubernetes
    probe(w, "thursday", 10)
    w.expect("B16", "a write is confirmed on the old state, after the nodes have been shown that it is old", "thursday" in w.batches, False)
    w.record.add("finished")


@trial(nodes=1, **{how: {"how": how} for how in ("unseen", "hidden", "moved", "settled", "token")})
def fast_clock(w, how):
    """A lone node runs once with its clock two hours ahead, and later keeps its notes elsewhere. Then its disk is old, or is restored.

    "unseen" and "token" are break-last5-1, "hidden" is break-last5-2, "moved" is break-last3-1, and "settled" is break-last4-1.
    The control has a right clock.
    """
    node, ahead = w.nodes[0], [str(build(w, "ahead")), "0" if w.control else "7200"]
    notes, away, usual, backup = node.home / "data-notes", node.home / "away", list(node.command), w.folder / "backup.tar"
    tokens = {name: new_token(w, name, "--role", "reader") for name in ("first", "second")}
    w.worker("ada"), w.worker("bob"), w.online(), w.kill(node)
    for folder in ("conf", "other-conf"):
        (node.home / folder).mkdir(), shutil.copy(usual[3], node.home / folder)

    def run(batch, prefix=(), conf="conf", then=lambda: None):
        node.command = [*prefix, *usual[:3], str(node.home / conf / "node-1.conf"), *usual[4:]]
        w.start(node), w.cluster.leader()
        w.submit(batch, [ocean(len(w.batches) * 10 + n, 1000) for n in range(5)]), w.take(batch, 90), then(), w.kill(node)

    def revoke(name):
        return lambda: how == "token" and w.insist("token", "revoke", tokens[name][1])

    if how not in ("hidden", "moved"):
        notes.mkdir()
    w.note("fast-clock", [node]), run("mon", ahead, then=revoke("first"))
    notes.mkdir(exist_ok=True)
    if how != "unseen":
        run("tue", then=lambda: w.insist("backup", backup))
    copy(node.data, node.home / "old")
    if how in ("hidden", "moved"):
        run("wed", conf="other-conf" if how == "hidden" else "conf")
    else:
        notes.rename(away), run("wed", then=revoke("second")), away.rename(notes)
    w.kill(*w.cluster.workers), as_a_stranger(w), node.wipe()
    node.command[3] = str(node.home / "conf" / "node-1.conf")
    if how == "token":
        w.insist("restore", backup, "--replace", "--data", node.data, offline=True, patience=0), w.record.add("restored")
        w.start(node), w.cluster.leader()
        w.expect("D55", "revoked tokens that work after a restore", [name for name in tokens if not is_refused(w, tokens[name][0])], [])
    else:
        w.note("roll-back", [node]), (node.home / "old").rename(node.data), w.start(node)
        probe(w, "thu", 12)
        w.expect("B15", "the node answers a stranger from the old state", w.call("status", "--timeout", "3s")["status"] == 0, False)
        w.expect("B16", "a write is confirmed on the old state", "thu" in w.batches, False)
    w.record.add("finished")


@trial(three={}, bucket=WITH_BUCKET)
def jumping_clocks(w, in_bucket=False):
    """Under load, the leader or every node restarts with its clock hours ahead or behind, and then with a right one (known-45, protocol-4).

    The control restarts them with right clocks.
    """
    store, ahead = in_bucket and bucket.Bucket(), str(build(w, "ahead"))
    usual = {node.name: list(node.command) for node in w.nodes}
    _, *watching = busy(w)

    def submit(stop):  # a node has no jail under `ahead`, so it takes only the built-in model
        while not stop.wait(1):
            w.submit(f"b{len(w.batches)}", [ocean(w.rng.getrandbits(30), *shape) for shape in [(300, 64), (20_000, 16)] * 2])

    with beside(submit, *watching):
        for seconds, everyone in [(7200, False), (-600, False), (3 * 86400, True), (7200, True), (0, True)]:
            victims = w.nodes if everyone else [w.cluster.leader()]
            w.kill(*victims, kind="clock"), time.sleep(1)  # the node ends a moment after `ahead` does
            for node in victims:
                node.command = [ahead, str(0 if w.control else seconds)] * bool(seconds) + usual[node.name]
            w.start(*victims), w.cluster.leader(), time.sleep(12)
    staged("batches were submitted all along", len(w.batches) >= 20)
    w.finish(200)
    if store:
        expect_a_copy_of_each(w, store)


@trial(nodes=1)
def older_list(w):
    """A token is revoked in a run without the folder for notes. That is back for a run, and then it is all that is left (break-last4-2).

    In the control, the folder had no list before.
    """
    node, backup = w.nodes[0], w.folder / "backup.tar"
    notes, away = node.home / "data-notes", node.home / "away"
    (_, first), (token, second) = [new_token(w, name, "--role", "operator") for name in ("first", "second")]
    w.kill(node), notes.mkdir(), shutil.rmtree(node.home / ".local"), w.start(node), w.cluster.leader()
    if not w.control:
        w.insist("token", "revoke", first)
    w.insist("backup", backup)
    w.kill(node), notes.rename(away), w.start(node), w.cluster.leader(), w.insist("token", "revoke", second)
    w.kill(node), away.rename(notes), w.start(node), w.cluster.leader(), w.submit("tue", [ocean(0, 10)]), time.sleep(2)
    w.wipe(node), shutil.rmtree(node.home / ".local"), as_a_stranger(w)
    w.insist("restore", backup, "--replace", "--data", node.data, offline=True, patience=0), w.record.add("restored")
    w.start(node), w.cluster.leader()
    w.expect("D55", "a revoked token works, after a restore", not is_refused(w, token), False)
    w.record.add("finished")


@trial(bare={}, bucket=WITH_BUCKET, listed={"listed": True})
def all_machines_lost(w, in_bucket=False, listed=False):
    """Under load, a token is revoked after a backup. Every machine is lost, with the operator's own, and the backup is restored (known-11).

    The bucket may be left, or the list that `token revoke` keeps. Without the bucket every token ends, and the new operator readmits the owners.
    The workers stay on. The control makes the backup after the revocation.
    """
    store, backup, saved = in_bucket and bucket.Bucket(), w.folder / "backup.tar", w.folder / "saved.revoked"
    token, number = new_token(w, "stolen", "--role", "operator")
    with beside(*busy(w)):
        w.submit("monday", [ocean(n, 2000, size=64) for n in range(5)]), w.take("monday", 90)
        if w.control:
            w.insist("token", "revoke", number)
        before, batches = listing(w, "monday"), set(w.batches)
        w.insist("backup", backup)
        if not w.control:
            w.insist("token", "revoke", number)
        time.sleep(10)
    own_list = next((w.folder / "state").rglob("*.revoked"))
    shutil.copy(own_list, saved)
    w.kill(*w.nodes, kind="lose-machine"), as_a_stranger(w)
    for node in w.nodes:
        lose_machine(node)
    if listed:
        own_list.parent.mkdir(parents=True, exist_ok=True), shutil.copy(saved, own_list)
    w.insist("restore", backup, "--replace", "--data", w.nodes[0].data, offline=True, patience=0)
    if not store:
        old_admin, w.client.token = w.client.token, (w.nodes[0].data / "operator.token").read_text().strip()
    w.record.add("restored"), w.start(*w.nodes), w.cluster.leader()
    if not store:
        w.expect("D55", "the first operator's token works, though nothing says that it was not revoked", not is_refused(w, old_admin), False)
        w.insist("owner", "readmit", "--all")
    w.expect("D55", "a revoked token works, after a restore", not is_refused(w, token), False)
    w.expect("D43", "the results from before the backup", lasting(listing(w, "monday")), lasting(before))
    w.expect("D43", "batches from before the backup that are gone",
             sorted(batches - {line["batch"] for line in w.insist("status", "--json")["lines"]}), [])
    for batch in w.batches:
        w.insist("submit", w.jobs.folder / f"{batch}.jsonl", "--batch", batch, "--json", batch=batch)
    w.finish(200)
    if store:
        expect_a_copy_of_each(w, store)


@trial(results={"how": "results"}, alarms={"how": "alarms"}, logs={"how": "logs"})
def forgotten(w, how):
    """A restore forgets results or alarms that the lab has seen, and others then make the log longer than it was (known-11, replica-8).

    Unlike `forgotten_alarm`, it has so few jobs that a sample will hardly find the colluders. With "logs", the program is an executable, and `logs` is asked too (checker4-2).
    The control restores a backup that has it all.
    """
    backup, out, lab = w.folder / "backup.tar", w.folder / "lab" / "after", w.jobs.folder
    pair = [w.worker(name, {"results": "", "alarms": SAME_LIE, "logs": f"lie:rate=1,seed={w.seed},step=60"}[how]) for name in ("bonnie", "clyde")]
    if how == "logs":
        w.jobs.add_program("plume")
    w.submit("mon", [long_plume(w) for _ in range(10)] if how == "logs" else [ocean(w.seed + n, 200_000) for n in range(4)])
    w.wait("mon", 120), w.insist("backup", backup)
    job, glimpses = "j0", {name: [name, "mon"] for name in {"results": [], "alarms": ["status"], "logs": ["status", "logs"]}[how]}
    if how == "results":
        w.submit("tue", [ocean(n, 1000) for n in range(4)]), w.take("tue", 60)
    else:
        staged("an output is wrong, with no alarm", wrong := [line["name"] for line in wrong_ones(w, "mon") if not line.get("alarm")])
        job = wrong[0]
        w.kill(*pair), w.call("audit", "mon", limit=200, batch="forgotten")
        staged("the audit brought an alarm", w.call("alarms", "--json")["lines"])
        for name, command in glimpses.items():
            w.insist(*command, *[job] * (name == "logs"), env={"XDG_STATE_HOME": str(w.folder / f"user-of-{name}")})
    if w.control:
        w.insist("backup", backup)
    w.wipe(*w.nodes), w.insist("restore", backup, "--replace", "--data", w.nodes[0].data, offline=True, patience=0)
    w.record.add("restored"), w.start(*w.nodes), w.cluster.leader()
    commands = [["wait", "mon"], ["report", "mon", "--json"], ["results", "mon"], ["results", "mon", "--out", out], ["job", "mon", job, "--out", out],
                ["receipt", "mon"], ["receipt", "mon", job], ["alarms"], ["checkpoint"], ["submit", lab / "mon.jsonl", "--batch", "mon", "--wait"],
                ["submit", lab / "mon.jsonl", "--batch", "mon", "--out", out], *[["logs", "mon", job]] * (how == "logs")]
    python = "import twinstep\ntry: twinstep.Client().wait('mon', progress=False)\nexcept twinstep.Rewritten: print('rewritten')\nexcept twinstep.Error: pass"

    def ask(when, warned):
        for command in commands:
            reply = w.call(*command, batch="mon")
            if warned:
                w.expect("D69", f"{when}, the status of `{command[0]}`, and whether it warns", [reply["status"], "rewritten" in reply["stderr"]], [1, True])
            else:
                w.expect("D69", f"{when}, `{command[0]}` warns", "rewritten" in reply["stderr"], False)
        said = subprocess.run([sys.executable, "-B", "-c", python], capture_output=True, text=True, timeout=90,
                              env={**w.client.env, "TWINSTEP_TOKEN": w.client.token, "PYTHONPATH": str(PROJECT / "python")})
        w.expect("D69", f"{when}, Python's wait", said.stdout + said.stderr[-300:] * bool(said.returncode), "rewritten\n" * warned)
        if warned:
            w.expect("D69", f"{when}, the outputs that were saved", [path.name for path in out.glob("[!.]*")] + ["a file"] * out.is_file(), [])
        subprocess.run(["rm", "-rf", out])

    for name in glimpses:
        w.call("results", "mon", "--out", out, env={"XDG_STATE_HOME": str(w.folder / f"user-of-{name}")}, batch="mon")
        w.expect("D69", f"a user who saw the alarm only through `{name}` has the output saved", (out / job).exists(), False)
        subprocess.run(["rm", "-rf", out])
    ask("after the restore", not w.control)
    w.worker("ada"), w.worker("bob")
    other = {"XDG_STATE_HOME": str(w.folder / "another-user")}
    w.insist("submit", w.jobs.write_batch("other", [ocean(n, 100) for n in range(60)]), "--batch", "other", "--wait", env=other, batch="other")
    leader = w.cluster.leader()
    w.wipe(leader), w.start(leader)
    ask("once the log is longer", not w.control)
    w.insist("checkpoint", "--accept")
    ask("after `checkpoint --accept`", False)
    w.record.add("finished")


# Honest owners, and results that are right.

@trial()
def hidden_draw(w):
    """One lab's executable crashes or not, as a hidden rdrand says, while another lab works (break-steps-4). The control has no draw."""
    ice = {"TWINSTEP_TOKEN": new_token(w, "ivar", "--role", "submitter", "--lab", "ice")[0]}
    for name in ("ada", "bob", "cy", "di"):
        w.worker(name)
    w.insist("program", "add", "dice", "--function", "advance", "--", build(w, "dice", *["-DCONTROL"] * w.control), 0, env=ice, patience=0)
    path = w.jobs.folder / "dice.jsonl"
    path.write_text("".join(json.dumps({"name": f"j{n}", "program": "dice", "args": [str(n)]}) + "\n" for n in range(1, 61)))
    w.insist("submit", path, "--batch", "dice", env=ice, batch="ice:dice")
    with beside(lambda stop: watch(w, stop)):
        for n in range(12):
            w.submit(f"ocean:b{n}", [ocean(10 * n + k, 20_000) for k in range(3)]), time.sleep(3)
    suspended = barred(w)
    w.expect("D55", "honest workers that one lab's token has barred in every lab", suspended, [])
    w.expect("B3", "fault verdicts", [line for line in w.insist("verdicts", "--json")["lines"] if line["kind"] != "drift"], [])
    w.call("cancel", "dice", env=ice, batch="ice:dice")
    w.call("wait", "dice", env=ice, batch="ice:dice", limit=30)
    for name in barred(w):
        w.insist("workers", "reinstate", "--owner", name)
    w.finish()


@trial(on_request=True)
def hidden_state(w):
    """A step function keeps a value outside its state, in long jobs (break-ledger3-3). It needs clang for WebAssembly. The control keeps none."""
    module = w.jobs.folder / "forgetful.wasm"
    subprocess.run(["clang", "--target=wasm32-wasi", "-mexec-model=reactor", "-O2", "-o", module, MODELS / "known" / "forgetful.c"], check=True)
    for name in ("ada", "bob", "cy"):
        w.worker(name, declared=2, slots=2)
    w.insist("program", "add", "forgetful", module, patience=0)
    path = w.jobs.folder / "mon.jsonl"
    path.write_text("".join(json.dumps({"name": f"j{n}", "program": "forgetful", "steps": 200_000, "input": f"{'p' if w.control else 's'}{n}"}) + "\n"
                            for n in range(300)))
    w.insist("submit", path, "--batch", "mon", batch="mon"), w.wait("mon", 400)
    lines = listing(w, "mon")
    w.expect("B4", "jobs that were given up after lost attempts, beside honest workers", sum("no result after" in line.get("reason", "") for line in lines), 0)
    w.expect("B4", "jobs that ended within 400 s", len(lines), 300)
    w.read("workers"), w.read("verdicts"), w.record.add("finished")


# With 149 steps, these drift in neither the first nor the last stretch, and still end otherwise.
LATE_DRIFTS = [11, 47, 131, 200, 323, 585, 734, 849, 871]


@trial(**{how: {"how": how} for how in ("alike", "audited", "flipped", "replayed")})
def mid_run_drift(w, how):
    """Two honest machines add in the same other order, which shows only in mid-run (known-19).

    Then the batch is audited, or one of them flips a bit while its owner has a sound machine too (known-20).
    With "replayed", the batch has `--trusted-share 1`. In the control, only one of them drifts.
    """
    drift = "reorder:rate=0.5,seed=2"  # it must not show in the test of admission
    ada, _ = w.worker("ada", drift, declared=2), w.worker("bob", "" if w.control else drift)
    if w.control:
        w.worker("di")
    seeds = [47, 323] if how == "flipped" else LATE_DRIFTS  # few, so that a sample will hardly see the drift first
    w.submit("mon", [ocean(seed, 149) for seed in seeds], *["--trusted-share", 1] * (how == "replayed")), w.take("mon", 90)
    staged("a machine has drifted", "reorder" in (w.folder / "ada.confessions").read_text() or w.control)
    if how == "audited":
        w.call("audit", "mon", limit=120, batch="mon")
    if how == "flipped":
        staged("a wrong output was accepted, and no drift seen", w.control or wrong_ones(w, "mon") and not w.status("mon")["recalls"] + len(w.read("verdicts")))
        w.kill(*w.cluster.workers[1:]), turn(w, ada, "flip:rate=1,seed=1,step=10000")
        w.submit("tue", [ocean(0, 20_000)])
        until("it has committed", lambda: w.attempts("tue", "j0", ada, "committed"))
        shutil.copy(w.owner("ada"), w.folder / "ada-2.token"), w.worker("ada-2"), w.online()
    w.worker("cy", declared=4), w.worker("eve", declared=4), w.online()
    w.finish()
    w.expect("B11", "machines that never had a fault, and are barred", barred(w, *["ada"] * (how == "flipped")), [])
    if how in ("audited", "flipped"):
        w.expect("D9", "wrong outputs with no alarm", [line["name"] for line in wrong_ones(w, "mon") if not line.get("alarm")], [])


# With 15 steps, these drift in none of the stretches that a delivery re-runs, and still end otherwise. About one job in 60,000 does.
UNSEEN_DRIFTS = [ocean(7424, 15, size=2), ocean(21204, 15, size=3)]


@trial(**{how: {"how": how} for how in ("alike", "audited", "flipped", "flipped_inside", "replayed")})
def unseen_drift(w, how):
    """As `mid_run_drift`, whose jobs a delivery now refuses, but with jobs that it still takes (known-19).

    With "flipped", the bit flips in the last state of a stretch (known-20). With "flipped_inside" it flips one step before, which must
    get nobody else barred. In the control, only one machine drifts.
    """
    flips = how.startswith("flipped")
    jobs = [dict(job) for job in (UNSEEN_DRIFTS[:1] if flips else UNSEEN_DRIFTS * 2)]  # few, so that a sample will hardly see the drift first
    ada, bob = w.worker("ada", declared=2), w.worker("bob")
    w.online(), w.submit("sun", [ocean(0, 15)]), w.take("sun", 90)  # a steady drift would show in the test of admission
    w.kill(bob), turn(w, ada, "reorder"), w.submit("mon", jobs, *["--trusted-share", 1] * (how == "replayed"))
    until("it has committed", lambda: any(w.attempts("mon", job["name"], ada, "committed") for job in jobs))
    if w.control:
        w.start(bob), w.worker("di")
    else:
        turn(w, bob, "reorder")
    w.take("mon", 90)
    staged("a machine has drifted", "reorder" in (w.folder / "ada.confessions").read_text())
    if how == "audited":
        staged("a wrong output was accepted", w.control or wrong_ones(w, "mon"))
        w.call("audit", "mon", limit=120, batch="mon")
    if flips:
        staged("a wrong output was accepted, and no drift seen", w.control or wrong_ones(w, "mon") and not w.status("mon")["recalls"] + len(w.read("verdicts")))
        last = 10_075  # of a stretch, in a run of 20,000 steps
        w.kill(*w.cluster.workers[1:]), turn(w, ada, f"flip:rate=1,seed=1,step={last - (how == 'flipped_inside')}")
        w.submit("tue", [ocean(0, 20_000)])
        until("it has committed", lambda: w.attempts("tue", "j0", ada, "committed"))
        shutil.copy(w.owner("ada"), w.folder / "ada-2.token"), w.worker("ada-2"), w.online()
    w.worker("cy", declared=4), w.worker("eve", declared=4), w.online()
    w.finish()
    w.expect("B11", "machines that never had a fault, and are barred", barred(w, *["ada"] * flips), [])
    if how == "audited" or flips:
        w.expect("D9", "wrong outputs with no alarm", [line["name"] for line in wrong_ones(w, "mon") if not line.get("alarm")], [])
    if how == "audited":
        drifted = {line["job"] for line in w.insist("verdicts", "--json")["lines"] if line["kind"] == "drift"}
        w.expect("D13", "wrong outputs with no verdict of drift", [line["name"] for line in wrong_ones(w, "mon") if line["name"] not in drifted], [])


@trial()
def lone_drifter(w):
    """One honest machine drifts in mid-run, after a day of right results (protocol-6). In the control it does not."""
    ada = w.worker("ada", slots=2, declared=2)
    w.worker("bob"), w.worker("cy"), w.worker("di"), w.online()
    w.submit("mon", [ocean(n, 2000) for n in range(300)]), w.take("mon", 120)
    if not w.control:
        turn(w, ada, "reorder:rate=0.5,seed=2"), w.online()
    for n in range(5):
        w.submit(f"b{n}", [ocean(seed, 149) for seed in LATE_DRIFTS]), w.wait(f"b{n}", 120)
    staged("a drift was found", w.control or w.read("verdicts"))
    w.finish()
    report = w.insist("report", "mon", "--json", batch="mon")["lines"][0]
    w.expect("B11", "honest machines that are barred", barred(w), [])
    w.expect("B11", f"with {w.status('mon')['recalls']} recalls, the trusted replays of 300 right results are under a tenth", report["on_trusted_replay"] < 30, True)
    w.expect("B11", "the report on those results", report["answer"], "yes")


@trial()
def undeclared_sizes(w):
    """Six colluders have one slot each, and three slower honest owners 18 each. No owner can be added without its size."""
    w.expect("D3", "the exit status of `owner add` with no size", w.call("owner", "add", "unsized")["status"], 2)
    honest = [w.worker(f"honest-{n}", "slow:factor=30", declared=18, slots=18) for n in range(3)]
    small = [w.worker(f"small-{n}") for n in range(6)]
    names = {worker.name for worker in small}
    w.online()
    for n in range(250):
        w.submit(f"b{n}", [ocean(10 * n + k, 10_000) for k in range(4)]), w.wait(f"b{n}", 120)
    stories = [w.insist("job", batch, job["name"], "--json")["lines"][0]["attempts"] for batch, jobs in w.batches.items() for job in jobs]
    draws = [runs[1]["owner"] in names for runs in stories if len(runs) > 1 and runs[0]["owner"] in names]
    staged("the small owners started 400 jobs", len(draws) >= 400)
    share = 6 / 60
    w.expect("D3", f"they won {sum(draws)} of {len(draws)} draws, which is within the bound for their weight", sum(draws) <= 2 * share * len(draws), True)
    for worker in small:
        turn(w, worker, "lie:rate=1,seed=1,step=5000")
    w.online()
    for n in range(10):
        w.submit(f"night{n}", [ocean(10_000 + n, 10_000)]), w.wait(f"night{n}", 120)
    w.finish()
    w.expect("B7", "nights with a wrong output that has no alarm",
             [n for n in range(10) if any(not line.get("alarm") for line in wrong_ones(w, f"night{n}"))], [])
    staged("the honest owners were there", not barred(w, *names) and all(worker.child for worker in honest))


def long_plume(w):
    return {**sound_plume(w), "steps": 60, "args": [str(w.rng.getrandbits(30)), "120"]}


@trial()
def false_alarm(w):
    """Two colluders flip an early bit, which often fades. Other cheats, who flip a later one, make the recalls (known-34).

    In the control, those others are honest. It still breaks B6, since lies that are found after acceptance get no verdict (checker-1).
    """
    w.jobs.add_program("plume")
    bonnie, clyde = [w.worker(name, f"lie:rate=1,seed={w.seed},step=10") for name in ("bonnie", "clyde")]
    w.submit("mon", [long_plume(w) for _ in range(16)]), w.wait("mon", 120)
    staged("no sample caught the colluders", not w.status("mon")["recalls"])
    staged("some outputs are right", len(wrong_ones(w, "mon")) < 12)
    w.kill(clyde), w.submit("tue", [long_plume(w)])
    until("Bonnie has committed", lambda: w.attempts("tue", "j0", bonnie, "committed"))
    for n in range(4):
        w.worker(f"buck-{n}", "" if w.control else f"lie:rate=1,seed={w.seed + 1},step=60", declared=4, slots=2)
    until("the recalls have begun", lambda: w.status("mon").get("recalls"), 90)
    w.wait("mon", 90)
    w.worker("ada"), w.worker("bob"), w.worker("cy")
    w.finish(200)


@trial()
def false_length(w):
    """Two colluders are the whole fleet, and go on past the program's exit (known-37). In the control they are honest."""
    w.insist("program", "add", "beacon", "--memory-mib", 16, "--disk-mib", 4, "--", w.jobs.folder / "beacon", 1, 3)
    honest = [w.worker("ada"), w.worker("bob")]
    w.submit("mon", [{"program": "beacon", "args": [str(n), "3"], "steps": 2000} for n in range(4)]), w.take("mon", 90)
    for worker in honest:
        w.insist("owner", "add", worker.name, "--slots", 0), w.kill(worker)
    for name in ("bonnie", "clyde"):
        w.worker(name, "" if w.control else f"endless:rate=1,seed={w.seed}")
    w.submit("tue", [{"program": "beacon", "args": [str(n), "3"], "steps": 2000} for n in range(4)]), w.take("tue", 90)
    pay = {line["owner"]: line["net_units"] for line in w.insist("accounts", "--json")["lines"]}
    w.expect("D54", f"of {pay}, those who get more for the same jobs than an honest owner", [name for name in pay if pay[name] > pay["ada"]], [])
    w.record.add("finished")


@trial(on_request=True)
def long_away(w):
    """As `culprit_away`, but for 17 minutes (known-27). The control is back after 13."""
    ram = w.worker("bad-ram", "flip:rate=1,seed=1,step=100000")
    w.submit("night", [ocean(w.seed, 200_000)])
    until("it has committed", lambda: w.attempts("night", "j0", ram, "committed"))
    w.kill(ram), w.worker("ada"), w.worker("bob")
    time.sleep(60 * (13 if w.control else 17))
    w.start(ram), time.sleep(20)
    w.finish(60, 30)
    w.expect("D11", "the steps of its verdicts", [line["step"] for line in w.insist("verdicts", "--json")["lines"]], [100_000])


@trial()
def honest_side_lost(w):
    """A faulty machine is a little late, and its job is accepted. Both holders of the true root then lose their disks (checker5-1).

    One of them is the node that replayed the job. In the control, that keeps its disk.
    """
    ram = w.worker("bad-ram", "flip:rate=1,seed=1,step=100000")
    w.submit("night", [ocean(w.seed, 200_000)])
    until("it has committed", lambda: w.attempts("night", "j0", ram, "committed"))
    w.pause(ram)
    ada = w.worker("ada")
    until("a dispute", lambda: w.status("night").get("open_disputes"))
    w.worker("bob"), until("the job is accepted", lambda: w.results("night"), 90)
    replayers = [node for node in w.nodes if w.attempts("night", "j0", node, "committed")]
    staged("one node replayed the job", len(replayers) == 1)
    victims = [ada] + replayers * (not w.control)
    w.wipe(*victims), w.start(*victims), w.resume(ram), w.worker("cy")
    until("", lambda: w.read("verdicts"), 120, needed=False)
    w.finish(60, 30)
    w.expect("D11", "the steps of its verdicts", [line["step"] for line in w.insist("verdicts", "--json")["lines"]], [100_000])


# The lab's files.

@trial()
def lost_directory(w):
    """Every copy of an input that is a directory is lost, and the lab submits a copy with other times (clients-15). The control keeps the times."""
    w.jobs.add_program("plume")
    tables, job = w.jobs.folder / "tables", sound_plume(w)
    tables.mkdir()
    for n in range(2):
        (tables / f"{n}.bin").write_bytes(w.rng.randbytes(500_000))
    path = w.jobs.write_batch("night", [job])
    path.write_text(json.dumps({**job, "files": [*job["files"], "tables"]}) + "\n")
    w.insist("submit", path, "--batch", "night", "--json", batch="night")
    w.batches["night"] = [job]
    w.note("lose-input", w.nodes)
    for node in w.nodes:
        for blob in until("the node has it", lambda: [p for p in node.data.glob("blobs/??/*") if 10**6 <= p.stat().st_size < 11 * 10**5]):
            blob.unlink()
    w.worker("ada"), w.worker("bob")
    staged("wait reported the loss", w.wait("night", 90)["status"] == 3)
    for file in [] if w.control else tables.iterdir():
        os.utime(file, (time.time() - 3600,) * 2)
    reply = w.call("submit", path, "--batch", "night", "--json", batch="night")
    w.expect("D34", f"submitting again frees the job ({reply['stderr'].strip()[-120:]})", bool(until("", lambda: w.results("night"), 40, needed=False)), True)
    w.finish() if w.results("night") else w.record.add("finished")


@trial(copied={"how": "copied"}, many={"how": "many"}, home={"how": "home"})
def unlike_home(w, how):
    """Only the second member of a script reads a variable, or looks in its home (jail-4, break-jail3-3, break-jail-2). The control gives `--env`."""
    here, home = w.jobs.folder / "here", w.jobs.folder / "home"
    here.mkdir(), home.mkdir(), (home / "wind").write_text("50")
    reads = {"copied": 'dict(os.environ).get("DNIWZQ"[::-1], 0)', "many": 'os.environ.get("DNIWZQ"[::-1], 0)',
             "home": 'os.path.exists(os.path.realpath(os.path.expanduser(chr(126))) + "/wind")'}[how]
    (here / "model").write_text(f'#!/usr/bin/python3\nimport os, sys\nprint("wind", {reads} if sys.argv[1] == "2" else 0)\n')
    (here / "model").chmod(0o755)
    env = {**{f"EBROOTPACKAGE{n}": "/opt" for n in range(300 * (how == "many"))}, "HOME": str(home), "QZWIND": "50"}
    native = subprocess.run(["./model", "2"], cwd=here, env=env, capture_output=True, text=True, check=True).stdout
    w.worker("ada"), w.worker("bob")
    out = w.jobs.folder / "runs"
    cure = ["--env", "HOME" if how == "home" else "QZWIND", *["--clean-env"] * (how == "copied")]
    reply = w.call("exec", *cure * w.control, "--out", out, "--", "./model", "{1..2}", env=env, cwd=here, limit=200)
    staged("exec ended, and ran the control", reply["status"] == 0 or reply["status"] and not w.control)
    if reply["status"] == 0:
        w.expect("D31", "what the second member printed", (out / "2" / "stdout").read_text(), native)
    w.record.add("finished")
