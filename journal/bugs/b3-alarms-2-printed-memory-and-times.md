# The comparison refused a model that prints its memory or a table of times

Ids: b3-alarms-2
State: fixed
Found by: a study of twelve real programs, on 810e1c4c

## How it showed

ROMS prints `VmPeak`. MOM6 prints its peak of memory, and the share and spread of each routine's time. `exec` exited 1 for both.

## Cause

No experiment changed the memory in use. A rounded time could be alike under both clocks and in both runs outside.

## Fix

Two runs in the jail are told of more memory in use, and one has an uneven clock. If need be, one outside is paused. Each excuses only the words that it changes. See [false alarms](../false-alarms.md).

## Test

The script `false_alarms`, with `memory`, `spread` and `share`, each of which fails on 810e1c4c. The last needs `TWINSTEP_THOROUGH=1`. Each still fails with a wrong number on the same line, and so does `limit`. `TestAFigureOfMemoryAccountsForNoOtherWord` has the rule.
