# Huge pages for the jail

## The problem

A jailed process's memory is a file that it shares with its parent, which reads it in place for fingerprints and system calls. Linux gives shared memory
no huge pages by default. An independent check found a stencil over 100 MB to be 9 to 13% faster with them. On a machine that gives them to every
ordinary process, the jail would lose that much against a bare run.

## The options

| option | |
| --- | --- |
| private memory, with `MADV_HUGEPAGE` | Not built. The parent could no longer map it, so every fingerprint would copy the whole state, and every system call its buffers. |
| `MFD_HUGETLB`, or the kernel's `shmem_enabled` | Not built. Both need the machine's owner to act as root. |
| **`MADV_COLLAPSE` on the parent's mapping** (dec2813†) | It needs Linux 6.1 and no privilege, and an owner can still forbid it. Elsewhere nothing changes. |

The parent asks after 0.4 s of processor time, and again whenever that time has doubled. It asks only for ranges that are in use throughout,
so the process takes no more memory. No state changes, and the golden trace and the corpus kept their digests.

## How it was measured

The machine had a load of 30 to 260, and the same run varied by a third. Five alternating pairs gave ratios from 0.76 to 1.29, which says nothing.
So the variants ran **at the same time on one core**, each in a session of its own, and we compared the processor time of all their processes. Repeats
then agreed within 3 points. (With the bare run in our own session, the scheduler favoured the jail, which has its own, and the runs did not overlap.)
Runs that share a core also share its cache, so an idle machine may differ.

## Results

Processor time over that of the ordinary executable, as medians of three. On this machine an ordinary process gets no huge pages unless it asks, so
one column has its `malloc` ask. "Now" also has [fewer checkpoints and digests](checkpoints.md). A step is 50 time steps, or 10 and 25 for miniWeather.

| | bare, with huge pages | before (fd3286e†) | huge pages alone | all but huge pages | **now** |
| --- | --- | --- | --- | --- | --- |
| the stencil, 68 s | 0.86 | 1.01 | | | **0.84** |
| the stencil, 22 s | 0.87 | 0.96 | 0.96 | | **0.86** |
| the same, on other cores and a few minutes later | 0.97 | | | 0.97 | **0.96** |
| MITgcm's gyre, 21 s | | 0.91 | | | **0.87** |
| miniWeather, 44 s | | 1.01 | | | **1.00** |
| miniWeather, 9 s | | 1.13 | | | **1.09** |

So a long run in the jail is no slower than a bare one, even if that has huge pages. The short miniWeather pays for what does not grow with the run: 9,500
system calls for its output, and the loading of its libraries, which a worker does once for each slot.

## What we got wrong

**Huge pages gave the jail only 1 or 2 points here**, in both rows that isolate them, though they gave the bare stencil 3 to 14. The jail's small pages were already about as
fast as the bare run's huge ones. We checked that the kernel does map them (92 of the process's 97 MiB), and did not find the reason. Nearly all of the gain
in the table comes from the checkpoints and the digests. Huge pages stay because they were never slower, and take 60 lines. Nor did we find out why MITgcm is faster in the jail.
