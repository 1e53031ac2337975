"""The two kinds of restore: a rehearsal beside the live cluster, and a replacement that the old machines come back to."""
import json
import shutil
import subprocess
import time
from pathlib import Path

import bucket
from cluster import BUCKET_KEYS, Process
from known import WITH_BUCKET, build, copy, expect_a_copy_of_each, lasting, listing, lose_machine
from operations import as_a_stranger, is_refused, launch_node, new_token, readdress, serves
from record import Client, Event, Record
from world import World, beside, busy, long_faults, ocean, probe, staged, trial, until


class Aside(Record):
    """Writes to the same record, but the rules do not take these calls for the real cluster's."""

    def add(self, event: str, **fields: object) -> Event:
        return super().add(f"rehearsal-{event}", **fields)


def batches(client: Client) -> set[str]:
    return {line["batch"] for line in client.insist("status", "--json")["lines"]}


@trial(beside={**WITH_BUCKET}, in_its_place={"in_place": True, **WITH_BUCKET}, no_bucket={"in_place": True})
def rehearsal(w: World, in_bucket: bool = False, in_place: bool = False) -> None:
    """A backup is rehearsed by the same user while the real cluster works and fails. There, batches are dropped and tokens revoked.

    With `in_place`, the rehearsal has node 3's machine and address, and for a while no real node is running.
    """
    store, backup, third = bucket.Bucket() if in_bucket else None, w.folder / "backup.tar", w.nodes[2]
    reader, number = new_token(w, "reader", "--role", "reader")
    with beside(*busy(w)):
        w.submit("monday", [ocean(n, 500, size=128) for n in range(6)])
        w.take("monday", 90)
        w.insist("backup", backup)
        w.submit("tuesday", [ocean(n, 600, size=128) for n in range(6)])
        w.take("tuesday", 90)
        if in_place:
            w.kill(third)
        trial_node = Process("rehearsal", [], w.folder / "disks", w.folder, w.record, third.address, third.user)
        if in_place:
            trial_node.home = third.home  # and so the real node's place for notes
        data, keys = trial_node.home / "trial", trial_node.home / "trial-config"
        before = dict(store.objects) if store else {}
        w.insist("restore", backup, "--rehearse", "--data", data, "--config", w.folder / "keys" / "node-3.conf",
                 "--nodes", f"{third.address}:{7400 if in_place else 7500}", offline=True, patience=0, env=BUCKET_KEYS)
        trial_node.command = [str(w.client.binary), "coordinator", "--config", str(keys / "node-1.conf"), "--data", str(data)]
        trial_node.start()
        there = Client(w.client.binary, keys, w.folder, Aside(w.folder))
        w.expect("D77", "the rehearsal's results of the backup", lasting(there.insist("results", "monday", "--json")["lines"]), lasting(listing(w, "monday")))
        w.expect("D77", "the status of its `results --out`", there.call("results", "monday", "--out", w.jobs.folder / "rehearsed")["status"], 0)
        known = batches(there)
        there.call("token", "revoke", number)

        hands = []
        for name in ("stand-in", "understudy"):
            there.insist("owner", "add", name, "--slots", 50, save=w.folder / f"{name}.token")
            hands.append(w.cluster.launch(name, [w.client.binary, "worker", "--name", name, "--token-file", w.folder / f"{name}.token", "--slots", 1]))
        path = w.jobs.folder / "rehearsed.jsonl"
        path.write_text("".join(json.dumps({"name": f"j{n}", **ocean(n, 300, size=128)}) + "\n" for n in range(20)))
        with beside(*([] if in_place else long_faults(w)[:1]), lambda stop: None):
            w.expect("D77", "the status of a batch in the rehearsal", there.call("submit", path, "--batch", "rehearsed", "--wait", limit=200)["status"], 0)
            there.insist("drop", "monday")
            if store:
                store.objects.update({key: (blob, stored - 10 * 3600) for key, (blob, stored) in store.objects.copy().items()})
            trial_node.kill()
            trial_node.start()
            time.sleep(25)
        if in_place:
            w.kill(*w.nodes[:2])
            for token in (w.client.token, reader):
                w.expect("D76", "a real token is served while only the rehearsal runs",
                         w.call("status", "--timeout", "5s", env={"TWINSTEP_TOKEN": token})["status"] == 0, False)
            probe(w, "wednesday", 10)
            w.expect("D76", "a real write is confirmed while only the rehearsal runs", "wednesday" in w.batches, False)
        w.expect("D76", "real batches that have reached the rehearsal", sorted(batches(there) - known - {"rehearsed"}), [])
        w.expect("D76", "real workers that are online in the rehearsal", [line["name"] for line in there.insist("workers", "--json")["lines"]
                 if line["state"] in ("active", "limited") and line["name"] not in ("stand-in", "understudy")], [])
        trial_node.kill()
        if in_place:  # its workers and its user now meet the real node at that address
            w.start(*w.nodes)
        w.cluster.leader()
        w.expect("D76", "the rehearsal's token is served by the real cluster", there.call("status", "--timeout", "5s")["status"] == 0, False)
        time.sleep(12)  # the nodes look in the bucket
    w.kill(*hands)
    w.kill(*w.nodes)
    w.start(*w.nodes)
    w.cluster.leader()
    w.expect("D76", "the rehearsal's batch is in the real cluster", "rehearsed" in batches(w.client), False)
    w.expect("D76", "the status of a token that only the rehearsal revoked", w.call("status", env={"TWINSTEP_TOKEN": reader})["status"], 0)
    if store:
        w.expect("D76", "real blobs in the bucket that have changed, or have no copy left",
                 [key for key, (blob, _) in before.items() if len(key.split("/")[-1].split(".")[0]) == 64
                  and not any(other.split(".")[0] == key.split(".")[0] and now == blob for other, (now, _) in store.objects.copy().items())], [])
    w.finish()


