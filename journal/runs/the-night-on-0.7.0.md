# The night on 1,000 workers, on release 0.7.0

**The questions.** [The last nights](the-night-with-an-early-program.md) were played with an early fetch of the program, which has been taken out. They did not rule out another loss against a0b6ae58.
What do `calm` (target 1.20) and `brief` (1.25) take on the release's code, and is it slower than a0b6ae58 on the same hosts?
32 cores cannot say: they play the night at a thirtieth of its rate, and have no links for the program to fill.

The plan is one cluster, and in this order as far as its time goes: `calm`, `calm` on a0b6ae58, `brief`, `calm`.
