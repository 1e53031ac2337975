# Standing, audits and hostile callers

Probation has since been removed ([doubt](doubt.md)), and the many standings became [three](invitations.md#three-standings).

The first version had the records for faults, suspicion and drift, but the operator could do nothing about them, and nobody
had attacked it. We read it as a hostile worker would. The [threat model](../docs/threat-model.md) says where that ended.
Every figure here was taken on a very busy machine.

## A stolen join token could break the second promise

"The same token and name enrol again after the disk is lost" let a new key take over the old key's attempts. So a thief
could sign a bad proof for an honest root. That convicts the machine and refutes the root, after which two colluders win.

| option | |
| --- | --- |
| Refuse a new key while the machine holds attempts | A machine that has really lost its disk is locked out until they time out. |
| Record the key in each attempt | Right, but 32 bytes in every attempt, for a rare event. |
| **On a new key, cancel what runs and silence what is committed** | Chosen (f6adb44). The roots still stand, so a replay settles any dispute. |

It also serves the honest case better, since a wiped disk has no traces and nobody now waits to be told so. A cheat can use
it to leave a dispute, which gains it nothing that silence did not. With the rule removed, the ledger's test shows an honest
attempt ruled `bad-proof`.

Three smaller holes came with it. Trust passed to the new key. Any of an owner's tokens could take any of its names; now
only the token that the machine enrolled with can, while it is good. And that rule was at first useless: a thief could
enrol the victim's *public* key to move the name to its own token. So an enrolment is now signed by the key.

## Probation

A convicted machine can come back under a new name and key. We wanted that to cost something, but not for an owner of a
thousand with one bad stick of memory. The first two options were rejected on paper.

| the new name's handicap | why not |
| --- | --- |
| convictions ÷ machines enrolled, fixed at enrolment | A cheat enrols a thousand idle names first. |
| convictions ÷ machines that have done accepted work, fixed at enrolment | If the first machine of a new fleet is bad, the other 999 all start at the maximum. |
| **the same share, worked out whenever it is needed** | Chosen. The 999 are clear as soon as five of them have had a job accepted. |

A key that was convicted is quarantined under any other name, and not convicted: no verdict is about that name.

## Does suspicion take work away?

A liar that never answers, beside three honest machines, on the dispatcher's own clock (`internal/dispatch/standing_test.go`):
25, 0 and 1 runs in three spells of 40 s, against 400 a spell for each honest one. It ends `suspect`, with no fault.

Saying "the program failed" was free until a replay showed otherwise, so one worker could have sent a whole night to the
replay pool. It now costs a quarter of a timeout at once, which is refunded if the job is not accepted.

## Benching by drift rate

The rate was a moving average over 8 runs, and a machine was benched past one half. On paper a machine that drifts on a fifth
of its runs is benched rarely and soon back. On real processes it was not soon back: of two, one had done 684 runs to the
other's 1,043, and was benched when the batch ended. We did not trace that one, but the rules show how it can happen. It
needs three passes in a row from a stock of eight tests that came in a fixed order, and each failure doubled the wait for
good. Now the order is random, a pass takes a doubling back, and the average is over 16 runs.

| drift rate | benched in 400 runs, average over 8 (bc594d7) | over 16 | runs on real processes, 4,000 jobs, four machines each |
| --- | --- | --- | --- |
| 0 | | | 1,186 to 1,216 |
| 0.2 | 2 times | never | 952 to 972, all active at the end (a drifting rehearsal is slower) |
| 0.7 | 60 | 28 | 0 to 131, all benched |
| 1 | 119 | 56 | none: they never pass admission |

The middle columns readmit at once (`go test ./internal/ledger -run Benching -v`). The price is that a machine that starts
to drift on every run wastes 11 runs, where it wasted 6.

## An audit is a batch

| option | |
| --- | --- |
| Reopen the accepted job, and add a trusted attempt | Every rule would have to allow for a job that is open again, and "never changes" would rest on that. |
| A queue of audits, with its own records | A second scheduler, with its own bounds, status and cancelling. |
| **A batch of copies that need one trusted attempt** | Chosen, and the only one built. The audited job is read once and never written. |

So `status`, `wait`, `cancel` and `results` work on an audit, and the last gives the lab the right outputs. Its jobs open only
as trusted machines have room, behind real replays. To find a machine's work there is one key for each machine and batch.
One for each job would have added two writes to every acceptance, for a command that is seldom run.

An alarm convicts nobody. The traces are gone, so there is no signed step, and promise 3 holds for colluders too.

## What a hostile caller could do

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

**Not solved:** the bounds are for each caller, and nothing bounds their sum. A budget for large reports would not do it,
since HTTP/2 buffers a further MiB for each connection before we see a byte. `owner limit` is the operator's defence.
