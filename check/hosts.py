"""What one machine can show of the rows that need more: a whole night, unlike hosts, another version, and the sizes."""
import json
import os
import re
import resource
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from jobs import digest
from world import NotStaged, beside, ocean, pardon, peak_memory, staged, trial, until


def submit_night(w, jobs):
    """As `World.submit`, but the native runs share some cores."""
    for number, job in enumerate(jobs):
        job["name"] = f"j{number}"
    with ThreadPoolExecutor(6) as pool:
        truth = dict(zip((job["name"] for job in jobs), pool.map(lambda job: w.jobs.run_natively("night", job), jobs)))
    for job in jobs:
        w.record.add("truth", batch="night", job=job["name"], line=job, **truth[job["name"]])
    path = w.jobs.folder / "night.jsonl"
    path.write_text("".join(json.dumps(job) + "\n" for job in jobs))
    w.insist("submit", path, "--batch", "night", "--json", batch="night", limit=300)
    return truth


def take_night(w, row, truth):
    """As `World.finish`, but it reads only the stories of the jobs that have a verdict."""
    w.expect(row, "the status of `wait`", w.wait("night", 1500)["status"], 0)
    w.record.add("settled"), w.download("night")
    saved = {line["name"]: line.get("sha256") for line in w.insist("results", "night", "--json", batch="night")["lines"]}
    w.expect(row, "outputs that are missing or wrong", [name for name in truth if saved.get(name) != truth[name]["sha256"]], [])
    for name in {line["job"] for line in w.insist("verdicts", "--json")["lines"]}:
        w.read("job", "night", name)
    w.read("workers"), w.record.add("finished")


@trial(on_request=True)
def whole_night(w):
    """40,000 runs of 200,000 steps on 1,000 workers, with cheats and a killed leader. The grid is the least, and 996 workers share 4 processes."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    for n in range(4):
        w.cluster.launch(f"host-{n}", [w.client.binary, "drill", "host", "--name", f"host-{n}", "--workers", 249,
                                       "--token-file", w.folder / "keys" / "admin.token"])
    for n, kind in enumerate(["lie", "flip", "lazy", "badproof"]):
        w.worker(kind, f"{kind}:rate=0.2,seed={w.seed + n}", declared=10, slots=2, drop=0.05)
    until("1,000 workers are online", lambda: sum(line["state"] != "offline" for line in w.read("workers")) == 1000, 180)
    for n in range(1, 9):
        w.insist("owner", "add", f"drill-{n}", "--slots", 125)
    truth = submit_night(w, [ocean(w.seed + n, 200_000, size=2) for n in range(40_000)])
    with beside(lambda stop: pardon(w, stop)):
        until("a quarter has ended", lambda: time.sleep(1) or w.status("night").get("accepted", 0) > 10_000, 900)
        leader = w.cluster.leader()
        w.kill(leader), time.sleep(3), w.start(leader)
        take_night(w, "B18", truth)


@trial(on_request=True)
def sizes(w):
    """The sizes that the documents give for a night of 40,000 outputs of 3 KB. "About" allows a quarter more. The runs are short."""
    for name in ("ada", "bob"):
        w.worker(name, declared=16, slots=16)
    truth = submit_night(w, [ocean(w.seed + n, 100) for n in range(40_000)])
    w.wait("night", 1500), w.insist("backup", w.folder / "backup.tar", limit=300)
    figures = {"the backup": ((w.folder / "backup.tar").stat().st_size // 10**6, 160)}
    for node in w.nodes:
        ledger = subprocess.run(["du", "-sB1000000", node.data / "ledger" / "state", node.data / "blobs"], capture_output=True, text=True).stdout
        figures[f"the results on {node.name}"] = sum(int(line.split()[0]) for line in ledger.splitlines()), 160
        figures[f"the memory of {node.name}"] = peak_memory(node), 1100  # for short jobs, "once its caches fill"
    for what, (got, stated) in figures.items():
        w.expect("D63", f"{what}: {got} MB is about {stated} MB, or less", got <= 1.25 * stated, True)
    take_night(w, "D63", truth)


@trial(nodes=1)
def written_in_go(w):
    """The binary's own build record says that Go built it, with no C linked in."""
    binary = Path(w.client.binary).read_bytes()
    w.expect("B20", "it has Go's build record", b"\xff Go buildinf:" in binary, True)
    w.expect("B20", "its main package", re.findall(rb"path\t(\S+)\nmod\t", binary)[0].decode(), "github.com/twinstep/twinstep/cmd/twinstep")
    w.expect("B20", "it was built without cgo", b"build\tCGO_ENABLED=0\n" in binary, True)
    w.record.add("finished")


