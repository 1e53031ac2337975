# A running job's log is fetched from its worker, only while somebody asks

**The problem.** A new user could see nothing of a job until both of its runs had ended. But the coordinators may use only 1.5% of the fleet's
processor time, workers have thin uplinks, and whatever a worker sends may be a lie.

## How it travels

Only the last way was built (17628fd). The other figures are worked out, for 3,000 slots that each print 1 KB a second.

| way | when nobody watches | why it lost |
| --- | --- | --- |
| through the Raft log | 3 MB a second, on three disks | Nothing that a worker prints needs to be durable. |
| with every heartbeat, kept by the leader | 3 MB a second to the leader, and 96 MB of its memory | The night pays for a log that almost nobody reads, and an election loses it. |
| a subscription, which the worker streams | nothing | It is state on two nodes and a worker, which each failover must rebuild. |
| **a question and a reply** | **nothing on the network** | It won. A client asks once a second, so a job that prints over 16 KiB a second has gaps, which are marked. |

The node that is asked learns from the leader where the worker is connected, and that node asks the worker. Nobody remembers anything, so
a failover needs no code. With three nodes and 5% of messages lost, we killed the leader while following a job that printed a line each second.
No line was lost, and the longest gap was 2 s.

The worker keeps the last 16 KiB of each stream. That costs 0.12 µs for a line of 80 bytes (`BenchmarkPrintingALine`), where the system call costs
over 2 µs, and the child hands both tails to its parent with its progress, once a second. The bytes are copied as they are written. We did not read them back from
the job's folder, because reading an input marks it as read in the state, and a person's curiosity must never change a root.

## What a worker could gain

- **Our first plan sent an offset**, to spare the uplink. A follower that moved on to the second run would then have told that worker that it was the checker, and
  how much the first had printed. The first worker would even have chosen the number. So the question is only the attempt's id, and the client removes what it has seen.
- **A worker that has committed is not asked**, although that leaves a short gap between the runs. A liar whose accomplice was not drawn could otherwise print
  "NaN", have the lab cancel the job, and escape its honest checker.
- A worker learns that somebody watches. That says nothing of audits or draws, which are decided after it commits.
- Every line of a worker begins with `[unverified]`. A heading alone would not do, because the worker could print a heading of its own.

## What is left

A program holds back what it prints to a file, and a job's standard output is a file. Making it look like a terminal would change what some programs
print, and so their outputs. `logs` names the cure when there is nothing to show. The log of an ended job is read from its whole output, which is slow if that is large.
