# What a job asked: when a repeat keeps its outputs, and what a reviewer's folder proves

## The problem

Three things described one job: the program's tree with the job's mounts, the memo of `exec`, and the receipt. The last two each
rebuilt part of the first, and guessed what mattered in the rest.

- The memo counted a new name in `/tmp` only if it had five letters and stood in the model's files, and the time of a directory outside
  the folder only if the first member had asked. Both gave stale outputs with exit 0. Any new name in the folder reran the night.
- `verify` worked out a job's name for a reviewer's file from where the executable lay. Three scripts got a wrong output past it, by
  moving a published file out of the model's sight. Each earlier patch refused some honest lab, and one was undone for that.

All these have one cause. A job can depend on the *absence* of a file, and only the job knows that it asked.

## The rule

The jail notes three kinds of question in the job's state: a name that was missing (also if the job then made it), a directory that it
listed, and the time of a directory or link. At the exit it leaves that report among the job's scratch files, and the last state holds
its digest. The worker sends it with the output, and the referee checks it. The code is `internal/protocol/asked` (d0235bfe).

- **A repeat** (b1a9abea) reruns all members for any change to what they were given. It excuses only a new name or a new time that
  no report has. Reports are read before any output is saved, since a run in place replaces its inputs.
- **`verify --inputs DIR`** compares each job's files with the folder's by name, contents and executable bit. Then it looks up each
  question of each job among the folder's names. The reviewer states every name, and nothing is worked out from a file's place.

A report is 30-bit checksums, at most 128 of each kind. More of a kind means "all of that kind", and no report means "everything". So
an error can only cost a rerun, or ask the reviewer for `--allow`.

## Options

| option | result |
| --- | --- |
| Rerun for any change | Sound, and needs no jail. But `/tmp` and the directories above the folder change every few seconds on a shared machine, so no interrupted night could carry on. Not built. |
| Fail a job that asks for a time which the trial did not | Sound for times, but not for names that a job makes up. Not built. |
| The report in the last state itself | A receipt would prove it. But that state has a length of one byte, and a fixed place in outlines and trace files, which stored evidence has too. Not built. |
| 16-bit checksums, which fit in the 100 bytes left there | By calculation, 1,000 jobs with 10 names of their own would match 45% of unrelated names. Not built. |
| The report beside the output, with its digest in the last state | Chosen. In a receipt it rests on the cluster's signature, as the listings of inputs do. |
| Rerun only the members that asked | Members would have had different folders, and an honest folder would fail `--inputs`. Left for when members can be added. |

A report takes 4 bytes and 4 more for each question, and at most 1,540. The time that it costs was not measured.

The plan was one type for a manifest in both places. What they share is the report, and the names of `Tree.NameOf`. The memo needs
times and whole paths, which a receipt must not have, so each keeps its own list of files.

## What each change gained by itself

- Reports: `TestARepeatedExecRunsAgainOnlyForWhatSomeJobHasAskedAbout` has eight cases, each with a change that must count and one that must not.
- Stated names, with no report: the three scripts that moved a file exit 2, also for old receipts.
- Executable bits: in receipts, and in the digest by which a repeated `submit` knows a directory.
- `program add` keeps its last version if the trial found the same. Two earlier attempts at that kept stale outputs, because they chose
  which facts to compare. This one hashes the whole tree, and takes out only the date, the other names in `/tmp`, and the times of the
  folder and those above it. It became possible only when [clocks](clocks-run-forward.md) stopped following the trial.
- `sweep --after` puts last night's output beneath `--file`. The cost: a model that rewrites `restart` in place, and is given a directory
  that holds the first one, now needs `--take restart`. Without it the job reads none of last night's files, which `report` says.

## An independent attack on the plan

| point | answer |
| --- | --- |
| To create a file is to ask whether it is there. | The report is made where paths are resolved, for every call. |
| A dishonest lab overflows the report. | Then each file of the reviewer's that the job lacked counts. That is tested with 200 decoys. |
| A later batch of the same `exec` reads a name that the first was not given. | That is allowed only if no finished member asked for it. Refusing always, as at first, would have stuck for good, since the repeat excuses that name. |
| A member that has not ended has no report. | Its report is read when it ends, before anything is saved. |
| A new variable strands a night. | `--clean-env` is no part of the command's digest, and a half-saved run finishes without it. |
| The receipt leaks names. | It gains only checksums and the session. A checksum confirms a name that a reader has guessed. |

## An independent try of the result

It held in 33 repeats and against 20 dishonest folders. But `--inputs` refused every honest Python script beside a README, since
Python lists its folder, and the only way on was to waive that whole listing. A receipt now has a checksum of each listed name. So
`verify` names the very files that a listing lacked, and passes one that lacked none.

A check of the changed tests found that one script now passed for another reason. With *all* published files moved to `pub/`, where the
reviewer also had them, `--file pub/table` passed, and the old guess had refused that. So a job that looked in vain for an end of such a path now counts too.

The first try also found that a repeat on a machine with other cores reran the night, once jobs got the lab's session. To keep the old cores in
silence would be wrong for a lab that has changed them on purpose, and nearly every numerical library asks for them, so a report would
not help. So the command stops and names the change, and `--keep-session` carries on.

## Folders of earlier releases

At first all their members ran again, since nothing showed that the old outputs were right. That costs a night for each upgrade. The memo
of f12b5150 has the same facts as today's, so it is now taken up (`ensemble/earlier.go`), with a report that stands for every name in the
folder and every time. What those facts cannot show is the effect of the made-up session. So the first member runs once more, in the jail
and outside, and its old output must match but for the clock and chance. As for any run, one member stands for all.

Two things are taken on trust, as that release took them: new names in `/tmp`, and a run in place that has already replaced some inputs.

The memo of 7d183a9 has only sizes and times, and forgets its batches. I first took that to mean that its members must run again. But the
cluster has the rest (`ensemble/first.go`). The job that made an output is found by that output's digest, and its program has the contents
and the names that it was told of. Only what `--file` gave is still judged by size and time. With no token there is no cluster to ask, so those members run again.

## What is left

- The time of a file is in no receipt, and that of the folder itself is no input to a repeat.
- A file that a job only empties can be replaced by a directory, and the repeat keeps the output.
- A lost directory still needs a copy with the same times. A fix must keep 8 bytes for each name of each directory in the ledger, or a
  second blob that every reader of a mount must know. It costs a new batch and no data, so it was left.
