# An independent check of /proc, deadlines and large limits on memory

It was short, and was made before those changes reached the main branch. It found one fault.

| tried | result |
| --- | --- |
| `(timeout 0.3 sleep 0.15) & ./burn; wait`, where `burn` computes for 8 s | **Refused** for its time limit, though it is right natively and on 810e1c4c. Each timer was charged with the work of processes that it does not cover. |
| `timeout 60` around short work, and Python's `alarm` | right |
| `xrstor` at the edge of a page, with three masks, and with a header that has the parts of AVX-512 | The first three ran, and the last faulted. |
| `/proc/self/environ` with a withheld variable | Refused by name. Its value showed nowhere. |
| another process's files in `/proc`, an inherited open one, and a thread's name | failed by name, or right |
| liars at steps 41 and 77 of 90, with a limit of 2 GiB | 6 verdicts, each at the exact step, and right outputs |
| a mute liar with that limit | Its disputes were still open after 90 s. That was not compared with a small limit. |
| the tests that had changed | as strict, from reading |

Not tried: lazy binding with real libraries, ranks, restores, the checking translation, hints, legs, and a large state.
