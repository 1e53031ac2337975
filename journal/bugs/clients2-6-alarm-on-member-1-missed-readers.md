# An alarm on member 1's output reached only member 1 of the next night, though all had read it

Ids: clients2-6
State: fixed
Found by: an independent tester of the clients, on ace4183

## How it showed

Each member of night 2 opened all three outputs of night 1, inside its folder. Member 1's got an alarm. In night 2 only member 1 got one, and `retry --wait` exited 0 with two wrong members left.

## Cause

The trial's files travel in the program. If a member had its own counterpart of one, `exec` took it to read that instead, and did not name the output that the program held.

## Fix

Such a member says that it was built on that output. To mount it would let `retry` replace it, but `report` would then warn of an unread input on every night in which members read only their own.

## Test

`TestAMemberIsBuiltOnTheTriedMembersOutputThoughItHasItsOwn`. Without the fix: `is built on []`. The tester's script prints `ok: all three have an alarm`.

## Cost

An alarm on the tried member's output marks every member, also where each read only its own. `retry` then refuses, and the lab repeats both `exec`s. Files that `--file` gives are not affected.

## Attempt to break it

An independent tester, on 8c6bdd8, read the fix and reran the script, which passes. No new case was tried.
