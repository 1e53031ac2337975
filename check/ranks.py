"""Jobs with ranks of MPI, on workers with more cores than ranks and with fewer. The truth comes from the real mpirun."""
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from cluster import Process
from jobs import MODELS
from known import listing
from legs import expect_right, follow
from lost import Line, expect_clean, kill_leader, runs, terminate, verified_receipt
from world import World, beside, long_faults, ocean, pardon, staged, trial, until, watch


def add_ring(w: World) -> None:
    """The program is a script, whose first argument is the number of ranks."""
    staged("Open MPI is installed", shutil.which("mpicc") and shutil.which("ompi_info"))
    script = w.jobs.folder / "ring"
    subprocess.run(["mpicc", "-O2", "-o", f"{script}.bin", MODELS / "ranks" / "ring.c"], check=True)
    script.write_text(f'#!/bin/sh\nn=$1\nshift\nmpirun --allow-run-as-root --oversubscribe --bind-to none --mca btl self,vader '
                      f'--mca mpi_yield_when_idle 1 -np "$n" {script}.bin "$@"\necho done\n')
    script.chmod(0o755)
    w.insist("program", "add", "ring", "--", script, 4, 1, 200, patience=0, limit=200)


def ring(w: World, steps: int, ranks: int = 4) -> Line:
    return {"program": "ring", "args": [str(ranks), str(w.rng.getrandbits(30)), str(steps)]}


def expect_one_root(w: World) -> None:
    for batch, jobs in w.batches.items():
        for job in jobs:
            roots = {run["root"] for run in runs(w, batch, job["name"]) if run.get("root") and not run["worker"].startswith("liar")}
            w.expect("D144", f"the honest roots of {batch}/{job['name']}", len(roots), 1)


def processor_seconds(worker: Process) -> float:
    """Of all the processes of its user, and of those that they have waited for."""
    ticks = 0
    for path in Path("/proc").glob("[0-9]*"):
        try:
            if f"Uid:\t{worker.user}\t" in (path / "status").read_text():
                ticks += sum(map(int, (path / "stat").read_text().rsplit(")", 1)[1].split()[11:15]))
        except OSError:
            pass
    return ticks / os.sysconf("SC_CLK_TCK")


@trial(killed={"gently": False}, terminated={"gently": True})
def fewer_cores(w: World, gently: bool) -> None:
    """Ada checks a lie inside a rank. She is stopped twice, and goes on with one core and then with three. She must win the dispute."""
    add_ring(w)
    w.submit("night", [ring(w, 4000)], "--run-time", "120s")
    liar = w.worker("liar", f"lie:rate=1,seed={w.seed},step=5", declared=4, slots=4)
    until("the liar has committed", lambda: w.attempts("night", "j0", liar, "committed"), 400)
    ada = w.worker("ada", declared=4, slots=4, flags=["--grace", "2s"])
    for slots in (1, 3):
        until("Ada checks", lambda: w.attempts("night", "j0", ada, "running"))
        time.sleep(7)
        staged("she is in mid-run", w.attempts("night", "j0", ada, "running"))
        terminate(w, ada, 2) if gently else w.kill(ada)
        ada.command[ada.command.index("--slots") + 1] = str(slots)
        w.start(ada)
    kill_leader(w)
    w.worker("bob", declared=2, slots=2)
    w.finish(600, 200)
    staged("Ada has resumed her run", w.logged([ada], "resuming a run"))
    w.expect("D145", "the verdicts", [[line["worker"], line["step"]] for line in w.read("verdicts")], [["liar", 5]])
    expect_one_root(w)
    expect_right(w, "D144")
    expect_clean(w, "D145", "ada", "bob")


