# Metrics, logs, retries and the Python client

Every figure here was taken on a busy 32-core machine, at a load average of 60 to 130. Options with no figure were rejected on
paper.

## Metrics are read from the ledger

| option | |
| --- | --- |
| Counters that `Apply` raises | Work on the hot path. A restart counts its replayed entries twice, and a snapshot skips some. |
| **Add up the ledger's records at each scrape** | Chosen (9a8adfe). The totals are the same on every node, and survive everything. |

The one exception is a histogram of writes to the log, which costs two clock readings for a whole group of commands. With
3,000 workers at 3,600 jobs a second, and a real Prometheus asking **every second**, scrapes took 0.07 s of the leader's 26.9 s
of processor time in a 15 s profile. A scrape has 87 series, whatever the fleet. The price is that it reads every batch's
record, which has not been measured with years of batches.

Scripts start the binary five times a second, so I expected to write the text format by hand rather than link Prometheus's
client. But Pebble links it already. The median processor time of 200 alternated runs of `twinstep version` was 14.67 ms before
metrics, `sweep`, `retry` and `profile`, and 14.70 ms after. `GODEBUG=inittrace=1` put the new libraries at 0.03 ms, and showed a
cost that I had not thought of: 0.28 ms to compile `sweep`'s three regular expressions. They are now compiled on use.

A node that was killed may not know a recent token until it has caught up, so its scrape fails instead of saying "not ready".
One alert covers both.

## The log is written by looking, too

Logging from `Apply` would let a blocked standard error stop the ledger, and a restart would tell old news again. So each node
looks at a snapshot once a second. It misses what happened while it was down, which is why the log is not the record. Logging
only on the leader would lose a second at each failover, just when one wants it. In a storm of 523 fault verdicts, a node wrote
50 lines, and one that counted the other 473.

## Retry is a call, not a script

A client could list the results and submit the rest. But it would need a request for each job's input, and would name the
program, which may stand for a newer version by then. The node copies the jobs' specifications instead (b7b3631). It refuses
a running batch, because the set of jobs must not change between two tries of the same call.

## Python's `ssl` cannot check a pin

A token holds the digest of the CA's key. Python has no callback during a handshake, and shows the chain only from 3.13 on.

| option | |
| --- | --- |
| Take the chain from a private attribute | It works on today's versions only. |
| Check the ECDSA signature in Python | Our own cryptography, for no gain. |
| Put the whole CA in the token | Tokens five times as long, for everyone. |
| **Fetch `/ca.pem` unchecked, compare its key with the pin, and then dial again with it as the only root** | Chosen (712cc13). One more handshake for each node. |

Two traps. OpenSSL trusts every certificate in what it is given, so an impostor could append its own to the real CA. And the
same CA certifies workers. The tests play five impostors, and one real node to show that they would notice the secret.

The first upload asked with `HEAD` and then sent the blob. A test with a reader's token spent a minute on "EOF occurred in
violation of protocol": the node had refused and hung up while Python was still writing. It now asks with an empty `PUT`,
which hears the refusal and gets resumption as well.

## What was run

The runbook was followed from a release built in a clean clone: set-up, join, evidence, audit, backup, restart and restore.
The linux/arm64 build, under qemu-user, vouched for jobs together with an amd64 one. The macOS and Windows builds were only
compiled. The machine had no systemd running, so the units passed `systemd-analyze verify` and their commands ran as an
unprivileged user, but **their sandbox settings have never been in force**. No upgrade between two versions has been tried.

## Two versions in one cluster

Each entry named the edition of the rules that proposed it, and a node stopped at a newer one. That left two ways for replicas to
part in silence: a newer node applied an older node's entries by its own rules, and so did an empty node that joined after a
proper upgrade, since the log still held the old entries.

| option | |
| --- | --- |
| Keep every edition's rules in the binary | Rolling upgrades, at the price of never deleting a rule. Not built. |
| Stop at any entry of another edition | Safe, but one stray node's proposal leaves a log that no version can finish, and an empty node could never catch up. Kept only as the last guard. |
| **The edition is in the nodes' TLS handshake and on their disks; an upgrade cuts the log at the state** | No log ever holds two editions, and a node that lags gets a snapshot. |

A node that was killed has entries to apply again, so it refuses the new version and says what to do.
