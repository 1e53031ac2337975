# Five more calls had another answer than Linux's

Ids: clients3-13
State: fixed
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

- A file that was written through a mapping, and synced, kept its old time.
- Paths through `/proc/self/cwd` and `/proc/self/fd/N` did not exist, and those links could not be read.
- `posix_fallocate` failed on a descriptor that was open only for writing.
- A standard input of `/dev/null` was a plain file.

## Cause

`msync` did nothing, `/proc` had no links, `fallocate` was refused, and every standard input was a file.

## Fix

`msync` and `stat` store a mapping's changes, and so date the file. Those links lead where they do in Linux, for files that have a name. `fallocate` can make a file longer. For the input, see [clients3-5](clients3-5-input-after-fstat.md).

## Test

Members 2 to 5 of the script `later_members` each differed from a native run without the fix. The tester's script passes.

## Cost

`msync` and `stat` of a mapped file compare its pages with the file.

## Attempt to break it

An independent tester, on 707707ae, reran the script, which passes. Python's `posix_fallocate`, `mmap` and `readlink` of a renamed file's descriptor had the native answers.
`lstat` does not show `/proc/self/cwd` as a link, so Python's `realpath` leaves that path as it is. It still leads to the folder.
