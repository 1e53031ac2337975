// Package draw chooses the party that checks a result.
//
// Two parties that tell the same lie can have it accepted, so the odds against
// colluders are the odds of this choice. They rest on this package alone, and on
// two inputs that no worker has a say in: the weights, which the operator sets, and a
// random number that is made after the result was logged.
//
// The third input is a ranking, which says which parties would finish soonest. It
// is made from what workers claim, so assume that the colluders wrote it.
//
// The draw lays the parties' weights end to end in the order of the ranking, cuts
// that line off at a fixed share of the total weight, and picks a point on what is
// left. The party that owns the point is drawn.
//
// Why this bounds the odds: the line that is left has a length of at least share × total,
// whatever the ranking is. Each party is on it at most once, so colluders with a weight
// of c own at most c of it. Their chance is therefore at most c / (share × total). With a
// share of one half, that is twice their part of the weight.
//
// A party that the ranking leaves out, because it is offline for instance, still counts
// in the total. If the ranked parties do not reach the cut, the job waits for a while,
// and then the referee stands in for the rest of the line. The line is as long as ever, so the
// bound holds. Shortening it instead would hand the job to whoever is online.
package draw

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// DefaultShare is the share of the weight that a draw is held among, unless a batch
// says otherwise. journal/runs/attacking-the-draw.md compares it with three quarters.
const DefaultShare = 0.5

// LeastShare is the smallest share that a batch may ask for. Below it, a few small
// colluders could win every draw.
const LeastShare = 0.1

// StandIn owns the end of a line that the ranked parties do not fill. A lot that falls there means a trusted replay.
const StandIn = -1

// Needed returns the weight that a shortlist must hold. It is never zero.
func Needed(total uint64, share float64) uint64 {
	return max(1, uint64(math.Ceil(float64(total)*share)))
}

// A Line is the weights of the ranked parties, laid end to end. It serves many jobs, so that
// a draw takes a time that grows only with the logarithm of the number of parties.
type Line struct {
	parties []int
	starts  []uint64 // where each party's part starts, and lastly where the line ends
	places  []int    // by party, from 1. Zero is not on the line.
	weights []uint64
	total   uint64
}

// Lay makes a line. A party is known by its index in weights, and has a weight of zero if it may not be
// drawn. The ranking lists parties, best first. It may leave any out, and may repeat them.
func Lay(weights []uint64, ranking []int) *Line {
	l := &Line{starts: make([]uint64, 1, len(ranking)+1), places: make([]int, len(weights)), weights: weights}
	for _, weight := range weights {
		l.total += weight
	}
	for _, party := range ranking {
		if l.places[party] == 0 && weights[party] > 0 {
			l.parties, l.starts = append(l.parties, party), append(l.starts, l.starts[len(l.parties)]+weights[party])
			l.places[party] = len(l.parties)
		}
	}
	return l
}

// A Move treats one party differently in one job's draw. A tier above zero puts it
// behind all parties of a lower one. Those that are not moved have tier zero.
type Move struct{ Party, Tier int }

const (
	// LeftOut is the tier of a party that is taken off the line, and still counts in the total.
	LeftOut = -1
	// Barred is that of a party that may not check the job, and so has no weight.
	Barred = -2
)

// A Shortlist is a line as it is for one job, among whose first parties one is drawn.
type Shortlist struct {
	line      *Line
	stretches []stretch
	// Total is the weight of all parties that may check the job, and Ranked is the part of it that is on the line.
	Total, Ranked uint64
	cut           uint64
}

// A stretch is the parties of a line from one place up to another. No two of a shortlist's overlap.
type stretch struct{ from, to, tier int }

// With returns the line after some moves, which it sorts. If a party has several, the lowest tier counts.
func (l *Line) With(moves []Move) Shortlist {
	slices.SortFunc(moves, func(a, b Move) int {
		return cmp.Or(l.places[a.Party]-l.places[b.Party], a.Party-b.Party, a.Tier-b.Tier)
	})
	s, next := Shortlist{line: l, Total: l.total, stretches: make([]stretch, 0, 2*len(moves)+1)}, 0
	add := func(from, to, tier int) {
		if from < to && tier >= 0 {
			s.stretches, s.Ranked = append(s.stretches, stretch{from, to, tier}), s.Ranked+l.starts[to]-l.starts[from]
		}
	}
	for _, m := range slices.CompactFunc(moves, func(a, b Move) bool { return a.Party == b.Party }) {
		if m.Tier == Barred {
			s.Total -= l.weights[m.Party]
		}
		if place := l.places[m.Party]; place > 0 {
			add(next, place-1, 0)
			add(place-1, place, m.Tier)
			next = place
		}
	}
	add(next, len(l.parties), 0)
	slices.SortStableFunc(s.stretches, func(a, b stretch) int { return a.tier - b.tier })
	return s
}

// FirstTier returns the weight of the best tier that has any.
func (s Shortlist) FirstTier() (weight uint64) {
	for _, part := range s.stretches {
		if part.tier == s.stretches[0].tier {
			weight += s.line.starts[part.to] - s.line.starts[part.from]
		}
	}
	return weight
}

// Cut ends the line at a share of a weight. The odds are bounded if that weight is [Shortlist.Total].
// It reports false if the ranked parties do not reach so far. The rest of the line is then [StandIn]'s.
func (s Shortlist) Cut(weight uint64, share float64) (Shortlist, bool) {
	s.cut = Needed(weight, share)
	return s, s.Ranked >= s.cut
}

// Pick returns the party that a uniformly random lot falls on.
func (s Shortlist) Pick(lot uint64) int {
	point, _ := bits.Mul64(lot, s.cut)
	return s.owner(point)
}

func (s Shortlist) owner(point uint64) int {
	for _, part := range s.stretches {
		starts := s.line.starts
		if point += starts[part.from]; point < starts[part.to] {
			after, _ := slices.BinarySearch(starts, point+1)
			return s.line.parties[after-1]
		}
		point -= starts[part.to]
	}
	return StandIn
}

// Weight returns the length of the line. A party's chance is at most its weight over this.
func (s Shortlist) Weight() uint64 { return s.cut }

// Last returns the worst-ranked party that can be drawn, or [StandIn] if none can.
func (s Shortlist) Last() int { return s.owner(max(min(s.cut, s.Ranked), 1) - 1) }
