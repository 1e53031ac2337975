package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/parallel"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/blob"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// checkRunTime refuses a batch in which only some jobs declare their length, since the others could not be compared with them.
func checkRunTime(job, first *pb.NewJob) error {
	switch {
	case job.RunMs < 0 || job.RunMs > maxRunTime.Milliseconds():
		return errors.New("the run time lies between 0 and 30 days")
	case (job.RunMs == 0) != (first.RunMs == 0):
		return errors.New("only some jobs have a run time: give one to each job, or to none")
	}
	return nil
}

// checkJobs empties jobs as it goes, so that a million of them are not in memory twice.
func (s Lab) checkJobs(ctx context.Context, batch string, jobs []*pb.NewJob, programs programsNamed, files *fileChecker) ([]*ledgerpb.StagedJob, error) {
	staged := make([]*ledgerpb.StagedJob, len(jobs))
	names := make(map[string]bool, len(jobs))
	inputs := inputsOf(jobs)
	s.askSizesAhead(ctx, jobs, inputs, programs)
	poolBytes, first := config.PoolMemoryBytes(), jobs[0]
	for i, job := range jobs {
		spec, err := s.specify(ctx, job, inputs[i], programs)
		if err == nil {
			err = cmp.Or(checkRunTime(job, first), checkMemory(spec, poolBytes), files.give(spec, job))
		}
		if len(job.Cells) > batchfile.MaxCarriedBytes {
			err = fmt.Errorf(`its "cells" have more than %d bytes`, batchfile.MaxCarriedBytes)
		}
		if names[strings.ToLower(job.Name)] = true; len(names) <= i { // some file systems ignore the case
			err = fmt.Errorf("the name %q is used twice", job.Name)
		}
		if err != nil && isNodesFault(err) || ctx.Err() != nil {
			return nil, apierror.Unavailable("%w", cmp.Or(ctx.Err(), err))
		}
		if errors.Is(err, transfer.ErrMissing) {
			return nil, apierror.Precondition("the input of %q was not uploaded to this node", job.Name)
		}
		if err != nil {
			refusal := connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("job %d: %w", i+1, err))
			if detail, err := connect.NewErrorDetail(&pb.RefusedJob{Index: uint32(i), Reason: err.Error()}); err == nil {
				refusal.AddDetail(detail)
			}
			return nil, refusal
		}
		if program.KindOf(spec) == program.Executable {
			spec.Seed = labs.Seed(batch, i)
			files.beginAfterSources(i)
		}
		staged[i], jobs[i] = &ledgerpb.StagedJob{Name: job.Name, Spec: spec, RunMs: job.RunMs, Cells: job.Cells, Copied: job.Copied}, nil
	}
	return staged, nil
}

// isNodesFault reports whether another node, or this one later, might take the job. No mistake in a job makes a system call fail.
func isNodesFault(err error) bool {
	_, ofSystem := errors.AsType[syscall.Errno](err)
	known := []error{errProgramLost, errBuildsUnknown, program.ErrUnfit, transfer.ErrUnavailable, blob.ErrDisk, blob.ErrUnreadable}
	return ofSystem || slices.ContainsFunc(known, func(fault error) bool { return errors.Is(err, fault) })
}

// An input is one for all the jobs of a program that have it.
type input struct {
	*pb.Content
	isSound    bool   // it is well formed, and is a blob if and only if it has to be
	stateBytes uint64 // zero until the program has said
	firstJob   int
}

// inputsOf returns the input of each job.
func inputsOf(jobs []*pb.NewJob) []*input {
	all, inputs := make([]input, len(jobs)), make([]*input, len(jobs))
	parallel.Ranges(len(jobs), 1024, func(from, to int) error {
		for i := from; i < to; i++ {
			if c := jobs[i].GetInputBlob(); c != nil {
				all[i] = input{Content: c, isSound: content.IsBlob(c) && content.Valid(c), firstJob: i}
			} else {
				c = content.Of(jobs[i].GetInput())
				all[i] = input{Content: c, isSound: !content.IsBlob(c), firstJob: i}
			}
		}
		return nil
	})
	type key struct {
		digest        blob.Digest
		size, program uint64
	}
	first, programs := make(map[key]int32, len(jobs)), map[string]uint64{}
	for i, job := range jobs {
		if inputs[i] = &all[i]; !all[i].isSound {
			continue
		}
		if programs[job.Program] == 0 {
			programs[job.Program] = uint64(len(programs) + 1)
		}
		k := key{content.Digest(all[i].Content), all[i].Size, programs[job.Program]}
		if earlier, is := first[k]; is {
			inputs[i] = &all[earlier]
		} else {
			first[k] = int32(i)
		}
	}
	return inputs
}

