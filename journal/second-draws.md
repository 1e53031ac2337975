# A missed draw must be made up for

## The problem

[The draw](draw.md) bounds one draw. But when the drawn party fails, the job is drawn again, and that is a second chance for a liar. A liar can
count on it. It lies only on a job that takes a hundred times the estimate, or while the honest machines are busy with long runs of another
batch. One honest party after another misses its deadline, and in the end an accomplice wins and answers at once.

## The options

| rule | the colluders' chance, if they win one draw with *p* and no honest party is on time | why not |
| --- | --- | --- |
| Draw again. | 1 | |
| A late run goes on, and a late party still owes its run, even after acceptance. | 1 of acceptance, and *p* of escaping an alarm | This was our first draft. An independent reading pointed out that the alarm comes after `wait` has returned 0. To make `wait` wait for late runs would let one staller hold the night. |
| After any miss, two drawn parties must agree. | 1 | Two wins among enough draws are certain too. |
| **Each miss must be made up for by one more draw that ends in agreement. Late runs go on as well.** | ***p* / (1 - *p*)** | Chosen (97faf59†). |
| The same, but each party's misses count once. | 1 | It was proposed because it ends sooner when stallers are many. But once every honest party has missed, further draws are free again. |

The bound is the gambler's ruin: the colluders must at some time be one draw ahead. For a tenth of the weight that is 25%, where one draw gives 20%. The late runs then
catch that difference with an alarm, as soon as an honest one ends.

A draw whose party commits another root counts for nothing either way, since the referee deals with that root. A draw that falls on a party which already has the root counts at
once, with no new run. Without that, a cluster of two parties could never make up for a miss.

Once this rule was in, a party that had not started by its deadline no longer needed to owe the run, and we took that part of the draft out.

## What it costs

- Each check that comes to nothing costs two more runs in place of one. The lab's modelled night, in which 5% of the machines leave each hour and 2% are hostile, makes 3,353 extra runs in 80,000 for all causes, and has a ratio of 1.062.
- **If stallers hold half of a shortlist, the job may never catch up.** In the simulator 21 of 300 sieges of small fleets did not end. So a job that lacks more than five checks is also offered to a trusted replay.
- At most two make-up draws are open at a time. Otherwise a long job would double its runs at each deadline.
- A job that took its first party long gives its checker as long, so that honest long jobs do not pay for this rule.

## A late root must not be a weapon

Our plan was that a different root from a late run opens a recall. But a recall holds up its batch, and a staller can keep late runs for hours and end them one at a time. So such a root
first goes to the referee, against the holders of the accepted root, who still have their traces. The job is recalled only if the accepted root loses, or nobody is left to ask. For the same
reason, a false late root recalls none of its worker's other results.
