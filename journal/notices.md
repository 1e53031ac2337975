# A worker asks its cloud for notices, at an address that it is given

## The problem

On SIGTERM a worker saves its runs. But by their own documents, AWS and Azure announce a spot machine's end only at the metadata service, two minutes and 30 s ahead.
The signal comes with the shutdown, if at all. Our manual told each lab to write a poller of its own.

## Options

The choice is by argument. The winner has run only against mocks on loopback.

| option | for | against |
| --- | --- | --- |
| A script beside the worker, which sends SIGTERM | No code in the binary. | The image has no shell. The shutdown's own SIGTERM would be the second, which stops a worker at once. `--grace` could not follow the notice. |
| Detect the cloud | No flag. | Every volunteer's machine, and every test, would probe an address that hands out credentials. |
| `--spot aws` | Short. | One forgotten option in a test reaches a real service. |
| **`--spot aws=URL`** | The binary dials no address of its own. | A longer flag. Its error shows the usual address. |

A notice and a signal each set a deadline, and the earlier holds. The cloud's time is clamped to between 5 s and the notice that it promises, since a machine's clock may be wrong.

## What we checked elsewhere

We guessed that `scancel` would give no grace, because `srun` prints "forcing job termination" on SIGTERM. That was wrong: on Slurm 22.05 the worker saved its run and left
by itself. The test could not have shown either, since its `KillWait` was 1 s. It now requires the orderly end.

The same log showed a worker that planned for 122 GB on a node of 2,000 MB. With `--mem=0`, the script had read `/proc/meminfo`. It now asks Slurm.
The service file killed a worker after systemd's 90 s whatever its `--grace`, and its `Nice=10` overrode `--nice 0`. Both are now left to the worker.
