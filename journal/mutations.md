# Do the tests guard the rules?

## The problem

A review made six small changes to the protocol by hand, such as skipping the check of an answer's signature, and every test still
passed. Coverage would not have shown that, because the tests ran those lines and did not look at the result.

## The tool

`internal/testbed/mutate` makes one change at a time and runs the tests on it. It switches off a condition or a part of one, skips a
statement, moves a bound by one, or drops one side of a `min` or `max`. We wrote it, in 400 lines, and did not try a library: we needed
the simulator's tests to count for a change in the ledger, and builds from an overlay, which never touch the source.

A first version counted a timeout as a catch. On a busy machine that can hide a survivor, so it now lists those apart and waits longer.

## The runs

| code | mutants | failed a test | hung a test | survived |
| --- | --- | --- | --- | --- |
| the referee, proofs, signatures, the node's side of the messaging | 427 | 307 | 3 | 117 |
| the rest of the trace, the worker's attempts and answers | 418 | 268 | 13 | 137 |
| the ledger: acceptance, grants, needs, spares | 274 | 224 | 6 | 44 |
| the ledger: disputes, absence, recalls, alarms, standing, batches (722 of 849) | 722 | 494 | 32 | 196 |

The last row ran the ledger's own tests only, without the exhaustive search. It followed a first pass over much of the same code, which
we gave up after 403 mutants, and the tests that came of that pass. The first two rows are of the code a little before states with
files were finished. The scheduler, `pack`, and the trace's chunk files were not mutated. The ledger checks the scheduler's grants again.

We read every survivor, wrote a test for each that could accept a wrong result, blame wrongly or lose data, and ran those mutants again.
Among them:

- A failure of the program in the middle of an examination became a verdict, and one in the middle of a run became a signed root.
- A failed check refuted every root of the job, the honest one too.
- Cancelling one batch ended the jobs of all the others.
- A quarantined worker stayed trusted, and a worker's own claim that the program fails raised an alarm.
- An accepted output, and the states in a verdict's evidence, were not counted as in use, so the nodes would have deleted them.
- Several records were changed in memory and not saved. The ledger's small tests now compare it with a restart after every entry.

**One of the new tests found a real bug.** A result that was accepted on a trusted worker's word names only `referee`. If the operator
withdrew that trust and the result was recalled, the same attempt counted as another owner's run, and confirmed its own wrong output at
once. A job now remembers the owners of its trusted vouchers.

## What still survives

Of the 392 that survived, 274 are in code that still exists. `internal/testbed/mutate/survivors.txt` lists those, and the tool's `-only` flag
tries them again. The code written since, such as the draw, the roster and late runs, has not been mutated. Not all were run again after the new
tests, so some of them may fail now. That they are harmless is our judgement from reading them, by these kinds:

| kind | examples | why it is harmless |
| --- | --- | --- |
| A second check does the same | an error ignored in a replay; an answer's serial; `len(vouchers) < 2` | The worker compares digests before it signs, the signature covers the serial, and two owners need two vouchers. |
| It cannot happen | a job with no layout; a nil record; a recall of a job that was not accepted | The API or the caller has refused it. |
| It changes nothing | `>` for `>=` where both sides agree; a shortcut for an empty list | The result is the same. |
| It costs time or memory | when orders are sent; the size of a message; checkpoints; which voucher delivers; an extra replay | A job may be slower, and ends the same. |
| It changes suspicion, admission or how deep a recall goes | suspicion for garbage in a spot check; the wait between tests; the floor of an owner's credit | None is blame, and each result still needs two owners. They do shift the odds for colluders a little. |
| It changes what people read | the text of a bad proof; a verdict's count of rounds; the warning about shared roots | No decision rests on it. |

The last three kinds are real gaps in the tests, though not in the promises.
