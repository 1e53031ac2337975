# A `--hide` of something absent refused sound commands, with wrong advice

Ids: b2-inputs-4
State: fixed
Found by: an independent attempt to break the fixes of submissions, privacy and tables, on 7144e851

## How it showed

`--hide 'private/*'` with no such files advised hiding whichever file was sent.

## Cause

The first fix of b2-lab-4 guessed by base names what was meant.

## Fix

The guess is gone. The refusal now says to write `--hide-if-there`, with which the command runs.

## Test

`private.txtar` in `cmd/twinstep` has the case, and failed first.

## Cost

See b2-inputs-3. The script that showed the bug wants plain `--hide` to pass, so it passes only with the new flag.

## Attempt to break it

An independent tester: Its script still exits 1, as the journal says. A night ran with --hide-if-there for an absent file.
