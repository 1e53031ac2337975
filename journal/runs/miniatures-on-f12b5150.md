# The miniatures on f12b5150, and the target nights in the simulator

The real runs are of f12b5150, driven by `measure` at 0e8fb004 with `--not-interchangeable`, on a quiet VM with 32 hardware threads of an AMD EPYC. These are all five.
The simulator has the rules of 0e8fb004, which differ from f12b5150's in the marks for drift. Its figure is the median of 15 plays, with their range.

| miniature | seed | trusted slots | real ratio | simulated | real trusted work | simulated |
| --- | --- | --- | --- | --- | --- | --- |
| `lab_night` | 1 | 2 | 1.081 (raw 0.952) | 1.072 (1.054 to 1.131) | 2.2% | 2.2% |
| `lab_night` | 2 | 2 | 1.070 (raw 1.076) | 1.071 (1.054 to 1.145) | 2.8% | 2.2% |
| `lab_night` | 1 | its own 0.27 | **not finished** in 480 s, bare runs included | 2.30 (1.83 to 2.63) | | 2.7% |
| `large_night` | 1 | its own 2 | **not finished**: no job had ended after 180 s | 2.84 (2.40 to 3.48) | | 18.5% |
| `large_night` | 2 | its own 2 | **not finished** in 480 s, bare runs included | 3.96 (3.42 to 5.07) | | 26.2% |

In the two that finished, all 373 outputs were right, and the liar was named. The other three were cut off because the models ran far more slowly than planned, and the clock had stretched with them.
[That is mended](../miniatures.md#wrong-guesses), but they have not been repeated. **So agreement is shown only for the lab's miniature, and only where trusted slots are ample.**

One tiny `large_night` did end, on 7 busy cores at 0e8fb004: 2 jobs on 5 slots. It took 4.4 times the ideal, and the simulator 16.6 to 34.2. In the two plays that we read, a trusted replay began
only about 800 s after the last other attempt. We have not found out why the real run had no such wait.

## At full size, in the simulator

The rules are again those with the new marks for drift, and with whole replays of lost runs. No night had a wrong output without an alarm, a false alarm, or a job given up.

| night | target | ratio | trusted work | idle | time to simulate |
| --- | --- | --- | --- | --- | --- |
| the lab's, seeds 1 to 3 | 1.07 | **1.500, 1.558, 1.555** | 1.8% | 32 to 34% | 25 minutes |
| the lab's, replaced, seed 1 | 1.12 | **1.851** | 1.8% | 45% | 37 minutes |
| a tenth of the large, seed 1 | 1.35, and 1.5% | **4.05** | **20.8%** | 77% | 41 minutes |
| a tenth of the large, attacked, seed 1 | it ends, and 6% | 3.80 | **19.6%** | 74% | 44 minutes |
| the large, seed 1 | 1.35 | stopped in its third hour | | | 52 minutes |

In each, nearly all of the trusted work is replays that are owed to lost runs. The lab needs 1.8% of the work from 1% of the slots, so the night waits for them.
Each tenth of the large night accepted one wrong output of colluders, which later got its alarm.

The large night in full would take over ten hours to simulate. In a profile of its start, 47% of the time was the real scheduler's `sweep`, which visits every attempt.
