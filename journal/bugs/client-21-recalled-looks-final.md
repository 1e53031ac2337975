# Three ways of fetching showed a recalled output as final

Ids: client-21
State: fixed
Found by: the review of 7d183a9

Later, the line itself got `recalled` and `lost`, since a warning does not reach a script. The promise is now that its outcome and digest never change.

## How it showed

During a recall `results --out` exited 3, but `job --out` exited 0, `results --json` printed the same line as before, and Python's `outputs` gave no warning.

## Cause

Each dropped the `recalled` field of the node's answer. So did Go's `Outputs`.

## Fix

`results --json` warns on standard error. We first put `recalled` in the line, but that broke the promise that a line never changes except by an alarm,
which the acceptance checks hold it to. Python's `Result` has `recalled` and `lost`. Go's `Output` has `Recalled`. Python's `outputs` warns. `SaveOutput`, and so `job --out`, saves the
output and then reports the doubt, with exit 3. It asks the list of results, which also knows of a recall of what the job was built on.

## Test

`TestARecalledOutputIsNeverShownAsFinal`. Without the fix `results --json` said nothing of the recall, and `job --out` `exited 0, not 3`. Python's
`test_a_recalled_output_comes_with_a_warning` printed `UserWarning not triggered`. The reproduction wants the line itself to change, and still reports that. A copy that also reads standard error prints `the recall shows everywhere`.

## Cost

A script that reads only the lines of `results --json` still cannot see a recall. It has `wait` and `results --out` for that.
`job --out` reads the list of results as far as its job.

## Attempt to break it

An independent tester, on 03a9e80, ran both scripts. The original still reports that the line of `results --json` does not change, and the copy passes. The copy is weaker in that one check.
The tester agrees that the line cannot both change and keep its promise, and that the cost above is real. Nothing else was tried.