def swap_machines(nodes: list[Process], away: str, back: str) -> None:
    for node in nodes:
        node.home.rename(node.home.with_suffix(away))
        node.home.with_suffix(back).rename(node.home)


def stranger(w: World, name: str, token: str) -> dict[str, str]:
    return {"XDG_STATE_HOME": str(w.folder / f"state-of-{name}"), "TWINSTEP_TOKEN": token}


def writes(w: World, batch: str, env: dict[str, str]) -> bool:
    """Whether a write is confirmed. The rules are not told of its batch."""
    path = w.jobs.folder / "one.jsonl"
    path.write_text(json.dumps({"name": "j0", **ocean(0, 10)}) + "\n")
    return bool(w.call("submit", path, "--batch", batch, "--timeout", "8s", env=env, batch=batch)["status"] == 0)


def replace(w: World, backup: Path, began: float, in_bucket: bool) -> None:
    config = ["--config", w.folder / "keys" / "node-3.conf"] * in_bucket
    w.insist("restore", backup, "--replace", "--data", w.nodes[2].data, *config, offline=True, patience=0, env=BUCKET_KEYS)
    w.record.add("restored", backup_began=began)


def carry_on(w: World) -> None:
    """Does what recovery.md tells the operator and the labs to do after a restore."""
    spare = (w.nodes[2].data / "operator.token").read_text().strip()
    w.cluster.leader()
    if w.call("checkpoint", "--accept")["status"] != 0:
        w.client.token = spare
        w.insist("checkpoint", "--accept")
        w.insist("owner", "readmit", "--all")
    for batch in list(w.batches):
        w.insist("submit", w.jobs.folder / f"{batch}.jsonl", "--batch", batch, "--json", batch=batch)


