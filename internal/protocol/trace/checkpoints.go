package trace

import (
	"crypto/sha256"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Checkpoints divide a run into legs of equal numbers of steps. A restarted run, and an answer
// that needs a state, go back to the start of a leg. Both are rare, while every run pays for its
// checkpoints in time and in wear on its owner's disk. So there are few. See journal/checkpoints.md.
//
// An executable's checkpoint holds all of its memory, and the job does not say how long its run
// will take. So its worker skips each checkpoint that comes too soon by the clock. That changes
// only the worker's own file: the root is the same whichever checkpoints are kept.

const (
	// A run has as many legs as their checkpoints fit the budget, within these limits.
	checkpointBudgetBytes = 256 << 20
	minLegs, maxLegs      = 8, 32

	// An executable's checkpoints come no faster than this, counted by its limit on memory.
	checkpointBytesPerSecond = 512 << 10
	// The largest come this often all the same, so that a restart loses little.
	maxCheckpointGap = 10 * time.Minute
	// A run may be this far ahead of that pace, which lets a small program keep all its checkpoints.
	headStart = time.Minute
)

// legs returns how many legs a run has if it skips no checkpoint.
func (g Layout) legs() uint64 {
	legs := min(max(checkpointBudgetBytes/max(g.stateBytes+g.memoryBytes, 1), minLegs), maxLegs)
	if gapMs := g.checkpointGap().Milliseconds(); gapMs > 0 {
		// No disk is set aside for checkpoints that even the slowest run would skip.
		longestMs := float64(g.steps) * float64(max(g.stepLimitMs, 0))
		legs = uint64(min(float64(legs), 1+(longestMs+float64(headStart.Milliseconds()))/float64(gapMs)))
	}
	return legs
}

// checkpointGap returns the time that pays for one checkpoint. It is zero for a step function.
func (g Layout) checkpointGap() time.Duration {
	return min(time.Duration(g.memoryBytes*1000/checkpointBytesPerSecond)*time.Millisecond, maxCheckpointGap)
}

// A pace decides which of a run's checkpoints are kept.
type pace struct {
	gap time.Duration
	due time.Time // of the next
}

func (g Layout) newPace() *pace {
	return &pace{g.checkpointGap(), time.Now().Add(g.checkpointGap() - headStart)}
}

// allows reports whether a checkpoint is kept now, and if so counts it.
func (p *pace) allows() bool {
	if p.gap > 0 && time.Now().Before(p.due) {
		return false
	}
	p.due = p.due.Add(p.gap)
	return true
}

// hasCheckpoint reports whether the trace file holds the last state of a stretch.
func (r *reader) hasCheckpoint(stretch uint64) bool {
	if !r.chunked || !r.isCheckpoint(stretch) {
		return r.isCheckpoint(stretch)
	}
	state := make([]byte, r.stateBytes)
	r.readInto(state, r.checkpointAt(stretch))
	_, leaf := r.stretch(stretch)
	return sha256.Sum256(state) == leaf.Last
}

// checkpointBefore returns the last stretch before this one whose last state the trace file holds.
func (r *reader) checkpointBefore(stretch uint64) (checkpoint uint64, ok bool) {
	for n := r.checkpointsBefore(stretch); n > 0; n-- {
		if checkpoint = r.first + (n-1)*r.every; r.hasCheckpoint(checkpoint) {
			return checkpoint, true
		}
	}
	return 0, false
}

// ReplayTime returns how long an honest worker may spend on taking steps again in order to answer
// a question, if it goes as fast as in its run. The leader's patience follows from it.
func ReplayTime(spec *pb.Spec, q *pb.Question, run time.Duration) time.Duration {
	sh, err := shapeOf(spec, q)
	if err != nil || sh.chunked && !sh.needsSteps() {
		return 0
	}
	rebuild := min(run/time.Duration(sh.legs())+sh.checkpointGap(), run)
	// It may go through the stretch twice: to hash its states, and to learn which chunks the
	// referee will need. In a run of few steps, a stretch is all of it.
	stretch := float64(sh.Stretch(sh.steps/2).Len()) / float64(sh.steps+1)
	return rebuild + time.Duration(2*stretch*float64(run))
}

// needsSteps reports whether an answer about an executable takes more than its trace file holds
// for certain, which is the tree and the last state.
func (sh *shape) needsSteps() bool {
	return sh.wantsDigests() || len(sh.opened) > 0 && sh.opened[0] < sh.steps
}
