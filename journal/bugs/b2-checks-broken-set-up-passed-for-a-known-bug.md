# A broken set-up passed for a known bug

Ids: b2-checks-1
State: fixed
Found by: an independent reading of the tests, on 88c8937c

## How it showed

By reading. A test that is expected to fail was reported as "still shows" whatever had failed, even if its cluster never started.

## Cause

`known.Failing` looked only at the exit status. So did the runner of the scripts, though Bash and Python exit with 1 after errors of their own too.

## Fix

Each marked test names its symptom: words that only its own assertion prints. Any other failure is reported as `FAILED IN ANOTHER WAY`.
Seven tests of the ledger printed only the job, as their set-up does when it fails, so each got a sentence of its own.
A script must exit 1 and print a line that begins with `BUG:` or `FAIL:`.

Such a failure still does not fail CI, since the scripts load the machine and some depend on timing.

## Test

`TestAMarkedTestRunsAndSaysWhenItStopsFailing` in `internal/testbed/known` fails if the symptom is ignored.

## Cost

A reworded assertion needs its symptom reworded too.

## Attempt to break it

None yet.
