// Package reputation decides how much work a party is trusted with, from what it
// has done. Nothing here is blame: only a verdict with evidence is that.
//
// A worker earns suspicion for what may be bad luck, such as a timeout
// (suspicion.go). An owner has a window, which limits the work that it may hold and
// grows as other owners confirm its results (window.go).
package reputation

import (
	"math"
	"time"
)

// Suspicion is counted in thousandths of a timeout. The ledger adds one of the
// first two amounts for each outage, however many attempts that outage cost.
const (
	ForGivingBack = 250
	ForTimeout    = 1000
	// The worker's root was refuted, and no dispute named the step.
	ForLostRoot = 2000
	// What followed a drift was no drift.
	ForGarbage = 4000

	// Suspect is the suspicion from which a worker gets less work.
	Suspect = 3000

	maxSuspicion = 30_000
)

// FadeEvery is how often all suspicion fades. That halves it in about an hour.
const FadeEvery = 5 * time.Minute

// Raise returns a suspicion with an amount added.
func Raise(suspicion, amount uint32) uint32 { return min(maxSuspicion, suspicion+amount) }

// Fade returns a suspicion after one confirmed result, or after [FadeEvery].
func Fade(suspicion uint32) uint32 { return suspicion * 15 / 16 }

// Restrict returns the window that a worker starts with, in place of start. A suspect
// worker's is one slot, and each further timeout halves that.
func Restrict(start float64, suspicion uint32) float64 {
	if suspicion < Suspect {
		return start
	}
	return math.Exp2(-float64(suspicion-Suspect) / ForTimeout)
}

// ConvictionMemory is how long after a conviction an owner's new workers start on probation.
const ConvictionMemory = 30 * 24 * time.Hour

// Probation returns the extra suspicion on a worker that enrolled soon after a
// conviction, since it may be the same machine under a new name. vouched counts its
// own accepted jobs, of which it needs at most 19 to be suspect no more.
//
// The amount follows the share of the owner's proven workers that were convicted.
// So idle names cannot dilute it, and one bad machine in a thousand costs nothing.
func Probation(convicted, proven uint32, vouched uint64) uint32 {
	const heaviest, servedPerJob = 12_000, 500
	probation := heaviest * uint64(convicted) / uint64(max(proven, convicted, 1))
	return uint32(probation - min(probation, vouched*servedPerJob))
}
