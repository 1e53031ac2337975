# A floor plan that shows the architecture

**Problem.** `internal/` had 23 folders side by side, with names such as desk, bench, depot and shelf. A reviewer found the
protocol good and the way into it hard. "Machine" meant a worker, a running program and Raft's state machine.

**Decision.** Eight folders: `protocol`, `coordinator`, `worker`, `sandbox`, `storage`, `network`, `notify` and `testbed`. The
[glossary](../docs/internals/glossary.md) gives each term one meaning, and `imports_test.go` checks the direction of imports.

Three imports pointed the wrong way, and each needed a package to be split:

| before | why | now |
| --- | --- | --- |
| `client` imported the referee | to write an evidence file | The format is `storage/evidence`, which takes its judge as an interface. |
| `client` imported the blob server | for uploads and downloads | Those are `network/transfer`. |
| the pure packages imported `bundle`, and through it TLS | to match platforms | That is `protocol/platform`. |

The ledger stored the API's own messages, so its bookkeeping was public. It now has records of its own (`proto/twinstep/ledger/state.proto`),
and `api/public.go` copies the public fields by name. We also considered giving both messages the same field numbers, and converting
by encoding one and decoding the other. That is less code, but a new private field could then leak through a number that was used twice.

`program/` and the chunks [moved later](one-kind-of-pack.md).

Older entries in this journal use the old names:

| old | new | old | new |
| --- | --- | --- | --- |
| dispatch, dispatcher | schedule, scheduler | tape; grain | trace file; layout |
| desk; agenda | messaging/nodeside; messaging/workerside | pulse; patience; tempo | heartbeat; timeout; commit interval |
| bench; depot; lead | verifier; blobsync; leader | reign; edition | leadership; state version |
| shelf; host; catalog | tracestore; sandbox; builtin | machine | worker, instance or state machine |
| bell; room; door; refuse | notify; resources; connection limiter; apierror | measure | action |
