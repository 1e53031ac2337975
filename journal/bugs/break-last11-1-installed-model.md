# `verify` gave the wrong name to a file beside an installed model

Ids: break-last11-1, break-last11-2, both caused by the fix of break-last10-1
State: fixed, by undoing that fix
Found by: an independent tester of the last fixes, on 511f7650

## How it showed

The jobs run `/opt/m /opt/table`, from another folder. The reviewer gives `--program /opt/m --file /opt/table`.

- break-last11-1: for an honest lab, `verify` exits 2, and lists `/opt/table` as unchecked. Without that fix it exits 0.
- break-last11-2: a lab moves the table into the job's folder, where the model does not look, and gets another output. `verify` exits 0. Without that fix it exits 2.

## Cause

An executable that the jobs had by its whole path fits no folder of the reviewer's. So [its own folder stands in](break-last10-1-renamed-executable.md), and `/opt/table` has only the name `table`.

## Fix

That fix was undone, so `verify` is as it was on 7528288e, and break-last10-1 is open.

## Test

`check/bugs/fixed/verify-installed-model.sh` and `check/bugs/fixed/verify-installed-models-moved-table.sh`. Both fail on 511f7650.

## Cost

None.

## Attempt to break it

The tester ran both cases without that fix, and they passed. Nothing more was tried.
