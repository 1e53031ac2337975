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
A `--hide` that names nothing is refused.

## Test

`private.txtar` in `cmd/twinstep` fails at these lines without the fix. The script that showed the bug passes.

## Cost

None.

## What else was tried or weighed

The first fix refused only if a file of the same name would be sent from elsewhere, to spare scripts that hide a file which only some nights have. That argument did not hold: see b2-inputs-3 and b2-inputs-4.

## Attempt to break it

An independent tester: About 20 uses of `--hide` were compared with 88c8937c. Files still leave through a linked directory (b2-inputs-1), with a column's name, `**` or `[!0]` (b2-inputs-2), and after a misspelling that shows nowhere (b2-inputs-3). A `--hide` of something absent now refuses sound commands (b2-inputs-4).
