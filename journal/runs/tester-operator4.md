# A fourth independent test of the operator's tools

An independent tester tried backup, restore, upgrade, growth, the moving and replacing of nodes, buckets, drop and retention, tokens, and suspending and reinstating.
Every node and worker was its own process of the unchanged program. The commits were 50c21cca, bed989cb, c9746981 and d7e9bb40. The machine was overloaded throughout.
The bucket was the small stand-in of `check/`. `deploy/` was only read.

## The finds

Each has a script and a control that passes, and showed at least twice. The first nine are on 50c21cca, the tenth is on bed989cb, and the last is on c9746981.

| id | class | what goes wrong | when it was last run |
| --- | --- | --- | --- |
| operator4-1 | WRONG | A restore that forgets one night of an `exec` chain cuts the chain of alarms. Later nights are wrong and exit 0, and `report` says yes. A twin of operator-4. | shows on d7e9bb40 |
| operator4-2 | WRONG | After a restore, a job ends anew with the right output. `exec` takes the lab's wrong copy for it, and `report` and `audit` pass. | shows on d7e9bb40 |
| operator4-3 | LOST | The only holder of some blobs is away for two minutes during a growth. The new nodes then show as `follower` without them, also once it is back. To replace it loses them. A twin of storage-7. | shows on c9746981 |
| operator4-4 | WRONG | If the operator has suspended an owner that was caught before, a refuted result does not recall those of its other machines. | passes on bed989cb and d7e9bb40 |
| operator4-5 | WRONG | A waiting `submit --out` saves the outputs of another batch that has taken its name after a restore. | shows on d7e9bb40 |
| operator4-6 | LOST | After a restore, `backup` replaces a file that has more commands and no more outcomes. A twin of operator3-20. | shows on d7e9bb40 |
| operator4-7 | WRONG | After a restore, the dashboard hands over an output whose alarm the user has seen. A twin of known-11. | passes on d7e9bb40 |
| operator4-8 | WRONG | `exec` goes on from outputs that have an alarm, if last night ran with a lab's token and tonight with one for every lab. No fault is needed. | shows on d7e9bb40 |
| operator4-9 | security | A restore takes back the revocation of a volunteer whose invitation was revoked too. | shows on d7e9bb40 |
| operator4-10 | WRONG | An alarm that Python's `status()` has shown is not remembered, so a restore takes it away in silence. | passes on d7e9bb40 |
| operator4-11 | WRONG | A machine that was convicted under a later name ends the hold of a dropped lie by enrolling with an empty disk. | shows on c9746981 |

## What held

- **Procedures in random order, under load.** Four runs of about six minutes, which began with one or three nodes and grew, two of them with a bucket. They ran chains of an executable on four honest workers, a liar and a machine that flips bits.
  There were 75 backups, 82 restores, 74 drops with aged blobs, 31 replaced disks, 11 moves, 23 moves that were taken back, 5 growths, 42 killed nodes, 32 killed workers, and 87 quarantines, suspensions, drains or grants of trust.
  Nodes were also killed in the middle of some backups and restores, and the names of forgotten batches were used again for other jobs. Of 524 confirmed batches, none was lost except by a restore. All 1,937 downloads were the same as a native run's,
  no honest worker got a verdict, and the evidence of 400 verdicts verified. Three earlier starts are void, since the tester's script had added no program.
- **The upgrade** from 50c21cca to bed989cb, which raises the state version, in two of those runs.
- **Another format.** c9746981 backs up a cluster of bed989cb, and bed989cb restores that file. It refuses that cluster's directory, which it leaves as it was, and its backup and receipts. That cluster refuses its worker.
- **A day after a drop,** for the first time on real processes since the day is counted on the cluster's clock. The node's `clock_gettime` was pointed at a stub that adds an offset, which was raised in steps of 0.2 s. A day then takes about four minutes.
  The inputs and the programs of `exec` went, evidence and receipts still verified, and backups were whole. Once both colluders were suspended, all that was built on their dropped lie was held. That outlived a restore, and a reinstatement ended it.
- A backup that is restored on one node of a running cluster, or on every node, makes those nodes wait and say why. An empty `--out`, `--party`, `--data`, `--config` or `--revoked` is refused.

## Small things that were seen, and not reported as finds

- A restore forgets a later `program add`. A batch that is submitted again, as recovery.md advises, then runs the older version under the same name, and exits 0. recovery.md does not list that.
- To reinstate a quarantined machine gives its owner its weight back, even if all its tokens are revoked.
- `report` advises `twinstep audit` for a dropped batch that can no longer be audited, when it doubts what was built on that batch.

## Leads that there was no time for

All were read, and none was run.

- A restore and a lost majority have the window of operator4-3 too. A node with a bucket marks a blob as lost at once if the bucket lacks it and its holder is silent, and does not wait 30 s.
- A lab that has had a token for every lab, and gets one with `--lab`, has its chain cut as in operator4-8. A lost majority does what a restore does in operator4-1, 2 and 5.
- After it has shown an alarm, the command line gives its check of history 2 s, and ignores a failure. The alarm is then not remembered.
- The dashboard checks history before it asks for an output, and not after, as in replica-10.
- `report` goes on counting a recall as confirmed by a third party after the operator has put that owner in a voucher's party.
- An owner that is moved into an invited party and out again loses its doubt.
- A machine that has run a job, and is then trusted, can be both of that job's parties.
- Not tried: a lost majority, real systemd, Slurm or Kubernetes, a real S3 store, Prometheus's alerts, and a power cut.
