# The jail's clock

The clocks in the jail stood at zero. FFTW repeats a trial until the clock has moved, so it hung.

It must move, and give the same readings on every machine and for every length of step. We weighed these, and built the last (b39c431†).

- *Count instructions.* The processor's counters are not exact, and most virtual machines lack them.
- *Move it at the end of each step.* The result would depend on where the steps fall.
- *Move it by a fixed tick at each reading and at each counted call, and by the length of each sleep.*

The tick is 0.1 ms. With one of 1 µs, a wait of a second would take a million readings, and a model that times itself in milliseconds would divide by zero. With one of 1 ms, a model that times every routine would
reach its limit on wall time far too soon, and stop early in silence. The clock is one word of the program's memory, so a stub reads it with no stop, and it is part of every state.

It does not measure work. A program that doubles a loop until the loop takes long enough will never be satisfied, and fails at the step's limit.
