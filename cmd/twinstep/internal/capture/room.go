package capture

import "math"

// A room says how much more than the trial a job may use. Only a worker that has all of the limit can take the job, so a large need is given a smaller factor.
type room struct {
	factor, largeFactor     float64
	largeExtraMiB, leastMiB float64
}

// Most models take their memory at the start, but write their files as they go. A trial that was cut short has seen only some of those.
var (
	memoryRoom   = room{factor: 2, largeFactor: 1.25, largeExtraMiB: 256, leastMiB: 64}
	diskRoom     = room{factor: 4, largeFactor: 1.5, largeExtraMiB: 1024, leastMiB: 64}
	cutShortRoom = room{factor: 4, largeFactor: 4, leastMiB: 1024}
)

func (r room) limitMiB(usedBytes uint64) uint32 {
	const unitMiB = 16
	usedMiB := float64(usedBytes) / (1 << 20)
	return unitMiB * uint32(math.Ceil(max(r.leastMiB, min(r.factor*usedMiB, r.largeFactor*usedMiB+r.largeExtraMiB))/unitMiB))
}

// setLimits never lowers one that an earlier trial has set.
func (c *Check) setLimits() {
	set := func(flag string, limit *uint32, miB uint32) {
		if !c.Given(flag) && (c.Limits.Captured == nil || miB > *limit) {
			*limit = miB
		}
	}
	disk := diskRoom
	if !c.Seen.Exited {
		disk = cutShortRoom
	}
	set("memory-mib", &c.Limits.memoryMiB, memoryRoom.limitMiB(c.Seen.MemoryBytes)+c.storedCodeMiB())
	c.Limits.peakBytes = max(c.Limits.peakBytes, (c.Seen.PeakBytes>>20+1+uint64(c.storedCodeMiB()))<<20)
	set("disk-mib", &c.Limits.diskMiB, disk.limitMiB(c.Seen.DiskBytes))
}
