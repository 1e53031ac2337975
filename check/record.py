"""The record, and the only way in which the kit talks to a cluster: twinstep's command line.

A record has one JSON object per line. Each has an `event` and a `time`. The README lists the events.
"""
import json
import os
import subprocess
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class Record:
    """Appends events to FOLDER/record.jsonl. Any thread may call it."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.file = os.open(folder / "record.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def add(self, event: str, **fields: object) -> Event:
        entry = {"event": event, "time": time.time(), **fields}
        os.write(self.file, (json.dumps(entry) + "\n").encode())
        return entry


def load(folder: Path | str) -> list[Event]:
    """Returns the events of every record under folder, in order of time, and then the cheats' confessions."""
    events = [json.loads(line) for path in Path(folder).rglob("record.jsonl") for line in path.open()]
    events.sort(key=lambda event: float(event["time"]))
    for path in Path(folder).rglob("*.confessions"):
        events += [{"event": "confession", "worker": path.stem, **json.loads(line)} for line in path.open()]
    return events


class Client:
    """Runs twinstep's commands, and records each with its reply."""

    def __init__(self, binary: Path, keys: Path, folder: Path, record: Record) -> None:
        self.binary, self.record = binary, record
        self.env = {"PATH": os.environ["PATH"], "XDG_STATE_HOME": str(folder / "state"), "TMPDIR": str(folder), "TWINSTEP": str(binary)}
        self.token = (keys / "admin.token").read_text().strip()

    def call(self, *command: object, limit: float | None = 90, offline: bool = False, save: Path | None = None,
             env: dict[str, str] | None = None, cwd: Path | None = None, **notes: object) -> Event:
        """Runs one command, and kills it after `limit` seconds, in which case its status is None.

        Standard output goes to the file `save` if that is given. `env` adds variables, or overrides the token.
        `notes` tell the checker what the call was about.
        """
        args, began = [str(arg) for arg in command], time.time()
        env = {**self.env, **({} if offline else {"TWINSTEP_TOKEN": self.token}), **(env or {})}
        status: int | None
        try:
            done = subprocess.run([self.binary, *args], env=env, cwd=cwd, capture_output=True, timeout=limit)
            status, out, err = done.returncode, done.stdout, done.stderr
        except subprocess.TimeoutExpired as killed:
            status, out, err = None, b"", killed.stderr or b""
        if args[0] == "logs":
            notes["printed"] = [out.decode(errors="replace"), err.decode(errors="replace")]
        if save:
            save.write_bytes(out)
        lines = [json.loads(line) for line in out.splitlines()] if "--json" in args else []
        return self.record.add("call", began=began, args=args, status=status, lines=lines,
                               stderr=err.decode(errors="replace")[-2000:], **notes)

    def insist(self, *args: object, patience: float = 240, **options: Any) -> Event:
        """Repeats a command until it succeeds, as a user would through an outage."""
        deadline = time.time() + patience
        while (reply := self.call(*args, **options))["status"] != 0:
            if time.time() > deadline:
                raise TimeoutError(f"{' '.join(reply['args'])} failed for {patience} s: {reply['stderr']}")
            time.sleep(0.5)
        return reply
