# A large model is timed after it has filled its memory, and its stretches and checkpoints follow its size

## The problem

An earlier study ran [`sea.c`](../measure/sea.c), a stencil that rewrites all of its memory, at up to 4 GiB. A step should take 8.4 s for each GiB. Two trials of 2 GiB gave steps of 2.3 and 11 s, and one of 4 GiB gave 4.1 s.
Hashing then took 9.3% and 8.2% of the run, where the aim is 3%. Each slot also wrote a checkpoint every ten minutes, all at about the same time: 415 MB/s for 58 slots.

The roofline is about 2%. A fingerprint costs 0.06 s for each GB, and a digest 0.67 s. At the intended length of a step, that is 1.0% with stretches of 32, and 1.8% with 8. The output must be hashed too.

## The length of a step

The trial timed the first 3 s of a run. At this size they are page faults, which take 2 to 3 s for each GB on a virtual machine. We found a worse fault beside it.
By default the meters are fitted to the first 10 s, so at 4 GiB they saw little but the loop that fills the arrays.

| option | |
| --- | --- |
| Time only the user's part | Not built. A model that frees and takes memory in each time step does spend that time. Its steps would be too long, and be taken again in translation. |
| Allow 4 s more for each GB | Not built. It wastes 16 s where pages are cheap, and is too little where they are dear. |
| Begin once the state has its final size | Not built. A model that grows slowly would run its whole trial again. |
| **Do not count a part of a trial in which memory rose by over 128 MiB a second** | `whole/filling.go`. The capture, the profile and the timing all use it. |

These are the speeds that three trials found, in instructions for each microsecond, on an overloaded machine. The run below shows the true one to be about 3,000.

| | 2 GiB | 4 GiB |
| --- | --- | --- |
| before | 4,096, 4,096, 1,024 | 512, 1,024, 1,024 |
| without the time of filling | 4,096, 4,096, 4,096 | 4,096, 2,048, 4,096 |
| and rounded to a power of √2, from 1 GiB on | 4,096, 2,896, 2,896 | 2,896, 2,896, 2,896 |

We had expected the second row to be enough. But the true speed lay just where it is rounded up or down. Small programs keep the coarser rounding, with which two trials more often give one build.

## Stretches

At the intended length, 32 steps of 4 GiB take 18 minutes, and every sample and dispute takes a stretch again. With a limit on memory of 2 GiB or more, stretches now have 8 states, which is 4.5 minutes.
Stretches of 4 would cost 2.9%, and more on a processor without SHA instructions. The limit decides, since all machines know it before the run. A small state under a large limit pays the same share, because its steps are short in proportion.
From state 4,096 on they are as for any job, so that a commitment's claims still cover about as many steps.

A run of 4 GiB and 320 s, with 210 MB of output, spent **1.9%** on hashing: 0.7% on fingerprints, and 1.2% on SHA-256. That is one run, before the finer rounding, with steps of 45 s.
[`measure/overhead.py`](../measure/README.md#one-large-run) repeats it. After that rounding, it found 1.8% for 2 GiB, with 13 steps in 218 s.

## Checkpoints

These are worked out, for 58 slots of 4 GiB with a limit of 6 GiB.

| the gap | minutes | MB/s | |
| --- | --- | --- | --- |
| 2 s for each MiB, but at most 10 minutes | 10 | 415 | as it was |
| 2 s for each MiB | 204 | 20 | A run of three hours would have none. |
| **the geometric mean of the two, at most an hour** | 45 | 92 | The time for checkpoints and the time that a restart loses then grow alike, as in Young's rule. |

Slots that begin together would still write 250 GB at once. So a hash of the job moves its first checkpoint by up to half a gap either way, and the later ones keep that distance. A lock among the slots would spread them
more evenly, but a run is in a confined child, and would wait with its state in hand.

## One job of 20 GB

`sea 1 19074 10 10 20` was accepted on two workers' word, and its 11 files equal a bare run's. Its six steps took 290 s on one worker and 224 s on the other, on overloaded cores, and a bare run took 61 s later. So this shows only that it ends.
`program add` took six minutes, and gave it a limit of 27,520 MiB. The job reserves 64 GB of disk, and workers with their default limit of 68 GB did not take it, which `status` said. With `--disk 2TB` they did.
It began as `measure/overhead.py --mib 19074 --time-steps 10 --whole`, but we restarted the workers and compared the output ourselves. So `--whole` itself has not yet run to its end.

## What is worse

- A crash loses up to 45 minutes of such a run, and up to 68 before its first checkpoint. A dispute goes back as far. An orderly stop still saves a snapshot.
- A trial takes as much longer as the filling does. `program add` took 152 s at 4 GiB, where the study had 42 to 171. It would have been minutes more, since it ran three steps four times, so it now checks two steps of a large model.
- The node times a batch on its first steps, which are now longer too: it spent 59 s of processor time on that batch, where the study had 8 to 29.
