# An owner is suspended for a step function's result only on a verdict

## The problem

When an accepted root of a step function is refuted, its traces are usually gone. Nobody can then tell colluders from two honest machines that drifted alike, or that a hostile program framed.
We suspended the owner if its machine had once had a fault that did not look like a flipped bit. So an old, unrelated fault could bar an honest owner
([known-20](bugs/known-20-drifters-suspended.md), [break-labs-2](bugs/break-labs-2-exposed-colluders-go-on.md)). Colluders escaped it for nothing, by feigning a flipped bit or keeping silent.
To limit the harm, a suspension for a native step function held only in one lab, and over a dozen places in the ledger and the scheduler had to know that.

## The rule

Only a verdict for a wrong step in that very attempt suspends, and it does so in every lab. Otherwise the owner is **doubted** until the operator decides
([what that means](../docs/internals/recalls.md#wrong-results)). Suspension in one lab and the count of accidents are gone. An upgrade makes owners that one lab had suspended doubted.

An attack on paper showed that our first draft let doubt run out with the party's 2,500 results. Colluders could have worked it off, and a held result whose inputs were dropped would have been released.
So only the operator ends it now, and it takes the trust from all of the owner's machines.

## What a doubted owner's word is worth

Two doubted owners always need a trusted replay. The question was a doubted owner beside one that has not been exposed. We played the 25 attacks that lie, by a tenth of the weight, in nights of 4,000 jobs with seed 1:

    go test ./internal/testbed/sim -v -full -shrink 10 -run ByATenth

| beside an unexposed owner | wrong outputs with an alarm, and without | the worst ratio | the most trusted work beyond what is owed | attacks over their limits |
| --- | --- | --- | --- | --- |
| suspension as before, with the new drift marks | 91, 6 | 1.039 | 0.36% | 0 |
| Its word counts. | 91, 6 | 1.039 | 0.38% | 0 |
| A trusted replay, while its party is in doubt. | 91, 6 | 1.444 | 8.51% | 4 |
| **A recall by a third party, while its party is in doubt.** | **91, 6** | **1.039** | **0.35%** | **0** |

f12b5150 has the same wrong outputs as the first and the last row, attack by attack.

The attack on paper had asked for the replay. It stopped no more wrong outputs, and gave colluders a lever: once exposed, they work honestly and fill the trusted queue. The recall gained nothing in these nights either.
We chose it because a known colluder can otherwise check its accomplice's lie at the usual odds, and it costs no trusted work. The replay stays for one case that had it before, a machine of a doubted owner that has had a fault.
Such a machine works only if the operator has reinstated it.

**A mistake on the way.** We first had a doubted worker's mark look back like a drift's. Every recalled result of two colluders then needed a trusted replay, where three other parties had been enough. The ledger's transcripts showed it.

## The cost

Colluders in a step function keep their weight until the operator suspends them. Two honest owners that are doubted need a replay for each job that they share, until the operator resumes one.
