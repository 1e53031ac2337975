# Code that a job generates is still refused

## The problem

numba compiles a Python function as the job runs, into memory that it then makes executable. The jail runs only code that it has pinned beforehand, so such a job fails.

## The decision

We did not build it. The failure now says to give `--env NUMBA_DISABLE_JIT=1`. With that, a loop of ten million steps gave the same bytes as numba does natively. It is plain Python, and so suits only small kernels.
The script also needed `--clean-env`, which its trial asked for.

The only figures for generated code are from an earlier spike. The translator checks writable code before each instruction, which cost 37 times native. Treated as fixed, which is unsound, a numba stencil took 1.79 times native in one run.

## The design

**Seal** a page when `mprotect` makes it executable and not writable. The sealed pages are part of a state. The host never lets them run: only the translator's copies do, and the copies are dropped when a page is unsealed.
Each instruction is pinned as it is copied, so a jump into the middle of one hides nothing.

Reading the code, we found that this needs all of the following. A mistake in any of the first five lets a submitter have an honest worker convicted.

| where | what must change |
| --- | --- |
| copies that outlive their code | `munmap`, `mremap`, a fixed `mmap`, `madvise`, `brk`, shared mappings, a restore and the reuse of a spare process can all change a read-only page. A worker with an old copy would differ from a referee with a new one. |
| the ends of steps | `MayReadFlags` and `MayReadX87Codes` look only at the image's code, and answer no elsewhere. They must read the process's sealed pages. |
| meters | Generated code has none. A process must begin to count instructions in the middle of a step, at the same place whether or not it was translated already. |
| pinning | Stubs, and the sites of instructions that fault, belong to an image, which processes share. The checking translation trusts a stub by its address. |
| system calls and traps | A copy jumps to the program's own instruction for those, which here may not run. |
| runs with no translator | The experiments of the comparison, and builds that name a function, have no room for one. |

We could not build those, fuzz them and have them attacked in the time that was left. A refusal costs a lab one command, and a wrong conviction costs the trust in all verdicts.
