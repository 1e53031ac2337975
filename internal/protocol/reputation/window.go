package reputation

import "math"

const (
	// DefaultSlots is where the window of an owner starts if the operator has not
	// declared its size.
	DefaultSlots = 32

	// A window grows by this many slots for each slot whose results are confirmed.
	growth = 6
	// A record remembers about this many run times.
	memoryRuns = 2
	// Each slot of a window may have this many results that await confirmation.
	unconfirmedPerSlot = 4
)

// A Record is the recent past of an owner or a worker. It holds rates and not
// totals, so nobody can save up a large window and spend it in one wave.
//
// Work is measured in runs: one slot, kept busy for the time of a typical run.
type Record struct {
	// Confirmed is how many slots' worth of its results others have confirmed of late.
	Confirmed float64
	// Lost is the runs that it has lately given back, let time out or had refuted.
	// Each goes on taking up a slot of its window until it has faded.
	Lost float64
}

// Confirm counts runs that another owner has confirmed.
func (r *Record) Confirm(runs float64) { r.Confirmed += runs / memoryRuns }

// Lose counts runs that came to nothing.
func (r *Record) Lose(runs float64) { r.Lost += runs }

// Pass lets so many run times pass. Confirmed work fades only while the cluster is
// busy, so that an owner keeps its window from one night to the next.
func (r *Record) Pass(runs float64, busy bool) {
	kept := math.Exp(-runs / memoryRuns)
	if r.Lost *= kept; busy {
		r.Confirmed *= kept
	}
}

// Window returns how many slots may be running at once, for a party whose window
// started at so many. It may be less than one.
func (r Record) Window(start float64) float64 {
	return (start+growth*r.Confirmed)*(1-r.LostShare()) - r.Lost
}

// MaxUnconfirmed returns how many runs a party may hold, finished ones included,
// before it is given no new job.
func (r Record) MaxUnconfirmed(start float64) float64 {
	return unconfirmedPerSlot * max(r.Window(start), 1)
}

// LostShare returns the share of its recent runs that came to nothing. One slot's
// worth of good work is assumed, so that a single loss does not make it all of them.
func (r Record) LostShare() float64 { return r.Lost / (r.Lost + memoryRuns*(r.Confirmed+1)) }

// Start returns the window that an owner starts with, from the slots that the
// operator declared, if any.
func Start(declared uint32) float64 {
	if declared == 0 {
		return DefaultSlots
	}
	return float64(declared)
}
