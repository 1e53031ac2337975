# A plain `go test` skips the long tests, and CI runs in lanes

**Problem.** `go test ./...` must pass in a fresh clone on two cores within five minutes. It took seven. `.ci/run` took 30 minutes, and should take under 25.

## Where the time went

At 7ed2335 the tests took 434 s of processor time, and building them took the other 324 s. In a separate run, compiling took 204 s (88 s of it for our code), linking 69 test
binaries 41 s, and `vet` 30 s. With a C compiler, Pebble's zstd is compiled too. The `go` command runs two things at once on two cores, so a test that only waits costs as much as one that computes.

## Options

| option | result |
| --- | --- |
| Find a slow path in the product. | The slowest scripts spend their time on real steps and hashes. But `bad_file.txtar` waited for 24 s and computed for 0.5. Each refused file was followed by a check of the cluster's history, which waited 2 s for a node that was down. Users waited too. Fixed in 423f62c. |
| Collect garbage less often. | With `GOGC=800`, the ledger's tests took 34 s for 52, the scheduler's 39 for 51, and the simulator's 22 for 31. Those three packages now use 400, which takes less memory. |
| Run more tests at once than there are cores. | Not tried. It would change the load under tests of faults. |
| Run the long tests only under `TWINSTEP_THOROUGH=1`. | The race detector would then have lost them, because that switch also turns on searches that are too long for it. |
| **Skip a long test unless `-run` is given** (af28983, 9e9254a). | Chosen. CI passes `-run .`, with and without the race detector, so it runs all that it ran before. A test that is asked for by name is never skipped. |

16 scripts and 15 other tests are marked as long. None of them was changed in any other way. The price is that a contributor who runs only `go test ./...` meets some failures first in CI.

## Figures

Each is one run, in a fresh clone with an empty build cache and the modules downloaded, on two cores of a machine whose other 30 were busy. The load fell during the last row.

| commit | with only Go | with a C compiler too |
| --- | --- | --- |
| 7ed2335 | | 413 s (758 s of processor time) |
| af28983, which had gained some tests meanwhile | 359 s (606 s) | 440 s (746 s) |
| 9e9254a | **246 s** (432 s) | 300 s (536 s) |

About 260 s of the 432 go to building, so the margin is small.

## CI

All steps but the searches used to take turns, though many of them only wait for a server. On 16 cores or more, `.ci/run` now has four lanes. The searches and the simulations only compute, so they
run from early on under Linux's idle policy, which gives way at once to any other process. The programs in the jail run beside the tests of other software, such as Slurm and the browser.
The plain tests, the drills and the race detector still have no other test with timeouts beside them. On fewer cores the lanes take turns. No step was dropped or shortened.

## After f12b5150

The tests had grown again: 379 s with only Go, on two cores of a busy machine and with an empty build cache. That was with 24 more scripts and 9 more tests marked as long.
Marking the rest of those over three seconds gave 325 s in the same conditions, which still misses 300 s. We did not take the build's share apart again.

In CI, the 168 tests of `cmd/twinstep` ran one after another, and took 413 s, or 810 s with the race detector. They are now dealt out to six processes, and took 224 s without the detector.
The scripts of fixed bugs took 457 s at three at a time, and now run seven at a time. No test was dropped or shortened.

## After 9ac44aa7

Each figure is one run of `CGO_ENABLED=0 taskset -c 10,11 go test -count=1 ./...`, with the modules downloaded. Those two cores had no other work. The machine's other 30 had a load of 130 to 300.

| what was done | empty build cache | warm build cache |
| --- | --- | --- |
| nothing (9ac44aa7) | 427 s | 312 s |
| a wait in the client fixed, and 77 tests over two seconds marked as long (47c24fa9) | 314 s | |
| 81 more marked, which took over one second (a7b755bc) | **262 s** | **106 s** |

**One slow test was a bug.** When another download had saved an output meanwhile, the client blamed the node for its own "file exists", and fetched the output again and again for a minute.
The test passed, because the right file was there in the end. It now counts the fetches (830f7fa7). That gains 60 s of one core's turn, so about 30 s.

**We guessed the build's share too low**, and so the first step missed. In the second row, `-debug-actiongraph` gave 293 s to compiling, 47 to `vet`, 45 to linking and 217 to the tests, over both cores.
So over three of the five minutes go by with no test at all, and marking more tests can gain little. Half of the compiling and vetting is of our own code, and the largest part, the ledger with its tests, is 26 s.

The demo stays in the plain run, as do the tests that an honest worker beats every cheat and that every fault is named at its step.
CI runs every marked test. Those of the ledger, the scheduler and the simulator no longer run a second time under the race detector, since these packages start no goroutine outside their tests. The referee's still do.

Five tests failed if the PATH had only Go, for want of `sh` or `nproc`. They now also look where the system keeps those. The last row's run with an empty cache had only Go on the PATH, and passed.
