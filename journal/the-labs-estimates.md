# A job has the estimates of the lab's processor

## The problem

`rcpps` and `rsqrtps` only estimate, to about 12 bits, and Intel and AMD differ. So the jail [divided instead](approximate-instructions.md), and a third was 0.33333 in a job and 0.33325 at home.
Compilers use them for `-Ofast`, and glibc for its vector `log`. SPEEDY differed from a native run by 1.37 K after four days, and GROMACS had another trajectory. `exec` warned, and exited 0.

We had held that no fix was possible. An independent test showed that an EPYC's results depend only on the exponent and the first 12 bits of the fraction.

## The choice

A trial records those 12,288 results, and the program carries them, compressed. The stub looks each lane up, and adjusts the exponent with integers. So it needs no division, and never touches MXCSR.
Zeros, infinities, NaNs and results that are too small follow the manuals, in a part that the usual lanes jump over.

A table is refused unless each entry is within the manuals' bound. Otherwise a lab could hide an input there, where no reviewer of a receipt looks.
A processor whose results fit no such table gets the division, as do step functions and the builds of earlier releases. So no pinned root has changed.

| option | |
| --- | --- |
| Keep dividing | Every such model differs from its native run. |
| Refuse the instructions | It turns away GROMACS, and any `gfortran -O2` with a `log` in a loop. |
| `vpgatherdd` | Not built. It needs two more registers, and AVX in code that has only SSE. |
| Entries of 32 bits | They did not fit in the 40 KiB that are free among the jail's own pages. |
| **Entries of 16 bits, by `pinsrw`** | Chosen. |

## What it gains and costs

These were taken on a busy machine, with an AMD EPYC.

| | dividing | tables |
| --- | --- | --- |
| `vrsqrtps` on 8 lanes (`BenchmarkApproximation`) | 3.1 ns | 7.7 ns |
| `rcpps` on 4 lanes | 2.8 to 3.8 ns | 5.7 to 8.0 ns |
| a worker's run of GROMACS, 2,500 steps, once each and side by side | 8.0 s | 9.7 s |
| its trajectory, energies and last positions, against a native run | others | **the same, byte for byte** |

So GROMACS, which already missed its target, is a fifth slower still. We chose the right digits.

We guessed that a load was waiting for a wider store, and narrower loads changed nothing. With no look-up at all the stub takes 4.2 ns, so the cost is its number of instructions.

## An independent attempt to break it

All 2^32 operands of `vrcpps` and `vrsqrtps` gave this processor's bits. So did 10 million vectors in six forms, under five values of MXCSR.
MKL and PyTorch have 2,198 such instructions. Their stubs grew from 1.0 to 1.8 MB, and 7 had no room for a jump, where 6 had none before. Nothing broke.

## What stands in the way

- No Intel processor has been recorded. If one's results depended on more bits, it would most likely get the division, since each entry is tried at both ends.
- The x87's functions still differ in their last bit, in about one result of fifty.
