# A repeat kept an output whose listing in an image lacked the lab's new file

Ids: b2-astray-2
State: fixed
Found by: an independent test of the latest fixes, on 3220693e

## How it showed

A member listed `/srv/data`, which the image and the lab both had. The lab added `wind1`, and the repeat said "already has the outputs of all 2 jobs", with the old count.

## Cause

Jobs reported the names that they missed in such a directory (b2-images-19), but not that they had listed it.

## Fix

They report that too. A repeat weighs a new name against it by the rule that refuses a first run, and so says what to `--include` or `--hide`.
The same mistake showed when the lab made the directory itself afterwards. Jobs report nothing of a directory that only the image has.
So the memo keeps checksums of those that both had, and a file of the lab's in any other makes the jobs run again.

## Test

`TestARepeatKeepsNoListingInAnImageThatLacksTheLabsNewFile`, in `cmd/twinstep`, failed before. The tester's script passes.

## Cost

All jobs run again if the lab makes a directory that the image has too, and puts other files in it, even if no job looks there.
Listings count toward the 128 questions that a job reports from outside its folder. The jobs of 88c8937c have reported none, so their outputs are kept as before.

## What else was tried or weighed

To report every listing in an image would fill the report of any Python job, and each new name in `/tmp` would then cost a night.

## Attempt to break it

An independent tester: Its script passes. No other input was tried.
