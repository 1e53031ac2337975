# A later member wrote the made-up host name into its result

Ids: b3-wrong-3, the rest of b2-known-16
State: fixed in part
Found by: an independent test of the jail

## How it showed

Member 4 printed `host twinstep`, and `exec` exited 0. Only the first member is compared.

## Cause

The lab's name is private, so the jail makes one up.

## Fix

A job that writes the letters `twinstep` into a file, a name or a link runs a second time, under another name of the same length. It fails by name if its outputs differ.
`--env HOSTNAME=NAME` now also names the job's machine.

That guard is off if the first trial wrote those letters, or was cut short. It is off with `--may-differ`, `--jail-only` and `--function`.

## Test

`TestALaterMemberThatWritesItsMachinesNameFailsByName`, in `cmd/twinstep`. `check/bugs/fixed/later-member-sees-a-made-up-machine.sh` failed before, and passes.

## Cost

One search of each write for eight letters. A job that has them for another reason, where its trial had not, runs twice.

## What else was tried or weighed

- To fail a job that asks for the name would refuse `uname -m`, and every shell asks when it starts.
- To fail at the write would refuse a lock file that is later removed.
- A name that nothing else has would need no second run. But the manual gives this one, and scripts test for it.
- To guard a program whose trial was cut short would fail every member of a model that names its host in its last report.
- To search the outputs at the exit would make all their chunks part of the last step.

## Attempt to break it

An independent tester got the name saved in three ways. A member that was tried at home for a missing file turned the guard off. The name was missed in a file's name, in a link, and across two writes. Both are fixed, and in the test.
A trial that writes the letters for another reason, as in a path, still turns the guard off. A compressed name still passes.
