# A batch of a few short jobs chooses its workers

## The problem

In `small_beside`, the worst small batch took 7.1 times its limit on real processes, and 3.5 in the simulator. The target is 4. The five real seeds had 8.6, 9.5, 3.0, 6.6 and 7.1.

## Where the time goes

The real nights that we could play had a host that stole 20 to 40% of the time, so their ratios say little. This is one job with a liar, on four machines and a trusted one, with `--core-share 0.16`. Its limit is 2.9 s.

| seconds from `submit` | |
| --- | --- |
| 0.2 to 4.2 | The liar's run. |
| 4.3 to 8.6 | The check. |
| 8.7 to 12.5 | A trusted replay. Beside it both sides rebuild the disputed state, each on half of its core. |
| 12.1 to 16.4 | **The referee.** Before a node's first conviction for a program, it searches for hidden state for 3 s (`checkOnce`). A witness, which could have stood in, was no quicker. |
| 17.0 | The outputs are saved. That is 5.9 times the limit. |

The simulator did not charge that search. With it, its median rose from 3.54 to 4.25, and a batch that meets the liar takes 11 to 16 s. **So it is still kinder than the real 17 to 26 s,** and we did not find all of the rest.

Batches with no mishap lost time in two ways. A job went to whichever slot was idle, and a batch ends with its slowest run. And a new batch's first run took the machine that had just been drawn for an older one's check, which then waited a whole run.

## The rule

A small batch of up to 16 jobs is placed before any worker asks for work. It weighs idle slots and runs to overtake by when each would end its run, and overtaking counts an eighth of a run more.
The checks of all such batches go before their new jobs. A ranking does not count on a slot that the same plan has given away.

A larger batch, or an urgent one with long runs, still takes the idle slots first. It sees only 64 workers, and would overtake while others were idle.

## Each change

These are simulated, with the search charged. A mean's error is about 0.1.

| | seeds | mean | median | nights over 3.6 |
| --- | --- | --- | --- | --- |
| a0b6ae58 | 80 | 4.16 | 4.25 | 64% |
| it chooses first | 80 | 3.72 | 3.78 | 51% |
| **and checks go first, the ranking knows of this plan, and overtaking counts an eighth** (be490d0e) | 120; 160 new ones | **3.67; 3.81** | **3.07; 3.30** | 43%; 48% |
| and a machine with no accepted result counts half of a run more | the same | 3.64; 3.80 | 3.16; 3.24 | 39%; 42% |

The last row was our guess at keeping the liar away. Nobody has a result when the first small batch comes, and a draw needs half of the weight. Its gain is within the error, and it would favour those who turn late, so it is not built.
**On real processes [the gain does not show](runs/the-hard-nights-against-a0b6ae58.md):** five seeds had a median of 6.7, against 3.9 on a0b6ae58.

## What stands in the way

The nights are of two kinds. With no mishap the figure is about 3. In over a third of them a small job meets the liar, and then has a run, a check and a replay in turn. Those alone are about 4 times the limit.
So the median of five seeds meets the target only if three of them have no mishap. Two things would shorten the others, and are not built:

- Begin the search when a node sees a dispute's first answer. It is idle then, and the job above would have ended 3 s sooner. The search needs a place of its own in the referee's lines.
- Have the long run stand aside for an answer about the run that overtook it. That halves the rebuilding.
