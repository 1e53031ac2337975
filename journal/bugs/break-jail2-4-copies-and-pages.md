# Copies that Linux refuses, and a page that stayed read-only

Ids: break-jail2-4
State: fixed
Found by: an independent tester of the jail

## How it showed

Each was in a member other than the first.

- `sendfile` and `copy_file_range` wrote to a file that was open for appending. The second also copied between ranges that overlap, from a device, and with unknown flags.
- A page that was made read-only, given back by `brk` and taken again crashed the job. It ran at ace4183.

## Cause

The fixes of clients2-9 and break-jail-4 left these cases out.

## Fix

Those copies get Linux's errors, and `brk` drops the protection of what it gives back.

## Test

Members 19 to 21 of the script `as_in_linux`. Without the fix, the copies differed. With `brk` keeping a page read-only, member 20 had no output, and the script failed.

## Cost

None.

## Attempt to break it

An independent tester, on 72b7f031, compared ten members of a new program with native runs. They copied within one file, between files that were removed or renamed, to a file open for appending, and
to and from devices. One gave a closed page back by `brk`. Eight were as at home, and one failed by name for `memfd_create`. The last gave `copy_file_range` a directory, which
failed with `EINVAL`, where Linux has `EISDIR`. It now gets that, in member 21.
