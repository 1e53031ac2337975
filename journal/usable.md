# One answer to "may this output be used?"

## The problem

Tests of 88c8937c found several commands that passed a recalled or alarmed output with exit 0. None had a wrong rule. Each had its own copy of the rule,
which lacked a case, or asked too early, or did not ask. Saving a leg forgot jobs that still run, `run` never looked, and `exec` looked before its longest wait.

## The options

| option | for | against |
| --- | --- | --- |
| Mend each copy. | The least change. | The next command gets a fifth copy. |
| The node sends one word for each job. | Any client can read it. | The API must keep the flags too, so there would be two sources that can differ. |
| The node sends the facts, and one package draws the conclusion. | No new call. Node, client and commands all import it, and Python uses the Go client. | A user of the bare API still reads four flags. |

We took the third, by argument. The others were not built.

## The rule

- `report.Recalls` gathers the facts. A hearing that is under way, and a recall whose start is being computed again, now count as open.
- `usable.Of` answers for a job, `usable.OfBatch` for a batch, and `usable.OfCopy` for what the lab already has. The last differs because a loss
  in the cluster says nothing against a copy, and a leg has an output before its job has ended.
- A call that hands something over ends with `doubtedSince`, and a job that it cannot find is an error. The command then checks the cluster's history, and silence is no pass.
- `ledger.MayBuildOn` is the one test of alarms for a submission, a retry and the ledger.

## What stays apart

`exec` words its own refusals of inputs, and a retry also treats as spoilt an output that no run since an upgrade has repeated. The dashboard's pages read the flags themselves.

## The cost

A download reads each output once more, to check it where it lies and to record its files. `run`, `logs` and the end of `exec` list the batch once more. None of this was timed.
