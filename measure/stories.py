"""Each job's runs, as a node tells of them, and the phases of a night that follow from those."""
import http.client
import json
import math
import ssl
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from pathlib import Path

from fleet import Row

HALF_MOST_LAST = 0.5, 0.9, 1


class Node:
    """A connection with the administrator's token. The command line would take a process for each story, and omits when a job ended."""

    def __init__(self, address: str, keys: Path) -> None:
        self.link = http.client.HTTPSConnection(address, context=ssl.create_default_context(cafile=keys / "ca.pem"), timeout=40)
        self.headers = {"Authorization": "Bearer " + (keys / "admin.token").read_text().strip(), "Content-Type": "application/json"}

    def get(self, path: str, body: Row | None = None) -> bytes:
        self.link.request("POST" if body else "GET", path, body and json.dumps(body) or None, self.headers)
        if (response := self.link.getresponse()).status != 200:
            raise OSError(f"{path}: {response.read()!r}")
        return response.read()

    def job(self, batch: str, name: str) -> Row:
        return dict(json.loads(self.get("/twinstep.v1.LabService/GetJob", {"batch": batch, "job": name})))


@dataclass(frozen=True)
class Run:
    worker: str
    owner: str
    granted_s: float
    ended_s: float
    state: str
    rooted: bool

    @property
    def trusted(self) -> bool:
        return self.owner == "referee"

    def __str__(self) -> str:
        return f"{self.worker} {self.owner} {self.granted_s:.1f}-{self.ended_s:.1f} {self.state}"


@dataclass(frozen=True)
class Story:
    name: str
    runs: list[Run]
    outcome_s: float

    @property
    def last_root_s(self) -> float:
        return max((run.ended_s for run in self.runs if run.rooted), default=0)

    @property
    def ended_s(self) -> float:
        """A recall's run ends after the outcome."""
        return max(self.outcome_s, self.last_root_s)

    def __str__(self) -> str:
        return " | ".join([self.name, *map(str, self.runs), f"outcome {self.outcome_s:.1f}"])


def story(told: Row, began: float) -> Story:
    """Reads what `Node.job` returns. Times count from `began`, by the clock."""
    def since(ms: str) -> float:
        return int(ms) / 1e3 - began
    job = told["job"]
    runs = [Run(told["workers"][str(a["worker"])], a["owner"], since(a["grantedMs"]), since(a.get("endedMs", a["grantedMs"])),
                a["state"].removeprefix("ATTEMPT_STATE_").lower(), "root" in a) for a in job.get("attempts", [])]
    return Story(job["name"], runs, since(job["result"]["endedMs"]) if "result" in job else math.inf)


def spread(values: Iterable[float], *shares: float) -> list[float]:
    ordered = sorted(values) or [math.nan]
    return [ordered[min(len(ordered) - 1, int(share * len(ordered)))] for share in shares]


def slashed(values: Iterable[float]) -> str:
    return " / ".join(f"{value:.2f}" for value in values)


def first_and_last(stories: Iterable[Story], workers: Collection[str], wall_s: float) -> tuple[list[float], list[float]]:
    """When each of these workers got its first job, and when it ended its last run."""
    first, last = dict.fromkeys(workers, wall_s), dict.fromkeys(workers, 0.0)
    for run in (run for s in stories for run in s.runs if run.worker in first):
        first[run.worker], last[run.worker] = min(first[run.worker], run.granted_s), max(last[run.worker], run.ended_s)
    return list(first.values()), list(last.values())
