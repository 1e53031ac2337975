"""The users of a cluster: they submit, watch and download, all at once. They judge nothing; check.py does."""
import itertools
import random
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from jobs import Jobs, digest

BACKLOG = 120  # jobs that are kept waiting, so that the fleet is always under load
DRAIN = 300    # seconds in which every job must end, once the faults have


def is_recalled(receipt):
    """Whether a receipt says that an output was being checked again when it was issued."""
    return re.search(rb'"recalled":\s*\[', receipt.read_bytes()) is not None


class Lab:
    def __init__(self, client, folder, seed, models):
        """`models` lists those of jobs.py to draw from. One that is listed twice is drawn twice as often."""
        self.client, self.folder, self.seed, self.models = client, folder, seed, models
        self.jobs = Jobs(folder, client)
        self.numbers = itertools.count()
        self.batches = {}       # name: (its file, its jobs), once the cluster has confirmed it
        self.ended = {}         # name: how many of its jobs are known to have ended
        self.collected = set()  # batches that have been downloaded
        self.dropped = set()
        self.kept = {}          # name: a folder with an early download of its outputs
        self.to_continue = []   # (batch, jobs) that later batches may start from
        self.pin = client.insist("checkpoint", "--json")["lines"][0]["ca"]
        for model in sorted(set(models)):
            self.jobs.add_program(model)

    def work(self, seconds, *others):
        """Runs the load for that long, or until the last of `others` returns. Each is given an event that says when to."""
        time_is_up, stop = threading.Event(), threading.Event()
        users = [self.submitter, self.submitter, self.watcher, self.watcher, self.watcher, self.collector]
        with ThreadPoolExecutor(len(users) + len(others)) as pool:
            load = [pool.submit(self.repeat, user, random.Random(f"{self.seed} {n}"), stop) for n, user in enumerate(users)]
            try:
                beside = [pool.submit(other, time_is_up) for other in others]
                time.sleep(seconds)
                time_is_up.set()
                for future in beside:
                    future.result()
            finally:
                time_is_up.set()
                stop.set()
            for future in load:
                future.result()

    def repeat(self, user, rng, stop):
        while not stop.wait(rng.uniform(0.05, 0.4)):
            user(rng)

    def submitter(self, _):
        if sum(len(jobs) - self.ended.get(name, 0) for name, (_, jobs) in list(self.batches.items())) > BACKLOG:
            return
        batch = f"b{next(self.numbers)}"
        rng = random.Random(f"{self.seed} {batch}")
        jobs = [getattr(self.jobs, rng.choice(self.models))(rng) for _ in range(rng.randint(4, 24))]
        try:
            earlier, parents = self.to_continue.pop(0)
        except IndexError:
            earlier, parents = None, []
        self.submit(batch, jobs + [self.jobs.continuing(rng, f"{earlier}/{name}") for name in parents[:6]], rng)
        if earlier and rng.random() < 0.3:  # the outputs that the new batch needs must survive this
            self.dropped.add(earlier)
            self.client.call("drop", earlier, batch=earlier)

    def submit(self, batch, jobs, rng):
        path = self.jobs.write_batch(batch, jobs)
        command = ["submit", path, "--batch", batch, "--json"]
        if rng.random() < 0.3:  # a client that dies half way must leave all of the jobs or none
            self.client.call(*command, batch=batch, limit=rng.uniform(0.02, 0.15))
            self.client.call("status", "--json")
        self.client.insist(*command, batch=batch)
        self.batches[batch] = path, jobs
        if rng.random() < 0.3:
            self.client.call(*command, batch=batch)
            shorter = path.with_suffix(".other")
            shorter.write_text(path.read_text().split("\n", 1)[1])
            self.client.call("submit", shorter, "--batch", batch, batch=batch, other_file=True)

    def watcher(self, rng):
        """Reads something. It gives up soon and asks again, so that it meets nodes in every state."""
        command = rng.choice(["status", "status", "results", "results", "results", "verdicts", "checkpoint", "cluster status"])
        batch = rng.choice(list(self.batches)[-12:] or [None]) if command == "results" else None
        if command == "results" and not batch:
            return
        reply = self.client.call(*command.split(), *([batch] if batch else []), "--json", "--timeout", "2s", batch=batch)
        if command == "status":
            for line in reply["lines"]:
                self.ended[line["batch"]] = line["accepted"] + line["both_wrong"] + line["unresolved"]

    def collector(self, rng):
        for batch, (_, jobs) in list(self.batches.items()):
            if batch not in self.collected and self.ended.get(batch) == len(jobs):
                if (lines := self.collect(batch, rng)) is not None:
                    self.collected.add(batch)
                    plumes = {job["name"] for job in jobs if job["program"] == "plume"}
                    self.to_continue.append((batch, [line["name"] for line in lines
                                                     if line["name"] in plumes and line["outcome"] == "accepted"]))
                return

    def collect(self, batch, rng):
        """Downloads a batch, and samples its receipts and the files of its failed jobs. Returns its lines, or None."""
        out = self.folder / "out" / batch
        shutil.rmtree(out, ignore_errors=True)
        reply = self.client.call("results", batch, "--json", "--out", out, batch=batch)
        if reply["status"] not in (0, 3):
            return None
        saved = {path.name: digest(path) for path in out.glob("j*")}
        self.client.record.add("download", batch=batch, saved=saved, lines=reply["lines"], status=reply["status"])
        unusual = [line for line in reply["lines"] if line["name"] not in saved]
        for line in rng.sample(reply["lines"], min(2, len(reply["lines"]))) + unusual[:2]:
            self.try_receipt(batch, line, out / line["name"], rng)
        for name in [line["name"] for line in unusual if "failed_step" in line]:
            if self.client.call("job", batch, name, "--out", out / name)["status"] == 0:
                self.client.record.add("failed-files", batch=batch, job=name, sha256=digest(out / name))
        shutil.rmtree(out, ignore_errors=True)
        return reply["lines"]

    def try_receipt(self, batch, line, output, rng):
        receipt, about = self.folder / "receipt", {"batch": batch, "job": line["name"]}
        if self.client.call("receipt", batch, line["name"], save=receipt, **about)["status"] not in (0, 3):
            return
        sound = output.exists()
        if not sound:
            output = self.jobs.forcing
        verify = ["verify", receipt, "--output", output, "--ca", self.pin]
        self.client.call(*verify, offline=True, proof="receipt", sound=sound, recalled=is_recalled(receipt), **about)
        if sound:
            files = [output] if output.is_file() else sorted(path for path in output.rglob("*") if path.is_file())
            spoil(rng.choice(files), rng)
            self.client.call(*verify, offline=True, proof="receipt", spoilt=True, **about)
            shutil.rmtree(output) if output.is_dir() else output.unlink()

    def read_logs(self, batch, job):
        """Reads what a job prints. The results before and after tell whether it had ended."""
        results = ["results", batch, "--json", "--timeout", "2s"]
        self.client.call(*results, batch=batch)
        reply = self.client.call("logs", batch, job, "--timeout", "2s", batch=batch, job=job)
        after = self.client.call(*results, batch=batch)
        if after["status"] == 0 and job not in [line["name"] for line in after["lines"]]:
            self.client.record.add("still-running", batch=batch, job=job, logs_began=reply["began"])

    def try_batch(self, batch, jobs, kept=None):
        """Reads some logs of an ended batch, and tries its one receipt on the real files and on spoilt ones.

        `kept` is a folder of outputs that were downloaded earlier. They may have got alarms since.
        """
        rng, here = random.Random(f"{self.seed} receipt {batch}"), self.folder / "whole" / batch
        out, receipt = here / "out", here / "receipt"
        shutil.rmtree(here, ignore_errors=True)
        here.mkdir(parents=True)
        lines = self.client.call("results", batch, "--json", "--out", out, batch=batch)["lines"]
        issued = self.client.call("receipt", batch, save=receipt, batch=batch, whole=True)
        after = self.client.insist("results", batch, "--json", batch=batch)["lines"]
        sound = sorted(line["name"] for line in after if line["outcome"] == "accepted" and not line.get("alarm"))
        executables = [job["name"] for job in jobs if job["program"] != "ocean"]
        failed = [line["name"] for line in after if "failed_step" in line and line["name"] in executables]
        for name in rng.sample(executables, min(2, len(executables))) + failed[:1]:
            self.client.call("logs", batch, name, batch=batch, job=name)
        if issued["status"] in (0, 3) and len(lines) == len(jobs) and sound and sound == sorted(p.name for p in out.glob("j*")):
            def verify(*flags, **notes):
                self.client.call("verify", receipt, "--ca", self.pin, *flags, offline=True, proof="batch", batch=batch, **notes)

            def named(flag, path):
                return flag, f"{path.name}={path}" if flag == "--file" else path

            real = {"--program": [self.folder / name for name in sorted({job["program"] for job in jobs} - {"ocean"})],
                    "--file": [self.jobs.forcing] * any("files" in job for job in jobs)}
            if len(executables) < len(jobs):  # the built-in model has no executable to name
                real["--program"] = []
            allowed = self.client.call("verify", receipt, "--json", offline=True, proof="listing")["lines"]
            allowed = [name for line in allowed for name in line.get("unchecked", []) + line.get("variables", [])]
            verify("--output", out, *[arg for flag, paths in real.items() for path in paths for arg in named(flag, path)],
                   *[f"--allow={name}" for name in allowed], whole=len(sound) == len(jobs), recalled=is_recalled(receipt))
            for flag, paths in real.items():
                for path in paths[:1]:
                    spoil(shutil.copy(path, here / path.name), rng)
                    verify(*[arg for file in [here / path.name, *paths[1:]] for arg in named(flag, file)], forged=flag)
            for line in after:
                if kept and line.get("alarm") and (kept / line["name"]).exists():
                    verify("--output", kept / line["name"], forged="an output with an alarm")
            one = out / rng.choice(sound)
            one.rename(here / one.name)
            if len(sound) > 1:
                verify("--output", out, forged="a missing output")
            (here / one.name).rename(one)
            spoil(one if one.is_file() else one / "stdout", rng)
            verify("--output", out, forged="--output")
        shutil.rmtree(here)

    def try_evidence(self, verdict):
        path = self.folder / f"{verdict['id']}.evidence"
        self.client.call("evidence", verdict["id"], save=path)
        verify = ["verify", path, "--ca", self.pin, "--json"]
        self.client.call(*verify, offline=True, proof="evidence", verdict=verdict)
        if int(verdict["id"]) % 4 == 0:  # frame somebody else
            name = verdict["worker"].encode()
            path.write_bytes(path.read_bytes().replace(name, name[:-1] + b"X"))
            self.client.call(*verify, offline=True, proof="evidence", spoilt=True)
        path.unlink()

    def run_ensembles(self, stop):
        """A user of `exec`, which is killed once each time, and must then carry on."""
        rng = random.Random(f"{self.seed} exec")
        while not stop.wait(2):
            first, out = rng.getrandbits(30), self.folder / "ensemble"
            members = [{"name": str(n), "program": "swarm", "args": [str(n), "30", "3"]} for n in range(first, first + 5)]
            truth = {job["name"]: self.jobs.run_natively("exec", job)["sha256"] for job in members}
            command = ["exec", "--out", out, "--", self.folder / "swarm", f"{{{first}..{first + 4}}}", 30, 3]
            self.client.call(*command, limit=rng.uniform(0.5, 5))
            self.client.insist(*command, limit=DRAIN)
            self.client.record.add("exec", truth=truth, saved={path.name: digest(path) for path in out.glob("[!.]*")})
            shutil.rmtree(out)

    def pardon(self, stop):
        """An operator who keeps forgiving the cheats, so that there are disputes all night."""
        while not stop.wait(4):
            for line in self.client.call("workers", "--json", "--timeout", "2s")["lines"]:
                if line.get("reason") == "convicted":
                    self.client.call("workers", "reinstate", f"{line['owner']}/{line['name']}", "--timeout", "2s")

    def wait(self):
        deadline = time.time() + DRAIN
        for batch in self.batches:
            self.client.call("wait", batch, "--json", batch=batch, limit=max(1, deadline - time.time()))

    def finish(self):
        """Once the faults are over: waits for every job, and then reads all that the cluster has to say."""
        self.wait()
        self.client.record.add("settled")
        rng = random.Random(self.seed)
        for batch in self.batches:
            self.client.insist("results", batch, "--json", batch=batch)
            self.client.insist("report", batch, "--json", batch=batch)
            if batch not in self.dropped:
                self.collect(batch, rng)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda batch: self.try_batch(batch, self.batches[batch][1], self.kept.get(batch)),
                          set(self.batches) - self.dropped))
        for command in ["status", "workers", "checkpoint"]:
            self.client.insist(command, "--json")
        verdicts = self.client.insist("verdicts", "--json")["lines"]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self.try_evidence, [verdict for verdict in verdicts if verdict["kind"] != "drift"]))
            list(pool.map(lambda job: self.client.insist("job", *job, "--json"),
                          [(batch, job["name"]) for batch, (_, jobs) in self.batches.items() for job in jobs]
                          + [(v["batch"], v["job"]) for v in verdicts if v["batch"] not in self.batches]))
        self.client.record.add("finished")


def spoil(path, rng):
    data = bytearray(path.read_bytes() or b"\0")
    data[rng.randrange(len(data))] ^= 1
    path.write_bytes(data)
