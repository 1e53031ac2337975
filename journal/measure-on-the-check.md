# `measure` starts its clusters with the code of the independent check

**The problem.** `check`, `measure` and the testbed each started clusters in their own way. Shaped links need an address for each process, and only `check` had that.

| option | |
| --- | --- |
| Add a private network to `measure`'s own launcher. | A second copy of the routing rules. |
| A third package that both import. | `check` would depend on code that changes for the sake of speed. |
| **`measure` subclasses `check/cluster.py`** (0e8fb004) | Chosen, by argument. `check` imports nothing of `measure`. It gained three parameters, a class attribute and annotations. |

`check` restarts a process that exits by itself, and records that. `measure` fails the run, as it did before. Each keeps its own checks of the promises.

When `program add` failed, `measure` used to try again with `--function`, so a broken trial showed as another error or as none. It now stops with the first command's own message.