// askSizesAhead fills in the state sizes for small inputs. The fleet is idle meanwhile, and a call to the program's
// process costs more than one check does, so each call asks for many. It stops at the first error. The jobs' own
// checks then find that error, in their order.
func (s Lab) askSizesAhead(ctx context.Context, jobs []*pb.NewJob, inputs []*input, programs programsNamed) {
	// A check may take 256 MiB. With one for each GiB of the pool's memory, four
	// submissions together take at most half of the node's.
	const mostAtOnce, poolBytesEach, inputsEach = 8, 1 << 30, 256
	small := map[string][]*input{} // by the program's name, and each only once
	for i, in := range inputs {
		if in.firstJob == i && in.isSound && !content.IsBlob(in.Content) {
			small[jobs[i].Program] = append(small[jobs[i].Program], in)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	defer group.Wait()
	group.SetLimit(min(mostAtOnce, int(config.PoolMemoryBytes()/poolBytesEach), runtime.GOMAXPROCS(0)))
	for name, all := range small {
		p, err := s.resolve(ctx, name, programs)
		for some := range slices.Chunk(all, inputsEach) {
			if err != nil || ctx.Err() != nil {
				return
			}
			group.Go(func() error {
				texts := make([][]byte, len(some))
				for i, in := range some {
					texts[i] = in.Inline
				}
				found, err := p.stateSizes(ctx, texts...)
				for i, size := range found {
					some[i].stateBytes = size
				}
				return err
			})
		}
	}
}

func (s Lab) specify(ctx context.Context, job *pb.NewJob, in *input, programs programsNamed) (*pb.Spec, error) {
	if err := batchfile.CheckJobName(job.Name); err != nil {
		return nil, err
	}
	p, err := s.resolve(ctx, job.Program, programs)
	if err != nil {
		return nil, err
	}

	spec := &pb.Spec{Program: p.Digest, Bundle: p.Bundle, Steps: job.Steps, Input: in.Content}
	if spec.Steps == 0 && program.KindOf(spec) == program.Executable {
		spec.Steps = trace.DefaultBound
	}
	if spec.Steps < 1 || spec.Steps > maxSteps {
		return nil, fmt.Errorf(`"steps" must be 1 to %d; only the job of an executable may leave it out`, uint64(maxSteps))
	}
	if !in.isSound {
		return nil, fmt.Errorf("an input is uploaded as a blob if, and only if, it is over %d bytes", content.MaxInlineBytes)
	}
	if in.stateBytes == 0 {
		if in.stateBytes, err = s.stateSize(ctx, p, spec); err != nil {
			return nil, err
		}
	}
	spec.StateBytes = in.stateBytes
	return spec, nil
}

// stateSize has a program check a job's input. A large one is read only if it has to be, and once there is memory for it.
func (s Lab) stateSize(ctx context.Context, p *pinned, spec *pb.Spec) (uint64, error) {
	input := spec.Input.Inline
	if content.IsBlob(spec.Input) {
		if spec.Input.Size > content.MaxInputBytes {
			return 0, content.ErrLargeInput
		}
		if err := cmp.Or(s.checkUpload(ctx, spec.Input), checkMemory(spec, config.PoolMemoryBytes())); err != nil {
			return 0, err
		}
	}
	if content.IsBlob(spec.Input) && program.KindOf(spec) == program.StepFunction { // an executable takes any input
		release, err := s.Referee.AwaitMemory(ctx, spec)
		if err != nil {
			return 0, err
		}
		defer release()
		if input, err = s.Blobs.ReadUpload(spec.Input); err != nil {
			return 0, err
		}
	}
	found, err := p.stateSizes(ctx, input)
	if err != nil {
		return 0, err
	}
	return found[0], nil
}

// checkUpload is the gate for every blob that a caller names. It treats a blob as missing if
// the caller may know no more than its digest. It refuses any size but the stored one, because
// the ledger keeps one size for each digest, which every other lab's jobs then rely on.
func (s Lab) checkUpload(ctx context.Context, c *pb.Content) error {
	if !content.IsBlob(c) {
		return nil
	}
	if !s.Guard.MayName(auth.CallerOf(ctx).Token, content.Digest(c)) {
		return transfer.ErrMissing
	}
	size, err := s.Blobs.Size(content.Digest(c))
	if err == nil && size != c.Size {
		err = fmt.Errorf("%w: the blob %x has %d bytes, not %d", transfer.ErrMismatch, c.Sha256, size, c.Size)
	}
	return err
}
