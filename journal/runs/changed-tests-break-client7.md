# Tests that the fix of break-client7-1 changed

| test | change | reason |
| --- | --- | --- |
| the script `added_again` | The repeat that must succeed names its version as `NAME@DIGEST`. **That is less strict.** Every refusal is still required, and one more. | The fix of clients3-7 is undone. |
| `check/bugs/submit-after-repeated-program-add.sh` | It leaves no log, and its control leaves out `program add`. | It now holds the case that `added_again` has lost, and is expected to fail. |

A second reader, who did not write the change, read the diff of `added_again`. The lost line required the rule that was undone, and the script is new since 00d50eb, so no released test is weaker.
