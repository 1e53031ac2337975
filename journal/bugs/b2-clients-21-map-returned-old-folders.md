# A refused `map` returned last night's folders in a service that ignores SIGCHLD

Ids: b2-clients-21
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

`exec` failed for a missing input, and nothing was raised.

## Cause

Python's `wait()` returns 0 if the system has kept no status.

## Fix

When Python starts the program, that also prints its status as its last line, and Python requires the line. So one rule covers `map`, `add_program` and a bridge that is killed in mid-list.

## Test

`test_a_command_is_mapped_over_a_table_and_a_new_row_runs_one_job` in `python/tests` fails on 88c8937c. The script that first showed the bug passes.

## Cost

The package needs a program of this release.

## Attempt to break it

An independent tester: Ran the first script and a plain map, and both behaved rightly.
