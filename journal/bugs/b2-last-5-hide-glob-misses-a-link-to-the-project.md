# `--hide '*.csv'` sends a file behind a link to the folder's parent

Ids: b2-last-5
State: open
Found by: an independent attempt to break the last fixes, on bed5bf76

## How it showed, and its cause

Kind: privacy. Regression against 88c8937c: no, it does the same. The fix of again-1 (b6b75018) opens it again, by reading. Promise: docs/port-your-model.md ("and through its links").
Trigger: the folder is `project/run`, with a link `top` to `project`. The model reads `top/data/patients.csv` if it is there. It is sent to the workers, with exit 0. The list of sent files does name it.
Cause: `reachOfFolder` (internal/sandbox/jail/home/hidden.go) skips a link whose end holds the folder.
Repeats: 4 of 4. With the folder beside the project, the file stays at home.
A fix that nobody has built: hide what is reached through such a link, or refuse, or document the exception.

## Test

`check/bugs/open/last/5-hide-glob-misses-a-link-to-the-project.sh` is expected to fail.
