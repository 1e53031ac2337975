package worker

import (
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// OwnBytes is the memory that a worker needs besides its jobs'.
	OwnBytes = 100e6

	// Under a limit on disk, inputs that no attempt needs may keep this share of it.
	cacheShare = 8

	// From this size, a job's garbage is too large to wait for the collector.
	largeJobBytes = 32 << 20
)

// memoryForJobs returns what the limit leaves for jobs, or zero if there is none.
func (cfg *Config) memoryForJobs() uint64 {
	if cfg.MemoryBytes == 0 {
		return 0
	}
	return max(cfg.MemoryBytes, OwnBytes+1) - OwnBytes
}

func (cfg *Config) diskForJobs() uint64 { return cfg.DiskBytes - cfg.DiskBytes/cacheShare }

func (cfg *Config) diskForCache() int64 {
	if cfg.DiskBytes == 0 && cfg.InPlace == nil {
		return spareBytes
	}
	return int64(cfg.DiskBytes / cacheShare)
}

// makeRoom returns the last large job's memory before the next takes its own.
// Left alone, the collector lets garbage grow to the size of what is in use.
//
// An executable's memory is in another process. A short job leaves next to no garbage here, and a collection would
// cost more than its run. So for those it waits until enough has been allocated.
func makeRoom(spec *pb.Spec) {
	if resources.DataBytes(spec) < largeJobBytes {
		return
	}
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(allocated)
	if now := allocated[0].Value.Uint64(); program.KindOf(spec) != program.Executable || now >= allocatedWhenFreed.Load()+largeJobBytes {
		allocatedWhenFreed.Store(now)
		debug.FreeOSMemory()
	}
}

var allocatedWhenFreed atomic.Uint64

func describeLimit(bytes uint64) string {
	if bytes == 0 {
		return "unlimited"
	}
	return humanize.Bytes(bytes)
}

func describeDeadline(deadline time.Time) string {
	if deadline.IsZero() {
		return "none"
	}
	return time.Until(deadline).Round(time.Second).String()
}
