"""Disputes whose state comes in parts, retakes and small evidence. Also batches that overtake, and labs' shares."""
import random
import time
from collections import Counter
from pathlib import Path
from threading import Event

from cluster import Process
from lost import Line, expect_clean, kill_leader
from operations import new_token
from pressures import add, all_attempts, job, large_files, spoil
from thrift import count_bytes, shape
from world import World, beside, long_faults, ocean, pardon, staged, trial, until, watch


def basin(w: World, steps: int = 60) -> Line:
    return {**job(w, "basin", steps), "steps": steps}


def faults(w: World) -> list[Line]:
    return [line for line in w.insist("verdicts", "--json")["lines"] if line["kind"] != "drift"]


def restart(w: World, victims: list[Process], wiped: bool) -> None:
    w.wipe(*victims) if wiped else w.kill(*victims)
    w.start(*victims)


def finish_with_every_form(w: World, seconds: int, disputes: int, keeper: str = "ada") -> dict[tuple[str, str], int]:
    """Verifies each verdict's evidence in every form that the cluster gives, and returns the sizes by verdict and form.

    The keeper is a worker that has never lost its disk, and so has the program.
    """
    w.finish(seconds, disputes)
    pin, path, sizes = w.insist("checkpoint", "--json")["lines"][0]["ca"], w.jobs.folder / "form.evidence", {}
    for verdict in faults(w):
        for form in ("", "state", "inputs", "nothing") if verdict["kind"] == "wrong-step" else ("",):
            reply = w.call("evidence", verdict["id"], *["--carry", form] * bool(form), save=path)
            if reply["status"] != 0:
                w.expect("D238", f"a form that was refused: {reply['stderr'][-200:]}", form, "inputs", "nothing")
                continue
            sizes[verdict["id"], form] = path.stat().st_size
            data = ["--worker-data", w.folder / "disks" / keeper / "data"] * (form == "nothing")
            w.call("verify", path, "--ca", pin, "--json", *data, offline=True, proof="evidence", verdict=verdict, limit=300)
        if verdict["kind"] == "retake":
            w.expect("D237", f"the evidence of a retake, {path.stat().st_size} bytes, is under 20 kB", path.stat().st_size < 20_000, True)
    w.record.add("evidence-sizes", sizes=[[*key, size] for key, size in sizes.items()])
    return sizes


@trial(on_request=True, tide={"model": "tide"}, basin={"model": "basin"})
def storm_of_parts(w: World, model: str) -> None:
    """Liars, flippers and mute cheats in states of 4 MB, on links so thin that faults of nodes and workers fall amid the parts."""
    add(w, "tide", [], 1, 4, 100) if model == "tide" else w.jobs.add_program("basin")
    w.worker("ada")
    for n in range(3):
        w.worker(f"honest-{n}", drop=0.05 * (n % 2))
    for n, kind in enumerate(["lie:rate=0.8", "lie:rate=0.8", "flip:rate=0.8", "mute:rate=0.4"]):
        w.worker(f"cheat-{n}", f"{kind},seed={w.seed * 10 + n}")
    w.online()
    shape(w.cluster.workers, "src", 500)
    w.cluster.workers, spared = w.cluster.workers[1:], w.cluster.workers[0]  # its cache serves `verify --worker-data`
    try:
        with beside(lambda stop: pardon(w, stop), lambda stop: watch(w, stop), *long_faults(w)):
            for n in range(5):
                w.submit(f"b{n}", [job(w, "tide", 4, w.rng.choice([20, 100, 100, 200])) if model == "tide" else basin(w) for _ in range(8)])
                w.take(f"b{n}", 35)
    finally:
        w.cluster.workers.append(spared)
    finish_with_every_form(w, 400, 200)
    staged("a liar was convicted of a wrong step", any(line["kind"] == "wrong-step" for line in faults(w)))


BLOWS = {"of_workers": ["calm", "kill honest", "wipe liar", "kill both", "pause honest", "wipe honest", "cut liar", "wipe both"],
         "of_nodes": ["kill nodes", "rot parts", "delete parts", "wipe leader", "pause leader", "cut leader", "delete parts, wipe liar"]}


