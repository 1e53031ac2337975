# `--idle-exit` never ends a worker that has too little time left for any run

Ids: b2-fleets-4
State: open
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promises: P186, P203 ("a job that it could run").
Trigger: `--time-limit` and `--idle-exit`, as workers.sbatch gives, with runs longer than the time left. The worker idles on, and says only "no job for it just now". So with runs of five hours, an allocation of eight would be held for three hours of nothing.
Cause: `isNeeded` and `whyNoWork` (internal/protocol/messaging/nodeside/notices.go) never look at `SecondsLeft`.
Repeats: 2 of 2. A worker that lacks the disk leaves.
A fix that nobody has built: have the leader tell the nodes which workers fail `hasTimeFor` for every batch.

## Test

`check/bugs/open/fleets/4-idle-exit-waits-for-runs-that-it-has-no-time-for.sh` is expected to fail.
