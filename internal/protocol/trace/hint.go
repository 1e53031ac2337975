package trace

import (
	"fmt"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A job's check cannot start until its first run has ended, but it can be quicker than that run. The first gives a few
// of its states as hints, and the checker runs the pieces between them side by side (piece.go).
//
// Unlike a snapshot, a hint has no leaves. A root needs the mark of every step, so a checker cannot leave one out.
// Only executables have hints. A step function may keep something outside its state, and a first that chose where its
// checker restores could then lead it to a result that no unbroken run has. See journal/hints.md.

// NextHint returns the step at which a run's next hint is due, if its last was at this one, or at 0 if it had none.
// A run that outlasts its job's expected steps may be of any length, so its hints then come ever further apart.
func NextHint(spec *pb.Spec, every, last uint64) uint64 {
	const growth = 3 // so no piece is longer than a quarter of the run
	due := (last + every + every/2) / every * every
	if expected := ExpectedSteps(spec); due+every/2 > expected { // one at the very end would gain nothing
		due = max(due, expected+every/2, last+last/growth)
	}
	g, _ := LayoutOf(spec)
	stretch := g.Stretch(min(due, g.bound))
	if due < g.bound && stretch.First > last+1 && due-stretch.First < stretch.Last-due {
		return stretch.First - 1
	}
	return stretch.Last
}

// MaxHintBytes bounds the chunks of one hint.
func MaxHintBytes(spec *pb.Spec) uint64 {
	g, _ := LayoutOf(spec)
	return g.chunkBytes(1)
}

// HintFits reports whether a run of the job could have given a hint. That does not make it true.
func HintFits(spec *pb.Spec, h *pb.Hint) bool {
	g, ok := LayoutOf(spec)
	if h.GetPrefix() != nil {
		return ok && g.chunked && h.Step > 0 && Prefix(h.Prefix.Outline).LastState(spec) == h.Step &&
			len(h.State) == 0 && content.Valid(h.Chunks) && h.Chunks.Size <= MaxSnapshotBytes(spec, h.Step)
	}
	return ok && g.chunked && h.GetStep() < g.bound && g.Stretch(h.GetStep()).Last == h.GetStep() &&
		uint64(len(h.State)) == g.stateBytes && content.Valid(h.Chunks) && h.Chunks.Size <= MaxHintBytes(spec)
}

// giveHint makes one of the state that the machine has just saved, if it is due.
func (r *recording) giveHint(m *Machine, state []byte) error {
	if m.job.Hints.GetCuts() {
		return r.giveCut(m, state)
	}
	if every := m.job.Hints.GetEvery(); every == 0 || !r.chunked || m.at < NextHint(r.task.Spec, every, r.hinted) || !r.hasRoomForFiles(r.chunks) {
		return nil
	}
	r.hinted = m.at
	return m.hint(pack.NewWriter(m.job.Disk), state)
}

// hint ends a pack with the chunks of the state that the machine has just saved, and gives that to the job's keeper.
func (m *Machine) hint(w *pack.Writer, state []byte) (err error) {
	h := &pb.Hint{Step: m.at, State: slices.Clone(state)}
	if h.Chunks, err = m.endWithChunks(w); err != nil {
		return fmt.Errorf("writing a hint: %w", err)
	}
	m.job.Keeper.Hinted(h)
	return nil
}

// giveCut is giveHint for a run whose hints are cuts. Its keeper signs the prefix.
func (r *recording) giveCut(m *Machine, state []byte) error {
	const growth = 4
	due := r.hinted + max(m.job.Hints.Every, r.hinted/growth)
	if m.at+1 < due || r.tree.prefix.LastState(r.task.Spec) != m.at || !r.chunked || !r.hasRoomForFiles(r.chunks) {
		return nil
	}
	c, err := m.snapshot(r.tree, nil, state)
	if err != nil {
		return fmt.Errorf("writing a cut: %w", err)
	}
	r.hinted = m.at
	m.job.Keeper.Hinted(&pb.Hint{Step: m.at, Chunks: c, Prefix: &pb.Prefix{Outline: slices.Clone(r.tree.prefix)}})
	return nil
}
