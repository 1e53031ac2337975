# No file is sent on a guess

## The problem

Only the first member has a trial. If it read `wind_1.nc`, `exec` sent member 2 `wind_2.nc`. But a model in which all members read
`grid_1` then sent `grid_2` to strangers, though nobody had named or read it. Four guards had grown around that guess: a search of the
program's files for the name, the paths that all arguments share, a trial of the last member, and rules for links. A script still got
`grid_2` out, with a last member that reads nothing. Another showed that a guessed link arrived as a plain file.

## The rule

A job is sent what a trial has read, and what the lab has named. A likeness of names can only stop the command (14f9c561,
`cmd/twinstep/internal/ensemble/own.go`). The message has both flags that could be meant, and either makes the command a single one again.

So a wrong likeness costs one refusal, and a missed one costs time: the job fails by name, and is run at home.

## Options

| option | result |
| --- | --- |
| A fifth guard | Each guard had been passed by the next script. Not tried. |
| No refusal, and cure each job | Safe. But every member with its own file would first fail, and then run to its end at home. |
| Refuse whenever a member has its own file | The plan. It would have refused `./model 'in_{1..9}.nc'`, where the lab has typed every path. |
| Refuse, unless a whole argument names the file or its directory | Chosen. Of the existing tests, it first failed one with `./model 'in{1..2}'`, which is why a directory counts. A bare number names nothing. |

## What building it added

- The pasted pattern must go in step with the members. `wind_{001..100}.nc` beside `{1..100}` made 10,000 jobs, so leading zeros no
  longer tell two patterns apart.
- `--file` cannot reach outside the folder, or name a file that only some members have. So `--include` takes patterns too.
- A wrong guess of mine: that any like name outside the folder is worth a refusal. `../env1/pyvenv.cfg` stopped an ensemble whose first
  member is 1. A file beside installed software is now passed over.
- If the first member finds `../opt_1` missing, the others' like paths are recorded too, but only where they are missing as well. That
  sends no file, and saves a cure.
- A named link that leads out of the folder now stays a link. A job that writes through it fails, since that write would be lost.
  With `--file` it gets a copy that it may change.
- Patterns in `--env` and `--input` had been taken as text, so a job array ran one job. A job's spec now has variables of its own. One
  program for each member was the other way, and would upload the model once for each.

The guess and its guards took 160 lines. What replaces them takes 215, so this change made the code safer and not shorter.

An independent attack on the plan asked whether a member that only looks at an unsent file is told that it is missing, when the
likeness is not seen. It is not: the tree has a checksum of each name that stayed at home, and the job fails by name.
