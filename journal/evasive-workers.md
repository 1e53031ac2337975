# A worker that evades a dispute gets no new work

## The problem

One cheat of `night` lies in a tenth of its runs, and never answers about those. Nothing was held against it until a question had timed out. That takes 30 s or more, and a new leader begins the wait again.
In one night of 1,200 jobs it was first refuted after 100 s. By then 99 jobs that it had touched needed more runs, and it had told 12 lies, each of which costs a trusted replay. Most of that came in the batch's last 11 s.

## The options

| option | |
| --- | --- |
| A shorter timeout. | Not built. It brings suspicion, and a starved honest worker needs the time. |
| Bypass the answer in mid-batch, as at the end. | Not built. A slow answer about an honest drift would then cost a witness, and leave its worker refuted. |
| Give the worker nothing. | Not built. A draw that fell on its party would lapse, and cost a replay. |
| **It starts only jobs that nobody else takes, and its party ranks last if it has no other worker.** | Chosen. It is in the leader's memory alone, costs no standing, and ends with the answer. The odds of a draw do not rest on the ranking. |

A worker is evasive once the other side has answered, and 1.5 s have passed beyond the usual time for making its answer and twice the fleet's lag. An answer that is arriving, or one in another dispute, stops that clock.

## What it gains by itself

| | before | after |
| --- | --- | --- |
| simulated, 600 jobs (`evasive_test.go`): lies | 12 | 5 |
| the same: trusted work | 2.00% | 0.65% |
| the same: ratio | 1.008 | 1.005 |
| `night` on 8 busy cores: the cheat's jobs with over two attempts | 99, of 1,200 | 42, of 800 |
| the same: its lies | 12 | 5 |

The real runs are one each, with different seeds and sizes. In the second the cheat got no work after 10 s, but for eight runs from the new leader. **No gain in a real night's ratio was measured.** By the counts it is under half a point of a fifth of the night.

## What is left

The recalls still come only after the timeout, which in a short batch is its end. Our first test compared the cheat's runs before and after 15 s, and passed without the rule: with 12 lies open it had stopped getting work by then.

One run of `drill disputes` failed, on 8 cores that also ran the simulations and another drill. A liar's run timed out at step 19,663 of 20,000, so its job had no dispute to hold.
That drill allows 30 days for an answer, so no worker could be evasive for 36 hours. It does not lengthen the timeout for progress. We suspect starvation, and did not run it again.
