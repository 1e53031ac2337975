# A member used the lab's cache, although the tried member had compared the times too

Ids: break-client2-1
State: fixed
Found by: an independent tester of the fixes to the lab's commands, on 8c6bdd8

## How it showed

The members' namelists replaced the lab's, and were older than its cache. Member 2 printed member 1's answer, and `exec` exited 0, in four Python models:

- The cache was a generated module, `tab.py`.
- The model compared the namelist with the cache's directory.
- It renamed the namelist first.
- It read both files either way, and member 1 had the values from which the cache was made, as a control run does.

## Cause

The rule of times-1 passed over the lab's `.py` files and directories, since Python asks for the times of all. A renamed file no longer counted as given. The last case is one of times-2.

## Fix

If the lab's own code can ask for a time ([times-2](times-2-only-a-later-member-compares.md)), its `.py` files and the directories below its folder count, and so does a rename. Since the last fix of times-2 they count for every model, and bring a second run in place of a refusal.

## Test

The script `times_own_code` has the first three, in C. All four Python models are now refused by name.

## Cost

Such a Python model needs members' files that are newer than its modules, if it asks about them by name.

## Attempt to break it

An independent tester, on 68ac7950, ran `times_own_code`, and not the four Python models. Python that reads the time as `os.stat(name)[8]` is missed: [break-client3-3](break-client3-3-own-code-that-is-not-recognised.md).
The cost is easily met. A script that tests its namelist with `os.path.exists` was refused for being newer than that itself, because a module that it imports has a `getmtime` that is never called. ace4183 ran it.
A C model that first renamed the table or the namelist's folder, changed either file's mode, or opened either for writing was refused by name each time.
