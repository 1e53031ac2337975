"""Scenarios that are staged move by move: colluders, cheats, outages and long jobs.

Each one only acts and records. rules.py judges the record afterwards.
"""
import json
import random
import subprocess
import sys
import time

from world import PROJECT, SAME_LIE, NotStaged, beside, big_input, busy, long_faults, ocean, pardon, staged, trial, until, watch


# Colluders, and an honest worker that is late.

@trial(paused={"how": "pause"}, cut={"how": "cut"}, wiped={"how": "wipe"})
def late(w, how):
    """Bonnie lies, and honest Ada is drawn to check. Ada is held up until the job has ended, or is back at once with an empty disk."""
    bonnie = w.worker("bonnie", SAME_LIE)
    w.submit("night", [ocean(w.seed, 1_500_000)])
    until("Bonnie has committed", lambda: w.attempts("night", "j0", bonnie, "committed"))
    ada = w.worker("ada")
    until("Ada runs the check", lambda: w.attempts("night", "j0", ada, "running"))
    time.sleep(0.3)
    begin, end = {"pause": (lambda: w.pause(ada), lambda: w.resume(ada)),
                  "cut": (lambda: w.cut([ada], w.nodes), lambda: w.cut([ada], w.nodes, "del")),
                  "wipe": (lambda: (w.wipe(ada), w.start(ada)), lambda: None)}[how]
    if not w.control:
        begin()
    w.worker("clyde", SAME_LIE)
    if w.control:
        w.worker("bob")
    w.take("night", 45)
    if not w.control:
        end()
        w.worker("bob")
    until("an alarm", lambda: w.status("night").get("alarms") or w.control, 40, needed=False)
    w.finish(40, 10)


@trial(**{how: {"how": how} for how in ("given_back", "removed", "quarantined", "revoked", "regrouped", "paired")})
def dismissed(w, how):
    """As above, but Ada's owner or the operator takes her off the job. With "paired", both runs start at once, and she is killed."""
    bonnie = w.worker("bonnie", SAME_LIE)
    w.submit("night", [ocean(w.seed, 1_500_000)], *["--both-at-once"] * (how == "paired"))
    if how != "paired":
        until("Bonnie has committed", lambda: w.attempts("night", "j0", bonnie, "committed"))
    ada = w.worker("ada")
    until("Ada runs the check", lambda: w.attempts("night", "j0", ada, "running"))
    w.insist("worker", "pause", "now", "--data", ada.data, offline=True, patience=10) if how == "given_back" else w.kill(ada)
    time.sleep(1)
    staged("Ada was taken off before she had a root", not w.attempts("night", "j0", ada, "committed"))
    for command in {"removed": [["workers", "remove", "ada/ada"], ["owner", "add", "ada", "--slots", 0]],
                    "quarantined": [["workers", "quarantine", "--owner", "ada"]], "revoked": [["token", "revoke", "--owner", "ada"]],
                    "regrouped": [["owner", "add", "ada", "--party", "bonnie"]]}.get(how, []):
        w.insist(*command, patience=60)
    w.worker("clyde", SAME_LIE), w.worker("buck", SAME_LIE)
    leader = w.cluster.leader()
    w.wipe(leader), w.start(leader)
    w.take("night", 45)
    if how == "quarantined":  # no honest worker may be barred at the end
        w.insist("workers", "reinstate", "--owner", "ada")
    if how == "revoked":
        w.insist("owner", "add", "ada", save=w.owner("ada")), w.start(ada), time.sleep(5)
    w.worker("bob"), w.worker("cy")
    w.finish(120, 10)


@trial()
def late_node(w):
    """As in `late`, but no worker is touched. The follower through which Ada reaches the cluster is paused."""
    leader = w.cluster.leader()
    follower, other = [node for node in w.nodes if node is not leader]
    bonnie, ada, clyde = w.worker("bonnie", SAME_LIE), w.worker("ada"), w.worker("clyde", SAME_LIE)
    w.online(), w.kill(bonnie, ada, clyde)
    w.cut([bonnie, clyde], [follower]), w.cut([ada], [leader, other])  # only to choose the node to which each connects
    time.sleep(5)
    w.start(bonnie)
    w.submit("night", [ocean(w.seed, 400_000)])
    until("Bonnie has committed", lambda: w.attempts("night", "j0", bonnie, "committed"))
    w.start(ada)
    until("Ada runs the check", lambda: w.attempts("night", "j0", ada, "running"))
    if not w.control:
        w.pause(follower)
    w.cut([ada], [leader, other], "del"), w.start(clyde)
    time.sleep(15)
    w.resume(follower), w.worker("bob"), w.worker("cy")
    w.finish(60, 20)


