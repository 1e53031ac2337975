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
