# Splitting the coordinator and the command line

Two packages had grown far past the 2,500 lines at which one usually holds two ideas. `internal/coordinator` had 4,070 lines
without its tests, and nearly every function in it was a method of one `node`, which any of them could reach all of. Nothing
said that metrics only read, or that the referee never proposes. `cmd/twinstep` had about 3,600, with commands, their JSON
and the drawing of tables mixed in each file.

## The coordinator

Only the last option was built. The others were weighed by reading.

| option | |
| --- | --- |
| Folders that all take the `node` | Smaller files, and the same tangle with capital letters. |
| A package for the node's copy of the ledger, which every part imports | Less to declare. But the monitor could then write to the log, and the bench wait for it. |
| **Each part declares what it needs, and the root puts them together** | Chosen, in 2d4ff47. A part's `Ledger` interface says what it may do: the bench's has one method, and the monitor's cannot propose. |

The root has about 500 lines, and the largest part, `api`, about 1,200. The price is about 500 lines more in all, mostly
imports, interfaces and package comments.

Two seams were not where the files had suggested. The relay of pulses looked like the workers' business, but it shares its
timeout and its test with the leader's count of each node's workers, so it went to `lead`. And the limits did not make a
package: a token's belong with its rights in `access`, and a worker's with its stream in `fleet`.

The tests that start real nodes stayed in the root, with their assertions, so `api`, `bench`, `config`, `depot` and `monitor`
have no tests of their own.

## The command line

The commands stayed together, at about 1,900 lines (b0405ae). Splitting them by audience, as the help page does, would have
had the operator's `audit` import the lab's `wait`. What left is what is not a command: `terminal`, `show` and `cli`. The drills
left too, since they start a cluster and the others call one. Commands used to register themselves from `init`, and were then
sorted by a list of their names; now `main.go` simply lists them. Every help page is the same as before, to the letter.

## What the reading found

`audit tue --name nightly` returned Monday's audit if that had had the same name: "0 alarms", and exit 0, about a batch that
nobody had replayed. A submission is told from a repeat by the digest of its jobs, but an audit's jobs may be drawn at random,
so the name alone had been made to do. An audit's digest now starts with that of its request, and another request under the
name is refused (8461865, with a case in `audit.txtar` that fails without it).
