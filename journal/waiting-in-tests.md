# The gate waits long for a hang, and no test races with the node's replays

**Problem.** CI refused a change for seven tests with real processes, and three rehearsals had failed about a dozen others. Most of those passed when they were run again.
CI's hosts are two or three times slower than ours, and steal time in bursts. A lane there has about 25 tests on 8 cores, so a test may take ten times as long as it does alone.

## Five causes

| cause | how we knew | what we did |
| --- | --- | --- |
| A wait for a hang was a guess, from 10 s to 8 minutes. | Most logs said "waited 2m0s in vain" of work that was still going on. | In the gate, the tests of commands, the real programs and the scripts of bugs wait 15 minutes. See below for the others. |
| The workers of scripts ran at nice 10, which is the product's default. | Beside busy processes that is a tenth of a share. The desks' workers had always had `--nice 0`. | The tests' workers run at nice 0. One test keeps the default, and checks it. |
| A trial stops after 30 s of the clock. | `exec_as_mpirun` said so. One freeze of 32 s made the test of `--keep` hang, in one of three tries. CI's log of that test was cut, so this cause is only likely there. | The tests of commands raise the default. Those of a stopped trial always gave `--trial-time`. |
| A trusted replay rightly takes the place of a late worker. | GROMACS was accepted on the word of north and the referee, while its test waited for a verdict on a worker that never got the job. `hostile` failed so under our load. | 17 scripts and a dozen tests drain the node's slots while they need certain workers. **No limit would have mended these.** |
| Single races | See below. | |

| test | its race |
| --- | --- |
| `TestExecRespectsACancel`, `TestExecRespectsAPause` | Their endless job ran a loop that no trial had seen, so its first step took 15 s. When the admission test drew that job, the node took the step, and then each worker, before any job began. The loop now makes system calls. Each test fell from over 40 s of the processor to under 10. |
| The revoked worker after a lost majority | It is refused and exits, which the wait took for a crash. The test now waits for that exit, so it also sees the node decide. |
| The worker that had notice | Its restart had to take under about 3 s. Its cluster now has long timeouts, as have those of the real programs. |
| `native` | A slow node sets an admission test of one step, and the drifter first differed in step 3. With the next seed it differs in step 1. |
| The tests of hints | The next whole gate found this one. A first run that is late gets its checker beside it, with no hints. We made it fail by pausing that worker. To let the checker join later did not help, since the late worker then got a second attempt itself. Their deadlines are now far. |
| Two tests of an absent liar | `Enrolled` waited for a worker that the test had killed. That passed only while the leader had not noticed. We confirmed one such hang under load, and two more looked the same. |

## One limit for all went too far

At first every test with real processes got the 15 minutes (b766a9cb), and so did the drills. An independent reading found that this is not as strict: a stall that one of the product's own timers heals would pass.

So all that had never failed by a wait have their old limits again: the drills, the tests of nodes, workers and stores, those in Python and the browser, and `deploy/test`.
The others still name their old limits, wait by wait. `TWINSTEP_TEST_STRICT=1` puts those in force, with the default trial time, and the default priority in the tests of commands.
The step `strict_waits` of `.ci/extra` does that, for an idle machine. We have not run that step as a whole.

## What the gate no longer checks

An independent reading found no looser assertion, and no lengthened limit that a document states. But it found these losses:

- In those tests, a stall that heals within 15 minutes passes. Three scripts in which the wait is the bug's assertion therefore have 280 s, which is under every such timer.
- These tests no longer run with the default priority and trial time. Heirs, hints and a worker with notice no longer run beside a free trusted slot. The scenarios of `check/` keep both.
- A real hang costs 15 minutes. Under a plain `go test` it shows as Go's own timeout, after ten.

## How it was tested

We ran 8 to 30 tests at once on six cores, while the host stole 20 to 46% of the time. A test then took five times its processor time on average, and up to ten times.
All scripts of fixed bugs, the browser's tests, and 332 of about 480 tests of commands passed so, many of them before the later changes. The failures on the way are in the tables above. Most tests ran only once.

## The processor time: a miss

We expected one cost that every test pays again, such as compiles, admission tests or polling. A profile of 30 s of those tests has none:

| share | where |
| --- | --- |
| 24% | the workers' sandboxes and jails |
| 23% | `exec`, with its trials, fittings and comparisons |
| 9% | the node's sandboxes, so admission tests are at most this |
| 19% | the nodes and workers themselves, with all polling |
| 7% | the test processes |

The dearest tests run shell scripts in the jail. Most of their time is in the kernel, in switches between a tracer and its process. One chain of four nights took 70 s of the processor on one core, 94 on two and 116 on three, side by side on a busy host.
So a core for each test might gain a third. We did not try it, since these tests would then never run anything in parallel.

Under the race detector we ran the sandbox's child from an ordinary build (15fbd012). Four tests took 58 s in place of 65, without the 10 s for that build. That was too little for one more moving part.

It showed a hole, though. A test ends its nodes and workers with a kill, and nobody reads their logs. So a race in one of them fails no test of the commands.

## What stands in the way

The product's own timeouts still run on the real clock: 10 s without progress, 30 s for an answer, and a client's wait for a node. Tests of lost workers need them, and a host that stalls for longer can still fail those.
So can a disk: beside other work, one node took 23 s to create its files.
