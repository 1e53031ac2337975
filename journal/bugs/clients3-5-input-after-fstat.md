# A model that asked `fstat` whether it had a standard input got none

Ids: clients3-5
State: fixed
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

The model read its input only if that was a pipe, or had a size. `exec` exited 0 with the default, and said that the run outside the jail agreed.

## Cause

The lab's input is taken only once the trial reads it. Until then it was an empty file, in both runs.

## Fix

The program records whether the command's input is a pipe, a device or a file, and its size. `fstat` says so, and the model then reads. An input from a pipe is a pipe, outside the jail too.

## Test

The script `session`. The tester's script gave 280, and now gives 560, for a file and a pipe.

## Cost

Workers learn the size of an input that is never read. If the trial's input came from a pipe, a model that needs a file to rewind is now compared with a run that has a pipe, as at home.

## Attempt to break it

An independent tester, on 707707ae, reran the script, which passes. A mapped input, a rewound file, an empty pipe or file, and a pipe that stays open had the native answers. Seeking in a pipe did not: [break-jail4-5](break-jail4-5-seeking-in-a-pipe.md).
A model that prints its input's size and never reads it has the right size in the jail, but is refused, because the run outside gets no input.
