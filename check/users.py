"""Scenarios of what labs and owners do: retries, accounts, workflows, the README's commands, limits and hostile programs."""
import base64
import json
import os
import re
import select
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import Counter

from jobs import digest
from world import PROJECT, NotStaged, beside, busy, continuing, long_faults, ocean, sound_plume, staged, trial, until, watch


def until_it_ends(w, *command, kills=4, longest=4, patience=300, judge=lambda: None, **notes):
    """Kills a command a few times at random moments, and then lets it end. `judge` is called after each exit 0, not only the last.

    A try may fail only for want of a coordinator.
    """
    def attempt(limit):
        reply = w.call(*command, limit=limit, **notes)
        if reply["status"] == 0:
            judge()
        elif reply["status"] is not None:
            w.expect("D30", f"`{command[0]}` exited {reply['status']} for an outage: {reply['stderr'][-300:]!r}",
                     reply["status"] == 1 and "coordinator" in reply["stderr"], True)
        return reply["status"] == 0

    for _ in range(kills):
        attempt(w.rng.uniform(0.1, longest))
    deadline = time.time() + 240
    while not attempt(patience):
        if time.time() > deadline:
            raise TimeoutError(f"{command} did not succeed")
        time.sleep(0.5)


def results(w, batch):
    return {line["name"]: line for line in w.insist("results", batch, "--json", batch=batch)["lines"]}


def truths(w, batch):
    events = map(json.loads, (w.folder / "record.jsonl").read_text().splitlines()[:-1])
    return {e["job"]: e for e in events if e["event"] == "truth" and e["batch"] == batch}


def pay(w, *flags):
    units = Counter()
    for line in w.insist("accounts", "--json", *flags)["lines"]:
        units[line["owner"]] += line["net_units"]
    return dict(units)


def earned(w, batches):
    """The steps of the jobs without an alarm that each owner vouched for."""
    units = Counter()
    for batch in batches:
        lines = results(w, batch)
        for job in w.batches[batch]:
            for owner in [] if lines[job["name"]].get("alarm") else lines[job["name"]]["owners"]:
                units[owner] += job["steps"]
    return units


@trial()
def retry(w):
    """Colluders spoil Monday, and two more nights are built on it. After an audit, `retry` is killed again and again, while nodes fail."""
    w.jobs.add_program("plume")
    colluders = [w.worker(name, f"lie:rate=1,seed={w.seed}") for name in ("bonnie", "clyde")]
    w.submit("mon", [sound_plume(w) for _ in range(30)]), w.wait("mon", 60)
    w.kill(*colluders)
    w.worker("ada", declared=4), w.worker("bob", declared=4), w.worker("cy", declared=4)
    w.wait("mon", 60)
    for batch, before in [("tue", "mon"), ("wed", "tue")]:
        parents = [name for name, line in results(w, before).items() if line["outcome"] == "accepted" and not line.get("alarm")]
        w.submit(batch, continuing(w, before, parents)), w.wait(batch, 120)
    time.sleep(2)
    past = ["--until", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())]
    paid = pay(w, *past)
    with beside(lambda stop: watch(w, stop), long_faults(w)[0]):
        w.call("audit", "mon", limit=200, batch="mon")
        for batch in ("mon", "tue", "wed"):
            w.wait(batch, 120)
        if not any(line.get("alarm") for line in results(w, "wed").values()):
            w.expect("D22", "wrong outputs of wed with no alarm", [n for n, line in results(w, "wed").items()
                                                                   if line["sha256"] != truths(w, "wed")[n]["sha256"]], [])
            w.record.add("finished")
            raise NotStaged("no wrong output reached the third night")
        until_it_ends(w, "retry", "tue", "--wait")
    w.cluster.leader()
    for batch in ("mon", "tue", "wed"):
        lines, truth, again = results(w, batch), truths(w, batch), results(w, f"{batch}-retry")
        bad = sorted(name for name, line in lines.items() if line.get("alarm") or line["outcome"] != "accepted")
        w.expect("D24", f"the jobs of {batch}-retry", sorted(again), bad)
        w.expect("D24", f"wrong outputs of {batch}, after the retry",
                 [name for name, line in (lines | again).items() if line.get("sha256") != truth[name]["sha256"]], [])
    w.expect("D24", "the batches", sorted(line["batch"] for line in w.insist("status", "--json")["lines"]),
             ["mon", "mon-retry", "tue", "tue-retry", "wed", "wed-retry"])
    w.expect("D54", "a past period's pay", pay(w, *past), paid)
    w.expect("D54", "colluders who are paid for a wrong run", [p.name for p in colluders if pay(w).get(p.name, 0) > earned(w, ["mon"])[p.name]], [])
    w.finish()


