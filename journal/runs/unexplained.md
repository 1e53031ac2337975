# Failures that were never explained

Each was seen at or before 7d183a9, most of them once. Nobody has looked into them since.

| what happened | where it is recorded |
| --- | --- |
| `TestRealPrograms/numpy` waited two minutes in vain for a verdict. | [the cost of real programs](../cost-of-real-programs.md) |
| `TestScripts/lost` timed out, and its log is gone. | [changed tests](changed-tests.md) |
| `TestAPressingBatchCostsNoWorkerTheAttemptsThatItHasQueued` failed, and then passed. | [first checks](../first-checks.md) |
| `accept real_size` stopped for 180 s. | [delivery](../delivery.md) |
| A night with faults in the jail had not ended after 170 s, and 14 of 104 bare runs of miniWeather differed from the rest. | [earlier figures](earlier-figures.md) |
| Two leaders were deposed while 60,000 disputes drained on 7 cores. | [the first drills](drills.md) |
| A night's last job waited for 4, 6 and 124 s. | [separate machines](separate-machines.md), [full size](full-size.md) |
| A host of workers was killed. | [the rehearsal](rehearsal.md) |
| A run of the independent check on ten VMs lost the confessions for 9 verdicts. | [that check](independent-check.md) |
| `boinc_long` got slower. | [full size](full-size.md) |

## The trusted share in the siege by one party

`drill attack --run-time 4s --coordinators 1 one-party` sometimes passes its limit of 1% of trusted computing, where it usually has 0.4% to 0.8%. On a heavily loaded machine, 50c21cca had 1.32% in one of 29 runs,
and 6d134044 had 1.03% and 1.15% in two of 34. No output was wrong. In 20 of those 34, which all passed, a log showed that none of the new rules about opponents, rests, other names or overruled roots came into play. The cause was not found.

It failed CI once on c2c21d87, with 1.10%. In 20 further runs that build had 0.41% to 0.81%, and f12b5150 had 0.40% to 0.75% in six. In 14 of the 20 we listed the replays that the drill does not count as owed.
They explain the spread: each adds 0.09 points to a base of about 0.46%, so six pass the limit. All ten had one shape: a liar was convicted, the honest root stood, and the referee made the next run.
We have not found out whether the referee stood in for that draw, or replayed for a drawn party that never started. The second is owed, and `owedReplays` would miss it, since it looks only at attempts. The limit is unchanged.
