# In seven scripts, the colluders' lie sometimes missed the output

Ids: b2-flaky-20
State: fixed
Found by: a run of CI, and a reading of the scripts in `check/bugs/fixed` for what they leave to chance

## How it showed

A script ended with "could not tell: the lie failed", or "member 1 was right". Of 99 jobs that two colluders ran with the scripts' model, 2 had the right output.

A run of CI failed on `restore-forgets-alarm-in-dashboard.sh`, and its message was not kept. It failed about 5 s into the script, which is where that check stands.
So this is the likely cause of that failure, and not a proven one: about 260 more plays of the old script all passed.

## Cause

The scripts were wrong, as a test had been in [flaky-8](flaky-8-lie-missed-the-output.md). A cheat flips a bit in the second half of the longest run of memory that is in use.
The model's soil was a static array, and that run went on beyond it, to the end of its segment. Which bit is flipped depends on the program's digest, and so on the script's temporary folder.
Four scripts needed one particular job to be wrong.

## Fix

The copies of the model are now one file, `check/bugs/preamble/soil.c`. It aligns the soil and leaves a gap after it, so that the run ends with the soil. No check has changed.

## Test

Two builds whose cheats always flip the first bit of that half, or the last. With the last, `restore-forgets-alarm-seen-in-python.sh` said "the lie failed" on the old model.
So did `restore-forgets-alarm-in-dashboard.sh`. On the new one both pass with both builds.

## Cost

None.

## What else was tried or weighed

- The first forcing build chose its bit by a variable, and the old script passed with it. A build with the choice compiled in showed the failure, so that variable probably never reached the cheat.
- One chance is left. The referee samples 1 job in 100, and re-runs one of its stretches, of which these jobs have 128. So it catches one lie in 12,800.
  A build that samples every job caught 1 of 60, and six of the scripts passed with it. No setting turns that off, and none should.
