# Prove a refactoring by replaying recorded entries

**The problem.** `same-history.sh` ran seeded nights on two commits, and compared a digest of the store. That reached 71% of the ledger's statements, and about a tenth of the code for upgrades and for legs that go astray.
The entries came from the scheduler, so any change to that made every history differ. And a difference was only two digests.

## The decision

With `TWINSTEP_RECORDINGS` set, every `ledgertest.Table` and every simulated night writes down its entries, its upgrades, and what its test changed in the store by hand. A recording holds only inputs.
The script records the ledger's tests and eleven kinds of nights on the old commit, and plays them on both ledgers. It compares the keys that each step has changed, which shows that the stores are the same after each.
If one differs, it prints the first record that does, field by field. `--plans` also asks that the nights make the same entries.

| | before | now, on 810e1c4c's ledger |
| --- | --- | --- |
| histories; steps | about 1,300; not counted | 13,263; 833,249 |
| the ledger's statements, reached by the recorded tests | 71% | 94% |
| the same, by the replay alone | | 85%, and 98% of package `game` |
| `older.go`, `astray.go`, `upgrade.go`, `legs.go`, by the recorded tests | 11, 10, 2, 37% | 98, 87, 96, 91% |
| time on three cores | | 4.5 minutes for a new base, and then about 40 s |

The replay makes no query, and nearly all that it misses is queries. Of the code that writes, it misses the first release's conversions, what a restore amends, pins, and the voiding of a call's other tries.
The exhaustive searches are left out. The samples of earlier releases test those conversions.

Its first use found a difference, rightly: the new number of the commitment, in 12,527 of the tests' 12,548 histories.

## What was tried, or weighed

| option | why not |
| --- | --- |
| Add legs, leavers and uneven nights to the old script. | An earlier study got 87% so, with the tests of upgrades. But those tests have no seed, and the scheduler was being rewritten at the same time. |
| Record what the ledger wrote, too. | Some tests change a record in memory, or call `Apply` themselves, so their recordings would not replay even on the same code. Inputs that are played on both sides always can be compared. |
| Record the tests of the API, the blobs and the scheduler, too. | They added 16 statements of 3,128. |

**A mistake.** Finding the changes that a test made by hand compares the whole store before each entry. Four tests with large stores were still running after five minutes. The recorder now stops looking at 2,000 keys.
