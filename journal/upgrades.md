# No log ever holds two versions

[Format versions](format-versions.md) later added the same care for states, evidence and receipts. An "edition" is now called a state version.

Each entry named the edition of the rules that proposed it, and a node stopped at a newer one. That left two ways for replicas to
part in silence: a newer node applied an older node's entries by its own rules, and so did an empty node that joined after a
proper upgrade, since the log still held the old entries.

| option | |
| --- | --- |
| Keep every edition's rules in the binary | Rolling upgrades, at the price of never deleting a rule. Not built. |
| Stop at any entry of another edition | Safe, but one stray node's proposal leaves a log that no version can finish, and an empty node could never catch up. Kept only as the last guard. |
| **The edition is in the nodes' TLS handshake and on their disks; an upgrade cuts the log at the state** | No log ever holds two editions, and a node that lags gets a snapshot. |

A node that was killed has entries to apply again, so it refuses the new version and says what to do.
