# A process deletes eight traces at a time

## The problem

`drill disputes --jobs 60000` died at Go's limit of 10,000 threads, after its first disputes had drained. Its dump shows what the threads were in:

| threads | blocked in |
| --- | --- |
| 9,128 | `unlink`, of a trace that had been freed |
| 865 | `open`, of a worker's `mark` |

The trace store began a goroutine for each file that it deleted, and each held a thread until the disk answered. The drill has thousands of workers in one process.
But one real worker can do the same, if it is told to free thousands of traces on a slow disk. The mark costs a worker one thread at most.

| option | |
| --- | --- |
| Raise the limit in the drill | Not built. It would leave the fault in real workers. |
| One deleting goroutine for each store | Not built. The drill would still have a thread for each worker. |
| **Eight deletions at once in a process** (fe212d1d) | Chosen. Before it, 392 of a test's 400 deletions began beside eight others or more. Now none does. |

**We have not run the drill again,** for want of time. So we do not know that 60,000 disputes keep every promise with runs of the usual length.
The marks of a crowd are still not bounded, and might reach the limit by themselves in a larger drill.
