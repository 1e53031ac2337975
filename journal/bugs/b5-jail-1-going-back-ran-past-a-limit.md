# Going back ran past the end of a step that the limit on instructions had ended

Ids: b5-jail-1
State: fixed
Found by: reading, while the rule for [slow steps](../slow-steps.md) was replaced

## How it showed

It was seen only in a test. An instance that went back over such a step came to another state. A job gets there if one of its processes leaves its meters, and a later step of another is taken again before any checkpoint.
By the code, the worker would then give the run back as not deterministic, or else go on from a state that is not the job's.

## Cause

`rebuild` took all earlier steps at full speed, since "the meters ended each of those steps". That was true while a job had one process, which counts its instructions from then on.

## Fix

The origin lists the steps after it that the limit has ended, and those are translated.

## Test

`TestGoingBackEndsEachStepWhereItEndedBefore` failed without the fix. The test of second runs had skipped the rebuilding of just such states, and no longer does.

## Cost

One number for each process that leaves its meters, until the next checkpoint.

## Attempt to break it

An independent reading of the list's use among several lanes found nothing.
