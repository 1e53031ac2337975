# Doubt along a chain

## The problem

A forecast starts from last night's. In an independent review, colluders got Monday accepted, honest owners built Tuesday and Wednesday on it, and Monday
was dropped, as the documents allowed. Then the colluders were convicted. A dropped batch was never recalled, so all 16 later results stayed wrong with no
alarm, and `report` said yes. Even without the drop, only an alarm was passed down. While Monday was being checked, Wednesday looked final.

Three decisions follow (f6a2513†). The options that lost were reasoned about, and not built.

## A drop keeps what a recall needs

A recall needs a job's inputs and the outlines of its roots. It does not need the output, whose digest is in the record.

| option | |
| --- | --- |
| Refuse a drop for a day. | The operator drops because a disk is filling, and outputs are most of it. |
| Keep the inputs only of jobs that something was built on. | A lab that has archived Monday and built nothing on it wants the alarm just as much. |
| **Free the outputs at once, and the inputs once no recall can need them.** | Chosen. A drop then has no effect on any recall, which is easy to state and to test. |

The price is that large inputs stay for a day after their batch has ended. In a chain, each night's inputs are the outputs of the night before.

## Inherited doubt is worked out, and not stored

| option | |
| --- | --- |
| Keep a count in every descendant, and change it as a recall opens and ends. | An audit of an old batch would rewrite a year of jobs twice, inside the log, on every node. |
| Walk up from each job when somebody asks. | `wait` asks up to 20 times a second, and a night has 40,000 jobs. |
| **Walk down from the pending recalls when somebody asks.** | Chosen for `status`, `wait`, `results` and receipts. Usually there are none, and the cost is one empty scan. |

The counts that the API gives include inherited recalls, so a client that knows nothing of chains waits for the right thing.

`report` has to say more: an ancestor is also doubtful if one of its workers has since been convicted or quarantined. No index lists those, so `report` does walk up,
and reads each ancestor once. A year of full nights would be 15 million jobs, so it stops at 400,000 and says so. Alarms and recalls have no such limit.

## `retry` runs the chain from the client

A job can only name an output that has been accepted. To rerun three nights in one request, the ledger would need jobs whose inputs do not exist yet, and
the scheduler would need to order them. That is a workflow engine, for a rare event.

So the node answers a retry with the earlier batch that must be retried first, or else with the new batch and the later ones that were built on it. The client
follows those names and waits in between. A retry records which batch it repeats, and that is how the next night finds the new output. Every step can be repeated
safely, so an interrupted `retry` is simply run again. The price is that the command has to keep running until the last night has been submitted.

## Evidence

With the review's script, on three nodes, all 24 wrong results now have an alarm, with the drop and without it. With the colluders only quarantined, `report` says
`check-first` for all three nights. `cmd/twinstep/testdata/built_on.txtar` plays the same story, with a blocked recall and a retry of the chain.
