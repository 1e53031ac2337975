"""The kinds of request and fault behind bugs that were fixed. Each scenario names its bugs, which journal/bugs describes."""
import contextlib
import os
import random
import shutil
import subprocess
import time

import bucket
from faults import Faults
from world import beside, busy, continuing, long_faults, ocean, pardon, probe, sound_plume, staged, trial, until, watch


def spoilt_monday(w):
    """Two colluders, who are the whole fleet, get wrong outputs accepted, and leave. Returns the jobs that have no alarm."""
    w.jobs.add_program("plume")
    colluders = [w.worker(name, f"lie:rate=1,seed={w.seed}") for name in ("bonnie", "clyde")]
    w.submit("mon", [sound_plume(w) for _ in range(24)]), w.wait("mon", 120)
    w.kill(*colluders)
    lines = w.insist("results", "mon", "--json", batch="mon")["lines"]
    staged("no sample caught the colluders", len(lines) == 24 and not w.insist("status", "mon", "--json")["lines"][0]["recalls"])
    return [line["name"] for line in lines if line["outcome"] == "accepted"]


@trial(kept={"how": "keep"}, dropped={"how": "drop"}, moved={"how": "move"})
def chain_in_doubt(w, how):
    """Two honest nights are built on a spoilt one. While its recalls run and nodes fail, the lab keeps asking about the last.

    Before that, the first night is dropped, or its owners are moved to other parties (clients-11, operator-4, operator-5).
    """
    names = spoilt_monday(w)
    for name in ("ada", "bob", "cy"):
        w.worker(name, "slow:factor=3", declared=4)
    for batch, before in [("tue", "mon"), ("wed", "tue")]:
        w.submit(batch, continuing(w, before, names)), w.take(batch, 180)
        names = [job["name"] for job in w.batches[batch]]
    if how == "drop":
        w.insist("drop", "mon", batch="mon"), w.insist("drop", "tue", batch="tue")
    for name in ("bonnie", "clyde") * (how == "move"):
        w.insist("owner", "add", name, "--party", f"new-{name}")

    def ask(*command):
        def play(stop):
            while not stop.wait(0.1):
                w.call(*command, "--json", "--timeout", "3s", batch="wed", limit=2)
        return play

    with beside(ask("wait", "wed"), ask("report", "wed"), ask("results", "wed", "--out", w.folder / "lab" / "asked"),
                lambda stop: watch(w, stop), long_faults(w)[0]):
        time.sleep(2)
        for job in w.batches["mon"]:  # the first wrong one must bring the recall of all the others
            if w.call("audit", "mon", job["name"], limit=120, batch="one job")["status"] == 1 and w.status("mon").get("alarms"):
                break
        w.wait("mon", 240)
    w.cluster.leader(), w.wait("mon", 120)
    truth = {job["name"]: w.jobs.run_natively("again", job)["sha256"] for job in w.batches["mon"]}
    lines = w.insist("results", "mon", "--json", batch="mon")["lines"]
    staged("an output was wrong", any(line["sha256"] != truth[line["name"]] for line in lines))
    w.expect("D9", "wrong outputs with no alarm", [line["name"] for line in lines if line["sha256"] != truth[line["name"]] and not line.get("alarm")], [])
    w.dropped = {"mon", "tue"} if how == "drop" else set()
    w.finish(200)


@trial()
def forgotten_alarm(w):
    """The lab has seen alarms, and a restore forgets them. No command may then vouch for the batch (known-11, replica-8)."""
    spoilt_monday(w)
    backup, out = w.folder / "backup.tar", w.folder / "lab" / "after"
    w.insist("backup", backup)
    w.call("audit", "mon", limit=200, batch="forgotten")
    staged("the audit brought an alarm", w.call("alarms", "--json")["lines"])
    w.wipe(*w.nodes), w.insist("restore", backup, "--replace", "--data", w.nodes[0].data, offline=True, patience=0)
    w.record.add("restored"), w.start(*w.nodes)
    for frozen in [None, *w.nodes]:
        w.cluster.leader()
        for command in (["wait", "mon"], ["report", "mon", "--json"], ["results", "mon", "--out", out], ["job", "mon", "j0", "--out", out],
                        ["receipt", "mon"], ["submit", w.jobs.folder / "mon.jsonl", "--batch", "mon", "--out", out]):
            with beside(lambda stop: frozen and (w.pause(frozen), stop.wait(3), w.resume(frozen))):
                reply = w.call(*command, batch="mon")
            w.expect("D69", f"the status of `{command[0]}`, and whether it warns", [reply["status"], "rewritten" in reply["stderr"]], [1, True])
    w.expect("D69", "the outputs that were saved", [path.name for path in out.glob("[!.]*")], [])
    w.record.add("finished")


