# A job removed or overwrote the lab's file in its folder by way of `HOME`

Ids: break-jail4-2
State: fixed. The fixes below were replaced by [the lab's session](../the-labs-session.md), which closes what they left
Found by: an independent tester of the fixes to a job's times, variables and home, on 707707ae

## How it showed

The lab had `./m.cfg` and no `~/m.cfg`. Member 2 removed the second, and lost the first. Another wrote the second, and read its own text from the first. A third was given `./m.cfg`, and found `~/m.cfg`. `exec` exited 0, as at 00d50ebd.

## Cause

A job's home is its folder. The fix of [clients3-10](clients3-10-home-is-the-folder.md) covered only reading, and only the lab's own files.

## Fix

To remove or rename such a file says that it is missing. To overwrite one that travels fails by name.

**The second fix** covers what the job has made or was given (`kernel/athome.go`). The jail notes the first name of each path that a job makes by way of `HOME`. Below any other first name, a path from `HOME` finds nothing of the folder's.
To write over the folder's file in that way fails by name. So does looking there for a given file, since the lab may have meant it for the home.
In turn, what it has made only in its home is missing from its folder and that folder's listing, though it is still an output.

## What is left

- `--file .modelrc=...` is the only way to give each member its own `~/.modelrc`. So a given file is in both places if its name begins with a dot, if it is an earlier output, or if the trial has used a like name or found a given file in its home ([break-jail8-1](break-jail8-1-restart-in-the-home.md)). The jail cannot tell which of the two the lab meant.
- A job that has gone into its home with `chdir`, has opened a directory there, or has made over 64 names there, sees all its own files in both places, as before. The jail can then no longer tell where a file was made.
- A name that a job has used in both places is one from then on. After it moves `~/t` to `./t`, it still finds `~/t`. If it has made both `./out` and `~/out`, to remove the first removes what it wrote to the second.

Two refusals were built and run with Python members, and undone, since each failed a member that is right today:

- A given file with a dot was treated as any other. The member of `check/bugs/home-has-given-dot-file.sh` then failed by name. So did one that reads the `~/.modelrc` which `--file .modelrc=...` gives it.
- To open a directory in the home failed by name, if the job had a name that only its home has. That stopped a member that lists `~/w` and then wrongly finds `./w`. It also failed one that makes `~/w` and removes it with `shutil.rmtree`.

The refusal of a directory that is made in both places is in [break-jail-2](break-jail-2-home-files.md#what-is-left). Nothing was built for `chdir`, for over 64 names, or for a file that is moved from one place to the other.

## Test

The script `other_spellings`. The second fix has the script `home_apart`, which failed without it, and `check/bugs/fixed/home-lacks-given-file.sh`. `check/bugs/home-has-given-dot-file.sh` shows what is left, and is expected to fail.

## Cost

A model that writes `~/NAME`, while its program has a `./NAME`, needs `--env HOME`. With the second fix, so does one that has written `./NAME` itself, and a later member that looks in its home for a given file, if the trial did not.

## Attempt to break it

An independent tester only read the change, and found nothing.

The second fix: an independent tester, on d7e9bb40 and 001cbb4a, compared 35 Python members with a native run and with 50c21cca. Most of them made, moved, copied, linked or removed files in the home and the folder. It also ran two chained nights, and disputes over [one model](../runs/tester-break-jail8.md#disputes).
It found [break-jail8-1](break-jail8-1-restart-in-the-home.md) and [break-jail8-3](break-jail8-3-dot-dot-from-the-home.md), and that a name which a job has used in both places is still one, as at 50c21cca.
