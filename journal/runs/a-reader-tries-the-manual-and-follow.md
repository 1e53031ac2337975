# A reader tries the manual, and workers that follow

An independent check, by a model that had read no code and no journal, used the README, `docs/` and a binary of 9ac44aa7. All ran as real processes on loopback.

## The three tasks

| task | result |
| --- | --- |
| Three nodes with a bucket, on versitygw 1.8 | It worked at the first attempt. Each node said that the bucket is used directly, and the outputs were in it. |
| A bash script with `awk`, over a table whose heading is `Wind (m/s)` | It worked at the first attempt, in 4.9 s. The third member equalled a native run. |
| A worker was killed with SIGKILL in two runs of 17 s, and stayed away. | Both jobs were accepted. `job` said "lost after step 191, and finished by attempt 36". |

The reader's account of why promise 2 holds when a machine leaves:

> The machine may have been the job's only honest one, so it owes a root from the moment that it is given the job, and no other worker can pay that. What it has signed is logged before anybody is drawn.
> If it was honest, that prefix is true, and its hash fixes the state at its end, whoever hands that state over. A trusted worker goes on from there, and so comes to the root that the machine would have given.
> Any other case ends in a trusted replay, or as unresolved. Only an operator can widen "the machine" to all those of one owner.

Nothing stopped the reader. These slowed it, and are mended:

- Getting started only linked to tables, and no page showed a script with one.
- The set-up of a bucket was in `large-jobs.md`, and not in `bucket.md`.
- The runbook did not say where a node that is started by hand keeps its notes. They went into `keys/`.
- The threat model had 5,700 words, and did not say which of them to read.

## `worker --follow`

Two later versions were made from a copy of the tree, by raising the jail's number and listing the one before as a release, as `upgrading.md` says. The reader saw those lines of `format.go`.

| case | result |
| --- | --- |
| two upgrades in turn | The followers became each version under the same process id, and ran a batch. A worker without the flag exited, and said why. |
| a worker that follows another key | It refused, waited, and said why. |
| one byte of the binary changed on the nodes | The same. Nothing stayed on its disk. |
| one byte changed in the worker's directory | It fetched the binary again. |
| an expired signature; the release before the cluster's | Refused. |
| SIGKILL after 2, 27 and 35 MB of 51, and just after the last | The next start installed it, and left no partial file. |
| a cluster that is older than the installed binary, both built with git's stamp | Refused. |
| **the same, both built without it** | **It ran the older binary.** Both are `(devel)`, and versions that are not valid compare as equal. |
| **the secret key given to `--follow`** | Refused, but **the error printed the key.** |
| **`worker status` while a follower waits** | **It said "is stopped",** and did not give the reason for which the release was refused. |

43789dca mended the first two faults. Tried again with builds that have no stamp, the older release was refused, a newer one was followed, and no key was printed.

A follower waits longer after each failure, so it took up to about half a minute to notice a mended release. `release sign` does not notice a binary of another version than its own.
macOS, systemd and a full disk were not tried.

## The changelog's step for a reinstated worker

On 93e004dd, a worker vouched for 5,000 results, was convicted, and was reinstated, which gave up the recalls of 904. After an upgrade to 9ac44aa7, `report` said "Check 904 results first", and printed `twinstep audit one --worker ada/ada`.
That audit ended with no alarm, and `report` then said yes.
