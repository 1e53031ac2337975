# The dashboard

A scientist wants to see at a glance whether the night is done and right, an operator which machine to pull, and an owner
the proof. The page has to stay quick with 40,000 jobs and 3,000 workers, and cost the night nothing. It came in `7d1def2`
(the API) and `ada906f` (the pages). Options below that have no commit were weighed and not built.

## Who serves it

| option | for | against |
| --- | --- | --- |
| every coordinator | nothing to start, and a link can be mailed | The CA is private, so the browser warns, and people learn to click through the one check that protects their token. Installing the CA instead lets the coordinators pose as any site. A page dies with its node, just when it is wanted. The token lives in the browser. |
| **`twinstep dashboard`, on loopback** | No warning. The pinned client fails over for it, and can still show the nodes when there is no leader. The coordinators gain no unauthenticated route. | Each viewer needs the binary and a token, or an SSH tunnel. There is no shared wall display. |

Loopback is not private: other users of a login node can reach it, and so can any site, by pointing its own name at
127.0.0.1. So:

- The link carries a random key that lasts as long as the process. It reaches a fixed list of reads, even if the token
  behind it is the operator's. The token never reaches the browser.
- The key goes in a header. A cookie would be sent to every port of localhost, another user's server too.
- A browser's command line shows in `ps`, so the link that is opened for you is another one, which works once.
- A request under any name but localhost is refused.
- Workers write error texts. Elements are built from text nodes, and the policy turns on Trusted Types with no policy allowed,
  so `innerHTML` throws in browsers that have them. The coordinators refuse `<` in names, so the browser test puts markup
  into the answers on their way to the page.

## The rate, the morning after

| option | why not |
| --- | --- |
| sample in the browser | It knows nothing of the night before it was opened. |
| scan the jobs' end times | 40,000 records for each refresh. |
| samples in a node's memory | Lost in a failover or a restart, and different on each node. |
| samples by the clock, in the ledger | The right interval is a second for a demo and an hour for a month, so they need thinning and a record that is rewritten. |
| **a milestone at each 512th of the batch** | |

Milestones need no state and no timer: a job that ends tests one remainder, and one in 79 of a night's writes a key of a few
bytes. The count at any moment is off by less than 0.2% of the batch. The price is that a stall shows as a very low rate
rather than none, since the jobs of one milestone are spread over it.

Lists of jobs and verdicts come from indexes that only a dispute, a verdict or a job that is not accepted adds to.

## Why a batch waits

Only the leader knows who is online, so the dispatcher answers (`waits.go`). It takes a few of the batch's next jobs, puts the
fleet through the tests that a grant must pass, and names the one that leaves too few owners. It stops at the first two owners
that will do, so a healthy night pays next to nothing. Keeping a reason up to date while planning would have put that work in
every plan, for nobody. `twinstep status` and the page show the same string.

## What it costs

All on a very busy machine (load average 75 to 200, on 32 cores), with three nodes and
`twinstep drill load --existing --workers 3000 --jobs 40000`.

Processor time on the three coordinators together, for one call, just after that batch (mean of 300):

| call | ms | asked |
| --- | --- | --- |
| a batch and its pace | 1.8 | each second |
| what batches wait for | 0.9 | each second |
| a page of jobs | 1.8 (4.5 for those in progress, past 40,000 deleted keys) | each second |
| nodes, alarms | 1.4, 1.3 | every 3 s |
| all 3,000 workers | about 20 (mean of 30) | every 3 s, on the fleet's pages only |

So an open batch page takes about 0.5% of one core, and a hidden tab nothing. The list of workers is the one call that grows.
At first it was kept for 3 s whatever its size, which at 30,000 workers would be some 7% of a core, much of it holding up the
log. Since `250429b` it is kept for a millisecond for each worker.

With Chromium loading nine pages from nothing, over and over, while that batch ran at over 2,000 jobs a second:

| | loads | median | 90% | slowest | over 1 s |
| --- | --- | --- | --- | --- | --- |
| a batch, and then what it waits for | 36 | 0.36 s | 1.03 s | 1.19 s | 5 |
| both at once (`1b5c955`) | 135 | 0.33 s | 0.67 s | 1.06 s | 3 |

