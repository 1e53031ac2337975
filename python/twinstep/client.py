"""The client."""

import csv
import json
import os
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from . import ensemble
from .errors import Incomplete, Invalid
from .jobs import Job, describe
from .program import Program, warn
from .progress import Progress
from .records import Batch, Result


class Client:
    """Talks to one cluster, through the twinstep program.

    The token defaults to $TWINSTEP_TOKEN. A call goes on trying for timeout_s
    while no node can serve it.
    """

    def __init__(self, token: str | None = None, timeout_s: float = 60) -> None:
        if token is None:
            token = os.environ.get("TWINSTEP_TOKEN")
        if not token:
            raise Invalid("no token: pass one, or set TWINSTEP_TOKEN")
        self._program, self.timeout_s = Program(token), timeout_s
        self._submitted: dict[str, int] = {}  # when it has submitted each batch, by name
        list(self._call("check", ""))

    def close(self) -> None:
        """Nothing stays open between calls."""

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def map(
        self, command: Sequence[str | os.PathLike[str]], table: str | os.PathLike[str] | Iterable[Mapping[str, object]], out: str | os.PathLike[str],
        *, partial: bool = False, **flags: object,
    ) -> dict[str, Path]:
        """Runs a command for each row of a table, as `twinstep exec --table` does, and returns the folders of outputs in the order of the rows.

        The table is a file, or rows such as DataFrame.to_dict("records") gives. "{kappa}" in the command is a row's cell in that column.
        The other flags of exec are keywords, as in keep=["*.nc"]. It raises Incomplete unless every member has its output. The same call carries on.
        With after=, the members that have no output there are left out. That raises Incomplete too, once the others have run, unless partial is true.
        """
        with tempfile.TemporaryDirectory(prefix="twinstep-") as scratch:
            if not isinstance(table, (str, os.PathLike)):
                table = _write_table(list(table), Path(scratch, "members.csv"))
            self._program.command(["exec"], {"table": os.fspath(table), "out": os.fspath(out), **flags}, command)
        memo = json.loads(Path(out, ".twinstep-exec.json").read_bytes())
        if (left_out := memo.get("night", {}).get("left_out")) and not partial:
            raise Incomplete(f"{len(left_out)} of the members had no output to go on from, such as {left_out[0]}: pass partial=True for the folders of the others")
        return {name: Path(out, name) for name in memo["lineup"]["order"]}

    def add_program(self, name: str, command: Sequence[str | os.PathLike[str]], **flags: object) -> str:
        """Tries a command here and adds it, as `twinstep program add` does, whose flags are keywords. Returns what a Job calls this version."""
        added = json.loads(self._program.command(["program", "add", "--json", name], flags, command))
        return f"{name}@{added['digest']}"

    # both_at_once and trusted_share are off for the reasons that cmd/twinstep/internal/cli/options.go gives beside their flags, with their figures. See
    # journal/blind-pairing.md.
    def submit(
        self, batch: str, jobs: Iterable[Job], *, priority: int = 0, deadline_s: float | None = None, trusted_share: float = 0,
        both_at_once: bool = False, draw_share: float = 0, run_s: float = 0, leg_s: float = 0, leg_steps: int = 0,
    ) -> Batch:
        """Durably stores all of the jobs, or none.

        The same jobs under the same name again change nothing; others raise Exists.
        A repeat with other options warns that the batch keeps its own.
        A large input is uploaded once, however many jobs share it.
        both_at_once is twice as fast for a small batch, but lets colluders tell when they hold both attempts.
        draw_share is the share of the declared slots among which each checker is drawn; 0 means one half.
        run_s is the least that a run is expected to take.
        leg_s, or leg_steps, cuts runs of days into legs. A lost machine then costs at most a leg, but every leg's pair needs an honest worker.
        """
        if deadline_s is not None and deadline_s < 0.001:
            raise Invalid("deadline_s must be at least 0.001")
        options = {
            "priority": priority, "deadline_after_ms": round(1000 * (deadline_s or 0)), "trusted_share": trusted_share, "both_at_once": both_at_once,
            "draw_share": draw_share, "run_ms": round(1000 * run_s), "leg_ms": round(1000 * leg_s), "leg_steps": leg_steps,
        }
        with tempfile.TemporaryDirectory(prefix="twinstep-") as scratch:
            [stored] = self._call("submit", batch, Jobs=describe(jobs, Path(scratch)), Options=options)
        self._submitted[batch] = self._submitted[stored["batch"]["name"]] = stored["submitted_ms"]
        kept = {key: float((stored["options"] or {}).get(key, 0)) for key in options}
        if ignored := [f"{key} {kept[key]:.15g}, not {asked}" for key, asked in options.items() if kept[key] != asked]:
            warn(f"{batch} already existed, and keeps {'; '.join(ignored)}: submit under another name")
        return Batch(**stored["batch"])

    def status(self, batch: str) -> Batch:
        return self._steer("status", batch)

    def timeline(self, batch: str) -> dict[str, Any]:
        """Says where the batch's time has gone, while it runs and afterwards. The keys are those of `twinstep timeline --json`."""
        [timeline] = self._call("timeline", batch)
        return dict(timeline)

    def wait(self, batch: str, *, progress: bool = True) -> Batch:
        """Returns once every job has its outcome, whatever that is, and no recall is open. See Batch.whole.

        It also returns, with a warning, if the batch is paused, or cannot end until a lost file is uploaded again.
        """
        bar = Progress()
        for now in self._call("wait", batch):
            status = Batch(**now["batch"])
            if progress:
                bar.show(status, now["outlook"] or {})
        return status

    def cancel(self, batch: str) -> Batch:
        """Ends the jobs that have no outcome yet as unresolved. Results so far are kept."""
        return self._steer("cancel", batch)

    def cancel_job(self, batch: str, job: str) -> bool:
        """Ends one job as unresolved, when its turn comes if it has not started. Returns False if it had already ended."""
        [cancelled] = self._call("cancel_job", batch, Job=job)
        return bool(cancelled)

    def printed(self, batch: str, job: str) -> tuple[str, str] | None:
        """Returns the ends of a running job's stdout and stderr, without control codes, or None if no worker says.

        They are UNVERIFIED: the worker may make them up. The verified ones are among the job's output files.
        """
        streams = list(self._call("printed", batch, Job=job))
        return (streams[0], streams[1]) if streams else None

    def pause(self, batch: str) -> Batch:
        """Starts no more jobs of the batch until it is resumed. Those that have started run to their end."""
        return self._steer("pause", batch)

    def resume(self, batch: str, *, priority: int | None = None) -> Batch:
        """Lets a paused batch go on. A priority replaces the batch's own, also if it was not paused."""
        return self._steer("resume", batch, Priority=priority)

    def results(self, batch: str) -> Iterator[Result]:
        """Yields the jobs that have ended so far."""
        for fields in self._call("results", batch):
            yield Result(**fields | {"owners": tuple(fields["owners"])})

    # with_alarms gains a look at wrong outputs. It is off lest they be used; turn it on only to study one. The gain was not measured. See
    # journal/chains.md.
    def outputs(self, batch: str, *, with_alarms: bool = False) -> Iterator[tuple[str, bytes | dict[str, bytes]]]:
        """Yields the name and the checked output of each job accepted so far.

        An executable's output is a dict of the files that it wrote.
        An output that has an alarm is wrong. It is left out with a warning, unless with_alarms is true.
        One that is recalled may yet prove wrong, and comes with a warning.
        At the end it warns if any has got an alarm or a recall since it was listed.
        """
        return self._outputs(batch, WithAlarms=with_alarms)

    def as_completed(self, batch: str) -> Iterator[tuple[str, bytes | dict[str, bytes]]]:
        """Is outputs() for a batch that is still running. It yields each output soon after its job is accepted.

        At the batch's end it raises Incomplete unless the batch is whole. So it does if an output that it has yielded has got an alarm.
        """
        return self._outputs(batch, AsTheyCome=True)

    def failed_files(self, batch: str) -> Iterator[tuple[str, dict[str, bytes]]]:
        """Yields the name of each job whose executable failed, and the files that it wrote until then."""
        return self._outputs(batch, Failed=True)

    # partial, here and in map and dataset, gains the outputs of a batch that lacks some. It is off because missing members bias an ensemble; turn it
    # on if you allow for them. The gain was not measured. No journal entry is about it.
    def download(self, batch: str, directory: str | os.PathLike[str], *, partial: bool = False) -> list[Path]:
        """Streams each accepted output to directory/NAME, which appears only once it is checked.

        An executable's output is a folder of the files that it wrote.
        If a job has no output, or one that is lost or has an alarm, this saves the others and raises Incomplete,
        unless partial is true. Whatever has a job's name and is not exactly its output is moved into a hidden folder,
        and nothing is deleted. The outputs are synced to the disk before this returns.
        It also raises Incomplete while an output that it saved, or one that it was built on, has a recall pending.
        With partial, that is a warning.
        """
        [saved] = self._call("download", batch, Directory=os.fspath(directory))
        if "missing" in saved and not partial:
            raise Incomplete(f"{batch}: {saved['missing']}")
        if saved.get("recalled"):
            warn(f"{saved['recalled']} outputs of {batch} are recalled, and may yet prove wrong")
        return [Path(directory, name) for name in saved["names"]]

    # grid gains a dimension for each parameter. It is off because not every batch is a grid; turn it on for a full sweep. The gain was not
    # measured. No journal entry is about it.
    def dataset(
        self, batch: str, file: str = "**/*.nc", *, grid: bool = False, parameters: Mapping[str, Mapping[str, object]] | None = None,
        preprocess: Callable[[Any], Any] | None = None, partial: bool = False,
    ) -> Any:
        """Returns one NetCDF file of each job, together as an xarray.Dataset in memory.

        file is a name or a pattern. The dataset has a dimension "job", and along it a coordinate for each
        parameter. With grid, each parameter is a dimension instead. Parameters are read from names such as
        "seed=7,wind=100", unless you give them by job. preprocess gets each job's dataset before it is
        loaded, and may return a part of it. As in download, a missing output raises Incomplete unless partial is true.
        """
        with tempfile.TemporaryDirectory(prefix="twinstep-") as directory:
            return ensemble.combine(self.download(batch, directory, partial=partial), file, parameters, grid, preprocess)

    def receipt(self, batch: str, job: str = "") -> str:
        """Returns the receipt of a batch that has ended, or of one job, for a reviewer to check with `twinstep verify`.

        It says how each job ended, whatever that is.
        """
        [text] = self._call("receipt", batch, Job=job)
        return str(text)

    def _call(self, name: str, batch: str, **fields: Any) -> Iterator[Any]:
        return self._program.call(name, self.timeout_s, Batch=batch, SubmittedMs=self._submitted.get(batch, 0), **fields)

    def _steer(self, name: str, batch: str, **fields: Any) -> Batch:
        [now] = self._call(name, batch, **fields)
        return Batch(**now["batch"])

    def _outputs(self, batch: str, **selection: bool) -> Iterator[tuple[str, Any]]:
        for output in self._call("outputs", batch, Selection=selection):
            state, *files = output["parts"]
            yield output["job"], dict(zip(output["names"], files)) if output["has_files"] else state