@trial(bare={}, bucket=WITH_BUCKET, running={"running": True}, running_bucket={"running": True, **WITH_BUCKET})
def old_majority(w: World, in_bucket: bool = False, running: bool = False) -> None:
    """Nodes 1 and 2 are taken for lost, and a backup replaces the cluster. It works for a while, and then those two machines are back.

    They start again at their addresses, in place of the new ones. Or they were only frozen, and the new ones have other addresses.
    They must stop, and the restored cluster must go on, with all that it has confirmed.
    """
    store, backup, old = in_bucket and bucket.Bucket(), w.folder / "backup.tar", w.nodes[:2]
    stolen, number = new_token(w, "stolen", "--role", "operator")
    load, old_token = busy(w), w.client.token
    with beside(*load):
        w.submit("monday", [ocean(n, 500, size=128) for n in range(6)])
        w.take("monday", 90)
        began = w.insist("backup", backup)["began"]
        w.insist("token", "revoke", number)
        time.sleep(8)
    w.kill(w.nodes[2], kind="wipe")
    w.nodes[2].wipe()
    if running:
        w.submit("forgotten", [ocean(0, 10)])
        w.pause(*old)
        moved = [f"127.0.1.{w.cluster.launched + n}" for n in (1, 2)]
        readdress(w, [moved[0], old[1].address, w.nodes[2].address])
        w.client.token = readdress(w, [*moved, w.nodes[2].address])
        w.nodes[:2] = [launch_node(w, f"node-{n}-new", n) for n in (1, 2)]
        w.kill(*w.nodes[:2])
        for node in w.nodes[:2]:
            lose_machine(node)
    else:
        w.kill(*old, kind="lose-machine")
        for node in old:
            node.home.with_suffix(".new").mkdir()
        swap_machines(old, ".old", ".new")
    replace(w, backup, began, in_bucket)
    w.start(*w.nodes)
    carry_on(w)
    w.expect("D55", "a revoked token works, after a restore", not is_refused(w, stolen), False)
    with beside(*load):
        w.submit("tuesday", [ocean(n, 600, size=128) for n in range(6)])
        w.take("tuesday", 120)
        time.sleep(8)
        for node in old:
            w.may_exit(node, 2)
        if running:
            for node in old:  # it is not started again, since its configuration is now the new machine's
                node.command = ["/bin/sleep", "1000"]
            w.resume(*old)
            time.sleep(15)
            w.expect("D78", "old nodes that still run", [node.name for node in old if node.child and node.child.args[1] != "1000" and node.child.poll() is None], [])
        else:
            w.kill(*old, kind="old-image")
            swap_machines(old, ".new", ".old")
            w.start(*old)
        strays = {f"stray-{n}" for n in range(3) if writes(w, f"stray-{n}", stranger(w, f"stranger-{n}", old_token))}
        if not running:
            w.kill(w.nodes[2])
            w.kill(*w.cluster.workers)
            w.kill(*old)
            w.start(*old)  # the old majority alone, once it has been told
            w.expect("D78", "the old majority confirms a write, after a restart", writes(w, "stray-3", stranger(w, "stranger-3", old_token)), False)
            w.kill(*old)
            swap_machines(old, ".old", ".new")
            w.start(*w.nodes)
            w.start(*w.cluster.workers)
        for node in old if not running else []:
            w.must_stay(node)
        w.cluster.leader()
        time.sleep(12)
    w.expect("D78", "writes that were confirmed to strangers, and are lost", sorted(strays - batches(w.client)), [])
    w.kill(*old if running else [], *w.nodes)
    w.start(*w.nodes)
    w.cluster.leader()
    w.expect("D55", "a revoked token works, at the end", not is_refused(w, stolen), False)
    w.finish()
    if store:
        expect_a_copy_of_each(w, store)


@trial(one={"nodes": 1}, three={}, empty={"empty": True})
def witnessed_images(w: World, empty: bool = False) -> None:
    """Every machine comes back as an old image, or empty, after a minute, with no bucket. But the workers have stayed on, and they have seen more."""
    token, number = new_token(w, "stolen", "--role", "reader")
    with beside(*busy(w)):
        time.sleep(6)
        w.pause(*w.nodes)
        time.sleep(0.5)
        for node in w.nodes:
            copy(node.home, node.home.with_suffix(".image"))
        w.resume(*w.nodes)
        w.cluster.leader()
        w.submit("tuesday", [ocean(n, 2000, size=64) for n in range(5)])
        w.take("tuesday", 90)
    w.insist("token", "revoke", number)
    w.kill(*w.nodes, kind="old-image")
    time.sleep(60)  # the workers now dial as seldom as they ever do
    for node in w.nodes:
        node.home.rename(node.home.with_suffix(".own"))
        node.home.mkdir() if empty else copy(node.home.with_suffix(".image"), node.home)
        w.may_exit(node, 2)
    as_a_stranger(w)
    w.start(*w.nodes)
    with beside(lambda _: probe(w, "wednesday", 20)):
        works = until("", lambda: any(serves(w, node, token) for node in w.nodes), 8, needed=False)
    w.expect("D79", "a token that was revoked after the image works", works, False)
    w.expect("D79", "a write is confirmed on the old state", "wednesday" in w.batches, False)
    if "wednesday" in w.batches:  # there are now two ledgers, and the operator would have to choose
        w.record.add("finished")
        return
    w.kill(*w.nodes)
    swap_machines(w.nodes, ".stopped", ".own")
    for node in w.nodes:
        w.must_stay(node)
    w.start(*w.nodes)
    w.cluster.leader()
    w.finish()


