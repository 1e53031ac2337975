# A failure is a result

This replaces the rule that a job whose program fails is ended by a trusted replay.

## The problem

A worker could only say "the program failed", and nothing could check that but running the whole job again on a trusted worker. That had three costs.

- **Every real failure cost a trusted replay.** In a sweep of 200 small jobs of which 100 fail, the coordinator made 100 replays. An ensemble
  with one unstable value in 20 would need 2,000 replays of 15 minutes each.
- **A false claim cost its maker almost nothing.** In the modelled night, one owner that blamed the program for every job left 3,832 jobs waiting for replays, about 42 hours of them.
- **The lab could not get the files of a failed job**, and those hold the log that says what went wrong.

## The decision

The step that fails makes one more state, the end, and every later state repeats it (6422659†). The trace keeps its shape, so disputes, outlines, delivery, recalls and
evidence needed no new case. `trace.Machine` is the one place that turns an error into that state, for every kind of program.

| on real processes, 200 jobs of which 100 fail | before | after |
| --- | --- | --- |
| attempts for each failed job | 3 | 2 |
| trusted replays | 100 | 0 |
| files of a failed job | none | all that it wrote |

The repeated states are never written. All subtrees of one height among them have one hash, so the root takes about log(steps) hashes. Three jobs that fail
at step 3 of 200,000,000 ended 0.7 s after they were submitted. A test fails one at step 3 of 2^48.

A delivery of a failed job is the usual question. The last stretch opens the end, which is a few dozen bytes, so no memory is uploaded and the referee re-runs only the first stretch and the sample.

An end begins with a label that says why the run ended. A job that runs to its exit, with its steps only an upper bound, will need a second label and no other change to the tree.

## What the end holds

| candidate | in the end? | why |
| --- | --- | --- |
| the step that failed | yes | The result names it, and it is the run's true length. |
| the files | yes | They are what the lab wants, and they are the same on every machine. |
| memory and registers | no | A crash can leave a half-done instruction, which differs between processors. |
| the reason | no | See below. |

We first meant to commit to the reason. The project's own test program shows why that is unsafe: one bug gives "it trapped: unreachable" as WebAssembly and "it crashed with an illegal
instruction" natively. A step function's reason also quotes what its process printed in earlier steps, which a referee that restores a state has not seen. Either would
convict an honest worker. So the reason travels beside the root. If the workers word it differently, the result quotes each of them.

We also considered having the referee re-run the failing step at every delivery, which would give a trusted reason. That uploads an executable's whole memory for each
failure, and colluders could still damage a state earlier so that the program truly crashes. We did not build it.

## A danger that the decision brought

Once a failure is a claim, a failure that the referee cannot repeat convicts an honest worker. There are three kinds, and each is kept out of the root.

- **A step that runs out of time** depends on the machine. It is marked `program.ErrUnrepeatable`, and the worker gives the job back.
- **A failure that comes from outside the state.** A step function that leaks 4 KiB a step ran out of memory at step 3,551, and a fresh instance takes that step with no trouble. So a
  worker repeats the failing step from the saved state before it commits. That costs it a replay from the last checkpoint. The same check keeps a flipped bit that causes a crash from becoming a root.
- **A crash that comes only after a restore**, as with a pointer that the first step sets. The search for hidden state used to ignore failures, because the referee could not rule on them. It now counts this as a flaw of the program.

## Jobs that give no root anywhere

We had hoped to delete the flag by which a worker blames the program. A draft replaced it with "the run had begun". Then a full disk counts too, and a few full disks would
have ended jobs that only needed to wait. So the flag stays, for failures that have no root. Only a trusted replay can confirm such a claim, so the question was how to limit those replays.

| rule | what hostile parties gain |
| --- | --- |
| a replay after two claims, as before | Any number of replays. |
| no replay: end the job after several parties' claims | A few parties can end any job. |
| each needless replay doubles the claims that its batch needs | Several replays in every batch, and they can make true claims slow for the whole batch. |
| **each party pays a stake for a replay, and gets it back if the replay fails too** | Four replays for each party, and then one for every 500 of its results. |

Only the last was built. The stake is paid in advance, so the bound holds however many jobs a party gives back before the first replay ends. On real processes, 30 jobs with an endless step each
ended after three attempts, and left no suspicion. The price is that a party whose stakes are all in use must wait for a replay to end, and meanwhile such jobs take further attempts.
