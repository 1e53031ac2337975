# A step function with a value outside its state gets honest workers suspected

Ids: break-ledger3-3

State: open

Found by: an independent tester of the last fixes to the ledger, on e194e56

## How it showed

A native step function kept a value in a static variable. Of 100 jobs of 200,000 steps, 6 ended unresolved. Those that were read had `no result after 64 attempts`, and nothing named the program. Each run had
"left a question unanswered", the pool's too. All three honest workers ended with a suspicion of 30, and were limited. Nobody was barred. ace4183 does the same.
Jobs of 200 steps end after a few runs, with the advice to look for a static.

## Cause

By reading: a sampled check needs states that the worker rebuilds from a checkpoint, without that value. They do not match its root, so `Reply` in `internal/protocol/trace` says that it has no answer.
It gives no excuse, so that counts as silence, and not toward the trusted replay that would blame the program and take the suspicion back.

## Fix

None was tried. A lead is to give an excuse when rebuilt states do not match.

## Test

`check/bugs/break-ledger3-3.sh` is expected to fail. It passes with a program that keeps nothing outside its state.

## Cost

None.

## Attempt to break it

There is no fix to break.
