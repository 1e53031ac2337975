# A restart was dated minutes before the namelist that it was made from

Ids: b2-lab-15
State: fixed
Found by: an independent test of a lab's week of work, on 88c8937c

## How it showed

After 300 other files, `[ restart -nt input.nml ]` was false, and night 2 started cold.

## Cause

An output's files were dated a second apart, back from the download, with no floor.

## Fix

`exec` moves the files that it saves closer together, so that all are later than its trial. A job that goes on from the cluster's copy does the same, with the newest of the lab's files as the floor. The first fix took the gaps from the job's clock. That can be a hundred times slower than a real one, so restarts that were written half a minute apart could share a second. `newest_restart.txtar` failed, and it was undone.

`results --out`, `submit --out` and `job --out` do the same, with the batch's submission as the floor. That is by the cluster's clock. `TestNoDownloadedOutputIsOlderThanItsJobsInput` failed without it.

## Test

`TestManyOutputsAreAllNewerThanTheInputAndStayInTheCluster`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

A job that writes more files than it takes seconds has several in one second, as at home. The floor for downloads made `newest_restart.txtar` fail in 11 runs of 12, since it asked for whole seconds between files that were saved a second after their submission. It now asks that of a later download, and the order in nanoseconds of the first.

## Attempt to break it

An independent tester: With 300 outputs the restart was newer than the namelist, and older once the lab had touched that. Directories are in the wrong order for ls -td, which is documented, and those of the last night gave a false exit 3.

An independent tester: Its script passes. After submit --out, files that were written two seconds apart now share a second, which the last release got right (b2-stages-6). So the changed newest_restart.txtar is weaker than the old one.
