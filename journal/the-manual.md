# The manual is by task, and the rules are apart

## The problem

`docs/` had 37 pages side by side, with 71,445 words. Each fix had added its sentence to the page of its feature. So an operator in an emergency read
"They wait for the bucket, and for workers for no more than half the time since `init`" between two commands. The known issues had 3,917 words, and the README summed them up as "Some commands fail."
The README's first ensemble ran a `./model` that a fresh clone did not have. Its check passed, because the check brought its own.

## The options

| option | words directly in `docs/` | why, or why not |
| --- | --- | --- |
| Move the 13 pages of rules to a subfolder | 40,785 | This was the first step. It left the users' pages as they were. |
| Also move the longest users' pages whole | any number | It meets the count, and helps nobody. Not tried. |
| Delete the rare cases | about 14,000 | They are true, and many are promises that `check/` tests. Whoever meets one needs it. Not tried. |
| **Write the users' pages anew, and keep the rare cases as rules** | **14,123** | Chosen. |

A sentence stayed in the manual if a user would act on it before anything has gone wrong, or must act on it in an emergency. If a command prints the remedy itself, the manual says little.
The other sentences went to a page of `docs/internals` about their mechanism, mostly in their old words. So `exec.md` there has the rare cases of `files.md` and `port-your-model.md`, and `rollback.md` those of `recovery.md`.

## The result

The counts are those of `wc -w`, which counts a table's bars too.

| | before | after |
| --- | --- | --- |
| pages directly in `docs/` | 37 | 23 |
| their words | 71,445 | 14,123 |
| words in `docs/internals` | 0 | 52,048 |
| port your model | 2,888 | 1,271 |
| recovery | 3,346 | 1,174 |
| known issues | 3,917 | 597 |
| performance | 2,926 | 1,320 |
| the changelog | 6,796 | 2,222 |
| the README | 1,195 | 1,070 |

**The total has hardly shrunk.** The gain is that a user reads a fifth of it. The pages of rules lost their repetition and their worst paragraphs, and are still dense.

`examples/first` is a shell script, so the first ensemble needs no compiler. The check of the README's commands now runs that folder, and compares each output with a bare run. A test keeps the manual under 18,000 words.

## How we looked for losses

- A script took the 234 commands in the pages, and looked up each subcommand and flag in `--help`. All were there.
- Another listed each word in backquotes that the old pages had and the new ones lacked. There were 22. Seven were facts that a user needs, such as `--interchangeable=false` and the field `run_time`, and went back in.
  That finds lost names, and not lost sentences.
- `docs/performance.md` dropped the column of rooflines, a few rows that newer ones replace, and the accounts of each run. Its links lead to those.

## What is left

`check/PROMISES.md` is frozen, so its column of sources has the old names of pages. `files.md` is now `ensembles.md` and `internals/exec.md`, `large-jobs.md` is `internals/storage.md` and `internals/workers.md`,
`the-morning-after.md` is `results.md` and `labs.md`, and `sharing.md` is `labs.md` and `internals/scheduling.md`.
