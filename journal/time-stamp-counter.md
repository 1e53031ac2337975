# Keeping the processor's clock from the program, without paying for it

This replaces the last row of the table of stops in [the jail](jail.md), by which `rdtsc` always faults.

## The problem

Code in the jail was up to a fifth slower than outside, evenly over all its loops, and only on busy hosts. [The cause](runs/full-size.md#found-making-rdtsc-fault) is the one `prctl` that makes `rdtsc` fault.
We had known that it makes each stop dearer, and never thought that it could slow code that does not stop. One process switched it on and off every 2 ms, around the ocean model, on four cores of a Zen 5 VM:

| a step without the fault | 1.06 µs | 1.50 µs | 1.74 µs | 2.03 µs |
| --- | --- | --- | --- | --- |
| with it, over that (median of 500 pairs) | 1.00 | 1.07 | 1.25 | 1.08 |

So it costs nothing on a core that is otherwise idle, and up to a quarter on one that seems to be shared with another thread. The fault has two uses. Hostile code gets no fine clock for
side channels. And an `rdtsc` that pinning has missed still gives the same result on every machine.

## The options

| option | |
| --- | --- |
| Drop the fault, and rely on pinning. | Not built. It deletes one line, and gives up both uses: a jump into the middle of an instruction finds an `rdtsc` that pinning cannot see. |
| Drop it for a program that has those bytes nowhere. | Not built. The dynamic linker has them, so does any large library by chance, and a program can write to the translator's memory. |
| Let one process switch the fault and its pages' rights. | Not built. Its seccomp filter would have to allow `prctl` and `mprotect`, and today it kills on every call. |
| **Two processes over the same memory** (75d80ff) | The slow one is as before. The fast one has no fault, and may execute only read-only pages that hold no such instruction at any byte. |

When the fast twin is refused a page, the registers move to the slow one, until its next tick 50 ms later. All of the corpus's pinned roots stayed the same.

## That was not enough

We logged each move in the ten real programs. Seven of them moved again at almost every tick, because they often call something like `calloc` or `fwrite`, and one page in ten of the C library holds `0F 31`. Nearly all of
those are a short jump over 15 bytes and then an `xor`:

| | pages of code | a byte `0F`, then `xor` | in the distance of a call or a jump | in the distance of an operand |
| --- | --- | --- | --- | --- |
| the C library | 341 | 37 | 0 | 0 |
| libstdc++ | 256 | 41 | 0 | 0 |
| Python | 690 | 29 | 3 | 1 |
| GROMACS | 3,370 | 20 | 7 | 4 |

So the loader now gives such an `xor` its other opcode, and leads such a jump through a stub (b21029e). Our first version changed only an `xor` of a register with itself. Python and GROMACS each had a hash function on a busy page, and stayed slow.
Now each of the ten uses the slow twin only while it starts. This step is only for speed: a mistake in it cannot let code read the clock. Nine pinned roots changed, because a state holds the number of
the last approximate instruction, and the new sites shift those numbers.

[The table of real programs](cost-of-real-programs.md#the-result) has the gain. On a worker, the ocean model as a step function went from 1.24 times a bare run (1.17 to 1.32) to 1.10 (1.04 to 1.13) at 83ecea6,
and its jailed process alone from 1.21 to 1.06. Those are medians of five jobs of 3.5 s, each beside a bare run, at a load of about 65 on 32 cores.

## What is worse

- The fast twin is safe only if our list of the instructions that read the counter is complete. Before, the processor kept that list. A new instruction, or a new encoding of an old one, must be added to `mayReadCounter`.
  Our first list lacked the way in which Intel's APX can write `rdtscp`, and an independent attack found that.
- A start makes two processes. Each has its own page tables, and `top` shows the same memory under both.
- A program that often runs a page with the bytes in an operand, or with `mfence`, is as slow as before. So is code on the stack, and all translation.
- We have not measured an Intel processor, on which the fault may cost nothing.
