# A copy that was filed with an older night hid the lab's own file

Ids: b2-folders-4
State: fixed
Found by: an independent attempt to break the fixes of nights, on f095d7c4

## How it showed

The lab copied Monday's namelist into Monday's folder. Wednesday ran with that, and not with the edited one in the lab's folder.

## Cause

The fix that finds added files took any name for new that the record lacked.

## Fix

A name that the lab's folder has is not new, unless it is hidden.

## Test

`TestACopyThatIsFiledWithAnOlderNightHidesNoFileOfTheLab`, in `cmd/twinstep`. The tester's script failed before, and passes.

## Cost

To overrule its folder for one member, a lab must put the file into last night's folder.

## What else was tried or weighed

To refuse would stop a chain that 88c8937c ran rightly.

## Attempt to break it

An independent tester: Its script passes. No other input was tried.
