# A directory of namelists that was moved into place was ignored

Ids: b2-again-11
State: fixed
Found by: an independent test of the fixes for chains, inputs and downloads, on 39b84d5f

## How it showed

The job edited `cfg/nml`. Before night 3 the lab ran `rm -r cfg; mv ../prepared cfg`. The old time step was used, with exit 0.

## Cause

No time of `cfg/nml` showed that it was another file.

## Fix

The memo keeps the inode of each directory of the lab's folder that the program knows of. One with a new ctime has been moved in if its inode is another, or if last night's folder lacked its name. The ctime alone would not do, since every new name inside changes it. A file in it that a job has changed too is refused, with the flags that choose between the two.

## Test

`TestANamelistInADirectoryThatIsMovedIntoPlaceIsNotIgnored`, in `cmd/twinstep`, failed without the fix.

## Cost

One number in the memo for each such directory, and an `lstat` for each directory above a name that both the lab and a member have.

## Attempt to break it

An independent tester: Its script passes, with a refusal. The first advice there is --hide, which would ignore the new namelist, but it states its condition.
