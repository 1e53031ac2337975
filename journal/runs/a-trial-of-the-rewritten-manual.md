# A trial of the rewritten manual

An independent reader, a model, used a fresh clone of 0084d5ae. It read only the README, the pages directly in `docs/`, and what the commands printed.
All nodes and workers were processes on loopback, with no bucket. Each node had a folder of its own, with its configuration and notes, which stood for its machine.

| task | result |
| --- | --- |
| From the clone to a checked receipt | Every command worked as typed. It took four minutes, with the build. One changed byte made `verify` exit 1. |
| The rest of steps 1 to 4's ensembles, the built-in model, and `demo` | They worked. `demo` named the exact step in all 8 verdicts. |
| Its own model in C over a table, a second night, and `timeline` | They worked. A variable that the model read was refused, with the flag to add. The second night went on from each member's state. |
| Catching a cheat in its own model | The manual shows no way. Only `demo` has cheats. |
| Three nodes, two owners, a volunteer and a lab | They worked. It used ports 7600, 7610 and 7620. |
| Backup, rehearsal, and a restore with the notes kept | They worked. The lab's `exec` refused until `checkpoint --accept`, and then ran the forgotten batch again. |
| A lost node, at the same address and at another | The first worked. The second had two stumbles. |
| A node that waits, with `--lost 3` | It worked. |
| A lost majority | The ledger was whole, but **step 3 failed as typed.** |
| Growing from three nodes to five | It grew, but **step 2 never came true.** |
| A restore on five new machines | It worked. An owner that was revoked before `owner readmit --all` stayed out. |

No result was lost, other than those after a backup. Not tried: systemd, the release's archives, a bucket, a damaged ledger, old disks and an upgrade.

## Where the pages failed

| stumble | now |
| --- | --- |
| After a lost majority, `backup` said that the token was revoked. The page told of that only after its steps, as a rare case. With three nodes, two lost machines and no bucket, it always happens. | It is a step. |
| The new operator's token was only exported. So `keys/admin.token`, which later procedures export again, stayed revoked. | The page copies it there. `cluster nodes` keeps that copy valid. |
| After a node had moved, `cluster status` showed the old address as `unreachable`. The exported token had the old list. | The page exports it again. |
| The moved node stayed `recovering` until another had restarted, and the page did not say whether to wait. | It says not to. |
| With that new token, the new nodes of a growing cluster were `unreachable`, since they did not know it. | The runbook points to their logs. It is an open bug. |
| Without systemd, the notes appeared beside the configuration. The manual knew only `/var/lib/twinstep-notes`. | It gives both. |
| `--lost` was to be added to "the service's command", which uses a variable of systemd's. | The command is given. |
| `restore --replace` printed a token that no page mentioned. The rehearsal's port was not given, and nothing stopped its node. | All three are there. |
| The restore's list had labs submit before they accepted the new history. `exec` refuses that order. | The order is reversed. |
| Two of `timeline`'s three largest waits were not in the table of remedies. "Admission test", "dispute", "step" and "vouch" were not explained. | Both tables have them. |
| Getting started never showed a cheat. | It points to `demo --stay`. |

## Messages that mislead

- `cluster status` calls a node `unreachable` when it has refused the token, and exits 0 even if all have.
- After a lost majority, the refusal tells the operator to ask the operator. Only the node's log names `operator.token`.
- `report` offers to "replay a sample" with `--share 1`, which is all.
- `timeline` said of each job in a batch of three that "it started late in the batch". df590e34 has since mended that.

## The pages of rules, against the code

Afterwards the same reader compared `protocol.md`, `disputes.md` and `scheduling.md` with the code of 50725bd8. It read every constant of `internal/protocol`'s game, trace, referee, ledger and scheduler,
most of `game` and `schedule/patience`, and the comments of `schedule/placement`. It ran nothing for this, and did not read the worker's side of an answer. No stated constant was wrong. These rules were:

| the page said | the code |
| --- | --- |
| A pair needs a trusted replay if its workers have drifted, or its owners are doubted. | That holds only if both have. It also needs one for a doubted owner's faulty machine, and if one machine took steps of both runs. |
| A job is given up after 64 attempts. | Also after 128 draws. It asks for a trusted replay after 16 of either, or 6 timeouts. |
| A lapsed draw costs nothing. | Its workers lose no standing, but after four the party rests from that job. |
| Suspicion comes from outages and give-backs, and fades with time. | A refuted root with no verdict earns twice an outage's. Each confirmed result takes a sixteenth away. |
| A critical job waits a sixteenth of a run, or up to 15 s, for a worker that has gone. | At least 20 s, while its batch has jobs to start. |
| A run times out after 10 s and half a run with no progress. | And the time of 12 steps. |
| A worker that gets other states when it answers is silent. | Unless that is a retake. |
| Only a running attempt or a root keeps a job from ending both-wrong. | So does a prefix. |
| Only give-backs and failed answers say that a job cannot run. | So do three runs with one root that the referee cannot repeat. |
