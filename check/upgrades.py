"""An upgrade in mid-batch, from each release. RELEASES names a folder that has their binaries, as twinstep-COMMIT."""
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event
from typing import Any

import bucket
from cluster import BUCKET_KEYS, Process
from known import expect_a_copy_of_each, listing, wrong_ones
from operations import is_refused, new_token, serves
from record import Client
from world import NotStaged, World, beside, busy, continuing, long_faults, ocean, sound_plume, staged, trial, until

RELEASES = ("7d183a9", "f12b5150", "759394f8", "93e004dd", "810e1c4c")
UNAPPLIED = "entries to apply"


def stop_cleanly(w: World, processes: list[Process]) -> None:
    w.note("stop", processes)
    children = [process.child for process in processes if process.child]
    for process in processes:
        process.child = None  # so that it is not started again
    for child in children:
        child.send_signal(signal.SIGTERM)
    for child in children:
        child.wait(90)


def run_once(process: Process, binary: Path, seconds: float) -> tuple[int | None, str]:
    """Starts the process with that binary, and kills it after a while. Returns its own exit status, if it had one, and what it said."""
    child = subprocess.Popen([str(binary), *process.command[1:]], user=process.user, stderr=subprocess.PIPE, text=True,
                             env={"HOME": str(process.home), "TMPDIR": str(process.home), **BUCKET_KEYS})
    status: int | None
    try:
        said, status = child.communicate(timeout=seconds)[1], child.returncode
    except subprocess.TimeoutExpired:
        child.kill()
        said, status = child.communicate()[1], None
    process.record.add("ran-once", name=process.name, binary=binary.name, seconds=seconds, status=status, said=said[-1500:])
    return status, said


def convert_under_blows(w: World, new: Path) -> bool:
    """Starts the new version on every node, and kills each ever later, until they have run for 3 s. Returns whether all took their directories."""
    seconds = 0.05
    while seconds < 3:
        w.note("kill-in-upgrade", w.nodes)
        with ThreadPoolExecutor() as pool:
            ends = list(pool.map(run_once, w.nodes, [new] * len(w.nodes), [seconds * w.rng.uniform(0.8, 1.2) for _ in w.nodes]))
        if refusals := [[status, UNAPPLIED in said] for status, said in ends if status is not None]:
            w.expect("D72", "the status of each node that refused, and whether it has entries to apply", refusals, [[1, True]] * len(refusals))
            return False
        seconds *= 1.12
    return True


def start_with(w: World, binary: Path, processes: list[Process]) -> None:
    for process in processes:
        process.command[0] = str(binary)
    w.start(*processes)


def upgrade_nodes(w: World, old: Path, new: Path) -> None:
    """Does what upgrading.md says, also if a node has entries to apply. But the batches go on, since a refusal must be safe at any time."""
    for _ in range(6):
        if convert_under_blows(w, new):
            break
        start_with(w, old, w.nodes)
        w.cluster.leader()
        stop_cleanly(w, w.nodes)
    else:
        raise NotStaged("the nodes were never stopped without entries to apply")
    w.client.binary = new
    start_with(w, new, w.nodes)
    w.cluster.leader()


def restore_old_backup(w: World, new: Path, backup: Path, began: float) -> bool:
    """Returns whether the restore has ended every token."""
    w.wipe(*w.nodes)
    config = ["--config", w.folder / "keys" / "node-1.conf"]
    w.insist("restore", backup, "--replace", "--data", w.nodes[0].data, *config, offline=True, patience=0, env=BUCKET_KEYS)
    w.record.add("restored", backup_began=began)
    start_with(w, new, w.nodes)
    if ended := is_refused(w, w.client.token):
        w.client.token = (w.nodes[0].data / "operator.token").read_text().strip()
    w.cluster.leader()
    w.insist("checkpoint", "--accept")
    if ended:
        w.insist("owner", "readmit", "--all")
    for batch in list(w.batches):
        w.insist("submit", w.jobs.folder / f"{batch}.jsonl", "--batch", batch, "--json", batch=batch)
    return bool(ended)


def forgive(w: World) -> Callable[[Event], None]:
    """A sampled delivery can catch two colluders while they are the whole fleet. The operator then lets them go on."""
    def play(stop: Event) -> None:
        while not stop.wait(1):
            for line in w.read("workers"):
                if line["state"] != "active":
                    w.call("workers", "reinstate", "--owner", line["owner"])
                    w.call("workers", "reinstate", f"{line['owner']}/{line['name']}")
    return play


