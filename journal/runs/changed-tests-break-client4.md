# Tests that changed with the fix of break-client4-1

| test | change | reason |
| --- | --- | --- |
| the script `guessed_siblings` | Its model skips a leading `--in=` in its argument. The old cases have none, and want what they did. | A new case needs it. |

An independent tester read this on dbe9849. It is as strict: no old command or check has changed, and the model opens the same path for each of them.

A second independent tester agrees, from the differences up to af9115a4. No old argument begins with `--in=`, and the new files lie where no old case looks. The script `retry` only gains a batch.