@trial()
def more_protection(w):
    """A spoilt batch is submitted again, with options that would have saved it. That must not succeed (protocol-8)."""
    spoilt_monday(w)
    for flags in (["--trusted-share", 1], ["--draw-share", 1]):
        reply = w.call("submit", w.jobs.folder / "mon.jsonl", "--batch", "mon", *flags, "--out", w.folder / "lab" / "again", batch="refused")
        w.expect("D68", f"the status of a repeat with {flags[0]}", reply["status"], 1, 2)
    w.finish()


@trial(empty={"old": False}, old={"old": True})
def second_lost_disk(w, old):
    """Two nodes confirm a batch while the third is down. Then they lose their disks, one after the other (storage-8)."""
    disks, (a, b, c) = Faults(w.cluster, w.rng), w.rng.sample(w.nodes, 3)
    workers = [w.worker("ada"), w.worker("bob")]
    w.submit("monday", [ocean(n, 1000) for n in range(5)]), w.wait("monday", 60)
    disks.copy_disk(b), w.kill(c)
    w.submit("tuesday", [ocean(n, 2000) for n in range(5)]), w.take("tuesday", 60)
    w.kill(*workers), shutil.rmtree(w.folder / "state")
    w.kill(b, kind="roll-back" if old else "wipe"), disks.put_old_disk_back(b) if old else b.wipe(), w.start(b)
    time.sleep(5)
    w.pause(a), w.start(c), time.sleep(3), w.wipe(a), w.start(a)
    probe(w, "wednesday", 20)
    w.record.add("finished")


@trial(rotten={"how": "rot"}, short={"how": "truncate"}, full={"how": "fill"})
def worker_disks(w, how):
    """Honest workers' traces rot or are cut short, or their disks fill up, while liars keep them in disputes (known-21)."""
    w.jobs.add_program("plume")
    honest = [w.worker(f"honest-{n}") for n in range(4)]
    for n in range(2):
        w.worker(f"cheat-{n}", f"lie:rate=0.5,seed={w.seed + n}", drop=0.05)
    w.online()
    for worker in honest[:3] * (how == "fill"):
        w.kill(worker)
        aside = worker.home.rename(worker.home.with_suffix(".aside"))
        worker.home.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=900m", "small", worker.home], check=True)
        shutil.copytree(aside, worker.home, dirs_exist_ok=True), w.start(worker)
    spoilt = []

    def spoil(stop):
        rng = random.Random(f"{w.seed} disks")
        while not stop.wait(0.1):
            worker = rng.choice(honest[:3])
            if how == "fill":
                w.note("full-disk", [worker]), spoilt.append(worker)
                subprocess.run(["dd", "if=/dev/zero", f"of={worker.home}/filler", "bs=1M"], capture_output=True)
                stop.wait(rng.uniform(2, 8)), (worker.home / "filler").unlink()
                continue
            for path in [os.path.join(folder, name) for folder, _, names in os.walk(worker.data) if folder != str(worker.data) for name in names]:
                with contextlib.suppress(OSError, ValueError, IndexError), open(path, "r+b", buffering=0) as file:
                    place = rng.randrange(os.fstat(file.fileno()).st_size)
                    if rng.random() < 0.3:
                        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place) if how == "rot" else file.truncate(place)
                        w.note(how, [worker]), spoilt.append(path)
            if rng.random() < 0.02:
                w.kill(worker), w.start(worker)

    with beside(spoil, lambda stop: pardon(w, stop), lambda stop: watch(w, stop)):
        for n in range(20):
            w.submit(f"b{n}", [sound_plume(w) if k % 2 else ocean(w.rng.getrandbits(30), 100_000) for k in range(6)])
            time.sleep(3)
    staged("some disks were spoilt", len(spoilt) > 5)
    w.finish(300)


