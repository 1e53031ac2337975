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
	small, medium, large *line
	// Admission tests on all but large jobs. A program may hang in one.
	tests *semaphore.Weighted

	passes *passes
}

type line struct {
	*semaphore.Weighted
	size int64
}

func newLine(size int64) *line { return &line{semaphore.NewWeighted(size), size} }

func newLines() lines {
	cores := int64(runtime.GOMAXPROCS(0))
	return lines{
		small: newLine(cores), medium: newLine(halfOf(cores)), large: newLine(largeLineBytes),
		tests: semaphore.NewWeighted(testsAtOnce), passes: new(passes),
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

// enterFor is enter for an answer from one of an owner's workers.
func (l lines) enterFor(owner string) func(context.Context, *pb.Spec) (leave func(), err error) {
	return func(ctx context.Context, spec *pb.Spec) (func(), error) {
		line, weight := l.lineOf(spec)
		handBack, err := l.passes.take(ctx, owner, line, line.size/weight)
		if err != nil {
			return nil, err
		}
		leave, err := l.enter(ctx, spec)
		if err != nil {
			handBack()
			return nil, err
		}
		return func() { leave(); handBack() }, nil
	}
}

func (l lines) enter(ctx context.Context, spec *pb.Spec) (leave func(), err error) {
	line, weight := l.lineOf(spec)
	return func() {
		if resources.DataBytes(spec) > maxMediumBytes {
			debug.FreeOSMemory() // or the next job's states would come on top of this one's garbage
		}
		line.Release(weight)
	}, line.Acquire(ctx, weight)
}

// lineOf returns a job's line, and how much of it the job takes.
func (l lines) lineOf(spec *pb.Spec) (_ *line, weight int64) {
	switch memory := memoryBytes(spec); {
	case memory <= maxSmallBytes:
		return l.small, 1
	case memory <= maxMediumBytes:
		return l.medium, 1
	default:
		return l.large, min(max(memory, largeLineBytes/l.medium.size), largeLineBytes)
	}
}