@trial()
def late_root(w):
    """Ada is slow, so the colluders' result is accepted, and they leave. Ada's true root is logged, and she dies. Only then the lab asks."""
    bonnie = w.worker("bonnie", SAME_LIE)
    w.submit("night", [ocean(w.seed, 1_000_000)])
    until("Bonnie has committed", lambda: w.attempts("night", "j0", bonnie, "committed"))
    ada = w.worker("ada", "slow:factor=15")
    until("Ada runs the check", lambda: w.attempts("night", "j0", ada, "running"))
    clyde = w.worker("clyde", SAME_LIE)
    until("the job has ended, or Ada's run has", lambda: w.results("night") or w.attempts("night", "j0", ada, "committed"), 90)
    w.kill(bonnie, clyde)
    w.worker("bob"), w.worker("cy")
    until("Ada has committed", lambda: w.attempts("night", "j0", ada, "committed"), 90)
    time.sleep(5) if w.control else w.wipe(ada)
    w.take("night", 60)
    until("an alarm", lambda: w.status("night").get("alarms"), 80, needed=False)
    w.finish(40, 10)


@trial()
def outvoted(w):
    """Ada commits first, and is lost for good with her disk. Three colluders then agree with each other."""
    ada = w.worker("ada")
    w.submit("night", [ocean(w.seed, 200_000)])
    until("Ada has committed", lambda: w.attempts("night", "j0", ada, "committed"))
    w.wipe(ada)
    for name in ("bonnie", "clyde", "buck"):
        w.worker(name, SAME_LIE)
    w.wait("night", 50)
    w.worker("bob"), w.worker("cy")
    w.finish(60)


@trial()
def false_exit(w):
    """No fault at all. The trial was short, the job is long, and two colluders say that it exits early."""
    w.jobs.add_program("beacon")
    lie = "early:rate=1,seed=1"
    bonnie = w.worker("bonnie", lie)
    w.submit("night", [{"program": "beacon", "args": [str(w.seed), "200"]}], *(["--run-time", "90s"] if w.control else []))
    until("Bonnie has committed", lambda: w.attempts("night", "j0", bonnie, "committed"), 90)
    ada = w.worker("ada")
    until("Ada runs the check", lambda: w.attempts("night", "j0", ada, "running"))
    w.worker("clyde", lie)
    until("the job has ended, or Ada's run has", lambda: w.results("night") or w.attempts("night", "j0", ada, "committed"), 100)
    if w.results("night"):
        w.take("night", 5)
    w.worker("bob")
    until("Ada's run has ended", lambda: not w.attempts("night", "j0", ada, "running"), 90, needed=False)
    until("an alarm", lambda: w.status("night").get("alarms") or w.control, 20, needed=False)
    w.finish(90, 20)


@trial(cancel={"how": "cancel"}, deadline={"how": "deadline"})
def stopped(w, how):
    """Bonnie lies in twelve jobs. Some checks go to her accomplice, and some to slower honest machines. Then the batch is stopped."""
    for name in ("clyde", "ada", "bob", "cy"):
        w.owner(name, 4)
    bonnie = w.worker("bonnie", SAME_LIE, declared=4, slots=4)
    jobs = [ocean(w.seed + n, 300_000) for n in range(12)]
    w.submit("night", jobs, "--draw-share", 1, *(["--deadline", "16s"] if how == "deadline" and not w.control else []))
    began = time.time()
    until("Bonnie has committed", lambda: all(w.attempts("night", job["name"], bonnie, "committed") for job in jobs))
    if how == "deadline":
        time.sleep(max(0, began + 12 - time.time()))
    w.worker("clyde", SAME_LIE, declared=4, slots=4)
    for name in ("ada", "bob", "cy"):
        w.worker(name, "slow:factor=12", declared=4, slots=2)
    until("a job has ended", lambda: w.results("night"))
    if not w.control and w.read("verdicts"):
        raise NotStaged("an honest check ended before the accomplice's")
    if how == "cancel" and not w.control:
        w.insist("cancel", "night", "--json", batch="night")
    w.take("night", 120)
    time.sleep(20)
    w.finish(120, 20)


