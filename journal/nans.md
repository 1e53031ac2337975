# The same NaNs on every processor

This is about a lab's model that is built as WebAssembly. The figures are from a busy 32-core AMD EPYC, at 6c99a3a.

The standard does not fix which NaN an operation gives. x86 makes 0/0 negative and ARM makes it positive, so a model
that blew up on a Raspberry Pi would be blamed by an x86 referee.

- Refusing at `program add` is impossible: any division can make a NaN.
- "No verdict between processors" lets every cheat say that it has the other processor.
- **Rewriting the module** makes the question go away. A scalar NaN's bits show only when it is stored, reinterpreted,
  put in a vector or asked for its sign, so only those instructions pay, and not each addition.

| one step, 64 x 64; C takes 15.5 µs | `-O2` | `-O3` | `-O3 -msimd128` |
| --- | --- | --- | --- |
| not rewritten | 53.6 µs | 49.2 | 40.7 |
| **`x == x ? x : NaN`, with `select`** | 57.8 | 56.7 | 51.6 |
| the same with `>=` | 58.2 | 54.0 | 52.4 |
| a branch that is never taken | 62.2 | 57.5 | 51.2 |

Best of 60 by turns; the losers were a few lines each and were not committed. The guess was that the branch would win,
since it keeps the check off the path of the data. It lost or tied. The same test of every route passes on x86 and, under
emulation, on arm64.

The standard also lets `memory.grow` fail at whim. Here it never fails: past the bound the call ends. Threads and relaxed
SIMD are refused. The depth at which the stack runs out may differ, and that is a failure, never a state.
