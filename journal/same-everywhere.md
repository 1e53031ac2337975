# The same states for every step length and every machine

## The problem

Between steps the jail cleared all that the calling convention calls dead: the stack below its pointer, the flags and the x87's stack. Processors leave different things there.
But programs use what is dead. Old Fortran with a forgotten `SAVE` printed 10.06, 11.13 or 13.60, according to `--every`, where it prints 13.60 outside the jail. And state 0 was read from the
host's registers, so an honest worker on a simulated kernel of 2020 was convicted at step 0.

## Keep everything, and stop the differences at their source

We could have cleared the stack at every call of the function. The result would then not depend on the steps, but it would be wrong for every length. So nothing is cleared now (b39c431†), and each
thing that the clearing used to hide is dealt with where it arises.

| what differs between machines | now |
| --- | --- |
| the addresses that `fnstenv` and `xsave` store | A stub clears them. gfortran runs `fnstenv` in every procedure that uses an IEEE module. |
| flags that an instruction leaves undefined | The stub that counts calls sets all six. |
| the x87's condition codes | They are left out of states, and out of what `fnstenv` stores (830981a†). |
| registers that are not in use, which kernels report differently | They get their initial values from us. State 0 reads nothing from the host. |
| the address and the kind of a fault | They are left out of a failure's reason. |

Two ways remain by which an undefined bit can reach memory: `pushf`, which compilers do not use, and `fnstsw`, which glibc does. We cannot mask the second, because the same bits carry the
results of comparisons. We expect processors to leave undefined condition codes unchanged, but have seen only AMD's.

## The golden trace

Such an argument can be wrong, and the cost is an honest owner. So each worker and node runs a program of under 2 KB when it starts, with a restore in the middle, and compares its five states with known
ones (93faca0†). It takes 13 ms. The program is written in assembly and committed as a binary too, so a machine needs no compiler. A test builds it again from its source.

## Evidence

The corpus has 26 builds of 16 small programs in C, C++ and Fortran. CI runs each outside the jail, and inside it at three lengths of step. The files must be equal byte for byte. Eleven builds run approximate
instructions, and their numbers may differ in the last digits: in the maths library, about 3% of them at most do. One seeds itself, and must be reported for it. `roots.txt` pins a digest of all states of each build.

| processor | kernel | golden trace | the corpus's 26 roots |
| --- | --- | --- | --- |
| AMD Zen 4 | 7.3 | the reference | the reference |
| AMD Zen 5, 8 separate VMs | 7.3 | the same | all the same |
| QEMU 7.2, emulating a Haswell | Debian's 6.1 | **refused** | 24 the same |
| QEMU 7.2, emulating all that it can, with five levels of page tables | Debian's 6.12 | **refused** | 24 the same |

**No real Intel processor was tried**, because none was to be had. Kernels before 5.9 were only simulated, in a unit test. QEMU with hardware virtualisation did not boot here.

QEMU never sets the flag for a denormal operand. We compared its states with the reference byte by byte, and that bit is the only difference in the golden trace and in the two builds. So the refusal is right:
an honest worker under this emulator would have been convicted. The comparison also showed that QEMU sets another condition code in what `fnstenv` stores, which is how we came to clear those.

To compare two machines, run these in `internal/sandbox/jail/whole`. The second needs no compiler.

    TWINSTEP_THOROUGH=1 go test -run Corpus -builds DIR
    go test -run 'KeptBuilds|Golden' -builds DIR
