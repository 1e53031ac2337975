# Other orders at the end of a night

**The question.** `changing_fleet` and `late_turn` are 0.06 from their targets, and their last job waits 20 s in a drawn party's queue. Can the order of first runs, checks and draws close that?

**The answer.** No. The best rule gains 0.01 to 0.02, and none is on the main line. The switches are in 607a98c6, where `measure/sweep.sh` plays them.

Each row is one change by itself. These are simulated means from seed 1001 on: 400 seeds for the first two nights, with an error of 0.004, and 128 for the others, with about 0.015.

| | `changing_fleet` | `late_turn` | `few_runs` | `many_lost` | `thin_uplinks` |
| --- | --- | --- | --- | --- | --- |
| the target | 1.4 | 1.5 | 1.5 | 1.45 | 1.4 |
| no change | 1.443 | 1.524 | 1.782 | 1.852 | 1.520 |
| A party starts no new job if its debts and that job would last until the batch should end | 1.443 | 1.517 | 1.782 | 1.850 | 1.526 |
| The same, with a margin of 1.3 | 1.437 | **1.508** | 1.782 | 1.849 | 1.512 |
| and of 1.6 | 1.434 | **1.507** | 1.782 | 1.844 | 1.515 |
| A machine that is slower than the median pays its debts first | 1.439 | 1.526 | 1.802 | 1.842 | 1.502 |
| The margin of 1.3, and all but the quickest machines pay first | **1.433** | **1.508** | 1.773 | 1.842 | 1.499 |
| The last two jobs for each slot start before any check, and not the last one | 1.447 | 1.586 | 1.782 | 1.852 | 1.634 |
| Only the last half | 1.452 | 1.518 | 1.794 | 1.848 | 1.507 |
| A draw is put off while its worst party would end after the batch should | 1.446 | 1.526 | 1.782 | 1.823 | 1.523 |
| Each job is ranked for by itself | 1.444 | 1.519 | 1.777 | 1.828 | 1.539 |
| A ranking counts a party's run half as much again | 1.468 | 1.529 | 1.803 | 1.844 | 1.538 |
| or three tenths less | 1.451 | 1.525 | 1.783 | 1.834 | 1.531 |
| A slow machine needs twice the slack for a first run | 1.442 | 1.524 | 1.774 | 1.851 | 1.519 |
| or for a check | 1.440 | 1.524 | 1.782 | 1.848 | 1.519 |

**A wrong guess.** We took the wait in a drawn party's queue for lost time. But in the four nights that we read, the fleet is over 95% busy until about 55 s in `changing_fleet`, and until 70 s in `late_turn`, so to start that check sooner only delays another.
What is lost is the last 15 s. A short job takes 25 s on the slowest machines, and a draw among half of the weight cannot leave them all out once others have left or may not check.

The rule about debts is a true gain for `late_turn`. It would have changed every night with long runs just before a release, for a third of what is missing, so it waits.
