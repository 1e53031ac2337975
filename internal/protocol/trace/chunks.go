package trace

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/pack"
	"github.com/twinstep/twinstep/program"
	"github.com/twinstep/twinstep/program/chunk"
	"github.com/twinstep/twinstep/program/folder"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Chunked reports whether a job's states name chunks, as those of an executable do.
func Chunked(spec *pb.Spec) bool { return spec.GetBundle().GetDiskBytes() > 0 }

const (
	// The chunks of a job's files may add up to this many times its limit on
	// disk, since what it overwrites stays in earlier states.
	fileVersions = 3
	// For the registers, the names of the files, the trees and the indexes.
	spareChunkBytes = 128 << 20
)

// chunkBytes bounds the chunks of so many states of one trace.
func (g Layout) chunkBytes(states uint64) uint64 {
	if !g.chunked {
		return 0
	}
	return states*g.memoryBytes + fileVersions*g.diskBytes + spareChunkBytes
}

// MaxPackBytes bounds the pack that goes with an answer about a job.
func MaxPackBytes(spec *pb.Spec) uint64 {
	g, _ := LayoutOf(spec)
	return g.chunkBytes(MaxReruns)
}

// Scratch returns a store for the new chunks of a replay. It holds as much as a whole
// run may make, so only a hostile state can fill it.
func (job Job) Scratch() chunk.Store { return pack.Scratch(job.Disk, MaxFileBytes(job.Task.Spec)) }

// WithChunks returns the job with a store that puts its new chunks in top. The
// store gets the others from the job's input files, or else from the sources.
func (job Job) WithChunks(top chunk.Store, sources ...chunk.Source) (Job, error) {
	inputs, err := pack.Inputs(job.Disk, job.Task.Spec)
	if err != nil {
		return job, fmt.Errorf("%w: %w", program.ErrUnfit, err)
	}
	job.Chunks = pack.NewStack(top, append(inputs, sources...)...)
	return job, nil
}

// Beginning returns the job that takes only the first steps of this one.
func Beginning(spec *pb.Spec, steps uint64) *pb.Spec {
	short := proto.CloneOf(spec)
	short.Steps, short.Partial = steps, spec.Partial || Chunked(spec) && steps < spec.Steps
	return short
}

func (job Job) forProgram() program.Job {
	spec := job.Task.Spec
	given := program.Job{Input: job.Input, Args: spec.Args, Steps: spec.Steps, Partial: spec.Partial}
	if Chunked(spec) {
		mounts := make([]folder.Mount, len(spec.Files))
		for i, m := range spec.Files {
			mounts[i] = folder.Mount{Name: m.Name, From: m.From}
			copy(mounts[i].Root[:], m.Root)
		}
		given.Chunks, given.Files = job.Chunks, folder.New(job.Chunks, mounts, spec.Bundle.DiskBytes)
	}
	return given
}

// gather returns a pack of the chunks that the referee will need to go on from the
// opened states. The only way to learn which those are is to take the same steps.
// It leaves out the chunks of the input files, which the referee has.
func (h honest) gather(ctx context.Context, job Job, q *pb.Question, opened []uint64, states [][]byte) (*pb.Content, error) {
	needed := pack.NewWriter(job.Disk)
	for i, from := range opened {
		to := q.LastState
		for _, r := range q.Reruns {
			if r.FirstState == from+1 {
				to = r.LastState
			}
		}
		afresh, err := job.WithChunks(job.Scratch(), pack.Recorder{From: job.Chunks, Into: needed})
		if err != nil {
			return nil, err
		}
		output := q.Kind == pb.QuestionKind_QUESTION_KIND_DELIVERY && i == len(opened)-1
		if err := h.rehearse(ctx, afresh, states[i], Span{from + 1, to}, output); err != nil {
			return nil, err
		}
	}
	return needed.Finish()
}

// rehearse does what the referee will do with an opened state.
func (h honest) rehearse(ctx context.Context, job Job, state []byte, steps Span, output bool) error {
	m, err := Start(h.program, job)
	if err != nil {
		return err
	}
	defer m.Close()
	err = m.Restore(bytes.NewReader(state))
	for s := steps.First; s <= steps.Last && err == nil; s++ {
		err = errors.Join(m.Step(), ctx.Err())
	}
	if err == nil && output {
		err = m.Files().EachOutput(folder.Read)
	}
	return err
}
