# CI runs in lanes, and no step waits for chance

**Problem.** `.ci/run` took 45 minutes, and four of the last five changes that were sent to it failed: on format, on an assumption about the machine, on a race with real time, and probably on chance.
It stopped at its first failure, so each run found one fault. It printed no step's processor time. The target is 20 minutes on 32 cores, which is 38,400 s of processor time.

## Our wrong guess

An earlier study put 1,700 of the 2,647 s in steps that took turns, and we expected lanes alone to reach the target. But those steps were not idle. They filled all 32 cores.
**The gate is bound by processor time.** Lanes only pack it better.

These were measured beside other work, at a load of 150 to 290, so they err on the high side.

| step, as it was | seconds of the processor |
| --- | --- |
| the commands' tests under the race detector | over 10,000: a third of them took 4,800, and we stopped there |
| the same without it | over 5,000 |
| every cheat against every other | 5,280 |
| bugs planted in the ledger, each compiled anew | 4,048 |
| the scripts under the race detector; the other packages | 2,493; 1,848 |
| the scripts of fixed bugs | 1,712 |

## What each change gained

| change | gain | price |
| --- | --- | --- |
| The scripts of bugs share one build. A failed build fails them, where it skipped them. | 1,712 s fell to 827. | |
| Tests of open bugs move to `.ci/extra`. They could not fail the gate. | Not measured. It built six old commits. | Nothing runs that script by itself. |
| The race detector leaves out the built-in model, in the commands' tests. | One test fell from 101 s to 27, with more left out than now. A test of `exec` fell only from 23 to 20. | The model's own tests, and a node's, still watch it. |
| The detector watches the shell sessions around `exec` only in `exec_linux_test.go`. | About two thirds of that step, by the tests' elapsed times. | A race that only those 220 tests reach shows first in `.ci/extra`. Each still runs without the detector, with all its checks. |
| Four lanes of eight cores take steps from shared lists, longest first. Steps that only compute get the idle time. | See the last section. | A test has 8 cores, and not 32. |
| A failure stops no other step, and every step prints its times. | Our first run found five faults at once. | |

## Taking chance out

| chance | what we did |
| --- | --- |
| The log's draws sample one stretch of some jobs, and caught a test's colluders once in 12,500 runs. | A test build takes a fixed seed, the same for every entry. A seed that is only fixed for each index would not do, since timing decides a command's index. The tests of alarms in Python and the browser share a cluster with tests that need real draws, and keep their chance. |
| The log's tests had real sockets, and an election after 400 ms. | 51 of the 85 run on a fake clock and a network in memory. 25 runs of each found one leak: Raft never answers a proposal that is queued as it shuts down. Tests with a slow or halted disk wait inside a lock, which stops a fake clock, so they keep the real one. |
| On the fake clock, 21 of 60 random faults met a call in flight, against 42. | The thorough run plays both clocks. |
| `drill attack` limited ratios of time. | The gate gives it `--untimed`, and `.ci/extra` keeps the limits. The simulated attacks limit the same ratios, with no chance. Its limit on trusted work stays in the gate. |
| A pinned root was not compared under another compiler. | That fails the gate. |

Not done: a fake clock for a whole node, and a cheat that is sure to reach the output. Some simulator tests pass by their seed, and any change to the order of scheduling rolls those dice again.

## What failed

- **Leaving wazero and the x86 decoder out of the detector too** (dc4c5cfb). It then reported hundreds of races that were none, all across a `sync.Map` or the like. We think that the linker had kept an unwatched copy of a generic function of package sync. With only the model left out there are none.
- **Six processes of tests on eight cores.** Two chains of nights waited two minutes in vain for a command. A lane now has three.
- **Timing steps at a low priority beside other work.** Linux shares the cores between sessions first, so `nice` did nothing there, and the idle steps hardly ran.

## Where it stands

**The target is missed: the gate takes 1,775 s,** against 2,647. That is one run, on 4623236e, with next to nothing else on 32 cores. The steps with timeouts had ended after 1,165 s, and all steps but one after 1,424 s. Those took 31,800 s of the processor.
The last was every cheat against every other, which took 5,133 s more, and ran its last six minutes on about one core. Two earlier runs in lanes were stopped before their end. The second had [two](bugs/b3-gate-1-failed-comparison-left-hidden-outputs.md) [failures](bugs/b3-gate-2-test-of-memory-found-no-process.md).

The sum is just under the 38,400 s of twenty minutes, so packing alone can hardly reach them. Two things stand in the way:

- That search and the simulated attacks each have a long serial part, which gets only idle time for the first 1,000 s. They should be cut into steps, or have cores of their own.
- The planted bugs take 4,057 s, much of it to compile the ledger once for each. One build with a switch for each bug would save that.

## A second pass

The next change sent to the gate passed it, and then failed it, by [a test whose chance was drawn once for each process](bugs/b3-gate-3-timeline-began-at-a-reading.md). So we now repeat a new test in many processes, and not only with `-count`.

| change | gain | price |
| --- | --- | --- |
| A planted bug is built once, and its search is stopped at the first finding. The simulator stops at its first failing seed. | 4,057 s of the processor fell to 2,935. | The log no longer says how many seeds would find a bug. |
| The matrix of cheats has nine parts for each length, longest first. | Its end uses 17 cores, where it used one. It still takes 5,016 s. | The orders of moves are drawn anew. |
| The tests of the ledger, the referee and traces run once, thoroughly, and not again in `rules`. | `rules` fell from 869 s to 447. | Our first form lost the failing programs at 28 of 33 lengths. An independent reading found that, and they are back. |