def _is_missing(cell: object) -> bool:
    """Tells NaN, pandas's NA and NaT, and NumPy's masked value by how they print, since neither library need be installed."""
    return not isinstance(cell, (str, os.PathLike)) and str(cell).lower() in ("nan", "<na>", "nat", "--")


def _write_table(rows: Sequence[Mapping[str, object]], path: Path) -> Path:
    if not rows or any(not isinstance(row, Mapping) or row.keys() != rows[0].keys() for row in rows):
        raise Invalid('a table is a file, or rows that are dicts with the same keys; for a DataFrame, give its to_dict("records")')
    rows = [{name: None if _is_missing(cell) else cell for name, cell in row.items()} for row in rows]
    for number, row in enumerate(rows, 1):  # a table's reader tidies what spreadsheets leave, but these are the caller's own values
        cells = [str(cell) for cell in row.values() if cell is not None]
        if not any(cells) or any(cell != cell.strip() or "\r" in cell for cell in cells):
            raise Invalid(f"row {number} is empty, or has a cell with a carriage return or with a space at one end")
    with path.open("w", newline="", encoding="utf-8") as file:
        writer = csv.DictWriter(file, list(rows[0]), quoting=csv.QUOTE_ALL)
        writer.writeheader()
        writer.writerows(rows)
    return path
