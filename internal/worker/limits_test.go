package worker

import (
	"runtime"
	"testing"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestShortJobsOfAnExecutableDoNotEachForceACollection(t *testing.T) {
	const jobs = 100
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range jobs {
		makeRoom(&pb.Spec{Bundle: &pb.Bundle{MemoryBytes: 64 << 20, DiskBytes: 64 << 20}})
	}
	if runtime.ReadMemStats(&after); after.NumForcedGC-before.NumForcedGC > jobs/2 {
		t.Errorf("%d jobs forced %d collections", jobs, after.NumForcedGC-before.NumForcedGC)
	}
}
