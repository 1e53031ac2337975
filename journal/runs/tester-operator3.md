# A third independent test of the operator's tools

An independent tester tried backup, restore, upgrade, growth, the moving and replacing of nodes, buckets, drop, tokens, invitations and the administration of workers.
Every node and worker was its own process of the unchanged program. The commits were 00d50ebd, dcb0938e, d27125da, 560e7826 and b4129eec, with ace4183 and 7d183a9 as old versions.
The machine was overloaded throughout. The bucket was the small stand-in of `check/`. A node's wall clock was moved with the shim of `check/bugs/break-last5-1.sh`. `deploy/` was only read.

## The finds

Each has a script and a control that passes, and showed at least twice. The first 18 are on 00d50ebd, and all of them but 16 showed again on 560e7826. Number 19 is on 560e7826, and the last two are on b4129eec.

| id | class | what goes wrong |
| --- | --- | --- |
| operator3-11 | WRONG | Once a dropped night is a day old, a conviction passes over it in silence. The nights built on its wrong outputs exit 0. A twin of known-29. |
| operator3-10 | WRONG | Five seconds of a wall clock that is two days ahead do the same to a night that has just been dropped. A twin of edges-4. |
| operator3-18 | LOST | A node that is being stopped answers curl's submission with an empty 200, and stores nothing. Once, a worker exited because a stopping node seemed to be of another version. By reading that has the same cause, but it did not show again in 50 restarts. |
| operator3-19 | LOST | A machine's image from just before a restore serves and confirms writes, though the bucket has a later note and the caller a later mark. |
| operator3-12 | LOST | Two frozen nodes that thaw after a restore go on as a second cluster, and confirm most of a lab's submissions. |
| operator3-1 | LOST | A rehearsal on a retired node's address confirms the submissions of a token from before the move. A twin of operator2-2. |
| operator3-2 | LOST | A revoked token finishes the calls whose bodies it held back. It made an operator's token and dropped a batch 12 s later. |
| operator3-3 | LOST | The operator's own list of revocations brings a rehearsal's operator into a real restore, and ends `admin.token`. A twin of operator2-8. |
| operator3-20 | LOST | A slow backup replaces a newer one in the same file, if no job has ended between them. |
| operator3-4 | security | After a lost majority a revoked token works again, though the bucket lists it. |
| operator3-5 | security | A restore brings back the revoked token of a volunteer who joined after the backup. |
| operator3-6 | WRONG | A convicted key works again under a name that it had before. |
| operator3-7 | WRONG | A new node is `follower` and ready, though its bucket has none of the blobs. |
| operator3-9 | HANG | A backup of over a minute gives up at once at its second failure. |
| operator3-13 | HANG | A slip in `cluster nodes` that was taken back stops a sound node at the next move, and so the cluster. |
| operator3-17 | HANG | A token that a second operator makes after a growth lists only the old node. |
| operator3-8 | small | An owner with a removed machine keeps its weight when all its others are convicted. |
| operator3-14 | small | `owner add --workers 0` means 50,000. |
| operator3-15 | small | A blob that root puts back from a backup is unreadable under the service, and then no backup saves anything. |
| operator3-16 | small | `receipt` and `backup` fail across versions, though the runbook says that they work. |
| operator3-21 | small | An invitation that was closed while the clock was ahead admits volunteers again. |

## What held

- **Procedures in random order, under load.** Thirteen runs of two to seven minutes, on one, three and five nodes, with and without a bucket, with chains of an executable. They had backups, restores, restores that were taken back, moves, growths,
  replacements, old disks, lost majorities, moves to a bucket, drops with aged blobs and revocations. A node was often killed in the middle. Three of the runs had a liar. No confirmed batch was lost except by a restore, every output that was
  checked was right, no honest worker got a verdict, and the evidence that was sampled verified. Nine ran to their end, with 62 restores among them. One ended at the worker's exit in operator3-18, two at mistakes of the tester's script, and one as told below.
- **The upgrade** from 00d50ebd to dcb0938e, which raises the state version, and the way back by a restore, in two of those runs.
- **Other formats.** The directories, backups, workers and executables of ace4183 and 7d183a9 are refused, and the directories are left as they were. Those versions refuse the new backups, workers and executables, and do not start on the new configuration.
- **Two days after a drop,** evidence and receipts still verify, a later batch can still be audited, backups are whole, and `exec` and `submit` upload again what they need.
- A grown cluster can be restored onto one node and grown again. A cluster can leave its bucket by a restore.

## Small things that were seen, and not reported as finds

- `restore`, even with `--config` if that has no bucket, and the first start accept a backup with another cluster's keys. `evidence` then fails for every earlier verdict.
- After an upgrade, the runbook says to empty a refused directory "if the others are serving". With three nodes they are not: they wait for that node. To empty it works all the same.
- A token was revoked, a backup from before it was made was restored, the machines were replaced, and a later backup was restored by another user. The token worked again. recovery.md allows that, since only the first user's list was left.
- To revoke an invitation leaves its party's weight, so the coordinators make the checks. `status` gives the right advice.

## Leads that there was no time for

All were read, and none was run.

- `beyondRecall` ignores a backlog, so a drop can take the inputs of an old batch that `status` shows as recalled.
- The restore of a day-old backup prunes the inputs of dropped batches at once, though recovery.md then says to audit them again.
- An old machine that fails and is restarted by its service makes a later claim each time. It would unseat its replacement at the same name, which exits with status 2 and stays off.
- A volunteer that is revoked while its invitation is revoked too is passed over by a restore, and a new invitation brings it back.
- `WrongResultAccepted` compares with the count of the day before, so it may miss a new alarm soon after a restore.
- Not tried: real systemd, Slurm or Kubernetes, a real S3 store, a power cut, and a certificate at the end of its life.
