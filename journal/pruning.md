# Remove what is doubled, and keep what users were promised

**Problem.** At 16fb52f, hand-written Go without its tests had 73,258 lines. The goal was 56,100, by removing mechanisms and not by
packing lines or dropping comments. We expected that a tree which had grown so fast would hold thousands of dead or doubled lines. **That guess was wrong,
and the goal is missed.** This work removed 228 lines and added 32.

## How we looked

| method | what it found |
| --- | --- |
| `deadcode`, from the command's `main` | Nothing, but for one helper of the tests. |
| Exported names and schema fields that the product's code mentions only once | Nothing. They are methods that a library calls, and `referee.By`, which the demo uses. |
| A search for six or more lines that stand in two places | Among the 60 largest of 323 pairs: generated code, imports, declarations, and the independent check's own copy of the ocean model. |
| Reading about 25,000 lines: the client, `storage`, `network`, `worker`, the top of `sandbox`, most parts of a node, the drills and the demo | The list below. |

We did not read the jail, the ledger, the scheduler, the simulator or most commands for this, and did not use coverage.

## What went

| what | commit | lines |
| --- | --- | --- |
| The worker's packs of small traces, which were a second kind of pack ([why](one-kind-of-pack.md)) | a39035b | 124 |
| Five ways to replace a small file safely, and three to sync a directory, are now `storage/durable`. The backup's writer that counted bytes went too. | 255029d | 44 |
| A second reading of the process's processor time, and a second choice of the interfaces to listen on | 818a1d7 | 36 |
| `storage/inputfiles`, with its own kind of disk, is part of `storage/spool` | 7ed2335 | 24 |

## What else could go, and its price

Each of these is a feature or a check, so removing it is a decision about the product. The sizes count whole files, and are rounded.

| what | lines | what would be lost |
| --- | --- | --- |
| The testbed, apart from what `--misbehave` and `--drop` need | 10,000 | The demo, every drill, the simulator and the auditor. That is nearly all the evidence for the promises. Moving it into test files would change only the count. |
| Of that, `drill rehearsal` | 400 | The only check on real processes that thousands of long runs resume after an outage. CI does not run it. |
| Of that, `mutate` | 400 | Nothing for users. It [found a real bug](mutations.md), and the newest rules have yet to be mutated. |
| Of that, the demo's own checks, in favour of `testbed/promise` | 50 | The demo could no longer confirm each claim in the scene that makes it. |
| WebAssembly | 900 | Workers on macOS, Windows and ARM could run no program of a lab's. |
| Native step functions | 600 | A step function would run only as WebAssembly, which is slower. |
| The dashboard | 700 | The dashboard. Its log-in for teams alone is 170. |
| Receipts and their log | 1,700 | A reviewer could check nothing offline. |
| Buckets | 300 | Outputs would have to fit on the nodes' disks. |
| Growing a cluster, standing aside on a slow disk, and rebuilding a damaged one | 500 | An operator would have to notice each case, and restore a backup. |
| The `Find` calls beside the `List` calls, in the API | 150 | They are public, and the API may only be added to. |
| The worker's two ways to download: into memory, and into a file | 30 | With a full disk, a worker could no longer read an input in order to answer a question. |

All of these together come to about 15,000 lines, which is still short of the goal. The jail has 11,600 more, and is what runs a lab's own program.
So the tree is large because of what it promises. To reach 56,100 it must promise less.
