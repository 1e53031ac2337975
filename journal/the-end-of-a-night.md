# Every output is fetched and synced while the batch runs

## The problem

On 1,000 workers, `submit --out` went on for 5 to 7 s after a batch of 40,000 small outputs had ended, and for 13 s after one of 100,000. That was half of all that the night lost.
The lab's machine was 96% idle until then, since [only outputs of over 32 KiB were fetched early](early-download.md).

A night of 13,333 folders of 200 kB, 50 ms away, also took 7 s, although its outputs were fetched early. Reading the code gave three causes:

- Each look for new outputs listed the whole batch, and the pause after it was 100 times as long. A list takes two round trips or more, so we reckon that the pause was 20 to 40 s.
- What was accepted in that pause was then fetched eight at a time, which is under 100 a second at that distance.
- Every early output was hashed twice more, and none had been synced.

A benchmark with that rate and distance has the old client end 13.6 s after the batch, and the new one 0.8 s. How long the old one takes depends on where in its pause the batch ends.

## The roofline

This must be left for after the last job, if alarms, recalls and digests are to be checked once more. The times are of one core of a busy virtual machine.

| | 40,000 files of 3 kB | 13,000 folders of 200 kB | can it use more cores? |
| --- | --- | --- | --- |
| list the jobs: 1 µs each to scan and 1 to send (estimate) | 0.08 s | 0.03 s | no, but it overlaps the next row |
| read and hash each output: 7.5 µs a file, and about 1 GB/s | 0.4 s | 2.9 s | yes |
| fetch and sync the last fifth of a second, and one last question | 0.05 s | 0.05 s | |
| names, in a new folder: one rename | 0 | 0 | |
| names, in a folder that exists: 35 µs each | 1.4 s | 0.45 s | no: Linux makes one rename between folders at a time |

So eight cores need about 0.15 and 0.45 s for a new folder. For 40,000 outputs in a folder that exists, the renames alone take over a second on this machine.

## The design

One function saves outputs, during the wait and after it. During the wait it saves into a hidden folder. If `--out` is new, that is the folder which will be renamed.

- **The client asks only for the jobs that it has not seen end,** with a bit for each. The node skips those that are still open by a look in its memory, and keeps nothing for the client.
- **The last pass trusts nothing.** It lists the batch again, and reads every output against the digest in that list. So a late alarm, a restore, a kill or a file that was damaged overnight needs no code of its own,
  and an error during the wait can be ignored. The pass is spared only the fetching, the writing, and the syncing of what this process has synced and finds unchanged.
- **The last check is one question while the batch is whole.** Otherwise it is a second list, as it was.
- A wait looks at its batch at least four times a second. It had looked after each hundredth of its time so far, up to a second.

## What each change gained

All on three cores that were shared with other work, at a load of 120 to 300. Each figure is one run.

| change | before | after |
| --- | --- | --- |
| **All of it.** 40,000 outputs, a real node, and 500 workers whose runs sleep, all on those cores: from the batch's end to exit | 8.8 s | **1.2 s** |
| The same with 200 workers that do not sleep, so that the cores are full (357a8738 to 96c75ab0) | 10.2 s | 4.1 s |
| There, four pages are asked for at once, and without a second question after each | 4.1 s | 1.8 s |
| One walk checks an output, opens no empty file, and opens the others so that Go need not set a flag (c96c3a37): processor time for 40,000 | 1.26 s | 0.86 s |
| A list decodes only the fields that it shows (96c75ab0): a node's processor time for a job | 12 µs | about 5 µs |
| 2,000 folders at 50 a second, 50 ms away, from a fake node | 13.6 s | 0.8 s |
| 13,000 folders into a folder that exists, from a fake node | 23.7 s | 2.0 s |

`go test ./client -run XXX -bench EndOfANight -benchtime 1x` gives the last two rows.

On the same cores, a real `exec` ended 0.57 s after 1,500 folders of 200 kB, and 0.83 s after 4,000 of 20 kB. At that rate 13,000 would take over 2 s there. We have not run that many.

With 8,000 jobs on three nodes, three commands waited at once, for two new folders and one that had files. Two were killed and repeated, and then the leader was killed. All ended with exit 0 and the right digests, and left no hidden folder.

## What lost, and what we got wrong

| option | |
| --- | --- |
| Remember the early results, and ask at the end only whether the batch is whole. | Not built. Its cost would not grow with the batch. But a restore during the wait can give a job another result, and nothing as cheap shows that. The list costs less than the hashing beside it. |
| Trust an early output whose size and times are unchanged. | Not built. It would save the hashing, which for 400 GB is minutes. But it would not notice a damaged disk, and every output is promised to be checked. |
| A list of the jobs in the order in which they end. | Not built. It needs one more key in the ledger for each job, on the path that limits the cluster's rate. |
| One `syncfs` in place of a sync for each file. | Not built. It waits for everybody else's writes too. With 64 at once a sync costs 60 to 150 µs, and it is no longer at the end. |
| Name the awaited jobs by a list of numbers (357a8738). | It passed every test with a fake node. A real one refuses a small request with over 128 items in its lists. |
| A mutex around the renames, so that the threads which wait for Linux's lock do not spin. | 3.3 s against 2.2. On busy cores its holder loses its turn. |
| Decode the jobs of a `report` on all cores (the commit "Decode a report's jobs on all cores"). | 0.38 to 0.46 s for 40,000 jobs, against 0.31 to 0.46. It was not tried on idle cores. |

At first, an output whose replay differed during the wait stayed in a new folder, as if the lab had had it before. A reading of the code found that. It is now withheld, and the test of the last pass has the case.

The early fetch made the folder of `results --out` while a slow node kept the check of the history waiting. A test of restores noticed. A folder that was made only for a wait that fails is now removed.

## What stands in the way

- The hashing grows with the bytes. A night of 400 GB reads them all once more, where it used to read them twice.
- A folder that exists needs a rename for each output. To exchange the two folders would be one call, but a shell that stands in the old one, and its owner and rights, would be left behind.
- After the download, `exec` lists the batch twice more, looks at the times of all folders again, and writes its record. Each of those takes under 40 µs a folder.
- `report` still decodes every record in full, which would take 9 s for a million jobs. `results` takes about 5 s of a node's time for a million jobs, and 7 s in the command to print them, to judge by 40,000.
