# Rot in one node's log stopped the whole upgrade

Ids: b2-moves-6
State: fixed
Found by: an independent test of the operator's tools, on f22bbd51

## How it showed

Two bytes of node 3's log had rotted when the new release first started. It set its ledger aside, called the new empty one damaged too, and demanded a new disk. The others waited for it.

## Cause

That of [b2-moves-4](b2-moves-4-upgrade-on-full-disks-discards-every-ledger.md): one process opened the directory again after a failure, and met its own lock.

## Fix

The same. The first open now reports damage as any other does, so the node starts a new process.

## Test

The find's script passes. The project's test of b2-moves-4 covers the returned error, with a full disk. None of its tests has rot during an upgrade.

## Cost

None.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: Read the change and ran only the script again. It passes.
