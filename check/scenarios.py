"""Plays one scenario on this machine, and leaves its record in FOLDER. run.sh calls this.

    python3 scenarios.py BINARY FOLDER SEED SCENARIO

With no arguments it lists the scenarios.
"""
import random
import shutil
import sys
import time
from pathlib import Path

from cluster import Cluster, Worker
from faults import Faults
from lab import DRAIN, Lab
from steering import Steering, volunteer
from world import beside

USUAL_MODELS = ["plume", "plume", "plume", "ocean"]


def honest(count):
    """Honest workers. Every other one loses a twentieth of its messages."""
    return [Worker(f"honest-{n}", drop=0.05 * (n % 2)) for n in range(count)]


def cheats(seed, rate, *kinds):
    """One cheat of each kind. Their seeds differ, so they do not collude."""
    return [Worker(f"cheat-{kind}", misbehave=f"{kind}:rate={rate},seed={seed * 100 + n}") for n, kind in enumerate(kinds)]


def late_liar(seed):
    """It lies on a run's very last step, wherever that is."""
    return Worker("cheat-late", misbehave=f"lie:rate=0.1,step=1000000000,seed={seed * 100 + 99}")


def harm(cluster, seed):
    return [Faults(cluster, random.Random(f"{seed} nodes")).harm_nodes,
            Faults(cluster, random.Random(f"{seed} workers")).harm_workers]


def forgive(client, stop):
    """A sampled delivery can catch two colluders while they are the whole fleet. The operator then lets them go on."""
    while not stop.wait(1):
        for line in client.call("workers", "--json")["lines"]:
            if line["state"] != "active":
                client.call("workers", "reinstate", "--owner", line["owner"])
                client.call("workers", "reinstate", f"{line['owner']}/{line['name']}")


def storm(cluster, seed):
    """Every kind of cheat and every kind of fault."""
    cluster.add_workers(*honest(5), *cheats(seed, 0.1, "lie", "flip", "lazy", "fail", "badproof", "badoutput"),
                        *cheats(seed + 1, 0.03, "mute", "stall"), late_liar(seed),
                        Worker("slow", misbehave="slow:factor=4"), Worker("drifter", misbehave="reorder:rate=0.3"))
    lab = Lab(cluster.client, cluster.folder / "lab", seed, USUAL_MODELS)
    lab.work(80, lab.pardon, *harm(cluster, seed))
    lab.finish()


def parties(cluster, seed):
    """Five nodes, which fail two at a time. Volunteers all tell one lie, and a firm's two owners another.

    Neither group may vouch for itself, so nothing wrong may be accepted at all. No volunteer is honest, and jobs must end all the same.
    """
    cluster.add_workers(
        *honest(4),
        *[Worker(f"volunteer-{n}", party=party, invited=True, misbehave=f"lie:rate=0.3,seed={seed}")
          for n, party in enumerate(["home", "home", "school", "school"])],
        *[Worker(f"branch-{n}", party="firm", misbehave=f"lie:rate=0.2,seed={seed + 1}") for n in range(2)])
    lab = Lab(cluster.client, cluster.folder / "lab", seed, USUAL_MODELS)
    lab.work(50, lab.pardon, *harm(cluster, seed))
    lab.finish()


def colluders(cluster, seed):
    """Two parties collude while they are alone, so wrong results are accepted, and others are built on them.

    Then honest parties join and expose them. Through the faults, recalls must put an alarm on every wrong result.
    """
    cluster.add_workers(*[Worker(name, misbehave=f"lie:rate=0.4,seed={seed}") for name in ("bonnie", "clyde")])
    lab, rng = Lab(cluster.client, cluster.folder / "lab", seed, USUAL_MODELS), random.Random(seed)
    first = [lab.jobs.plume(rng) for _ in range(30)]
    # Long runs, because the referee repeats both ends of a step function's run, and would catch the colluders too soon.
    oceans = [{"program": "ocean", "steps": 60_000, "input": f"nx=8 ny=8 seed={n} wind=100"} for n in range(10)]
    with beside(lambda stop: forgive(cluster.client, stop)):
        lab.submit("first", first + oceans, rng)
        lab.wait()
        accepted = [line["name"] for line in lab.collect("first", rng) if line["outcome"] == "accepted" and not line.get("alarm")]
        lab.submit("second", [lab.jobs.continuing(rng, f"first/{job['name']}") for job in first if job["name"] in accepted], rng)
        lab.wait()
    lab.collected.update(lab.batches)  # build no more on these: the cluster would refuse, once they have alarms
    cluster.add_workers(*honest(5))
    lab.work(30, *harm(cluster, seed))
    lab.finish()


