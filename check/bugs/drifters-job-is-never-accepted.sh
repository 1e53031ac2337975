#!/usr/bin/env bash
# The two owners online are honest, and add in the same other order. There is one job. With CONTROL=1 they do not drift.
. check/bugs/preamble/common.sh
chmod 755 "$scratch" && cd "$root" || exit 2
install -m 755 "$(command -v twinstep)" "$scratch/twinstep" && mkdir "$scratch/run" || exit 2
PRIVATE_NETWORK=yes PYTHONPATH=check python3 -B - "$scratch" <<'END'
import os, sys, time, traceback
from pathlib import Path
from world import World, ocean, until

def play(w):
    for name in ("ada", "bob"):
        w.worker(name, "" if w.control else "reorder:rate=0.5,seed=2")
    w.online()
    w.submit("mon", [ocean(1, 149)])
    until("", lambda: w.results("mon"), 150, needed=False)
    story = w.read("job", "mon", "j0")[0]
    runs, disputes = len(story["attempts"]), len(story.get("disputes", []))
    print(f"{'BUG' if story.get('outcome') != 'accepted' else 'ok'}: one job had {runs} runs and {disputes} disputes, and is {story.get('outcome') or 'not ended'}", story.get("reason", ""), w.status("mon").get("waiting", ""))
    return int(story.get("outcome") != "accepted")

w = World(sys.argv[1] + "/twinstep", Path(sys.argv[1]) / "run", 3, 1, bool(os.environ.get("CONTROL")))
try:
    w.cluster.leader()
    status = play(w)
except Exception:
    traceback.print_exc()
    status = 2
w.cluster.stop()
sys.exit(status)
END
