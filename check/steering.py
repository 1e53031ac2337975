"""Users who watch and steer: they pause, cancel, read logs, and lend a machine now and then. They judge nothing.

Their batches come on top of a Lab's load, and join its list only at the end, so that they displace none of it.
"""
import itertools
import random
import time

from lab import DRAIN

SYNCED = 14  # seconds after which a run has been synced to disk: internals/workers.md says 10


class Steering:
    def __init__(self, lab):
        self.lab, self.client, self.numbers = lab, lab.client, itertools.count()
        lab.jobs.add_program("beacon")

    def submit(self, jobs, mine, *options):
        batch = f"s{next(self.numbers)}"
        mine[batch] = self.lab.jobs.write_batch(batch, jobs), jobs
        self.client.insist("submit", mine[batch][0], "--batch", batch, "--json", *options, batch=batch)
        return batch

    def follow(self, batch):
        """Yields the batch's status again and again, until its jobs have ended."""
        deadline = time.time() + DRAIN
        while time.time() < deadline:
            for line in self.client.call("status", "--json", "--timeout", "2s")["lines"]:
                if line["batch"] == batch:
                    if line["accepted"] + line["both_wrong"] + line["unresolved"] == line["jobs"]:
                        return
                    yield line
            time.sleep(0.3)

    def steer(self, stop):
        """Pauses two batches, cancels some jobs, and resumes both, with the younger ahead. Then it cancels the older."""
        rng, mine = random.Random(f"{self.lab.seed} steer"), {}
        while not stop.wait(3):
            pair = []
            for _ in range(2):
                pair.append(self.submit([self.lab.jobs.plume(rng) for _ in range(40)], mine))
                self.client.call("pause", pair[-1], "--json", batch=pair[-1])
            older, younger = pair
            cancelled = [f"j{n}" for n in rng.sample(range(40), 5)]
            for job in cancelled[:3]:
                self.client.call("cancel", younger, job, "--json", batch=younger, job=job)
            time.sleep(rng.uniform(2, 6))
            self.client.insist("status", "--json")
            self.client.insist("resume", younger, "--priority", 2, "--json", batch=younger, priority=2)
            self.client.insist("resume", older, "--priority", 1, "--json", batch=older, priority=1, behind=younger)
            for _ in self.follow(younger):
                if len(cancelled) > 3:  # these may be running, or have ended
                    job = cancelled.pop()
                    self.client.call("cancel", younger, job, "--json", batch=younger, job=job)
            self.client.insist("cancel", older, "--json", batch=older)
            for job in cancelled:
                self.client.call("job", younger, job, "--json")
            for batch in pair:
                self.lab.try_batch(batch, mine[batch][1])
        self.lab.batches.update(mine)

    def run_long_jobs(self, stop, workers=()):
        """Runs long jobs, one at a time, and reads what they print. Each run by one of `workers` is killed once."""
        mine, killed = {}, set()
        while not stop.is_set():
            seed = self.lab.seed * 1000 + next(self.numbers)
            batch = self.submit([{"program": "beacon", "args": [str(seed), "200"]}], mine, "--priority", 3)
            for _ in self.follow(batch):
                self.lab.read_logs(batch, "j0")
                for story in self.client.call("job", batch, "j0", "--json", "--timeout", "2s")["lines"]:
                    for run in story["attempts"]:
                        if run["state"] == "running" and run["attempt"] not in killed \
                                and time.time() - run["granted_ms"] / 1000 > SYNCED:
                            killed.add(run["attempt"])
                            for worker in workers:
                                if worker.name == run["worker"]:
                                    interrupt(worker, run["attempt"])
                time.sleep(1)
            self.lab.read_logs(batch, "j0")
        self.lab.batches.update(mine)


def interrupt(worker, attempt):
    """Kills a worker, starts it again, and records what its log then says about resuming."""
    log = worker.logs / f"{worker.name}.log"
    with worker.lock:
        if not worker.child:
            return
        worker.record.add("fault", kind="kill-in-long-run", victims=[worker.name])
        worker.kill()
        length = log.stat().st_size
        worker.start()
    time.sleep(4)
    said = log.read_bytes()[length:].decode(errors="replace").splitlines()
    worker.record.add("interrupted", worker=worker.name, attempt=attempt,
                      said=[line for line in said if "from its last checkpoint" in line and f"attempt={attempt} " in line])


def volunteer(client, workers, rng, stop):
    """Owners who want their machines back for a while."""
    def tell(worker, *command):
        with worker.lock:
            if worker.child:  # otherwise a fault is busy with its disk
                client.call("worker", *command, "--data", worker.data, "--json", offline=True, limit=5, worker=worker.name)

    while not stop.wait(rng.uniform(2, 5)):
        worker = rng.choice(workers)
        tell(worker, *rng.choice([["pause"], ["pause", "now"]]))
        time.sleep(rng.uniform(1, 4))
        tell(worker, "status")
        tell(worker, "resume")
