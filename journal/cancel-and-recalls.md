# A cancel does not give up a recall

## The problem

`twinstep cancel` ended a batch's recalls as "unchecked". If every job had been accepted, `wait` and `results --out` then exited 0, although an exposed liar had vouched for results that nobody had run again.
So did every batch that was built on them. Only `report` said "check first".

## The options

| option | |
| --- | --- |
| Count unchecked results, and exit 3 for them | One more count in the API, both clients and the dashboard, and it must be passed down to later batches. |
| Turn the recall into a blocked one, which only an audit opens | It needs no new count. But a blocked recall keeps a dropped batch's inputs, and would do so for ever. |
| **Give up only audits** (ad153ae) | It removes a state and a flag. |

The last also fits the other rules. A liar that is exposed a minute after the cancel has its results recalled anyway, even in a batch that was dropped.

## What is worse

Nobody can stop the runs of a recall. They are bounded by [how far an exposure reaches](doubt.md), and the batch cannot be dropped until they have ended or are blocked.

## A wait that cannot end

`wait` also waited for ever for jobs whose input was lost. It now exits 3 once the leader says that only an upload can free them, and goes on waiting for an output that is being computed again.
The cluster used to notice an upload up to a second later, so a `wait` straight after it would have failed. A submission now tells the ledger before it returns. Python's `wait` still waits.
