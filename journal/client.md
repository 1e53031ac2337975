# How the client gets past a paused node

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
