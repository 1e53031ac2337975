#!/usr/bin/env bash
# A machine flips a bit in a short run, and loses power before it is asked. With CONTROL=1 it is only killed.
. check/bugs/preamble/common.sh
chmod 755 "$scratch" && cd "$root" || exit 2
trap 'umount -lq "$scratch/run/disks/bad-ram"; rm -rf "$scratch"' EXIT
install -m 755 "$(command -v twinstep)" "$scratch/twinstep" && mkdir "$scratch/run" || exit 2
PRIVATE_NETWORK=yes PYTHONPATH=check python3 -B - "$scratch" <<'END'
import json, os, signal, sys, time, traceback
from pathlib import Path
from world import World, ocean, staged, until

def tell(w, batch, job):
    story = w.read("job", batch, job)[0]
    for a in story["attempts"]:
        print(" ", a["owner"], a["worker"], a["state"], a.get("root", "")[:8], a.get("note", ""))
    print("  disputes:", [(d["state"], len(d["rounds"])) for d in story.get("disputes", [])], "outcome:", story.get("outcome"), story.get("reason", ""))

import fcntl, struct, subprocess

def play(w):
    def sh(*words):
        staged(" ".join(map(str, words)), subprocess.run([str(word) for word in words]).returncode == 0)

    image, home = w.folder / "disk.img", w.folder / "disks" / "bad-ram"
    home.mkdir(), sh("truncate", "-s", "1G", image), sh("mkfs.ext4", "-q", image), sh("mount", "-o", "loop", image, home)
    ram = w.worker("bad-ram", "flip:rate=1,seed=1,step=100000")
    w.online(), time.sleep(1), sh("sync", "-f", home)  # its key is safe
    w.submit("mon", [ocean(1, 200000)])
    until("it has committed", lambda: w.attempts("mon", "j0", ram, "committed"))
    w.pause(ram)
    if not w.control:  # the file system stops, and writes out nothing more
        disk = os.open(home, os.O_RDONLY)
        fcntl.ioctl(disk, 0x8004587D, struct.pack("I", 2)), os.close(disk)
    w.kill(ram)
    until("the disk is free", lambda: subprocess.run(["umount", home], capture_output=True).returncode == 0)
    sh("mount", "-o", "loop", image, home), w.start(ram)
    w.worker("ada"), w.worker("bob")
    staged("the job is accepted", w.wait("mon", 150)["status"] == 0)
    until("its disputes are over", lambda: not w.status("mon")["open_disputes"], 120)
    tell(w, "mon", "j0")
    if w.read("verdicts"):
        print("ok: the machine is named")
        return 0
    print("BUG: the machine is back on its own disk, and has no verdict")
    return 1

w = World(sys.argv[1] + "/twinstep", Path(sys.argv[1]) / "run", 1, 1, bool(os.environ.get("CONTROL")))
try:
    w.cluster.leader()
    status = play(w)
except Exception:
    traceback.print_exc()
    status = 2
w.cluster.stop()
sys.exit(status)
END
