# The report is summed from the jobs' records

## The problem

A night with three convictions and 37 drifts showed "DISPUTES 0" and a green page. Nothing said whether the results could be used. The only
measure of an owner's work was a count of jobs since it had enrolled, whatever their size, and including those that had proved wrong.

## Counters or a scan

Both could be kept as counters that each entry updates, or be summed from the jobs' records when somebody asks. We built only the scan.
Counters for each worker, program and day would add two writes to every job. And "this result rests on a worker that has since been
quarantined" changes without any change to the job, so no counter could hold it.

After `drill load` had run 40,000 jobs on 300 workers, `twinstep report` and `twinstep accounts` each took 0.19 to 0.21 s, in three runs on a busy
machine. The accounts came to exactly 80,000 runs. A month of such nights should take about 6 s. All that a job costs for this is one date in each of its runs' records.
Run alternately on six cores of a busy machine, `drill load --workers 200 --jobs 20000` gave 5,940, 5,614 and 5,862 jobs a second before labs and accounts
(fb4e0b6), and 5,818, 5,526 and 5,648 with them (9788766). That is 2 to 4% less in each pair, and no more than the spread between runs.

The dashboard asks every second, so it keeps a report for twenty times as long as it took, unless an alarm or a recall has come since.

## The answer

There are five answers and not two, because each has its own next step. A conviction alone leaves the answer at "yes": the wrong run was thrown
out, which is the system working. What lowers it is a result that rests on such a worker and that nobody has repeated. An audit that finds nothing
leaves no mark on the job, so the report also reads later audits. Otherwise it would ask for the same audit for ever.

## A wrong guess about `submit --out`

We first made the folder before waiting, so that a bad path would fail in the evening. The test kills Snakemake during the wait. Its next run
took the empty folder for a finished step, and wrote a summary of no members with no error. Now the path is only tested in the evening, and
the folder gets its name when the download has ended.