@trial()
def lapsed_tokens(w: World) -> None:
    """Every machine is lost after three revocations, so the restore must end every token. Nodes then fail, and owners are readmitted one by one."""
    backup = w.folder / "backup.tar"
    held = {role: new_token(w, role, "--role", role) for role in ("operator", "submitter", "reader")}
    thief, ada, bob = [w.worker(name) for name in ("thief", "ada", "bob")]
    w.online()
    w.submit("monday", [ocean(n, 1000) for n in range(6)])
    w.take("monday", 60)
    began = w.insist("backup", backup)["began"]
    w.may_exit(thief, 1)
    w.insist("token", "revoke", held["operator"][1])
    w.insist("token", "revoke", "--owner", "thief")
    w.record.add("revoked", name="thief")
    w.kill(*w.nodes, kind="lose-machine")
    as_a_stranger(w)
    for node in w.nodes:
        lose_machine(node)
    replace(w, backup, began, False)
    ended = [w.client.token, *[token for token, _ in held.values()]]
    w.client.token = (w.nodes[2].data / "operator.token").read_text().strip()
    w.start(*w.nodes)
    w.expect("D80", "an old token works while the restored nodes start",
             until("", lambda: any(serves(w, node, token) for node in w.nodes for token in ended), 8, needed=False), False)
    w.cluster.leader()
    w.submit("tuesday", [ocean(n, 2000) for n in range(20)])

    def workers_of_tuesday() -> list[str]:
        return sorted({run["worker"] for job in w.batches["tuesday"] for story in w.read("job", "tuesday", job["name"])
                       for run in story["attempts"] if run["owner"] != "referee"})

    for victims in (w.nodes, w.nodes[2:], [w.cluster.leader()]):
        w.kill(*victims) if victims is w.nodes else w.wipe(*victims)
        w.start(*victims)
        w.cluster.leader()
        w.expect("D80", "old tokens that are not refused", sum(not is_refused(w, token) for token in ended), 0)
    w.expect("D80", "workers that got a job before they were readmitted", workers_of_tuesday(), [])
    w.insist("owner", "readmit", "ada")
    until("", workers_of_tuesday, 40, needed=False)
    time.sleep(3)
    w.expect("D80", "workers that got a job once Ada was readmitted", workers_of_tuesday(), ["ada"])
    w.insist("token", "revoke", "--owner", "thief")
    w.insist("owner", "readmit", "--all")
    w.wait("tuesday", 120)
    w.expect("D80", "the revoked owner has worked after `readmit --all`", "thief" in workers_of_tuesday(), False)
    w.expect("D80", "old tokens that are not refused after `readmit --all`", sum(not is_refused(w, token) for token in ended), 0)

    w.kill(thief)
    w.wipe(*w.nodes)  # the same backup once more, now on machines that have notes
    replace(w, backup, began, False)
    spare = (w.nodes[2].data / "operator.token").read_text().strip()
    w.start(*w.nodes)
    working = [token for token in (w.client.token, spare) if not is_refused(w, token)]
    w.expect("D80", "the operator has a token after the second restore", bool(working), True)
    w.expect("D80", "old tokens that are not refused after the second restore", sum(not is_refused(w, token) for token in ended), 0)
    w.client.token = (working or [spare])[0]
    w.insist("checkpoint", "--accept", patience=20)
    w.call("owner", "readmit", "--all")
    w.start(thief)
    w.insist("submit", w.jobs.folder / "tuesday.jsonl", "--batch", "tuesday", "--json", batch="tuesday")
    w.finish()
    w.expect("D80", "the revoked owner has worked after the second restore", "thief" in workers_of_tuesday(), False)
    w.expect("D80", "workers that have exited", [worker.name for worker in (ada, bob) if worker.child.poll() is not None], [])


