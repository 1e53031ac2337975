# An independent test of the last fixes to the lab's commands

It ran on 94cc51f5, 311ccb0f, ecb9f614 and 5c16ac23, with a coordinator and workers as separate processes, and mostly beside 50c21cca. Each fix's file says what was tried.

- break-client8-1: a member could no longer update a guessed file behind a link. The fix of guessed-link was undone.
- break-client8-2: a new file in a shared directory runs a repeated `exec` again, if the model resolves its paths. It is recorded as a cost of break-client7-3.
- break-client8-3: of two saved copies of one output, only one was checked, so `exec` could exit 0 with a wrong output. It is fixed.

Not tried: Python's client across a restore, and other cures that leave files in `/tmp`.