@trial()
def gamblers(w):
    """Nothing is staged. A new pair of colluders joins at every fifth batch, while nodes and workers fail at random."""
    w.jobs.add_program("plume")
    for n in range(6):
        w.worker(f"honest-{n}", drop=0.05 * (n % 2))
    with beside(lambda stop: watch(w, stop), *long_faults(w)):
        for n in range(50):
            for name in ("bonnie", "clyde") * (n % 5 == 0):
                w.worker(f"{name}-{n}", f"lie:rate=0.3,seed={w.seed + n}", declared=2, slots=2)
            w.submit(f"b{n}", [w.jobs.plume(w.rng) if w.rng.random() < 0.3 else ocean(w.rng.getrandbits(30), 100_000) for _ in range(8)])
            time.sleep(2)
    w.finish(300)


# Naming the machine and the step.

@trial(killed={"how": "kill"}, wiped={"how": "wipe"})
def partner(w, how):
    """A machine flips one bit, and answers every question. The honest worker that checked it dies during their dispute."""
    ram = w.worker("bad-ram", "flip:rate=1,seed=1,step=100000")
    w.submit("night", [ocean(w.seed, 200_000)])
    until("it has committed", lambda: w.attempts("night", "j0", ram, "committed"))
    w.pause(ram)  # only for a moment, to hold the dispute in its first round
    ada = w.worker("ada")
    until("a dispute", lambda: w.status("night").get("open_disputes"))
    if not w.control:
        w.kill(ada) if how == "kill" else w.wipe(ada)
    w.resume(ram)
    if how == "wipe" and not w.control:
        w.start(ada)
    w.worker("bob"), w.worker("cy")
    w.finish(60, 60)


@trial()
def culprit_away(w):
    """The machine that flipped a bit is itself switched off for 45 s, and comes back with its disk."""
    ram = w.worker("bad-ram", "flip:rate=1,seed=1,step=100000")
    w.submit("night", [ocean(w.seed, 200_000)])
    until("it has committed", lambda: w.attempts("night", "j0", ram, "committed"))
    w.kill(ram)
    w.worker("ada"), w.worker("bob")
    time.sleep(3 if w.control else 45)
    w.start(ram)
    time.sleep(10)
    w.finish(60, 30)


@trial()
def mute(w):
    """A liar that never answers."""
    liar = w.worker("liar", ("lie" if w.control else "mute") + ":rate=1,seed=1,step=100000")
    w.submit("night", [ocean(w.seed, 200_000)])
    until("it has committed", lambda: w.attempts("night", "j0", liar, "committed"))
    w.worker("ada"), w.worker("bob")
    w.finish(60, 60)


@trial()
def every_cheat(w):
    """No faults. One cheat at a time runs first, and honest workers check it."""
    w.jobs.add_program("plume")
    honest = [w.worker("ada", declared=20), w.worker("bob", declared=20)]
    for n, kind in enumerate(["lie", "flip", "lazy", "fail", "badproof", "badoutput", "early", "endless"]):
        for worker in honest:
            w.call("worker", "pause", "--data", worker.data, offline=True)
        cheat = w.worker(kind, f"{kind}:rate=1,seed={w.seed + n}", declared=3, slots=2)
        jobs = [w.jobs.plume(w.rng) for _ in range(3)] + [ocean(k, 50_000) for k in range(0 if kind in ("early", "endless") else 6)]
        w.submit(kind, jobs)
        until("", lambda: all(w.attempts(kind, job["name"], cheat, "committed") for job in jobs), 15, needed=False)
        for worker in honest:
            w.call("worker", "resume", "--data", worker.data, offline=True)
        w.wait(kind, 60)
        until("", lambda: not w.status(kind).get("open_disputes"), 40, needed=False)
        w.call("workers", "drain", f"{kind}/{kind}")
    w.finish()


@trial()
def trusted(w):
    """Two colluders are the whole fleet, and nodes fail. Trusted replays must stop every lie, and an audit must find every one."""
    w.worker("bonnie", "lie:rate=0.3,seed=1,step=25000", slots=2), w.worker("clyde", "lie:rate=0.3,seed=1,step=25000", slots=2)
    w.submit("unchecked", [ocean(n, 50_000) for n in range(40)]), w.wait("unchecked", 60)
    with beside(lambda stop: pardon(w, stop), lambda stop: watch(w, stop), long_faults(w)[0]):
        w.submit("replayed", [ocean(n, 50_000) for n in range(100, 130)], "--trusted-share", 1)
        time.sleep(20)
        w.worker("ada"), w.worker("bob")
        w.call("audit", "unchecked", limit=150, batch="unchecked")
    w.finish(150)


