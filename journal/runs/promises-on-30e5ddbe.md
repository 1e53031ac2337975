# The promises, checked on 30e5ddbe

`check/everything.py` ran to its end, with the new seed 90310, in 26 minutes on 32 cores. One simulation ran beside it.
Of its 420 scenarios and controls, 364 held, and 52 broke only [what is known](../../check/expected.toml). `mid_run_drift_flipped` could not tell. Three broke something else.

| scenario | what happened |
| --- | --- |
| `jumping_clocks_bucket` | **A node deleted the bucket's only copy of an accepted output.** The lab still downloaded the right bytes, so a node had them. The loss of that disk would have lost them. |
| `commands` | One of three cheats in an executable's job, which ended as both-wrong, got only a range. |
| `undeclared_sizes+control` | A step function's liar got only a range, three times. That is a known issue, which the list lacks for this scenario. |

## The deleted object

The nodes had just started, with clocks two hours ahead of the bucket's. A sweep takes its cutoff first, and allows only for the dates that the bucket has given until then.
An object that was stored after that, and listed before the ledger named it, looked old and abandoned. We found this by reading, and a test then showed it. The logs do not record a deletion.

To take the cutoff later would still miss an object whose write has not returned. So a process now notes each key before it writes, and spares it for the whole lease, by its own steady clock.

The fix came after the whole run. With it, this scenario, `in_a_bucket_one` and `in_a_bucket_three` each held once. The fault is rare, so the test is the better evidence. No independent check has read the fix.
