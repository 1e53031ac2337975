# The target nights, simulated at full size

    go test ./internal/testbed/sim -v -timeout 0 -targets -seed N -run 'Targets/^NAME$'

In these nine nights no job was given up, no wrong output was accepted, and there was no false alarm. **All miss their ratio.**

| night | commit | target | seeds 1, 2 and 3 | idle, % | trusted work, % |
| --- | --- | --- | --- | --- | --- |
| `lab` | 30e5ddbe | 1.07 | 1.078, 1.074, 1.079 | 4.9, 4.5, 5.0 | 1.10, 1.09, 1.09 |
| `lab-replaced` | 30e5ddbe | 1.12 | 1.128, 1.125, 1.124 | 9.5, 9.3, 9.2 | 1.03, 1.08, 1.06 |
| `large` | fe8e7298 | 1.35 | 1.438, 1.436, 1.414 | 25.8, 25.7, 24.5 | 1.22, 1.23, 1.26 |

A lab's night takes 8 minutes to play. A large one takes about an hour of one core, and 13 GB. So those were begun before the last changes to the ledger and the scheduler, which concern silent liars and cancelled jobs.

## Where the large night's time goes

A tenth of it had given 1.32 to 1.38. We expected the full one to be worse, since it has ten times as many chances of an unlucky last job, and it is.

The ideal is about 8 h 6 min, so the target is 10 h 56 min. **After 11 hours only 22, 5 and 9 of the 100,000 jobs were open.** They took another 25 to 39 minutes, which is nearly all of the miss.
After 10 hours, 6,424, 888 and 4,020 were open.

With seed 2, one of the last jobs lost three machines, and each time an heir went on. In another a volunteer was lost, and a trusted worker began its finish an hour after the check had ended.
That job's delivery was then passed over as late, and a third party ran it all again. We did not find out why either took so long.

## Under attack

`large-attacked` on fe8e7298 gave no result. We stopped it after two and a half hours. At its tenth simulated hour all jobs had started, and 39,928 were open.