@trial(flips={"how": "flip"}, silent={"how": "mute"})
def bad_replay(w, how):
    """The only trusted worker is often wrong, and is then lost. Its word must not outweigh that of honest workers."""
    w.worker("ada"), w.worker("bob"), w.worker("cy")
    replayer = w.worker("replayer", "" if w.control else f"{how}:rate=0.5,seed={w.seed},step=25000")
    w.online(), w.insist("workers", "trust", "replayer")
    w.submit("night", [ocean(n, 50_000) for n in range(30)], "--trusted-share", 1)
    time.sleep(8)
    while not w.control and not (w.folder / "replayer.confessions").read_text():  # the nodes can make every replay themselves
        staged("the trusted worker has been wrong", len(w.batches) < 10)
        w.submit(f"more-{len(w.batches)}", [ocean(w.rng.getrandbits(30), 50_000) for _ in range(30)], "--trusted-share", 1)
        time.sleep(8)
    w.kill(replayer)
    w.finish(300)
    w.expect("B3", "honest owners that are barred", [line["name"] for line in w.read("workers") if line["state"] == "barred" and line["name"] != "replayer"], [])


@trial()
def meddling(w):
    """Batches have every option, and the operator stops, moves and pardons owners at random, while nodes and workers fail."""
    def meddle(stop):
        rng = random.Random(f"{w.seed} operator")
        while not stop.wait(2):
            name = rng.choice(w.cluster.workers).name
            do, undo = rng.choice([(["workers", "drain", name], ["workers", "reinstate", name]),
                                   (["owner", "add", name, "--slots", 0], ["owner", "add", name, "--slots", 1]),
                                   (["owner", "add", name, "--party", "firm"], ["owner", "add", name, "--party", name]),
                                   (["workers", "trust", "honest-0"], ["workers", "untrust", "honest-0"])])
            w.call(*do), stop.wait(rng.uniform(1, 8)), w.call(*undo, "--timeout", "90s")

    _, *watching = busy(w)
    for name in ("bonnie", "clyde"):
        w.worker(name, f"lie:rate=0.2,seed={w.seed + 1}")
    w.worker("staller", "stall:rate=0.2")
    w.online()
    with beside(meddle, *watching, *long_faults(w)):
        for n in range(40):
            flags = w.rng.choice([[], [], ["--both-at-once"], ["--deadline", "8s"], ["--priority", 2], ["--draw-share", 1]])
            w.submit(f"b{n}", [w.jobs.plume(w.rng) if k % 2 else ocean(w.rng.getrandbits(30), 50_000) for k in range(6)], *flags)
            time.sleep(2)
            if w.rng.random() < 0.15:
                w.call("cancel", f"b{n}", "--json", batch=f"b{n}")
    w.finish(300)


# The three failures of scale.

@trial()
def crash_in_disputes(w, count=6000):
    """Thousands of disputes are open when the leader is killed. Then every node is, and then the leader is wiped."""
    for n in range(4):
        w.owner(f"honest-{n}", 4000)
    liars = [w.worker(f"liar-{n}", f"lie:rate=1,seed={n}", declared=1000, slots=64) for n in range(4)]
    w.submit("night", [ocean(n, 5000, size=4) for n in range(count)], "--run-time", "60s")
    until("every job has a lie", lambda: sum(len((w.folder / f"{p.name}.confessions").read_text().splitlines()) for p in liars) >= count, 120)
    time.sleep(3)
    w.pause(*liars)
    for n in range(4):
        w.worker(f"honest-{n}", slots=64)
    until("the disputes are open", lambda: w.status("night").get("open_disputes", 0) >= count, 60, needed=False)
    w.resume(*liars)
    for blow in ("leader", "all", "wipe"):
        leader = w.cluster.leader()
        time.sleep(0.3)
        w.record.add("open-disputes", count=w.status("night").get("open_disputes")), w.read("verdicts")
        victims = w.nodes if blow == "all" else [leader]
        w.wipe(leader) if blow == "wipe" else w.kill(*victims)
        time.sleep(0.5)
        w.start(*victims)
    w.finish(240, 90)


