# What the fixes from 88c8937c to bed5bf76 cost

`measure/accept night --scale 0.2 --program examples/build/ocean`, in turns on a machine of 32 cores (AMD EPYC), each run with a new seed.
Each accepted all 8,000 jobs, none wrong. Each missed its limit of 1.08. The host was busy during the first run of each commit.

| | corrected for the host's speed | raw | coordinators | their memory |
| --- | --- | --- | --- | --- |
| 88c8937c | 1.129, 1.104, 1.099 | 1.014, 1.144, 1.041 | 1.4% | 263 to 293 MB |
| bed5bf76 | 1.114, 1.095, 1.111 | 1.140, 1.132, 1.087 | 1.5 to 1.6% | 267 to 301 MB |

The medians are 1.104 and 1.111, which is within the spread. The coordinators work about a tenth more.

One run of bed5bf76 (seed 570994) also missed the limit on trusted replays, with 0.175% for 0.1%. No run of 88c8937c did. We have not looked for the cause.

The notes that each write now stores in a bucket were not timed, nor was the second reading of each download by itself.

## With the fixes of the jail, the scheduler and naming

The same command on 32 cores, with 88c8937c and 64dcbb14 in turn. Each run has its own seed.

| commit | ratios | trusted work |
| --- | --- | --- |
| 88c8937c | 1.110, 1.092, 1.088 | 1.5%, 1.4%, 1.3% |
| 64dcbb14 | 1.096, 1.108, 1.111 | 1.4%, 1.7%, 1.6% |

All 8,000 answers were right in each run. All six missed the script's limit of 1.08 on the ratio, and no other. The ranges overlap, so three runs each show no difference.

## Up to 8d2caaa7

By the same method, 88c8937c took 1.126, 1.091 and 1.094 times the ideal, and 8d2caaa7 took 1.087, 1.103 and 1.095. The first run was disturbed by its host. All six missed the script's 1.08, and every output was right.

## All of the fixes, up to b62ace3a

By the same method, in turns.

| commit | corrected | raw | `host_slowed` | trusted work |
| --- | --- | --- | --- | --- |
| 88c8937c | 1.086, 1.090, 1.097 | 1.025, 0.982, 1.093 | 0.93, 0.89, 0.99 | 1.4%, 1.5%, 1.5% |
| b62ace3a | 1.096, 1.105, 1.099 | 1.247, 1.049, 1.219 | 1.12, 0.94, 1.10 | 1.5%, 1.7%, 1.6% |

Every output was right, and all six missed the script's 1.08. The third run of 88c8937c also replayed too many jobs, 0.125% for 0.1%.
The corrected medians are 1.090 and 1.099. The raw ones are far apart, and so is the probe's reading of the host, which was slower during each run of the new commit. Three runs each cannot show that this was chance.

## Up to 076ff166

By the same method, in turns.

| commit | corrected | raw | `host_slowed` | trusted work |
| --- | --- | --- | --- | --- |
| 88c8937c | 1.455, 1.087, 1.085 | 1.284, 1.087, 1.023 | 0.87, 0.99, 0.93 | 1.8%, 1.5%, 1.4% |
| 076ff166 | 1.096, 1.105, 1.096 | 1.057, 1.070, 1.023 | 0.95, 0.96, 0.92 | 1.7%, 1.8%, 1.6% |

Every output was right. All six missed the script's 1.08, and no other limit. In the first run of 88c8937c, its processors waited 4,771 s for the host's, and in each other run about 1 s.
All three new runs are above both undisturbed old ones, as the medians were last time. So the fixes probably cost about 1% of a night, and 0.2 points of trusted work.
