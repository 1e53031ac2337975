# With thousands of live batches, `status` stopped all scheduling

State: fixed
Found by: a study of the control plane at its limits

## Cause

The leader visited the whole fleet for each batch, while no plan could be made, and went on after its caller had given up. Plans, grants and rankings grew with the batches too.

## Fix

A plan and a question each look at a bounded number of batches. See [many batches](../many-batches.md).

## Test

`TestManySmallBatchesRunAsFastAsOneLargeOne` and `TestNoBatchWaitsBehindManyThatCannotRunOrAreLessUrgent`.
