# `verify --inputs` passes a folder that lacks the executable

Ids: b2-receipts-1
State: open
Found by: an independent check of the promises, on aa810495

## How it showed

The jobs ran `./model`, and the published folder lacked it. `verify --inputs` called that "the folder in which the jobs ran", and exited 0. 88c8937c does the same.

## Cause

`Receipt.Unchecked` never reads `Executables`. `Gaps` makes up for that only if the folder has something under that name.

## Fix

Not built.

## Test

`check/bugs/open/receipts/1-inputs-passes-without-the-executable.sh` is expected to fail.

## Cost

None yet.
