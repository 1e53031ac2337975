"""What the cluster says of batches and jobs."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Batch:
    """How far a batch was when it was asked."""

    name: str
    jobs: int
    accepted: int
    both_wrong: int
    unresolved: int
    open_disputes: int
    #: Accepted outputs that have since been shown to be wrong.
    alarms: int
    #: Accepted jobs that are being run again, or were built on one that is being checked again.
    open_recalls: int
    #: Those whose recall cannot be made at present, mostly for want of a third party.
    blocked_recalls: int
    #: Accepted outputs that no node has. They are recalled, to compute them again.
    lost_outputs: int
    #: Why it starts no more jobs until it is resumed, or None.
    paused: str | None
    #: Set in place of whole if the cluster's history was rewritten, since an alarm may be gone. See Rewritten.
    rewritten: bool = False
    #: Every job has its outcome, and no recall is open.
    done: bool = False
    #: Every output can be used.
    whole: bool = False

    @property
    def ended(self) -> int:
        return self.accepted + self.both_wrong + self.unresolved


@dataclass(frozen=True)
class Result:
    """How a job ended: "accepted", "both-wrong" or "unresolved". It never changes, but may get an alarm."""

    name: str
    outcome: str
    #: Why it was not accepted.
    reason: str | None
    #: The output's digest in hex, its size, and who vouched for it. The digest of an
    #: executable's files is that of what sha256sum prints for them, sorted by name.
    sha256: str | None
    size: int | None
    owners: tuple[str, ...]
    #: The accepted output has been shown to be wrong.
    alarm: bool
    #: For an executable: the step in which it exited or failed.
    ran_steps: int | None = None
    #: The output, or one that it was built on, is being checked again, and may yet get an alarm.
    recalled: bool = False
    #: No node has the output. It is computed again if that is possible.
    lost: bool = False
