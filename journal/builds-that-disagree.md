# Judging a worker by the build that it ran

A program can have several builds, such as one for the jail and one as WebAssembly. The first rule below let a liar escape, and the last section **replaced** it.
The search for hidden state [has moved](hidden-state.md), and [the jail](approximate-instructions.md) has made the rule for `libm` needless.

## The first rule: each answer names its build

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
is in the [threat model](../docs/internals/disputes.md#programs-that-do-not-repeat-themselves).

## The present rule: a job keeps only the builds that every node can run

**Problem.** Each answer said which build had made it, and a build that the referee could not run meant drift. So a liar named such a build in its last answer.

Binding the build at the grant is not enough, since the liar can claim that platform when it connects. So a job also keeps only the builds that every node can run when it is submitted. The price is
that one coordinator without the jail makes the whole fleet run WebAssembly. The stamp that trace files carried of their build became needless, and is gone.
