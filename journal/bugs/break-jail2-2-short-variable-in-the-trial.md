# A variable with a short name stayed at home if the trial read it

Ids: break-jail2-2
State: fixed
Found by: an independent tester of the jail

## How it showed

With `DT=560` exported, a model read it at its start, and only member 2 used the value. That ran with 280, and `exec` exited 0 with a warning. So did one in Fortran, with `NX` and `NY`.

## Cause

A twin of [clients2-5](clients2-5-short-variable.md). A variable that the trial reads is taken for one of installed software if such a file holds its name. The C library holds almost any two letters.

## Fix

The third fix of [jail-4](jail-4-absent-settings.md), made at the same time, removes that guess. `exec` refuses whoever reads the variable.

## Test

Member 12 of the script `unnamed_settings`. On e68189ea: `got exit status 0, want exit status 2`. The tester's script passes.

## Cost

That of jail-4.

## Attempt to break it

An independent tester, on 72b7f031, reran the script, which passes. It ran one more program, which builds the name `NX` as it runs. `exec` refused that by name. It tried no more.
