# A given file called `stdout` or `stderr` was silently missing

Ids: clients2-4
State: fixed
Found by: an independent tester of the clients, on ace4183

## How it showed

A second step screened each member's saved folder. It was told that `stderr` did not exist, so a member with a warning there got `pass`, and at home `reject`. `exec` exited 0.

## Cause

The job's own streams took those two names, and the fix of jail-15 hid them.

## Fix

The program finds the given file under that name, and can read it while it prints. If it changes the file, that becomes its own, as if it had made it: it then fails by name if it also prints on that stream.
At first a listing showed neither, since every earlier output has both names. It now shows a given one, as it does at home in a copy of that output. The job's own streams stay hidden.
Member 8 of the script `later_members` differed from a native run without that.

## Test

The script `given_names`. Without the fix: ``no match for `^10 layers, CFL$` ``. The tester's script prints `ok: reject`.

## Cost

A job that goes on from an output, and removes or opens for writing a file of either name, now meets last night's. States differ, within this round's format.

## Attempt to break it

An independent tester, on 8c6bdd8, reran the script, and read, removed, added to, cut, replaced and dated a given `stdout` or `stderr`. Each was as at home. A job that renamed one and then printed was refused.
A `glob` finds neither, with exit 0, as the fix and the documents say.
