package trace

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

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

// MaxPackBytes bounds the packs that go with an answer about a job.
func MaxPackBytes(spec *pb.Spec) uint64 {
	g, _ := LayoutOf(spec)
	return g.chunkBytes(MaxReruns)
}

// Scratch returns a store for the new chunks of a replay. It holds all the files that a run may
// write and the states that an answer may open, so only a hostile state can fill it.
func (job Job) Scratch() chunk.Store {
	g, _ := LayoutOf(job.Task.Spec)
	return pack.Scratch(job.Disk, g.maxFileBytes(MaxCheckpoints)+MaxReruns*int64(g.memoryBytes))
}

// WithChunks returns the job with a store that puts its new chunks in top. The
// store gets the others from the job's input files, or else from the sources.
func (job Job) WithChunks(top chunk.Store, sources ...chunk.Source) (Job, error) {
	inputs, err := pack.Inputs(job.Disk, job.Task.Spec)
	if err != nil {
		return job, fmt.Errorf("%w: %w", program.ErrUnfit, err)
	}
	job.top, job.inputs = &topStore{Store: top, into: top, snapshot: chunk.Map{}}, inputs
	job.Chunks = pack.NewStack(job.top, append(inputs, sources...)...)
	return job, nil
}

// Beginning returns the job that takes only the first steps of this one.
func Beginning(spec *pb.Spec, steps uint64) *pb.Spec {
	short := proto.CloneOf(spec)
	short.Steps, short.Partial = steps, spec.Partial || program.KindOf(spec) == program.Executable && steps < spec.Steps
	return short
}

// ForWorker returns a spec as workers are given it, and sign it: without the names of the batches and jobs that its files come from.
func ForWorker(spec *pb.Spec) *pb.Spec {
	if slices.ContainsFunc(spec.GetFiles(), func(m *pb.Mount) bool { return m.OutputOf != "" }) {
		spec = proto.CloneOf(spec)
		for _, m := range spec.Files {
			m.OutputOf = ""
		}
	}
	return spec
}

// ForProgram returns the job as the program is given it.
func (job Job) ForProgram() program.Job {
	spec := job.Task.Spec
	given := program.Job{Input: job.Input, Args: spec.Args, Variables: spec.Variables, Seed: spec.Seed, Submitted: spec.Submitted, Checking: job.Checking, NotesChunks: job.NotesChunks, Cores: job.Cores, Rebuilt: job.rebuilt, Print: job.Print}
	if program.KindOf(spec) == program.Executable {
		mounts := make([]folder.Mount, len(spec.Files))
		for i, m := range spec.Files {
			mounts[i] = folder.Mount{Name: m.Name, From: m.From, Time: m.ChangedNs, Origin: m.Origin}
			copy(mounts[i].Root[:], m.Root)
		}
		given.Chunks, given.Files = job.Chunks, folder.New(job.Chunks, mounts, spec.Bundle.DiskBytes)
	}
	return given
}

// addPacks gives an answer the packs that go with the states that it opens.
func (h honest) addPacks(ctx context.Context, job Job, q *pb.Question, sh *shape, r *reader, states [][]byte, answer *pb.Answer, check func(*Machine) error) (err error) {
	last := q.LastState
	if len(q.Reruns) > 0 {
		last = q.Reruns[0].LastState
	}
	if q.Kind == pb.QuestionKind_QUESTION_KIND_DELIVERY {
		if err := r.addOutput(answer); err != nil {
			return err
		}
		states = states[:len(states)-1]
	}
	if len(states) > 0 {
		answer.Chunks, err = h.gather(ctx, job, states[0], Span{sh.opened[0] + 1, last}, check)
	}
	return err
}

// gather returns a pack of the chunks that the referee will need to take some steps from
// the state before them. The only way to learn which those are is to take the same steps.
// It leaves out the chunks of the input files, which the referee has. check, unless it is nil, is shown where the steps have led.
func (h honest) gather(ctx context.Context, job Job, state []byte, steps Span, check func(*Machine) error) (*pb.Content, error) {
	needed := pack.NewWriter(job.Disk)
	job, err := job.WithChunks(job.Scratch(), pack.Recorder{From: job.Chunks, Into: needed})
	if err != nil {
		return nil, err
	}
	m, err := Start(h.program, job)
	if err != nil {
		return nil, err
	}
	defer m.Close()
	err = m.Restore(steps.First-1, state)
	for s := steps.First; s <= steps.Last && err == nil && (m.end == nil || s == steps.First); s++ {
		err = errors.Join(m.Step(), ctx.Err())
	}
	if err == nil && check != nil {
		err = check(m)
	}
	if err != nil {
		return nil, err
	}
	return needed.Finish()
}
