# A fifth of the night on 02144835, and other runs

`measure/accept night --scale 0.2 --program examples/build/ocean`, with its limits, in turns on a quiet machine of 32 cores. Each run accepted all 8,000 jobs, none wrong. Each failed its limit of 1.08.

| | corrected for the host's speed | raw | coordinators |
| --- | --- | --- | --- |
| 4f5eb723 | 1.130, 1.085, 1.099 | 1.110, 1.018, 1.118 | 1.4 to 1.5% |
| 02144835 | 1.109, 1.086, 1.124 | 1.035, 1.115, 1.127 | 1.3 to 1.6% |

The median is a point worse, which is within the spread. The coordinators' memory rose from 245 MB to between 265 and 287.

These had one run each:

- `boinc_long` on 12 cores took 1.216 on 4f5eb723, and 1.097 on 5004050d (raw: 1.228 and 1.103).
- `idle_cores` took 1.50 run times on 5004050d (raw: 1.72). `idle_fleet` was stopped after 180 s for want of time.
- `go test -count=1 ./...` passed on two cores in 413 s, on 83b1d4e6, while the other cores were busy.
- `drill disputes --jobs 60000`, on 22 cores at 83b1d4e6, held all its disputes and lost its leader. They drained in 21 s. The drill then died at Go's limit of 10,000 threads, before it had checked any promise. We did not find out what the threads were doing.
