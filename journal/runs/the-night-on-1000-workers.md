# Where the time goes on 1,000 workers, on 810e1c4c

32 cores play the night at a thirtieth of its rate, and the run on 500 machines had runs 16 times as long as those of `night`. So the question was: where does the time go in `night` itself, at its full size?

128 VMs of 8 cores had one worker pinned to each core: 1,000 honest, 10 trusted and, where there are faults, 14 cheats. Three nodes and the lab had 8 cores each. All were AMD EPYC, family 26.
Their bare speeds differed up to 2.4 times, and their links were tunnels. **Each column is one run.** Every output equalled its bare run, and every verdict matched a confession, at its step.

| seconds from `submit` | calm | faults | faults, 50 ms away | the lab's night, 50 ms away | tiny runs |
| --- | --- | --- | --- | --- | --- |
| jobs, and a bare run | 40,000 of 0.32 s | the same | the same | 13,333 of 8 s | 100,000 of 0.02 s |
| **time** | **40.0** | **38.5** | **39.6** | **312.8** | **46.3** |
| limit | 25.2 | 25.2 | 25.2 | 258.2 | 3.3 |
| **ratio** | **1.59** | **1.53** | **1.57** | **1.21** | **13.8** |
| the batch is logged | 2.4 | 1.6 | 1.5 | 1.2 | 4.4 |
| machines have a first job: half, 90%, the last | 3.6, 3.7, 4.1 | 2.4, 2.8, 3.1 | 2.8, 3.0, 5.1 | 8.9, 12.2, 14.2 | 5.4, 6.0, 7.2 |
| machines end their last run: the same | 31.1, 31.8, 32.8 | 30.2, 30.9, 31.8 | 30.3, 31.2, 34.0 | 269, 276, 305 | 32.0, 32.6, 32.8 |
| the batch ends | 32.9 | 32.5 | 34.5 | 305.5 | 33.1 |
| **the download then takes** | **7.1** | **6.0** | **5.1** | **7.3** | **13.2** |
| a job, from grant to last root: typical, slowest 1% | 3.7, 5.0 | 3.8, 5.8 | 3.8, 5.8 | 18, 77 | 1.3, 2.4 |
| *honest cores, until 90% of the jobs were accepted* | | | | | |
| computing | 83.6% | 86.7% | 85.6% | 92.4% | 12.1% |
| in the kernel, which includes sending | 2.7% | 2.6% | 2.5% | 1.5% | 3.5% |
| waiting for the disk | 0.2% | 0.2% | 0.2% | 0.0% | 0.4% |
| stolen by the host | 1.9% | 2.2% | 2.5% | 0.8% | 2.2% |
| idle | 11.5% | 8.3% | 9.1% | 5.4% | 81.8% |
| what they mostly waited for | the start | the start | the start | staging, at the start | the coordinators |
| the busiest node's 8 cores | 33% | 42% | 41% | 21% | 52% |

**The limit** is the time in which the honest cores, each at its host's bare speed and until it leaves, could run every job twice. The bare runs came some minutes before, and nothing corrects for a host whose speed changed.
**Faults** are 5% of messages lost, drift, the cheats, and a killed leader. Half of the machines then have an owner each. **The lab's night** has an hour pass in 32 s, no drift, and an executable with 200 kB of output. 384 machines left it for good.

## Why the last ones were last

- **`night` loses little in the middle,** where the cores are 97 to 98% busy, through the leader's death too. Of the calm night's 14.8 s over the limit, the download is 7.1, the start 3.6, the last runs 1.8, and the rest 2.3.
  The lab's machine was 96% idle, and wrote almost nothing, until 90% of the jobs were accepted: `client/early.go` fetches only large outputs early. With faults, the last jobs were trusted replays, most of them after a slow rogue or a drift.
- **The lab's night ended 30 s after nine machines in ten.** The last jobs had waited up to 112 s for one of the ten trusted slots, which made 370 runs.
  201 of those, and two thirds of their time, were whole replays of runs that had no prefix. About 30 such runs had never left their worker's queue. 32 finishes were followed by one more whole run.
  A lost run's job was granted again after a median of 34 s. Fixed waits do not shrink with this night's clock, so do not tune them to it: with runs of 15 minutes the simulator has 1.08.
- **With tiny runs the coordinators end about 3,700 jobs a second,** on half of their cores. A node wrote 128 MB/s, which is 35 kB for each output of 3 kB.

The five nights took 19 minutes of all the hosts, with their start.