@trial()
def lost_ranks(w: World) -> None:
    """A run on four cores is lost, and the referee finishes it on one. The other run has one slot, and must keep to one core."""
    add_ring(w)
    bob = w.worker("bob")
    w.submit("night", [ring(w, 2500)], "--run-time", "30s")
    until("Bob runs it", lambda: w.attempts("night", "j0", bob, "running"))
    began, used = time.time(), processor_seconds(bob)
    time.sleep(8)
    cores = (processor_seconds(bob) - used) / (time.time() - began)
    w.expect("D146", f"a worker with one slot uses {cores:.2f} cores, which is under 1.3", cores < 1.3, True)
    until("Bob has committed", lambda: w.attempts("night", "j0", bob, "committed"), 400)
    ada = w.worker("ada", declared=4, slots=4)
    until("Ada checks", lambda: w.attempts("night", "j0", ada, "running"))
    time.sleep(5)
    w.wipe(ada)
    w.finish(600)
    staged("her run was finished", any("finished_by" in run for run in runs(w)))
    expect_right(w, "D144")
    verified_receipt(w, "D94")
    expect_clean(w, "D93", "ada", "bob")


@trial()
def failing_ranks(w: World) -> None:
    """A deadlock, a call that twinstep lacks, a bad rank and 65 ranks must each fail the job by name, though the script would go on."""
    add_ring(w)
    w.worker("ada")
    w.worker("bob", declared=4, slots=4)
    cases = {"stuck": ("4", "wait"), "lacking": ("4", "MPI_Win_allocate_shared"), "stray": ("4", "rank"), "many": ("65", "64")}
    path = w.jobs.folder / "failing.jsonl"
    path.write_text("".join(f'{{"name": "{how}", "program": "ring", "args": ["{ranks}", "1", "200", "{how}"]}}\n' for how, (ranks, _) in cases.items()))
    w.expect("D147", "the status of `submit --wait`", w.call("submit", path, "--batch", "failing", "--wait", limit=300, batch="failing")["status"], 3)
    for line in listing(w, "failing"):
        w.expect("D147", f"two workers agree that it fails, and say why: {line}",
                 [line["outcome"], line.get("owners"), cases[line["name"]][1] in line.get("reason", "")], ["unresolved", ["ada", "bob"], True])
    w.finish()
    expect_clean(w, "D147", "ada", "bob")


@trial(whole={"flags": []}, in_legs={"flags": ["--leg", 3]})
def storm_of_ranks(w: World, flags: list[object]) -> None:
    """Jobs of 1 to 7 ranks run among narrow ones, on machines of 1 to 5 slots. Three cheats go wrong in them, while nodes and workers fail."""
    add_ring(w)
    for slots in (1, 2, 3, 5):
        w.worker(f"honest-{slots}", declared=slots, slots=slots)
    for n, kind in enumerate(("lie", "flip", "mute")):
        w.worker(f"liar-{kind}", f"{kind}:rate=0.4,seed={w.seed + n}", declared=2, slots=2)
    with beside(*long_faults(w), follow(w), lambda stop: watch(w, stop), lambda stop: pardon(w, stop)):
        for n in range(5):
            w.submit(f"ring{n}", [ring(w, w.rng.randint(100, 400), ranks) for ranks in (4, 4, w.rng.randint(1, 7))], *flags)
            w.submit(f"sea{n}", [w.jobs.ocean(w.rng) for _ in range(6)])
            time.sleep(15)
    w.finish(600, 200)
    expect_one_root(w)
    expect_right(w, "D144")
    verified_receipt(w, "D46", "ring0")
    expect_clean(w, "D145", *[f"honest-{slots}" for slots in (1, 2, 3, 5)])


@trial()
def wide_among_narrow(w: World) -> None:
    """Narrow jobs of unlike lengths fill every slot for far longer than a job of four ranks needs. That must end first."""
    add_ring(w)
    for name in ("ada", "bob"):
        w.worker(name, "slow:factor=4", declared=4, slots=4)
    path = w.jobs.folder / "narrow.jsonl"
    path.write_text("".join(json.dumps({"name": f"j{n}", **ocean(n, w.rng.randint(20_000, 200_000))}) + "\n" for n in range(5000)))
    w.insist("submit", path, "--batch", "narrow", batch="narrow")
    until("they fill the fleet", lambda: w.status("narrow").get("accepted"), 120)
    w.submit("night", [ring(w, 100), ring(w, 100)])
    kill_leader(w)
    w.expect("D146", "the status of `wait`", w.wait("night", 300)["status"], 0)
    staged("narrow jobs were still to start", w.status("narrow")["started"] < 5000)
    w.insist("cancel", "narrow", batch="narrow")
    w.finish()
    expect_right(w, "D144")
