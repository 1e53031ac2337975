package verifier

import (
	"context"
	"runtime"
	"runtime/debug"

	"golang.org/x/sync/semaphore"

	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Jobs are told apart by their memory, as memoryBytes counts it.
const (
	maxSmallBytes  = 256 << 10
	maxMediumBytes = 32 << 20
	// The large jobs under examination take this much in all, unless one alone
	// takes more.
	largeLineBytes = 2 << 30

	testsAtOnce = 4
)

// lines are where answers wait for the referee. There are three, since a job may
// keep the referee for a millisecond, a second or many minutes.
type lines struct {
	small, medium, large *semaphore.Weighted
	// Admission tests on all but large jobs. A program may hang in one.
	tests *semaphore.Weighted
}

func newLines() lines {
	cores := int64(runtime.GOMAXPROCS(0))
	return lines{
		small: semaphore.NewWeighted(cores), medium: semaphore.NewWeighted(halfOf(cores)),
		large: semaphore.NewWeighted(largeLineBytes), tests: semaphore.NewWeighted(testsAtOnce),
	}
}

func halfOf(cores int64) int64 { return (cores + 1) / 2 }

// memoryBytes returns the memory that a job counts for. A step function with no more than
// the default limit counts only for its data, since most touch little else and would
// crowd the large line. One that has asked for more is taken at its word.
func memoryBytes(spec *pb.Spec) int64 {
	size := resources.DataBytes(spec) // which includes an executable's limit
	if limit := spec.GetBundle().GetMemoryBytes(); !trace.Chunked(spec) && limit > bundle.DefaultLimits.MemoryBytes {
		size += limit
	}
	return int64(size)
}

func (l lines) enterToSetTest(ctx context.Context, spec *pb.Spec) (leave func(), err error) {
	if memoryBytes(spec) > maxMediumBytes {
		return l.enter(ctx, spec)
	}
	return func() { l.tests.Release(1) }, l.tests.Acquire(ctx, 1)
}

func (l lines) enter(ctx context.Context, spec *pb.Spec) (leave func(), err error) {
	memory := memoryBytes(spec)
	if memory <= maxMediumBytes {
		line := l.medium
		if memory <= maxSmallBytes {
			line = l.small
		}
		return func() { line.Release(1) }, line.Acquire(ctx, 1)
	}
	weight := min(max(memory, largeLineBytes/halfOf(int64(runtime.GOMAXPROCS(0)))), largeLineBytes)
	return func() {
		if resources.DataBytes(spec) > maxMediumBytes {
			debug.FreeOSMemory() // or the next job's states would come on top of this one's garbage
		}
		l.large.Release(weight)
	}, l.large.Acquire(ctx, weight)
}
