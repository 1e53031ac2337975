# Judging a worker that will not answer

## The problem

A dispute needs both sides. When one stayed silent, a trusted replay of the whole job settled it. That made silence the cheapest
attack there was: one machine that committed random roots and never answered sent 63% of a batch's jobs to the coordinators. The
coordinators are under 1% of the fleet. Without any attack, machines that died in mid-dispute did the same on a smaller scale.

## The idea

If the silent side has left enough hashes behind, the referee does not need it. Two traces that agree up to some point stand on the
same state there, so the side that does answer can open that state. The referee runs on from it to the next hash, and at least one of
the two is shown wrong. The true trace cannot be, whichever side is absent.

The question was how many hashes to ask for. They come with every commitment, and are needed for perhaps one in a thousand.

## The options

For a run of 200,000 steps, from `go test ./internal/protocol/trace -bench Outline` on a busy machine.

| hashes | bytes | check against the root | the referee re-runs | in the log, for a night of 40,000 jobs |
| --- | --- | --- | --- | --- |
| one for each stretch (750da7d) | 14,400 | 129 µs | 447 steps | 576 MB |
| **at most 64 equal sections** (a390274) | 1,920 | 18 µs | up to 3,576 steps | 77 MB |
| at most 32 | 1,056 | 12 µs | up to 7,152 | 42 MB |
| at most 16 | 640 | 6 µs | up to 14,304 | 26 MB |

A hash for each stretch is also unbounded: a run of 4,000,000 steps would send 250 KB. So there had to be a cap in any case. We took the
smallest one at which an attack on **every** job of a night stays under 1% of the night's steps: 3,576 of 400,000 is 0.9%.

Two more things were weighed on paper, and not built.

| option | why not |
| --- | --- |
| Short hashes of 4 or 8 bytes, signed, for each stretch | They cannot be checked against the root. A cheat could send the true ones with a false root, and then only a whole replay could tell. |
| Full hashes, kept in a node's memory or as blobs | Memory is lost in a crash, and a [recall](recall.md) needs the hashes for a day. A blob costs a round trip to a majority for every commitment. |

Three details made the chosen size cheaper still.

- **The first sections are short:** 1, 1, 2 and 4 stretches. So a section is never longer than the part of the run before it, and a cheat has to
  compute at least as much as it makes the referee compute. A random root is refuted in the first stretch. That adds three hashes.
- **An outline is logged once for each root.** The second worker nearly always has the first one's root, and its node leaves the outline out.
- **It is stored apart from the job's record,** which is written again at every change.

## Late is not silent

The leader calls an answer late after a second or so, long before it gives up. We wanted to judge the root then, and still convict a liar
that answers later. An attempt faces one question at a time, so the witness puts its dispute's question aside and returns to it. Ending the
dispute and starting another was simpler, but would have restarted the absent side's timeout.

When both sides are silent there is no witness. We do not replay then either: the job needs another run in any case, and that run is the witness.
So no silence leads to a replay any more, and the rule for that case is gone.

The same step closed another gap. A cheat with true marks and a false last digest could answer every round and leave the referee nothing to
rule on, and the ledger then took **both** sides for silent. Now two attempts that have met in vain are judged by their outlines. The cheat is
refuted, and still gets no verdict.

## What it costs, and what it showed

| `drill load`, 40,000 runs of 32 to 512 steps, alternately, on a busy machine | processor time of a node, for each job |
| --- | --- |
| before (the parent of a390274) | 251, 262 and 272 µs |
| after | 285, 299 and 304 µs |

That is 13% more on the shortest jobs, whose outline is about half as large as their output. The rates were too noisy to compare. Two earlier
pairs of runs, under a heavier load, had shown no clear difference (191 and 254 µs before, 227 and 218 after).

With a third of twelve machines lying and then silent, no job of 1,600 was replayed, and the coordinators took 2.2%
of eight cores, against 1.5% on a calm night of that size.

A lone honest owner used to get its result through, with a replay as the second word, if its partner went silent. Now it waits for a second
owner, as it always did when its partner was convicted.
