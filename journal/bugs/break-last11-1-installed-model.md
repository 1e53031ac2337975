# `verify` gives the wrong name to a file beside an installed model

Ids: break-last11-1, break-last11-2, both caused by the fix of break-last10-1
State: open
Found by: an independent tester of the last fixes, on 511f7650

## How it showed

The jobs run `/opt/m /opt/table`, from another folder. The reviewer gives `--program /opt/m --file /opt/table`.

- break-last11-1: for an honest lab, `verify` exits 2, and lists `/opt/table` as unchecked. Without that fix it exits 0.
- break-last11-2: a lab moves the table into the job's folder, where the model does not look, and gets another output. `verify` exits 0. Without that fix it exits 2.

## Cause

An executable that the jobs had by its whole path fits no folder of the reviewer's. So [its own folder stands in](break-last10-1-renamed-executable.md), and `/opt/table` has only the name `table`.

## Fix

None was tried, since it was found after the last change to the code. No folder should stand in if the reviewer's executable has the very path that the jobs had.
Until then, give every file as `--file NAME=PATH`, here `--file /opt/table=/opt/table`.

## Test

`check/bugs/break-last11-1.sh` and `check/bugs/break-last11-2.sh`, which are expected to fail.

## Cost

None.

## Attempt to break it

There is no fix to attack.
