# The target nights, once the leader knew its critical jobs

These are the runs since [that change](../critical-jobs.md). None that ended had a wrong output without an alarm, or gave up a job. The code moved on between them, and the simulated ones were built shortly before the commit that is named.

## Simulated

    go test ./internal/testbed/sim -v -timeout 0 -targets -seed 1 -run 'Targets/^lab$'   # or lab-replaced; or large, with -shrink 10

| night | seed | commit | ratio | trusted work |
| --- | --- | --- | --- | --- |
| the lab's, in full | 1 | 3ef15ade | **1.083** | 1.09% |
| | 2 | 182b67df | **1.076** | 1.12% |
| | 3 | 46064b78 | **1.079** | 1.09% |
| with replacements, in full | 1 | 46064b78 | **1.128** | 1.03% |
| a tenth of the large | 1 | 182b67df | **1.424** | 1.16% |
| | 2, 3 | 3ef15ade | **1.356**, 1.325 | 1.24%, 1.30% |
| the same, once wide jobs waited longer for large machines | 1, 2, 3 | 436ee3f2 | **1.366**, **1.382**, 1.321 | 1.18%, 1.22%, 1.30% |
| a fortieth of the large, under attack | 1 | 8a43baa1 | 2.13 | 2.4% |

The night under attack accepted three wrong outputs of colluders, and each got its alarm. A tenth of it was twice stopped for want of time, in its ninth and tenth hours.
The change for wide jobs is within the noise of single jobs. A full large night has ten times as many chances of a late job, so it would probably be slower than these.

## On real processes

They are of 8a43baa1, on a VM with 32 hardware threads of an AMD EPYC. The simulator's figure is the median of 15 plays, with their range.

| miniature | seed | ratio | raw | simulated | trusted work | simulated |
| --- | --- | --- | --- | --- | --- | --- |
| `large_night` | 1 | 1.325 | 1.225 | 1.341 (1.27 to 1.54) | 2.9% | 2.1% |
| `lab_night` | 1 | **1.508** | 1.582 | 1.899 (1.69 to 2.34) | 2.9% | 2.2% |
| `lab_night --trusted-slots 2` | 1 | **1.147** | 0.996 | 1.072 (1.05 to 1.14) | 3.9% | 1.9% |
| `large_night` | 2 | **cut off** after 330 s, bare runs included | | | | |

In the run that was cut off, the VM waited 1,692 s for the host's processors. We have no other sign of why it was slow. With two trusted slots it waited 163 s, and `f12b5150` had 1.081 on that seed,
so a loss of speed since then is not ruled out.

The real trusted work includes the coordinators' 1.2 to 1.5%. `large_night` now declares each job's length to within a fifth, as the full night does.

In `lab_night` the one trusted worker was busy from the first loss to the end, so the ratio is its queue. Its last replays took 2.6 times as long as the fleet's runs, where the simulator charges 3.7.
We think that is because a hardware thread is faster once its sibling idles, but did not test that. The VM also waited 94 s for the host's processors in that run.
