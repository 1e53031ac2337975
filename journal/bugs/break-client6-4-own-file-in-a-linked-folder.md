# The lab's own file in a linked folder counted as replacing itself

Ids: break-client6-4
State: fixed
Found by: an independent tester of the fixes to the clients, on 6586a969

## How it showed

`ld` is a link to a directory. A job of a batch file was given `ld` as `ld`, and compared the time of `ld/n_2` with a table's. It failed, since that file "takes the place of the lab's". 00d50ebd accepted it.

## Cause

The fix of [break-client3-4](break-client3-4-same-size-and-time.md) compares the path that the client read, which has no link in it, with the job's, which has.

## Fix

For each file in a linked folder, the trial also keeps a checksum of its name together with its real path.

## Test

The script `times_beyond_doubt` fails without the fix. A twin from another folder is still refused.

## Cost

One more checksum in the program for each such file.

## Attempt to break it

An independent tester ran 26 jobs on each of d9bff624 and 00d50ebd. They had a linked folder, a file or a directory in it, a link to a link, a link out of the folder, and twins with the same size and time.
Every twin was refused, and each of the lab's own files that 00d50ebd accepts was accepted. Both builds still fail a job whose own file is itself a link, or lies in a linked folder that the trial has gone through. They say why, and give no wrong answer.
