"""The progress of a batch on standard error."""

import datetime
import sys
import time
from typing import Any

from .records import Batch

_BAR_COLUMNS = 20
_MIN_LINE_INTERVAL_S, _MAX_LINE_INTERVAL_S = 5, 300


class Progress:
    """A bar on a terminal or in a notebook. In a log, lines that grow rarer."""

    def __init__(self) -> None:
        self._redraws = sys.stderr.isatty() or "ipykernel" in sys.modules
        self._began = time.monotonic()
        self._next_line = self._began + _MIN_LINE_INTERVAL_S
        self._columns = 0

    def show(self, batch: Batch, outlook: dict[str, Any]) -> None:
        """The outlook rests on what workers say."""
        now = time.monotonic()
        percent = max(100 * batch.ended // batch.jobs, min(int(100 * outlook.get("share", 0)), 99))
        text = f"{percent}%  {batch.ended}/{batch.jobs}"
        if "left_ms" in outlook and not batch.done:
            text += f"  about {datetime.timedelta(seconds=int(outlook['left_ms']) // 1000 + 1)} left"
        elif "open_ended_ms" in outlook and not batch.done:
            text += "  time left unknown until a run ends"
        if batch.ended > batch.accepted:
            text += f"  {batch.ended - batch.accepted} not accepted"
        if self._redraws:
            full = _BAR_COLUMNS * percent // 100
            line = f"{'█' * full}{'░' * (_BAR_COLUMNS - full)} {text}"
            print("\r" + line.ljust(self._columns), end="\n" if batch.done else "", file=sys.stderr, flush=True)
            self._columns = len(line)
        elif batch.done or now >= self._next_line:
            print(f"{batch.name}: {text}", file=sys.stderr, flush=True)
            self._next_line = _next_line(self._began, now)


def _next_line(began: float, now: float) -> float:
    return now + min(max((now - began) / 4, _MIN_LINE_INTERVAL_S), _MAX_LINE_INTERVAL_S)
