# `timeout` lets a command finish that it would end at home

Ids: b2-known-18
State: open
Found by: a review of the problems that were known at 88c8937c

## How it showed

A script whose model is ended by `timeout` at home ran it to its end in a job, and `exec` exited 0.

## Cause

A job's clock is made up. While a process computes, it can be a hundred times slow.

## Fix

None. The [new rule for the clock](../when-the-clock-jumps.md) mends only the opposite fault, a timeout that comes too early.

## Test

`check/bugs/open/known/18-timeout-does-not-end-a-command.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

[Two options](../watchdogs.md) were weighed on paper: to run the clock at the trial's speed, and to fail a job whose timer would have run out at that speed. The first cuts good runs short, and the second refuses them. Neither was built.
