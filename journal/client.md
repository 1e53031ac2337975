# The client: failover, and the two ends of the night

The night is timed from `submit` to the last downloaded output, and scripts call `status` several times a second, each time
as a new process that knows nothing of which node is well. All figures here were taken on a busy 32-core machine.

## A paused node is worse than a dead one

A dead node refuses the connection at once. A paused or cut-off one accepts it and says nothing, so a client that tries nodes
in turn pays a whole timeout. A short timeout is no cure, because a real submission or download may take minutes.

So a call starts on the next node as well after 300 ms, unless a node is already at work on it:

- For a read, "at work" means that the answer has begun. A large page on a slow link is not fetched twice.
- For a write, it means that the node has asked for the request's body. (At first the handshake was enough, which left writes
  [waiting at a slow node](slow-disks.md).) Every write is safe to repeat, but sending 128 MiB to three nodes is not cheap. A node
  that pauses after that is found by HTTP/2 pings, within 5 s.
- A node that answers pings but is stuck meets a timeout of 30 s, plus a second for each 32 KiB.

Each process starts at a random node. With one node of three paused, eight runs of `status` took 17 to 23 ms five times, and
323 to 332 ms three times. Starting at node 1 would make every command pay while that node is out. Keeping the last good node
in a file was not built: it would save those 300 ms, at the price of state on the user's disk.

The price of this design: a write to a node that takes it and then is stuck waits out the 30 s.

## Reading a batch file

Decoding a line into a struct lets a repeated field replace the first, and ignores the case of a field's name. Both would
run a night other than the one that the file seems to describe.

| 40,000 lines (`go test -bench . ./internal/batchfile`) | time | commit |
| --- | --- | --- |
| `json.Decoder`, token by token | 360 ms | af897c7 |
| `json.Valid`, then a walk over the flat object | 111 ms | 123ab4f |

I had guessed that tokens would cost little more than a struct. The walk is no longer, and a fuzz test holds it to what
`encoding/json` reads. The whole `submit` of 40,000 jobs to three nodes took 0.6 s.

## Saving 40,000 outputs

The next page is fetched while the last is written. Small outputs are checked in memory and written straight to their names;
a blob is streamed to a temporary name, and renamed once checked. Nothing is synced, since the cluster still has it all.

| writers (`go test -bench . ./client`, mean of 2) | 1 | 2 | **4** | 16 |
| --- | --- | --- | --- | --- |
| 40,000 outputs of 3 KB | 2.04 s | 1.56 s | **1.43 s** | 1.68 s |

More writers do not help, most likely because files are created under one lock on the directory. Against three real nodes,
`results --json --out` took 2.1 s, with five times as much CPU time in the kernel as in our code.
