# A job says what it wants

**The problem.** Six rules said which runs a job lacks, and they had to agree by hand: `Needs`, `runsLacking`, `recallNeeds`, `recallLacks`, `olderLacks` and `hasFreePlace`.
`withDebts`, `takesRuns`, `MayInherit` and `LacksThirdParty` amended them. The leader planned from one, and the ledger allowed grants by three others.
Their answer was a count and three booleans, so the leader and `status` worked out again why a replay was wanted. An empty answer meant "wait", "blocked" or "forgotten", and nothing could tell which.

An earlier study compared BOINC, where one function derives the runs that a work unit lacks.

## What was built

`Game.Wants` returns a list of plain values: the kind of run, who may make it, how pressing it is, why, and since when. A block is an item too, with its reason.

- The ledger makes a grant only if the worker meets a want (`Ledger.Meets`), and holds a draw only for a want that takes one.
- An open job has a want, something under way, or a block. The tests' auditor checks that after each entry, in the simulated nights too.

| choice | other option | why |
| --- | --- | --- |
| What the ledger only allows is a want of the class `Optional`. | A second rule for what may be granted. | That second rule was the trouble. A trusted replay is safe at any time, and so is another party's run while a member is unheard. |
| A job may have two wants of a replay, with different reasons. | Merge them, as `Needs` did. | The merge had lost a fact: `giveUp` called half of the rule again, to learn whether a much-tried job also had an unheard member. |
| An answer is no want. | The study had `Answer` as a kind. | The ledger asks by itself, so an answer is always under way and never to be arranged. |
| A recall's `Remedy` stays a function that the ledger can call. | Only `Wants`. | A blocked recall is closed, and one with a run under way wants nothing. The ledger must still know what would help. `Wants` calls it, so the rule is there once. |
| The leader asks for the wants of the jobs that have changed. | Put them in each entry's changes. | Followers would pay for what only the leader reads. |
| A job that breaks the invariant fails a test. | It stops the node, as other invariants do. | Those guard against a wrong result. This one guards against a delay, and to stop every node would be a longer one. |

## How we know that nothing changed

`Wants` was first written beside the old rules. The commit "Assert after each entry that wants and needs agree" panics if the two differ for any changed job: on the need, on a draw, on giving up, on a recall's remedy,
or on a grant to any worker. All of the ledger's tests and searches, and the simulator's, passed with it at the first try. Then the old rules were deleted.

Then 13,274 histories were recorded before the deletion, from the ledger's tests and from simulated nights, and played after it (`same-history.sh`). The store was the same, byte for byte, after each of their 840,570 entries.

Two differences remain, and no recorded history has either. A leg whose start has been freed now has only its block, where an heir or a replay could have been asked for before.
And a recalled job that also seeks an opponent wants both runs. An independent tester found the second by reading, and no other in 2,700 random games with the assertion on.

**Its cost.** `BenchmarkApply` makes 3.4% more allocations for a calm job than on 810e1c4c, and 4.0% more for a disputed one, with the indexes included. Its times were no worse in three alternating runs on a busy machine:
82 to 107 µs against 103 to 138 for a calm job. That is too noisy to show a gain.

## The counts

This is step 1 of four. It changes who decides, and not yet who writes, so most of the study's counts stand.

| | 810e1c4c | after |
| --- | --- | --- |
| rules that say which runs a job takes | 10, in 4 files of the ledger | 1, in package game |
| fields of `Attempt`, and its booleans | 69, 19 | 70, 19 |
| fields of `Job`, and its booleans | 53, 23 | 52, 22 |
| methods of `tx`, and of `Ledger` | 223, 84 | 224, 92 |
| mechanisms for a run that is lost, late or doubted | 24 | 24. The late root is now [one more case of judging in absence](bugs/b3-trusted-worker-confirms-itself.md), and writes no shared flag. |
| places that write a job, in the ledger and in game | 122, 2 | about the same |

The fields changed only with that fix. `Ledger` has more methods because of [its indexes](stalls-in-the-ledger.md).

## What stands in the way now

[The next step](one-writer.md) made package game a job's only writer.
`Stalled` does not know of a job that has used up its attempts, whose wants the leader ignores.
