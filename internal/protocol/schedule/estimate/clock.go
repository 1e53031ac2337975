package estimate

import (
	"math"
	"time"
)

// At converts a reading of the cluster's clock to this leader's.
func (s *State) At(clockMs int64) time.Duration { return Milliseconds(clockMs) - s.Epoch }

// Negligible returns a delay that does not matter beside a run of this length.
func Negligible(run time.Duration) time.Duration { return min(run/NegligibleDelaysPerRun, time.Second) }

// Longest caps every estimate, so that sums of them cannot overflow.
const Longest = 30 * 24 * time.Hour

// Never is later than any time.
const Never = time.Duration(math.MaxInt64)

func Duration(ns float64) time.Duration { return time.Duration(min(ns, float64(Longest))) }

func Milliseconds(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

func Scale(d time.Duration, factor float64) time.Duration { return Duration(float64(d) * factor) }

func TimeToMove(bytes uint64, bytesPerSecond float64) time.Duration {
	return Scale(time.Second, float64(bytes)/bytesPerSecond)
}
