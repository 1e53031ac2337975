"""A batch's progress on standard error."""

import collections
import datetime
import sys
import time

_BAR_COLUMNS = 20
_RATE_SAMPLES = 600
_MIN_LINE_INTERVAL_S, _MAX_LINE_INTERVAL_S = 5, 300


class Progress:
    """A bar on a terminal or in a notebook. In a log, lines that grow rarer."""

    def __init__(self):
        self._redraws = sys.stderr.isatty() or "ipykernel" in sys.modules
        self._samples = collections.deque(maxlen=_RATE_SAMPLES)
        self._began = time.monotonic()
        self._next_line = self._began + _MIN_LINE_INTERVAL_S
        self._columns = 0

    def show(self, batch):
        now = time.monotonic()
        text = self._describe(batch, now)
        if self._redraws:
            full = _BAR_COLUMNS * batch.ended // batch.jobs
            line = f"{'█' * full}{'░' * (_BAR_COLUMNS - full)} {text}"
            print("\r" + line.ljust(self._columns), end="\n" if batch.done else "", file=sys.stderr, flush=True)
            self._columns = len(line)
        elif batch.done or now >= self._next_line:
            print(f"{batch.name}: {text}", file=sys.stderr, flush=True)
            self._next_line = now + min(max((now - self._began) / 4, _MIN_LINE_INTERVAL_S), _MAX_LINE_INTERVAL_S)

    def _describe(self, batch, now):
        self._samples.append((now, batch.ended))
        then, ended_then = self._samples[0]
        text = f"{100 * batch.ended // batch.jobs}%  {batch.ended}/{batch.jobs}"
        if ended_then < batch.ended < batch.jobs:
            left_s = (batch.jobs - batch.ended) * (now - then) / (batch.ended - ended_then)
            text += f"  {datetime.timedelta(seconds=int(left_s) + 1)} left"
        if batch.ended > batch.accepted:
            text += f"  {batch.ended - batch.accepted} not accepted"
        return text
