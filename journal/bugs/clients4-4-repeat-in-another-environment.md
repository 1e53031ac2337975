# A repeated `exec` of a script kept its outputs though `PATH` led elsewhere

Ids: clients4-4, a twin of client-1
State: fixed
Found by: an independent tester of the clients, on 50c21cca

## How it showed

A script begins with `#!/usr/bin/env python3`. The lab activated another virtual environment, and repeated its `exec`. That exited 0 with the old environment's outputs.

## Cause

The memo knew the executable behind its links, which all such environments share, but not the interpreter and the script as `PATH` gave them.

## Fix

Those are part of what tells one command from another.

## Test

`TestARepeatedExecNoticesThatPathLeadsToAnotherScript` fails without the fix. The tester's script passes, and is `check/bugs/fixed/repeat-with-another-python.sh`.

## Cost

An `exec` of a script that an earlier version began is another command, so its members run again. Finish one that continues in place before you upgrade.

## Attempt to break it

An independent tester, on 94cc51f5 and 311ccb0f, reran the script, and changed environments under `env -S`, `mpirun`, `python`, a link on `PATH`, and a new executable earlier on `PATH`. Each repeat ran again.
Of five folders that 50c21cca had made with no token, only that of a script ran again, as the cost says. Nothing was found.