@trial(bare={}, bucket=WITH_BUCKET)
def taken_back(w: World, in_bucket: bool = False) -> None:
    """A restore is started, and the workers visit it, but it confirms nothing. The nodes then start on their own directories, which must serve."""
    store, backup = in_bucket and bucket.Bucket(), w.folder / "backup.tar"
    w.worker("ada")
    w.worker("bob")
    w.submit("monday", [ocean(n, 500, size=128) for n in range(6)])
    w.take("monday", 90)
    w.insist("backup", backup)
    w.submit("tuesday", [ocean(n, 600, size=128) for n in range(6)])
    w.take("tuesday", 90)
    w.kill(*w.nodes)
    for node in w.nodes:
        node.data.rename(node.home / "own")
    w.insist("restore", backup, "--replace", "--data", w.nodes[2].data, offline=True, patience=0)
    w.start(*w.nodes)
    w.cluster.leader()
    time.sleep(20)
    w.wipe(*w.nodes)
    for node in w.nodes:
        (node.home / "own").rename(node.data)
    w.start(*w.nodes)
    w.cluster.leader()
    w.submit("wednesday", [ocean(n, 700, size=128) for n in range(6)])
    time.sleep(12)
    w.finish()
    if store:
        expect_a_copy_of_each(w, store)


@trial(nodes=1, plain={"seconds": 0}, fast_clock={"seconds": 365 * 86400})
def two_ledgers(w: World, seconds: int) -> None:
    """One backup is restored on two machines that know nothing of each other, and each confirms a write. The first one's clock may be a year ahead.

    Each must stop for the other's milestone. `--lost` must then keep the second, and the first must stay stopped.
    """
    node, backup, usual = w.nodes[0], w.folder / "backup.tar", list(w.nodes[0].command)
    commands = {"first": [str(build(w, "ahead")), str(seconds)] * bool(seconds) + usual, "second": usual}
    w.insist("backup", backup)
    users: dict[str, dict[str, str]] = {}

    def run(machine: str, *flags: str) -> None:
        w.kill(node)
        time.sleep(1)  # the node ends a moment after `ahead` does
        node.home.unlink() if node.home.is_symlink() else shutil.rmtree(node.home)
        node.home.with_suffix(f".{machine}").mkdir(exist_ok=True)
        node.home.symlink_to(node.home.with_suffix(f".{machine}"))
        if machine not in users:
            w.insist("restore", backup, "--replace", "--data", node.data, offline=True, patience=0, env=stranger(w, "restorer", ""))
            users[machine] = stranger(w, machine, (node.data / "operator.token").read_text().strip())
        subprocess.run(["chown", "-R", str(node.user), node.home.resolve()], check=True)
        node.command = [*commands[machine], *flags]
        w.start(node)
        time.sleep(7)

    w.record.add("restored")
    w.may_exit(node, 2)
    for machine in commands:
        run(machine)
        staged(f"the {machine} confirms a write", writes(w, machine, users[machine]))
    w.call("status", "--timeout", "3s", env=stranger(w, "first", users["second"]["TWINSTEP_TOKEN"]))
    w.expect("D88", "the second confirms a write, once it has been shown the first", writes(w, "stopped", users["second"]), False)
    run("second", "--lost", "1")
    w.expect("D88", "the second confirms a write, after `--lost`", writes(w, "chosen", users["second"]), True)
    run("second")
    w.call("status", "--timeout", "3s", env=stranger(w, "first", users["second"]["TWINSTEP_TOKEN"]))
    w.expect("D88", "it still does, once it has been shown the first again", writes(w, "still", users["second"]), True)
    run("first")
    w.call("status", "--timeout", "3s", env=stranger(w, "second", users["first"]["TWINSTEP_TOKEN"]))
    w.expect("D88", "the first confirms a write, once it has been shown the second", writes(w, "given-up", stranger(w, "new", users["first"]["TWINSTEP_TOKEN"])), False)
    w.record.add("finished")
