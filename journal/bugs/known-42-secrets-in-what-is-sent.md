# A secret could be sent to workers unnoticed

Ids: known-42
State: fixed for large files; the rest is no bug
Found by: the review of 7d183a9, in its reading of the known limits

| what was read | what became of it |
| --- | --- |
| Only the first MiB of a `--file` was searched. | Fixed with [security-7](security-7-hide-through-a-link.md). The whole file is searched. |
| A secret is recognised only by its place and a few formats. | No program can tell a password in a namelist from a parameter. Nothing promises that it can, and every file is listed before it is sent. |
| Workers get checksums of the names in the folder and in `/tmp`. | They let a job fail when it asks for a file that the lab has and did not send. Without them it would go on as if there were none, and give a wrong answer. They show no content. |
| The run outside the jail can read all files, and use the network. | It is the lab's own command on the lab's own machine, and is there to show what that command does unconfined. With its reads confined it would miss the differences that it is meant to find. `--jail-only` leaves it out. |

[The threat model](../../docs/internals/jail.md#a-trial-on-the-labs-machine) states the last three. They were judged by reading.

## Attempt to break it

An independent tester checked the table by reading, and agrees that the last three rows break no promise. The checksums do let a worker
confirm a name that it guesses.
