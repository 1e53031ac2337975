# A hundred thousand workers

**The questions.** Do 100,000 workers of 4 slots stay connected with every slot filled, and are 99% back within 15 s of the leader's death?
One machine cannot say: it allows a process 20,000 open files, and the workers alone would take most of its memory and cores.

**The answer.** They fill all 400,000 slots. If the leader dies while all are running, 99% of its workers are back in **9.7 and 9.8 s**.
If it dies while results come in and slots are being refilled, **the target is missed**: 86 s before [a fix](../bugs/b4-fleet-4-every-request-stood-behind-the-judge.md), and 22.6 s after it.
And they do not all stay connected: at best, about 2% lost a stream for another reason.

Seven nodes had 8 cores each, and eight hosts of 7 or 8 cores had 12,500 workers each, of 1,024 owners ([the commands](../../measure/hosts/README.md#a-hundred-thousand-workers)). The limit of 20,000 open files held there too, and we left it alone.
So six nodes have room for 102,000. All processors were AMD's, so no pinned root was compared on Intel's. The links were tunnels, and some hosts stole up to 69% of a machine's time.

The batch has 450,000 jobs, whose runs sleep for 135 to 225 s. The longest go first, so all 400,000 first runs end within about 30 s. Real nights have no such peak.
**Each column is one run.** The last two had the same machines. [What changed between them](../very-large-fleet.md) is in the journal.

| seconds from `submit` | 1: ca890a20, with seven nodes | 2: most of a3a99b9b | 3: a3a99b9b | 4: the fleet's code of 6e57342a |
| --- | --- | --- | --- | --- |
| **time** | 805 | 617 | stopped at 660 | about 670 |
| limit: every run twice, over all slots | 405 | 405 | 405 | 405 |
| **ratio** | 1.99 | 1.52 | | 1.65 |
| outputs that equal a local replay | all | all | **not checked** | all jobs ended; **not checked** |
| runs, for 900,000 | 900,000 | 900,084 | | 900,000 |
| the batch is logged | 22 | 12 | 16 | 10 |
| machines have a first run: half, 90%, the last | 44, 76, 129 | 20, 38, 64 | 30, 63, 113 | 20, 43, 68 |
| machines have every slot filled: the same | 111, 128, 132 | 53, 63, 66 | 90, 111, 114 | 53, 65, 68 |
| after the peak, 99% of the slots run again | never: at most 83% | 340 | 380 | 450 |
| machines end their last run: half, 90%, the last | 661, 752, 805 | 543, 567, 617 | | 580, 620, 670 |
| the leader's death | killed at 173 | cut off at 130 | cut off at 397 | cut off at 393 |
| meanwhile | all slots run | all slots run | results come in | results come in |
| its workers | 16,795 | 14,823 | 16,523 | 14,344 |
| **they have orders again: half, 99%, the last** | 2.2, **9.7**, 17.1 | 5.4, **9.8**, 13.3 | 6.5, **85.5**, 157 | 7.1, **22.6**, 26.3 |
| other streams that ended | 56,000 | 10,300 | 456,000 | 1,900 |
| the fewest that were connected | about 91,000 | about 92,600 | about 22,000 | about 98,000 |
| the most memory of a node | 8.6 GB | 8.0 GB | 9.4 GB | 8.5 GB |

A leader that is cut off closes no connection, so its workers must notice its silence. Streams and runs are by the workers' own word. The ends of run 4 are from `twinstep timeline`, to within 6 s.
Run 3 was stopped to make time for run 4, and run 4 before it had downloaded its outputs.

## Where the time went

| of all slots' time, until 90% of the jobs had ended | run 2 | run 4 |
| --- | --- | --- |
| computing | 74.5% | 69.8% |
| waiting for the coordinators to hand out work | 10.1% | 12.8% |
| waiting for the last runs, on other machines | 13.3% | 15.1% |
| waiting for other parties to check results | 1.0% | 1.4% |
| waiting for an admission test, a connection or a holdup | 1.0% | 0.9% |
| sending, and on disk | none: the outputs are tiny | none |
| a job, from its first grant: typical, slowest 1% | 7.3, 9.2 min | 7.8, 10.3 min |

| the nodes' cores in run 4, until the leader's death | the leader | the others |
| --- | --- | --- |
| computing | 29% | 15 to 17% |
| in the kernel, which includes sending and the tunnels | 16% | 13 to 16% |
| waiting for the disk | 0.2% | 0.1 to 0.2% |
| stolen by the host | 10% | 1 to 33% |
| idle | 44% | 35 to 69% |
| received, and sent | 77, 70 Mbit/s | 30, 19 Mbit/s |

So the nodes mostly wait for the leader's one loop, which grants 7,500 first runs or 3,000 to 4,500 checks a second. `status` took 0.1 s while all slots ran, 1 to 3 s while they were being filled, and 8 to 16 s across an election. In run 3 it gave no answer within 20 s.

## Why the last ones were last

- **The batch:** it has 2.25 runs for each slot, and a job's two runs come one after the other. The longest pair alone takes 450 s. In run 4 the last jobs had also waited 3.5 minutes for a checker. The tail, from 90% of the machines to the last, is about 50 s.
- **Run 3's workers:** the only node with room was the new leader, whose host stole half of its time, and it let in one worker for each entry of the log.
- **Run 4's workers:** a quarter of them left the silent leader only 9 to 23 s after its death. A worker waits for six of its own timeouts, which follow its latest round trips, up to 18 s.
  We infer that those were long: the nodes were busy, and two of the workers' hosts stole over half of their time. A shorter limit on that wait is the next thing to try. It would also move more workers off a node that is only busy.
- **The other streams:** nearly all of run 1's and run 3's were sent away, by the two bugs of the relay. Run 2's were of one node, whose host stole 50 to 68% twice. Most of run 4's ended at the peak, on all nodes alike.
