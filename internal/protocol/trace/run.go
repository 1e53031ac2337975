package trace

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (h honest) Run(ctx context.Context, job Job, traceFile File, progress func(step uint64)) ([]byte, error) {
	if job.rebuilt = progress; job.Piece > 0 {
		return nil, h.runPiece(&ticker{ctx: ctx, progress: progress}, job)
	}
	if progress != nil && program.KindOf(job.Task.GetSpec()) == program.StepFunction {
		job.rebuilt = onlyForward(progress) // its instance runs ahead of its marks
	}
	root, failure, err := h.record(ctx, job, traceFile, job.rebuilt)
	switch job.rebuilt = progress; {
	case err != nil:
	case failure != nil && job.Task.Attempt == 0:
		err = failure
	case errors.Is(failure, errAtBound): // that needs no confirming, which could take days
	case failure != nil:
		err = h.confirm(ticker{ctx: ctx, progress: progress}, job, traceFile, failure)
	}
	if err != nil {
		return nil, err
	}
	return root[:], nil
}

func onlyForward(progress func(step uint64)) func(step uint64) {
	var furthest uint64
	return func(step uint64) {
		furthest = max(furthest, step)
		progress(furthest)
	}
}

// record writes the trace file. It returns the program's failure, if the run ended in one.
func (h honest) record(ctx context.Context, job Job, traceFile File, progress func(step uint64)) (root Hash, failure, err error) {
	g, _ := LayoutOf(job.Task.GetSpec())
	rootOnly := IsForRootOnly(traceFile)
	var chunks *chunkFile
	switch {
	case g.chunked && rootOnly:
		job, err = job.WithChunks(job.Scratch())
	case g.chunked:
		chunks = openChunkFile(g, traceFile, true)
		if traceFile = chunks; chunks.Size() == 0 {
			err = chunks.Truncate(0) // there may be part of a frame
		}
		if err == nil {
			job, err = job.WithChunks(chunks)
		}
	}
	if err != nil {
		return root, nil, err
	}
	m, err := Start(h.program, job)
	if err != nil {
		return root, nil, err
	}
	defer m.Close()
	r := &recording{fileLayout: newFileLayout(g, len(m.Sums())), task: job.Task, tree: g.newGrowth(), chunks: chunks}
	tick := &ticker{ctx: ctx, progress: progress}
	record, err := r.resume(traceFile, m, tick)
	if err != nil {
		return root, nil, fmt.Errorf("opening the trace file: %w", err)
	}
	if r.tellPrefix(job.Keeper); chunks != nil { // only now, since to resume may cut the file back
		m.dockets = beyondLimit{chunks}
	}

	most := min(cmp.Or(job.Checkpoints, MaxCheckpoints), g.checkpointsWithin(Forever))
	checkpoints := checkpointer{NewPace(job.Task.Spec, m.at), chunks, most, time.Now(), 0}
	for stretch := r.tree.size; stretch < g.stretches(); stretch++ {
		m.Expect(g.planFrom(stretch))
		if record, err = r.takeStretch(record, m, tick); err != nil {
			return root, nil, err
		}
		keep := !rootOnly && (m.end != nil || r.isCheckpoint(stretch))
		if keep && m.end == nil && g.chunked {
			if keep, err = checkpoints.begin(m); err != nil {
				return root, nil, fmt.Errorf("beginning a checkpoint: %w", err)
			}
		}
		state, err := m.Save(keep)
		if err != nil {
			return root, nil, fmt.Errorf("saving state %d: %w", g.states(stretch).Last, err)
		}
		record = r.finishStretch(record, sha256.Sum256(state))
		switch _, err = traceFile.Write(record); {
		case err != nil:
		case m.end != nil:
			err = m.writeNote(traceFile)
		case rootOnly || !r.isCheckpoint(stretch):
		case uint64(len(state)) != g.stateBytes: // it cannot be restored, and must not move all that follows
			_, err = traceFile.Write(make([]byte, g.stateBytes))
		default:
			_, err = traceFile.Write(state)
		}
		if err != nil {
			return root, nil, fmt.Errorf("writing the trace file: %w", err)
		}
		if err = r.attend(m, nil, state); err == nil && m.end == nil {
			err = h.leap(r, m, state)
		}
		if err != nil {
			return root, nil, err
		}
		if m.end != nil {
			return g.paddingAfter(*m.end, r.sumsBytes).complete(Span{0, g.stretches() - 1}, r.tree.frontier), m.Err(), nil
		}
		record = record[:0]
	}
	return r.tree.root(), nil, nil
}

