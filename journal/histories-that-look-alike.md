# Three faults that stay, since two histories look alike

## The problem

Three known issues were each to be fixed, or shown to have no fix. In each, a node reads the same bytes in two histories, and the right action differs.
A rule can then only choose which of the two it gets wrong, or do nothing in both. So each section also says what doing nothing would cost.

## A restore is taken back by a boot

| one history | the other |
| --- | --- |
| The operator stopped the old nodes, restored elsewhere and looked at the result. They now switch the old machines on, to take the restore back. | The old site lost its power, and the operator restored elsewhere. The power comes back. |

The disks, the notes, the bucket and the clocks are the same. The restored nodes may be running in both. The last release documents that the first needs nothing but that start, so to ask for a flag would break its procedure.

**With a bucket, no confirmed write is lost in either.** A restore can be taken back only until it has confirmed one, and [the fence](no-timer-says-current.md#with-a-bucket) lets only one of the two ledgers confirm the next.
The other stops, and says why. What the second history loses is the operator's choice. To insist on it, they restore again, and that forgets later writes as any restore does.

**One case could be told apart, and is [fixed](bugs/b2-upgrades-2-cut-off-start-takes-a-restore-back.md).** The procedure begins by stopping every node. So a node that has run on through a restore is out of the operator's hands, and its restart by a service manager now takes nothing back.
A node that could not read the bucket as it started does not know whether it ran through the restore. The last release promises it one more start, so that stays.

## Old images lack outcomes that were read while the bucket was failing

| one history | the other |
| --- | --- |
| The bucket fails, and all machines lose power. They boot on their true disks. | The bucket fails, and jobs end and are read. Every machine, with its notes, then goes back to an image from the moment of that failure. |

The disks, the notes and the bucket are the same, and the first must serve again by itself. A note in the bucket that says "more may follow" is there in both. Only a worker or a reader of the second history differs,
and each of those [does stop the nodes](../docs/recovery.md#every-node-has-the-wrong-disk), with its milestone, at its first call. The gap is a caller who comes before all of them.

So the only fix is to allow no second history: to show no new outcome, in `status`, `wait` or `results`, while the bucket fails. The last release documents that reads go on.
An outcome can be computed again, and is then the same, so we do not wait. What cannot be computed again is a command, and none is confirmed while the bucket fails.

## An alarm on one party's word

The referee has refuted an accepted root. One third party has run the job again, and has another output. No trusted worker can replay it.

| one history | the other |
| --- | --- |
| The third party is honest, and the output is wrong. | It cheats later in the run, and the colluders' false step did not reach the output. |

The ledger has the same roots, rulings and outputs. Only a whole run by somebody who is believed could tell them apart, and that is what cannot be had. A fourth party would only move the case to four cheats.

To do nothing in both is possible here: leave the result blocked, with no alarm, as a review had proposed. So this one is a choice. An alarm is in the signed log, is for good, and passes to all that was built on the result. A block is none of those.
In the first history, which is far the likelier, a wrong output would then never get its alarm in a fleet with no trusted worker.
The first history needs only the two colluders who are already proven. The second needs a third cheat, a false step that changes no output, and no trusted worker, and it costs one `retry` of a run that was indeed false.
The alarm's reason is true in both: "the referee refuted its root, and another run gave another output".

## An independent attempt to break the arguments

The first two stood, once the first said that it needs a bucket. So did [the older one about files' times](bugs/b2-known-26-verify-ignores-times.md).
In the third we had claimed that an alarm makes an earlier receipt fail. That is false, and the reader asked us to say that a block is a choice which exists. It was all by reading.
