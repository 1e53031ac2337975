# A backlog of disputes was abandoned while the liar was still answering

Ids: checker-7, core2-7
State: fixed
Found by: the independent check of the promises; an independent tester of the core reproduced it with one slow liar and 3,000 disputes

## How it showed

In the scenario `crash_in_disputes`, on 36381b7e with seed 61031 and on a very busy machine, 1,077 of 6,000 disputes were dropped with no
verdict. Nearly all were of one liar that had 3,869, and had been paused for 62 s. No output was wrong, and nobody honest was blamed. A
second run, on ce896d24 with seed 61041, held.

In a test of the scheduler, two workers with 100 disputes each gave two answers a second. 45 lies got no verdict, and the honest side earned suspicion.

## Cause

There were three. The first run may have met any of them.

- A question was allowed time for those ahead of it, but that time shrank as they were answered. So any backlog of over 30 s ran out. A worker is sent 256 questions at a time, so it had never seen most of them.
- A side that was away was given up after 30 s, even if the other side had not yet got to that dispute. It had its 15 minutes only once it was refuted.
- It did not get those either if it had been called as a witness, which happens when the other side is late.

## Fix

- In a job with a dispute, an answer's timeout counts from its worker's latest answer about any such job. The limit of six timeouts stays, so a trickle of answers keeps no question open for ever.
  The time for the questions ahead no longer shrinks in that limit, and the limit starts only when the question can be sent.
- The timeout of a side that is away does not run while a worker that is there owes an answer about the same job.
- A refuted side has its 15 minutes while its dispute is open, whatever it was last asked.

## Test

`TestAWorkerThatIsWorkingThroughABacklogOfDisputesIsNotTakenForSilent`, `TestAQuestionIsNotGivenUpBeforeItsSteadyWorkerHasBeenSentIt` and `TestALiarThatIsAwayIsNotGivenUpWhileItsWitnessHasABacklog` in `internal/protocol/schedule`
fail without the fix. `TestATrickleOfAnswersDoesNotKeepTheOtherQuestionsOpenForEver` holds the limit.

The tester's script, with real processes, had lost about 2,850 of 3,000 verdicts after 40 s. Its liar needs 300 s to answer them all, and the script watches for 150 s, so it now cannot tell.
A copy that watches for longer ends with all 3,000 verdicts. `crash_in_disputes` was not run again.

## Cost

A cheat that keeps answering in one dispute can be silent in its others for six timeouts for each 256 of them, and not for one. It could already do that with an endless upload. Near a batch's end it is bypassed as soon as before.

A worker that needs over six timeouts for the 256 questions that it has been sent is still given up.

## Attempt to break it

An independent tester, on 18ce5f0, played `crash_in_disputes` with the first seed, on a very busy machine. All 6,000 lies got their verdicts. So did all 3,000 in the longer script. With the *honest* side as the slow one,
in 1,500 to 2,500 disputes, it earned no suspicion in the 200 s that it was watched.

It found one twin, in a test of the scheduler. A delivery in a job with no dispute timed out while it stood behind 256 other questions, and had never been sent. That earned an honest worker suspicion.
Real processes did not show it in three tries, in which the output's other holder could deliver. Such a question now has the waits of one in a dispute, and
`TestADeliveryThatWaitsBehindABacklogOfDisputesIsNotTakenForSilent` fails without that.

The second fix: an independent tester only read it, on b29336c, and found nothing. The wait still has its upper limit, counted from when the question could be sent.

Another, on 657648a4, ran the script with the slow liar. When its 150 s ended, 1,753 of 3,000 lies had verdicts, and the rest were still open. A delivery behind a backlog was not tried on real processes.