@trial()
def unlike_hosts(w):
    """Each worker has other limits, cores, clocks and names. A program that prints all of those must give one output everywhere.

    A worker may refuse native work, if it says so. If qemu-x86_64 is installed, two more run on emulated processors of Intel's.
    That tests only the built-in model, since the jail is a child process, which runs on the real one.
    """
    cores = sorted(os.sched_getaffinity(0))
    hosts = {"one-core": ["taskset", "-c", cores[-1]], "fixed-addresses": ["setarch", "-R", "-L"],
             "old-kernel": ["setarch", "--uname-2.6"], "small-limits": ["prlimit", "--stack=1048576", "--nofile=512"],
             "no-extensions": ["env", "GODEBUG=cpu.all=off", "GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2,-FMA", "TZ=Asia/Tokyo", "LANG=tr_TR"]}
    if qemu := shutil.which("qemu-x86_64"):
        hosts |= {model.lower(): [qemu, "-cpu", model] for model in ("Haswell", "Nehalem")}
    w.insist("program", "add", "host", "--jail-only", "--", w.jobs.folder / "host", 1), w.jobs.add_program("swarm")
    path = w.jobs.folder / "hosts.jsonl"
    path.write_text("".join(json.dumps({"name": f"h{n}", "program": "host", "args": [str(n)]}) + "\n" for n in range(3)))
    w.worker("plain")
    for name, prefix in hosts.items():  # one at a time, so that each must agree with the plain one
        worker = w.worker(name, prefix=prefix)
        w.online()
        native = not w.logged([worker], "cannot use the jail")
        w.submit(name, [ocean(w.seed + n, 20_000) for n in range(3)] + [w.jobs.swarm(w.rng) for _ in range(2 * native)]), w.wait(name, 120)
        if native:
            w.insist("submit", path, "--batch", f"on-{name}", batch=f"on-{name}")
            w.expect("D59", f"the status of `wait`, with {name}", w.wait(f"on-{name}", 120)["status"], 0)
            stories = [w.insist("job", f"on-{name}", f"h{n}", "--json")["lines"][0] for n in range(3)]
            w.expect("D59", f"the number of roots of each job, with {name}", [len({a["root"] for a in s["attempts"] if a.get("root")}) for s in stories], [1] * 3)
            w.expect("D59", "the status of `run`, on the lab's machine", w.call("run", f"on-{name}", "h0")["status"], 0)
            staged(f"{name} ran the program", any(name in story.get("owners", []) for story in stories))
        w.kill(worker), w.insist("owner", "add", name, "--slots", 0)
    w.finish(300)
    w.expect("D59", "verdicts, with those of drift", w.insist("verdicts", "--json")["lines"], [])


@trial(nodes=1, on_request=True, older={"upgrade": True}, newer={"upgrade": False})
def other_version(w, upgrade):
    """One version meets the disk, the backup and the workers of another. OTHER names a binary with an older format.

    What a release stored is converted, so the variant `older` needs a build that was never released.
    """
    if not os.environ.get("OTHER"):
        raise NotStaged("OTHER names no binary")
    node, backup = w.nodes[0], w.folder / "backup.tar"
    ours, theirs = [shutil.copy(os.environ["OTHER"], w.folder / "other"), w.client.binary][::1 if upgrade else -1]
    w.wipe(node), shutil.rmtree(w.folder / "state", ignore_errors=True)
    shutil.rmtree(node.home / ".local", ignore_errors=True)  # the notes of the kit's own first start
    config, old_config = node.command[3], w.folder / "keys" / "old.conf"
    shutil.copy(config, old_config), os.chown(old_config, os.stat(config).st_uid, os.stat(config).st_gid)
    if b"found_by" not in Path(os.environ["OTHER"]).read_bytes():  # a version either refuses that field, or needs it
        old_config.write_text(json.dumps({k: v for k, v in json.loads(old_config.read_text()).items() if k != "found_by"}))
    if upgrade:
        node.command[3] = str(old_config)
    w.client.binary = node.command[0] = str(ours)
    w.start(node), w.cluster.leader()
    workers = [w.worker("ada"), w.worker("bob")]
    w.submit("monday", [ocean(n, 1000, size=64) for n in range(5)]), w.take("monday", 60)
    w.insist("backup", backup)

    def status(*command):
        done = subprocess.run(["timeout", "30", theirs, *command], capture_output=True, text=True, env={**w.client.env, "HOME": str(w.folder)})
        w.record.add("other-version", args=list(map(str, command)), status=done.returncode, stderr=done.stderr[-500:])
        return done.returncode

    w.submit("tuesday", [ocean(n, 1_000_000) for n in range(8)])
    w.expect("D53", "the status of its worker", status("worker", "--name", "other", "--token-file", w.owner("other", 0), "--data", w.folder / "lab" / "w"), 1, 2)
    w.expect("D53", "its worker's runs and suspicion", [line for line in w.insist("workers", "--json")["lines"]
                                                        if line["name"] == "other" and (line["vouched"] or line["running"] or line["suspicion"])], [])
    w.kill(*workers)
    for how in ("killed", "stopped"):
        if how == "stopped":
            w.may_exit(node, 0), node.signal(15), node.child.wait()
        w.kill(node)
        before = digest(node.data)
        w.expect("D53", f"the status of its coordinator, after ours was {how}", status("coordinator", "--config", old_config, "--data", node.data), 1)
        w.expect("D53", f"the disk is as it was, after ours was {how}", digest(node.data) == before, True)
        w.start(node), w.cluster.leader()
    before = digest(backup)
    w.expect("D53", "the status of its restore", status("restore", backup, *["--replace"] * upgrade, "--data", w.folder / "lab" / "restored"), 1)
    w.expect("D53", "what its restore left", [path.name for path in (w.folder / "lab" / "restored").glob("*")], [])
    w.expect("D53", "the backup is as it was", digest(backup), before)
    w.start(*workers)
    w.finish()
