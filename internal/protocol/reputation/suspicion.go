// Package reputation says how much suspicion a worker earns for what may be bad luck, such as a timeout, and how
// that fades.
//
// A suspect worker gets less work. Suspicion is never blame: only a verdict with evidence is that.
package reputation

import "time"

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