@trial(always={"how": "reorder:rate=1,seed=1"}, often={"how": "reorder:rate=0.2,seed=1"})
def drift(w, how):
    """Two of four honest owners have machines that add in the same other order. Grids and winds vary, and so does where that shows."""
    for n in range(2):
        w.worker(f"drifter-{n}", "" if w.control else how, declared=2, slots=2)
        w.worker(f"honest-{n}", declared=2)
    w.online()
    w.submit("night", [ocean(w.seed + n, 20_000, size=w.rng.choice([2, 2, 3, 16]), wind=w.rng.choice([0, 100, 400])) for n in range(150)])
    w.finish(120)


@trial(workers={"packets": False}, packets={"packets": True})
def loss(w, packets):
    """A twentieth of all messages is lost, and nothing else goes wrong. So every lie must get its verdict."""
    if packets:
        w.filter_packets("numgen random mod 100 < 5 drop")
    for n in range(4):
        w.worker(f"honest-{n}", declared=2, slots=2, drop=0.05)
    for n, kind in enumerate(["lie", "flip", "lie"]):
        w.worker(f"cheat-{n}", f"{kind}:rate=0.5,seed={w.seed + n}", declared=2, slots=2, drop=0.05)
    w.worker("drifter", "reorder:rate=0.1", drop=0.05)
    with beside(lambda stop: pardon(w, stop), lambda stop: watch(w, stop)):
        for n in range(10):
            w.submit(f"b{n}", [ocean(w.rng.getrandbits(30), 20_000) for _ in range(60)])
            w.wait(f"b{n}", 120)
    w.finish()


# Jobs that must end.

@trial(equal={"sized": False}, declared={"sized": True})
def leavers(w, sized):
    """Two large honest owners stay. Three that weigh as much (equal), or one larger one (declared), leave for good."""
    for name in ("north", "south"):
        w.worker(name, declared=4, slots=4)
    leaving = [w.worker("cloud", declared=10)] if sized else [w.worker(f"laptop-{n}", declared=4) for n in range(3)]
    w.online()
    w.submit("evening", [ocean(n, 20_000) for n in range(20)])
    w.wait("evening", 60)
    if not w.control:
        w.kill(*leaving)
    w.submit("night", [ocean(n, 20_000) for n in range(20, 40)])
    w.finish(120)


@trial(few={"stallers": 2, "weight": 1}, heavy={"stallers": 3, "weight": 4}, mute={"stallers": 4, "weight": 10, "how": "mute"})
def stalling(w, stallers, weight, how="stall"):
    """Two honest workers, beside parties that take every job and never finish one, or that lie and never answer."""
    w.worker("ada"), w.worker("bob")
    for n in range(stallers):
        w.worker(f"staller-{n}", "" if w.control else f"{how}:rate=1,seed={n}", declared=weight, slots=4)
    w.online()
    w.submit("night", [ocean(w.seed + n, 20_000) for n in range(20)])
    w.finish(150 if weight == 1 else 420)


@trial()
def long_jobs(w):
    """Jobs of 50 to 80 times their trial, while nodes and workers fail for longer than any timeout."""
    w.jobs.add_program("beacon")
    for n in range(4):
        w.worker(f"honest-{n}", drop=0.05)
    w.worker("cheat", f"lie:rate=0.5,seed={w.seed}")
    w.submit("night", [{"program": "beacon", "args": [str(n), str(w.rng.randint(150, 240))]} for n in range(6)])
    with beside(lambda stop: watch(w, stop), *long_faults(w)):
        time.sleep(120)
    w.finish(400)


@trial(alone={"short": 0}, among_short={"short": 10})
def very_long(w, short):
    """One job takes nine minutes, which is over 128 times what its trial allows. A worker and the leader are killed on the way."""
    w.jobs.add_program("beacon")
    ada, _ = w.worker("ada"), w.worker("bob")
    jobs = [{"name": f"j{n}", "program": "beacon", "args": [str(n), str(3 if n < short else 5600)]} for n in range(short + 1)]
    path = w.folder / "lab" / "now.jsonl"
    path.write_text("".join(json.dumps(job) + "\n" for job in jobs))
    w.insist("submit", path, "--batch", "night", "--json", batch="night")
    w.batches["night"] = jobs
    with beside(lambda _: w.jobs.write_batch("night", jobs)):  # the native run takes as long
        time.sleep(150)
        leader = w.cluster.leader()
        w.kill(ada, leader), time.sleep(3), w.start(ada, leader)
    w.finish(1400)


