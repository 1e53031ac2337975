package trace

import (
	"fmt"
	"slices"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Keeper sees to it that a run's work outlives its machine. The run calls it from its own goroutine.
type Keeper interface {
	// Reached is given the run's prefix whenever that has grown. It may keep it.
	Reached(Prefix)
	// Wish is asked after every stretch, and after every step of an executable.
	Wish() Wish
	// Saved is given each snapshot that was wished for, which the job's disk has. The run may read it until the next.
	Saved(Saved)
	// Hinted is given each hint that the run has made, or the one that a piece ends in. Its chunks are like a snapshot.
	Hinted(*pb.Hint)
	// Piece is told that the run has come to the step at which a piece begins, and whether in the same state. If so, it
	// returns the hint that the piece has ended in, whose chunks the job's disk must then have. It may return nil.
	Piece(number int, same bool) *pb.Hint
}

// A Wish says of which state a run is to make a snapshot.
type Wish uint8

const (
	// NoState asks for none.
	NoState Wish = iota
	// EndOfSection asks for the next state that ends a prefix.
	EndOfSection
	// AnyState asks for the next that can be saved: any of an executable's, or the last of a step function's stretch.
	AnyState
	// AHint asks for no snapshot, but for a hint if one is due.
	AHint
	// AnEnd asks an executable to fail in its next step, as it would at its bound.
	AnEnd
)

// Saved describes a snapshot.
type Saved struct {
	Snapshot *pb.Content
	State    uint64
}

// attend tells the run's keeper how far it is, and grants its wish. marks are those that follow the tree's last
// leaf. state is the machine's, if it has just been saved.
func (r *recording) attend(m *Machine, marks, state []byte) (err error) {
	keeper := m.job.Keeper
	if keeper == nil || m.end != nil || m.at == 0 || m.at >= r.bound {
		return nil
	}
	grown := r.tellPrefix(keeper)
	wish := keeper.Wish()
	m.stopped = m.stopped || wish == AnEnd
	if wish == AHint && state != nil {
		return r.giveHint(m, state)
	}
	wanted := wish == AnyState || wish == EndOfSection && grown
	if !wanted || r.tree.size > maxSnapshotLeaves || r.chunked && !r.hasRoomForFiles(r.chunks) {
		return nil
	}
	if state == nil {
		if state, err = m.Save(false); err != nil {
			return fmt.Errorf("saving state %d: %w", m.at, err)
		}
	}
	c, err := m.snapshot(r.tree, marks, state)
	if err != nil {
		return fmt.Errorf("writing a snapshot: %w", err)
	}
	keeper.Saved(Saved{c, m.at})
	return nil
}

// tellPrefix reports whether the prefix was news.
func (r *recording) tellPrefix(keeper Keeper) bool {
	if keeper == nil || r.told == r.tree.prefix.Sections() {
		return false
	}
	r.told = r.tree.prefix.Sections()
	keeper.Reached(slices.Clip(r.tree.prefix))
	return true
}
