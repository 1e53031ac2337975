# Read-only places seemed writable to a lab that is not root

Ids: clients3-23
State: fixed
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

For later members, `access` said that a read-only shared folder could be written to, a read-only table there opened for update, and a file was made in a directory with the mode 555.

## Cause

Only the files in the folder had their modes.

## Fix

The trial records whether the lab may write to each directory, and to each file outside its folder. `access` and `open` heed that, and no name can be made, removed or renamed in such a directory until the job changes its mode.
A repeated `exec` notices a change. If the lab cannot write to its folder at all, the directories in it stay writable, since such models run today.

## Test

The script `read_only`. Without the fix: ``no match for `^0 0 0$` ``. The tester's script prints `ok: no member differs`. By hand, NumPy and Fortran ran for an ordinary user, with an input that belongs to root.

## Cost

A model that writes in a read-only directory of its folder is now refused there, as at home. `stat` still shows the usual modes for these places, and a directory in which a job is given a file is writable. A program has one more field for each entry.

## Attempt to break it

An independent tester ran the script again, which passes, and ran Python as an ordinary user, with this fix and with 00d50ebd. It wrote below a read-only directory and to a file in one, made and removed names there,
changed its mode twice, and copied a read-only tree. The jail's answers were Linux's. But two of the four commands were refused: [break-jail6-2](break-jail6-2-read-only-only-in-the-jail.md).
