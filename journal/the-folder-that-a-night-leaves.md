# An output records the rest of its folder

## The problem

A tester found seven ways in which a later night exited 0 with other numbers than at home. All had one cause: an output was only the plain files
that its job had written. Removals, links, modes, times and the files of older nights were lost.

So we first wrote a property as a test. Seeded random scripts run for four nights, through twinstep and in one native folder, with the lab's edits
between them. Each prints every name, mode and size, and the order of the times. All four seeds failed on the second night or sooner.

## The options

Only the last was built. The others lost by argument.

| option | against it |
| --- | --- |
| The output is the whole folder. | Night 30 sends and stores 30 nights of history. Outputs would hold inputs, which the manual rules out. |
| Packs get links and removals. | Every client that unpacks an output must then guard against links, and `sha256sum` no longer checks a saved folder. |
| `exec` lays all earlier outputs over each other. | It does nothing for `sweep`, cannot remove a file, and ends at 64 inputs. |
| The output has one more plain file, which says the rest. | Some outputs have a hidden file that a native run lacks. |

## The choice

The jail writes the record at a job's exit, and replays it before the next job's first call. The root covers it like any other file.
A job with nothing to record has the same output as before.

An inherited file is in the job's folder, but is no output until it is changed. That of an older night has no contents unless the job is given them,
and a job that needs them fails by name. That is the rule for the lab's own files, so `exec` cures it in the same way.

Only the lab's machine can see the lab's edits. So `exec` joins them with the record, and gives the job the result. The run outside the jail
builds its folder from that by separate code.

## What went wrong on the way

- Of 12 seeds, 5 failed with the first version. A file that the lab had put into a saved folder was removed again or kept an old mode, and the run outside kept the mode of an input that another had replaced. Then 20 of 20 passed.
- We took the gaps between files from the job's clock, and [had to undo that](bugs/b2-lab-15-output-older-than-input.md).
- A record can hide a file that a receipt lists. So `verify` counts every record that a job heeds among its inputs.
- A replay of an earlier release's job left a record, and so differed from its accepted output. A program that such a release has added now leaves and heeds none.
