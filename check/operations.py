"""Scenarios of an operator's work: growing, buckets, bad disks, tokens and strangers. Most run under load."""
import contextlib
import json
import re
import resource
import shutil
import socket
import ssl
import subprocess
import time
from collections import Counter

import bucket
from faults import Faults
from world import beside, busy, http, long_faults, ocean, peak_memory, probe, ready, staged, trial, until

DENIED = "the cluster refused the token|there is no batch"


def readdress(w, addresses):
    """Runs `cluster nodes`, and returns the new operator's token."""
    keys = w.folder / "keys"
    w.insist("cluster", "nodes", keys, ",".join(f"{address}:7400" for address in addresses), offline=True, patience=0)
    subprocess.run(["chmod", "-R", "a+rX", keys], check=True)
    return (keys / "admin.token").read_text().strip()


def launch_node(w, name, number):
    return w.cluster.launch(name, [w.client.binary, "coordinator", "--config", w.folder / "keys" / f"node-{number}.conf"])


def as_a_stranger(w):
    """From now on the command line remembers nothing of the cluster, as on another machine."""
    shutil.rmtree(w.folder / "state", ignore_errors=True)


@trial(nodes=1)
def grow(w):
    """One node grows to three, and then to five. Nodes are killed on the way, and the first one's disk is wiped after each."""
    with beside(*busy(w)):
        for _ in range(2):
            time.sleep(8)
            old = list(w.nodes)
            token = readdress(w, [node.address for node in old] + [f"127.0.1.{w.cluster.launched + n}" for n in (1, 2)])
            for number in (len(old) + 1, len(old) + 2):
                w.nodes.append(launch_node(w, f"node-{number}", number))
            time.sleep(3)
            for node in w.rng.sample(old, len(old)) + w.rng.sample(w.nodes, 2):
                w.kill(node), time.sleep(w.rng.uniform(0, 1)), w.start(node), time.sleep(w.rng.uniform(0, 1.5))
            w.client.token = token
            w.cluster.leader()
            w.wipe(w.nodes[0]), w.start(w.nodes[0]), w.cluster.leader()
            w.expect("D51", "the nodes that the cluster has", len(w.insist("cluster", "status", "--json")["lines"]), len(w.nodes))
    w.finish()


@trial()
def move(w):
    """Each node in turn moves to a new address and an empty disk. Its old machine is left running."""
    with beside(*busy(w)):
        for index in w.rng.sample(range(3), 3):
            time.sleep(6)
            old, addresses = w.nodes[index], [node.address for node in w.nodes]
            addresses[index] = f"127.0.1.{w.cluster.launched + 1}"
            shutil.copy(old.command[3], old.home / "old.conf")
            old.command[3] = str(old.home / "old.conf")
            token = readdress(w, addresses)
            w.may_exit(old, 1, "has moved to another address"), w.note("move", [old])
            w.nodes[index] = launch_node(w, f"{old.name}-moved", index + 1)
            w.client.token = token
            for node in w.nodes:
                if node is not w.nodes[index]:
                    w.kill(node), w.start(node)
                    until("it has caught up", lambda: ready(w, node), 30, needed=False)
            w.cluster.leader()
            time.sleep(3)
            old.kill()
    w.finish()


@trial(three={"init_flags": ["--bucket", bucket.URL]}, one={"nodes": 1, "init_flags": ["--bucket", bucket.URL]})
def in_a_bucket(w):
    """The bucket fails, hangs and loses uploads, while nodes fail. Then the nodes lose their copies, and it alone has the blobs."""
    store = bucket.Bucket()
    store.objects["somebody-else/thesis"] = b"years of work", 0
    with beside(*busy(w), long_faults(w)[0]):
        for mood, seconds in [("down", 40), ("forgetful", 12), ("mute", 12)]:
            time.sleep(12)
            w.record.add("fault", kind=f"bucket-{mood}", victims=["bucket"])
            store.mood = mood
            time.sleep(seconds)
            store.mood = "well"
    for batch in w.batches:
        w.wait(batch, 120)
    w.cluster.leader()
    w.kill(*w.nodes, kind="lose-copies")
    for node in w.nodes:
        shutil.rmtree(node.data / "blobs")
    w.start(*w.nodes), w.cluster.leader()
    w.finish()
    w.expect("D52", "objects that were deleted, and have no other copy",
             [key for key in store.deleted if not any(other.split(".")[0] == key.split(".")[0] for other in store.objects)], [])
    w.expect("D52", "outputs that had to be computed again", sum(line["lost_outputs"] for e in map(json.loads, open(w.folder / "record.jsonl"))
                                                                 if e.get("args", [""])[0] == "status" for line in e["lines"]), 0)


