# Approximate instructions

This replaces the rule in [the jail](jail.md), by which a step that ran such an instruction could convict nobody.
A program with a trial now has [the lab's own estimates](the-labs-estimates.md) in place of the division.

## The problem

The manuals give `rcpps` and `rsqrtps` only a bound on their error, and Intel and AMD use different tables. We took them to be rare. But plain `gfortran -O2`
hands a `log` in a loop to glibc's vector library, which starts from `rcpps`. In an independent check, a liar on such a model got 20 verdicts of drift and no fault,
and honest owners with a simulated other processor were suspended. The x87's `fyl2x`, `f2xm1` and others, behind every function of `long double`, have the same trouble.

Now each is replaced by a stub that gives one result everywhere (b39c431†). On a real cluster, the same liar was convicted at its exact step in all 8 of its disputes.

## Getting to the stub

A jump takes five bytes, and `rcpps` has three or four.

- *Fault, and let the parent do the work.* A stop takes 20 to 100 µs, and the vector `log` takes 7 ns.
- *Move the next instruction into the stub too.* If anything jumps to that instruction, the program is broken in silence, and jumps through a table cannot be seen. We did not build it.
- *Let the jump overlap the next instruction, unchanged.* Its bytes become the high bytes of the distance, and the stub is put wherever that leads. The idea is known as
  instruction punning. It suits the jail, which owns the whole address space. We chose it.

An executable that is not position-independent lies near address zero, so a negative distance leads nowhere. Prefixes give up to three more tries. If all fail, the instruction faults
and the parent sends it to its stub, which is slow and gives the same result. In a static Fortran program that happened to none of 8 `rcpps` and `rsqrtps`. In a static C program it
happened to 8 of the 19 x87 functions, which have only two bytes.

## `rcpps`: masking won over clamping, narrowly

The stub divides. But a division raises exceptions that `rcpps` does not: glibc passes it lanes of zeros, and gfortran then reports a division by zero, or traps on it.

| seconds of processor time for 205 million `log`s, with loading | Zen 4, busy: SSE | Zen 4, busy: AVX2 | Zen 5: SSE, static |
| --- | --- | --- | --- |
| outside the jail | 0.91 | 0.44 | 0.52 |
| divide, and let the exceptions through (wrong; never committed) | 1.52 | 0.95 | 0.70 |
| **mask them in MXCSR, divide, restore it** (b39c431†) | 1.68 | 1.14 | 1.20 |
| clamp the operand with integer instructions, and patch the special lanes (7525192†, removed in f89b8cf†) | 2.53 | 1.26 | 1.02 |

Each figure is the best of 3 runs, or of 24 on Zen 5, and they are noisy: an earlier round on Zen 4 gave 0.68, 2.07 and 2.20 for the first, third and fourth rows. We had expected
`ldmxcsr` to be far the slower, and it was not. Neither wins on both processors. Masking has 7 instructions for about 30, ignores the program's rounding mode, and leaves no flag behind, so we kept it.
A loop of nothing but `log` takes two to three times as long as outside. Intel was not measured, and may favour clamping.
GROMACS later showed that `ldmxcsr` can be slow after all, so the stub now [masks only for unusual operands](cost-of-real-programs.md).

## The x87's functions: code in the process won over the parent

First the stub stopped the process, and the parent computed the result with `math/big` (b39c431†). That seemed enough for a rare type. But clang with libstdc++ calls `logl` twice for every
random number that it draws. So now a small generator writes the series as x87 code, in pairs of numbers (335c993†).

| a loop of `logl` and `expl` | for each call |
| --- | --- |
| outside the jail | 0.04 µs |
| computed by the parent | 88 µs |
| **computed in the process** | 0.7 µs |

Of 2,048 results, 46 differed from a Zen 4's, each by one unit in the last place. Zeros, infinities and NaNs go to the real instruction, since the manuals define those results.

## What cannot be replaced

`rdrand` has no right answer, and AVX-512, SHA and the other extensions after x86-64-v3 are missing on many machines. These now fault on every machine, so the failure is the program's own
and is agreed like any other. With that, the referee's second, strict run of a wrong step could go, and so could the faulting on `cpuid`.

## Telling code from tables

Until now a wrong guess about data among the code mattered only for `cpuid`. Now the first byte of anything that looks like AVX-512 is overwritten, and that byte is the letter `b`.
So we take the bounds of functions from `.eh_frame`, and guess only between them. We listed every guess in 881 of Debian's libraries, and read the doubtful ones.

Our first rule, to leave alone anything near bytes that are no instruction, made two mistakes. It missed three real `cpuid` in GnuTLS, which follow a string. And it rewrote a mask in
one of OpenSSL's tables, which happens to decode. The rule now knows that padding ends a table and that a return ends code, and gets both right. It still takes 14 instructions of extensions
in Nettle for data. The jail's `cpuid` offers none of those extensions. A wrong guess remains possible, and `program check` compares with a run outside the jail partly for that reason.
