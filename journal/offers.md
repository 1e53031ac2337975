# Offer the next job, and grant it later

## The problem

A grant makes a worker a member of a job for good, so [none is made behind a long run](learning-lengths.md). But a job's own inputs were fetched only after its grant.
With runs of five minutes, and 200 MB for each at 20 Mbit/s, a slot spent over a fifth of its time waiting for them.

## The design

An **offer** names a job whose inputs a worker may fetch. It is not logged, and nothing is owed for it. The leader makes one when a run has about a quarter left, and the time for two fetches.
Nodes learn of offers in the answer to their heartbeats. A worker gets one as a staging, so it needed no new way to fetch, keep or drop blobs.

Jobs can only be opened in order. So a first run's job is opened when it is offered, and waits among those that any worker may take. A free slot takes its own offer, then a job that is offered to nobody, and only then another's.

| the attack | why it gains nothing |
| --- | --- |
| Hold an offer, so that its job never starts. | An idle worker takes it. |
| Let offers pass, to read many inputs or to wait for one job. | Each run brings one offer at most. A node serves those inputs only while it stands. |
| Learn who will check a job. | A check is offered only after its draw, within the party that won. |
| As a volunteer, wait for an accomplice's job. | Volunteers are offered no checks. |
| With both runs at once, take only the jobs that an accomplice has too. | Such a batch has no offers. |

## What it gained

| 64 such jobs on 8 machines, five simulated seeds | ratio | inputs fetched, of 128 needed |
| --- | --- | --- |
| no offers | 1.30 to 1.34 | 128 |
| offers | 1.07 to 1.15 | 130 to 141 |

The hard nights' jobs share their input, so they get no offers. On real processes we saw only that an input arrived before its grant, in one small batch, and did not time it.

## Options

| | |
| --- | --- |
| Grant ahead by the time of the fetch | Not built. It brings back the runs that wait behind a guess. |
| Let each node offer its parties' debts, with no leader | Not built. It covers no first run, and all of a party's machines would fetch the same job. |
| A field for offers in the orders | Not built. It would have repeated what stagings do. |

## What is missing

Only the first batch in line makes offers. Legs get none, though each starts from a large state. Volunteers that only check get none.
