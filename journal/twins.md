# Twins and drawn spans were built, and gain nothing on the hard nights

## The problem

A job's two runs go in turn, because its checker is drawn only once the first run's hashes are logged. The last job of a hard night is those two runs and a queue between them.
[An oracle](spans.md#what-stands-in-the-way) that starts both at once, and ignores the bound on colluders, gained 0.22 on `few_runs` and at most 0.09 elsewhere.

So we built a design that keeps the bound, in the real game, ledger and scheduler. It was to stay only if it gained 0.1 with stallers in the fleet. **It did not, and it is not in the product.**
The code is in 4e70b66e. There the variable `TWINSTEP_TRIAL` chooses a variant, or plants a hole.

## The design

    first   ────────cut────────root
    twin             ───────────────────root     drawn at the cut, for the sections before it
    span                        ────────         drawn at the root, for the sections after the cut and for the end

- A **cut** is a signed prefix, with the snapshot at its end. Once it is logged, the run's root or last prefix must begin with it.
- A draw has a **range** of sections, whose hashes are logged already. Each section must win more draws than it misses, so a lie is still one gamble.
- The **twin** runs the whole job, so promise 2 has its pair. A **span** takes only its range, as a finish does.
- **A span can only agree.** If it differs, fails or is lost, its worker owes the job a whole run, like any other whose attempt is closed.

The design on paper gave spans disputes of their own, with new signed messages and evidence. The last rule makes those needless, and nobody is judged on steps from a state that may be made up.
Its price is that a lost span costs a whole run or replay, and that a bit which flips in a span is never named. We built no trusted spans.

A twin that starts halfway through the first run ends the job after 1.5 runs, and the job then takes 2.5 runs of work.

## What each variant gains

| variant | `TWINSTEP_TRIAL` | |
| --- | --- | --- |
| twin alone | `twins,spans=0,mostleft=0.6` | The draw at the root is for a whole third run. |
| twin and one span | `twins,mostleft=0.6` | For a job that would end late, in the later part of its first run. |
| twin and many spans | `twins,critical=1.5,wait=0.3,spans=8,abreast` | A span for each further cut. It starts only when the parties that could be drawn are nearly free. |
| idle twin | `free,critical=1.5,backlog=0.1,spans=8,abreast` | An idle party is the twin, with no credit, once little work is waiting. Spans take all sections. |
| relay | `relay,spans=8,abreast` | Spans and no twin, so no extra work. **It has no pair, and so breaks promise 2.** It shows what that promise costs. |

These are simulated mean ratios, with the scheduler of a0b6ae58. The thresholds were chosen on seeds 1 to 60, and these seeds begin at 1001. With no variant, the build gave the same means as a0b6ae58 on the two nights that we compared.

| 80 seeds | `few_runs` | `changing_fleet` | `many_lost` | `thin_uplinks` | `late_turn` |
| --- | --- | --- | --- | --- | --- |
| the target | 1.5 | 1.4 | 1.45 | 1.4 | 1.5 |
| the error of a mean | 0.025 | 0.008 | 0.023 | 0.010 | 0.006 |
| **no twins** | **1.81** | **1.44** | **1.85** | **1.49** | **1.52** |
| twin alone | 1.80 | 1.46 | 1.95 | 1.49 | 1.52 |
| twin and one span | 1.80 | 1.45 | 1.89 | 1.49 | 1.52 |
| twin and many spans | 1.82 | 1.45 | 1.97 | 1.49 | 1.53 |
| idle twin | 1.81 | 1.45 | 1.87 | 1.49 | 1.52 |
| relay | 1.89 | 1.45 | 2.11 | 1.49 | 1.53 |
| twins in a night, with one span; with many | 1.1; 1.9 | 0.2; 2.3 | 3.5; 7.3 | none | 0.1; 0.4 |

`thin_uplinks` has no cuts, because a state takes too long to send. With cuts it took 1.80 to 1.84, against 1.51 on those seeds, even when no twin was drawn.

| with two more machines that stall, 30 seeds | `few_runs` | `changing_fleet` | `many_lost` | `thin_uplinks` | `late_turn` |
| --- | --- | --- | --- | --- | --- |
| the error of a mean | 0.09 | 0.04 | 0.04 | 0.04 | 0.02 |
| no twins | 2.61 | 1.79 | 2.04 | 1.98 | 1.75 |
| twin and one span | 2.44 ([see below](#a-gain-that-is-not-the-twins)) | 1.86 | 2.07 | 1.98 | 1.77 |
| twin and many spans | 2.83 | 1.84 | 2.27 | 1.98 | 1.75 |
| idle twin | 2.50 | 1.85 | 2.05 | 1.98 | 1.77 |
| **with three more that collude,** `excused-and-eager`: no twins | 1.90 | 1.62 | 1.97 | 1.59 | 1.41 |
| twin and many spans | 1.96 | 1.84 | 2.35 | 1.59 | 1.51 |

The limit does not count those machines, so compare these rows only with each other. A fleet that boasts of being idle also makes the leader draw more twins: 5 to 15 in a night.

### Where they do gain

| `few_runs`, changed | seeds | no twins | one span | many spans | idle twin | relay |
| --- | --- | --- | --- | --- | --- | --- |
| no liar, no loss, and true declared lengths | 50 | 1.58 | 1.53 | **1.48** | | 1.47 |
| only six of its jobs, so that the fleet is mostly idle | 60 | 2.61 | 2.61 | **2.27** | 2.30 | 2.57 |

So the mechanism works. It is worth 0.1 on a calm night, and 0.3 for a batch that is smaller than its fleet. With those six jobs, no mishap, true lengths and no wait for the backlog to shrink, the idle twin took 2.27 to 1.66 (seeds 1 to 30).
Such batches would be the reason to come back to it. On machines with several slots, [hints](hints.md) serve them already.

### What we did not measure

- **The lab's night.** The simulator plays its jobs as step functions, which get no cuts. So a twentieth of it took 1.095, 1.081 and 1.117 with twins and without, which says nothing. We had no time left to play it with executables.
- **Real processes, and runs of many minutes.** Real workers have the code to give cuts and take spans, and it was never run. A run here has about four places for a cut, where a real one has dozens.

## Why it gains nothing

1. **When slots are idle, no first run is left.** A batch starts its last jobs before its checks. By the time that less than a tenth of a run waits for each slot, nearly every job has its root. The idle twin was drawn in at most one night of 25.
2. **An earlier twin takes a busy slot,** and its span is extra work, in a night whose limit is the work.
3. **The leader cannot tell which job will be last.** An executable's length shows only at its exit. We saw twins drawn 0.2 s before the root, and others so early that the span had five sixths of the job.
4. **Each draw is one more chance of a party that is busy, lost or lying.** The more spans a variant has, the worse `many_lost` is. That takes back all that the calm night gains, even in the relay, which adds no work.

## A gain that is not the twins'

With stallers, `few_runs` seemed to meet the bar. It kept that gain on 450 new seeds, but the nights that had no twin gained most.

| `few_runs` with two stallers, seeds 2001 to 2200; the error is 0.03 | ratio |
| --- | --- |
| no twins | 2.56 |
| twin and one span | 2.44 |
| **cuts are logged, and no twin is ever drawn** (`twins,left=100`) | **2.43** |
| the same with far fewer cuts (`pieces=1`) | 2.46 |
| cuts are made and reported, and the node drops them | 2.56 |

So 0.13 comes from logging a cut, and none from twins. **We did not find out why.** That entry has the leader look at its job again, and it keeps a lost run's prefix. The first of those would need no new rule, and is worth trying.
No other night shows this gain, and nor does `few_runs` without stallers.

## What attacks gained

No independent attempt was made to break the design, since it was not to be kept.

- **The gamble.** Three colluders with about an eighth of the weight had 49 wrong outputs accepted for 334 lies, over five nights. With twins and many spans they had 29 for 397. The bound is about a quarter.
  These are counted before recalls. A lie after the twin's cut needs an accomplice as the twin and another as the span, and this gang does not choose its step to avoid that.
  Nor did we check that its spans always repeat the lie. So the lower figure is no proof of a better bound.
- **94 of the simulator's attacks,** one seed each, with four machines on `few_runs`, broke no promise. They had 14 wrong outputs for 206 lies, against 12 for 201, and the mean ratio was 2.46 against 2.33, with an error of 0.1. One of them spoils its cuts.
- **Nights of faults.** With cuts and twins wherever possible, 300 nights of executables and 30 sieges had 539 spans, and broke no promise. As many with the idle twin had 561.
  Two faults of the simulated cheats had to be mended first: one did not confess to a false cut, and one ran a span for ever.
- **The exhaustive search** has cuts, twins and spans among its moves, and counts the draws of each section by itself. `-search spans` and `-search debts` pass, with 109,000 positions of three attempts and one cut.
  `-search hostile` did not end in 100 s, and we did not run `twocuts` or `heirs`.

The search found two faults of ours. A first run that was still open when a replay ended its job was never judged by its false cut. And an accepted job kept its cuts for ever.

| planted as `plant-…` | the hole | found by the search |
| --- | --- | --- |
| `end-undrawn` | The sections after the last cut, and the end, need no draw. | yes |
| `draw-ahead` | A range is drawn before its hashes are logged. | yes |
| `unbound` | A root need not begin with its cuts. | yes |
| `close-drops-cuts`, `stays-open` | A liar that has lost its draw never commits, and is not exposed. | yes, both |
| `debt-dies` | A drawn party is released when the first is refuted. | yes, in `debts` only |
| `span-owes-nothing` | A span that is lost or differs is released. | yes |
| `span-meets-all` | A party's span meets its other draws too. | yes |
| `wins-add-up` | Wins on other sections make up for one that has none. | yes |
| `blame` | A span is suspected for a timeout on a false state. | yes |
| `unlisted` | A span's worker is found out, and the result is not recalled. | yes |
| `recall-met` | A draw for a range counts for a recall. | **no** |
| `dated-late` | Doubt dates from the root, and not from the first cut. | **no** |

So nothing tests the last two rules. The other holes of the design on paper concern mechanisms that we left out: an extra draw in place of a recall, disputes between spans, and trusted spans.
Only an executable's cut is taken, so drift plays no part.

A product would also need the spans in receipts and stories, and a new format. It would have to keep a span's party from being drawn for the recall. One test of signatures fails, since a span's end is not signed.

## What stands in the way

| night | simulated, and its target | |
| --- | --- | --- |
| `few_runs` | 1.81; 1.5 | Its mishaps and wrong lengths. Without them it takes 1.58, and only then do twins bring it to the target. |
| `changing_fleet` | 1.44; 1.4 | Not the order of the two runs. Twenty spans a night, with no extra work, change nothing. |
| `many_lost` | 1.85; 1.45 | Lost runs. Every further party in a job is one more that can be lost. |
| `thin_uplinks` | 1.49; 1.4 | The links. Any design that moves states while the run goes on costs more than it could gain. |
| `late_turn` | 1.52; 1.5 | Few of its jobs look late while their first runs go on, so it has almost no twins. Both runs at once gained only 0.01. |

## Wrong guesses

- **That the oracle's 0.22 was there to be had.** It starts the second run with no extra work, and has one draw. A twin pays for its start with a span.
- **That promise 2 was what made spans dear.** The relay does without it, and is no better.
- **That our first sweeps showed the design's limit.** The longest jobs had been given no cuts, because a batch's outlook is far off during its first grants: 209 s, for a batch that took about 50.
  We saw that only when twins gained little on an idle fleet, where they had to. Liars gave no cuts either at first, which hid a cost. The tables above have both mends.
- **That a gain with stallers was the twins'.** One run with cuts and no twins showed that it was not.
