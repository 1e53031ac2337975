# A member uses the lab's cache, if the file that it replaces is behind a link, or was not replaced in the trial

Ids: break-final-1
State: fixed
Found by: an independent tester, who tried to break the fix of break-labs-3

## How it showed

The model `m A B` prints the newer of two files. The lab's folder has a `table` that is 1 hour old and holds `co2=1`. The members' namelists are 5 hours old and
hold `co2=1` and `co2=2`. Each command begins with `twinstep exec --out ../runs --include table`.

| the lab also has | the rest of the command |
| --- | --- |
| `site/nml`, 4 hours old, and the link `nml -> site/nml` | `--file 'nml=c/{1..2}/nml' -- ./m table nml` |
| `site/nml`, and the link `cfg -> site` | `--file 'cfg=c/{1..2}' -- ./m table cfg/nml` |
| `own/nml2`, 4 hours old; `d/1` holds only `nml1`, and `d/2` only `nml2` | `--file 'own=d/{1..2}' -- ./m table 'own/nml{1..2}'` |

Each time, member 2 printed `co2=1`, and `exec` exited 0. At home, after `cp` or `cp -r`, its namelist would be the newer. It showed in 3 runs of 3 on 61f3788, and on 634636b too.
**7d183a9 was right in all three.** The controls pass: plain files for the links, and a copy of `nml2` in `d/1`.

## Cause

As read: `Tree.isReplacedBy` counts only an entry that is a plain file at that very path, and follows no link. The tree has entries only for what the trial was given or has looked at.
Any other input keeps its own time, as it has since the fix of jail-5.

## Fix

The rule of [times-1](times-1-given-cache-seems-fresh.md#fix). `Tree.TimeOf` follows the lab's links, and counts a file as replacing unless the tree knows that the lab has none there, or the same.
All three cases are in doubt, as times-1 is, so member 2 now fails by name. It does not print `co2=2`, which the first script asked for.

## Test

The script `times_in_doubt` has the three cases.

## Cost

That of times-1.

## Attempt to break it

An independent tester, on 8c6bdd8, read the fix, and ran the script `times_in_doubt`. A cache outside the folder, or in a hidden directory, was also refused. No new case with a link was tried.
