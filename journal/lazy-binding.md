# Functions are bound at loading, unless a library needs them bound as at home

## The problem

Every job had `LD_BIND_NOW=1`. NumPy on MKL then fails, in the jail and outside it: `libmkl_core` names functions that only a library loaded later has.
A program that can do without a plugin was worse off. Its `dlopen` failed, and it went another way with no error.

The variable was there for two reasons. To bind a function at its first call, the dynamic linker saves the vector registers on the stack. That overwrites
what old Fortran keeps there, and [we believed](processes.md#what-went-wrong) that it saved the host's registers, which differ between processors.

## The options

We took the corpus's program with a forgotten `SAVE`, and added one first call of `asinh` between two time steps. Its author means it to print 19.9458.

| where it ran | it printed |
| --- | --- |
| natively, with glibc told not to use AVX-512, as on most laptops | 19.9458 |
| natively, with AVX-512 | 23.9052 |
| natively, with `LD_BIND_NOW=1`, as a job has it | 19.9458 |
| in the jail, bound lazily | 24.1034 |

A real processor skips the registers that are not in use, and so spares some of the stack. Our `xsave` must write them all.

| option | |
| --- | --- |
| Always bind lazily. | It is the least code. But a model that is right today would go wrong, as above, and every dynamic program's root would move. |
| Bind at loading, and let missing functions pass. | Not built. MKL does call those functions later, and they must be found then. |
| Have `cpuid` promise a large area, so that the linker writes far below the variables. | Not built. It moves the damage to larger arrays, and overflows small stacks. |
| Bind lazily if the program calls `dlopen`. | Not built. Every Python program would need another pass of its trial. |
| **Let the trial compare the files' tables, and bind lazily only if that could find other functions.** | `home/binding.go`. |

Binding at loading finds the same function if a file that the executable needs defines it, or if only files that the calling library needs do. Otherwise the whole job
is bound as at home. One flag for all of its executables is enough, and the variable, which children inherit, then never has to be taken out.
The trial has another pass only if the linker may have refused a library.

## Our wrong belief, and the real hole

`xsave` was pinned already, and saves only our three parts. `env -i` no longer crashes without the variable. But **`xrstor` was not pinned**, in any program.
It takes an area that claims to have AVX-512's parts on a host that has them, and faults on another. It can load the register of protection keys. And it may touch
the bytes of every part that it is asked for: on our host, an area at the end of its mapping crashed the program. So a hostile program could have had two honest machines differ.

Its stub now masks the request, touches both ends of the area, and faults on any other bit in the header.
That adds a site to the linker, and so renumbers the others. It moved 12 of the corpus's 36 roots. With that one remedy switched off, only the two that read `/proc/self/status` moved.

## Evidence

Two builds of the corpus, in C++ and in Fortran with OpenMP, are also run with lazy binding, and their roots are pinned. [`TestKeptBuilds`](same-everywhere.md#evidence) gave the same roots on
an AMD processor with AVX-512, and on QEMU 7.2's Haswell, which has none, under Debian's Linux 6.1. No real processor without AVX-512 was to be had.

NumPy's SVD on conda-forge's MKL now runs, and its output equals a native run's byte for byte.

## What is left

A lazily bound job with a forgotten `SAVE` can differ from its run at home. The comparison finds that if the first member shows it.
After a binding, the processor takes the upper halves of its registers to be in use until the step ends. Intel documents that as slow for SSE code, and we could not measure it.
