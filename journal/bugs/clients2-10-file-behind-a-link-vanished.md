# A file behind a linked folder vanished once the job had written it

Ids: clients2-10
State: fixed
Found by: an independent tester of the clients, on ace4183, with a fuzzer of file calls

## How it showed

The lab had `case -> pacific`, and gave `case/nml`. The model rewrote `case/restart`, and was then told that it did not exist. It printed `day 2` for `day 103`, and `exec` exited 0.

## Cause

The first write hid the lab's `pacific/restart`. `Kernel.behindLink` then took that for missing, and did not ask whether the job had its own file there.

## Fix

It asks. A listing of `case` also follows what the job has made or removed in `pacific`. A name that the job is given or makes in `case` was still not found by way of `pacific`; see below.

## Test

The script `behind_a_link`. Without the fix the model read `missing`. The tester's script prints `ok: day 103`.

## Cost

None.

## Attempt to break it

An independent tester, on 8c6bdd8, reran the script, and removed, added to and renamed over the lab's file by one name and read it by the other. Each was as at home. The case that was only read showed in five ways: [break-client2-4](break-client2-4-given-file-by-the-links-target.md).
