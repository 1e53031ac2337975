# A backup that was killed left its unfinished file for good

Ids: b2-leads-2
State: fixed
Found by: an independent test of drops, by reading

## How it showed

By reading: each killed `backup` left a hidden file, up to the size of a whole backup, and no later one removed it.

## Cause

It made a temporary file of its own, and removed that only on its way out.

## Fix

It uses the locked hidden folder that downloads use. The next backup into that directory takes over and removes any whose command has gone.

## Test

`TestABackupRemovesWhatAKilledOneHasLeft` failed first. It plants such a folder, and kills no process.

## Cost

None. The `.partial-` files of earlier releases stay, since nothing shows that their command has ended.

## What else was tried or weighed

Removing hidden files by age. A backup may take any time, and no clock may decide a deletion.