def expose(w: World, bonnie: Process) -> None:
    """Bonnie comes back, and lies where honest workers check her."""
    w.insist("owner", "add", "bonnie", "--slots", 4)
    w.start(bonnie)
    w.submit("bait", [sound_plume(w) for _ in range(40)], "--priority", 5)
    until("her results are recalled", lambda: w.status("first").get("open_recalls"), 120)


def save_proofs(w: World) -> list[tuple[Path, list[object], int]]:
    """Returns each receipt and piece of evidence that it saved, with the flags of `verify` and the status that the release gives."""
    folder, proofs = w.jobs.folder / "proofs", []
    pin = w.insist("checkpoint", "--json")["lines"][0]["ca"]
    w.insist("results", "sound", "--out", folder, batch="sound")
    wanted: list[tuple[list[object], list[object]]] = [(["receipt", "sound"], ["--output", folder])]
    wanted += [(["receipt", "sound", name], ["--output", folder / name]) for name in ("j0", "j1")]
    faults = [line["id"] for line in w.read("verdicts") if line["kind"] != "drift"]
    wanted += [(["evidence", number], []) for number in faults[:12]]
    for number, (command, flags) in enumerate(wanted):
        path = folder.with_name(f"proof-{number}.{command[0]}")
        w.insist(*command, save=path)
        flags = [*flags, "--ca", pin]
        proofs.append((path, flags, w.call("verify", path, *flags, offline=True)["status"]))
    return proofs


def check_proofs(w: World, release: str, proofs: list[tuple[Path, list[object], int]]) -> None:
    for path, flags, before in proofs:
        reply = w.call("verify", path, *flags, offline=True)
        handed_on = path.suffix == ".evidence" and reply["status"] == 1 and release[:7] in reply["stderr"]
        w.expect("D74", f"the status of `verify` for the release's {path.name}: {reply['stderr'][-200:]}", before if handed_on else reply["status"], before)


def suspicion(w: World) -> dict[str, int]:
    return {line["name"]: line["suspicion"] for line in w.insist("workers", "--json")["lines"] if line["name"].startswith("honest")}


def check_interrupted_jobs(w: World, stories: list[Any], upgraded_ms: float) -> None:
    """A job was interrupted if the release gave it to a worker, and fewer than two of those who vouched for it had a root by then."""
    def is_interrupted(story: Any) -> bool:
        earlier = [run for run in story["attempts"] if run["granted_ms"] < upgraded_ms and run["owner"] != "referee"]
        return bool(earlier) and len({run["owner"] for run in earlier if run.get("root")} & set(story["owners"])) < 2

    interrupted = [story for story in stories if story.get("outcome") == "accepted" and is_interrupted(story)]
    staged("the upgrade interrupted a job", interrupted)
    w.expect("D73", f"of {len(interrupted)} jobs that were interrupted, those with no trusted replay",
             [(story["batch"], story["name"]) for story in interrupted
              if not any(run["owner"] == "referee" and run.get("root") for run in story["attempts"])], [])
    w.expect("D73", "honest workers that are kept from a program", [line for line in w.read("workers") if line.get("reason") == "drift"], [])


def check_wrong_results(w: World) -> None:
    """Their liar is exposed. So none may pass for right, the right ones are confirmed, and `retry` must mend the batch."""
    wrong = {line["name"] for line in wrong_ones(w, "first")}
    alarmed = {line["name"] for line in listing(w, "first") if line.get("alarm")}
    w.expect("D75", "the status of `wait`, for a batch with wrong older results", w.wait("first", 120)["status"], 3)
    w.expect("D75", "the status of `wait`, for a batch that was built on them", w.wait("second", 120)["status"], 3)
    w.expect("D75", "the results that are blocked, beside the wrong ones with no alarm", w.status("first")["blocked_recalls"], len(wrong - alarmed))
    reply = w.call("retry", "first", "--wait", limit=240, batch="first-retry")
    w.expect("D75", f"the status of `retry`: {reply['stderr'][-200:]}", reply["status"], 0)
    events = map(json.loads, (w.folder / "record.jsonl").read_text().splitlines())
    truth = {(e["batch"], e["job"]): e["sha256"] for e in events if e["event"] == "truth"}
    for batch in ("first", "second"):
        again = {line["name"]: line.get("sha256") for line in w.read("results", f"{batch}-retry", batch=f"{batch}-retry")}
        w.expect("D75", f"wrong results of {batch} that `retry` has not put right",
                 [line["name"] for line in wrong_ones(w, batch) if again.get(line["name"]) != truth[batch, line["name"]]], [])


