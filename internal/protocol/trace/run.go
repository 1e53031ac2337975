package trace

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/twinstep/twinstep/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (h honest) Run(ctx context.Context, job Job, traceFile File, progress func(step uint64)) (_ []byte, err error) {
	g, _ := LayoutOf(job.Task.GetSpec())
	_, rootOnly := traceFile.(*emptyFile)
	switch {
	case g.chunked && rootOnly:
		job, err = job.WithChunks(job.Scratch())
	case g.chunked:
		chunks := openChunkFile(g, traceFile, true)
		if traceFile = chunks; chunks.Size() == 0 {
			err = chunks.Truncate(0) // there may be part of a frame
		}
		if err == nil {
			job, err = job.WithChunks(chunks)
		}
	}
	if err != nil {
		return nil, err
	}
	m, err := Start(h.program, job)
	if err != nil {
		return nil, err
	}
	defer m.Close()
	r := &recording{fileLayout: newFileLayout(g, len(m.Sums())), spec: job.Task.Spec}
	tick := &ticker{ctx: ctx, progress: progress}
	if err := r.resume(traceFile, m, tick); err != nil {
		return nil, fmt.Errorf("resuming from the trace file: %w", err)
	}

	if r.tree.size == 0 {
		if _, err := traceFile.Write([]byte{byte(r.sumsBytes)}); err != nil {
			return nil, fmt.Errorf("writing the trace file: %w", err)
		}
	}
	var record []byte
	for stretch := r.tree.size; stretch < g.stretches(); stretch++ {
		program.Expect(m, g.planFrom(stretch))
		if record, err = g.appendMarks(record[:0], m, g.states(stretch), r.sumsBytes, tick); err != nil {
			return nil, err
		}
		state, err := m.Save(r.isCheckpoint(stretch) && !rootOnly)
		if err != nil {
			return nil, fmt.Errorf("saving state %d: %w", g.states(stretch).Last, err)
		}
		record = r.finishStretch(record, sha256.Sum256(state))
		if _, err = traceFile.Write(record); err == nil && r.isCheckpoint(stretch) {
			_, err = traceFile.Write(state)
		}
		if err != nil {
			return nil, fmt.Errorf("writing the trace file: %w", err)
		}
	}
	root := r.tree.root()
	return root[:], nil
}

// A recording is a trace in the making.
type recording struct {
	fileLayout
	spec *pb.Spec
	tree frontier
}

// finishStretch adds the next stretch to the tree. It appends to the stretch's
// marks all that follows them on the trace file, short of a checkpoint's state.
func (r *recording) finishStretch(marks []byte, last Hash) []byte {
	stretch := r.tree.size
	leaf := Leaf{sha256.Sum256(marks), last}
	record := r.tree.add(leaf.hash(), append(marks, last[:]...))
	if r.isCheckpoint(stretch) {
		// After a power cut, a file may hold sound pieces of other files.
		root := r.tree.root()
		seal := sha256.Sum256(message("twinstep checkpoint\n").spec(r.spec).bytes(root[:]))
		record = append(record, seal[:]...)
	}
	return record
}

// planFrom returns the plan for a run's next stretch, and for the full ones after it.
func (g Layout) planFrom(stretch uint64) program.Plan {
	states := g.states(stretch)
	plan := g.planFor(states)
	if tail := g.tailStart(); states.Last < tail {
		plan.Steps += (tail - 1 - states.Last) / g.stretchStates * g.stretchStates
	}
	return plan
}

func (g Layout) planFor(stretch Span) program.Plan {
	steps := stretch.Last + 1 - max(stretch.First, 1)
	return program.Plan{Steps: steps, FirstSave: steps, SaveEvery: g.stretchStates}
}

// appendMarks takes m through these states, and appends their marks. Nearly all
// of a fleet's time is spent in this loop.
func (g Layout) appendMarks(marks []byte, m program.Instance, states Span, sumsBytes int, tick *ticker) ([]byte, error) {
	if states.First == 0 {
		marks = append(g.AppendFingerprint(marks, m.Fingerprint()), make([]byte, sumsBytes)...)
	}
	marker, _ := m.(program.Marker)
	for s := max(states.First, 1); s <= states.Last; s++ {
		if err := tick.before(s); err != nil {
			return nil, err
		}
		if err := m.Step(); err != nil {
			return nil, fmt.Errorf("%w at step %d: %w", ErrProgram, s, err)
		}
		sums := m.Sums()
		if len(sums) != sumsBytes {
			return nil, fmt.Errorf("%w at step %d: its sums went from %d bytes to %d", ErrProgram, s, sumsBytes, len(sums))
		}
		marks = append(g.AppendFingerprint(marks, m.Fingerprint()), sums...)
		if marker != nil {
			var taken uint64
			marks, taken = marker.AppendMarks(marks, states.Last-s, g.fingerprintBytes)
			s += taken
		}
	}
	return marks, nil
}

// Rerun takes m through one stretch, from the state before it or from state 0,
// and returns the leaf that a run would commit to.
func (g Layout) Rerun(ctx context.Context, m program.Instance, stretch Span) (Leaf, error) {
	program.Expect(m, g.planFor(stretch))
	marks, err := g.appendMarks(nil, m, stretch, len(m.Sums()), &ticker{ctx: ctx})
	if err != nil {
		return Leaf{}, err
	}
	last, err := Digest(m)
	return Leaf{sha256.Sum256(marks), last}, err
}