// takeStretch takes m through the rest of the tree's next stretch, and appends to the marks of its earlier states.
func (r *recording) takeStretch(marks []byte, m *Machine, tick *ticker) (_ []byte, err error) {
	states := r.states(r.tree.size)
	if m.at > 0 {
		states.First = m.at + 1
	}
	// An executable's stretch can outlast the notice that its machine gets, so it may be saved after any step.
	for ; r.chunked && states.Len() > 1; states.First++ {
		if marks, err = r.appendMarks(marks, m, Span{states.First, states.First}, r.sumsBytes, tick); err != nil {
			return nil, err
		}
		if err := r.attend(m, marks, nil); err != nil {
			return nil, err
		}
	}
	return r.appendMarks(marks, m, states, r.sumsBytes, tick)
}

// confirm takes the step that failed again, as a referee would: on a fresh instance, from
// the state before it. If that ends otherwise, the failure came of something outside the
// state, such as memory that the program leaks or a flipped bit. A referee would find
// the step wrong, so the worker must not commit to it.
//
// The way back to that state can be as long as the run, so it is reported as progress too.
func (h honest) confirm(tick ticker, job Job, traceFile File, failure error) error {
	g, _ := LayoutOf(job.Task.Spec)
	r, err := newReader(g, traceFile)
	if err != nil || r.end == nil {
		return errors.Join(errors.New("the trace file does not hold what was written to it"), err)
	}
	if job, err = r.forReplay(job); err != nil {
		return err
	}
	var before []byte
	if r.end.Step > 0 {
		if before, err = (&replay{reader: r, tick: tick}).stateAt(h.program, job, r.end.Step-1); err != nil {
			return err
		}
	}
	m, err := Start(h.program, job)
	if err != nil {
		return err
	}
	defer m.Close()
	if r.end.Step > 0 {
		if err = m.Restore(r.end.Step-1, before); err == nil {
			err = m.Step()
		}
	}
	if err == nil && !bytes.Equal(m.endState, r.padding.state) {
		err = fmt.Errorf("%w; that did not happen again from the saved state, so the cause is outside the state", failure)
	}
	return err
}

// ReadFailure returns why the run on a finished trace file failed, or "" if it did not.
func ReadFailure(spec *pb.Spec, traceFile File) string {
	g, _ := LayoutOf(spec)
	r, err := newReader(g, traceFile)
	if err != nil || r.end == nil || !r.end.Failed {
		return ""
	}
	return strings.ToValidUTF8(r.reason, "?") // or no message could carry it
}

// A recording is a trace in the making.
type recording struct {
	fileLayout
	task *pb.Task
	tree growth
	told int // the sections that its keeper knows of
	// hinted is the step of the last hint that it gave.
	hinted uint64
	// chunks is the trace file of an executable, or nil.
	chunks *chunkFile
}

// finishStretch adds the next stretch to the tree. It appends to the stretch's
// marks all that follows them on the trace file, short of a checkpoint's state.
func (r *recording) finishStretch(marks []byte, last Hash) []byte {
	stretch := r.tree.size
	leaf := Leaf{sha256.Sum256(marks), last}
	record := r.tree.grow(leaf, append(marks, last[:]...))
	if r.isCheckpoint(stretch) {
		record = r.appendSeal(record)
	}
	return record
}

