# The commitment

**Partly replaced.** The two tiers hold. [The fingerprint](fingerprint.md) is now a cheaper one, and [there are fewer checkpoints](checkpoints.md), because they wore out a volunteer's disk.

A worker must commit to every state, or a fault cannot be named at its step. With the SHA-256 of every state, a run cost
2.7 times the bare model, and no work on the coordinators could bring the night's ratio below that.

## The contenders

Processor time of a committed run, as a multiple of the bare model's. It includes the declared sums, the tree, the
checkpoints, and writing and deleting a real file. Medians of 12 runs (3 on the largest grid), on an AMD EPYC with AVX-512
and SHA-NI, with up to 24 of these running at once on a shared 32-core VM.

    go test ./internal/trace -run '^$' -bench Commitment -cpu 6 -benchtime 12x

| | commit | 16 x 16 | 64 x 64 | 256 x 256 | 1024 x 1024 | tape, 16 x 16 | rounds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| steps | | 200,000 | 16,000 | 2,000 | 512 | 200,000 | 200,000 |
| SHA-256 of every state | 62c3928 | 2.71 | 2.47 | 2.20 | 2.14 | 7.5 MB | 19 |
| BLAKE3, 16 states at once | c2fc4b9 | 1.70 | 1.38 | 1.31 | 1.40 | 7.5 MB | 4 |
| the same, one leaf a stretch | timed only | 1.50 | 1.37 | 1.32 | 1.36 | 7.5 MB | |
| **two tiers** | e7a0680 | **1.04** | **1.04** | **1.05** | **1.13** | 1.7 MB | 4, at most 6 |

BLAKE3 libraries are slow on a 3 KB state (2.2 µs, no better than SHA-256) because three chunks cannot fill sixteen lanes.
The second contender gives each lane its own state, through a function that the library does not export. It then spent a
fifth of a step on the leaf and node of each state, so the third row hashes a stretch's digests as one leaf. That is about
the least that a fully cryptographic tree can cost, and it is ten times the overhead of two tiers.

The 1024 x 1024 run is short, so every stretch of it is a checkpoint: it writes 88 MB.

## Is it safe?

The two-tier tree was to win only if it holds when a cheat can forge any fingerprint. The size of a fingerprint is a
field of the job (`Spec.grain`), and at zero bytes all states have the same one. `internal/referee/forged_test.go` plays
every lie, lazy run and flip at every step of runs of 1 to 33 steps, with stretches of 2, 5 and 16, against an honest side
and (in full with `TWINSTEP_THOROUGH=1`) against each other. No honest side is ruled against, and every lie that changes the
root is named at its step. A cheat that mixes its own answers with the honest side's can end a dispute without a verdict,
which silence could do anyway, and nothing more.

Making that true took three things that the first sketch lacked:

- **A signed digest of the state after the step.** With forged fingerprints, a lazy worker's stale sum can be plausible and
  its mark then fits, which would read as drift. So a worker also signs the SHA-256 of that state. Only one that cannot
  reproduce it leaves it out.
- **A replay from digest to digest.** The state that a worker opens is not under the root, so checking the answer against
  the root no longer protects an honest worker from its own bad disk. It replays the whole stretch, and signs only if
  both ends match their digests, or a fingerprint shows its flip at or after the step in question.
- **Comparing digests only once.** The second step question is final, so a cheat cannot go round for ever.

What is lost when fingerprints are forged: a flip that the worker cannot reproduce goes unnamed, since nothing records where
it was. We expected that to be all, and the test found one more case. If the model forgets the flip before the stretch ends,
all that is left of it is a later wrong sum, and the worker is judged on that step instead. With real fingerprints either
happens to one flip in four billion.

Nine of the checks in these two packages were then removed, one at a time. Four of the removals passed every test: both
digests of the replay, the bound in a spot check, and the referee's second try at a delivery. Each now has a test.

## The fingerprint

[AES rounds have since replaced XXH3](fingerprint.md).

16 x 16, 30 threads busy, two sets of 25 runs. These were not committed.

| fingerprint | cost of the run |
| --- | --- |
| none: only sums, stretch digests and the tape | 1.016, 1.016 |
| a plain sum of words, in AVX2 or AVX-512 assembly | 1.023 to 1.025 |
| **XXH3, 4 bytes kept** | 1.033, 1.048 |
| XXH3, 8 bytes kept | 1.041, 1.038 |
| CRC-32, with VPCLMULQDQ | 1.094, 1.095 |

A plain sum would save 1.5 points and catches any single flipped bit. But a flip in the middle of a step spreads to
neighbouring cells, and a model that conserves mass makes those changes cancel. It would also be our own assembly for each
processor. XXH3 stays.

The design had 16 bytes of it. Since no promise rests on a fingerprint, 4 are enough, and the tape falls from 4 MB to 1.7.
The time saved between 8 and 4 is within the noise.

A wrong guess: that the hash stalls on the state's header, which the step has just written. Hashing the header last changed
nothing (1.071 against 1.067, by the wall clock on a busy machine).

## The length of a stretch

Each stretch costs both workers a SHA-256 of the state, about 1.3 steps. Each delivery costs the referee about one and a
half stretches. The sum is least near the square root of the steps, so that is the length, between 65 and 512, and shorter
for states of megabytes. For the night it is 447: 0.3% of a run for the workers, and 639 steps for the referee.

## Measuring

Whole runs on this VM vary twofold from one second to the next, which hid every difference above. The benchmark now lets
the bare model catch up every 4 ms, and counts the thread's processor time. Wall time gave 1.015 and 1.076 for two nearly
equal variants when the cores were oversubscribed.

The model itself first ran 26% slower than its C reference with all cores busy (2,120 against 1,678 ns a step), mostly from
slicing rows anew in every step. With the rows cut once it takes 1,687 ns (ad094f6, before the baseline), and it has not
been tuned since.

## The tape

Marks, tree nodes and checkpoints lie at offsets that follow from the job, so memory does not grow with the steps. There are
at most 32 checkpoints (8 for states of 256 MB), counted back from the state that a delivery needs. For the night, a reply
takes 46 µs for a delivery and 8 ms for a step.

A run on a tape that is not empty carries on from its last sound checkpoint. Each checkpoint has a seal over the job and the
tree so far: without it, a test that splices two jobs' tapes gets a wrong trace.
