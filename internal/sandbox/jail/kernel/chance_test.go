package kernel

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

func TestEachJobOfALargeBatchBeginsInAnotherSecond(t *testing.T) {
	const batch, jobs = 0x9e37_79b9 << 32, 40_000
	const startUp = 100 * time.Millisecond
	k, places := newKernel(t), map[time.Duration]uint64{}
	for place := range uint64(jobs) {
		k.job.Seed = batch + place + 1
		k.lane.clock.set()
		late := (time.Duration(image.Shift(k.mm.memory)) + startUp).Truncate(time.Second)
		if other, isTaken := places[late]; isTaken {
			t.Fatalf("jobs %d and %d both begin %v after the trial", other, place, late)
		}
		if places[late] = place; uint64(late/time.Second) != place {
			t.Fatalf("job %d begins %v after the trial", place, late)
		}
	}
}
