"""What a process and its descendants use. Nobody waits for some jails, so the kernel forgets their time, and it has to be read while they live."""
import os
from collections import defaultdict
from contextlib import suppress
from pathlib import Path


def read_stat(pid: int) -> list[str]:
    """The fields of /proc/PID/stat, from the one after the command's name."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def own_ticks(pid: int) -> int:
    return sum(map(int, read_stat(pid)[11:13]))


class Census:
    """Every process, at one moment."""

    def __init__(self) -> None:
        self.stats: dict[int, list[str]] = {}
        self.children: dict[int, list[int]] = defaultdict(list)
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with suppress(OSError):  # it may have ended meanwhile
                self.stats[pid] = read_stat(pid)
                self.children[int(self.stats[pid][1])].append(pid)

    def family(self, pid: int) -> list[int]:
        members = [pid] * (pid in self.stats)
        for member in members:
            members += self.children[member]
        return members


class Usage:
    """The sums over all lives of one coordinator or worker."""

    def __init__(self) -> None:
        self.cpu_s = self.peak_mb = self.written_mb = 0.0
        self.seen: dict[tuple[int, str], int] = {}  # in this life: each descendant's own ticks, by its id and its time of birth

    def note(self, census: Census, pid: int) -> None:
        for member in census.family(pid):
            stat = census.stats[member]
            self.seen[member, stat[19]] = int(stat[11]) + int(stat[12])

    def end_life(self, pid: int) -> None:
        self.note(census := Census(), pid)
        family = census.family(pid)
        # Each count misses something: the kernel's those jails, and ours the last moments of whatever has ended.
        kernels = sum(int(ticks) for member in family for ticks in census.stats[member][11:15])
        self.cpu_s += max(kernels, sum(self.seen.values())) / os.sysconf("SC_CLK_TCK")
        self.seen = {}
        status = Path(f"/proc/{pid}/status").read_text().splitlines()
        self.peak_mb = max([self.peak_mb, *(int(line.split()[1]) / 1024 for line in status if line.startswith("VmHWM"))])
        for member in family:
            with suppress(OSError):
                self.written_mb += int(Path(f"/proc/{member}/io").read_text().split("\nwrite_bytes:")[1].split()[0]) / 1e6