@trial(one={"nodes": 1}, three={"nodes": 3}, five={"nodes": 5})
def small_batches(w):
    """A small batch every second, on machines that stall, die and lie. Faults outlast the timeouts, and nodes fail too."""
    w.jobs.add_program("plume")
    for n in range(6):
        w.worker(f"honest-{n}", drop=0.05 * (n % 2))
    for n, kind in enumerate(["stall:rate=0.2", "stall:rate=0.05", "lie:rate=0.2", "flip:rate=0.2"]):
        w.worker(f"{kind.split(':')[0]}-{n}", f"{kind},seed={w.seed + n}")
    with beside(lambda stop: pardon(w, stop), lambda stop: watch(w, stop), *long_faults(w)):
        for n in range(150):
            w.submit(f"b{n}", [w.jobs.plume(w.rng) if w.rng.random() < 0.3 else ocean(w.rng.getrandbits(30), w.rng.randint(1, 40_000))
                               for _ in range(w.rng.randint(1, 6))])
            time.sleep(1)
    w.finish(300)


@trial(paused={"how": "pause"}, killed={"how": "kill"}, alone={"how": "pause", "nodes": 1})
def outage(w, how):
    """Every node is away for 40 s, in the middle of runs and disputes. That must count against no worker."""
    w.worker("ada"), w.worker("bob"), w.worker("cy"), w.worker("cheat", "lie:rate=1,seed=1")
    w.submit("night", [ocean(n, 1_000_000) for n in range(8)])
    time.sleep(4)
    w.pause(*w.nodes) if how == "pause" else w.kill(*w.nodes)
    time.sleep(40)
    w.resume(*w.nodes) if how == "pause" else w.start(*w.nodes)
    w.finish()


@trial()
def lost_output(w):
    """Every copy of three outputs is lost, and the leader is killed. They must be computed again, though one worker lies."""
    w.worker("ada"), w.worker("bob")
    w.submit("night", [ocean(n, 500, size=128) for n in range(6)]), w.take("night", 60)
    digests = [line["sha256"] for line in w.insist("results", "night", "--json", batch="night")["lines"][:3]]
    copies = [node.data / "blobs" / name[:2] / name for name in digests for node in w.nodes]
    until("every node has those outputs", lambda: all(copy.exists() for copy in copies))
    w.note("lose-output", w.nodes)
    for copy in copies:
        copy.unlink()
    w.worker("cheat", "lie:rate=1,seed=1", declared=2)
    w.call("results", "night", "--out", w.folder / "lab" / "first", batch="night")
    leader = w.cluster.leader()
    w.kill(leader), w.start(leader)
    w.finish()


@trial()
def lost_input(w):
    """The only copy of an input rots. The command line's wait and the Python client's must both come back."""
    w.jobs.add_program("plume")
    w.submit("night", [big_input(w, 0, 1_000_000)])
    w.cluster.leader()
    if not w.control:
        w.note("lose-input", w.nodes)
        for node in w.nodes:
            for path in until("the node has it", lambda: [p for p in node.data.glob("blobs/??/*") if 10**6 <= p.stat().st_size < 11 * 10**5]):
                path.unlink()
    w.worker("ada"), w.worker("bob")
    if w.wait("night", 90)["status"] != (0 if w.control else 3):
        raise NotStaged("the command line's wait did not report the loss")
    script = "import twinstep\ntry: print(twinstep.Client().wait('night', progress=False))\nexcept twinstep.Error as e: print(e)"
    done = subprocess.run(["timeout", "60", sys.executable, "-c", script], capture_output=True, text=True,
                          env={**w.client.env, "TWINSTEP_TOKEN": w.client.token, "PYTHONPATH": str(PROJECT / "python"), "PYTHONDONTWRITEBYTECODE": "1"})
    w.record.add("python-wait", status=done.returncode, printed=done.stdout + done.stderr)
    w.insist("submit", w.jobs.folder / "night.jsonl", "--batch", "night", "--json", batch="night")
    until("the job has ended", lambda: w.results("night"), needed=False)
    w.finish()
