# An independent check of hard links and modes across nights

It was made before that change landed, by a tester who had not written it.

| what was tried | result |
| --- | --- |
| 122 members with random removals, moves, hard links, appends and modes of directories, over four nights, as root and as another user, beside native runs | No saved output differed. About 80 failed by name, nearly all for an older night's file that no trial had read. |
| 272,950 random records, each taken in four ways | No panic, no name outside the folder, and the same start twice. |
| a repeat after a hidden file had changed | No member ran again. |
| the tests that the change replaced | Each has one that is as strict. |

Three single cases failed, after a night that had run `ln restart latest`. The change's author mended them, and they were run again: the first now fails by name, and the others give the native size and result.

- With `--keep restart`, a write to `latest` after one to `restart` passed in silence, and `restart` kept the first.
- After an append to `restart`, `stat` gave the old size of `latest`.
- A `chmod` of `restart` that changed nothing failed the job. It had been right before.

After such an append, the count of links is still 1. Sweeps were tried only by the author's tests, and no run was restored midway.
