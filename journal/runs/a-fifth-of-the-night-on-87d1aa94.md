# A fifth of `night`, on 87d1aa94 and on f12b5150

`measure/accept night --scale 0.2 --program examples/build/ocean`, alternately, on a quiet VM with 32 hardware threads of an AMD EPYC. Each commit used its own `measure`.
Every run accepted all 8,000 outputs, none wrong, and named every cheat. **All six missed their limits.** The ratio's was 1.13 at f12b5150 and is now 1.08, and that of `replayed` is 0.1%.

| commit | seed | ratio | raw | `host_slowed` | seconds | drifts | `replayed` | `owed` | coordinators |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f12b5150 | 786903 | **1.375** | 1.099 | 0.791 | 215 | 36 | **23.1%** | 0.8% | 24.0% |
| 87d1aa94 | 872925 | **1.118** | 1.102 | 0.975 | 204 | 40 | 0.1% | 0.8% | 1.5% |
| f12b5150 | 501483 | **1.409** | 1.323 | 0.929 | 232 | 47 | **26.9%** | 0.9% | 24.5% |
| 87d1aa94 | 538397 | **1.127** | 0.946 | 0.830 | 209 | 47 | **0.175%** | 0.8% | 1.7% |
| f12b5150 | 654041 | **1.437** | 1.531 | 1.053 | 268 | 37 | **31.7%** | 0.8% | 26.7% |
| 87d1aa94 | 227398 | **1.117** | 1.101 | 0.974 | 227 | 53 | 0.0% | 0.9% | 1.6% |

The medians are 1.409 and 1.118, and the raw ones 1.323 and 1.101. The host's speed moved by up to a fifth within a run, so the ratios rest much on the probe.
At 87d1aa94 the workers used 1.07 times the bare time, which is more than half of what is left over the ideal.