@trial(nodes=1, three={"nodes": 3, "init_flags": ["--bucket", bucket.URL]})
def rotten_bucket(w):
    """A third of the bucket's objects rot, and a third vanish. Then the nodes lose their copies (storage-12, known-46)."""
    store = bucket.Bucket()
    w.worker("ada"), w.worker("bob"), w.worker("cy")
    w.submit("night", [ocean(w.seed + n, 300, size=64) for n in range(12)]), w.take("night", 90)
    staged("the bucket has the outputs", sum("/note." not in key for key in store.objects) >= 12)
    w.kill(*w.nodes, kind="lose-copies")
    for n, (key, (data, stored)) in enumerate(sorted(store.objects.items())):
        if n % 3 == 0:
            store.objects[key] = data[:-1] + bytes([data[-1] ^ 1]), stored
        elif n % 3 == 1:
            del store.objects[key]
    for node in w.nodes:
        shutil.rmtree(node.data / "blobs")
    w.start(*w.nodes)
    out = w.folder / "lab" / "first"
    until("", lambda: w.call("results", "night", "--out", out, batch="night")["status"] == 0, 240, needed=False)
    w.finish()


@trial()
def backup_places(w):
    """A backup goes through a link, onto a pipe, onto a full disk, and is killed. The good one must stay (storage-14)."""
    w.worker("ada"), w.worker("bob")
    w.submit("monday", [ocean(n, 2, size=256) for n in range(5)]), w.take("monday", 90)
    disk, link, pipe = w.folder / "small", w.folder / "link.tar", w.folder / "pipe"
    disk.mkdir(), subprocess.run(["mount", "-t", "tmpfs", "-o", "size=12m", "small", disk], check=True)
    link.symlink_to(disk / "b.tar"), os.mkfifo(pipe)
    w.insist("backup", link)
    w.expect("D41", "the link is still one, and its target is there", link.is_symlink() and (disk / "b.tar").exists(), True)
    w.expect("D41", "a backup onto a pipe fails, and leaves it", [w.call("backup", pipe)["status"] in (1, 2), pipe.is_fifo()], [True, True])
    good = link.read_bytes()
    w.submit("tuesday", [ocean(n, 3, size=256) for n in range(15)]), w.take("tuesday", 90)
    for limit in (90, 0.05, 0.1, 0.2):
        w.expect("D41", "the status of a backup that does not fit", w.call("backup", link, limit=limit)["status"], 1, None)
        w.expect("D41", "the good backup is as it was", link.read_bytes() == good, True)
    w.finish()


@trial()
def revoked_invitation(w):
    """An invitation is revoked while its volunteer works, and the leader is wiped. The volunteer's own token must end too (security-10)."""
    invitation = w.folder / "volunteer.token"
    before = {line["id"] for line in w.insist("token", "--json")["lines"]}
    w.insist("owner", "invite", "home", "--slots", 2, save=invitation)
    (number,) = {line["id"] for line in w.insist("token", "--json")["lines"]} - before
    volunteer = w.worker("volunteer")
    with beside(*busy(w)):
        until("the volunteer has worked", lambda: any(line["name"] == "volunteer" and line["vouched"] for line in w.read("workers")), 120)
        own = {"TWINSTEP_TOKEN": (volunteer.data / "owner.token").read_text().strip()}
        commands = ["accounts", "verdicts", "workers", "owner"]
        staged("its token reads", all(w.call(command, env=own)["status"] == 0 for command in commands))
        w.may_exit(volunteer, 1, "revoked"), w.record.add("revoked", name=volunteer.name), w.insist("token", "revoke", number)
        for _ in range(2):
            w.expect("D55", "what its token still reads", [command for command in commands if w.call(command, env=own)["status"] == 0], [])
            leader = w.cluster.leader()
            w.wipe(leader), w.start(leader), w.cluster.leader()
    w.finish()


@trial()
def pause_with_little_memory(w):
    """The workers have memory for fewer jobs than they have slots. A pause must still hold the batch back (core-1)."""
    w.insist("program", "add", "beacon", "--memory-mib", 256, "--disk-mib", 4, "--", w.jobs.folder / "beacon", 1, 3)
    for name in ("ada", "bob"):
        w.worker(name, declared=8, slots=8, flags=["--memory", "2GB"])
    jobs = [{"program": "beacon", "args": [str(n), "5"]} for n in range(90)]
    w.submit("night", jobs)
    until("a job has ended", lambda: w.results("night"), 120)
    w.insist("pause", "night", batch="night")

    def given():
        return sum(bool(w.insist("job", "night", job["name"], "--json")["lines"][0]["attempts"]) for job in jobs)

    at_the_pause, leader = given(), w.cluster.leader()
    w.kill(leader), w.start(leader), time.sleep(20)
    w.expect("D32", "the jobs that a worker has been given, 20 s into the pause", given(), at_the_pause)
    w.expect("D32", f"{at_the_pause} of 90 jobs were given out, so some were held back", at_the_pause < 90, True)
    w.insist("resume", "night", batch="night")
    w.finish(300)