def restore(cluster, seed):
    """Backups under load and faults. Then every disk is lost, and the last backup is restored under the same workers."""
    cluster.add_workers(*honest(4), *cheats(seed, 0.1, "lie", "flip"))
    client, backup = cluster.client, cluster.folder / "backup.tar"
    lab, rng = Lab(client, cluster.folder / "lab", seed, USUAL_MODELS), random.Random(seed)
    backups = []

    def back_up(stop):
        while not stop.wait(8):
            backups.append(client.insist("backup", backup))

    lab.work(40, lab.pardon, back_up, *harm(cluster, seed))
    with Faults(cluster, rng).down("lose-every-disk", cluster.nodes):
        for node in cluster.nodes:
            node.wipe()
        client.insist("restore", backup, "--replace", "--data", rng.choice(cluster.nodes).data, offline=True, patience=0)
        cluster.record.add("restored", backup_began=backups[-1]["began"])
    cluster.leader()
    client.insist("checkpoint", "--accept")
    client.insist("status", "--json")
    for batch, (path, _) in lab.batches.items():  # as recovery.md says; a batch may have to wait for its parents
        client.insist("submit", path, "--batch", batch, "--json", batch=batch)
    lab.finish()


def commands(cluster, seed):
    """Programs that are added as commands, with no function and no number of steps: one converges, one has threads."""
    cluster.add_workers(*honest(4), *cheats(seed, 0.2, "lie", "flip", "lazy", "fail"), late_liar(seed))
    lab = Lab(cluster.client, cluster.folder / "lab", seed, ["relax", "swarm"])
    lab.work(60, lab.pardon, lab.run_ensembles, *harm(cluster, seed))
    lab.finish()


def steering(cluster, seed):
    """Users pause, cancel and read logs, volunteers take their machines back, and long runs are killed."""
    cluster.add_workers(*[Worker(f"kind-{n}", party="home", invited=True) for n in range(2)])
    volunteers = list(cluster.workers)
    cluster.add_workers(*honest(5), *cheats(seed, 0.1, "lie", "flip", "fail"))
    lab = Lab(cluster.client, cluster.folder / "lab", seed, USUAL_MODELS)
    users = Steering(lab)
    lab.work(60, lab.pardon, users.steer, *[lambda stop: users.run_long_jobs(stop, cluster.workers)] * 2,
             lambda stop: volunteer(cluster.client, volunteers, random.Random(f"{seed} volunteers"), stop), *harm(cluster, seed))
    lab.finish()


def doubts(cluster, seed):
    """Colluders get wrong results into three batches. One is cancelled before they are exposed, and two during the recalls.

    Only one honest party is there until then, so that the recalls are slow.
    """
    cluster.add_workers(*[Worker(name, misbehave=f"lie:rate=0.4,seed={seed}") for name in ("bonnie", "clyde")])
    client, lab, rng = cluster.client, Lab(cluster.client, cluster.folder / "lab", seed, ["ocean"]), random.Random(seed)
    lab.jobs.add_program("plume")
    with beside(lambda stop: forgive(client, stop)):
        for batch, size, command in [("ended", 25, None), ("early", 80, "cancel"), ("paused", 80, "pause")]:
            lab.submit(batch, [lab.jobs.plume(rng) for _ in range(size)], rng)
            deadline = time.time() + DRAIN
            while len(client.insist("results", batch, "--json", batch=batch)["lines"]) < 25 and time.time() < deadline:
                time.sleep(0.1)
            if command:
                client.call(command, batch, "--json", batch=batch)
            lab.kept[batch] = lab.folder / "kept" / batch
            client.call("results", batch, "--json", "--out", lab.kept[batch], batch=batch)
    lab.collected.update(lab.batches)
    lab.ended["paused"] = 80  # it must not count toward the backlog

    def cancel_in_doubt(_):
        deadline = time.time() + DRAIN
        while time.time() < deadline and not any(line["batch"] in lab.kept and line["open_recalls"] + line["blocked_recalls"]
                                                 for line in client.call("status", "--json")["lines"]):
            time.sleep(0.1)
        for batch in lab.kept:
            client.insist("cancel", batch, "--json", batch=batch)
        cluster.add_workers(*honest(5)[1:])

    cluster.add_workers(*honest(1))
    lab.work(30, cancel_in_doubt, *harm(cluster, seed))
    lab.finish()


SCENARIOS = {"storm": (storm, 3), "parties": (parties, 5), "colluders": (colluders, 3), "restore": (restore, 3),
             "commands": (commands, 3), "steering": (steering, 3), "doubts": (doubts, 3)}


def main(binary, folder, seed, name):
    play, size = SCENARIOS[name]
    cluster = Cluster(binary, Path(folder), size)
    cluster.record.add("scenario", name=name, seed=int(seed))
    try:
        cluster.leader()
        play(cluster, int(seed))
    except TimeoutError as error:
        cluster.record.add("stuck", why=str(error))
    finally:
        cluster.stop()
    shutil.rmtree(cluster.folder / "lab" / "truth", ignore_errors=True)


if __name__ == "__main__":
    main(*sys.argv[1:]) if sys.argv[1:] else print(*SCENARIOS)
