# SIGTERM made `submit --out` delete what it had downloaded

Ids: b2-clients-13
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

It had four outputs of five, and kept none. Only `kill -9` kept them.

## Cause

The hidden folders were removed on every return.

## Fix

They are only unlocked if the command is interrupted, or the cluster cannot be reached.

## Test

`TestAnEarlyOutputOutlastsAnInterruptionAndIsCheckedBeforeItIsNamed` in `client` fails on 88c8937c. The script that first showed the bug passes.

## Cost

A command that is never repeated leaves its `.partial-*` folder.

## Attempt to break it

An independent tester: Ran the first script, which passes. Also aimed SIGTERM or SIGKILL at twelve small downloads, of which two still lacked outputs then. Each repeat verified, and left no partial folder.
