# A chain of sweeps is refused because the lab's own log has grown

Ids: b2-anew-4
State: fixed in part
Found by: an independent attempt to break the fix of b2-lab-17b, on 123415d1

## How it showed

The model appends to `log`. The lab ran it once by hand, and added the program again. `sweep --after` exited 2 with "you have changed your log". 88c8937c ran that chain.

## Cause

The fix of b2-lab-17b takes any file with other contents for an edit, if last night's output has that name too.

## Fix

A file that has only grown is no longer refused if each member's own begins with all of it, since then no output hides what the lab has added.

Open: a log to which members add other lines than the lab's run did, and one so large that the program's build does not hold it. A line that is added to such a log looks just like one that is added to a namelist.
The refusal names its cure, and `exec` still makes it in every case.

## Test

`TestASweepGoesOnWithALogThatAlreadyHasWhatTheLabHasAdded`, in `cmd/twinstep`, failed first. It also has three edits that must still be refused.
`TestKnownBugASweepRefusesALogToWhichEachMemberAddsOtherLines` shows what is left.

## Cost

Where it used to refuse such a file, `sweep` now looks into every member's output.

## What else was tried or weighed

We first disputed this find, and a second reader did not agree. Two wider rules were weighed on paper, and each loses an edit with exit 0.
To pass any file with which the output begins would pass a namelist whose last line the lab has removed. To ask only the first member would pass a value that only this member has.

## Attempt to break it

An independent tester: Read the change and ran only the script again. It passes.
