# A new owner needs a size

## The problem

An owner with no declared size had a weight of 1. Twenty colluders with one slot each, beside seven honest owners with 194 slots in all, had 470 wrong outputs accepted in 1,000 simulated jobs.
[known-23](bugs/known-23-undeclared-sizes.md) has that night, and the rules that were tried without asking for sizes.

## The options

| option | result |
| --- | --- |
| Draw among all owners when no size is known. | A night's ratio went from 1.34 to 5.81, and colluders still won 9 draws in 14. |
| Replay the jobs of owners with no size. | No wrong output, at a ratio of 16.5. |
| Weigh owners by their confirmed work. | [Colluders beat it.](undeclared-sizes.md) |
| Have the command ask for `--slots`. | The Go client and the API would still register such owners, and a failure between its two calls would too. |
| **Have the node refuse a join token for a new owner without slots.** | The size and the token are logged in one entry. |

We had twice turned the refusal down, because it breaks scripts. It changed 66 files of our own, most of them tests. But the default gave wrong results, and the error says what to type.

Our first version also refused `--slots 0`. An owner of trusted machines alone needs exactly that, so it is allowed.

## What stays

An owner that an earlier release stored with no size weighs 1, and has the budget of 32 slots, until the operator declares it. The simulator still plays such fleets. No rule can make the odds follow a size that the operator has declared wrongly.
