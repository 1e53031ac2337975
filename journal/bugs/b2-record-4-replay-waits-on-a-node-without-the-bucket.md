# An audit hung for as long as one node could not reach the bucket

Ids: b2-record-4
State: fixed
Found by: an independent record of clients' calls under faults, on 88c8937c

## How it showed

One follower lost its link to the bucket. An audit of 2 s had not ended after 180 s, while the trusted slots of the other nodes idled.

## Cause

An attempt that an outage holds up has no deadline. Workers move to another node after a minute, but a node's own replays cannot.

## Fix

After a minute the leader takes such a replay back, if a trusted worker that is not held up can run it. The node then leaves new replays to the others for five minutes, and that job for good.

## Test

`TestAReplayLeavesANodeThatIsHeldUpButOnlyOnce` in `internal/protocol/schedule` failed first. In the tester's script the audit now takes 66 s.

## Cost

A minute's delay, every six minutes or so, while the link is down. If every node has the outage, a job may lose one replay.

## What else was tried or weighed

The node could stop excusing its replays. But when the bucket is down for all, they would then time out one after another.

For the same reason a job moves only if it has lost no trusted run before. One that has still waits for the link.

## Attempt to break it

An independent tester: The script passes in 65 s, and an audit also ends with both followers cut off. By reading, two nodes that were once held up could leave a job to each other, but we could not stage that.
