# The jail's clock

The clocks in the jail stood at zero. FFTW repeats a trial until the clock has moved, so it hung.

It must move, and give the same readings on every machine and for every length of step. We weighed these, and built the last (b39c431†).

- *Count instructions.* The processor's counters are not exact, and most virtual machines lack them.
- *Move it at the end of each step.* The result would depend on where the steps fall.
- *Move it by a fixed tick at each reading and at each counted call, and by the length of each sleep.*

The tick was 0.1 ms at first. With one of 1 µs, a wait of a second would take a million readings, and a model that times itself in milliseconds would divide by zero. With one of 1 ms, a model that times every routine would
reach its limit on wall time far too soon, and stop early in silence. The clock is one word of the program's memory, so a stub reads it with no stop, and it is part of every state.

It does not measure work. A program that doubles a loop until the loop takes long enough will never be satisfied, and fails at the step's limit.

## A tick of 0.1 ms gave wrong answers

An independent trial ran `glpsol --tmlim 3`, which ends in 0.3 s at home. In the jail it read the clock often enough to reach its limit, and a solution that was not the best was accepted.
A loop with `time(0)` in it stopped after 199,990 of 300,000 passes, at its limit of 20 s. At home it takes 5 ms. We had thought of models that time their routines, and not of searches.

A clock that is too slow only makes a job longer, or makes it fail. One that is too fast changes results in silence. So since 72a7c04 the tick is 0.1 ms only for the first 0.2 s, which keeps short programs from dividing by zero.
After that it is 250 ns, the least that changes Python's `time.time()`, and 10 ns for `time` and for counted calls. The rule needs no new state, since it depends on the clock alone. `rdtsc` moves it by 8 µs, because FFTW needs 5.

So the clock is ahead of a real one by at most 0.2 s and a tick for each reading. A loop that reads `clock_gettime` every 25 ns still sees time pass ten times too fast. A program that stops only when its time is up now runs up to 400 times longer than before.
