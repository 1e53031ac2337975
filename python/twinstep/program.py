"""Runs the twinstep program, which holds every rule about the cluster. cmd/twinstep/internal/bridge is the other side."""

import collections
import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import threading
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import IO, Any

from . import errors

_BRIDGE_VERSION = 1
_LINES_IN_ERROR = 5
_LONGEST_TIMEOUT_S = 1e9
_ENDING = re.compile(rb"twinstep has ended with status (\d+)\n")
_ERROR_OF_STATUS = {2: errors.Invalid, 3: errors.Incomplete}


class Program:
    """The program that $TWINSTEP names, or else twinstep on the PATH, with a token."""

    def __init__(self, token: str) -> None:
        if not (path := shutil.which(os.environ.get("TWINSTEP") or "twinstep")):
            raise errors.Error("the twinstep program is needed too: put it on the PATH, or set TWINSTEP to its path")
        self._path, self._token = os.path.abspath(path), token

    def call(self, name: str, timeout_s: float, **fields: Any) -> Iterator[Any]:
        """Yields the items with which the Go client answers. One that comes with bytes has them as "parts"."""
        try:
            request = json.dumps({"Version": _BRIDGE_VERSION, "Call": name, **fields}, ensure_ascii=False, allow_nan=False).encode()
        except (TypeError, ValueError) as error:  # as for half of a surrogate pair, which Go would replace in silence
            raise errors.Invalid(str(error)) from None
        with self._start(["bridge", f"--timeout={min(timeout_s, _LONGEST_TIMEOUT_S):f}s"], subprocess.PIPE) as (process, replies):
            with contextlib.suppress(BrokenPipeError):  # it says why
                assert process.stdin
                process.stdin.write(request)
                process.stdin.flush()
            while (line := replies.readline()).endswith(b"\n"):
                reply = json.loads(line)
                if "error" in reply:
                    raise getattr(errors, reply["error"])(reply["text"])
                if "warning" in reply:
                    warn(reply["warning"])
                    continue
                if "sizes" in reply:
                    reply["item"]["parts"] = parts = [replies.read(size) for size in reply["sizes"]]
                    if list(map(len, parts)) != reply["sizes"]:
                        break  # it has died
                yield reply["item"]

    def command(self, words: Sequence[str], flags: Mapping[str, object], command: Sequence[str | os.PathLike[str]]) -> bytes:
        """Runs a command of the program that takes one of the lab's, and returns what it prints."""
        if isinstance(command, str):
            raise errors.Invalid("a command is a list of words, such as ['./model', '{seed}']")
        with self._start([*words, *_spell(flags), "--", *(os.fspath(word) for word in command)], subprocess.DEVNULL) as (_, printed):
            return printed.read()

    @contextlib.contextmanager
    def _start(self, arguments: Sequence[str], stdin: int) -> Iterator[tuple["subprocess.Popen[bytes]", IO[bytes]]]:
        environment = {name: value for name, value in os.environ.items() if name != "TWINSTEP"} | {"TWINSTEP_TOKEN": self._token, "TWINSTEP_SAY_STATUS": "1"}
        process = subprocess.Popen([self._path, *arguments], stdin=stdin, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=environment)
        assert process.stdout and process.stderr
        said: collections.deque[str] = collections.deque(maxlen=_LINES_IN_ERROR)
        statuses: list[int] = []
        relay = threading.Thread(target=_relay, args=(process.stderr, said, statuses), daemon=True)
        relay.start()
        try:
            yield process, process.stdout
        except BaseException:
            process.terminate()
            raise
        finally:
            process.stdout.close()
            status = process.wait()
            with contextlib.suppress(BrokenPipeError):
                if process.stdin:
                    process.stdin.close()
        relay.join()
        if status == 0 and not statuses:  # wait() also gives 0 if it cannot tell
            raise errors.Error("the twinstep program was killed, or is of an earlier release than this package")
        if status := status or statuses[-1]:
            raise _ERROR_OF_STATUS.get(status, errors.Error)("".join(said).rpartition("twinstep: ")[2].strip() or f"twinstep ended with status {status}")


def warn(text: str) -> None:
    """Warns at the caller's line, each time. warnings.warn would show a text only once, though the next output that it is about is another."""
    frame = sys._getframe()
    while frame.f_back and frame.f_globals.get("__package__") == __package__:
        frame = frame.f_back
    warnings.warn_explicit(text, UserWarning, frame.f_code.co_filename, frame.f_lineno, frame.f_globals.get("__name__", "<string>"))


def _relay(notes: IO[bytes], said: collections.deque[str], statuses: list[int]) -> None:
    """A notebook shows only what goes through sys.stderr."""
    with notes:
        for line in notes:
            if ending := _ENDING.search(line):
                statuses.append(int(ending[1]))
                continue
            said.append(line.decode(errors="replace"))
            print(said[-1], end="", file=sys.stderr, flush=True)


def _spell(flags: Mapping[str, Any]) -> Iterator[str]:
    """Turns keep=["a", "b"], env={"N": 1}, jail_only=True into --keep=a --keep=b --env=N=1 --jail-only=True."""
    for name, given in flags.items():
        if isinstance(given, Mapping):
            given = [f"{_word(name, key)}={_word(name, value)}" for key, value in given.items()]
        elif isinstance(given, (set, frozenset)):  # the same call must be the same command
            given = sorted(given, key=str)
        elif name == "input" and isinstance(given, os.PathLike):  # as for a Job
            name = "input_file"
        for value in given if _is_several(given) else [given]:
            if value is not None:
                yield f"--{name.replace('_', '-')}={_word(name, value)}"


def _is_several(given: object) -> bool:
    return isinstance(given, Iterable) and not isinstance(given, (str, bytes, os.PathLike))


def _word(flag: str, value: object) -> str:
    if value is None or _is_several(value):
        raise errors.Invalid(f"a value of {flag} must be text, a number or a path, not {type(value).__name__}")
    return os.fsdecode(value) if isinstance(value, (bytes, os.PathLike)) else f"{value}"
