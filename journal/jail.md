# The jail

**Partly replaced.** The instructions that cannot be pinned [are now replaced or refused](approximate-instructions.md), because ordinary Fortran runs them, and a liar on such a model was never convicted.
[The clocks now move](clock.md), and [an unknown call fails the job](system-calls.md).

## The problem

A lab's model had two ways to reach a worker. As WebAssembly it took 4.5 times as long as bare C, and Fortran could not get there. As a
shared library it had no sandbox, so no volunteer or coordinator could safely run it. We wanted native code at native speed, with no root,
that gives the same bits on every machine. A cheat's state runs on the referee, so the code must be taken to be hostile there too.

The study before the code had tried the alternatives: WebAssembly through faster compilers (1.6 to 2.5 times bare C), and gVisor (185 ms to
start, with the clocks and `cpuid` left live). Its prototype of a jail ran at 1.00, but only static executables, and it trusted what they asked.

## The design

The process never makes a system call, so there is no list of allowed calls to get wrong. Its parent makes up every answer (68718d9, e9546ca).

**The address space is fixed before the first instruction.** Each library has its own addresses, and its code is already there, read-only,
when the dynamic linker asks to map it. So `mmap` is only bookkeeping, the seccomp filter can kill on every call, and the 66 MB of libraries
that NetCDF brings on Debian are no part of the state.

**The process is our own binary, emptied.** The prototype let the kernel load the lab's file. Now the kernel never parses it, and twinstep needs no
helper binary and no executable temporary file.

**We left out namespaces and Landlock**, which the prototype had. They limit what system calls can reach, and there are none. They would also have
failed where unprivileged user namespaces are off, as they are in most containers. The jail needs only `ptrace` of its own child, seccomp and
`memfd_create`. A process starts in 0.6 to 0.8 ms, where the prototype took 4.

**The processor is x86-64-v3, not SSE2** as in the prototype. glibc then picks the same `exp` and `pow` as it does outside the jail on any machine
of the last ten years, which is why outputs are equal byte for byte. The price is that older machines run only WebAssembly.

## Pinning `cpuid`: rewriting won over faulting

Most AMD processors cannot fault on `cpuid`, so the instruction has to be found and rewritten in any case. A disassembler is more than that needs. A table
of instruction lengths lays out all of MITgcm's 50 files in 0.3 s, and a test compares it with `objdump`. In those libraries `objdump` shows 118 `cpuid`,
and we rewrite 116. The other two are bytes in OpenSSL's tables of constants, which we recognise by the nonsense around them.

At first the jail also faulted on `cpuid` wherever it could, as a second line. That was wrong twice over. A `cpuid` that rewriting missed would have been pinned on
the referee and not on an honest worker without faulting, who would then be blamed. And it made every stop dearer, because a virtual machine traps the switch:

| one stop, on an AMD EPYC VM | both on one core | free to move |
| --- | --- | --- |
| faulting on `cpuid` and on `rdtsc` | 62 µs | 110 µs |
| on `rdtsc` only, as now (e1db862) | 37 µs | 98 µs |
| on neither | 18 µs | 84 µs |

`rdtsc` still faults, since hostile code must not have a fine clock. (It now [faults only where code could run it](time-stamp-counter.md).) Turning off the `SIGCHLD` that each stop sends made no difference that we could measure.

## Instructions that cannot be pinned

`rcpps`, `fsin`, `rdrand` and a few others differ between machines and cannot be made to fault. MITgcm's libraries hold 12,083 such instructions, of which 11,899 are AVX-512.

- *Never blame on a program that holds one.* That is what we did for libraries that import `exp`, and it convicted nobody. Every program holds one.
- *Rewrite them to fault, always.* A model that calls `expl` once would not run at all.
- *Rewrite them only when the referee is about to blame* (3998b64). The step is taken once more, and if one of them runs, the verdict is drift. Only that step
  loses its blame, and only a conviction pays for it.

We chose the last. Neither real model runs any of them. `program check` uses the same image, so it warns of instructions that run, and not of the thousands that do not.

## Evidence

Three models were run with a fingerprint and a digest of every state: MITgcm (100 states), miniWeather (120) and our Fortran example (73). All were equal on an
Intel Xeon (Emerald Rapids) and an AMD EPYC (Zen 5), as root and as an ordinary user. They were also equal with `cpuid` faulting on and off.

Each decoder was fuzzed for 10 minutes: system calls and saved tables (10.0 million inputs), states (0.8 million, each run in a real jail) and executables
(22 million). The last had first found a panic, on a function of no size outside the code, with which a submitter could have crashed any worker (cf1eb40).

[An independent review](runs/jail-review.md) then found two ways in which the jail changed an honest model's output.

The [threat model](../docs/internals/jail.md) says what is left open.
