# One job with a large `input_file` killed the node, and then the next

Ids: b2-guards-7
State: fixed
Found by: an independent test of roles, privacy and bad input, on 88c8937c

## How it showed

A node of 2 GB ran out of memory on an input of 2.2 GB. The client then took the same job to the next node.

## Cause

The node read the whole input to ask for the size of its state, under no budget, before it checked that the job fits.

## Fix

It first checks the job's memory by the input's size. It never reads an executable's input. It reads a step function's only once it has a place in the referee's line, which bounds the memory of all large jobs together.

## Test

`TestALargeInputIsReadOnlyOnceThereIsMemoryForIt` in `internal/coordinator/api` fails without the fix. The script that showed the bug passes.

## Cost

A submission with a large input for a step function can wait behind the referee's large jobs.

## What else was tried or weighed

The budget of submissions looked right for this, but the request already holds a part of that. Two requests that each held some and waited for more would wait for ever.

## Attempt to break it

An independent tester: The original script passes. No other input was tried.
