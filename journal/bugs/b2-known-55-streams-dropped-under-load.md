# Workers lost their nodes in drills on overloaded machines

Ids: b2-known-55
State: open
Found by: a review of the problems that were known at 88c8937c

## How it showed

In [separate drills](../runs/unexplained.md), 313 workers lost their node and an honest run timed out, 505 streams of other nodes were dropped when the leader was killed, and two leaders were deposed while 60,000 disputes drained.
Nothing was lost, and nobody was blamed.

## Cause

Not known.

## Fix

None.

## Test

None shows it at will.

## Cost

None.

## What else was tried or weighed

Nothing. No attempt to reproduce these is on record since 88c8937c.
