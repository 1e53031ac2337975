package trace

import (
	"crypto/sha256"
	"math"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Checkpoints divide a run into legs. A restarted run, and an answer that needs a state, go back to
// the start of a leg. Both are rare, while every run pays for its checkpoints in time and in wear on
// its owner's disk. So there are few. See journal/checkpoints.md.
//
// A step function's legs have equal numbers of steps. An executable's checkpoint holds all of its
// memory, and nobody knows how long its run will take. So its worker goes by the clock, and makes each
// leg as long as all those before it together. Going back then costs at most half of the run. After
// some hours the legs grow faster, so that the disk for eight checkpoints lasts for days. That changes only the worker's own file: the root is the same
// whichever checkpoints are kept.

const (
	// A step function's run has as many legs as their checkpoints fit the budget, within these limits.
	checkpointBudgetBytes = 256 << 20
	minLegs, maxLegs      = 8, 32

	// An executable's first leg is long enough to write its limit on memory at this rate,
	checkpointBytesPerSecond = 512 << 10
	// within these limits.
	minFirstLeg, maxFirstLeg = time.Second, 10 * time.Minute

	// MaxCheckpoints is how many an executable keeps, if its worker has the disk.
	MaxCheckpoints = 8
)

// checkpointTimes are when an executable keeps them, in multiples of its first leg.
var checkpointTimes = [MaxCheckpoints]time.Duration{1, 2, 4, 8, 16, 32, 128, 512}

// legs returns how many legs the run of a step function has.
func (g Layout) legs() uint64 {
	return min(max(checkpointBudgetBytes/max(g.stateBytes, 1), minLegs), maxLegs)
}

func (g Layout) firstLeg() time.Duration {
	seconds := min(g.memoryBytes/checkpointBytesPerSecond, uint64(maxFirstLeg/time.Second))
	return max(time.Duration(seconds)*time.Second, minFirstLeg)
}

// Forever is longer than any run.
const Forever time.Duration = math.MaxInt64 / 2

// slowestRun returns how long an executable runs if it reaches its bound, and every step its limit.
func (g Layout) slowestRun() time.Duration {
	return time.Duration(min(float64(g.bound)*float64(max(g.stepLimitMs, 0))*float64(time.Millisecond), float64(Forever)))
}

// checkpointTime returns when checkpoint i is due, or zero for the one before the first.
func (g Layout) checkpointTime(i int) time.Duration {
	if i < 0 {
		return 0
	}
	return checkpointTimes[i] * g.firstLeg()
}

// CheckpointsWithin returns how many an executable may keep in a run of this length.
func CheckpointsWithin(spec *pb.Spec, run time.Duration) int {
	g, _ := LayoutOf(spec)
	return g.checkpointsWithin(run)
}

func (g Layout) checkpointsWithin(run time.Duration) (n int) {
	for n < len(checkpointTimes) && g.checkpointTime(n) <= min(run, g.slowestRun()) {
		n++
	}
	return n
}

// A pace decides which of a run's checkpoints are kept.
type pace struct {
	Layout
	kept, most int
	since      time.Time // when this leg began
}

// allows reports whether a checkpoint is kept now, and if so counts it.
func (p *pace) allows() bool {
	if !p.chunked {
		return true
	}
	if p.kept >= p.most || time.Since(p.since) < p.checkpointTime(p.kept)-p.checkpointTime(p.kept-1) {
		return false
	}
	p.kept, p.since = p.kept+1, time.Now()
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
	// It may go through the stretch twice: to hash its states, and to learn which chunks the
	// referee will need. In a run of few steps, a stretch is all of it.
	if !sh.chunked {
		stretch := float64(sh.Stretch(sh.steps/2).Len()) / float64(sh.steps+1)
		return run/time.Duration(sh.legs()) + time.Duration(2*stretch*float64(run))
	}
	// A worker with little disk may have to go back nearly to the start.
	// The length that the worker claims plays no part. The run has at least reached these steps.
	taken := sh.about
	if len(q.Reruns) > 0 {
		taken = Span{q.Reruns[0].FirstState, q.Reruns[0].LastState}
	}
	taken = sh.statesOf(sh.leavesOf(taken))
	share := float64(taken.Len()) / float64(taken.First+1)
	return time.Duration(float64(run) * min(1+share, 2))
}

// needsSteps reports whether an answer about an executable takes more than its trace file holds
// for certain, which is the tree and the last state.
func (sh *shape) needsSteps() bool {
	return sh.wantsDigests() || len(sh.opened) > 0 && sh.opened[0] < sh.steps
}
