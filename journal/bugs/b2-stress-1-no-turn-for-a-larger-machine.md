# A batch's last job never ran on the larger machines that were added for it

Ids: b2-stress-1
State: fixed
Found by: an independent stress test of the scheduler, on 88c8937c

## How it showed

They said "it is staging" for ever.

## Cause

A party got as many turns to stage as jobs were left, and its small machines held them. With no turn there was no admission test.

## Fix

A worker is asked to stage a batch only if it could run one of the jobs that are left ([fit](../fit.md)). Turns are counted among workers that could take the same jobs, so one that can only check, is draining or has failed its test keeps no other out.

## Test

`TestALargeMachineGetsATurnToStageForTheLastJob` in `internal/testbed/sim` fails without the fix. The script that first showed it passes on the real programs.

## Cost

Each node reads a new batch's jobs twice, 1,024 at a time: for staging and for admission tests. That was not timed.

## What else was tried or weighed

See the table in [fit](../fit.md).

## Attempt to break it

An independent tester: Its script passes. Large machines still get no turn while a small job of the batch is left (b2-rooms-1), and a busy machine keeps its party's only turn from an idle one (b2-rooms-2).
