package trace

import (
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Checkpoints divide a run into parts. A restarted run, and an answer that needs a state, go back to
// the start of a part. Both are rare, while every run pays for its checkpoints in time and in wear on
// its owner's disk. So there are few. See journal/checkpoints.md.
//
// A step function's parts have equal numbers of steps. An executable's checkpoint holds all of its
// memory, and nobody knows how long its run will take. So its worker weighs two costs as it goes. It
// writes checkpoints no faster than a rate that follows from their size, which spares the disk. Within that rate a part is an
// eighth of the run before it, or an hour if that is less, which bounds what a restart loses. A new
// checkpoint is written over an old one (chunkfile.go), so a run of any length needs the same space.
// That changes only the worker's own file: the root is the same whichever checkpoints are kept.

const (
	// A step function's run has as many parts as their checkpoints fit the budget, within these limits.
	checkpointBudgetBytes = 256 << 20
	minParts, maxParts    = 8, 32

	// An executable writes checkpoints at no more than this rate.
	checkpointBytesPerSecond = 512 << 10
	// Beyond this gap, that rate would let a restart lose too much. So the gap grows only with the square root of the size, which keeps the time
	// that is spent on checkpoints in proportion to the time that restarts lose.
	largeGap = 10 * time.Minute
	// A run writes at twice that rate until it is this far ahead. That is 30 MiB, which is too little to be worth saving.
	// A job with a lower limit than that begins so far ahead.
	headStart = time.Minute
	// Without this limit, a machine that is switched off each night could never finish a run of many days.
	longestPart = time.Hour

	// MaxCheckpoints is how many an executable holds at once, if its worker has the disk.
	MaxCheckpoints = 8
)

// checkpointParts returns how many parts the run of a step function has.
func (g Layout) checkpointParts() uint64 {
	return min(max(checkpointBudgetBytes/max(g.stateBytes, 1), minParts), maxParts)
}

// CheckpointGap returns the time that pays for a checkpoint of this size.
func CheckpointGap(bytes uint64) time.Duration {
	seconds := max(float64(bytes)/checkpointBytesPerSecond, 1)
	return min(time.Duration(min(seconds, math.Sqrt(seconds*largeGap.Seconds()))*float64(time.Second)), longestPart)
}

// earnedBy returns the time that a run of this age has to spend on checkpoints with this gap, given a share from 0 to 1. A machine's slots often
// begin together, and would then all write at once. So a large one comes up to half a gap earlier or later, and all that follow it keep that distance.
func (g Layout) earnedBy(age, gap time.Duration, share float64) time.Duration {
	switch {
	case gap > largeGap:
		return age + time.Duration((0.5-share)*float64(gap))
	case CheckpointGap(g.memoryBytes) <= headStart:
		return age + headStart
	}
	return age + min(age, headStart)
}

// shareOf spreads jobs evenly from 0 to 1.
func shareOf(spec *pb.Spec) float64 {
	digest := sha256.Sum256(message("").spec(format.Current.Commitment, spec))
	return float64(digest[0]) / 256
}

// Forever is longer than any run.
const Forever time.Duration = math.MaxInt64 / 2

// slowestRun returns how long an executable runs if it reaches its bound, and every step its limit.
func (g Layout) slowestRun() time.Duration {
	return time.Duration(min(float64(g.bound)*float64(max(g.stepLimitMs, 0))*float64(time.Millisecond), float64(Forever)))
}

// CheckpointsWithin returns how many an executable that fills its memory may hold after a run of this length. A smaller one may hold more.
func CheckpointsWithin(spec *pb.Spec, run time.Duration) int {
	g, _ := LayoutOf(spec)
	return g.checkpointsWithin(run)
}

func (g Layout) checkpointsWithin(run time.Duration) int {
	gap := CheckpointGap(g.memoryBytes)
	return int(min(g.earnedBy(min(run, g.slowestRun()), gap, 0)/gap, MaxCheckpoints))
}

// A Pace decides which of an executable's stretches end in a checkpoint.
type Pace struct {
	layout Layout
	share  float64
	spent  time.Duration // on the checkpoints so far
	// The state at which this part began, and the run's age.
	from  uint64
	since time.Duration
}

// NewPace is for a run that begins in a state.
func NewPace(spec *pb.Spec, from uint64) *Pace {
	g, _ := LayoutOf(spec)
	return &Pace{layout: g, share: shareOf(spec), from: from}
}

// Keeps reports whether a state that the run has reached at this age is to be a checkpoint, and if so pays for it.
func (p *Pace) Keeps(state uint64, age time.Duration, bytes func() uint64) bool {
	if state-p.from < p.from/minParts && age-p.since < longestPart {
		return false
	}
	gap := CheckpointGap(bytes())
	if p.layout.earnedBy(age, gap, p.share) < p.spent+gap {
		return false
	}
	p.spent, p.from, p.since = p.spent+gap, state, age
	return true
}

// A checkpointer keeps a run's checkpoints on its trace file.
type checkpointer struct {
	*Pace
	file  *chunkFile
	most  int // that the file may hold
	began time.Time
	// What the last one added of the job's files. The next is taken to add as much.
	fileBytes uint64
}

// begin reports whether the machine's state is to be a checkpoint, and if so makes room for it.
func (c *checkpointer) begin(m *Machine) (bool, error) {
	bytes := func() uint64 { return m.instance.SavedBytes() + c.fileBytes }
	if c.most == 0 || !c.layout.hasRoomForFiles(c.file) || !c.Keeps(m.at, time.Since(c.began), bytes) {
		return false, nil
	}
	before := c.file.chunkBytes
	if _, err := m.files.Save(true); err != nil {
		return false, err
	}
	err := c.file.beginCheckpoint(c.most)
	c.fileBytes = uint64(c.file.chunkBytes - before)
	return true, err
}

// hasRoomForFiles reports whether a checkpoint or a snapshot may be made. Each keeps what the job's files then held, for
// good. A program that rewrites them must not fail for that, so the last part of the room for files is left to the program.
func (g Layout) hasRoomForFiles(f *chunkFile) bool {
	return f.shelves[filesShelf].sizeBytes < int64(g.chunkBytes(0)-g.diskBytes-spareChunkBytes/2)
}

// hasCheckpoint reports whether a run can be restored to the last state of a stretch.
func (r *reader) hasCheckpoint(stretch uint64) bool {
	written := stretch+1 == r.inherited || stretch >= r.inherited && r.isCheckpoint(stretch)
	return written && (!r.chunked || r.chunks.holds(r.checkpointAt(stretch)))
}

// checkpointBefore returns the last stretch before this one whose last state the trace file holds.
func (r *reader) checkpointBefore(stretch uint64) (checkpoint uint64, ok bool) {
	for n := r.checkpointsBefore(stretch); n > 0; n-- {
		if checkpoint = r.first + (n-1)*r.every; r.hasCheckpoint(checkpoint) {
			return checkpoint, true
		}
	}
	return r.inherited - 1, 0 < r.inherited && r.inherited <= stretch && r.hasCheckpoint(r.inherited-1)
}

// ReplayTime returns how long an honest worker may spend on taking steps again in order to answer
// a question, if it goes as fast as in its run. The leader's patience follows from it.
func ReplayTime(spec *pb.Spec, q *pb.Question, run time.Duration) time.Duration {
	if q.GetKind() == pb.QuestionKind_QUESTION_KIND_PART {
		q = StepOf(q)
	}
	sh, err := shapeOf(spec, q)
	if err != nil || !NeedsState(q) || sh.chunked && !sh.needsSteps() {
		return 0
	}
	// It may go through the stretch twice: to hash its states, and to learn which chunks the
	// referee will need. In a run of few steps, a stretch is all of it.
	if !sh.chunked {
		stretch := float64(sh.Stretch(sh.steps/2).Len()) / float64(sh.steps+1)
		replay := run/time.Duration(sh.checkpointParts()) + time.Duration(2*stretch*float64(run))
		if q.Kind == pb.QuestionKind_QUESTION_KIND_STEP && spec.GetBundle() != nil {
			// Before it convicts itself, a worker goes through its run again, to see whether the program is to blame.
			// Native code then runs once more in a checking translation, which took up to 2.5 times as long.
			runs := 1.0
			if slices.ContainsFunc(spec.Bundle.Platforms, func(build string) bool { return build != platform.Module }) {
				runs += 3
			}
			replay += time.Duration(runs * float64(run) * min(float64(q.FirstState)/float64(max(sh.steps, 1)), 1))
		}
		return replay
	}
	// A worker with little disk may have to go back nearly to the start.
	// The length that the worker claims plays no part. The run has at least reached these steps.
	taken := sh.about
	if len(q.Reruns) > 0 {
		taken = Span{q.Reruns[0].FirstState, q.Reruns[0].LastState}
	}
	taken = sh.statesOf(sh.leavesOf(taken))
	share := float64(taken.Len()) / float64(taken.First+1)
	runs := min(1+share, 2)
	if s := q.FirstState; q.Kind == pb.QuestionKind_QUESTION_KIND_STEP && s > 0 {
		// Before it convicts itself, a worker checks the stretch as far as that step. See [replay.checkOwnStep].
		const checkingTakes = 8
		runs += checkingTakes * float64(s+1-max(taken.First, 1)) / float64(s)
	}
	return time.Duration(float64(run) * runs)
}

// needsSteps reports whether an answer about an executable takes more than its trace file holds
// for certain, which is the tree and the last state.
func (sh *shape) needsSteps() bool {
	return sh.wantsDigests() || len(sh.opened) > 0 && sh.opened[0] < sh.steps
}
