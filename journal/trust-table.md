# One table says what a finding costs

## The problem

Nine functions began recalls, and several undid what another had done. To learn what a drift verdict after an exposure cost, a reader had to follow five of them through four files.
The report had its own copy of whose word counts.

## The options

| option | why, or why not |
| --- | --- |
| Move the functions into a package, behind an interface to the ledger. | That interface would have had about fifteen methods, and the rules would still be spread over them. |
| Have the package return a list of effects. | A search reads and changes jobs as it goes, so the list cannot be made beforehand. |
| **The package names the finding. A table gives its penalty, and the ledger carries that out.** | The table has 14 rows and five columns: the worker's word, its owner, its mark, its results and its party. |

`internal/protocol/trust` reads only records and the roster. `ledger/penalty.go` carries out a row. `recallOf`, in `ledger/backlog.go`, is the only way for a finding to reach a worker's results, and `penaliseParty` a party's.
The report asks the same package whether a worker is discredited.

## The check

We changed the rules first ([drift](drift-marks.md), [suspension](suspension.md)), and then moved the code with `internal/testbed/ledgertest/same-history.sh`.
Its first run found five histories that differed. We guessed at the order of two searches, and were wrong: one worker's record was marked as changed once more often. With that mended, all 1,340 were the same.
So an exposure's search of the latest 256 results is needless wherever all are recalled, and is gone there.

## What it did not gain

The code is no shorter: the move added 143 lines, about as many as the table has. The ledger, the game, trust and the scheduler now have 10,682 lines, where we had meant to stay at 9,700. Upgrades account for about 450 of the difference. The four horizons of a worker's word stay, since each answers another question. An upgrade still searches the lists by itself, for roots that it leaves undecided.
