# Members that seeded themselves from `times` or `clock` were copies

Ids: clients4-9
State: fixed
Found by: an independent tester of the clients, on 50c21cca

## How it showed

With `srand(times(&used))`, four members drew the same number, and `exec` exited 0. The tester saw that `clock()` was alike in all of them too.

## Cause

A twin of [jail-2](jail-2-members-all-alike.md). What `times` returns lacked the job's shift, and every job began with the same processor time.

## Fix

`times` has the shift, like the other steady clocks. Each job's processor time begins at another microsecond, from 0 to 16 ms. Jobs that are 16,000 apart in a batch share one, as some processes do at home.

## Test

`TestEachSeedGivesOtherChancesAndAlwaysTheSame` prints three more numbers. Without the fix: `number 7 is the same`. The tester's script passes, and is `check/bugs/fixed/seed-from-times.sh`.

## Cost

The processor times that members print now differ in their last digits.

## Attempt to break it

An independent tester, on d7e9bb40, ran 40 members, 30 of which began before the trial. `times` moved by a second in a wait of a second, the processor's clocks were small and not negative, and so was a new thread's. Nothing was found.
