package whole

import (
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// This file adds meters that fit.go has no use for, since they make no step of the trial finer or cheaper. They keep steps from getting too long.
//
// The best meters may all lie in one branch, which falls silent as a model settles. Its job would then go on in translation. Counts do not show
// which code is a branch. But of all that runs steadily in the last part of a trial, what runs least often is mostly the loop of the time steps.
// So that gets a meter too, which costs nothing, and half of the weight. Either half then ends a step well within its patience.

const (
	// The last part is one in this many of the windows.
	lateParts = 4
	// No window has more than this many times the hits that its instructions call for, and no late one as many times fewer.
	mostUnsteadiness = 1.6
)

// addOutermost takes the weights of the meters so far, and returns the new ones.
func (c *choice) addOutermost(all []candidate, weights []float64) []float64 {
	firstLate := len(c.windows) - len(c.windows)/lateParts
	late := instructionsIn(c.windows[firstLate:])
	steady := slices.DeleteFunc(slices.Clone(all), func(m candidate) bool {
		return m.unrolled || !c.isSteady(m, firstLate, m.hitsFrom(firstLate)/late)
	})
	slices.SortStableFunc(steady, func(a, b candidate) int { return cmp.Compare(a.hitsFrom(firstLate), b.hitsFrom(firstLate)) })
	for _, m := range steady {
		hits := m.hitsFrom(firstLate)
		if stubCost*hits > leastGain*late {
			break
		}
		c.add(m)
		if at := slices.IndexFunc(c.chosen, func(other candidate) bool { return other.block == m.block && !other.unrolled }); at >= 0 {
			weights = append(weights, 0)[:len(c.chosen)]
			for i, other := range c.chosen {
				if other.hitsFrom(firstLate) > other.hitsFrom(0)/(2*lateParts) { // or else it is for the start-up
					weights[i] /= 2
				}
			}
			weights[at] += late / hits / 2
			break
		}
	}
	return weights
}

func (m candidate) hitsFrom(window int) (times float64) {
	for _, h := range m.hits {
		if h.window >= window {
			times += h.times
		}
	}
	return times
}

// isSteady takes the hits that a candidate has for each instruction of the late windows.
func (c *choice) isSteady(m candidate, firstLate int, rate float64) bool {
	lateWindows := 0
	for _, h := range m.hits {
		due := rate * c.windows[h.window].instructions
		if h.times > mostUnsteadiness*due+1 || h.window >= firstLate && h.times < due/mostUnsteadiness {
			return false
		} else if h.window >= firstLate && h.window < len(c.windows)-1 {
			lateWindows++
		}
	}
	return lateWindows > 0 && lateWindows == len(c.windows)-1-firstLate // the very last may be short
}

// fillGaps is for windows that get far too little weight, because their meters are passed much more often elsewhere.
// It adds those that make up most of what is lacking, each with a weight that is too heavy for no window.
func (c *choice) fillGaps(all []candidate, weights []float64) []float64 {
	const leastShare, leastWeight, mostTries = 1.0 / 3, 100 * stubCost, 32
	wanted, lacking := make([]float64, len(c.windows)), make([]float64, len(c.windows))
	for n, w := range c.windows {
		wanted[n], lacking[n] = w.instructions+w.surplus, w.instructions+w.surplus
	}
	count := func(m candidate, weight float64) {
		for _, h := range m.hits {
			lacking[h.window] -= weight * h.times
		}
	}
	for i, m := range c.chosen {
		count(m, weights[i])
	}
	left := slices.DeleteFunc(slices.Clone(all), func(m candidate) bool { return m.unrolled })
	for try := 0; try < mostTries && len(c.chosen) < maxMeters; try++ {
		best, bestWeight, bestGain := -1, 0.0, leastGain*instructionsIn(c.windows)
		for i, m := range left {
			weight, gain := float64(image.MaxWeight), 0.0
			for _, h := range m.hits {
				weight = min(weight, max(lacking[h.window], wanted[h.window]*leastShare)/h.times)
			}
			for _, h := range m.hits {
				if lacking[h.window] > wanted[h.window]*(1-leastShare) {
					gain += weight * h.times
				}
			}
			if weight >= leastWeight && gain > bestGain {
				best, bestWeight, bestGain = i, weight, gain
			}
		}
		if best < 0 {
			break
		} else if c.add(left[best]); len(c.chosen) > len(weights) {
			weights = append(weights, bestWeight)
			count(left[best], bestWeight)
		}
		left = slices.Delete(left, best, best+1)
	}
	return weights
}
