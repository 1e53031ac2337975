# A volunteer's pause, and what a liar gains by it

## The problem

A volunteer could only kill the worker, which costs timeouts, or send it SIGTERM, which ends it. It had no hours and no cap. A worker with too little disk was listed as active, and was never told.
Each give-back also earned a quarter of a timeout, so an honest pause would have gone on the worker's record.

## Pausing needs no new message

A worker can already say that it wants no work. A pause, the hours and the cap all say that (8563524), and the worker finishes what it has been granted, also what is still queued.
So the cluster does not know of a pause, and no rule can be fooled by a false one. The worker keeps its traces and answers the referee. If it does not, it is [judged in its absence](absence.md), as before.

We did not make the hours a limit on the length of a run, as `--time-limit` is. A machine that lends eight hours would never get a run of nine, and would not know why.
We did not cap the rate of uploads either, because a slow answer earns a timeout. The price is that both limits can be passed by the work in hand.

## Handing back

`worker pause now` stops the runs and gives them back. Only the last of these was built.

| rule | why, or why not |
| --- | --- |
| A give-back is free if the worker says that it is paused. | Every liar would say so. |
| No give-back earns suspicion, since the owner's [budget](budgets.md) is charged anyway. | A machine with a full disk would never be listed as limited, and the operator would not find it. |
| **The first is free, and again after each confirmed result.** | It reads only what the ledger saw. It takes one bit for each worker. |

A liar saves a quarter of a timeout for each result that it has had confirmed, where three timeouts limit a worker. It gains nothing else, and `ledger/testdata/handing-back.txt` plays each case.
A check that is handed back still counts against the root, so colluders must then win two draws. A run that has been committed cannot be handed back.
`controls.txtar` has a real liar pause itself after its commitment, and it is convicted at its step.
In `drill attack` with runs of 4 s, the three attacks that give work back had ratios of 1.04 to 1.05, where the calm batch had 1.05 (one run each).

The worker waits a second between saying that it wants no work and handing back. Otherwise the leader could fill its free slots first, and those runs would be a second give-back.
A leader that is slower than that still can, and the worker then pays the quarter.

## Saying why there is no work

The leader knows best, but its reasons would have to travel back to every node for every worker. So the worker's own node works them out, from the job that each program's admission test was set on.
That covers memory, disk, the processor and admission. It can be wrong for a batch whose jobs differ in size, and it does not know when an owner's budget is the cause.

`worker status` reads a file that the worker rewrites when something changes, and a pause is a file too. A socket would need a short path, and a pause would not outlast a reboot.