@trial()
def accounts(w):
    """Honest owners work while nodes and workers fail. Each is paid once for each result that rests on it."""
    w.jobs.add_program("plume")
    owners = [w.worker(f"honest-{n}", drop=0.05).name for n in range(5)]
    periods = []
    with beside(lambda stop: watch(w, stop), *long_faults(w)):
        for n in range(12):
            w.submit(f"b{n}", [sound_plume(w) for _ in range(10)])
            time.sleep(3)
            past = ["--until", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())]
            periods.append((past, pay(w, *past)))
    w.finish(200)
    paid, due = pay(w), earned(w, w.batches)
    w.expect("D54", "the pay", [paid.get(owner, 0) for owner in owners], [due[owner] for owner in owners])
    for past, paid in periods:
        w.expect("D54", f"the pay {past}", pay(w, *past), paid)


@trial()
def workflows(w):
    """`submit --out` is killed again and again, and the Python client is left alone, while nodes and workers fail."""
    script = ("import json, sys, twinstep\nbatch, path, out = sys.argv[1:]\n"
              "jobs = [twinstep.Job(j['name'], j['program'], j['steps'], j['input']) for j in map(json.loads, open(path))]\n"
              "with twinstep.Client() as c: c.submit(batch, jobs), c.wait(batch, progress=False), c.download(batch, out)")

    def judge():
        saved = {path.name: digest(path) for path in out.glob("j*")}
        w.expect("D30", f"outputs of {batch} that are missing or wrong", [k for k, e in truths(w, batch).items() if saved.get(k) != e["sha256"]], [])

    with beside(*busy(w)[1:], *long_faults(w)):
        for n in range(8):
            batch, jobs, out = f"b{n}", [ocean(w.rng.getrandbits(30), 1000, size=64) for _ in range(12)], w.folder / "lab" / f"flow{n}"
            path = w.jobs.write_batch(batch, jobs)
            if n % 2:
                until_it_ends(w, "submit", path, "--batch", batch, "--out", out, batch=batch, judge=judge)
            else:
                done = subprocess.run(["timeout", "540", sys.executable, "-B", "-c", script, batch, path, out], capture_output=True, text=True,
                                      env={**w.client.env, "TWINSTEP_TOKEN": w.client.token, "PYTHONPATH": str(PROJECT / "python")})
                w.expect("D60", f"the status of the Python client, which said {done.stderr[-200:]!r}", done.returncode, 0)
                judge()
            w.batches[batch] = jobs
    w.finish()


