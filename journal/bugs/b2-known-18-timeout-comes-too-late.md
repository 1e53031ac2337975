# `timeout` lets a command finish that it would end at home

Ids: b2-known-18
State: fixed in part
Found by: a review of the problems that were known at 88c8937c

## How it showed

A script whose model is ended by `timeout` at home ran it to its end in a job, and `exec` exited 0.

## Cause

A job's clock is made up. While a process computes, it can be a hundred times slow.

## Fix

A job fails by name if it takes back a deadline that it has far exceeded. See [deadlines](../deadlines.md), which also says what is still open.

## Test

The script that showed it passes. `TestARunThatTimeoutWouldHaveStoppedFailsByName` has taken its place.

## Cost

Under a deadline, an executable that ran for only a moment in the trial is always translated.

## What else was tried or weighed

[Two options](../watchdogs.md) were weighed on paper: to run the clock at the trial's speed, and to fail a job whose timer would have run out at that speed. The first cuts good runs short, and the second refuses them. The second was built later, with a wide margin.
