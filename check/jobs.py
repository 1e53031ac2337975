"""Makes jobs, and finds the truth about each by running it natively. twinstep has no part in that."""
import hashlib
import json
import math
import random
import shutil
import subprocess
from pathlib import Path

MODELS = Path(__file__).resolve().parent / "models"
EVERY = 2  # calls of plume's time_step in one of twinstep's steps


def digest(path):
    """The SHA-256 of a file, or of a folder's sorted sha256sum listing."""
    if path.is_file():
        return hashlib.sha256(path.read_bytes()).hexdigest()
    names = sorted(str(file.relative_to(path)) for file in path.rglob("*") if file.is_file())
    return hashlib.sha256("".join(f"{digest(path / name)}  {name}\n" for name in names).encode()).hexdigest()


class Jobs:
    """Each model has a method here, which draws a job's line for a batch file."""

    def __init__(self, folder, client):
        self.folder, self.client = folder, client
        folder.mkdir(parents=True)
        self.forcing = folder / "forcing.bin"
        self.forcing.write_bytes(random.Random(0).randbytes(300_000))
        for source in MODELS.glob("*.c"):
            subprocess.run(["gcc", "-O2", "-ffp-contract=off", "-pthread", "-o", folder / source.stem, source, "-lm"],
                           check=True)

    def add_program(self, model):
        small = ["--memory-mib", 16, "--disk-mib", 4]
        (self.folder / "params").write_text("3.9 0 exit")
        how = {
            "plume": [self.folder / "plume", "--function", "time_step", "--every", EVERY, *small,
                      "--arg", 1, "--arg", 120,  # as long as the longest job: cheats draw their step within the trial's length
                      "--file", self.forcing, "--file", self.folder / "params"],
            "relax": ["--file", self.forcing, "--", self.folder / "relax", 1, 90],
            "swarm": ["--", self.folder / "swarm", 1, 40, 4],
            "basin": [self.folder / "basin", "--function", "time_step", "--every", 1, *small, "--arg", 1, "--arg", 60],
            "beacon": [*small, "--", self.folder / "beacon", 1, 3],
            "forge": ["--", self.folder / "forge", 1, 150],
            "tide": ["--", self.folder / "tide", 1, 4, 100],
        }
        if model in ("forge", "tide"):
            subprocess.run(["gcc", "-O2", "-w", "-o", self.folder / model, MODELS / "pressures" / f"{model}.c"], check=True)
        if model in how:
            self.client.insist("program", "add", model, "--json", *how[model])

    def ocean(self, rng):
        size, steps = rng.choice([(16, rng.randint(3, 40_000)), (16, rng.randint(1, 2)), (64, rng.randint(3, 1500))])
        return {"program": "ocean", "steps": steps, "input": f"nx={size} ny={size} seed={rng.getrandbits(32)} wind=100"}

    def plume(self, rng):
        calls = rng.randint(1, 120)
        fail_at = rng.randint(1, calls) if rng.random() < 0.06 else 0
        params = f"{rng.uniform(3.7, 3.99)} {fail_at} {rng.choice(['exit', 'abort', 'crash'])}"
        return {"program": "plume", "steps": math.ceil(calls / EVERY), "args": [str(rng.getrandbits(30)), str(calls)],
                "files": ["forcing.bin", {"name": "params", "text": params}]}

    def relax(self, rng):
        size = rng.choice([4, 20, 40, 60, 70, 80, 90, 100, 110, 150])
        return {"program": "relax", "args": [str(rng.getrandbits(30)), str(size)], "files": ["forcing.bin"]}

    def swarm(self, rng):
        return {"program": "swarm", "args": [str(n) for n in (rng.getrandbits(30), rng.randint(1, 100), rng.randint(1, 8))]}

    def basin(self, rng):
        return {"program": "basin", "steps": 60, "args": [str(rng.getrandbits(30)), "60"]}

    def forge(self, rng):
        return {"program": "forge", "args": [str(rng.getrandbits(30)), str(rng.choice([1, 150, 150, 400]))]}

    def tide(self, rng):
        return {"program": "tide", "args": [str(rng.getrandbits(30)), "4", str(rng.choice([20, 100, 100, 200]))]}

    def continuing(self, rng, parent):
        """A job of plume that starts from the output of `parent`, which is BATCH/JOB."""
        job = self.plume(rng)
        job["files"].append({"output_of": parent, "from": "restart.out", "name": "restart.in"})
        return job

    def write_batch(self, batch, jobs):
        """Names the jobs, records the truth about each, and returns the batch file."""
        for number, job in enumerate(jobs):
            job["name"] = f"j{number}"
            self.client.record.add("truth", batch=batch, job=job["name"], line=job, **self.run_natively(batch, job))
        path = self.folder / f"{batch}.jsonl"
        path.write_text("".join(json.dumps(job) + "\n" for job in jobs))
        return path

    def run_natively(self, batch, job):
        program = self.folder / job["program"]
        if job["program"] == "ocean":
            state = subprocess.run([program, job["input"], str(job["steps"])], capture_output=True, check=True).stdout
            return {"fails": False, "sha256": hashlib.sha256(state).hexdigest()}

        here, truth, inputs = self.folder / "truth" / batch / job["name"], {}, []
        here.mkdir(parents=True)
        for item in job.get("files", []):
            inputs.append(here / (item if isinstance(item, str) else item["name"]))
            if isinstance(item, str):
                shutil.copy(self.folder / item, inputs[-1])
            elif "path" in item:
                shutil.copy(self.folder / item["path"], inputs[-1])
            elif "text" in item:
                inputs[-1].write_text(item["text"])
                if fail_at := int(item["text"].split()[1]):
                    truth["failed_step"] = math.ceil(fail_at / EVERY)
            else:
                shutil.copy(self.folder / "truth" / item["output_of"] / item["from"], inputs[-1])
                truth["parent"] = item["output_of"].split("/")
        with open(here / "stdout", "w") as out, open(here / "stderr", "w") as err:
            status = subprocess.run([program, *job["args"]], cwd=here, stdout=out, stderr=err).returncode
        for path in inputs:
            path.unlink()
        printed = [(here / stream).read_text() for stream in ("stdout", "stderr")]
        return {"fails": status != 0, "sha256": digest(here), "printed": printed, **truth}
