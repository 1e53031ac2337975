# A second independent test of the operator's tools

An independent tester tried backup, restore, upgrade, growth, the replacing and moving of nodes, buckets, tokens, invitations and the administration of
workers. Every node and worker was its own process of the unchanged program. The commits were ace4183, cbaab52, 0c3da12, 66b669e, 077249c and aa3aeb2.
The machine was overloaded throughout. `deploy/` was only read.

## The finds

Each has a script and a control that passes, and showed at least twice. The first seven are on ace4183.

| id | class | what goes wrong | when it was last run |
| --- | --- | --- | --- |
| operator2-1 | LOST | A lone node that grows on an old or empty disk serves the old state, even to callers who have seen more. | passes on 077249c, also with the notes deleted |
| operator2-2 | LOST | After a growth is rehearsed on a restored backup, the real token's `submit` and `backup` go to the rehearsal. | passes on 077249c |
| operator2-3 | LOST | A restore revokes for good the volunteers who came back with a new invitation. | passes on 077249c |
| operator2-4 | WRONG | `audit` passes wrong outputs on the old word of a trusted machine that was suspended, revoked or installed afresh. | passes on aa3aeb2, in all three forms |
| operator2-5 | WRONG | A thief's roots count again once the real machine enrols with a new token. | passes on aa3aeb2 |
| operator2-6 | CRASH | Four submissions within every bound take a node that is told it has 2 GiB to 3.9 GB. | shows on ace4183 |
| operator2-7 | WRONG | `report` says yes after the operator has suspended both owners that vouched. | passes on aa3aeb2; after `reinstate` the answer is still yes |
| operator2-8 | LOST | After a rehearsal on the same bucket, a real restore refuses `admin.token` and takes the rehearsal's operator. It came with 53be0f7. | shows on 077249c and aa3aeb2 |

## What held

- **The administration of workers, under load.** Seven runs of two to four minutes, on one and three nodes, with five honest machines, an honest volunteer, a hostile owner of three machines and
  two colluding volunteers. They had 1,411 random steps: moves between parties, trust, quarantine, suspension, pardons, new keys, new tokens and invitations, audits, and killed or wiped nodes.
  There were also 45 restores. No wrong output was accepted, no result changed, no honest worker got a verdict, and every batch ended whole.
- **The nodes' procedures, under load.** Seven runs with an executable whose inputs and outputs are blobs: 43 restores, 37 rounds of replacing every disk, 13 moves, 10 growths,
  7 moves to a bucket, 28 rounds of drops with aged blobs, and one lost majority. A node was often killed in the middle. Of 663 confirmed batches, every output that was not dropped was there and
  right, and no node or worker stopped by mistake. The bucket was a small stand-in for S3.
- **The upgrade** from ace4183 to cbaab52, which raises the state version, and the way back: nine runs on one, three and five nodes. On 077249c the data format has changed, and the old directories are refused.
- A backup from the middle of a submission of 150,000 jobs restores to no batch, and its name can be used again. Eleven restores that were killed left directories that the node refuses.
- **Six attacks together** (security-1, 2, 3, 5, 6 and 8), twice, on the leader of three nodes that were each told they had 2 GiB. All 18 honest batches of 40 jobs ended with every output right.
  The leader's own process peaked at 1,469 and 1,518 MiB. The limit was not enforced, and its children were not counted. The test was weaker than the attacks alone:
  the stranger opened only 849 and 1,256 connections, the swollen reports are known to have been sent only in the second run, and the large input had 200 MB and not 500. It was [run again](attacks-together.md).

## Small things that were seen, and not reported as finds

- If an operator's token is stolen and revoked, and a backup from before the theft is restored, the operator tokens that the thief made are kept. recovery.md gives the rule, but no warning.
- In one upgrade in the middle of a batch, which the runbook forbids, two of three nodes refused their disks after a clean stop. Their advice is to run the old version on every node, which the third then refuses (by reading).
- `restore` of the older state version takes a backup of the newer one without a word. The batch that followed was right.
- Once in about 40 runs, a night of two colluders did not end whole, and its output was not kept. Probably the referee's sample caught them.

## Leads that there was no time for

All were read, and none was run.

- A rehearsal of three nodes with the real files, on machines that can reach the real ones: its two empty nodes would take the seats of real nodes, which exit with status 2. recovery.md does not say to change the addresses.
  **Since then:** not run. recovery.md now says to change them. No code prevents it.
- A node whose bucket has a wrong prefix, or is a new and empty one, shows as `follower` and ready although blobs are missing. Only its log says so.
  **Since then:** not run, and not changed.
- A mistaken `cluster nodes` that is taken back still raises `moves`, and a mistaken growth leaves the operator's remembered addresses refusing writes.
  **Since then:** not run, and not changed.
- The runbook's "If only one node does that, empty its directory", for an upgrade, is still wrong for a cluster of one.
  **Since then:** the runbook is corrected.
- `owner add` prints a new token each time. Slurm's workers have a new key each night, so with that token they are all refused their names until the old one is revoked.
  **Since then:** not run, and not changed. It is a refusal, and nothing is lost.
- `init --bucket ""` makes a cluster with no bucket, and `coordinator --data ""` runs in the current folder.
  **Since then:** the first showed, and is fixed ([leads-5](../bugs/leads-5-empty-bucket-flag.md)). The second was run, and is refused already.
- `restore` refuses a mount point that has only `lost+found`, which cannot be moved aside as the runbook asks.
  **Since then:** not run, and not changed. A directory below the mount point can be used.
- A backup that fails and is repeated more often than every 15 minutes would keep every node from ever deleting a blob.
  **Since then:** not run, and not changed. It would cost space, and lose nothing.
- Not tried: what a drop deletes after a day, real systemd, Slurm or Kubernetes, a real S3 store, and a power cut.
