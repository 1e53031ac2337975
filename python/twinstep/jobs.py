"""Jobs and their inputs, and how the twinstep program is told of them."""

import base64
import hashlib
import numbers
import shutil
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .errors import Invalid

_MAX_COPIED_BYTES = 32 << 10


@dataclass(frozen=True)
class Output:
    """An accepted job's output, as another job's input. It stays in the cluster. The job "*" is each of the batch's, in a folder of its name."""

    batch: str
    job: str
    #: One file or directory of it, or "." for all.
    file: str = "."


@dataclass(frozen=True)
class File:
    """An input under a name of your choosing. Text or bytes are its contents, and a Path is where they are."""

    name: str
    source: str | bytes | Path | Output


@dataclass(frozen=True)
class Job:
    """One run of a program. Its name is unique in its batch, and safe as a file name."""

    name: str
    program: str
    #: An executable runs to its exit. For it this is only an upper bound, and may be None.
    steps: int | None = None
    #: Text or bytes are the input itself. A Path names a file that holds it.
    #: For an executable it is the standard input.
    input: str | bytes | Path = b""
    #: For an executable: its arguments, and its input files. A Path is a file, or a directory
    #: whose files it gets. Where they overlap, the last counts.
    args: Sequence[str] = ()
    files: Sequence[Path | Output | File] = ()
    #: About how long one run takes. Give it to all jobs of a batch, or to none. The longest then start first.
    run_s: float = 0

    def __post_init__(self) -> None:
        for field in ("args", "files"):
            if isinstance(given := getattr(self, field), Iterator):  # it can be read only once
                if not (items := tuple(given)):
                    raise Invalid(f"the {field} of {self.name} are an iterator that is empty, perhaps because another job has used it up: give a list")
                object.__setattr__(self, field, items)


def describe(jobs: Iterable[Job], scratch: Path) -> list[dict[str, Any]]:
    """Returns the jobs as the Go client has them. They may name files in scratch."""
    described = []
    # A generator may write a file anew for each job, and the files are read only after the last.
    versions = None if isinstance(jobs, (list, tuple)) else _Versions(scratch)
    for job in jobs:
        described.append(fields := _describe_job(job))
        if versions:
            versions.note(fields, "InputFile")
            for file in fields["Files"]:
                versions.note(file, "Path")
    if versions:
        versions.settle()
    return described


def _describe_job(job: Job) -> dict[str, Any]:
    if not isinstance(job.input, (str, bytes, Path)):
        raise Invalid(f"the input of {job.name} must be text, bytes or a Path, not {type(job.input).__name__}")
    if isinstance(job.args, str) or not all(isinstance(arg, str) for arg in job.args):
        raise Invalid(f"the args of {job.name} must be a list of strings")
    source = {"InputFile": str(job.input.absolute())} if isinstance(job.input, Path) else {"Input": _encode(job.input)}
    return {
        "Name": job.name, "Program": job.program, "Steps": _steps(job.name, job.steps), "RunTime": round(job.run_s * 1e9),
        "Args": list(job.args), "Files": [_describe_file(item) for item in job.files], **source,
    }


def _describe_file(item: Path | Output | File) -> dict[str, Any]:
    if not isinstance(item, (Path, Output, File)):
        raise Invalid(f"a job's files are each a Path, a File or an Output, not {type(item).__name__}")
    name, source = (item.name, item.source) if isinstance(item, File) else ("", item)
    if isinstance(source, Output):
        return {"Name": name, "OutputOf": f"{source.batch}/{source.job}", "From": source.file}
    if isinstance(source, Path):
        return {"Name": name, "Path": str(source.absolute())}
    if not isinstance(source, (str, bytes)):
        raise Invalid(f"the file {name} must be text, bytes, a Path or an Output, not {type(source).__name__}")
    return {"Name": name, "Data": _encode(source)}


def _encode(data: str | bytes) -> str:
    return base64.b64encode(data.encode() if isinstance(data, str) else data).decode()


def _steps(name: str, steps: Any) -> int:
    """Allows 2e5, but rounds nothing: 0.3 / 0.1 is a little under 3, and only the caller knows what was meant."""
    if steps is None:
        return 0
    if isinstance(steps, bool) or not isinstance(steps, numbers.Real) or steps % 1 != 0 or steps < 0:
        raise Invalid(f"the steps of {name} must be a whole number, not {steps!r}; round() it if that is what you mean")
    return round(steps)


class _Versions:
    """Keeps each small input as it was when its job was made."""

    def __init__(self, scratch: Path) -> None:
        self._scratch = scratch
        self._copies: dict[tuple[Path, object], Path] = {}
        self._uses: list[tuple[dict[str, Any], str, object]] = []

    def note(self, fields: dict[str, Any], key: str) -> None:
        if key not in fields:
            return
        stamp, is_small = _stamp(path := Path(fields[key]))
        self._uses.append((fields, key, stamp))
        if is_small and (path, stamp) not in self._copies:
            self._copies[path, stamp] = copy = Path(tempfile.mkdtemp(dir=self._scratch), path.name)
            if path.is_dir():
                shutil.copytree(path, copy, dirs_exist_ok=True)
            else:
                shutil.copy2(path, copy)

    def settle(self) -> None:
        now = {path: _stamp(path)[0] for path in {Path(fields[key]) for fields, key, _ in self._uses}}
        for fields, key, stamp in self._uses:
            if now[path := Path(fields[key])] == stamp:
                continue
            if (path, stamp) not in self._copies:
                raise Invalid(f"the input {path} changed while it was being submitted")
            fields[key] = str(self._copies[path, stamp])


def _stamp(path: Path) -> tuple[bytes, bool]:
    """Returns something that changes with an input, and whether that is small. Two quick writes can leave a file with the same time."""
    try:
        files = {file: file.stat() for file in _files_at(path)}
        is_small = sum(status.st_size for status in files.values()) <= _MAX_COPIED_BYTES
        facts = [(file, file.read_bytes() if is_small else (s.st_ino, s.st_size, s.st_mtime_ns, s.st_ctime_ns)) for file, s in files.items()]
    except OSError as error:
        raise Invalid(f"cannot read the input {path}: {error}") from None
    return hashlib.sha256(repr(facts).encode()).digest(), is_small


def _files_at(path: Path) -> Iterator[Path]:
    if path.is_dir():
        for inside in sorted(path.iterdir()):
            yield from _files_at(inside)
    elif path.is_file():
        yield path
    else:
        raise Invalid(f"the input {path} is not a regular file")
