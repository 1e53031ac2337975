# Every write of a node asks one budget of disk

## The problem

A node that cannot write its ledger stops. So blobs left a reserve. But temporary packs and the node's own worker wrote plain files on the same disk.
An audit or a gathering could stop every node in turn ([b2-bytes-1](bugs/b2-bytes-1-replay-takes-the-ledgers-reserve.md), [b2-bytes-2](bugs/b2-bytes-2-gathering-stops-the-node.md)).

## The options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Give the node's worker a `--disk` | That is fixed at the start, while blobs fill the disk all night. A job also reserves 1.2 to 3.1 GB on paper, so a small node would refuse replays that it makes today. |
| Work out each request's size first | A replay's trace and a trial's files are not known ahead, and two requests can each fit alone. |
| Ask before each write | It needs no estimate, and it is the rule that blobs follow already. It costs a `statfs` for each write. |

## The decision

`Store.allow` is the one rule. `quota.File` asks it for spools, traces and snapshots. That type hides `ReadFrom`, with which `io.Copy` would pass the budget by.

Temporary packs may use half of the reserve, as blobs from other nodes may. Otherwise a disk that is full of accepted outputs would keep the referee from making evidence.
At first replays had to leave all of it, and could push out uploads. Both were mistakes ([b2-inputs-9](bugs/b2-inputs-9-replay-that-fits-waits.md), [b2-inputs-10](bugs/b2-inputs-10-replay-pushes-out-an-upload.md)). They now share the budget of temporary packs.

The node's worker makes no copy of an input. A hard link would have been a smaller change, but it keeps the bytes on the disk after the node has deleted its own name for them to make room.
