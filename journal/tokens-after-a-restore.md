# Which tokens survive a restore

## The problem

A backup has tokens that were revoked after it. Lists outside the ledger say which. They were merged in three places, each with its own idea of when a list
is enough and of whom it may let in. Independent tests found four ways to a dead token that works: [known-34](bugs/b2-known-34-restore-revives-a-revoked-token.md),
[operator-5](bugs/b2-operator-5-second-restore-revives-an-operator.md), [operator-6](bugs/b2-operator-6-printed-token-opens-everything.md) and
[operator-11](bugs/b2-operator-11-second-restore-of-a-first-backup.md).

## The rule

A token survives only if no list ends it, and the lists that were read must have every revocation.

- A revocation is confirmed once a majority of the machines have listed it, and the bucket. So a restore needs a majority of the machines, or the bucket. Otherwise every token ends.
- Lists are joined by one function, in which order and repetition do not matter. Ends add up. Operators come only from the highest epoch.
- One function applies a list, for a restore and for `--lost`. It makes a new operator only if none that lasts would be left.

A start with `--lost` follows the same rule, if most machines have neither a disk nor notes. A restore changes the ledger before any node runs on it, but here
several nodes run at once. Each logs a random name for the occasion, and all derive the new operator's secret from the first of those and the CA's key.
So the tokens end once, and those nodes all have the same new token.

## The options

These were weighed on paper, and only the last was built.

| option | what goes wrong |
| --- | --- |
| Always end every token. | Every restore needs new tokens for all labs, even on the same machines. |
| Refuse a revocation while any node is down. | A thief keeps a token for as long as a machine is broken. |
| Need every machine's list. | One dead machine of five ends every token. |
| Lists only end tokens, and add no operator. | The simplest. But an operator who has replaced their token would be locked out until they found the printed one. |
| **A majority lists it, and a majority is read.** | A restore on one survivor of three ends every token. [We had once refused that cost.](restore-says-what-it-is.md) |

## Test

`survive_test.go` plays 60 random stories of 80 steps, on 1, 3 and 5 machines, with and without a bucket: tokens, revocations, backups, outages, lost machines and restores.

## Wrong guesses

- We thought that reading a majority was enough. But followers wrote their lists only once a second, so a confirmed revocation could be on one machine.
- For the same reason, only one machine's notes reached a backup that had just ended. `backup` now waits for a majority too.
