# Leads from independent tests, on f095d7c4 and soon after

None was shown to the end.

## Drops and full disks

- By reading: one upload that exceeds a node's free room starts a `Storing` outage (`errNoRoom`), during which no awaited answer on that node times out. So a silent liar might excuse itself, against P36.
- Seen once: an audit whose replay does not fit the nodes' disks was given back over a dozen times in two minutes, and was not blocked. `wait` waited.
- Seen once: with a full home, `results --out` and `wait` do not say that they remember no checkpoint, so P154 is silently off. The code means that.
- By reading: a lab's dropped job counts as checkable if another lab has the same bytes, so `audit` may tell it that.
- By reading: after a drop and two hours, the same `submit` cannot bring back a lost gathered input (as b2-operator-2).

## Backup, restore and upgrade

- b2-heirs-3 is wider than the known issue says. A plain `audit` blocked right results in legs of a script that writes no executable file, and `results --out` then withholds them. `twinstep run` gives the accepted output.
- Restoring under this version, going back to f12b5150 and upgrading again stopped the node as "from another restore" (once). docs/upgrading.md warns of that only for 7d183a9.
- This version's `submit` with a large file fails against clusters of 759394f8 and earlier, with advice about tokens. `owner add` fails between it and the first two releases. docs/upgrading.md says "Other commands work".
- After a silent liar's job was cancelled, its provisional backlog kept `wait` on an older batch waiting for over 500 s, with idle workers. The documents allow an hour.
- `results --out` keeps a folder that 88c8937c's program has downloaded, though its files lack the executable bit.
- Not tried: `salvage`, `--image` across the upgrade, and five nodes.

## The clients

- A file that is added to Tuesday's folder after Wednesday is ignored if Monday's has one of that name. Seen once, with exit 0.
- `exec --after` a folder of `submit --out`, for a file of the night before that: the refusal says "not where it was saved", though it is.
- A table with a column named `2` turns the `a{2}` of a regular expression into a cell. 88c8937c left it.
- `submit --out` a dangling link fails with a bare "rename" error, and now leaves its `.partial-*`.
- `/api/job` of the dashboard no longer has `earlier_legs`. No page reads it, and the page of a job in legs does not mention legs.
- Under a umask other than 022, a file that the lab edits in last night's folder, or adds to it, has mode 644 in the job.
- Not tried: a real proxy, and the 160 s for a silent cache.

## Attempts to break the later fixes

- b2-stress-8: after 30 runs of under a second with `--run-time 1h`, a trusted worker with `--time-limit 50m` got none of an audit's replays (88c8937c gave it 2 of 8; one run each). The node made them itself, so it costs only time.
- b2-restores-8: `token create > /dev/full` also leaves an operator that nobody holds. It does exit 1.
- b2-fleets-4: `shortestJobs` may miss a waiting recall beside a batch of long jobs, so that a worker leaves which could have run it.
- b2-nightly-4: `IsOnlyWrongOutput` does not ask whether an open job has the same blob as an uploaded input.
- b2-leads-3: with no bucket, if each node stays and lacks another blob, can any of them make a backup?
- In one run, killed and repeated starts with `--lost` showed a late node lifting the term by an override of its own, after the others had a leader.

## Attempts to break the fixes of legs, the jail and chains

- A cheat whose late root is shown false by two replays is not refuted or named, and `report` says "no run differed". `job` then shows the node's honest first replay as "referee (barred)". Seen once.
- By reading: liars in a leg that goes astray before its own replay are never judged, and that leg is "confirmed". So an earlier harmless lie shields a later pair.
- By reading: an audit of an older run cannot be cancelled once its first leg is replayed, since the later legs are then doubted. Their outputs (`job --leg N --out`) are withheld for good.
- Not tried: astray legs with a bucket, a restore in mid-replay, MPI jobs.
- upgrades-1 where `submit --out` has saved the old nights, so that there is no memo to follow back.
- A repeat of `exec` in a copy of an unfinished `--out`, with fewer members, may cancel jobs that the original waits for (`cancelReplaced`). Read, not run.
- `isInLabsFolder` is asked anew by each repeat, so a new file in the lab's folder with an added file's name may run a finished night again. Read, not run.

## The last attempt, on b62ace3a

- By reading, b2-record-4: `restsUntil` is never cleared, and `hasStandIn` does not ask whether the other node would take the job. Two nodes that were each once held up, and each have an attempt at one job, would leave it to each other. It could not be staged on processes, but a test of the scheduler later showed it: [b2-leads-4](../bugs/b2-leads-4-two-nodes-leave-a-replay-to-each-other.md).
- By reading: a job that only a resting node fits waits five minutes.

Three changed checks were judged narrowly looser, each with its reason: `CheckHeard` for a leg that is astray, the kit's rule of B16 for a wrong output that is withheld, and the test of a `--run-time` that no worker has.
The rig's workers may now lose three streams unseen. Two tests of older jobs no longer cover a plain step function.
