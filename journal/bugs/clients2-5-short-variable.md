# A variable with a short name silently stayed at home

Ids: clients2-5
State: fixed
Found by: an independent tester of the clients

## How it showed

With `CO2=560` exported, member 2 ran with 280, and `exec` exited 0 with no warning. The name was in a compiled module of Python's, at the end of a longer string of C,
or beside another string of Fortran.

## Cause

A twin of jail-4. In a binary file, a short name counted only between zero bytes, since any few letters are there by chance.

## Fix

A job in C or Fortran now fails by name when it reads such a value ([jail-4](jail-4-absent-settings.md)). Python copies its variables, so its compiled modules
are searched for the name, or a part, as a whole string in their own format.

## Test

The script `exec_short_variable`. Without the fix: `got exit status 0, want exit status 2`. `unnamed_settings` is for compiled programs.
The tester's script knew only a refusal. A copy that also accepts a member that fails by name passes for all three models.

## Cost

None.

## Attempt to break it

An independent tester, on e68189ea, reran both forms of the script, which pass. If the trial itself reads the variable, the job still lacked it: [break-jail2-2](break-jail2-2-short-variable-in-the-trial.md).