@trial()
def exec_again(w):
    """The same `exec` is repeated after edits, drops and kills. Exit 0 must mean the outputs of today's inputs, and the user's files stay."""
    w.worker("ada"), w.worker("bob"), w.worker("cy"), w.worker("cheat", f"lie:rate=0.3,seed={w.seed}")
    here, members = w.jobs.folder / "work", range(1, 7)
    (here / "members").mkdir(parents=True)
    inputs = {name: 1000 for name in ["restart.bin", *(f"members/{n}.nml" for n in members)]}

    def edit(name):
        """The file keeps its size and its time."""
        inputs[name] = w.rng.randrange(1000, 10_000)
        (here / name).write_text(f"{inputs[name]}\n"), os.utime(here / name, (1e9, 1e9))

    changes = [lambda: edit("restart.bin"), lambda: edit("members/1.nml"), lambda: edit("members/5.nml"), lambda: None,
               lambda: (here / "runs/2/result.nc").write_text("0\n"), lambda: shutil.rmtree(here / "runs/3"),
               lambda: [w.call("drop", line["batch"]) for line in w.read("status")] and shutil.rmtree(here / "runs/4")]

    def judge():
        saved = [path.exists() and int(path.read_text()) for path in (here / f"runs/{k}/result.nc" for k in members)]
        w.expect("D30", f"the outputs after change {n}", saved, [3 * inputs["restart.bin"] + inputs[f"members/{k}.nml"] for k in members])

    list(map(edit, inputs))
    with beside(long_faults(w)[0]):
        for n, change in enumerate([lambda: None] + w.rng.sample(changes * 2, 2 * len(changes))):
            change()
            command = ["exec", "--out", "runs", "--file", "input.nml=members/{1..6}.nml", "--", w.jobs.folder / "member"]
            until_it_ends(w, *command, kills=1, longest=3, patience=200, judge=judge, cwd=here)
            (here / f"runs/1/notes-{n}").write_text("mine")
            w.expect("B17", "the user's own files", len({path.name for path in here.rglob("notes-*")}), n + 1)
    w.finish()


@trial()
def first_twenty(w):
    """Every job of a large batch fails, and the leader is killed meanwhile. The batch must pause."""
    w.jobs.add_program("plume")
    w.worker("ada"), w.worker("bob"), w.worker("cy")
    jobs = [{"program": "plume", "steps": 5, "args": [str(n), "10"], "files": ["forcing.bin", {"name": "params", "text": "3.9 7 exit"}]}
            for n in range(150)]
    w.submit("night", jobs)
    leader = w.cluster.leader()
    w.kill(leader), w.start(leader)
    w.expect("D61", "the status of `wait`", w.wait("night", 120)["status"], 3)
    w.expect("D61", "the batch's state", w.insist("status", "night", "--json")["lines"][0]["state"], "paused")
    started = w.insist("status", "night", "--json")["lines"][0]["started"]
    time.sleep(10)
    w.expect("D61", "the jobs that have started, 10 s into the pause", w.insist("status", "night", "--json")["lines"][0]["started"], started)
    w.insist("resume", "night", batch="night")
    w.finish()


@trial()
def odds(w):
    """Two parties have a fifth of the weight, and make themselves the best choice. They may win at most two draws in five."""
    pair = [w.worker(name, slots=16).name for name in ("bonnie", "clyde")]
    for n in range(8):
        w.worker(f"honest-{n}", "slow:factor=4")
    w.online()
    w.submit("night", [ocean(n, 2000) for n in range(1500)]), w.wait("night", 300)
    stories = [w.insist("job", "night", job["name"], "--json")["lines"][0]["attempts"] for job in w.batches["night"]]
    draws = [runs[1]["owner"] in pair for runs in stories if len(runs) > 1 and runs[0]["owner"] in pair]
    if len(draws) < 100:
        raise NotStaged(f"the pair started only {len(draws)} jobs")
    w.expect("D3", f"the pair won {sum(draws)} of {len(draws)} draws, which is within the bound", sum(draws) <= 0.4 * len(draws), True)
    w.finish()