We had guessed that compiling was most of a planted bug's cost. It was the searches, which ran to their end after they had found it. A profile of the matrix is flat: the ledger has 28%, the auditor 21%, and the players most of the rest.

On fb793558 the steps took 34,400 s of the processor, with the tests of generated code, memory and offers added. That run had other load beside it, and took 1,690 s. **So the target is still missed.**
The steps with timeouts alone end after about 1,280 s. The commands' tests and scripts take 9,900 s of the processor, over half of it under the race detector, and they come next.

A run on cores that other work filled showed [a fault of the game](bugs/b3-react-1-a-convicts-party-was-drawn-beside-its-dispute.md) and two races in tests. But it took over 1,600 s for the steps with timeouts alone, and three tests waited two minutes in vain. They passed when the cores were free.
One of them, whose command packs all libraries of cdo, failed so again with nothing beside the gate. It takes 138 s in its lane, and 36 s with a few cores, so it has a step of its own. We did not measure whether it has become slower.

## On a host that steals

On 9b5cb0d3 the gate took over 50 minutes, while the host stole up to half of the machine's time. It found three real faults, and each had got past its author:
[a refusal under `--clean-env`](bugs/b4-variables-1-clean-env-refused-a-model-that-had-copied-its-variables.md), and two tests that had not followed a change. Those two run only in the gate, since a plain `go test` skips long and thorough ones.
It also made [an old miscount in a drill](bugs/b2-flaky-56-attack-drill-cannot-see-a-lapsed-draw.md) show.

The other failures were waits that ran out, and each passed when it was run again with less beside it. They were four of the commands' tests, one script of a fixed bug, NumPy among the real programs, and four planted bugs, whose searches have ten minutes of the clock at idle priority.
`native` failed twice, because its drifting worker passed a later admission test. We guess that a slow node had set tests of one step. It passed six times in six afterwards. `endless_flip` [was stopped](bugs/b4-draws-2-a-pause-in-the-timing-put-off-a-deadline.md).
**No whole run has passed on the commits after ca890a20.** Two others were begun, and stopped because they only starved the rest.

Some steps were then run on 41a3b70d, with a third of the time still stolen. The scripts and `drill attack` passed. GROMACS, cdo and `exec_as_mpirun` ran out of time, and passed by themselves.
`TestAfterALostMajorityWorkersWaitForTheRevocationsInTheBucket` failed once, by a race that is not mended: the revoked worker is rightly refused and exits, and the test takes that for a failure if the other has yet to connect.

## A third pass, after a refusal

The gate then refused a0b6ae58, after 3,037 s, with eight failing tests. One was the planted bugs, whose searches ran out of their ten minutes of the clock at idle priority.
The others were tests with real processes, and [have an entry of their own](waiting-in-tests.md).

| change | gain | price |
| --- | --- | --- |
| All planted bugs are in one build. Each function that has one becomes a switch over copies of its body, and the environment picks the bug. | 64 builds of about 30 s became two. The step fell from 3,145 s of the processor, on a host that stole more, to 1,200. | A run with no bug has to show that the planting itself breaks nothing. It costs about 150 s, and is in the next row's figure. |
| Six bugs name the part of the search that found them last, and that part is tried first. | From 1,200 s to 450. | None: if that part no longer finds the bug, all is searched as before. |
| A planted bug's search has no limit of the clock. | It cannot fail by load. | |
| The detector no longer watches the tests of the ledger, the scheduler and the simulator in the gate. `.ci/extra` has them. | 1,400 s. | None that we know: that code starts no goroutine, and a node's tests call it under the detector. |
| The matrix of cheats is a step of its own, and comes after the steps with a long serial part. | It used to wait behind the ledger's serial tests, which idle priority starves. So it began late, and ended last. | |
| Debian's packages are installed beside the first build. | About a minute on a fresh machine. | |

**Wrong guesses.** The second pass said that compiling was not most of a planted bug's cost. By now it was two thirds, since the game had moved into a package that everything imports.
We also took idle priority for free. On a host that gives the machine only a share of its cores, work at idle priority uses up that share too, and the timed lanes slow down with it.

**What we did not do.** The matrix is the dearest step, with about two million matches. Its profile is still flat: the ledger has 29%, the auditor 22%, and the players 35%.
Playing only some of its 33 lengths would save an hour of the processor, but every check of a promise was to stay in the gate as strict as it is.

### Where it stands now

| commit | the host stole | result | seconds | of the processor |
| --- | --- | --- | --- | --- |
| 8f1382dc, beside other work | 30 to 55% for most of it | 66 of 69 steps passed. One test had not followed a change, and one raced with a deadline. Both are mended. | about 3,100 | over 48,000 |
| 536d4049, beside a check on four cores | 4 to 9% | All 69 passed. | 1,795 | 37,100 |
| 4ce6fc4f, the same code, with little beside it | next to nothing | 68 passed. In `exec_as_mpirun`, the native launcher of MPICH died of SIGPIPE. | 1,411 | 34,400 |

That launcher dies so if its ranks end before it has passed on the end of its input: 303 times in 2,291 on two busy cores. The test's first rank now reads its input, and it died in none of 1,978.

**The 20 minutes are missed.** 34,400 s fill 32 cores for 1,075 s, so only near-perfect packing could reach them. In the second run the steps with timeouts ended after 1,495 s, and the matrix and the simulated attacks had the last 240 s to themselves.
The three dearest steps are the matrix (5,400 s), and the commands' tests and scripts under the detector (3,500 and 3,000 s). Only checking less would make those much cheaper.
