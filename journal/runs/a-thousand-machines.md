# The night on a thousand machines

The largest real fleet so far was [300 machines](separate-machines.md), with a much older version. This entry was begun before any machine was asked for.

## The questions

One machine of 32 cores cannot answer these.

1. **Do the ratio and the start hold with 1,000 real processors and links?** On 32 cores a fifth of `night` has a ratio of 1.09 to 1.12, against a target of 1.08.
   The drills have had 30,000 workers, but those sleep, and share one loopback. The simulator's processors and links are our own assumptions.
2. **What do real power cuts do to the new writes?** Those are the leader's log and pieces, and the workers' traces, prefixes and checkpoints.
   A killed process keeps what it has not synced, so no test on one machine can show a missing sync.
3. **Does the jail give the same roots on Intel and on AMD?** No Intel processor has ever run it.

The second needs only a few machines, so a rehearsal on about twelve asks it first. The third needs a fleet that happens to have both kinds. Only the first needs the thousand, and they run the night once.

## The plan

The model is the lab's own C build, `examples/build/ocean`, in the jail. The night has cheats, drift, 5% of packets lost, machines that leave for good, about 1% of trusted slots, and a power cut
on the leader and on some workers. Every output is compared with a bare run, and every verdict with what the cheats confess. What was accepted before the cut must be the same after it.
Processors differ, so the ideal comes from each machine's own bare speed and from the time that it was there.