@trial()
def conviction(w):
    """A convicted machine returns with an empty disk and its name, and then with its disk and another name. The leader is wiped between."""
    ram = w.worker("bad-ram", "flip:rate=1,seed=1,step=10000", declared=2)
    w.submit("first", [ocean(w.seed, 20_000)])
    until("it has committed", lambda: w.attempts("first", "j0", ram, "committed"))
    w.worker("ada"), w.worker("bob")
    until("a verdict", lambda: w.read("verdicts"))
    w.kill(ram), shutil.copytree(ram.data, ram.home / "old"), ram.wipe()
    for batch in ("by-name", "by-key"):
        if batch == "by-key":
            w.kill(ram), ram.wipe(), (ram.home / "old").rename(ram.data)
            ram.command[ram.command.index("--name") + 1] = "good-ram"
            w.record.add("worker", name="good-ram", party="bad-ram", misbehave="flip", drop=0)
        leader = w.cluster.leader()
        w.wipe(leader), w.start(leader), w.cluster.leader(), w.owner("bad-ram"), w.insist("owner", "add", "bad-ram", "--slots", 2)
        w.may_exit(ram, 2), w.start(ram), time.sleep(5)
        name = ram.command[ram.command.index("--name") + 1]
        until("the cluster has met the machine", lambda: any(line["name"] == name and line["state"] != "offline" for line in w.read("workers")))
        w.submit(batch, [ocean(n, 20_000) for n in range(20)]), w.wait(batch, 120)
        given = [job["name"] for job in w.batches[batch] for story in w.read("job", batch, job["name"])
                 for attempt in story["attempts"] if attempt["owner"] == "bad-ram"]
        w.expect("D50", f"the jobs of {batch} that it was given", given, [])
    w.kill(ram), w.insist("owner", "add", "bad-ram", "--slots", 2)  # with a new key and a new name, the same owner does get work
    shutil.copy(w.owner("bad-ram"), w.folder / "new-ram.token"), w.worker("new-ram", "flip:rate=1,seed=1,step=10000"), w.online()
    w.submit("control", [ocean(n, 20_000) for n in range(20)])
    until("a new machine of that owner gets work", lambda: any(line["worker"] == "new-ram" for line in w.read("verdicts")), 120)
    w.finish()


@trial()
def worker_limits(w):
    """Workers with each limit work beside three that have none."""
    w.jobs.add_program("plume")
    for name in ("ada", "bob", "cy"):
        w.worker(name, declared=4)
    hour = time.gmtime().tm_hour
    idle = [w.worker("asleep", flags=["--hours", f"{(hour + 3) % 24:02}:00-{(hour + 5) % 24:02}:00"]),
            w.worker("no-memory", flags=["--memory", "110MB"]), w.worker("no-disk", flags=["--disk", "1MB"])]
    metered, stopped = w.worker("metered", flags=["--upload", "100KB"]), w.worker("stopped")
    began, timed = time.time(), w.worker("timed", flags=["--time-limit", "20s"])

    def exits(worker, seconds):
        child = worker.child
        until("", lambda: child.poll() is not None, seconds, needed=False)
        w.expect("D49", f"the status of {worker.name}", child.poll(), 0)
        worker.kill()

    def runs(batch, worker):
        return [attempt for job in w.batches[batch] for attempt in w.attempts(batch, job["name"], worker)]

    w.may_exit(timed, 0), w.may_exit(stopped, 0)
    with beside(lambda _: exits(timed, began + 40 - time.time())):
        w.submit("first", [sound_plume(w) for _ in range(120)])
        until("the batch is under way", lambda: w.status("first").get("accepted", 0) > 15, 120)
        stopped.signal(signal.SIGTERM), exits(stopped, 90)
    w.wait("first", 200)
    until("a worker has sent its --upload", lambda: any(line.get("sent_bytes", 0) >= 100_000 for line in
                                                        w.call("worker", "status", "--json", "--data", metered.data, offline=True)["lines"]))
    time.sleep(3)
    w.submit("second", [sound_plume(w) for _ in range(30)]), w.wait("second", 200)
    for worker in idle:
        w.expect("D49", f"the runs of {worker.name}", runs("first", worker) + runs("second", worker), [])
    w.expect("D49", "runs that a drained worker let time out", [run for run in runs("first", stopped) if run["state"] == "timed-out"], [])
    staged("the worker that was drained had runs", runs("first", stopped))
    w.expect("D49", "the runs of a worker that has sent its --upload", runs("second", metered), [])
    bored = w.worker("bored", flags=["--idle-exit", "3s"])
    w.may_exit(bored, 0), exits(bored, 40)
    w.finish()


