# A new name washed a conviction in one lab

Ids: break-labs-1
State: fixed
Found by: an independent tester of the latest fixes

## How it showed

A liar was convicted in a lab's native step function. It came back under another name, with its old key or a new one, and lied twice more in
that lab. 7d183a9 quarantined the first, and gave the second no weight.

## Cause

The fix of jail-10 caused it. A conviction in one lab did not note the key, and the owner lacked weight there only until it added a worker.

## Fix

Whoever enrols with that key is barred from the same labs. So is a new worker of an owner that has no machine left in a lab.

That has gone again, with convictions in one lab. Since the second fix of [jail-10](jail-10-hidden-instruction.md), every conviction counts everywhere,
and follows the key as before. `TestAConvictionReachesEveryLab` has replaced the test below, and the cost is gone.

## Test

`TestEnrollingAgainDoesNotWashAConvictionInOneLab`. Without the fix: `renamed is "", want "lab-fault"`. The reproduction passes with either key.

## Cost

Each such worker must be reinstated by its own name. As before the fix, a worker that is barred in one lab expires when it is offline, and a
volunteer with only such workers may add more. Those are barred in that lab too.

## Attempt to break it

An independent tester, on 5b4fefd, read the change and reran the reproduction with the old key, which passes. By reading, an owner that has one machine left in the lab, even one that is
offline, can still add a worker with a new key. The same holds after a conviction in every lab.
