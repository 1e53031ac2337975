# Running other people's programs

Shared libraries have since given way to [the jail](step-functions.md), and [the search for hidden state has moved](referees-share.md).

## The problem

A lab's model is C or Fortran. It can crash, hang, leak and hide state. The referee must run it on states that a cheat
chose, and nothing that it does may harm a node, end another job, or get an honest machine blamed. A step of the small
ocean takes a microsecond, so there is no room for a toll on each one.

All figures are from a 32-core AMD EPYC that was busy with other work (load 35 to 100), so trust the ratios more than the
times. The code is at e73d51d and 879221d, and the benchmarks at 6c99a3a.

## Where the process boundary goes

| option | cost | |
| --- | --- | --- |
| no child; wazero's `WithCloseOnContextDone` | 27 times native, against 3.5 (the earlier study) | and no help for native code |
| a child that takes one step for each request | the cheapest request, for a size, took 100 µs | not built: that is 100 small steps |
| **a child that does a whole run, answer or examination** | 0.22 ms for each, with a module; 9.5 ms with a library | |

The child is this binary again, so the pure packages run in it unchanged, and so do the cheats. The tape stays with the
parent and is written through the pipe: a bug in the program cannot reach other traces, or the key.

A module gets a new instance for each machine, so its child is reused. A library can spoil its heap, so its child serves
one operation; most of the 9.5 ms is this binary's start. That is 4% of a quarter-second run, and nothing to a real one.
Inside a child, each machine gets its own copy of the library's file, because `dlclose` does not promise fresh globals.

State sizes are asked one input at a time (0.1 to 0.2 ms), which tells at once which job crashed the program. A night of
40,000 jobs pays up to 9 s for that at submission. Sending them in groups would be the next thing to try.

| a committed run, 64 x 64, 20,000 steps, child's start included | processor time against bare `cc -O2` | target |
| --- | --- | --- |
| shared library | 1.20 | 1.3 |
| WebAssembly | 4.24 | 4.5 |

Medians of five, timed by turns (`BenchmarkCommittedRun`). Single timings varied by a third, so the margins are within
this machine's noise. A later seven gave 1.11 and 4.18.

## Loading a library without cgo

purego loads libraries with no C compiler. We had hoped that the binary would stay static, but merely importing it makes
a Linux binary need glibc's loader, so it would no longer start on Alpine or in an empty container.

| option | against it |
| --- | --- |
| purego always | no static binary, for the sake of a feature that volunteers never use |
| a small host in C | the tracing loop would have to be written twice, or each step would cross a process |
| a second Go binary | two files to install, whose versions must match |
| **purego wherever the binary is dynamic anyway** | a static binary must say "rebuild with `-tags native`" |

So macOS and any Linux build with cgo enabled have it, `CGO_ENABLED=0` is static, and `-tags native` cross-compiles a
dynamic one. Windows runs modules only. macOS compiles and has not been run.

A library's constructors can do anything, so only an operator may add one. The likelier attack is a cheat's state
against an honest but careless library, on the machine that holds the CA's key. So on Linux the child drops to a short
list of system calls once the library has loaded (6c99a3a). Calls fail rather than kill, because glibc's `malloc` opens
files of its own accord.

## NaNs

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

## Builds that disagree

Admission stops a build with fused multiply-add, but it tests a few hundred steps, and builds can part at the first
denormal. So each answer names its build, under the worker's signature, and a fault must be a fault **by that build**.
If that build clears the worker, or the referee cannot run it, the verdict is `drift`.

The price: where a program has a build that the referee cannot run, a cheat can claim it, and is then refuted and benched
but not convicted. Nothing wrong is accepted. A program that is only a module has no such gap.

Two more roads to false blame turned up while this was written:

- A worker restarted with `--allow-native` would defend a module's trace in the library's name. Tapes now carry a stamp
  of their build.
- A program with hidden state, such as last step's tendency in a `SAVE`, makes an honest step look wrong to a fresh
  machine. Before a fault, the referee now runs `program check` on the job's first four steps, and gives no verdict if
  that fails (6c99a3a). That left hidden state that shows only later, and one library whose `libm` differs between
  machines only after admission.

### Narrowing those two

| option | |
| --- | --- |
| Replay from the start in one process before every fault | It finds a count of calls, but costs up to two runs a verdict, and one liar with 1,024 slots could keep the referee at it for days. Not built. |
| Re-run the disputed stretch in one process | The answer holds only the state before the step, so it would take another round. Not built. |
| **Go forward from that state, with and without a restore; and replay from the start if that takes under 10 s** | State that was hidden before the step is nearly always hidden after it too. |

Three programs with late hidden state (a count of calls, a saved tendency, a sum used every hundredth step) each got an honest
worker blamed before, and none does now. For `libm` no test on the referee's machine can help, so the referee reads the library's
imports, and rules drift if any is inexact. The price is that a cheat on such a build is benched and not convicted. What remains
is in the [threat model](../docs/threat-model.md#programs-that-do-not-repeat-themselves).

## Telling a failed program from a failing machine

| the child | whose failure |
| --- | --- |
| reports a trap or an error, or exits inside a library | the program's |
| spends more than the limit's **processor** time in one call, or outgrows its memory | the program's |
| is killed by a signal, cannot map memory, or lacks a shared library | the machine's |
| is stopped, or starved of processor | nobody's |

The guard lives in the child, so it stops when the child does, and it ends a child whose parent has died. Go cannot
interrupt a module, so a garbage collection that met an endless loop would freeze the guard with everything else. The
child therefore collects only between calls.

The default of 5 s for a step is below the leader's 10 s of patience, so an endless loop is reported as what it is, and
does not earn one worker after another a timeout.

## What a real cluster showed

Three nodes and twelve workers, eight of them misbehaving, ran 300 jobs on a module and a library, beside one job that
loops for ever. All 299 accepted outputs matched the reference C, one job was rightly both-wrong, and only the misbehaving
workers had verdicts.

But nothing ran for the first 12 s. A node set admission tests for one program after another, so the loop held up the
other batch, and then every worker sat the same loop. Now each program's tests are set apart, and a job that fails gives
a test of state 0 alone, which is dropped as soon as there is a better one (ec4ddbc).
