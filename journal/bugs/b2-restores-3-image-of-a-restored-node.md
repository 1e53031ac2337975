# An image of a lone node, taken just after `restore`, ignored every milestone

Ids: b2-restores-3
State: fixed
Found by: an independent test of restores, tokens and old images, on 73c1dd27

## How it showed

A machine was copied between `restore` and its first start. It then revoked a token and ran a batch. The copy came back and confirmed other writes, though the operator and both workers had seen more.

## Cause

A restored directory has no era, so each first start drew a new one. The judge took any new era for a start with `--lost`, which gives up the milestones of the others.

## Fix

An era records that nobody chose it. Such an era gives up no milestone of its own epoch, so each is checked against the ledger. That also covers a lost or damaged `era` file.

## Test

`TestALoneImageFromBeforeARestoresFirstStartStopsForTheWritesSince` in `internal/coordinator/rollback` failed first.

## Cost

One more field in that file. Those of earlier releases lack it, and keep their meaning.

## What else was tried or weighed

`restore` could write the era. A damaged file would then still have given up every milestone.

## Attempt to break it

An independent tester: Its script passes. An image of a restore that had only been looked at still serves. Starts, restores and --lost on notes of 88c8937c did not stop.
