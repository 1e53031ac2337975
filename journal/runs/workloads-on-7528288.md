# The workloads of `accept`, and the review's reproductions, on 7528288

They ran on a machine whose 32 cores had a load of up to 880, so they say nothing of speed. The only later change to the programs is that of [break-last10-2](../bugs/break-last10-2-no-sync-of-a-directory.md).

## The workloads

These ran on six cores with `--no-limits`. Each kept the promises, and had every job accepted.

| workload | seed | jobs | wrong outputs | fault verdicts |
| --- | --- | --- | --- | --- |
| `smoke` | 634583 | 400 | 0 | 18 |
| `drift` | 582299 | 4,400 | 0 | 4 |
| `silent` | 85462 | 1,200 | 0 | 0 |
| `one_party` | 610817 | 2,000 | 0 | 123 |
| `crashes` | 242474 | 15,050 | 0 | 52 |
| `small_batches` | 209514 | 3,415 | 0 | 0 |
| `real_size` | 998971 | 81 | 0 | 2 |
| `volunteers` | 751372 | 250 | 0 | 0 |
| `boinc_short` | 520323 | 300 | 0 | 0 |
| `boinc_shared_fault` | 146592 | 30 | 0 | 14 |

**`night` (seed 760102) was cut off, and so has shown nothing.** After 19 minutes it had 12,551 of 40,000 jobs accepted, and 5,653 recalls open. The workers that were looked at held 2.1 GB each, 39 GB in all, and the disk was full.
Why so much was open was not looked into. `calm` was not run, and `boinc_long` had not ended when this was written.

## The reproductions

Of the 122 scripts of the review of 7d183a9, 111 passed.

| scripts | result |
| --- | --- |
| protocol-6 | It shows, and is a known issue. |
| client-21 | It shows, since [a line of `results --json` never changes](../bugs/client-21-recalled-looks-final.md). The copy that allows that passes. |
| client-16, protocol-5, known-20 | They cannot tell. Their mended copies pass. |
| known-2 | It cannot tell, since its rehearsal at the real address with the real bucket now stops the real node. With `--lost 1` for that node, every output was still in the bucket. |
| known-9, known-21, liveness-2, promises-3, promises-4 | They could not tell under that load. Four passed when run again. liveness-2, which gives a long run 120 s, passed the third time, once the load had fallen. |
