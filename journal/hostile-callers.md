# Bounding what a hostile caller can cost

We read the first version as a hostile caller would. The [threat model](../docs/internals/threat-model.md) has the present bounds. The rows on leases and races describe rules that
[one deadline](deadlines.md) has replaced. The figures were taken on a very busy machine.

## Bounds for each caller

| | before | now |
| --- | --- | --- |
| a 2 MiB report of empty answers | 171 MiB allocated, 260 ms | refused in 0.2 ms, by counting before decoding. An ordinary report takes 11 µs, not 8. |
| unknown fields in a report | passed on to the leader, where 32 such workers overflow a node's relay | dropped |
| answer pings, and never read | a handler pinned for good, 64 to a connection | a write deadline |
| dial again | a fresh rate limit and upload budget | both belong to the worker |
| report step 1, 2, 1, 2 | a lease for ever | 16 moves back |
| always be nearly done | never raced | raced when far past the usual time |
| trickle an upload, or resend an answer that cannot be judged | a dispute for ever | 24 times the usual wait |

The first row was measured, and the last three each have a test that fails without its guard. The rest were found by reading.

We considered revoking any run at a fixed multiple of the usual time. But the usual time comes from workers' own claims, and
the first claim sets it: one liar could have had every long run cut short. A race wastes a run at worst.

A draft of the upload budget, never committed, charged each state to one of the worker's open questions. A state does not say
which it is for, so one question's states could use up another's share, and an honest worker would have been timed out.
Credit is now pooled.

With these bounds on, 10,000 workers from one address connected to three nodes in 5.4 s and ran 4,400 jobs a second
(`twinstep drill load --workers 10000 --jobs 60000`). The fuzz target for reports ran 680,000 cases in 10 minutes and found nothing.

**Not solved at first:** the bounds are for each caller, and nothing bounds their sum. A budget for large reports would not do it,
since HTTP/2 buffers a further MiB for each connection before we see a byte. `owner limit` is the operator's defence.

## Memory for all callers together

Each caller's share was bounded and their sum was not: an owner's 50,000 machines could each park a few MiB on a node.

| option | |
| --- | --- |
| A semaphore of bytes, taken before each read | A hostile owner takes it all with half-sent reports, and honest ones wait. HTTP/2 buffers a MiB a connection before any handler asks. Not built. |
| A fixed share for each owner | The lab's own owner may rightly have 20,000 machines, and owners have no fixed number. Not built. |
| **Count on each connection, and when the sum is too much, hang up on the heaviest owner** | Nobody waits, and a worker that is hung up on loses nothing but time. |

Counting takes a few atomic adds a read. The sum is taken only after each 96 MiB of traffic, so a quiet node never takes it. Under
`drill load --workers 300`, with about 100 connections a node, the most that a node counted was 18 MiB, and it fell back to 5 MiB. The
bound was tested at small sizes, and not by filling 3 GiB.
