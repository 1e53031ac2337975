# The gate and the tests that changed after 810e1c4c

A reviewer who wrote none of them read the changes up to 81c71208. It ran only what is said here, and never the whole gate.

## The gate

Every step of the old `.ci/run` is in a list of the new one, with the same seeds, sizes and flags, but for these.

| change | what is lost |
| --- | --- |
| The tests and scripts of open bugs moved to `.ci/extra`. | Nothing that could fail: each calls `known.Failing`. Nobody is now told that a bug no longer shows, unless `.ci/extra` is run. |
| `drill attack` has `--untimed`. | Two limits on real processes: a slowdown of 1.25, and a calm ratio of 1.15. Its other limits stay, and so do the simulator's limits on time. |
| The race detector watches about 160 of the commands' 380 tests, and all scripts. | Races that only the others reach, which are mostly of `exec`, `sweep` and chains of nights. All still run without it. |
| In those runs it does not watch the ocean model. | Nothing. The model's own tests and a node's still do. |
| `-must-compare`, a failed build of the bugs' scripts, and shellcheck of `.ci` can now fail the gate. | They are stricter. |

**No package runs in no step,** and every function of `steps.sh` is a listed step or a helper. Only the new package `growth` is never run under the detector.
Nothing runs `.ci/extra` by itself.

**Can a failing step pass?** A step passes only if it leaves a file, so a dead lane or a full disk fails the gate. No step runs inside a condition, so `set -e` holds in each.
We found one way. `deal_commands` ran the test binary without `-test.paniconexit0`, which `go test` gives. A call of `os.Exit(0)` in a test would have passed, and skipped the tests after it. **That is mended.**

**The fixed seed** cannot reach a build for real use. Only a test's `TestMain` or a linker flag names its variable, and `deploy/release.sh` passes no such flag. No configuration file can set it.

**The fake clock.** The log's tests keep every assertion. We gave `onFakeClock` a fatal error, a plain error, a deadlock, a hung clean-up and a panic, and each failed the run.
It hides only goroutines that outlive a test, which the old tests did not look for. These tests no longer use real sockets. The node's tests and the drills still do.
But work takes no time on that clock, so fewer random faults come in the middle of a call. We counted in one run of 30 faults for each size of cluster:

| | faults that met a call in flight | confirmed writes |
| --- | --- | --- |
| the real clock | 42 of 60 | 1,762 |
| the fake clock | 21 of 60 | 2,693 |

**That is mended:** the thorough run now plays both clocks.

## Tests that lost lines

| test | judgement |
| --- | --- |
| the scheduler's `changed_test.go` | As strict. It allowed 55 pauses of 8 items, and took 31. It now allows 250 visits, and takes 187. A loop that counts no visit would escape it, as one with no pause did before. |
| its `pause_test.go` | Stricter: it meddles at more moments. |
| its `thirdparty_test.go`, and the ledger's `late_test.go` | They tested that a second trusted worker replays after a late root. The referee now judges that root, and five new tests cover the rule. |
| its count of a node's busy slot | Moved to package `timeline`. |
| the flips of ten nights | A night may now have no flip, but the ten must have 60, where ten were enough. The limits are the same. |
| the drill of disputes | Its checks are the same, and a delivery no longer counts as a held dispute. While it holds, it meets neither a starved run nor a liar's early delivery. `--usual-timeouts` still has the usual timeout for progress. |
| two machines that drift alike | The old test was expected to fail, so it guarded nothing. The new one tests the remedy. `check/expected.toml` is unchanged. |
| the two planted bugs that were aimed again | The same bugs, where the rules now are. We did not run them. |
| the client's `early`, `usable` and `resume` tests | Only the hidden files' paths changed. A new test spoils early outputs in seven ways. |
| `table_test.go` | Semicolons and tabs are now read. A decimal comma, a point between thousands and a title are still refused. |
| `link_test.go` | `chmod` and `utime` now work on a file with two names, and a new test requires both names to show them. |
| the browser's selectors | They leave out only the new card. The text that must be absent is the page's present one. |
| seven scripts of open bugs, and two tests of them | Each has a passing test in Go. The scripts were not moved to `fixed/`, so the one on a faulty finisher no longer runs on real processes. |
| five tests of older releases' folders, and two of open bugs in them | Their code is gone. `exec` now runs such a folder again, or refuses to go on from it, and the changelog says so. |
| the uneven nights of six seeds | They are now written out. We did not compare them with what the seeds gave. |
| `TestThisVersionIsListedAsARelease` | **Looser.** While the changelog says "Unreleased", a new format passes with no archive. So nothing yet makes a later build open what this one stores. |
| two benchmarks | `BenchmarkDownloadANight` and `BenchmarkPlanningForManyBatches` are gone. They asserted nothing. |

## What `measure/hosts` does not check

`deploy/measure/night.py` checked these, and **nothing on many hosts does now.** Neither script is in the gate, and `accept` still checks the first two on one host.

- That no result or verdict is ever taken back, and that the count of ended jobs never falls. That is promise 1, in nights that kill the leader.
- That each output has the digest which `results` gives. It is still compared with the bare run.
- That every dispute ends. Verdicts are now read at once, so a late one is not checked.
- That a host's speed held during the night.

The new one also checks a verdict's owner, and that no attempt has two.

## The documents' promises

- **Drifting alike** is now a limit, and no longer an open bug. The cluster does what it did, and [the argument](../drifting-alike.md) holds for the default settings. But the threat model no longer promises a fix.
- **A late root** has a new exception: another machine of its party has sent a false one first. The old rule gave one more replay for each job, so the old row claimed too much.
- **D175** no longer promises that semicolons are refused, since they are read.

## A later reading, on 4623236e

It ran nothing.

| change | finding |
| --- | --- |
| The test of large states takes its processes from its cluster. | As strict. |
| Five commands in `members.txtar` and `capture.txtar` exit 0 where there are user namespaces. | As strict about the lab's files. They do not assert that the repeat agreed, and an excused difference would pass too. |
| A download keeps its early outputs only if it was interrupted. | Right on Go 1.26.8, where a signal's cause counts as a cancellation. An earlier 1.26 may not do that, and would then fetch them again after Ctrl-C. That was not checked. |
| The mend of a false refusal under `timeout`. | Nothing in it depends on the host, or is missing from a saved state. |
