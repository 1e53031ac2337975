# Tests that were changed with the fixes of times-2 and of the lab's variables

| test | change | reason |
| --- | --- | --- |
| the scripts `times_in_doubt` (four cases), `times_own_code` (two) and `replaced_in_order` (one) | `exec` exits 3 and not 1, and the reason is in its results. Each also checks that member 2 has no output. | Member 1 has the same answer with either order, so its trial no longer stops the command. Member 2 fails by name. |
| `times_own_code` | The reason ends in other words. | It no longer speaks of the model's code. |
| `check/bugs/times-2.sh`, `break-client3-3.sh` | Removed. | The bugs are fixed, and the script `times_both_ways` has both cases. |
| `check/bugs/break-jail3-3.sh` | Removed. | The bug is fixed, and the script `session` has its case. |
| `check/bugs/copied-environment.sh`, `break-jail-2.sh` | Each now shows what is left. | Their old cases are fixed, and are in the scripts `other_pythons` and `session`. |
| `testdata/corpus/roots.txt` | The roots of `system`, `system-static` and `battery` were recorded again. | Their states differ: the first two call `fallocate`, and all three ask about `/tmp`, whose mode is now 1777. The comparisons with native runs are unchanged, and pass. |

## Verdict

An independent tester read each change on 707707ae, and accepts them all.

- The seven cases that now exit 3 are as strict: each still requires the reason, and now also that member 2 has no output. The old exit status belonged to a trial that no longer exists.
- The three removed scripts have their cases in `times_both_ways` and `session`, which pass. Of the five kinds of code in break-client3-3, only the library is kept. That is enough, since nothing looks at the code any more.
- `jail-4.sh` and `break-jail-2.sh` show narrower bugs, and their old cases are ordinary tests.
- Only the three named lines of `roots.txt` differ. The tester did not derive the new roots from the reason given.
