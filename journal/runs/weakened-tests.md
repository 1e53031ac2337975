# The tests of faults that had been weakened

The review of 7d183a9 listed the tests of faults that were weakened, removed or excused. An independent tester went down that list.
"Earlier" means that it had been restored by then, which the tester checked by reading. [What the tester changed](changed-tests-restored.md) is listed for another check.

## Restored

| test | what it let pass | now |
| --- | --- | --- |
| promise 2 in the simulator | An honest run stopped counting once it was late. | Earlier: `CheckHeard` has no such exception. |
| the simulator's operator | It rescued stuck nights, and lifted every suspension. | Earlier: [it rescues none](changed-tests-operator.md). Now a drifter's owner must not be suspended either. It still lifts the suspension of an owner that has a real cheat. |
| `TestEveryAttackByVolunteers` | Seed 3 starved an honest volunteer. | All 86 attacks passed with seed 3, on 57bad680. CI plays the fast machines with it. |
| `undeclared-night` | With departures and no operator it was left out. Seed 3 missed the limit. No sabotage had sizes undeclared. | Earlier: `deserted-night`. Now seeds 2, 3 and 4 pass at a tenth of the size, seed 3 with a ratio of 1.146 against 1.15, and CI plays seed 3. On 57bad680, forty attacks passed with no size declared, and CI plays three. See also below. |
| `check/check.py`, `colluded` | Two honest drifters were excused as colluders. | Earlier. The scenarios `drift_*` have two drifters. |
| `check/doctor.py` | No flaws were planted in records with colluders. | Earlier. |
| `check/scenarios.py` | Each invited party got an honest volunteer. | Earlier. |
| `drill chaos` | It forgave a backup that lacked a dropped blob, and any refused drop. | Earlier: the backup. Now a refusal needs a cause that the jobs show. Three runs passed. |
| `lost.txtar` | The trusted worker was drained while the files rotted. | `lost_at_work.txtar` leaves it at work. |
| the model `converge` | No flip made a run endless. | `endless_flip.txtar` has one. A trusted replay ends the job after about 9 s. |
| line-ups of two cheats | CI played 15 of 40. | It plays 40. |
| planted bugs | They got 1,500 seeds, where they had 300. | Earlier: 300, with the nights of frozen disputes. One that no move can reach any more [is gone](changed-tests-ledger.md). |
| `drill disks` | It passed with a node that forgets the edge of the receipt log. | With that bug planted it now fails, at both sizes that CI plays. |
| power cuts while checkpoints are written over | The test was not kept. | `TestPowerCutsWhileCheckpointsAreWrittenOverChangeNoRootAndNoAnswer`. CI plays all 300 runs. |
| `members.txtar` and others | The cases of known-25 were missing. | Earlier: `TestTheRunOutsideChangesOnlyItsOwnFiles`. |

## Restored in part

| test | now | what is left |
| --- | --- | --- |
| the operator in `drill disputes` | After the second wave nobody is withdrawn, and a batch must still end. | Between the waves it withdraws the first owners, since the second wave is set up with no trusted worker. |
| the size of `drill disputes` | `--usual-timeouts` passed once with 6,000 disputes in each wave, in two minutes on an overloaded machine. | CI still plays that with 3,000. The patience and the declared slots, with which the disputes are held, are as they were. |
| what `check/` did not check | Earlier: deadlines, `audit`, `retry`, `--trusted-share`, buckets, full disks, lost majorities, growth and roles have scenarios. | The drills' own checker still assumes that no batch is cancelled. No drill cancels one. |

## Not restored

| test | why |
| --- | --- |
| `drill attack`, "no wrong output without an alarm" | It cannot hold (known-54). |
| the simulator's gangs | They still play none of the six attacks of [the second attack](second-attack.md), so the published odds leave those out. |
| `testbed/mutate` | It was not run on the scheduler, and [only on a sample](changed-tests-evidence3.md#a-sample-of-mutants) for the draw, the roster, late runs and packs. |
| what CI skips | `TestKeptBuilds` on Intel, `drill rehearsal` and the search `four` were not run for this list. |

Nothing was needed for `accepted`, which three scripts use and only to set up; for the auditor; for `TestAnOwnerIsHeldToItsBudgetWhateverItOffers`; or for the figures of speed.

## What failed on the way

Both have sizes undeclared (known-23), and neither is played by CI.

- `neglected-night` fails with `-shrink 10 -seed 4`. After 12 hours the night is still going, and `status` gives no advice. It ends unharmed after 14 hours, with a ratio of 1.97.
  Seeds 2 and 3 pass. The test expects a night at a stand. It was [a bug](../bugs/neglected-1-advice-stops-early.md), and is fixed.
- With no size declared, `lying-colluders` on a tenth of the slots have 48% of the weight. They had 2,746 of 4,000 outputs accepted wrongly. Each got its alarm, and the referee's checks just passed
  their limit of 1%. That is no sabotage, so `TestEverySabotageWithNoSizeDeclared` leaves the colluders out.
