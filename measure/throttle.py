"""Machines that are slower than a core. Each is a control group with a quota of processor time. That needs root.

Unlike `--misbehave slow`, a quota slows all that a machine does, also the steps that it takes again for an answer, and a cheat can have one too.
"""
import errno
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from usage import Census

PERIOD_US = 50_000  # a busy machine hears a message up to this much later
GROUPS = Path("/sys/fs/cgroup")
# Where Linux mounts both versions, the first has the quotas and the second the meters.
BOTH_VERSIONS = (GROUPS / "unified").exists()
QUOTAS, METERS = (GROUPS / "cpu", GROUPS / "unified") if BOTH_VERSIONS else (GROUPS, GROUPS)


class Throttle:
    def __init__(self, name: str, cores: float) -> None:
        self.cores, self.quotas, self.meters = cores, QUOTAS / name, METERS / name

    def hold(self, pid: int) -> None:
        """Takes in a process, its descendants, and all that they start from now on."""
        for folder in {self.quotas, self.meters}:
            (folder / "cgroup.procs").write_text(str(pid))
            for member in Census().family(pid)[1:]:
                with suppress(ProcessLookupError):
                    (folder / "cgroup.procs").write_text(str(member))

    def read(self) -> tuple[float, float]:
        """Returns the seconds for which the machine has computed, at its own speed, and has waited for the disk."""
        used_us = int((self.meters / "cpu.stat").read_text().split()[1])
        waited_us = int((self.meters / "io.pressure").read_text().rpartition("total=")[2])
        return used_us / 1e6 / self.cores, waited_us / 1e6


def remove(folder: Path) -> None:
    """A jail outlasts its worker by a moment, and a group stays busy for a while after its last process has left its list."""
    deadline = time.monotonic() + 30
    while True:
        try:
            return folder.rmdir()
        except OSError as error:
            if error.errno != errno.EBUSY or time.monotonic() > deadline:
                raise
        time.sleep(0.05)


@contextmanager
def throttle(name: str, cores: float) -> Iterator[Throttle]:
    made, quota_us = Throttle(f"twinstep-measure-{os.getpid()}-{name}", cores), round(cores * PERIOD_US)
    with ExitStack() as folders:
        for folder in {made.quotas, made.meters}:
            folder.mkdir()
            folders.callback(remove, folder)
        settings: dict[str, object] = {"cpu.cfs_period_us": PERIOD_US, "cpu.cfs_quota_us": quota_us} if BOTH_VERSIONS else {"cpu.max": f"{quota_us} {PERIOD_US}"}
        for file, value in settings.items():
            (made.quotas / file).write_text(str(value))
        yield made
