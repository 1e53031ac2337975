# An attack on the changes after a0b6ae58

A reviewer who wrote none of them read nine commits on cccfda15, and tried some in the simulator and in the tests of restores. It ran no real processes, and no race detector.
It found one passing unfairness between labs, and no break of a promise.

## The find: a first wave on a guess inflates a lab's later charges

Since 4df07f49, a run is charged in advance by its estimate, times the ratio of what the batch's earlier runs took to their estimates.
But a batch's first wave is granted on a guess of seconds. The ratio then reaches 200 to 450 while the later estimates are right, and a run of 15 minutes is charged up to 140 hours until it ends.

On 64 slots, a second lab comes 30 minutes after the first. Both have uneven runs of 15 minutes. These are the jobs that the later lab and the first start in the next 15 minutes.

| | seed 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| without 4df07f49 | 21, 18 | 21, 19 | 25, 22 | 24, 22 |
| on cccfda15 | **46, 0** | 28, 13 | **33, 5** | 29, 13 |
| the ratio is at most 1 | 33, 11 | 28, 13 | 32, 11 | 31, 14 |
| a run that outlasts a guess is left out of the ratio | 39, 12 | 32, 12 | 35, 11 | 33, 13 |

The later lab pays that back: in one night it started one job in 37 minutes. Within about five runs' time the two take equal turns again.
What is left in the last two rows is probably by design, since a later lab starts level with the time used, and the first has runs under way.

It is not mended. The cap fails the case "lengths that are far too low" of `TestLabsShareTheFleetByTheirWeightsAlone`. The last row passes the tests of shares, but the turns still swing, and nothing else was run on it.
`TestAFirstWaveOnAGuessCostsItsLabNoTurns` (ac17505d) shows the find.

## What held

| commit | attack | how | result |
| --- | --- | --- | --- |
| be490d0e | One lab submits a small batch every 15 s, beside another's night. | simulated | No run was late in half an hour. With both labs wanting more, the small batches got about two thirds of the work, perhaps because shares count time and they choose the quick machines. |
| be490d0e | A batch chooses a worker that is suspect, on probation or over its budget. | read | The search leaves those out, and each grant passes the usual tests. |
| be490d0e | Colluders gain, since a worker that was just overtaken ranks later for a draw. | read | That lasts one plan, and changes only the ranking. The ledger's rule for the draw is untouched. |
| ca787b3b | An owner in a crash loop gets many tries at once. | read | A try is used up when the machine joins, and that machine gets one run. |
| aff35e46 | A field is left out of the comparison. | read | Attempts and draws are compared whole, and the rest by reflection. A question is compared by its address, which can only cause a needless update. |
| 84ac22f7, 51e0d29e | A refused batch leaks, or enters in part. | read | Only the program goes out, as the threat model says. It is looked up within the lab, and goes to workers that may stage. The ledger is not involved. |
| 84ac22f7 | The submission's end kills a child that was loaded early, and an honest worker fails its test. | read | A child follows a context only during a call. |
| 994784de | A job is missed at a boundary, or a part that is cut short passes for whole. | read | The parts cover every index, the scan ends before the earlier legs, and an error ends the list. |
| 994784de | An alarm or a recall comes after its part was fetched. | read | The download asks about the batch again at its end. |
| 6b442d18 | An honest run passes 2,048 times its trial's steps, and loses at once all that it had earned. | read | It can then be late, which is no blame. Simulated runs of 1,200 and 12,000 times their trial ended alike with and without the commit. |
| 1b546bf7 | The operator restores twice, and the node that ran on has stored only the first claim. | tested | Its restart is still refused, and the second restore confirms a write. |