@trial(on_request=True, **{name: {"blows": blows} for name, blows in BLOWS.items()})
def amid_parts(w: World, blows: list[str]) -> None:
    """Both sides are on thin links. Each fault comes when they have sent over half a state between them. A third party then ends the job."""
    def parts() -> set[Path]:
        return {path for node in w.nodes for path in large_files(node.data / "blobs", 200_000) if len(path.name) == 64}

    def join() -> None:
        w.insist("owner", "add", "bob", "--slots", 1), w.start(bob)

    w.jobs.add_program("basin")
    ada, liar = w.worker("ada"), w.worker("liar", f"lie:rate=1,seed={w.seed},step=30")
    bob = w.worker("bob")
    w.online()
    shape([ada, liar], "src", 250)
    sent = [count_bytes(f"ip saddr {worker.address}") for worker in (ada, liar)]
    for n, blow in enumerate(blows):
        w.kill(bob), w.insist("owner", "add", "bob", "--slots", 0)
        w.call("workers", "reinstate", "liar/liar"), w.call("workers", "reinstate", "--owner", "liar")
        w.online()
        old, before = parts(), [count() for count in sent]
        w.submit(batch := f"b{n}", [basin(w)])
        until(f"parts have arrived, before: {blow}", lambda: parts() - old and sum(count() for count in sent) > sum(before) + 3_000_000, 150)
        leader = w.cluster.leader()
        staged(f"there is no verdict yet, before: {blow}", not any(line["batch"] == batch for line in faults(w)))
        victims = {"honest": [ada], "liar": [liar], "both": [ada, liar], "nodes": w.nodes, "leader": [leader], "parts": []}
        for verb, whom in [each.split() for each in blow.split(", ") if each != "calm"]:
            if whom == "parts":
                for path in parts() - old:
                    spoil(w, path, verb)
            elif verb == "pause":
                w.pause(*victims[whom])
                time.sleep(12)
                w.resume(*victims[whom])
            elif verb == "cut":
                others = [node for node in w.nodes if node not in victims[whom]]
                w.cut(victims[whom], others)
                time.sleep(12)
                w.cut(victims[whom], others, "del")
            else:
                restart(w, victims[whom], verb == "wipe")
        if blow == "wipe both":  # only another party can be the witness
            join()
        named = until("", lambda: [line for line in w.read("verdicts") if line["batch"] == batch], 240, needed=False)
        took = [count() - start for count, start in zip(sent, before)]
        w.record.add("sent", blow=blow, honest=took[0], liar=took[1])
        w.expect("D235", f"the verdicts after: {blow}", [[line["worker"], line["step"]] for line in named], [["liar", 30]])
        if blow == "calm":
            w.expect("D234", f"each side sent less than a state: {took}", max(took) < 4 << 20, True)
        if not any(harm in earlier for earlier in blows[:n + 1] for harm in ("wipe honest", "wipe both")):
            w.expect("D235", f"suspicion of the honest side after: {blow}", [line["suspicion"] for line in w.insist("workers", "--json")["lines"] if line["name"] == "ada"], [0])
        if not bob.child:
            join()
        w.expect("D235", f"the status of `wait` after: {blow}", w.wait(batch, 240)["status"], 0)
    finish_with_every_form(w, 200, 120, keeper="bob")
    expect_clean(w, "D235", "ada", "bob")
    w.expect("D41", "the status of a backup", w.call("backup", w.jobs.folder / "last.tar")["status"], 0)


@trial(on_request=True)
def large_evidence(w: World) -> None:
    """A liar and a flipper in states of 16 MB. The nodes are killed and one is wiped before the evidence is fetched."""
    add(w, "tide", [], 1, 16, 30)
    w.worker("ada")
    flipper = w.worker("flipper", f"flip:rate=1,seed={w.seed},step=3")
    w.online()
    sent = count_bytes(f"ip saddr {flipper.address}")
    w.submit("flipped", [job(w, "tide", 16, 30)])
    until("a verdict", lambda: faults(w), 200)
    w.expect("D236", "the flipper's verdicts", [line["kind"] for line in faults(w)], ["retake"])
    w.expect("D236", f"the flipper sent {sent()} bytes, which is under 1 MB", sent() < 10**6, True)
    w.worker("liar", f"lie:rate=1,seed={w.seed},step=3")
    w.online()
    w.submit("lied", [job(w, "tide", 16, 30)])
    until("a second verdict", lambda: len(faults(w)) > 1, 200)
    w.worker("bob")
    w.wait("flipped", 200), w.wait("lied", 200)
    w.kill(*w.nodes), w.nodes[0].wipe(), w.start(*w.nodes)
    w.cluster.leader()
    sizes = finish_with_every_form(w, 200, 120)
    for line in faults(w):
        if line["kind"] == "wrong-step":
            size = {form: sizes.get((line["id"], form), 10**12) for form in ("", "state", "inputs", "nothing")}
            w.expect("D238", f"the forms are as small as is promised: {size}", size["nothing"] < 10**5 and size["inputs"] < 10**7 < size["state"] <= size[""] < 10**8, True)


