# Format versions

[Stored data](stored-data.md) later replaced "refuse every other version" with conversion, and gave the jail a number of its own.

## The problem

An independent check followed the runbook's upgrade from 3160071 to 1fffd0c. Between them, the tree over a run's states had changed.

| what was left from before | what the new version made of it |
| --- | --- |
| accepted roots in the ledger | An audit computed other roots, and suspended all three honest owners. |
| an evidence file | "proves nothing" |
| workers that had not upgraded | They earned suspicion, and were not told why. |
| the old binary, on the upgraded directory | It ran. |

We had a version, `ledger.StateVersion`. But it only kept *log entries* of two versions apart, and let a new version adopt any older *state*.
The last row had a cause of its own: a tidy-up renamed the stored field `Edition` to `StateVersion`, so the old binary read zero.

## The options

| option | why, or why not |
| --- | --- |
| Keep the code for every old commitment, and give each job a version | Upgrades would lose nothing. But the commitment includes the jail's states, so we would carry every old jail. Not built; there has been no release. |
| One number for everything | Simple, but a new field in the ledger would then lock out every worker, and orphan every receipt. |
| **Four numbers in one file, where each format includes those in it** | A new commitment changes all four. A new record changes only the data's. Nobody has to remember what depends on what. |

The choice was by argument. The numbers are in `internal/protocol/format`.

## Where each is checked

- **A node's directory:** in the disk's identity, inside Pebble. A file beside it would be simpler, but has no checksum, and one flipped bit there
  would stop a node that can otherwise rebuild itself. The version is also in the nodes' TLS handshake, or an emptied node would be sent an old snapshot.
- **A backup:** in its first entry. In the manifest, which comes last, it would be read after the ledger had been unpacked.
- **A worker:** the node refuses its stream before the leader hears of it. A new worker also asks the node first, with one more request for each
  connection. An early coordinator would accept it, grant it work, and time it out when it left.
- **A worker's traces:** the version is part of each checksum, so old and new binaries both delete the other's. We chose that over refusing to start,
  because a worker's directory may be lost at any time, and thousands of volunteers should not have to empty one by hand.
- **Signatures** cover the commitment's version. So a worker that lies about its version gains nothing: what it signs is judged by the rules that it claimed.

## The guard

A test takes a sample of each format, and compares its digest with a recorded one for that version. The samples are signed roots and answers
of three runs, the jail's golden trace, the roots of its corpus, the text of an evidence file and of a receipt, a backup, and the numbers and types of every stored field.
Its `-record` flag only adds lines, because a flag that overwrites them gets used without thought. It cannot see a field that keeps its type and changes its meaning.

We saw why it is needed by accident. Before there was a guard, we rebuilt the binary under a running drill, between two commits that gave the jail
other states under one version. The nodes restarted on the new build, and convicted all five honest workers at step 0.

## What it costs

A receipt is checked only by a binary of its own version. A lab that publishes receipts should name that version.
