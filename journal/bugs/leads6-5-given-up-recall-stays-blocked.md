# A recall that was given up does not open when a trusted worker arrives

Ids: leads6-5

State: fixed

Found by: an independent tester of the protocol, by [reading](../runs/tester-break-blame.md)

## How it showed

In a test of the ledger, a recall's worker was lost, and the leader gave up the wait for want of a trusted worker. The operator then trusted one, and the recall stayed blocked.

## Cause

Only a new reason for a recall takes back that it was given up. The ledger does not know which trusted workers are online, so it cannot tell when the replay can be made.

## Fix

The index of pending recalls now says which were given up. Once a minute the leader looks at those, and takes up each that a trusted worker who is online could run. `workers trust` takes them all up, since nobody is tested on the program of a blocked recall,
and so the leader cannot tell what a new machine could run. If no replay can be had after all, the recall is given up again as before.

## Test

`TestARecallThatWasGivenUpOpensWhenAWorkerIsTrusted` and `TestARecallThatWasGivenUpEndsWhenATrustedWorkerComesBack` in `internal/protocol/ledger` fail without the fix. The test of random entries has the new command.

## Cost

After `workers trust` for a machine that cannot run the job either, `wait` waits for another hour or so before it exits 3. The index and the command `GiveUp` each have a new field.
A worker that was trusted earlier, and has never been tested on the job's program, opens nothing by coming online. The coordinators' own workers need no test, and `twinstep audit` still works.

## Attempt to break it

An independent tester, on 4066586b, read the change, and did not run it on real processes. A leader planned from 600 states that random entries had left, and neither it nor the ledger stopped.
By reading, a trusted worker with `--time-limit` opens nothing by coming online once the batch has closed, since the leader then has no estimate of the run. `workers trust` and `twinstep audit` still do.

Another, on f4b78dbc, ran it on real processes. The pool was drained, a colluder was convicted, and the recall's worker was killed. The node's clock was moved on until the recall was blocked, and it stayed so when an untrusted worker enrolled.
It opened within a second of `workers trust` in 2 runs of 2, and of reinstating the pool in 2 of 2. Each replay raised the alarm. At 50c21cca it was still blocked after 90 s, in one run of each way.
In one more run the recall had not been given up after six hours, and `wait` said that it waited for a trusted replay. That wait grows with the job's longest run, which the moved clock may have stretched. It was not looked into.
