"""Scenarios of old and empty disks, and of data that cannot be replaced."""
import signal
import subprocess
import time

from faults import Faults
from world import NotStaged, big_input, ocean, probe, ready, trial, until


@trial(three={"nodes": 3}, five={"nodes": 5})
def stale_leader(w):
    """A paused leader misses writes. It wakes to find only nodes that have forgotten them, and with those it has a majority."""
    disks = Faults(w.cluster, w.rng)
    w.worker("ada"), w.worker("bob")
    for n, fault in enumerate(["roll-back", "wipe"] * 2):
        old = w.cluster.leader()
        rest = w.rng.sample([node for node in w.nodes if node is not old], len(w.nodes) - 1)
        forgetful, witnesses = rest[:len(rest) // 2], rest[len(rest) // 2:]
        for node in forgetful:
            disks.copy_disk(node)
        w.pause(old), w.cut([old], rest)
        w.submit(f"b{n}", [ocean(10 * n + k, 1000) for k in range(5)]), w.wait(f"b{n}", 60), w.results(f"b{n}")
        w.pause(*witnesses), w.cut(witnesses, forgetful), w.cut([old], forgetful, "del"), w.kill(*forgetful, kind=fault)
        for node in forgetful:
            node.wipe() if fault == "wipe" else disks.put_old_disk_back(node)
        w.start(*forgetful), time.sleep(1), w.resume(old)
        probe(w, f"p{n}", 12)
        w.cut([old], witnesses, "del"), w.cut(witnesses, forgetful, "del"), w.resume(*witnesses)
    w.cluster.leader()
    w.finish()


@trial(one={"nodes": 1}, three={"nodes": 3}, five={"nodes": 5}, empty={"empty": True}, one_empty={"nodes": 1, "empty": True})
def old_disks(w, empty=False):
    """A majority of the nodes come back with old or empty disks at once. They may wait, but must not answer from those.

    A lone node has nobody to wait for, so it may refuse and exit. It must serve everything once its own disk is back.
    """
    disks = Faults(w.cluster, w.rng)
    w.worker("ada"), w.worker("bob")
    w.submit("monday", [ocean(n, 1000) for n in range(5)]), w.wait("monday", 60)
    victims = w.rng.sample(w.nodes, len(w.nodes) // 2 + 1)
    for node in victims:
        disks.copy_disk(node)
    w.submit("tuesday", [ocean(n, 2000) for n in range(5)]), w.take("tuesday", 60)
    w.kill(*w.nodes, kind="roll-back")
    lone = w.nodes[0] if len(w.nodes) == 1 and not w.control else None
    if lone:
        subprocess.run(["cp", "-a", lone.data, lone.home / "own"], check=True)
        w.may_exit(lone, 2, "lacks what the cluster has confirmed")
    for node in [] if w.control else victims:
        node.wipe() if empty else disks.put_old_disk_back(node)
    w.start(*victims)
    probe(w, "wednesday", 10)
    w.start(*[node for node in w.nodes if node not in victims])
    probe(w, "thursday", 15)
    if lone:
        w.kill(lone), lone.wipe(), (lone.home / "own").rename(lone.data)
        w.must_stay(lone), w.start(lone), w.cluster.leader()
    w.finish(20) if lone or w.control or w.read("status") else w.record.add("finished")


@trial(ready={}, follower={"sign": "status"}, old={"how": "roll-back"}, restarted={"how": "twice"})
def replace_disks(w, sign="readyz", how="wipe"):
    """Each node in turn gets an empty or old disk, once the one before says that it has caught up. The links carry 10 MB/s."""
    w.jobs.add_program("plume")
    disks = Faults(w.cluster, w.rng)
    for node in w.nodes:
        disks.copy_disk(node)
    w.submit("night", [big_input(w, n, 2_000_000) for n in range(40)])
    blobs = lambda node: {path.name for path in node.data.glob("blobs/??/*") if len(path.name) == 64}
    until("every node has every blob", lambda: all(blobs(node) == blobs(w.nodes[0]) for node in w.nodes))
    confirmed = blobs(w.nodes[0])
    w.filter_packets("limit rate over 10 mbytes/second drop")
    for node in w.nodes:
        w.kill(node, kind=how)
        disks.put_old_disk_back(node) if how == "roll-back" else node.wipe()
        w.start(node)
        if how == "twice":
            until("it fetches blobs", lambda: len(blobs(node)) > 3)
            w.kill(node), w.start(node)
        until("it has caught up", lambda: ready(w, node) if sign == "readyz" else w.cluster.leader(), 120)
        if w.control:
            until("it has every blob", lambda: blobs(node) >= confirmed, 120)
        w.record.add("caught-up", name=node.name, sign=sign, lacks=len(confirmed - blobs(node)), of=len(confirmed))
    w.mend_packets()
    w.worker("ada"), w.worker("bob")
    w.finish(90)


@trial()
def drop_in_backup(w):
    """A batch is dropped while a backup is being written, and a node fails. Then every disk is lost, and the backup is restored."""
    w.worker("ada"), w.worker("bob")
    w.submit("night", [ocean(n, 2, size=512) for n in range(40)]), w.take("night", 120)
    folder = w.folder / "backups"
    folder.mkdir()
    backup = subprocess.Popen([w.client.binary, "backup", folder / "b.tar"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE,
                              text=True, env={**w.client.env, "TWINSTEP_TOKEN": w.client.token})
    try:
        while backup.poll() is None and sum(path.stat().st_size for path in folder.iterdir()) < 5e6:
            time.sleep(0.002)
        backup.send_signal(signal.SIGSTOP)
        source = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout
        serving = [node for node in w.nodes if any(f"pid={backup.pid}," in line and node.address + ":" in line for line in source.splitlines())]
        if not serving or (folder / "b.tar").exists():
            raise NotStaged("the backup was too quick")
        w.insist("drop", "night", batch="night")
        if not w.control:
            w.kill(*serving), w.start(*serving), w.cluster.leader()
        backup.send_signal(signal.SIGCONT)
        said = backup.communicate(timeout=90)[1]
    finally:
        backup.kill()
    w.wipe(*w.nodes)
    w.insist("restore", max(folder.iterdir()), "--replace", "--data", w.nodes[0].data, offline=True, patience=0)
    w.start(*w.nodes), w.cluster.leader()
    out = w.folder / "lab" / "restored"
    w.call("results", "night", "--json", "--out", out, batch="night")
    w.record.add("backup", status=backup.returncode, said=said, outputs=len(list(out.glob("j*"))), of=40)
    subprocess.run(["rm", "-rf", folder])
    w.record.add("finished")
