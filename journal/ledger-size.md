# Where the lines of the ledger and the scheduler are

**Problem.** At f12b5150 the two had 9,679 lines without their tests, and were to stay within 9,700. With `game` and `trust`, which came out of the ledger, they now have about 14,300.
**The target is missed by 4,600 lines.** We hoped that many were dead or doubled. That guess was wrong.

## What we found

| method | what it found |
| --- | --- |
| Functions of `ledger`, `game` and `trust` that the product's code names only once | None. |
| A search for four or more lines that stand in two places | Imports, lists of constants, and the prefix for "one batch or all", which was written three times. |
| Reading nearly all of `ledger` and `game` | Two ways to find a batch's record, two to list the pending recalls, and a copy of `ReadVouched` in the API. |

To remove those saved 14 lines. All 268 histories that we compared are the same.

## By feature

Each file counts whole, under its main subject. Of these lines, 1,400 are blank and 2,000 are comments.

| feature | ledger, game and trust | scheduler | both |
| --- | --- | --- | --- |
| Draws, deals and who runs what | 387 | 2,506 | 2,893 |
| The game: attempts, disputes, acceptance, failures | 1,903 | 252 | 2,155 |
| Trust, penalties and budgets | 1,035 | 327 | 1,362 |
| Recalls, audits and alarms | 1,135 | 114 | 1,249 |
| Records: entries, batches, programs and drops | 1,198 | 0 | 1,198 |
| Lost runs: debts, heirs and finishes | 568 | 604 | 1,172 |
| What people read: status, history, receipts and accounts | 547 | 516 | 1,063 |
| Deadlines and estimates | 0 | 837 | 837 |
| Upgrades, backups and restores | 698 | 0 | 698 |
| A batch's last jobs: hints, early delivery and hurry | 168 | 334 | 502 |
| Staging and slow links | 66 | 414 | 480 |
| Legs and wide jobs | 271 | 193 | 464 |
| Naming silent liars | 209 | 0 | 209 |

## What the target would cost

| remove | lines | what would be lost |
| --- | --- | --- |
| Finishes, heirs, placement and probation | 570 | Each lost run would be a whole trusted replay again. A fifth of `night` then took 1.5 to 1.6 times the ideal. |
| Upgrades, backups and restores | 700 | A release could not open what an earlier one stored, and a drop could spoil a backup. |
| The reasons in `status` | 520 | Nobody could see why a batch waits. |
| A batch's last jobs | 500 | A small batch would take a run, a check and a delivery, one after the other. |
| Staging and slow links | 480 | Honest workers on slow links would time out. |
| Legs and wide jobs | 460 | Runs of days, and jobs with ranks. |
| Naming silent liars | 210 | A machine that flips a bit and loses its disk would go on working. |
| Recalls, audits and alarms | 1,250 | What an exposed liar had vouched for would stay accepted. |

It takes all eight to reach the target. We keep them all. To move them to other packages would change only the count.
