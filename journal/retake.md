# A machine that cannot repeat its step says so

## The problem

One flipped bit in a run of 2 GiB had both sides upload the whole state: 4.3 GB, or 15 minutes each on 20 Mbit/s. Yet the faulty machine knows the answer before it sends a byte, since it gets another mark when it takes the step again.

## The options

| option | |
| --- | --- |
| Bisect inside the step. | Not built. A machine that has flipped a bit cannot repeat the states inside it either. |
| Take a missing digest for a confession. | Unsound. An honest worker gives none if the program has hidden a random draw. |
| The worker signs its new fingerprint. It is convicted if that is the other side's mark, and otherwise the state is fetched. | This was the plan. |
| **The worker signs its new fingerprint, and that convicts it by itself.** | Built. |

We dropped the comparison with the other side for three reasons.

- It protects nobody from a hostile program. Its submitter knows both results, so an accomplice can commit to the one that the honest worker will get.
- `verify` could not repeat it. The evidence would prove less than the verdict rested on.
- Without it a retake is exactly a bad proof to the game: one answer that contradicts its own root. A liar can always sign one of those, so it gains nothing new. With it, a liar could sign a retake that
  fits nothing and go free, two sides could retake each other's marks, and the fetching of a state would need a side that has no parts.

What is lost: two machines that flip in the same step no longer end their job as both-wrong. The first is convicted, and the second meets the next run.
The verdict does not say in which function the step fell, since only a run tells that. And it does not bear the other side out, even for that step.

## Why no honest worker signs one

The rules are in `trace/retake.go`. Before, a worker checked the steps before the disputed one, and the referee checked that step. Now the worker's check goes one step further. The argument is the same: a checking translation
that passes shows that every sound machine takes those steps alike.

One thing is new. The referee's run used to protect a worker whose machine is in trouble while it answers, and only then. So neither result may be a failure, and the two runs must agree by their digests.
Step functions have no retakes: they may drift, and may keep state outside their state.

## Two independent attempts to break it

One wrote hostile programs. They hid a random draw in the first stretch, left it outside the state in seven places, and used it 14 steps later. Others generated code, or ran ranks on four cores.
**None of 846 honest answers was a retake.** It noted that a retake rests on the jail's argument from time (`whole/pace.go`), as a wrong step does. It could not try a kernel with a coarse clock.

The other read the game's rules for a gain to a liar, and found none that a bad proof does not give. It objected that a retake skipped the search for hidden state, which is the only comparison of a restored run with one that never stopped. That search is back.

## What it gave

`measure/dispute.py --kind flip --mib 2048 --time-steps 120 --step 3 --honest-mbit 20`, with [both sides signing first](one-state.md): **each side sent under 1 MB**, against 2,165 MB.
The verdict came 99 s after the roots of runs that took 182 s. That is one run, on overloaded cores. Before it, a run with 500 time steps and a flip in step 12 had no verdict when the script's 20 minutes were up.
Its runs had taken 8 minutes on those cores and had no checkpoint, so the answer began at step 0. **The worker's own time is what is left of a flip.**

## Where a flipped machine's time goes

We had guessed that most of its 19 s in `thin_uplinks` was the check. That was wrong. These are seconds for that night's model on a whole core, whose run takes 2.6 s and has no checkpoint:

| the flip is in step, of 128 | coming to it | the check | the search for hidden state | in all | an honest answer |
| --- | --- | --- | --- | --- | --- |
| 33 | 0.7 | 0.04 | 1.3 | 2.0 | 1.3 |
| 63 | 1.3 | 0.6 | 2.6 | 4.5 | 1.3 |

The first two columns were measured together, and are split by the length of a step. The model waits for each cell, so its check is no slower than its run. The simulator had charged four times that, and nothing for the search. It now charges both as measured.

| `thin_uplinks`, simulated, on [checkpoints by size](checkpoints-by-size.md) | median | seeds | |
| --- | --- | --- | --- |
| before the retake, by the old charges | 1.62 | 200 | |
| with it, and the search charged | 1.59 | 200 | |
| the check charged as measured | 1.56 | 100 | This corrects the simulator, and is no gain. |
| the search ends after half of its time, if its first run has not | 0.01 less | 200 | Not built. The error is 0.01. |
| no search | 0.01 less | 200 | It was tried, and put back for safety. |
| a run stands still while its worker answers | 0.03 less | 100 | Not built. It gave 0.10 to 0.15 before the checkpoints. Four other nights moved by 0.02 or less, two of them for the worse. |

An honest answer about an executable now takes its step twice, and not three times: the run that gathers the chunks is also its check of a restored state. That should spare one restore and one step, which is too little to see in this model. We did not time it at 4 GiB.