In alternate runs the coordinators accepted 2,035, 2,343 and 2,839 jobs a second with that browser, and 1,891, 2,306 and 3,537
without. That shows no large effect, and is far too noisy to show a small one. A comparison of whole nights was given up for the
same reason. Later, on a quiet machine, the dashboard was open for three minutes of a calm night of 40,000 jobs: they
ended at 48.1 a second with it, and at 47.7 in the four minutes around it.

## Plain modules, and polling

A page is a function from a query to elements, called again each second, and twenty lines bring the document into line with
the result, so that a selection or a half-typed search survives. A stream would need its own failover, and polling gets the
client's. The drawings are elements placed by percentages, not SVG, so that their text stays legible on a phone.

Looking at the screenshots found what no assertion had: labels hidden under the marker of a dispute's first states, two units
on one axis, "200,001 states narrowed to 200,001" for a bad proof, and an amber that passed for red.

## Later: one address for a team

A team wanted one address instead of a process for each person. The reasons above against serving it from the coordinators still hold, so the same
command listens with TLS and a certificate of the lab's own. It could have used its own token for everyone and filtered what each may see. Instead each
login gets a client with that person's token. Then the dashboard has no rules about labs or revocation that could differ from the coordinators'.
A token names its cluster's addresses, and the login ignores them, or anyone could make the process dial any host.

## Pages show what the commands work out

An earlier study used the pages as a new user would. Most of what they got wrong had one cause: a page worked out for itself what a command knew.
The job's page had its own rule for whether an output may be used, so it called a job accepted while an ancestor's recall held it back. It had its own words for recalls, and none for legs.

A job's state, why it is open, and why it may not be used yet now come from `coordinator/report`, for `job` and the page alike. The node gives the facts only when it is asked to explain, because that reads all of a batch's pending recalls.
Which runs were lost, and by whom, comes from [the timeline](timeline.md), which reads every job anyway. A filter for them would have needed an index in the ledger.

A batch's percentage and its reason come from there too. The reason names a time of day, so the browser sends its zone. A reason that is kept in the timeline has no one reader, and so has no time of day.

## Sorting a million jobs

| option | why not |
| --- | --- |
| an index in the ledger for each order | Three more keys for every job, in the log's path, for a page that is seldom opened. |
| sort in the dashboard's process | It would fetch every job, for each viewer of a team. |
| keep each job's figures on the node | 16 MB for a million jobs, for each of eight batches, and a sort at each refresh. |
| **keep the first 1,000 in each order, while the timeline reads the jobs** | Nobody can page to the 1,001st, and a sorted list takes no filter. |

A ranking is cut back when it has doubled, so a refresh sorts about 2,000 entries and the open jobs, for any batch. Ranking a million jobs in one order takes 0.25 s, once (`BenchmarkRankingAMillionJobs`, on a very busy machine).
It also replaced the timeline's own list of the last jobs. A job's time now runs from its first leg. The page had taken it from the last.

## The machines to look at

No worker's record says that it is slow, or how many of its runs were lost or refuted. Counters there would add to the log, and slowness rests on workers' claims, which the ledger should not hold.
Each batch's timeline has all three, so the fleet's page adds up those of the latest five batches. The price is that five small batches push a night out of view, so the page names them.
The dashboard sorts each order once for each list of workers that it fetches, where it had sorted at every request. With 100,000 workers that is 0.2 to 0.3 s in each 100 s (`BenchmarkCensusOf100000Workers`, on the same machine).

A night on nine workers, of which one drifted, one stalled and one crawled, showed two mistakes in the first version:

- Four ordinary machines were called 2 to 4 times as slow as others, and the timeline blamed one of them first. Some of their partners had been twelve times as fast. A machine is now slow only if most of its time went to slow runs.
- The one that crawled never finished a run, so it had no speed, and came last with the one that stalled. Runs that were lost of late now rank above slowness.

The timeline reads a job once, when it has ended, so it missed a run that was refuted later. A root that was not the accepted one now counts at once, and a new alarm has the batch read again.

## What stands in the way

- A run that differs only in a recall, after its job was read, is not counted as refuted.
- In that night the idle time of the two suspected machines seems to have counted as a wait for the coordinators (15%). We did not confirm it.
- The first sorted page of a batch waits for the timeline's first reading, which has not been timed on a million jobs.
