# A newcomer reads the manual

An independent reader, a model, tried three tasks with only the manual of d7124747 and `--help`. It read the source afterwards, to check its corrections.
All runs were small, on one machine.

1. **A shell script over a table, keeping some files.** This worked at the first try. A row that was added later ran alone.
2. **Three nodes with a bucket** (versitygw, on loopback). Four outputs of 2.6 MB reached the bucket, and matched native runs.
3. **Why promise 2 holds when a machine leaves.** Its answer:

> A worker owes a job a root from the moment that it is given the job, and leaving does not cancel that debt.
> If it has committed already, its root stands, and an honest root is never refuted, so no other can be accepted.
> If it has not, the job waits until it returns, or a trusted worker finishes the run from the last state that it signed for, or replays it whole.
> Each of those gives the true root if the leaver was honest, and if the one who stayed was the honest one, its root blocks any other.
> With no trusted run the job ends as unresolved, and only an interchangeable owner may send another machine, so the promise then covers that owner as a whole.

It also killed one worker in mid-run. The job was accepted, with the right output.

| where the pages failed | now |
| --- | --- |
| They seemed to say that a lost run ends as unresolved unless a worker has been marked as trusted. A node ran it, under the owner `referee`. | The protocol and the runbook say that each node is a trusted worker. |
| The runbook asked for "one or two" trusted machines, and also for one slot in 30. It left out finishes, and their owner's `--slots`. With 1, that owner showed a fifth of the weight and no slot online. | One rule, and `--slots 0`. |
| Its link for "drain" led to a section without that word. | It gives the command. |
| The README's "buckets" led to "There is nothing to set up". The runbook's set-up had no bucket. | Both lead to the set-up. |
| The set-up did not say that the bucket must exist, that `init` saves no credentials, or that workers need none. | It does. |
| Only `init` said that nodes on one machine need ports ten apart. | The runbook gives the ports. |
| Getting started did not mention `--keep`, whose "patterns" are not those of members: `{name}` is refused. | Both are said. |
| "Member" had two meanings, and the glossary had one. It had only the other "pin". "Party", "trusted replay", "sample", "promise 2" and JOB came before their meanings. | Each is explained or linked. |

No wrong result was seen. One message misleads, and is not fixed: when `--keep` matches nothing in the trial, `exec` gives the right remedy, and then
points to `--step-limit`, `--memory-mib` and `--disk-mib`, which have nothing to do with it.
