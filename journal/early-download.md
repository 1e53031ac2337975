# Download outputs while the batch runs

Replaced in part: [every output is now fetched and synced early](the-end-of-a-night.md), small ones too.

**The problem.** A night is timed until its last download, and `exec` and `submit --out` began to download only after the last job. The lab's night has 400 GB of outputs.
At 1 Gbit/s that is 53 minutes, or a tenth of the night, in which the whole fleet is idle. No measurement showed it: ours have a few gigabytes, on a fast link, and the simulator does not download.

| option | |
| --- | --- |
| Download faster. | It cannot beat the link. For 40,000 small outputs, a profile had the client four fifths in the kernel, changing the folder. We removed one needless `unlink` for each, which was 11%. |
| Call the usual download again and again. | Not built. It would give an output its name while it may yet get an alarm, and would fetch everything each time. |
| Keep the fetched blobs, and unpack them at the end. | Not built. That copies all 400 GB once more after the last job. |
| **Unpack large outputs into a hidden folder as they are accepted, and rename them at the end** (d6c45df) | Chosen, by argument. |

The last pass is the usual download, with the usual rules. It only finds some outputs on the disk already. So an output that has had an alarm meanwhile never gets its name, and an error in an early fetch needs no handling.

The hidden folder has a new name each time. Its files are not synced, so after a power cut they could not be trusted. A command that is killed therefore starts again from nothing, and leaves a
`.partial-` folder behind. Ctrl-C removes it.

Outputs of up to 32 KiB come with the list of results, and are not fetched early. `results --out` does not wait, so it gains nothing, and nor do the figures of `accept`. We have not timed a download of a night's size.
