# `sweep --arg '{n}'` gave every job the text `{n}`

Ids: b2-lab-11
State: fixed
Found by: an independent test of a lab's week with `exec`, on 88c8937c

## How it showed

The jobs were accepted, with exit 0.

## Cause

`sweep` looked for names in its flags only if it had a table.

## Fix

It refuses any of its names or patterns, and any range, in `--arg`, `--file`, `--take` and `--as-file`. Other braces pass.

## Test

`sweep_flags.txtar` in `cmd/twinstep` failed first.

## Cost

None.

## Attempt to break it

An independent tester: The original script passes. A mistyped column in `--arg`, which 88c8937c refused, now goes to every job as text (b2-inputs-5).
