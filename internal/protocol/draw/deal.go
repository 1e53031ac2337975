package draw

import (
	"math/bits"
	"math/rand/v2"
	"slices"
)

// A Deal shuffles tickets over jobs whose roots are all logged. Each ticket makes its party the checker of one job.
// Separate draws would leave some party with one check too many, and a small batch would wait a whole run for that.
//
// Assume that the colluders chose both the jobs and the tickets. There are n of each. Party p has q(p) tickets, and
// no party went first in more than F jobs. Every deal in which no party checks itself is equally likely.
//
// Why this bounds the odds: take a job whose first is the colluder a, and let the other colluders have Q tickets.
// Take any deal in which the job has one of those, p's. It can swap that for any honest ticket whose job p did not
// start, and there are at least n - Q - q(a) - F of those. Each deal that results comes from at most Q others. So the
// colluders get the job with a chance of at most Q / (n - q(a) - F). No swap touches another job that they have won, so
// the same holds however many others they are known to have won. [Deal.Fair] compares that chance with a draw's,
// party by party. So k lies all win no more often than the bound for k separate draws allows. See journal/dealing.md.
type Deal struct {
	// Firsts has the party whose root is to be checked, for each job. Parties are known by their index in Weights.
	Firsts, Tickets []int
	Weights         []uint64
	Share           float64
}

// A shuffle is repeated at most so often. One with [Deal.Clashes] of 6 then fails about once in 25,000.
const maxShuffles = 4096

// Fair reports whether the deal gives no party a better chance at any job than the best ranking would in a draw.
func (d Deal) Fair() bool {
	var total uint64
	for _, weight := range d.Weights {
		total += weight
	}
	tickets, firsts, mostFirsts := count(d.Tickets), count(d.Firsts), 0
	for _, jobs := range firsts {
		mostFirsts = max(mostFirsts, jobs)
	}
	for a := range firsts {
		among, line := len(d.Tickets)-tickets[a]-mostFirsts, Needed(total-d.Weights[a], d.Share)
		for p, q := range tickets {
			if among <= 0 || p != a && exceeds(uint64(q), uint64(among), d.Weights[p], line) {
				return false
			}
		}
	}
	return len(d.Firsts) == len(d.Tickets)
}

// exceeds reports whether a/b is more than c/d.
func exceeds(a, b, c, d uint64) bool {
	adHigh, adLow := bits.Mul64(a, d)
	cbHigh, cbLow := bits.Mul64(c, b)
	return adHigh > cbHigh || adHigh == cbHigh && adLow > cbLow
}

// Clashes returns how many jobs one shuffle gives to their own first, on average.
func (d Deal) Clashes() float64 {
	tickets, pairs := count(d.Tickets), 0
	for _, a := range d.Firsts {
		pairs += tickets[a]
	}
	return float64(pairs) / float64(len(d.Tickets))
}

// Shuffle returns the checker of each job, or nil if it has found no deal without a clash. It starts afresh after
// one. To mend it by a swap would make some deals likelier than others.
func (d Deal) Shuffle(chance *rand.Rand) []int {
	dealt := slices.Clone(d.Tickets)
	for range maxShuffles {
		i := 0
		for ; i < len(dealt); i++ {
			j := i + chance.IntN(len(dealt)-i)
			if dealt[i], dealt[j] = dealt[j], dealt[i]; dealt[i] == d.Firsts[i] {
				break
			}
		}
		if i == len(dealt) {
			return dealt
		}
	}
	return nil
}

func count(parties []int) map[int]int {
	times := map[int]int{}
	for _, p := range parties {
		times[p]++
	}
	return times
}
