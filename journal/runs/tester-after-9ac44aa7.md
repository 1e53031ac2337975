# An independent check tries what is new after 9ac44aa7

It used real processes on four cores, with builds of 50d0a1d8 and 30e5ddbe. Each case was played once, on one node unless the row says otherwise.
It found no wrong result, no lost data and no false blame.

| tried | result |
| --- | --- |
| A script, a sourced script, a small file, and files of 40 and 70 MB change between two `exec`s, with the same size and time. | The jobs ran again, with the new contents. |
| The sourced script or a large file changes beside an `exec`, at 20 timings, some of which fell after its end. | It failed, or gave all members the old contents or all the new. The next `exec` was always right. |
| Ctrl-C at 23 moments. | No temporary file was left. In the 14 where parents were noted, the only new processes were the node's. |
| Six silent liars. The witness is lost once or twice, the node is killed or paused, or the honest workers are wiped. | Each was named at its exact step. A seventh's evidence was verified with no cluster. |
| 60 jobs on three nodes, with six silent liars and a slow worker. Twelve times, a node and an honest worker are killed, paused or wiped. | All outputs equal a native run's. The 24 verdicts match the 24 confessions, and name nobody else. |
| An endless job is cancelled after its first run and its checker are lost, also with a killed node. | The trusted run stopped after 8 and 12 s. A finite job with a false prefix ran to its end, as documented. |
| `audit` with all six kept states deleted, or damaged. | Exit 0, with every leg confirmed and the right output. |
| 68 images with odd whiteouts, links and names, unpacked as root. | Nothing outside the unpacked folder changed. |
| A job follows an image's links to the host's files. | It got one under `/tmp`, which is documented and was listed as sent, and none elsewhere. |
| 14 starts on a tmpfs with 0 to 2 MiB free. | No panic. With room, the node had all its results. |
| `backup` with lost hints, a lost output or a lost input. | The first was complete, and the job ended rightly after a restore. The others exited 1. `wait` named the lost input, and `submit` brought it back. |

## Found

- **`wait` ends before a silent liar's verdict.** It waits for the replay, but not for the hearing. In six cases of six the verdict came 1 to 40 s later. Meanwhile `report` exits 0, and `status` shows an open dispute.
- `cancel` during that replay leaves the liar with only a range.
- After `cancel`, `wait` does not wait for the check of a lost run's prefix.
- A large file that is overwritten during a trial gives "this machine cannot run the program: a chunk is missing", which names no file.

## Not tried

Buckets, power cuts and a user other than root. A cancelled job whose checker never started got no trusted run in 40 s, so that case showed nothing.
