package estimate

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/protocol/view"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Job is the latest view of one, and what the leader has made of it.
type Job struct {
	Queue  *Queue
	timing *Timing // use [State.Timing]
	// From its spec: its size in units that only compare within one timing, and the time for moving its state about.
	Work       float64
	Cores      int
	Executable bool
	Handling   time.Duration
	Steps      uint64 // those that it is expected to take

	shownBy *Attempt // the run that has shown its length, or nil

	Places [laneKinds]place
	// Why it is among the troubled, and since when.
	IsUnheard, Accused, Mishap bool
	UnheardAt, AccusedAt       time.Duration

	Passed bool // it was started for others to take, and still has no attempt
	Let    bool // it is an old recall, and may have its draw
	Stale  bool // it is to be filed in the next plan

	// These take the place of the view's.
	Attempts []*Attempt
	Draws    []*Drawn
	view.Job
}

// Drawn is the latest view of a draw.
type Drawn struct {
	view.Draw
	Filed bool // among its party's debts
}

// An Attempt is the latest view of one, and what the leader has seen of it.
type Attempt struct {
	Job    *Job
	Worker *Worker
	Timing *Timing // while it is held

	// Its job's. To read them there, for every heartbeat, would cost two misses of the processor's cache.
	allSteps           uint64
	work               float64
	executable, narrow bool

	held    bool // it is among its worker's
	timed   bool // its run time is in its worker's pace
	settled bool // its owner has been charged, if it came to nothing

	// By its worker's word.
	Started  bool
	HeldUp   bool // by a failure of the cluster's own
	InHand   bool // its node has its answer, or sees an upload that this waits for
	Unjudged bool // its answer came, and the node was not fit to judge it
	Step     uint64
	Ran      time.Duration
	Prefix   *pb.Prefix // the longest. Only the ledger checks it.
	SignedTo uint64     // its last state

	// When it was granted or asked its question, and when it last advanced.
	Began, Since time.Duration
	queuedFor    time.Duration // the most that it can have waited for a slot
	Left         time.Duration // of its run, at the last refresh
	Congestion   time.Duration // the most that it has been allowed for a slow fleet
	HeldUpSince  time.Duration

	view.Attempt

	StartedAt      time.Duration
	HadOffer       bool          // a job has been offered for its slot
	ReprievedUntil time.Duration // it is late, and has said that it ends by then
	Absent         bool          // its worker has been away for longer than it takes to dial again
	restarts       int           // how often its step has gone down
	Download       Download
	advance        advance // if its lab has been charged one
	estimatedCost  float64 // in slot time, when it was granted
	aside
	// Up to which state the rules were asked whether it differs from the root that it checks, and whether it has checked enough.
	ComparedTo, WeighedTo      uint64
	Contradicts, CheckedEnough bool

	SeenSerial uint32        // of its question
	Behind     time.Duration // the most that it can have to wait for an answer that was begun before it
	Backlog    time.Duration // the most that its worker's answers up to this one were expected to take
	UnsentAt   time.Duration // when its question was last behind too many others to be sent
	NeededFrom time.Duration // until then its worker was away, and its job waited for another answer anyway
	WasPart    bool          // its latest question was for a part of a state
	WasAway    bool          // its worker has been, since that question came
	AskedEarly bool          // for its output
	Uploads    time.Duration // the most that its worker's answers up to this one may need on the slowest link
}

func NewJob(q *Queue, v *view.Job) *Job {
	job := &Job{
		Job: *v, Queue: q, Work: float64(Milliseconds(v.RunMs)), Cores: resources.Cores(v.Spec), Executable: program.KindOf(v.Spec) == program.Executable,
		Steps: trace.ExpectedSteps(v.Spec), Handling: TimeToMove(resources.StateBytes(v.Spec)+v.Spec.Input.GetSize(), diskBytesPerSecond),
	}
	if v.RunMs == 0 {
		job.Work = GuessedWork(v.Spec)
	}
	return job
}

func (job *Job) newAttempt(w *Worker) *Attempt {
	return &Attempt{Job: job, Worker: w, allSteps: job.Spec.Steps, work: job.Work, executable: job.Executable, narrow: job.Cores == 1}
}

// Unstarted reads one of a batch's jobs from the store. It returns nil if the store has been replaced, and lacks it.
func (s *State) Unstarted(q *Queue, index uint32) *Job {
	if v := s.Ledger.Unstarted(view.JobID{Batch: q.Batch.Id, Index: index}); v != nil {
		return NewJob(q, v)
	}
	return nil
}

// LiveQueue returns that of a job's batch, or nil if that is no longer live.
func (job *Job) LiveQueue() *Queue {
	if job.Queue.Closed {
		return nil
	}
	return job.Queue
}

// Attempt returns one of a job's, or nil.
func (job *Job) Attempt(id uint64) *Attempt {
	if i := slices.IndexFunc(job.Attempts, func(a *Attempt) bool { return a.Id == id }); i >= 0 {
		return job.Attempts[i]
	}
	return nil
}

// IdOrZero returns that of an attempt, or zero for nil.
func (a *Attempt) IdOrZero() uint64 {
	if a == nil {
		return 0
	}
	return a.Id
}

// Recent returns the attempts since the job was last recalled.
func (job *Job) Recent() []*Attempt { return job.Attempts[len(job.Attempts)-job.RecentAttempts:] }

func (job *Job) InputBytes() uint64 { return content.Size(content.InputBlobs(job.Spec)) }

func IsCommitted(a *Attempt) bool { return a.Committed }

func IsUnderWay(a *Attempt) bool { return a.Is(view.Running) }

func (w *Worker) Attempt(id uint64) *Attempt {
	if i, ok := w.placeOf(id); ok {
		return w.Attempts[i]
	}
	return nil
}

func (w *Worker) placeOf(attemptID uint64) (int, bool) {
	return slices.BinarySearchFunc(w.Attempts, attemptID, func(a *Attempt, id uint64) int { return cmp.Compare(a.Id, id) })
}