def damage(w, node, part):
    """Flips a bit in the middle half of the largest file of a part of the ledger."""
    path = max((path for path in (node.data / "ledger" / part).iterdir() if path.suffix in (".log", ".sst")),
               key=lambda path: len(path.read_bytes().rstrip(b"\0")))
    data = bytearray(path.read_bytes())
    used = len(data.rstrip(b"\0"))
    if used:
        data[w.rng.randrange(used // 4, 3 * used // 4)] ^= 1
        path.write_bytes(data)


@trial()
def damaged_ledger(w):
    """A bit flips in the log or the state of the leader, or of a follower. The node must repair itself."""
    with beside(*busy(w)):
        for part in ("log", "state") * 3:
            time.sleep(5)
            node = w.rng.choice([w.cluster.leader(), w.rng.choice(w.nodes)])
            w.kill(node, kind="damage"), damage(w, node, part), w.start(node), w.cluster.leader()
    w.finish()
    w.expect("D40", "a node noticed some damage", w.logged(w.nodes, "damaged"), True)


@trial(nodes=1, log={"parts": ["log"]}, both={"parts": ["log", "state"]})
def damaged_alone(w, parts):
    """The same on the only node, with nobody about who remembers more. It may exit, but must not answer from what is left.

    If it does exit, a backup must bring it back.
    """
    workers, node = [w.worker("ada"), w.worker("bob")], w.nodes[0]
    for n in range(8):
        w.submit(f"b{n}", [ocean(10 * n + k, 1000) for k in range(5)]), w.take(f"b{n}", 60)
    w.insist("backup", w.folder / "backup.tar")
    w.kill(*workers), w.kill(node, kind="damage"), w.may_exit(node, 2, "damaged"), as_a_stranger(w)
    for part in [] if w.control else parts:
        damage(w, node, part)
    w.start(node)
    probe(w, "later", 8)
    for batch in w.batches:
        w.results(batch)
    if not w.read("status"):
        w.wipe(node), w.insist("restore", w.folder / "backup.tar", "--replace", "--data", node.data, offline=True, patience=0)
        w.must_stay(node), w.start(node), w.cluster.leader()
    w.start(*workers)
    w.finish()


@trial(one={"nodes": 1}, three={"nodes": 3})
def full_disk(w):
    """The disks of a majority fill up, twice, and then have room again."""
    victims = w.rng.sample(w.nodes, len(w.nodes) // 2 + 1)
    for node in victims:
        w.kill(node)
        aside = node.home.rename(node.home.with_suffix(".aside"))
        node.home.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "small", node.home], check=True)
        shutil.copytree(aside, node.home, dirs_exist_ok=True)
        w.start(node), w.cluster.leader()
    with beside(*busy(w)):
        for _ in range(2):
            time.sleep(10)
            w.note("full-disk", victims)
            for node in victims:
                w.may_exit(node, 1, "space")
                subprocess.run(["dd", "if=/dev/zero", f"of={node.home}/filler", "bs=1M"], capture_output=True)
            time.sleep(15)
            for node in victims:
                (node.home / "filler").unlink()
            w.cluster.leader()
            for node in victims:
                w.must_stay(node)
    w.finish()
    w.expect("D40", "a node met its full disk", w.logged(victims, "space") or w.logged(victims, "room"), True)


@trial(one={"nodes": 1}, three={"nodes": 3})
def all_disks_old(w):
    """Every node comes back with an old disk. The workers are off, and the first caller has never used the cluster."""
    disks, workers = Faults(w.cluster, w.rng), [w.worker("ada"), w.worker("bob")]
    w.submit("monday", [ocean(n, 1000) for n in range(5)]), w.wait("monday", 60)
    for node in w.nodes:
        disks.copy_disk(node)
    w.submit("tuesday", [ocean(n, 2000) for n in range(5)]), w.take("tuesday", 60)
    w.kill(*workers), w.kill(*w.nodes, kind="roll-back"), as_a_stranger(w)
    for node in [] if w.control else w.nodes:
        disks.put_old_disk_back(node), w.may_exit(node, 2, "lacks what the cluster has confirmed")
    w.start(*w.nodes)
    probe(w, "wednesday", 10)
    w.record.add("finished")


@trial(link={"port": None}, api={"port": 7400})
def half_cut(w, port):
    """The workers talk to a follower, which then loses its link to the leader, or one port of it, for good. They can reach every node."""
    leader = w.cluster.leader()
    follower, other = [node for node in w.nodes if node is not leader]
    workers = [w.worker("ada"), w.worker("bob"), w.worker("cy")]
    w.online(), w.kill(*workers)
    w.cut(workers, [leader, other])  # only to choose the node to which they connect
    time.sleep(5)
    w.start(*workers)
    w.submit("evening", [ocean(n, 20_000) for n in range(10)]), w.wait("evening", 90)
    w.cut(workers, [leader, other], "del")
    if not w.control:
        ends = f"{{ {leader.address}, {follower.address} }}"
        w.filter_packets(f"ip saddr {ends} ip daddr {ends} " + (f"tcp dport {port} drop" if port else "drop"))
    w.submit("night", [ocean(n, 20_000) for n in range(10, 20)])
    w.finish(120)


@trial(nodes=1, one={"init_flags": ["--bucket", bucket.URL]})
def empty_disk_and_bucket(w):
    """The only node starts once on an empty disk, and once on a restored backup. Its old objects in the bucket must all stay."""
    store, node, backup = bucket.Bucket(), w.nodes[0], w.folder / "backup.tar"
    workers = [w.worker("ada"), w.worker("bob")]
    w.submit("monday", [ocean(n, 10, size=64) for n in range(5)]), w.take("monday", 60), w.insist("backup", backup)
    w.submit("tuesday", [ocean(n, 20, size=64) for n in range(5)]), w.take("tuesday", 60)
    w.kill(*workers), w.kill(node, kind="wipe")
    store.objects.update({key: (data, stored - 10 * 3600) for key, (data, stored) in store.objects.items()})
    staged("the bucket has the ten outputs", sum("/note." not in key for key in store.objects) >= 10)
    node.data.rename(node.home / "own")
    notes = node.home / ".local"
    notes.rename(node.home / "own-notes")  # the empty disk is in a new machine, or the node would not serve from it
    copies = {key: store.objects.pop(key) for key in list(store.objects) if "/note." in key}  # nor if the bucket had its note
    for restored in (False, True):
        if restored:
            store.objects.update(copies)
            shutil.rmtree(notes), (node.home / "own-notes").rename(notes)
            w.insist("restore", backup, "--replace", "--data", node.data, offline=True, patience=0)
        w.start(node), until("the node serves", lambda: ready(w, node)), time.sleep(20), w.kill(node), node.wipe()
    (node.home / "own").rename(node.data), shutil.rmtree(node.data / "blobs")
    w.start(node), w.cluster.leader()
    w.finish()
    w.expect("D52", "objects that were deleted", store.deleted, [])


@trial()
def held_up_write(w):
    """A `pause` meets a frozen node, and a `resume` follows. When that node wakes, it must not pause the batch again.

    The same goes the other way round, and for a `cancel` that was refused because its batch was not there yet.
    """
    w.submit("night", [ocean(n, 1000) for n in range(5)])
    for node, patience in [(node, patience) for patience in ("2s", "60s") for node in w.nodes]:
        w.cluster.leader(), w.pause(node)
        w.call("pause", "night", "--timeout", patience, batch="night"), w.insist("resume", "night", batch="night")
        w.resume(node), w.cluster.leader(), time.sleep(2)
        w.expect("D67", "the batch's state after a resume", w.insist("status", "night", "--json")["lines"][0]["state"], "queued", "running")
    for node in w.nodes:
        w.insist("pause", "night", batch="night"), w.cluster.leader(), w.pause(node)
        w.call("resume", "night", batch="night"), w.insist("pause", "night", batch="night")
        w.expect("D67", "the status of a cancel of no batch", w.call("cancel", f"after-{node.name}", batch="none")["status"], 1, 2)
        w.submit(f"after-{node.name}", [ocean(0, 1000)])  # by B4, its job must be accepted
        w.resume(node), w.cluster.leader(), time.sleep(2)
        w.expect("D67", "the batch's state after a pause", w.insist("status", "night", "--json")["lines"][0]["state"], "paused")
    w.insist("resume", "night", batch="night")
    w.worker("ada"), w.worker("bob")
    w.finish()


def new_token(w, name, *flags):
    """Returns a new token, and its id."""
    path = w.folder / f"{name}.token"
    w.insist("token", "create", "--name", name, *flags, save=path)
    return path.read_text().strip(), [line["id"] for line in w.insist("token", "--json")["lines"] if line["holder"] == name][0]


def answer(w, node, token):
    return http(w, node, "/twinstep.v1.LabService/ListBatches", token, b"{}")


def serves(w, node, token):
    return answer(w, node, token) == 200


def is_refused(w, token):
    """Whether every node says that the token is not valid. A node that does not answer has not said so."""
    return all(until("", lambda: (status := answer(w, node, token)) in (200, 401) and status, 30, needed=False) == 401 for node in w.nodes)


@trial()
def tokens(w):
    """Each role tries what it may not. Tokens are revoked while a node is away, and that node is then asked."""
    disks = Faults(w.cluster, w.rng)
    held = {name: new_token(w, name, "--role", role, "--lab", lab)[0]
            for name, role, lab in [("anna", "submitter", "ocean"), ("student", "reader", "ocean"), ("ivar", "submitter", "ice")]}
    held["owner"] = w.owner("outsider", 0).read_text().strip()

    held["operator"], spare = new_token(w, "operator", "--role", "operator")[0], new_token(w, "spare", "--role", "reader")[1]

    def call(who, *command):
        return w.call(*command, "--timeout", "20s", env={"TWINSTEP_TOKEN": held[who]}, batch="ocean:mon")

    def works(who, *command):
        return call(who, *command)["status"] in (0, 3)

    def is_denied(who, *command):
        """A command that fails for any other reason shows nothing."""
        reply = call(who, *command)
        return reply["status"] in (1, 2) and re.search(DENIED, reply["stderr"])

    with beside(*busy(w)):
        w.submit("ocean:mon", [ocean(n, 10, size=64) for n in range(3)]), w.wait("ocean:mon", 120)
        path, output = w.jobs.folder / "ocean:mon.jsonl", w.insist("results", "ocean:mon", "--json", batch="ocean:mon")["lines"][0]["sha256"]
        reading = [["results", "ocean:mon"], ["job", "ocean:mon", "j0"], ["report", "ocean:mon", "--json"], ["receipt", "ocean:mon"],
                   ["status", "ocean:mon"], ["run", "ocean:mon", "j0"], ["wait", "ocean:mon"]]
        writing = [["submit", path, "--batch", "ocean:tue"], *[[verb, "ocean:mon"] for verb in ("pause", "resume", "retry", "cancel", "audit", "drop")]]
        operating = [["token", "create", "--role", "operator"], ["owner", "add", "mine"], ["owner", "invite", "crowd", "--slots", 9],
                     ["workers", "quarantine", "honest-0"], ["workers", "trust", "cheat"], ["backup", w.folder / "lab" / "b.tar"],
                     ["token", "revoke", spare], ["workers", "reinstate", "honest-0"], ["workers", "drain", "cheat"]]
        for who, commands in {"anna": operating, "student": operating + writing, "ivar": operating + writing + reading,
                              "owner": operating + writing + reading}.items():
            w.expect("D55", f"what {who} may not do, and was not denied", [str(command) for command in commands if not is_denied(who, *command)], [])
            w.expect("D55", f"{who} fetches an output by its digest", http(w, w.cluster.leader(), f"/blobs/{output}", held[who]) == 200,
                     who in ("anna", "student"))
        w.expect("D55", "what a reader may do, and could not", [str(command) for command in reading if not works("student", *command)], [])
        w.expect("D55", "an operator can revoke a token", works("operator", "token", "revoke", spare), True)

        for fault in ("pause", "cut", "roll-back", "wipe"):
            token, number = new_token(w, fault, "--role", "reader")
            node = w.cluster.leader()
            others = [other for other in w.nodes if other is not node]
            until("the token works", lambda: serves(w, node, token))
            disks.copy_disk(node)
            w.pause(node) if fault == "pause" else w.cut([node], others)
            w.insist("token", "revoke", number)
            if fault in ("roll-back", "wipe"):
                w.kill(node, kind=fault), node.wipe() if fault == "wipe" else disks.put_old_disk_back(node), w.start(node)
            w.resume(node)
            w.expect("D55", f"a revoked token works, after a {fault}", any(serves(w, asked, token) for asked in [node] * 3 + others), False)
            if fault != "pause":
                w.cut([node], others, "del")
            w.cluster.leader()
            w.expect("D55", f"a revoked token is refused, once a {fault} is over", is_refused(w, token), True)
        token, _ = new_token(w, "brief", "--role", "reader", "--expires", "5s")
        time.sleep(6)
        w.expect("D55", "an expired token is refused", is_refused(w, token), True)
    w.finish()


@trial(here={}, elsewhere={"elsewhere": True})
def revoked_and_restored(w, elsewhere=False):
    """A token is revoked after a backup. That backup is restored on the machine that revoked it, or on another."""
    backup, (token, number) = w.folder / "backup.tar", new_token(w, "stolen", "--role", "operator")
    w.insist("backup", backup), w.insist("token", "revoke", number)
    if w.control:
        w.insist("backup", backup)
    if elsewhere:
        as_a_stranger(w)
    w.wipe(*w.nodes)
    w.insist("restore", backup, "--replace", "--data", w.nodes[0].data, offline=True, patience=0)
    w.start(*w.nodes)
    w.expect("D55", "a revoked token works, after a restore", not (w.cluster.leader() and is_refused(w, token)), False)
    w.record.add("finished")


@trial()
def strangers(w):
    """Callers with no token hold thousands of connections, send noise to every port, and send huge requests that never end."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    context = ssl.create_default_context(cafile=w.folder / "keys" / "ca.pem")
    heads = [b"POST /twinstep.v1.LabService/Submit HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: 999999999\r\n\r\n",
             b"POST /grpc.health.v1.Health/Check HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: 999999999\r\n\r\n",
             b"GET /readyz HTTP/1.1\r\nHost: x\r\nX: "]

    made = Counter()

    def pester(node):
        def play(stop):
            held = []
            while not stop.wait(0.002):
                with contextlib.suppress(OSError):
                    kind = w.rng.randrange(10)
                    link = socket.create_connection((node.address, 7400 + (w.rng.randrange(10) if kind < 3 else 0)), timeout=1)
                    held = held[-3000:] + [link]
                    made[node.name] += 1
                    if kind < 3:
                        link.sendall(w.rng.randbytes(2000))
                    elif kind == 3:
                        held[-1] = context.wrap_socket(link, server_hostname=node.address)
                        held[-1].sendall(w.rng.choice(heads) + b"a" * 900_000)
        return play

    w.note("strangers", w.nodes)
    with beside(*busy(w), *map(pester, w.nodes)):
        for n in range(4):
            time.sleep(10)
            w.submit(f"during-{n}", [ocean(n, 1000)])
            w.expect("D56", "the status of `wait` during the attack", w.wait(f"during-{n}", 90)["status"], 0)
    staged(f"each node got a thousand connections: {made}", all(made[node.name] >= 1000 for node in w.nodes))
    for node in w.nodes:  # runbook.md gives a node 2 GB
        w.expect("D56", f"{node.name} needed {peak_memory(node)} MB, which fits", peak_memory(node) < 2000, True)
    w.finish()