// appendSeal ties the tree so far to the job. After a power cut, a file may hold sound pieces of other files.
func (r *recording) appendSeal(to []byte) []byte {
	root := r.tree.root()
	seal := sha256.Sum256(message("twinstep checkpoint\n").spec(format.Current.Commitment, r.task.Spec).bytes(root[:]))
	return append(to, seal[:]...)
}

// planFrom returns the plan for a run's next stretch, and for the full ones after it.
func (g Layout) planFrom(stretch uint64) program.Plan {
	states := g.states(stretch)
	plan := g.planFor(states)
	if tail := g.tailStart(); !g.chunked && states.Last < tail {
		plan.Steps += (tail - 1 - states.Last) / g.stretchStates * g.stretchStates
	}
	return plan
}

func (g Layout) planFor(stretch Span) program.Plan {
	steps := stretch.Last + 1 - max(stretch.First, 1)
	return program.Plan{Steps: steps, FirstSave: steps, SaveEvery: max(g.stretchStates, steps)}
}

// appendMarks takes m through these states, and appends their marks. Nearly all
// of a fleet's time is spent in this loop.
func (g Layout) appendMarks(marks []byte, m *Machine, states Span, sumsBytes int, tick *ticker) ([]byte, error) {
	if states.First == 0 {
		marks = append(g.AppendFingerprint(marks, m.Fingerprint()), make([]byte, sumsBytes)...)
	}
	for s := max(states.First, 1); s <= states.Last; s++ {
		if err := tick.before(s); err != nil {
			return nil, err
		}
		if err := m.Step(); err != nil {
			return nil, err
		}
		sums := m.Sums()
		if len(sums) != sumsBytes {
			return nil, fmt.Errorf("%w at step %d: its sums went from %d bytes to %d", ErrProgram, s, sumsBytes, len(sums))
		}
		marks = append(g.AppendFingerprint(marks, m.Fingerprint()), sums...)
		if m.marker != nil && m.end == nil {
			var taken uint64
			marks, taken = m.marker.AppendMarks(marks, states.Last-s, g.fingerprintBytes)
			s, m.at = s+taken, m.at+taken
		}
	}
	return marks, nil
}

// Rerun takes m through one stretch, from the state before it or from state 0,
// and returns the leaf that a run would commit to.
func (g Layout) Rerun(ctx context.Context, m *Machine, stretch Span) (Leaf, error) {
	leaf, _, err := g.leafBy(g.planFor(stretch), m, stretch, &ticker{ctx: ctx})
	return leaf, err
}

// leafBy also returns the stretch's last state, which is valid until the machine changes.
func (g Layout) leafBy(plan program.Plan, m *Machine, stretch Span, tick *ticker) (Leaf, []byte, error) {
	m.Expect(plan)
	marks, err := g.appendMarks(nil, m, stretch, len(m.Sums()), tick)
	if err != nil {
		return Leaf{}, nil, err
	}
	last, err := m.Save(false)
	return Leaf{sha256.Sum256(marks), sha256.Sum256(last)}, last, err
}

// Follows is like [Layout.Rerun], but adds as a worker did, by using the sums in its marks.
// It reports whether those are all plausible, and lead through the marks to the leaf.
func (g Layout) Follows(ctx context.Context, m *Machine, marks Marks, leaf Leaf) (bool, error) {
	for s := marks.states.First; s <= marks.states.Last; s++ {
		fingerprint, sums := marks.Of(s)
		if len(sums) != len(m.noSums) {
			return false, nil
		}
		plausible := bytes.Equal(sums, m.noSums)
		if s > 0 {
			var err error
			if plausible, err = m.follow(fingerprint, sums); err != nil || ctx.Err() != nil {
				return false, errors.Join(err, ctx.Err())
			}
		}
		if !plausible || !bytes.Equal(fingerprint, g.AppendFingerprint(nil, m.Fingerprint())) {
			return false, nil
		}
	}
	last, err := m.Digest()
	return last == leaf.Last, err
}
