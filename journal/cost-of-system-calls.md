# Programs that make many system calls

## The problem

SQLite took ten times as long as outside, with 138,000 stops. At 26 µs each, those explain only a third of that. A profile of a worker showed the rest: it went back to the start of the job, and then ran in translation.

A step [must end within a time](automatic-steps.md), or it is taken again. The meters allow 32,768 instructions for a call, which was 2 µs at SQLite's speed. But a stop can add 70 µs to the jailed process's own time, on a busy VM where
its parent is on another core. So a step with 9,000 calls took 0.73 s, where 0.69 s was allowed. A trial that was cut short had also left SQLite's last phase with no meter, and one step there had 21,000 calls.

## The options

| option | |
| --- | --- |
| Count a call as more instructions. | Not built. The count must stay below what any processor could do in the time of the quickest stop, or two machines may end a step in different places. |
| Leave the kernel's time out of the step's. | Not built. Linux only samples that split, and the argument needs a bound. |
| After many calls, end the step at the next meter (never committed). | It does nothing where there is no meter. |
| **After many calls, end the step at a call** (b47074f) | 1,000 calls count as one shortest step. The next instruction must overwrite the flags, as at a meter, and in the C library it does. |

Two pinned roots of automatic steps changed with it. At 83ecea6 SQLite takes 2.1 times as long as outside (2.05 to 2.26 in three jobs), on a worker whose cores were all busy. That also has
[the cheaper stops of the fast twin](time-stamp-counter.md), and we did not separate the two.

## Two smaller causes

- Each stop sent the parent a `SIGCHLD`, which Go caught and threw away. That was about a sixth of the samples in a profile of stops, so the parent now ignores the signal (8abc763). The machine was too noisy to show the gain in time.
- `mremap` always moved a block. An array that `realloc` extends by one element at a time was thus copied for each new page, which a stranger's test found. It now grows in place if it can (83ecea6).

## What remains

A call still stops the process. A loop of `printf` and `fflush` takes 14 µs for each on a worker whose cores are all busy, and 0.9 µs outside, which is **17 times as long**. With idle cores, the process and its parent
run on different ones, and a call took about 60 µs. We did not pin the two together: the confined child would need `sched_setaffinity` on other processes, or the jailed one a call that its filter allows.
To answer `write` inside the process would remove the stop, but makes the buffer a part of the state, and we did not try it.

## A wrong guess

`TestRealPrograms/numpy` once waited two minutes in vain for a verdict. We guessed that a step was taken again just after the lie, which would undo the lie and leave the liar unable to defend its trace. We forced
steps to be taken again at random, and the verdicts still came, in three runs of three. But those runs took 74 to 92 s on two busy cores. So the test may simply have been slow, since NumPy's imports are steps full of calls. We have not shown that.
