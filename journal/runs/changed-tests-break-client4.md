# Tests that changed with the fix of break-client4-1

| test | change | reason |
| --- | --- | --- |
| the script `guessed_siblings` | Its model skips a leading `--in=` in its argument. The old cases have none, and want what they did. | A new case needs it. |

Nobody else has checked this yet.
