"""What a finding costs a worker and its owner: drift marks that fade, doubt in place of suspension, and recalls that show in `results`."""
import subprocess

from cluster import Process
from jobs import MODELS
from known import UNSEEN_DRIFTS, barred, listing, turn, wrong_ones
from world import SAME_LIE, World, beside, long_faults, ocean, sound_plume, staged, trial, until

HARDLY_EVER = "reorder:rate=0.000001"


def replays(w: World, batch: str) -> int:
    return int(w.insist("report", batch, "--json", batch=batch)["lines"][0]["on_trusted_replay"])


def only(w: World, *chosen: Process) -> None:
    """From now on those workers are the whole fleet."""
    for worker in w.cluster.workers:
        w.insist("owner", "add", worker.name, "--slots", int(worker in chosen))


def show_drift(w: World, drifter: Process, *checkers: Process) -> None:
    """It gets one verdict for a drift in a first stretch."""
    batch = f"shown-{drifter.name}"
    only(w, drifter)
    w.submit(batch, [ocean(w.seed, 20_000)])
    until("it has committed", lambda: w.attempts(batch, "j0", drifter, "committed"))
    only(w, *checkers)
    w.take(batch, 90)
    verdicts = until("it has a verdict", lambda: [line for line in w.read("verdicts") if line["batch"] == batch])
    staged(f"it drifted in the first stretch: {verdicts}", all(line["kind"] == "drift" and line["step"] < 64 for line in verdicts))


def fleet(w: World) -> list[Process]:
    """Four honest workers, each of which has passed its test of admission. A steady drift would show in that."""
    workers: list[Process] = [w.worker(name) for name in ("ada", "bob", "cy", "di")]
    w.online()
    w.submit("sun", [ocean(n, 2000) for n in range(24)])
    w.take("sun", 90)
    staged("each has vouched", all(line["vouched"] for line in w.read("workers")))
    return workers


@trial()
def fading_drift(w: World) -> None:
    """Two machines drift once each, in a first stretch. Then they are the whole fleet for two batches, while nodes fail."""
    ada, bob, cy, di = fleet(w)
    for drifter in (ada, bob):
        turn(w, drifter, "reorder")
        show_drift(w, drifter, cy, di)
        turn(w, drifter, HARDLY_EVER)
    only(w, ada, bob)
    with beside(long_faults(w)[0]):
        w.submit("mon", [ocean(n, 1000) for n in range(100)])
        w.wait("mon", 240)
    w.cluster.leader()
    w.submit("tue", [ocean(n, 1001) for n in range(100)])
    w.finish()
    w.expect("D81", f"the first batch had {replays(w, 'mon')} trusted replays, which is at least 16", replays(w, "mon") >= 16, True)
    w.expect("D81", f"the second had {replays(w, 'tue')}, which is under a tenth", replays(w, "tue") < 10, True)
    w.expect("B11", "honest machines that are barred", barred(w), [])


@trial(on_request=True)
def washed_drift(w: World) -> None:
    """Two steady drifters have a verdict each. They agree on 40 jobs of an executable, and 40 of a step function with no sums. Then both drift unseen.

    It needs clang for WebAssembly.
    """
    module, path = w.jobs.folder / "sumless.wasm", w.jobs.folder / "sumless.jsonl"
    subprocess.run(["clang", "--target=wasm32-wasi", "-mexec-model=reactor", "-O2", "-o", module, MODELS / "known" / "forgetful.c"], check=True)
    w.insist("program", "add", "sumless", module, patience=0)
    w.jobs.add_program("plume")
    ada, bob, cy, di = fleet(w)
    for drifter in (ada, bob):
        turn(w, drifter, "reorder")
        show_drift(w, drifter, cy, di)
    only(w, ada, bob)
    path.write_text("".join(f'{{"name": "j{n}", "program": "sumless", "steps": 100, "input": "p{n}"}}\n' for n in range(40)))
    w.insist("submit", path, "--batch", "sumless", "--wait", batch="sumless", limit=200)
    w.submit("plumes", [sound_plume(w) for _ in range(40)])
    w.take("plumes", 200)
    w.expect("D81", f"{replays(w, 'plumes')} of 40 jobs of an executable had a replay, which is under a quarter", replays(w, "plumes") < 10, True)
    w.submit("mon", [dict(job) for job in UNSEEN_DRIFTS])
    w.wait("mon", 30)
    only(w, cy, di)
    w.finish()
    w.expect("D81", "wrong outputs of machines that are known to drift steadily", wrong_ones(w, "mon"), [])