@trial(on_request=True, **{f"{release}_{how}": {"release": release, "how": how, "init_flags": ["--bucket", bucket.URL]}
                           for release in RELEASES for how in ("stopped", "killed", "one_killed", "restored", "exposed_later")})
def upgrade(w: World, release: str, how: str) -> None:
    """A release runs under load and faults, with wrong results, open disputes and open recalls. Then its nodes are stopped or killed.

    The new version is killed again and again while it converts their directories, or it is given the release's backup.
    With "exposed_later", the colluders are found only by the new version. At the end only the bucket has the blobs.
    """
    store, old, new, backup = bucket.Bucket(), Path(w.client.binary), Path(w.binary), w.folder / "backup.tar"
    (reader, _), (stolen, number) = [new_token(w, name, "--role", "reader") for name in ("reader", "stolen")]
    w.insist("token", "revoke", number)
    w.jobs.add_program("plume")
    bonnie, clyde = [w.worker(name, f"lie:rate=0.4,seed={w.seed + 3}") for name in ("bonnie", "clyde")]
    with beside(forgive(w)):
        w.submit("first", [sound_plume(w) for _ in range(40)] + [ocean(n, 60_000, size=8) for n in range(8)])
        w.wait("first", 200)
        parents = [line["name"] for line in listing(w, "first") if line["outcome"] == "accepted" and not line.get("alarm") and int(line["name"][1:]) < 40]
        w.submit("second", continuing(w, "first", parents))
        w.wait("second", 200)
    staged("wrong results were accepted, with no alarm", [line for line in wrong_ones(w, "first") if not line.get("alarm")])
    w.kill(bonnie, clyde)
    for name in ("bonnie", "clyde"):
        w.insist("owner", "add", name, "--slots", 0)

    ballast = w.jobs.folder / "ballast.jsonl"  # so that a conversion lasts long enough to be killed
    ballast.write_text("".join(json.dumps({"name": f"j{n}", **ocean(n, 10)}) + "\n" for n in range(20_000)))
    w.insist("submit", ballast, "--batch", "ballast", batch="ballast")
    w.insist("cancel", "ballast", batch="ballast")

    load = busy(w, added=True)
    fleet = w.cluster.workers[2:]
    with beside(*load):
        w.submit("sound", [sound_plume(w), ocean(1, 500, size=128)])
        w.take("sound", 120)
        with beside(long_faults(w)[0]):
            time.sleep(20)
        w.cluster.leader()
        proofs = save_proofs(w)
        w.submit("long", [ocean(n, 400_000) for n in range(6)])
        w.worker("sleeper", f"mute:rate=1,seed={w.seed + 7}", declared=4, slots=2)  # its disputes stay open
        w.submit("held", [ocean(w.seed + n, 100_000) if n % 2 else sound_plume(w) for n in range(12)])
        until("a dispute is open", lambda: any(line["open_disputes"] for line in w.read("status")), 90)
        if how != "exposed_later":
            expose(w, bonnie)
        until("disputes and recalls are open", lambda: (lines := w.read("status")) and any(line["open_disputes"] for line in lines)
              and (how == "exposed_later" or any(line["open_recalls"] for line in lines)), 40)
        for worker in w.cluster.workers:
            w.may_exit(worker, 1, "Nothing is held against this worker")
        if how == "restored":
            began = w.insist("backup", backup)["began"]
        else:
            killed = {"killed": 3, "one_killed": 1}.get(how, 0)
            w.kill(*w.nodes[:killed])
            stop_cleanly(w, w.nodes[killed:])
            upgrade_nodes(w, old, new)
            w.kill(w.nodes[0])
            w.expect("D72", "the status of the release, on a converted directory", run_once(w.nodes[0], old, 10)[0], 1)
            w.start(w.nodes[0])
    ended = False
    if how == "restored":
        w.client.binary = new
        ended = restore_old_backup(w, new, backup, began)
        w.expect("D80", "the restore has ended every token, as it must if the release kept no list", ended, release == "7d183a9")
    w.cluster.leader()
    upgraded_ms, before = time.time() * 1000, suspicion(w)
    time.sleep(8)  # the release's workers meet the new nodes
    w.expect("D73", "honest workers that have earned suspicion", [name for name, now in suspicion(w).items() if now > before[name]], [])
    w.kill(*w.cluster.workers)
    w.insist("owner", "add", "sleeper", "--slots", 0)
    for worker in w.cluster.workers:
        w.must_stay(worker)
    w.cluster.workers[:] = fleet  # no fault may start the others again
    bonnie.command[0] = str(new)
    start_with(w, new, fleet)
    with beside(*load, *long_faults(w)):
        expose(w, bonnie) if how == "exposed_later" else time.sleep(10)
        time.sleep(15)
    w.cluster.leader()
    w.expect("D71", "a token of the release works", until("", lambda: serves(w, w.nodes[0], reader), 20, needed=False), not ended)
    w.expect("D55", "a token that the release revoked is refused", is_refused(w, stolen), True)
    check_proofs(w, release, proofs)
    for batch in list(w.batches):
        w.wait(batch, 200)
    check_wrong_results(w)

    until("every node is ready", lambda: all(not line.get("note") for line in w.read("cluster", "status")), 30, needed=False)
    w.kill(*w.nodes, kind="lose-copies")
    for node in w.nodes:
        shutil.rmtree(node.data / "blobs")
    w.start(*w.nodes)
    w.cluster.leader()
    w.releases = [Client(old, w.folder / "keys", w.folder, w.record)]
    w.finish()
    expect_a_copy_of_each(w, store)
    calls = [e for e in map(json.loads, (w.folder / "record.jsonl").read_text().splitlines()) if e["event"] == "call"]
    check_interrupted_jobs(w, [line for e in calls if e["args"][0] == "job" for line in e["lines"]], upgraded_ms)
    w.expect("D71", "outputs that were lost", max(line["lost_outputs"] for e in calls if e["args"][0] == "status" for line in e["lines"]), 0)
    w.expect("D71", "commands that say that history was rewritten", [e["args"][0] for e in calls if "rewritten" in e["stderr"] and how != "restored"][:3], [])
    names = [line["name"] for line in w.read("workers", "--all")]
    w.expect("D71", "workers that have not kept their name and key", [worker.name for worker in fleet if names.count(worker.name) != 1], [])


