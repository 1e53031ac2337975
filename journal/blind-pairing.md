# Blind pairing

## The problem

When both attempts of a job start together, two colluders know whether they hold both. They lie only then, and are never caught. With 10% of
the fleet that is up to 400 wrong outputs a night.

## The options

Both are built, and a batch chooses with `--both-at-once` (3e53189).

- **Both at once.** A job takes one run time.
- **Blind.** The second attempt is granted only once the first root is logged. A job takes two run times, and a liar has to gamble.

A large batch keeps every slot busy either way, so blindness should cost only at its end. To keep that small, the last two jobs for each slot all
start before any more second attempts do. Those then fill the fleet until the end.

These are modelled batches on 300 slots of uneven speed (`go test ./internal/testbed/sim -full -run Blind -v`).

| batch | blind | both at once |
| --- | --- | --- |
| 4,000 jobs of 5 minutes | 56 min 28 s | 57 min 8 s |
| 400 of those | 8 min 1 s | 7 min 23 s |
| 20 of those | 6 min 32 s | 4 min 58 s |
| 20 jobs of 48 hours | 62.5 h | 47.6 h |
| 20,000 jobs of 0.1 s | 6.9 s | 6.9 s |

That is one seed, at 440106f. The first row is noise: a few commits earlier, blind was 2% slower. The run times are those of the slowest machine.

## The choice

Blind is the default. It costs a night a few percent at most, and a batch that is smaller than the fleet up to one more run time. A lab that
waits for one long job, and trusts its two owners not to collude, can turn it off.

## Wrong guesses

- We thought that the order of grants was enough. It is not, if an accomplice can arrange to be next: see [the draw](tickets.md).
- A spare for a late first attempt looked harmless. A review and the [exhaustive search](search.md) both found that it could put two
  colluders on one job before either had committed. That was fixed in 9051bda.
