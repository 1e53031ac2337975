#!/usr/bin/env bash
# A machine loses power just after it has enrolled. It must still have its key.
. check/bugs/preamble/common.sh
chmod 755 "$scratch" && cd "$root" || exit 2
trap 'umount -lq "$scratch/run/disks/bad-ram"; rm -rf "$scratch"' EXIT
install -m 755 "$(command -v twinstep)" "$scratch/twinstep" && mkdir "$scratch/run" || exit 2
PRIVATE_NETWORK=yes PYTHONPATH=check python3 -B - "$scratch" <<'END'
import json, os, signal, sys, time, traceback
from pathlib import Path
from world import World, ocean, staged, until

import fcntl, struct, subprocess

def play(w):
    def sh(*words):
        staged(" ".join(map(str, words)), subprocess.run([str(word) for word in words]).returncode == 0)

    image, home = w.folder / "disk.img", w.folder / "disks" / "bad-ram"
    home.mkdir(), sh("truncate", "-s", "1G", image), sh("mkfs.ext4", "-q", image), sh("mount", "-o", "loop", image, home)
    ram = w.worker("bad-ram")
    w.online()
    def keys():
        return sorted(str(f) for f in home.rglob("*") if f.is_file() and ".new-" not in f.name and b"PRIVATE KEY" in f.read_bytes())
    until("it has saved its key", keys)
    before = keys()
    w.pause(ram)
    disk = os.open(home, os.O_RDONLY)  # the file system stops, and writes out nothing more
    fcntl.ioctl(disk, 0x8004587D, struct.pack("I", 2)), os.close(disk)
    w.kill(ram)
    until("the disk is free", lambda: subprocess.run(["umount", home], capture_output=True).returncode == 0)
    sh("mount", "-o", "loop", image, home)
    print("ok: it has its key" if keys() == before else "BUG: its key is lost")
    return int(keys() != before)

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