@trial(soon={"between": 0}, late={"between": 24})
def drift_looked_back(w: World, between: int) -> None:
    """Two machines share a wrong result. Then each is seen to drift, and the first has vouched for some right results before the second is."""
    ada, bob, cy, di = fleet(w)
    turn(w, ada, "reorder")
    turn(w, bob, "reorder")
    only(w, ada, bob)
    w.submit("mon", [dict(UNSEEN_DRIFTS[0])])
    w.take("mon", 90)
    staged("a wrong output was accepted, and no drift seen", wrong_ones(w, "mon") and not w.read("verdicts"))
    show_drift(w, ada, cy, di)
    turn(w, ada, HARDLY_EVER)
    if between:
        only(w, ada, cy)
        w.submit("between", [ocean(n, 1000) for n in range(between)])
        w.take("between", 90)
    show_drift(w, bob, cy, di)
    w.finish()
    w.expect("D82", "wrong outputs with no alarm, though both who vouched have since been seen to drift",
             [line["name"] for line in wrong_ones(w, "mon") if not line.get("alarm")], [])


@trial()
def doubted_colluders(w: World) -> None:
    """An audit finds two colluders' wrong results while they are away, so they get no verdict. They come back, and lie on, while nodes fail."""
    def reasons() -> list[str]:
        return sorted(line.get("reason", "") for line in w.insist("workers", "--json")["lines"] if line["name"] in ("bonnie", "clyde"))

    w.jobs.add_program("plume")
    pair = [w.worker(name, SAME_LIE) for name in ("bonnie", "clyde")]
    w.submit("mon", [ocean(w.seed + n, 200_000) for n in range(3)])
    w.wait("mon", 120)
    staged("an output is wrong, with no alarm", [line for line in wrong_ones(w, "mon") if not line.get("alarm")])
    w.kill(*pair)
    w.call("audit", "mon", limit=200, batch="mon")
    staged("an alarm, and no verdict", w.status("mon")["alarms"] and not w.read("verdicts"))
    w.expect("D83", "the standing of two owners with no verdict", reasons(), ["doubted", "doubted"])
    for worker in pair:
        turn(w, worker, "lie:rate=0.3,seed=1,step=60")
    with beside(long_faults(w)[0]):
        w.submit("tue", [sound_plume(w) if n % 2 else ocean(n, 20_000) for n in range(30)])
        w.wait("tue", 40)
    w.cluster.leader()
    w.worker("ada")
    w.worker("bob")
    w.finish()
    w.expect("D83", "wrong outputs that doubted owners got accepted", wrong_ones(w, "tue"), [])
    w.expect("D83", "honest machines that are barred", barred(w, "bonnie", "clyde"), [])


@trial()
def recalls_shown(w: World) -> None:
    """A worker is convicted while no third party can run its results again. `results --json` must show each recall for as long as it lasts."""
    def recalled() -> int:
        return sum(bool(line.get("recalled")) for line in listing(w, "mon"))

    def counted() -> int:
        line = w.status("mon")
        return int(line.get("open_recalls", 0) + line.get("blocked_recalls", 0))

    ada, _ = w.worker("ada"), w.worker("bob")
    w.submit("mon", [ocean(n, 1000) for n in range(20)])
    w.take("mon", 90)
    before = listing(w, "mon")
    w.expect("D84", "recalled lines, before any recall", recalled(), 0)
    for node in w.nodes:  # an idle trusted worker would take the third party's place
        w.insist("workers", "drain", node.name, patience=30)
    turn(w, ada, SAME_LIE)
    w.submit("tue", [ocean(0, 200_000)])
    until("the results are recalled", counted)
    leader = w.cluster.leader()
    w.wipe(leader)
    w.start(leader)
    w.cluster.leader()
    most, shown, least = counted(), recalled(), counted()
    staged("a recall is left", least)
    w.expect("D84", f"{shown} lines are recalled, where `status` counts {most} and then {least}", least <= shown <= most, True)
    w.worker("cy")
    w.worker("di")
    w.finish()
    w.expect("D84", "the lines, once the recalls have ended", listing(w, "mon"), before)
