# `--hide 'obs_*.csv'` hid nothing, and the file went to the workers

Ids: b2-lab-4
State: fixed
Found by: an independent test of a lab's week with `exec`, on 88c8937c

## How it showed

So it was with braces, and with a `~` after `=`. The flags beside it take those forms.

## Cause

The text was taken for a path, and nothing asked whether it named anything.

## Fix

`--hide` takes braces, globs and `~`. A glob with no slash holds at any depth of the folder, as for `--keep`.
If a `--hide` names nothing, and a file or directory of that name would be sent from elsewhere, the command is refused with the flag to write.

## Test

`private.txtar` in `cmd/twinstep` fails at these lines without the fix. The script that showed the bug passes.

## Cost

None.

## What else was tried or weighed

To refuse every `--hide` that names nothing would catch a misspelled name too. But it would break a script that hides a file which only some nights have. So a misspelled name still hides nothing, and shows only in the list of what is sent.