@trial(on_request=True, **{release: {"release": release, "init_flags": ["--bucket", bucket.URL]} for release in RELEASES})
def there_and_back(w: World, release: str) -> None:
    """A release restores its cluster, and is upgraded. The operator goes back to it with the backup, as upgrading.md says, and then upgrades again."""
    store, old, new, backup = bucket.Bucket(), Path(w.client.binary), Path(w.binary), w.folder / "backup.tar"
    workers = [w.worker("ada"), w.worker("bob")]

    def work(batch: str) -> None:
        w.cluster.leader()
        w.insist("checkpoint", "--accept")
        for earlier in w.batches:
            w.insist("submit", w.jobs.folder / f"{earlier}.jsonl", "--batch", earlier, "--json", batch=earlier)
        w.submit(batch, [ocean(10 * len(w.batches) + n, 500, size=128) for n in range(4)])
        for earlier in w.batches:
            w.take(earlier, 90)
        time.sleep(12)  # the nodes write to the bucket, and read it

    def switch(binary: Path, restored: float = 0, once: Sequence[str] = ()) -> None:
        w.kill(*workers)
        time.sleep(3)
        stop_cleanly(w, w.nodes)
        w.client.binary = binary
        if restored:
            w.wipe(*w.nodes)
            w.insist("restore", backup, *["--replace"] * (release not in ("7d183a9", "f12b5150")), "--data", w.nodes[0].data, offline=True, patience=0)
            w.record.add("restored", backup_began=restored)
        for node in w.nodes:
            node.command += once
        start_with(w, binary, w.nodes + workers)
        for node in w.nodes:
            node.command = [arg for arg in node.command if arg not in once]

    work("monday")
    began = w.insist("backup", backup)["began"]
    work("tuesday")
    switch(old, began)
    work("wednesday")
    began = w.insist("backup", backup := w.folder / "before-upgrade.tar")["began"]
    switch(new)
    work("thursday")
    switch(old, began)
    work("friday")
    switch(new, once=["--lost=1,2,3"] * (release == "7d183a9"))  # that release does not tell the notes that it was restored
    work("saturday")
    w.finish()
    expect_a_copy_of_each(w, store)


def released(release: str, folder: Path) -> Path | None:
    """Copies that release's binary to where every user can run it."""
    source = Path(os.environ.get("RELEASES", "")) / f"twinstep-{release}"
    return Path(shutil.copy(source, folder)) if source.is_file() else None