@trial(on_request=True, calm={}, harmed={"harmed": True})
def overtaking(w: World, harmed: bool = False) -> None:
    """Long runs fill every slot, and small batches come beside them. A fault comes whenever a run is seen to be set aside."""
    def aside() -> list[Process]:
        names = {line["name"] for line in w.read("workers") if line.get("set_aside")}
        return [worker for worker in workers if worker.name in names]

    def harm(stop: Event) -> None:
        rng = random.Random(w.seed)
        for blow in rng.sample(["leader", "kill", "nodes", "pause", "wipe", "cut"], 6):
            while not (hit := aside()):
                if stop.wait(0.2):
                    return
            if blow == "leader":
                kill_leader(w)
            elif blow == "pause":
                w.pause(hit[0]), stop.wait(10), w.resume(hit[0])
            elif blow == "cut":
                w.cut(hit[:1], w.nodes), stop.wait(10), w.cut(hit[:1], w.nodes, "del")
            else:
                victims = w.nodes if blow == "nodes" else hit[:1]
                restart(w, victims, blow == "wipe")
                wiped.update(victim.name for victim in victims if blow == "wipe")
            stop.wait(3)

    def look(stop: Event) -> None:
        while not stop.wait(0.3):
            seen.update(worker.name for worker in aside())

    seen: set[str] = set()
    wiped: set[str] = set()
    w.jobs.add_program("basin")
    workers = [w.worker(name) for name in ("ada", "bob")]
    workers += [w.worker("cheat", f"lie:rate=0.5,seed={w.seed}")] if harmed else []
    w.online()
    w.submit("long", [basin(w, 12_000) for _ in range(3)], "--run-time", "40s")
    until("long runs fill the slots", lambda: sum(a["state"] == "running" for a in all_attempts(w)) >= len(workers), 90)
    time.sleep(6)
    with beside(look, lambda stop: pardon(w, stop), *[harm] * harmed):
        for n in range(8 if harmed else 2):
            running = {a["attempt"] for a in all_attempts(w) if a["state"] == "running"}
            w.submit(f"small{n}", [basin(w, 600) for _ in range(2)], *[["--run-time", "2s"], ["--priority", "2"]][n % 2])
            w.take(f"small{n}", 60)
            if not harmed and n == 0:
                still = {a["attempt"] for a in all_attempts(w) if a["state"] == "running"}
                w.expect("D231", "the small batch ended before the long runs that it met", [w.status("small0").get("accepted"), bool(running & still)], [2, True])
    staged("a run was set aside", seen)
    w.wait("long", 600)
    if not harmed:
        w.expect("D231", "attempts with no root, or of the referee", [a for a in all_attempts(w) if not a.get("root") or a["owner"] == "referee"], [])
        w.expect("D231", "suspects", [line["name"] for line in w.read("workers") if line["suspicion"]], [])
    expect_clean(w, "D231", "ada", "bob")
    finish_with_every_form(w, 300, 120, keeper=min({"ada", "bob"} - wiped))
    w.expect("D231", "workers that still have a run set aside", [worker.name for worker in aside()], [])


@trial(on_request=True)
def shares(w: World) -> None:
    """One lab has weight 3 and one batch. The other has weight 1, six batches and a high priority. Nodes are killed and wiped meanwhile."""
    def accepted() -> Counter[str]:
        counts: Counter[str] = Counter()
        for line in w.insist("status", "--json")["lines"]:
            counts[line["batch"].split(":")[0]] += line["accepted"]
        return counts

    def measure(when: str) -> None:
        before = accepted()
        until("160 more jobs are accepted", lambda: (accepted() - before).total() >= 160, 200)
        more = accepted() - before
        w.expect("D232", f"{when}, the lab with 3 of 4 parts got 65 to 85%: {dict(more)}", 0.65 <= more["sea"] / more.total() <= 0.85, True)

    tokens = {lab: {"TWINSTEP_TOKEN": new_token(w, lab, "--role", "submitter", "--lab", lab)[0]} for lab in ("sea", "ice")}
    w.insist("lab", "set", "sea", "--weight", 3)
    w.expect("D239", "the status of a lab's own `lab set`", w.call("lab", "set", "ice", "--weight", 9, env=tokens["ice"])["status"] != 0, True)
    for lab, name, size in [("sea", "all", 420), *[("ice", f"b{n}", 30) for n in range(6)]]:
        batch, jobs = f"{lab}:{name}", [ocean(w.rng.getrandbits(30), 15_000) for _ in range(size)]
        w.insist("submit", w.jobs.write_batch(batch, jobs), "--batch", name, "--priority", 9 * (lab == "ice"), env=tokens[lab], batch=batch)
        w.batches[batch] = jobs
    w.expect("D239", "the labs that a lab sees", [line["name"] for line in w.insist("lab", "--json", env=tokens["ice"])["lines"]], ["ice"])
    for n in range(4):
        w.worker(f"honest-{n}", "slow:factor=8")
    measure("at first")
    leader = w.cluster.leader()
    w.kill(*w.nodes), leader.wipe(), w.start(*w.nodes)
    w.cluster.leader()
    w.expect("D239", "the weights after a crash", {line["name"]: line["weight"] for line in w.insist("lab", "--json")["lines"] if line["name"]}, {"sea": 3, "ice": 1})
    measure("under a new leader")
    with beside(*long_faults(w)):
        w.wait("sea:all", 40)
    w.finish(300)
