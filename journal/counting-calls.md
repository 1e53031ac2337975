# Counting calls: a stub won over a breakpoint

This is how `--function` cuts [an unmodified model](unmodified-models.md) into steps. Without that flag, [twinstep chooses the steps](automatic-steps.md).

## The stub

A step is a number of calls of a function that the lab names. The first version counted them with a hardware breakpoint, which changes no code but stops the process at each call
(e9546ca). The second moves the function's first instructions aside, and jumps to a stub that counts and traps only at zero (e1db862).

| a model with 200,000 time steps of 9 µs, on a busy machine, twice | |
| --- | --- |
| outside the jail | 1.88 s, 1.87 s |
| a breakpoint | 15.0 s, 20.1 s |
| the stub | 1.98 s, 1.98 s |

The stub cannot be used on a function that is under five bytes long or loops back into them, and `program add` then says so. Clock calls are turned into stubs in the same way,
because MITgcm reads the clock dozens of times in each time step.

## Several calls to a step, and no tracking of changed pages

Every step hashes all the memory that is not zero: 9 ms for MITgcm's 42 MiB, against 11 ms for one of its time steps. With 50 calls to a step, that is under 2%.

We did not build hashing of only the pages that changed. Soft-dirty bits were not in our test machines' kernel, containers forbid `userfaultfd` by default, and write-protecting pages costs a stop of
20 to 100 µs for each, where hashing one costs under 1 µs. A model that holds gigabytes and changes little of them pays with longer steps. For 4 GiB, a step's commitment took 0.8 s.
