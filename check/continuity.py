"""A lab's night goes on through an upgrade that follows upgrading.md, and its scripts go on working. RELEASES is as in upgrades.py."""
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from overlaps import Command, visible
from record import Client
from upgrades import check_proofs, save_proofs, start_with, stop_cleanly
from users import truths
from world import World, continuing, ocean, sound_plume, staged, trial, until

LASTING = ["results monday", "results night", "verdicts", "alarms", "history", "token", "program", *(f"job monday j{n}" for n in range(20))]
PASSING = ["status", "report monday", "workers", "owner", "accounts", "checkpoint", "cluster status"]  # their values may change


def flags_of(binary: Path, *command: str) -> Iterator[tuple[str, ...]]:
    """Yields each command that `--help` lists, by itself and with each of its flags."""
    text = subprocess.check_output([binary, *command, "--help"], text=True).partition("Usage:")[2]
    yield from [command, *((*command, flag) for flag in re.findall(r"^ +(?:-\w, )?(--[\w-]+)", text, re.MULTILINE))]
    for name in set(re.findall(r"^  ([a-z]+)  +[A-Z]", text, re.MULTILINE)) - {"help", "completion"}:
        yield from flags_of(binary, *command, name)


def lacking(old: Any, new: Any, values: bool, place: str = "") -> Iterator[str]:
    """Yields the place of all that the old reply has, and the new one has not. The new one may have more."""
    if isinstance(old, dict) and isinstance(new, dict):
        for key in old:
            yield from lacking(old[key], new[key], values, f"{place}.{key}") if key in new else [f"{place}.{key}"]
    elif isinstance(old, list) and isinstance(new, list) and len(old) <= len(new):
        for n, pair in enumerate(zip(old, new)):
            yield from lacking(*pair, values, f"{place}[{n}]")
    elif type(old) is not type(new) or values and old != new:
        yield f"{place}: {old} is now {new}"


def replies(w: World) -> dict[str, Any]:
    notes: dict[str, dict[str, Any]] = {command: {"batch": command.split()[1]} if command.startswith(("results", "report")) else {} for command in LASTING + PASSING}
    return {command: w.call(*command.split(), "--json", **about)["lines"] for command, about in notes.items()}


@trial(on_request=True, **{"810e1c4c": {"release": "810e1c4c"}})
def by_the_book(w: World, release: str) -> None:
    """A `submit --out` and an `exec` are under way. The operator pauses, backs up, upgrades and resumes. The lab repeats both commands, and builds on old outputs."""
    def ensemble(out: str, members: int) -> list[object]:
        return ["exec", "--out", w.jobs.folder / out, "--", w.jobs.folder / "swarm", f"{{1..{members}}}", 30, 2]

    old, new, home = Path(w.client.binary), Path(w.binary), w.jobs.folder
    w.expect("D244", "commands and flags of the release that are gone", sorted(set(flags_of(old)) - set(flags_of(new))), [])
    w.jobs.add_program("plume")
    workers = [w.worker(name) for name in ("ada", "bob", "cy")] + [w.worker(kind, f"{kind}:rate=1,seed={w.seed + n}") for n, kind in enumerate(["lie", "flip"])]
    w.online()
    w.submit("monday", [sound_plume(w) if n % 2 else ocean(w.seed + n, 20_000) for n in range(20)])
    w.submit("sound", [sound_plume(w), ocean(1, 500, size=128)])
    w.take("monday", 300), w.take("sound", 120)
    staged("the release has given a verdict", w.read("verdicts"))
    w.insist(*ensemble("ended", 3), patience=0, limit=300)

    known = {line["batch"] for line in w.insist("status", "--json")["lines"]}
    commands = [Command(w, *ensemble("running", 60))]
    (of_exec,) = until("`exec` has a result", lambda: {line["batch"] for line in w.read("status") if line["accepted"]} - known, 200)
    w.insist("pause", of_exec, batch=of_exec)
    w.batches["night"] = [sound_plume(w) if n % 2 else ocean(n, 20_000) for n in range(120)]
    submit = ["submit", w.jobs.write_batch("night", w.batches["night"]), "--batch", "night", "--out", home / "night"]
    commands.append(Command(w, *submit))
    until("the night has results", lambda: w.status("night").get("accepted", 0) >= 10, 200)
    w.insist("pause", "night", batch="night")
    until("all is quiet", lambda: (lines := w.read("status")) and not any(
        line["started"] - line["accepted"] - line["both_wrong"] + line["open_disputes"] + line["open_recalls"] for line in lines), 300)
    staged("both batches have jobs left", all(line["accepted"] < line["jobs"] for line in map(w.status, ["night", of_exec])))
    for command in commands:
        command.end(5)
    proofs = save_proofs(w)
    w.insist("backup", home / "before-upgrade.tar")
    before = replies(w)
    stop_cleanly(w, workers)
    stop_cleanly(w, w.nodes)
    w.client.binary = new
    start_with(w, new, w.nodes + workers)
    w.cluster.leader()
    until("the workers are back", lambda: sum(line["state"] != "offline" for line in w.read("workers")) == len(before["workers"]))

    after = replies(w)
    staged("the release answered", all(before[command] for command in before if command != "alarms"))
    for command_line in before:
        w.expect("D245", f"what `{command_line} --json` no longer says", list(lacking(before[command_line], after[command_line], command_line in LASTING))[:9], [])
    check_proofs(w, release, proofs)
    w.insist("resume", "night"), w.insist("resume", of_exec)
    w.expect("D246", "the status of the repeated `submit --out`", Command(w, *submit).end(600), 0)
    w.expect("D246", "it has saved just the true outputs", visible(home / "night") == {name: e["sha256"] for name, e in truths(w, "night").items()}, True)
    truth = {str(n): w.jobs.run_natively("exec", {"name": str(n), "program": "swarm", "args": [str(n), "30", "2"]})["sha256"] for n in range(1, 61)}
    for out, members in [("running", 60), ("ended", 3)]:
        w.expect("D246", f"the status of the repeated `exec` of {out}", Command(w, *ensemble(out, members)).end(600), 0)
        w.expect("D246", "it has saved just the true outputs", visible(home / out) == dict(list(truth.items())[:members]), True)
    w.expect("D246", "batches that the repeats have added", sorted({line["batch"] for line in w.insist("status", "--json")["lines"]} - {line["batch"] for line in before["status"]}), [])
    w.jobs.add_program("plume")
    w.submit("tuesday", continuing(w, "monday", [f"j{n}" for n in range(1, 20, 2)]))
    w.insist("audit", "monday", batch="monday")
    w.releases = [Client(old, w.folder / "keys", w.folder, w.record)]
    w.finish(400, 120)
    w.expect("D71", "the status of `wait` for the audited batch", w.wait("monday", 60)["status"], 0)
