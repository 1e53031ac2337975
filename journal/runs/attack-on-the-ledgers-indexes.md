# An attack on the ledger's indexes

A reviewer who wrote none of them read 6af857b0, bed73601, a2a38e35 and 01cb7332. It asked whether an index can go stale, so that a job waits for ever or two nodes differ after a restart.
It found one stale recall, and no way for nodes to differ.

## The find: a blocked recall that no review reaches

1. Two exposed colluders have vouched for a result that is true. Its recall needs three other parties, or a replay.
2. The only other party runs it. No party is left, so it wants a replay. Three replays fail, and the recall is blocked.
3. The job closes, which releases its runs. A released run bars no party, so the remedy is now another run. But closing is no `news`, and the recall stays blocked.

| then a machine of that party is drained or quarantined, and another joins | the recall |
| --- | --- |
| on 810e1c4c | opens at the first change |
| since 6af857b0 | stays blocked, and `CheckShortcuts` fails |

The cause is older than the indexes, but every change to a worker used to bring a review. The output is withheld, and an audit ends the recall.
In this case another run by that party would add no voice. It would if the first had not counted, as when it was not drawn or its machine was marked.
`TestKnownBugARecallThatEveryPartyHasRunStaysBlocked` shows it. We did not mend it. Three lines that open the recall at once pass that test (7f7012f6), and were taken out again: they would have the party run it until its attempts are used up.
It would be better if a run that counts for the recall barred its party even when released. [That was done later](../bugs/b3-reader-1-recall-stayed-blocked.md).

## What held

| attack | why it fails |
| --- | --- |
| A worker's hold, trust, removal or owner changes, and the census is not told. | Only package `roster` writes those, and each write ends in `Changed` for every worker that it reaches. |
| A token is revoked, and the census is not told. | `revoke` reviews its workers, and those of an invitation's volunteers. `EndTokens` reviews none, but only lapses the tokens with which a worker can enrol. |
| A restarted node reviews at other moments. | `Load` counts the census from the same records, and what the recalls rest on is stored. Each search of a map only asks whether there is any. |
| A party's list of draws misses a job. | Draws are added in two places and cleared in one, and each tells the index. So do opening and closing. |
| Two trusted workers leave in one entry, each counting on the other. | They are counted one at a time, so the second is news. |
| The last third party goes while no recall rests on stand-ins. | Then few parties are left, which brings a review, and that notes the stand-ins. |
| An input is lost while a recall is blocked for another reason. | The review that would open it notes the input. |
| bed73601 misses an owner or a party. | It lists exactly the records that are stored. |
| 01cb7332 opens and blocks a recall for ever. | The runs that it calls off stay so, and the remedy is asked again only after that. |
| a2a38e35 changes a rule. | It only moves a summary to the tests, unchanged. |

`CheckShortcuts` runs after each random entry, and on small ledgers. The simulator's nights do not call it.
