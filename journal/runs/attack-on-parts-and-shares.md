# An attack on parts, shares and the last changes to the jail

A model that wrote none of it had about 15 minutes on 9b5cb0d3. All of this is by reading, unless it names a test.

## Found

- [A padded answer failed the honest side's hearing](../bugs/b4-second-1-a-padded-answer-failed-the-honest-hearing.md). A test shows the error, but not the timeout that would follow.
- [A refund took another lab's share](../bugs/b4-second-2-a-refund-took-another-labs-share.md).

## Tried in vain

| change | attempt | why it fails |
| --- | --- | --- |
| parts (4b9a001b, 1ca9cea8) | Equal parts, a list in another order, or one made of the other side's parts. | A part is asked for once. A false list fails to join, which silences only its owner. There are still at most 64, and none adds a round. |
| | The honest part's digest with another size. | A part is spread before it is logged, which checks its size. |
| | Unknown fields in the list of parts, which no limit counts. | A test got 1 MiB past `Receive`. But a node drops such fields as it decodes. |
| retakes (3cfc4432) | A retake or a bad proof that names a blob. | The first is refused, and the second is ruled on at once. |
| the bit for ranks that poll (d29ec1d5) | Have it depend on the schedule, or on a restore. | It is read only at a standstill, from counts that the state has. Private calls reach those only through `Job.Pause`. An earlier library never sets bit 48. |
| `fcos` (725c88b2) | Put it at a page's end, or across two. | The check and a usual copy decide from the same bytes. No earlier release ran generated code. |
| the trial (12e6b6fb) | Weigh a survey that has not skipped. | That changes nothing. |
| the stand-in (9b5cb0d3) | A draw that the ledger refuses for ever. | It is asked for only with a root to check, or in a recall, and with no replay. That is the ledger's own condition. |
| | Better odds, or more trusted work. | Only the referee can win it. Every ranked party that may run the job must be failing, or have lost it twice. |
| a run saved for a test (4b406140) | Have it resume and be saved by turns. | No run starts while the test lacks memory. |
| late plans (c4665a66) | Draws without bound. | The slack is at most the usual lead. |

## Left as it is

- **The auditor (aa058324) is looser than its title.** It takes a retake from a lazy cheat anywhere in a leg, and not only at the leg's end. It still checks the step and the evidence, and still refuses any verdict on an honest worker.
- **Crash loops (f2b19c38).** Each new machine renews its owner's loop, and its wait can be a minute however short the runs are. So an owner whose machines all live for less gets no work until a new leader comes, even for runs that they could end.

## Not tried

No real processes, fuzzers or programs in the jail were run, and no bucket.
One idea is open. A liar might supply a pack that is slow to read, so that only the honest answer, which may have the shorter time limit, fails to be judged. That would end the dispute with no verdict and no suspicion.
