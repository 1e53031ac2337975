# The jobs got another file than the trial and the comparison did

Ids: b2-lab-19
State: fixed
Found by: an independent test of a lab's week of work, on 88c8937c

## How it showed

After `chmod +x` on a saved output, the file was executable in both runs of the comparison, and not on the workers.

## Cause

The cluster's copy was taken if bytes and times agreed. Nothing compared the accepted output with those runs.

## Fix

The last digits of a saved output's newest time are a checksum of its modes and times, and the cluster's copy is taken only while that holds. The files on which the comparison's runs agree must also be in that member's accepted output. If one is not, a run with the job's own clock and chance must explain it, or `exec` exits 3.

## Test

`TestTheJobsGetTheModeThatTheLabHasGivenASavedOutput` and `TestTheAcceptedOutputMustHaveTheFilesThatWereCompared`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

The lab's copy is uploaded if an earlier release saved it, or if its file system keeps no nanoseconds. If outputs have replaced the inputs, that further run cannot be made, and `exec` only warns.

## Attempt to break it

An independent tester: chmod +x on the saved output of the member that is not compared reached its job on both later nights. The same in an older night's folder is ignored (b2-chains-5).
