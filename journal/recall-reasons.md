# Three reasons for a recall

## The problem

An independent review found two faults on real processes, at 1fffd0c.

- A recall with no third owner to make it ended as "unchecked", and `wait` and `results --out` exited 0. So a two-owner cluster that had just caught
  one of its owners lying handed over that owner's other results as if nothing had happened.
- One flipped bit in one stored output stopped every lab. Twenty jobs used it as an input. Each took a slot and waited for a download that could never
  end, and the rule for [outages](outages.md) kept them from timing out.

The cure for the second is to run an accepted job again. The ledger had two ways to do that already: a recall, and an audit, which was a batch
of copies of jobs with its own rules for acceptance, its own receipts and its own path to an alarm. A third way would have been too many.

## The rule

There is one way (f6a2513†). A recall has a set of reasons, and ends when the set is empty.

| reason | who may run the job | why that is enough |
| --- | --- | --- |
| doubted | a party that did not vouch for it | It is one more draw that colluders have to win. |
| audited | a trusted worker | It is the referee's own word. |
| lost | anybody, even one of the first two | The accepted digest is all the proof that the output needs. |

One function says which run would help next. If none would, the recall is **blocked**, and the batch is not whole.

## What we chose, and what we did not

Only the chosen options were built, except where a figure says otherwise.

**A set of reasons, and not one kind for each recall.** We first sketched an order: lost, then doubted, then audited, each replacing the one before.
But the reasons end separately. A doubted job with no third party is blocked. If its output is lost too, it can be computed again at once, and must then
go back to being blocked. And cancelling an audit must not leave a result in doubt that was never doubted.

**A blocked recall closes its job.** If it stayed open, both workers would keep their traces until a third party came, which in a cluster of two is never,
and their disks would fill. So the job goes to history, an index lists it, and a change in the fleet opens it again.

**No trusted replay for a blocked recall.** It would end the wait, but one bad machine has 256 results recalled, and a run may take 15 minutes. The lab can ask for it with
`audit`. The ledger does so by itself only if there is more against the result: a second root, or proven colluders.

**A trusted replay that gives no root no longer raises an alarm.** A program's own failure has a root now. What is left is a step that runs
out of time, which a paused node can cause, and an alarm can never be taken back. Three such replays block the recall.

**Only a node can call a blob lost.** A worker that could would stop jobs and order reruns at will. Our first version believed a majority of the nodes at once.
But just after a cluster has grown, the two new nodes are a majority, and a pause of the old one would have had every output computed again. So a silent node
gets 30 s, and only for a blob that somebody is waiting for does its silence count at all.

## What it cost

An audit used to open its jobs a few at a time. Now they are all in memory, so one audit is limited to 100,000 jobs. These are single runs at fbac78f†, on one node of a busy machine:

| 40,000 tiny jobs | before the audit | with all of it waiting |
| --- | --- | --- |
| the node's memory | 132 MB | 253 MB |
| `twinstep status`, the whole command | 0.03 s | 0.05 s |

An audit also has no name and no outputs of its own any more. `retry` gives the true outputs.

We had hoped that the ledger would shrink. Deleting the audit took out 83 lines and its cases in seven other files, but blocked recalls, lost blobs and the
two-step drop cost more. The ledger grew by about 225 lines.

## What building it showed

- **The scheduler was not told of one change.** With every party drained, a lost output asks for a trusted replay. When a party came back, the job needed an
  ordinary run again, but no entry named it, so it waited for ever. A test on three nodes hung. The index now keeps what each recall lacked, and a test mixes
  audits, cancels, drops, losses and drains at random, and compares the scheduler's view with the truth after every entry.
  At 40 seeds that test misses this very case when it is planted again, so the case has a test of its own.
- **A rotted input could stall a batch without ever being noticed.** The referee reads packs without hashing them whole. Its admission test failed, so no
  worker was admitted, so nobody downloaded the pack, which is what would have found the rot. A test that cannot be set now has its inputs checked.
- **A result of proven colluders could wait for ever** in the ledger, if fewer than three other parties existed. Only a rule in the scheduler had rescued it.

In the review's script, the other lab's batch of six jobs had not ended after a minute. At fbac78f† it ends in 1.2 s, and the twenty jobs end too.
Beside a batch of 20,000 jobs whose one input had rotted, a batch of 50 took 0.5 s. The 20,000 ended once their file was submitted again.
