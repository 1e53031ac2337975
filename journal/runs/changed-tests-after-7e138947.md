# Were tests loosened between 7e138947 and fb793558?

An independent reader went through every removed or changed line of the tests, the simulator, `check/` and `.ci`. This was by reading, but for one script that was run.
**Two checks had been lost, and are back. One test of an open bug was removed with no fix.** No limit of a night was changed.

| change | finding |
| --- | --- |
| The step `rules` no longer runs the ledger's tests, since the thorough step does. | **It was looser.** The thorough matrix skipped failing programs at 28 of 33 lengths, which the other run had sampled. 609fc1ef samples them again. |
| The script of later members that see a made-up machine was deleted. | **It was a loss,** since the script passes now. a4fa832e keeps it among those of fixed bugs. |
| `TestKnownBugAGivenFileIsNeverReadOnly` is gone. | **The behaviour is unchanged.** [It is now held to be intended](../wrong-results.md). Its row has left the known issues. |
| Other rows moved from the known issues to the threat model's limits. | They are no fixes either. The same entry has the arguments. |
| `TestTheSameExecBringsBackWhatTheClusterHasLost` loses its blobs only once `exec` has submitted. | It asserts the same. It no longer meets, by chance, a loss while `exec` awaits the answer, and no test was added for that. |
| `TestExecRespectsAPause` | It follows the new behaviour, and is stricter: the command must still wait, exit 3 on a cancel, and submit nothing. |
| The timekeeper's test | Stricter: the same bounds, with one more skew and many phases. |
| A search for a planted bug ends at its first finding. | As strict. A build that fails is fatal, and nothing that a passing search logs matches a finding. Bugs that moved to `game` plant the same mistakes. |
| The matrix of cheats is cut finer. | The same matches, with other random orders. |
| The test of power cuts in an upgrade | It drops only copies from after the conversion has ended. |
| Fetches with a chained list may take a larger piece again. | The two older cases keep their limits. |
| `compare.txtar` and `false_alarms.txtar` use the x87 in place of `rcpps`. | `rcpps` no longer differs, which is now asserted. The first no longer pins the digits that it prints. GROMACS may differ in three fewer files. |
| The tests of five known bugs: dates after 2262, a revoked owner's worker, estimates, moved rows, and a blocked recall. | Tests that must pass have taken their place. |
| The simulator | It charges for more: memory, answers and verdicts. A side's upload is spared only as the product spares it. |
| The rules of D64 and D89 | [The reader changed those](promises-on-fb793558.md#faults-of-the-kit), and another checked them. |

The worst of the ten nights on bad hardware [failed its limit once](../starters-beyond-doubt.md), and passes after a change to the scheduler. Its limit and seeds are unchanged.
That change's author says that the pass is partly chance, so any new order of work may fail it again.
