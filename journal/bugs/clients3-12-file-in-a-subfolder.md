# `verify` passed one job's file in a subfolder of another job's output

Ids: clients3-12

State: fixed

Found by: an independent tester of the clients, on 00d50eb

## How it showed

Only m00008 wrote `diag/tipping.txt`. A copy at `outputs/m00007/diag/tipping.txt` passed with exit 0, though the line did name m00008.

## Cause

A job's name in the path counted only if it was the file's direct parent.

## Fix

It also counts further up, if the way down from it is a directory in some job's output. To count it at any height would refuse a true copy below a directory such as `/data/1`.

## Test

`TestAFileInASubfolderMustBeThatOfTheJobThatItsPathNames` fails without the fix. The tester's script now passes.

## Cost

None that we know of.

## Attempt to break it

An independent tester, on f83be944, reran the script, which passes, and read the change. No other case was run. A file in a directory that no output has still counts as a renamed copy, by the code, and `verify` says whose it is.
