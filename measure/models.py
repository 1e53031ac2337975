"""The models that jobs run: their builds, their bare runs, and how each is added to a cluster."""
import hashlib
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from fleet import CORES, Row
from hard_nights import STEPS_IN_A_RUN
from promises import Job, digest
from rig import Rig

ROOT = Path(__file__).resolve().parent.parent
SOURCES = {"ocean": ["check/models/ocean.c"], "basin": ["measure/basin.c"], "coast": ["-static", "measure/coast.c"],
           "lab-ocean": ["-static", "-Iprogram", "examples/c/ocean.c", "program/twinstep.c"]}
FORCING = "forcing.bin"


def build(folder: Path, name: str, *flags: str) -> Path:
    subprocess.run(["cc", "-O2", "-ffp-contract=off", *flags, "-o", folder / name, *SOURCES[name], "-lm"], cwd=ROOT, check=True)
    return folder / name


def prepare(folder: Path, load: Row, rng: Random) -> None:
    """Builds the models, and writes the input that the jobs share."""
    folder.mkdir()
    for name in "ocean", "basin", "coast":
        build(folder, name, *["-DSTEADY"] * ("core_share" in load))
    (folder / FORCING).write_bytes(rng.randbytes(load.get("shared_bytes", 0)))


def finish(child: subprocess.Popen[bytes]) -> float:
    _, child.returncode, usage = os.wait4(child.pid, 0)
    if child.returncode:
        raise subprocess.CalledProcessError(child.returncode, child.args)
    return float(usage.ru_utime + usage.ru_stime)


def run_bare(folder: Path, model: str, *args: str) -> tuple[str, float]:
    """Returns the digest of the output, and the CPU seconds."""
    command = [str(folder / model), *args]
    if model.endswith("ocean"):
        with subprocess.Popen(command, stdout=subprocess.PIPE) as child:
            assert child.stdout
            return hashlib.sha256(child.stdout.read()).hexdigest(), finish(child)
    with tempfile.TemporaryDirectory() as out, open(f"{out}/stdout", "wb") as stdout, open(f"{out}/stderr", "wb") as stderr:
        os.symlink(folder / FORCING, f"{out}/{FORCING}")
        cpu_s = finish(subprocess.Popen(command, cwd=out, stdout=stdout, stderr=stderr))
        os.unlink(f"{out}/{FORCING}")
        return str(digest(Path(out))), cpu_s


def replay(folder: Path, jobs: dict[Job, Row]) -> tuple[dict[Job, str], dict[Job, float]]:
    """Returns each job's true digest, and the CPU seconds of its bare run."""
    commands = {name: (job["program"], *job["args"]) if "args" in job else ("ocean", job["input"], str(job["steps"]))
                for name, job in jobs.items()}
    distinct = list(set(commands.values()))
    with ThreadPoolExecutor(CORES) as pool:
        runs = dict(zip(distinct, pool.map(lambda command: run_bare(folder, *command), distinct)))
    return {name: runs[c][0] for name, c in commands.items()}, {name: runs[c][1] for name, c in commands.items()}


def with_steps(job: Row, times: float) -> Row:
    steps = max(1, round(job["steps"] * times))
    return {**job, "steps": steps} | ({"args": [job["args"][0], str(steps), *job["args"][2:]]} if "args" in job else {})


def fit_steps(folder: Path, load: Row) -> None:
    """Gives a miniature's jobs the steps that take their `run_s` here, while every core is busy."""
    part, sample = 0.2, load["batches"][0]["jobs"][:2 * CORES]
    _, runs_s = replay(folder, {("", job["name"]): with_steps(job, part) for job in sample})
    times = part * load.get("core_share", 1) * sum(job["run_s"] for job in sample) / sum(runs_s.values())
    for batch in load["batches"]:
        batch["jobs"] = [with_steps(job, times) for job in batch["jobs"]]
    if "core_share" in load:  # its trial is a run of the mean length
        jobs = load["batches"][0]["jobs"]
        steps = sum(job["steps"] for job in jobs) // len(jobs)
        load["trial"] = [1, steps, *jobs[0]["args"][2:]]
        load["add_flags"] = ["--jail-only", "--function", "time_step", "--every", max(1, round(steps / STEPS_IN_A_RUN))]


def add(rig: Rig, folder: Path, load: Row, programs: set[str], own_builds: list[Path]) -> None:
    if "lab-ocean" in programs:
        rig.once("program", "add", "lab-ocean", *own_builds or [build(folder, "lab-ocean")])
    if "basin" in programs:
        rig.once("program", "add", "basin", "--", folder / "basin", 1, 300, cwd=folder)
    if "coast" in programs:
        rig.once("program", "add", "coast", "--file", FORCING, *load.get("add_flags", []), "--", folder / "coast", *load["trial"], cwd=folder)


def line(job: Row) -> Row:
    """A job as its batch file has it. An executable's `steps` are its own time steps, and twinstep chooses others."""
    return {key: job[key] for key in job if key not in ("run_s", "declared_s", "output_bytes") and (key != "steps" or "args" not in job)}
