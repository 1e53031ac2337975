"""One workload on one cluster, and the record of what its clients were told."""
import json
import math
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from random import Random

from fleet import Row
from models import line
from rig import Rig, Stuck, eventually
from speed import Speedometer

PATIENCE_S = 180  # the longest wait with no job ending


class Trial:
    def __init__(self, load: Row, rig: Rig, rng: Random, meter: Speedometer) -> None:
        self.load, self.rig, self.rng, self.meter = load, rig, rng, meter
        self.batches = {f"b{i}": batch for i, batch in enumerate(load["batches"])}
        self.total = sum(len(batch["jobs"]) for batch in self.batches.values())
        self.submitted: dict[str, float] = {}
        self.waits: dict[str, float] = {}
        self.saved: dict[str, float] = {}  # with "early_download": the time from each submission until its outputs were saved
        self.meters: list[tuple[float, dict[int, tuple[float, float, float]]]] = []  # what `Rig.read_throttles` gave, and when
        self.progress = [(0.0, 0)]  # (seconds, jobs ended), whenever that count grew
        self.peak_disputes = 0
        self.idle_faults = 0  # those that came after the last job had ended, and so under no load
        self.readings: list[Row] = []  # the results and verdicts that clients saw; the last follows a restart of all coordinators
        self.tasks: list[Future[None]] = []
        self.over, self.out = threading.Event(), rig.folder / "out"

    def now(self) -> float:
        return time.monotonic() - self.start

    def run(self) -> None:
        for name, batch in self.batches.items():
            self.file(name).write_text("".join(json.dumps(line(job)) + "\n" for job in batch["jobs"]))
        self.start, self.began = time.monotonic(), time.time()
        with ThreadPoolExecutor(len(self.batches) + len(self.load["faults"]) + 2) as self.pool:
            submissions = [self.pool.submit(self.submit, name) for name in self.batches]
            self.tasks += [*submissions, self.pool.submit(self.inject), self.pool.submit(self.churn)]
            try:
                with self.meter:
                    self.watch()
                    if self.load.get("early_download"):
                        for submission in submissions:
                            submission.result()
                    else:
                        self.read(out=self.out)
                    self.wall_s = self.now()
                self.over.set()
                for task in self.tasks:
                    task.result()
            finally:
                self.over.set()
        if self.rig.network:  # what follows is not timed, and evidence is large
            self.rig.network.lift()
        eventually("end to the open disputes", lambda: not any(row["open_disputes"] for row in self.rig.rows("status")))
        self.read()
        self.rig.upset(self.rig.nodes, "kill", 0)
        self.read()

    def file(self, name: str) -> Path:
        return self.rig.folder / f"{name}.jsonl"

    def submit(self, name: str) -> None:
        if not self.over.wait(self.batches[name]["at_s"]):
            began, command = self.now(), ["submit", self.file(name), "--batch", name, *self.load["submit_flags"]]
            self.rig.call(*command)
            self.submitted[name] = began
            if self.load.get("early_download"):
                self.rig.follow([*command, "--out", self.out / name], self.over)
                self.saved[name] = self.now() - began

    def watch(self) -> None:
        while len(self.waits) < len(self.batches):
            for task in self.tasks:
                if task.done():
                    task.result()
            self.rig.check_alive()
            self.rig.read_meters()
            self.meters.append((self.now(), self.rig.read_throttles()))
            rows = self.rig.rows("status")
            ended = {row["batch"]: row["accepted"] + row["both_wrong"] + row["unresolved"] for row in rows}
            recalling = {row["batch"] for row in rows if row.get("open_recalls")}
            self.peak_disputes = max(self.peak_disputes, sum(row["open_disputes"] for row in rows))
            if sum(ended.values()) > self.progress[-1][1]:
                self.progress.append((self.now(), sum(ended.values())))
            elif self.now() - self.progress[-1][0] > PATIENCE_S:
                raise Stuck(f"no job ended for {PATIENCE_S} s: {rows[:3]}")
            for name, began in list(self.submitted.items()):
                if ended.get(name) == len(self.batches[name]["jobs"]) and name not in recalling:
                    self.waits.setdefault(name, self.now() - began)
            time.sleep(1 if self.rig.throttles else 0.2)  # slow machines leave the driver little room, and no figure of theirs rests on this

    def read(self, out: Path | None = None) -> None:
        results = []
        for name in list(self.submitted):
            where = ["--out", out / name] if out else []
            results += [{**row, "batch": name} for row in self.rig.rows("results", name, *where)]
        self.readings.append({"results": results, "verdicts": self.rig.rows("verdicts")})

    def churn(self) -> None:
        """Has machines join, turn and leave by the clock."""
        rig = self.rig
        changes = [(m.joins_s, i, rig.join) for i, m in enumerate(rig.machines) if m.joins_s]
        changes += [(m.turns_s, i, rig.turn) for i, m in enumerate(rig.machines) if m.joins_s < m.turns_s < m.leaves_s]
        changes += [(m.leaves_s - m.notice_s, i, rig.give_notice) for i, m in enumerate(rig.machines) if m.notice_s]
        changes += [(m.leaves_s, i, rig.leave) for i, m in enumerate(rig.machines) if m.leaves_s < math.inf]
        for at, i, change in sorted(changes, key=lambda c: c[0]):
            if self.over.wait(at - self.now()):
                return
            change(i)

    def inject(self) -> None:
        faults = list(self.load["faults"])
        faults += [{**f, "do": "copy", "at_done": f["at_done"] / 2} for f in faults if f["do"] == "rollback"]
        for fault in sorted(faults, key=lambda f: (f["at_done"], f["do"] != "copy")):
            while self.progress[-1][1] < fault["at_done"] * self.total:
                if self.over.wait(0.05):
                    return
            on_workers, workers = fault["target"] == "workers", list(self.rig.workers)
            print(f"{self.now():6.1f} s  {fault['do']} {fault['target']}", flush=True)
            self.idle_faults += fault["do"] != "copy" and self.progress[-1][1] == self.total
            if fault["do"] == "copy":
                for process in workers if on_workers else self.rig.nodes:
                    process.copy_disk()
            elif on_workers:
                hit = self.rng.sample(workers, round(fault["share"] * len(workers)))
                self.tasks.append(self.pool.submit(self.rig.upset, hit, fault["do"], fault["for_s"]))
            else:
                self.read()
                self.rig.upset(self.rig.pick(fault["target"]), fault["do"], fault["for_s"])

    def timings(self) -> dict[str, float]:
        def reached(share: float) -> float:
            return next(at for at, ended in self.progress if ended >= share * self.total)
        gaps = [b[0] - a[0] for a, b in zip(self.progress, self.progress[1:]) if 0 < a[1] < 0.9 * self.total]
        return {"wall_s": self.wall_s, "tail90_s": reached(1) - reached(0.9), "tail99_s": reached(1) - reached(0.99),
                "gap_s": max(gaps, default=0),
                "late_batch_s": max((wait for name, wait in self.waits.items() if name != "b0"), default=0)}
