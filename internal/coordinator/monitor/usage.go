package monitor

import (
	"fmt"
	"os"
	"runtime/metrics"
)

// memoryBytes returns the resident set on Linux. Elsewhere it returns what the
// Go runtime holds, which is nearly all of that.
func memoryBytes() uint64 {
	var sizePages, residentPages uint64
	statm, _ := os.ReadFile("/proc/self/statm")
	if _, err := fmt.Sscan(string(statm), &sizePages, &residentPages); err == nil {
		return residentPages * uint64(os.Getpagesize())
	}
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}
