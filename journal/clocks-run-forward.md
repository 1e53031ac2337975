# Clocks run forward

## The problem

Many a model seeds itself from the clock's whole seconds, so each job of a batch must begin in another. An earlier fix also kept all
those seconds in the day of the trial, by filling that day backwards. After a trial at 20:00, 29,200 of 40,000 jobs began before it,
back to 11:53, and saw fresh inputs in the future. That took a calendar of 143 lines, a time zone, a list of taken seconds in each
program, and one more instruction in every reading of a date. A program that was added on Monday also gave Friday's jobs Monday's date.

## The rule

The n-th job begins n seconds after its batch's second (14f9c561). The coordinator sets that to the last of the submission, the
batch's newest input, and `clock_after`. `exec` passes there the last second of its earlier batches, or the trial's date.
An input counts only if it is at most 15 minutes ahead. A retry keeps the job's spec, and so its second.

A real queue could have started the jobs at those times. So every date that a model sees is one that it could have seen at home.

## Options

| option | same seeds | inputs in the future | the day |
| --- | --- | --- | --- |
| All within one hour | 100 of 3,700 members were copies | no | the trial's, mostly |
| Fill the trial's day | no | 29,200 of 40,000 | the trial's |
| Forward from the submission | no | no | the last of 40,000 is 11 hours later |

Nothing gives all three, since the jail cannot tell a reading for a seed from one for the date. The third is the one that home has too.

## What the first plan got wrong

It counted from the `exec`'s first submission, and let no job begin before its own newest input. An independent attack showed that these
two together put many jobs in one second: after an input is edited, all are clamped to its time. Hence one second for the whole batch,
which only the coordinator can work out, since it alone sees every input.

I then let any input move the batch, however far ahead it was. An independent try showed the cost: one forecast file, stamped with its valid
time, moved every job's date by 30 days, with exit 0. At home that file just lies in the future. So only what a clock that is a little
ahead can explain now counts, and the jail no longer looks at its inputs' times at all. A refusal was the other way, and would have turned away a model that works at home.

The attack also said that last night's outputs would be dated 11 hours ahead. They are not: an output is dated by the real end of its job.

`exec` reads the batch's second back from the cluster before it submits another, so it needs no slack for the two machines' clocks.

## What each part gained

| part | the test that fails without it |
| --- | --- |
| The submission's second, also for a job with no files | `TestJobsBeginAfterTheirSubmissionAndAfterInputsThatAreDatedAhead` |
| The batch's newest input, in files and in directories | the same test |
| `clock_after` | `TestAMemberOfALaterBatchBeginsAfterAllOfAnEarlierOne` |

Three tests of known bugs asked that a late job keep the trial's hour or day, and that two batches share no second. No design can give
those together with distinct seconds, so they are now stated limits.
