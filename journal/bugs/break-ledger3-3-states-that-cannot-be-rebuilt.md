# A step function with a value outside its state got honest workers suspected

Ids: break-ledger3-3

State: fixed

Found by: an independent tester of the last fixes to the ledger, on e194e56

## How it showed

A native step function kept a value in a static variable. Of 100 jobs of 200,000 steps, 6 ended unresolved. Those that were read had `no result after 64 attempts`, and nothing named the program. Each run had
"left a question unanswered", the pool's too. All three honest workers ended with a suspicion of 30, and were limited. Nobody was barred. ace4183 does the same.
Jobs of 200 steps end after a few runs, with the advice to look for a static.

## Cause

A sampled check needs states that the worker rebuilds from a checkpoint, without that value. They do not match its root, so `Reply` in `internal/protocol/trace` said that it had no answer.
It gave no excuse, so that counted as silence, and not toward the trusted replay that would blame the program and take the suspicion back.

## Fix

The worker now gives an excuse if states that it has rebuilt do not match, or if the program fails while it rebuilds them. So two parties bring about a trusted replay. If that has the same excuse, the job ends
with it, and the suspicion is taken back.

An executable that hides a random draw has the same effect, but its replay often passes by chance. So suspicion for a missing answer is also taken back in a job that is [unsure](break-steps-4-executable-suspends-owners.md).

A program that misbehaves only in some runs can still earn workers suspicion in jobs where the referee never sees it do so. That is what any timeout earns, and it fades.

## Test

`TestAWorkerThatCannotRebuildAStateSaysSo` in `internal/protocol/trace`, and `TestAWorkerThatCannotRepeatSuchAJobKeepsNoSuspicion` in `internal/protocol/ledger`. Each fails without its half.

The tester's script (`check/bugs/break-ledger3-3.sh` at 00d50ebd) prints `ok`. Its 300 jobs took 2.2 s, the 13 that failed said `look for a static or a SAVE`, and every worker ended with a suspicion of 0.
With the script of break-steps-4, the four workers ended with 15 to 30 before the second half. In two runs after it, seven ended below 2, and one with 6.4.

The kit's `hidden_state` does the same with a WebAssembly module. On 00d50eb, 13 of its 300 jobs used up their attempts. With the fix none did, in one run.

## Cost

Two workers with damaged trace files can cause a trusted replay, within the limit on those. A hostile worker could always give that excuse.

## Attempt to break it

An independent tester, on 707707ae, ran the script again, with the native build and with the same source as a WebAssembly module. Both times no job used up its attempts, and all three workers ended with a suspicion of 0.
By reading, an unsure job also takes back the suspicion of a timeout from a silent attempt that had earned none. That was not run.
