package whole

import (
	"maps"
	"math"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// This file chooses a build's meters and their weights from the profile of a trial. It decides only
// how even and how cheap the steps are: any choice gives the same result, and steps that end.

// A window is a stretch of a trial.
type window struct {
	instructions float64
	// surplus is the weight that it wants beyond those.
	surplus    float64
	stateBytes uint64
	runs       []blockRuns
}

type blockRuns struct{ addr, runs uint64 }

func instructionsIn(windows []window) (total float64) {
	for _, w := range windows {
		total += w.instructions
	}
	return total
}

// A candidate is a meter that could be placed.
type candidate struct {
	// block is the address of the shortest block that holds its spot.
	block    uint64
	unrolled bool
	// hits says how often it would have counted in each window in which it would have.
	hits []hit
}

type hit struct {
	window int
	times  float64
	// cost is in instructions.
	cost float64
}

const (
	maxMeters = 128
	// To go through a meter's stub takes about as long as this many instructions, and to count within an unrolled loop as this many.
	stubCost, countCost = 12, 8
	// A meter that is seldom passed costs nothing, but is a poor measure of a job whose inner loops are
	// longer or shorter than the trial's. So each doubling of the instructions between two hits, beyond
	// fineInstructions, is taken to be as bad as this share of the time.
	fineInstructions, doublingCost = 1 << 14, 0.002
	// A meter is worth having if it lowers the cost by this share of the trial.
	leastGain = 0.001
	// A trial of fewer instructions is mostly start-up.
	shortTrial = 1 << 28
)

// unmeteredCosts are what a window with no meter is taken to cost, in successive rounds of choosing. In the end that
// is worse than to meter the tightest loop. It starts low, or a costly meter would win just for being in every window.
var unmeteredCosts = []float64{0.1, 0.4, 20}

// A choice is the meters that have been chosen so far.
type choice struct {
	seen    *profile
	windows []window
	chosen  []candidate
	meters  []image.Meter
	hits    []float64 // of them all, in each window
}

// fit returns meters whose weights add up to about the instructions of each window.
func fit(seen *profile) []image.Meter {
	windows := joinShort(seen.windows)
	c, all := choice{seen: seen, windows: windows, hits: make([]float64, len(windows))}, candidates(seen, windows)
	for _, cost := range unmeteredCosts {
		c.addBest(slices.Clone(all), cost)
	}
	weights := c.weights()
	if instructionsIn(windows) >= shortTrial {
		weights = c.addOutermost(all, weights)
	}
	if seen.steady > 0 { // it has had a long start-up, whose phases may have little code in common
		weights = c.fillGaps(all, weights)
	}
	for i, weight := range weights {
		c.meters[i].Weight = uint32(min(max(math.Round(weight), 1), image.MaxWeight))
	}
	return c.meters
}

// joinShort joins the early windows of all but the shortest trials. Or else a meter that is passed
// once in each time step would miss some of them, and lose to a costly one in the inner loop.
func joinShort(windows []window) (joined []window) {
	const mostWindows = 64
	total := instructionsIn(windows)
	if total < shortTrial {
		return windows
	}
	for _, w := range windows {
		if len(joined) == 0 || joined[len(joined)-1].instructions >= total/mostWindows {
			joined = append(joined, window{})
		}
		last := &joined[len(joined)-1]
		last.instructions, last.runs = last.instructions+w.instructions, append(last.runs, w.runs...)
		last.surplus += w.surplus
	}
	return joined
}

// addBest adds the candidate that gains most, for as long as any is worth it.
func (c *choice) addBest(left []candidate, unmeteredCost float64) {
	total := instructionsIn(c.windows)
	for len(c.chosen) < maxMeters {
		// Gains fall as meters are added, so a candidate that is not worth it now is dropped.
		best, bestGain, kept := -1, 0.0, left[:0]
		for _, m := range left {
			if gain := c.gain(m, unmeteredCost); gain > leastGain*total {
				if kept = append(kept, m); gain > bestGain {
					best, bestGain = len(kept)-1, gain
				}
			}
		}
		if best < 0 {
			return
		}
		c.add(kept[best])
		left = slices.Delete(kept, best, best+1)
	}
}

// gain returns how much a meter would lower the cost of the trial, in instructions.
func (c *choice) gain(m candidate, unmeteredCost float64) (gain float64) {
	coarseness := func(instructions, hits float64) float64 {
		if hits == 0 {
			return instructions * unmeteredCost
		}
		return instructions * doublingCost * math.Log2(1+instructions/hits/fineInstructions)
	}
	for _, h := range m.hits {
		instructions, hits := c.windows[h.window].instructions, c.hits[h.window]
		gain += coarseness(instructions, hits) - coarseness(instructions, hits+h.times) - h.cost
	}
	return gain
}

// add does nothing if there is no room for the meter, or if it is there already.
func (c *choice) add(m candidate) {
	meter, ok := c.seen.image.RoomFor(m.block, m.unrolled, c.seen.blocks)
	if !ok || meter.Pattern != "" && !image.HasRoomForPattern(c.meters) || slices.ContainsFunc(c.chosen, func(other candidate) bool { return other.block == m.block }) {
		return
	}
	c.meters, c.chosen = append(c.meters, meter), append(c.chosen, m)
	for _, h := range m.hits {
		c.hits[h.window] += h.times
	}
}

// candidates returns a plain meter for each spot that the trial passed, and an unrolled one if the spot is in a short loop.
func candidates(seen *profile, windows []window) (all []candidate) {
	type spot struct {
		image.Spot
		plain, unrolled candidate
	}
	spots, ofBlock := map[uint64]*spot{}, map[uint64]*spot{}
	for n, w := range windows {
		passes, runs := map[*spot]float64{}, map[uint64]float64{}
		for _, b := range w.runs {
			s, known := ofBlock[b.addr]
			if !known {
				if found, ok := seen.image.SpotIn(image.Block{Addr: b.addr, Page: seen.blocks[b.addr]}); ok {
					if s = spots[found.Addr]; s == nil {
						s = &spot{Spot: found}
					}
					spots[found.Addr], s.plain.block = s, max(s.plain.block, b.addr)
				}
				ofBlock[b.addr] = s
			}
			if runs[b.addr] += float64(b.runs); s != nil {
				passes[s] += float64(b.runs)
			}
		}
		for s, times := range passes {
			if s.plain.hits = append(s.plain.hits, hit{n, times, stubCost * times}); s.Copies > 0 {
				// It counts in the first turn of the loop, and then once in each round of its copies.
				var entries float64
				for _, exit := range s.Exits {
					entries += runs[exit]
				}
				entries = min(entries, times)
				rounds := (times - entries) / float64(s.Copies)
				s.unrolled.hits = append(s.unrolled.hits, hit{n, entries + rounds, stubCost*entries + countCost*rounds})
			}
		}
	}
	for _, addr := range slices.Sorted(maps.Keys(spots)) {
		s := spots[addr]
		all = append(all, s.plain, candidate{s.plain.block, true, s.unrolled.hits})
	}
	return all
}

// weights shares out each window's instructions among the hits in it, in proportion to the weights so
// far, and repeats that until they have settled. This is the usual way to fit weights that cannot be negative.
func (c *choice) weights() []float64 {
	const rounds = 100
	meters, windows, hits := c.chosen, c.windows, c.hits
	wanted, carried := make([]float64, len(windows)), 0.0
	for n, w := range windows {
		if carried += w.instructions + w.surplus; hits[n] > 0 {
			wanted[n], carried = carried, 0
		}
	}
	weights := slices.Repeat([]float64{1}, len(meters))
	for range rounds {
		sums := make([]float64, len(windows))
		for i, m := range meters {
			for _, h := range m.hits {
				sums[h.window] += weights[i] * h.times
			}
		}
		for i, m := range meters {
			var share, times float64
			for _, h := range m.hits {
				share, times = share+h.times*wanted[h.window]/sums[h.window], times+h.times
			}
			weights[i] *= share / times
		}
	}
	return weights
}
