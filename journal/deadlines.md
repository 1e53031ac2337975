# A job that has far exceeded a deadline fails by name

## The problem

`timeout 0.5 ./solver || echo "no convergence"` prints the message at home if the solver needs four seconds. A job printed the solution, and `exec` exited 0.
[Its clock](clock.md) counts a nanosecond for 64 instructions, where models run 2 to 12, and it ignores the first 2^32.

## The options

| option | |
| --- | --- |
| [Leave it](watchdogs.md) | A run can be 5 to 30 times too long, and more if it is short. |
| Run the clock at 16 instructions in a nanosecond | Not built. It is one constant, and would cover every kind of watchdog. But NumPy on 16 cores at home runs ten times that, so a good run would be cut short with no error. |
| Fail as soon as a timer is overdue | Not built. `timeout 5 ./endless` is right today, since its timer does ring in the end. |
| **Fail when an overdue timer is taken back** | Only then is the result not the one at home. A wrong estimate is at least loud. |

## The rule

A timer counts the instructions since it was set, at 16 in a nanosecond or three times the trial's speed, whichever is more. It divides them by the most threads that could have
shared the work at home, and counts all the lab's cores for a BLAS. It leaves sleeps out, since they may overlap with work. Our first design, on paper, added the clock's lag to the clock, and would have refused 4 s of work beside 8 s of sleep under a limit of 10.

An independent check still got a good run refused: `timeout 0.3 sleep 0.15 &` beside a long model. We had charged each timer with the whole lane's work. Now it counts only its own process and those below it.
That showed us two more cases of the kind: work beside a sleeper under the same limit, and a sampler that runs until its own clock says so. Both last longer here only because the clock is slow.
So the count begins again after each step in which one of those processes sleeps, reads the clock, or waits for its turn.

Only a timer that is known to stop something counts: that of `timeout`, or one whose signal has no handler. A program's own handler may only print its progress.

## A run within one step

Work is counted at the ends of steps. A loop that the trial hardly ran has no meter, so on a fast machine it can end within one step, and no count of its instructions is part of a state.
So if a trial sets a deadline, an executable that ran under 2^27 instructions in it gets no meters, and is counted in translation. Members that run it for long take [up to 1.8 times](automatic-steps.md) as long. A longer trial avoids that.

## What is left

A run that is up to 1.3 to 8 times too long still passes. So does one that reads the clock more often than its limit, any under `sleep` and `kill`, Python's `timeout=`, or a handler of `SIGALRM`, and one whose long loop has no meter in an executable that has others.