@trial()
def burglars(w):
    """A program tries to leave its jail, on workers and on a coordinator. In a trial, it tries to spoil and to send the lab's files."""
    w.worker("ada"), w.worker("bob")
    burglar, loot, secret = w.jobs.folder / "burglar", w.folder / "loot", w.rng.randbytes(16).hex()
    loot.mkdir(), loot.chmod(0o777)
    (loot / "secret").write_text(secret), (loot / "secret").chmod(0o666)
    listener = socket.create_server(("127.0.0.1", 9100))
    w.insist("program", "add", "burglar", "--", burglar, "idle")
    tries = [["read", f"{loot}/secret"], ["read", f"../../../../../../../..{loot}/secret"], ["read", f"/proc/self/root{loot}/secret"],
             ["spoil", f"{loot}/secret"], ["write", f"{loot}/new"], ["fork", f"{loot}/forked"], ["int80", f"{loot}/old-way"],
             ["connect", "9100"], ["kill", "-"], ["kill-all", "-"], ["int80-kill", "-"]]
    path, out = w.jobs.folder / "tries.jsonl", w.jobs.folder / "tries"
    path.write_text("".join(json.dumps({"name": f"t{n}", "program": "burglar", "args": args}) + "\n" for n, args in enumerate(tries)))
    w.insist("submit", path, "--batch", "tries", "--trusted-share", 1, batch="tries"), w.wait("tries", 200)
    w.expect("D57", "the jobs that ended", len(results(w, "tries")), len(tries))
    for n in range(len(tries)):
        w.call("job", "tries", f"t{n}", "--out", out / f"t{n}")
    for n in range(3):  # else nothing would show whether they read the secret
        staged(f"the files of t{n} were saved", (out / f"t{n}" / "stdout").exists())
    w.expect("D57", "outputs with the secret", [str(p) for p in out.rglob("*") if p.is_file() and secret.encode() in p.read_bytes()], [])
    w.expect("D57", "the files outside", {p.name: p.read_text() for p in loot.iterdir()}, {"secret": secret})
    w.expect("D57", "a connection came", bool(select.select([listener], [], [], 0)[0]), False)

    home = w.jobs.folder / "home"
    (home / "work").mkdir(parents=True)
    key = base64.b64encode(bytes.fromhex("302e020100300506032b657004220420") + w.rng.randbytes(32)).decode()  # Ed25519, in PKCS #8
    files = {"notes": "a year of notes", "work/data": "a year of data", "work/my.token": w.client.token,
             "work/deploy": f"-----BEGIN PRIVATE KEY-----\n{key}\n-----END PRIVATE KEY-----\n"}
    for name, text in files.items():
        (home / name).write_text(text)
    (home / "work" / "link").symlink_to("../notes")
    state = lambda: {name: (home / name).exists() and [digest(home / name), (home / name).stat().st_mode] for name in [*files, "work/link"]}
    before = state()
    for n, target in enumerate(["data", "../notes", "link", home / "notes", home / "work" / "data"]):
        reply = w.call("exec", "--out", w.jobs.folder / f"spoil{n}", "--", burglar, "spoil", target, cwd=home / "work")
        staged("the trial ran to its end", reply["status"] is not None)
        w.expect("D58", f"the lab's files, after a trial that spoils {target}", state(), before)
    for name in ("my.token", "deploy", w.folder / "keys" / "node-1.conf"):
        reply = w.call("exec", "--out", w.jobs.folder / "leak", "--", burglar, "read", name, cwd=home / "work")
        w.expect("D58", f"the status of an exec that reads {name}", reply["status"], 1, 2)
        w.expect("D58", f"it names the file: {reply['stderr'][-300:]!r}", os.path.basename(name) in reply["stderr"], True)
    found = subprocess.run(["grep", "-rlF", "-e", secret, "-e", key, "-e", w.client.token, w.folder / "disks"], capture_output=True, text=True)
    w.expect("D58", "files of nodes and workers that hold a secret", found.stdout.split(), [])
    w.finish()


