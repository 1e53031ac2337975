"""Plays one scenario of the files that it imports. With no arguments it lists them. run.sh calls this.

    python3 play.py BINARY FOLDER SEED NAME[+control]
"""
import signal
import sys
from pathlib import Path

import continuity  # noqa: F401
import guards  # noqa: F401
import hosts  # noqa: F401 (importing registers the scenarios)
import known
import legs  # noqa: F401
import lost  # noqa: F401
import operations  # noqa: F401
import overlaps  # noqa: F401
import parts  # noqa: F401
import pressures  # noqa: F401
import ranks  # noqa: F401
import relapses  # noqa: F401
import restores  # noqa: F401
import small  # noqa: F401
import standing  # noqa: F401
import storage  # noqa: F401
import thrift  # noqa: F401
import transfers  # noqa: F401
import trials  # noqa: F401
import upgrades
import users  # noqa: F401
from record import Record
from world import ON_REQUEST, TRIALS, NotStaged, World


def main(binary, folder, seed, name):
    play, size, arguments = TRIALS[name.removesuffix("+control")]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    first = upgrades.released(arguments["release"], Path(folder)) if "release" in arguments else binary
    if not first:
        Record(Path(folder)).add("not-staged", why="RELEASES names no folder with that release")
        return
    init_flags = arguments.pop("init_flags", ())
    w = World(first, Path(folder), size, int(seed), name.endswith("+control"), *init_flags)
    w.binary = binary
    w.record.add("scenario", name=name, seed=int(seed))
    try:
        if "--bucket" not in init_flags:  # such a cluster waits for its store, which the scenario starts
            w.cluster.leader()
        play(w, **arguments)
    except NotStaged as error:
        w.record.add("not-staged", why=str(error))
    except TimeoutError as error:
        w.record.add("stuck", why=str(error))
    finally:
        w.cluster.stop()


if __name__ == "__main__":
    names = [name for name in TRIALS if name not in ON_REQUEST]
    controls = [f"{name}+control" for name in names if TRIALS[name][0].__module__ == known.__name__]
    main(*sys.argv[1:]) if sys.argv[1:] else print(*names, *controls)
