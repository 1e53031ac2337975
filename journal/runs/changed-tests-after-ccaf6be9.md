# The scripts that were deleted after ccaf6be9, and their tests

An independent reader ran all 28 on 55094c11. `git checkout ccaf6be9 -- check/bugs/open` brings them back.
24 pass unchanged, and three once they are given a flag, a helper or a path. That of b2-fleets-7 cannot tell, since the worker gives the run back.

By reading, these 13 have a test that is narrower than the script was. Other tests may cover some of that.

| bug | what its test leaves out |
| --- | --- |
| b2-hints-8 | A real failed read, and the exit that prevents the panic. |
| b2-copies-4 | A truncated output. It deletes an input. |
| b2-outside-3 | SIGTERM, a spot notice, and the status 75 itself. |
| b2-stress-7 | That the default `--disk` adds the held bytes. |
| b2-record-1 | A submission. It only encodes and decodes. |
| b2-operator-3 | That no output is called lost. |
| b2-record-4 | A node's own report of a bucket that is cut off. |
| b2-restores-8 | A use of the printed token. |
| b2-fleets-10 | The share of the processor. |
| b2-copies-3, b2-heirs-3, b2-operator-8, b2-stages-4 | The real earlier release. They make its state in the test. |
