# A descriptor forgot how it was opened

Ids: b2-calls-5
State: fixed
Found by: the comparison of random sequences of calls with Linux, on 73c1dd27

## How it showed

`F_GETFL` lacked `O_NONBLOCK` and `O_LARGEFILE`. An open with `O_PATH` made or emptied a file, and its descriptor could read and lock. `/dev/fd/N` opened a socket, and gave `/dev/null` the old access mode. `lseek` moved in `/dev/null`. An empty path meant the descriptor even without `AT_EMPTY_PATH`.

## Cause

Three places each kept their own two flags.

## Fix

`keptFlags` and `mayOpen` in `kernel/open.go` serve all three.

## Test

`TestRandomCallsAreAnsweredAsInLinux` in `internal/sandbox/jail/whole` showed it first, with seeds 3, 25 and 88. With seed -96, the job failed by name when it removed a link of the lab's that it held with `O_PATH`. That is mended too.

## Cost

The jail's golden trace has other states.

## What else was tried or weighed

Nothing else.
