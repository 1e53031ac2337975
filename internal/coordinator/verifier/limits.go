package verifier

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// An examination may take this long, and heldFactor times as long as its worker held the job.
	leastExaminationTime = time.Minute
	heldFactor           = 4
	// The steps of an executable are taken twice, and once more in a checking translation, which can be eight times as slow.
	heldFactorWithCheck = 16

	// The check of an input is meant to take microseconds. This leaves time to load the program.
	maxCheckTime = time.Minute
)

var errTooLong = errors.New("it took too long")

// examine gives up on an answer that takes far longer to examine than its whole run took.
//
// A cheat can make up a state whose every step takes nearly as long as the program's limit allows. But an honest
// answer costs only steps that its worker has taken too, usually a few in a hundred and each at most four times.
// The time that the worker held the job comes from the ledger, so a cheat must hold a job for at least a quarter of
// the time that it makes the referee spend, or a sixteenth in an executable.
//
// The finding blames nobody, since the node may just be slow. If every answer about a job is given up, a trusted
// replay follows, whose time is that of a node.
func examine(ctx context.Context, examiner referee.Examiner, c referee.Case, held time.Duration) (*pb.Finding, []byte, error) {
	limit := leastExaminationTime + heldFactor*max(held, 0)
	if program.KindOf(c.Job.Task.GetSpec()) == program.Executable {
		limit = leastExaminationTime + heldFactorWithCheck*max(held, 0)*time.Duration(resources.Cores(c.Job.Task.Spec)) // the ranks take turns here
	}
	limited, cancel := whileAwake(ctx, limit)
	defer cancel()
	f, output, err := examiner(limited, c)
	if err != nil && context.Cause(limited) == errTooLong {
		return referee.Failed(fmt.Errorf("examining it took over %v, though its whole run took %v", limit.Round(time.Second), held)), nil, nil
	}
	return f, output, err
}

// StateSizer returns the function with which a job's program checks inputs, and gives the
// sizes of their states. That runs the lab's code, so its time and its memory are bounded.
func (b *Verifier) StateSizer(ctx context.Context, spec *pb.Spec) (func(ctx context.Context, inputs ...[]byte) ([]uint64, error), error) {
	program, err := b.program(ctx, spec)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, inputs ...[]byte) ([]uint64, error) {
		if greedy(spec) {
			if err := b.lines.greedyChecks.Acquire(ctx, 1); err != nil {
				return nil, err
			}
			defer b.lines.greedyChecks.Release(1)
		}
		limited, cancel := context.WithTimeoutCause(ctx, maxCheckTime, errTooLong)
		defer cancel()
		sizes, err := program.StateSizes(limited, inputs...)
		if err != nil && context.Cause(limited) == errTooLong {
			err = fmt.Errorf("the program took over %v to check the input", maxCheckTime)
		}
		return sizes, err
	}, nil
}

// whileAwake is like [context.WithTimeoutCause] with errTooLong, but a pause of this process
// counts as one second at most.
func whileAwake(ctx context.Context, limit time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for limit > 0 && notify.Sleep(ctx, time.Second) {
			limit -= time.Second
		}
		cancel(errTooLong)
	}()
	return ctx, func() { cancel(nil) }
}