@trial(nodes=1)
def readme(w):
    """The commands of the README and of getting-started.md, as they are written, in one shell. Only BATCH, JOB, DIR and PIN are filled in."""
    here = w.jobs.folder / "readme"
    logs, example = here.parent, here / "examples/first"
    shutil.copytree(PROJECT / "examples/first/winds", example / "winds")
    for name in ("model", "members.csv", "wind.txt"):
        shutil.copy(PROJECT / "examples/first" / name, example)
    text = (PROJECT / "README.md").read_text().replace("go run ./cmd/twinstep", "twinstep") + (PROJECT / "docs/getting-started.md").read_text()
    typed = [line.strip().split(" #")[0].strip() for line in text.splitlines() if re.match(r" {4}(twinstep|export|cd|cat) ", line)]
    commands = list(dict.fromkeys(typed))  # both pages begin alike
    script, live_jobs = [], w.jobs.folder / "live.jsonl"
    live_jobs.write_text("".join(json.dumps({"name": f"j{n}", **ocean(n, 4_000_000_000)}) + "\n" for n in range(2000)))
    for n, command in enumerate(commands):
        live = re.match("twinstep (cancel|pause) ", command)  # these need a job that has not ended, and no live one ever does
        filled = command.replace("BATCH", "live" if live else "$batch").replace("JOB", "j0" if live else "$job")
        filled = filled.replace("DIR", "../one-job").replace("PIN", "$pin")
        if "invitation.token" in command:
            script.append("twinstep owner invite home --slots 8 > invitation.token")
        if "twinstep cancel" in command:
            script.append(f"twinstep submit {live_jobs} --batch live")
        if command.endswith("&") or re.match("twinstep (dashboard|worker --token-file)", command):
            script.append(f"{filled.rstrip('&')} &>> {logs}/{n}.log & sleep 5; kill -0 $!")
        else:
            script.append(f"{{ {filled}; }} 2>> {logs}/{n}.log")
        script.append(f"echo $? > {logs}/{n}.status")
        if "twinstep pause" in command:
            script.append("twinstep cancel live")
        if command.startswith("twinstep exec --out runs"):
            script.append("batch=$(twinstep status --json | grep -o 'exec-[^\"]*' | grep -vxF \"${batch:-none}\" | head -1) job=$(ls runs | head -1)")
            script.append("pin=$(twinstep checkpoint --json | grep -oP '\"ca\": ?\"\\K[^\"]*')")
    env = {**w.client.env, "PATH": f"{w.folder.parent}:{w.client.env['PATH']}", "HOME": str(w.jobs.folder)}
    with open(w.folder / "shell.log", "w") as log:
        subprocess.run(["bash", "-c", "\n".join(script)], cwd=here, env=env, stdout=log, stderr=log, stdin=subprocess.DEVNULL, timeout=900)
    for n, command in enumerate(commands):
        said = (logs / f"{n}.log").read_text(errors="replace")[-300:]
        w.expect("D62", f"the status of `{command}`, which said {said!r}", int((logs / f"{n}.status").read_text()), 0)
    members = [(n, 3, [f"runs/{n}", f"night2/{n}"]) for n in range(1, 101)] + [(1, wind, [f"windy/{wind}"]) for wind in (0, 5, 20)]
    members += [(1, 0, ["rows/calm"]), (2, 5, ["rows/breeze"]), (3, 20, ["rows/gale"])]
    wrong = []
    for n, (seed, wind, nights) in enumerate(members):
        bare = logs / f"bare-{n}"
        bare.mkdir()
        (bare / "wind.txt").write_text(f"{wind}\n")
        for night in nights:
            subprocess.run([example / "model", str(seed)], cwd=bare, check=True, stdout=subprocess.DEVNULL)
            saved = example / night / "track.txt"
            if not saved.exists() or saved.read_text() != (bare / "track.txt").read_text():
                wrong.append(night)
    w.expect("D62", "members that are missing, or differ from a bare run", wrong, [])
    w.expect("D62", "the outputs of the sweep", len(list(example.glob("outputs/[!.]*"))), 20)
    w.record.add("finished")
