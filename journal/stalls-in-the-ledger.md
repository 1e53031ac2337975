# The ledger keeps indexes, and reviews recalls only when that could change one

**The problem.** An earlier study found ordinary loads that stop a cluster. Each was work under the ledger's lock that grew with two things at once.

| load | cause | on 810e1c4c |
| --- | --- | --- |
| 500 machines that are too small, beside 32,000 open jobs | Each order of each idle worker searched all open jobs (`MayYetNeed`). | Entries waited 2.8 s, and the nodes lost their leader. |
| 1,200 convictions, with 43,000 recalls | Each entry that changed any worker read all pending recalls again. | That was 83% of applying. The rate fell from 2,700 jobs a second to 190. |
| 5,000 live batches | Each order of each idle worker sorted them, and went through them. | 12% of a node. |

Reading found four more of that kind. A recall's need searched all workers for a trusted one, and all of a party's for one that may work. The conviction of a party's last machine
searched all open jobs for its draws. And to stop or pause one batch sorted the open jobs of all.

## What was built

- `live.go` keeps the live batches in order, each batch's open jobs, and the open jobs for which each party was drawn.
- `census.go` counts who may work, as each record changes.
- `fit.Demand` also has the smallest jobs of each program over all batches. An idle worker is compared with those, so a machine that fits none looks at no batch and no job.
- All draws of one command share two lines of parties. Those of recalls had each laid their own, which a count of the work showed: 1.4 million steps for 400 parties.
- `review.go`: the pending recalls note which facts they rest on, and an entry notes which it has changed.

## Options for the recalls

Only the last was built.

| option | why not |
| --- | --- |
| Review once for many entries, or 256 recalls in each. | It bounds every entry, whatever the cause. But for a while the record says "blocked" of a recall that is not, and `wait` right after `workers reinstate` would exit on that. |
| Keep a digest of the fleet, and review when it changes. | Making the digest visits every owner for each conviction. It also misses a change that is undone within one entry. |
| An index from each party to the recalls that it could take. | Nearly every party could take nearly every recall, so that is the same product. |
| Keep the facts in memory only, and review after each restart. | If one skipped review were ever wrong, a restarted node would part from the others. Stored, such a mistake only delays a recall. |
| **Store three facts in the counters** | A conviction that leaves its party a machine changes none. Nor does the loss of a party, while more are left than any recall can bar. |

With 20 recalls pending, draining 40 workers made 40 reviews. It now makes 1 if they are one owner's, and 4 if each has its own, since only the last few parties matter
(`TestLosingWorkersReadsPendingRecallsOnlyWhenThatCouldChangeThem`). After each entry, the ledger's tests make the whole review anyway, and fail if it finds anything.

**Two gaps had relied on the next unrelated review.** The end of a party's doubt had never caused one, which we found by reading. And a recall could be blocked for the debt of a late replay, which the blocking itself called off.
The check found that in one of about 22,000 runs of random entries. Both are closed.

**What is left.** A review still reads all pending recalls in one entry. A fleet of a few parties has one for each party that comes or goes. While a recall lacks an input, each pardon and each lost blob has one too.
