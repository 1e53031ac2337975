// Package view is all that the scheduler may know of the ledger: facts with names, and no records.
//
// A view is a value. Nothing changes it, so the scheduler plans while entries are applied. A [Source] makes new
// views of what those entries have touched. The few questions that no view can answer are put to the [Rules].
package view

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The ledger's limits, and the name under which trusted workers run.
const (
	MaxAttempts  = game.MaxAttempts
	MaxAsks      = ledger.MaxAsks
	MaxLegs      = game.MaxLegs
	JobsPerEntry = ledger.JobsPerEntry
	SampleJobs   = ledger.SampleJobs
	Referee      = game.Referee
)

// The states and the questions that the scheduler tells apart. Package game describes them.
const (
	Running  = game.Running
	Late     = game.Late
	Closed   = game.Closed
	Bypassed = game.Bypassed

	Disputing       = game.Disputing
	Supplying       = game.Supplying
	Naming          = game.Naming
	Delivering      = game.Delivering
	DeliveringEarly = game.DeliveringEarly
	SpotCheck       = game.SpotCheck
	Witnessing      = game.Witnessing
	Opening         = game.Opening
)

// How soon a job wants a replay.
const (
	Optional = game.Optional
	Spare    = game.Spare
	Patient  = game.Patient
)

// A JobID places a job in its batch. That of a leg changes when the next leg begins.
type JobID = ledger.JobID

// A Key is the same in all views of a job, from when it opens until it closes.
type Key struct{ record *ledgerpb.Job }

// A Job is how one stood after some entry.
type Job struct {
	Key Key
	JobID
	Name  string
	Spec  *pb.Spec
	RunMs int64 // by the lab's word, or zero

	Open        bool
	Ended       bool // it has its outcome
	Undecided   bool // it has none, or that is recalled
	Recalled    bool
	OwesChecks  bool // it has ended with no root, so a run may have [Rules.CheckedEnough]
	Parked      bool // it needs a blob that is lost
	Sampled     bool
	Disputed    bool // now or before
	NeedsReplay bool
	Replaying   bool
	Replayed    bool

	// Wants is empty if the job has used up its attempts.
	Wants game.Wants
	// OnlyAccuses says that its replay is only so that a liar can be named, and LacksThirdParty that it is for want of a party.
	OnlyAccuses, LacksThirdParty bool
	// Yields says that it is a recall which waits for idle slots, and Gamble that the wrong worker's root was the one checked.
	Yields, Gamble bool

	Attempts []Attempt
	Draws    []Draw
	// The cuts that no draw has reached, the state at which the draws so far end, and whether one of them was a twin's.
	Cuts    []Cut
	DrawnTo uint64
	HasTwin bool
	// How many attempts have a root, are still to give one, and count toward the limit.
	Roots, ExpectedRuns, RecentAttempts int

	// If it lacks a run: the attempts that a draw could check, and the parties whose run would add nothing.
	Checkable   []uint64
	Dealable    bool
	barred      []string
	barsInvited bool

	// The roots that it is owed and that nothing is settling, and who may give them.
	Unheard []Debt
	Heirs   []Heir
	// Finishable is the one attempt that a finish would settle, or zero. CanOpen says that its state can be asked for.
	Finishable uint64
	CanOpen    bool
}

// Bars reports whether a run by a party would add nothing to a job that lacks one.
func (j *Job) Bars(p *Party) bool {
	return p.Invited && j.barsInvited || slices.Contains(j.barred, p.Name)
}

// A Debt is a root that a job is owed.
type Debt struct {
	Party   string
	Attempt uint64 // or zero
	Draw    int    // the place of the one that was not started, or -1
}

// An Heir says which workers may take over a debt. Only one of its fields is set.
type Heir struct {
	Worker       uint32
	Owner, Party string
}

// A Draw has fallen on a party.
type Draw struct {
	Party              string
	Owed               bool // the party has yet to start, and may still
	Checks             bool // a root or a prefix
	SinceMs, AllowedMs int64
	// If a span would meet it: the states at which that starts and ends. The second is zero for the run's end.
	IsSpan           bool
	SpanFrom, SpanTo uint64
}

// A Cut is a state that a job's first attempt has handed over, and that ends so many sections.
type Cut struct {
	State    uint64
	Sections uint32
}

// An Attempt is one worker's run of a job. Times in milliseconds are on the cluster's clock.
type Attempt struct {
	Id       uint64
	WorkerID uint32
	State    game.State

	Held, Urgent, Trusted, Interchangeable bool
	Committed                              bool // it has a root
	// These stay set for good.
	WasLate, WasSilent, TimedOut, GaveBack, Failed bool

	Stopping   bool // it has been told to stop and commit
	Partial    bool // it has a prefix, and no root
	Judged     bool // it has a verdict
	Refuted    bool // the referee has re-run steps against it
	Stands     bool
	Opposed    bool // another root that stands differs
	Spent      bool // nothing needs its trace
	Inherits   bool
	IsFinished bool // by a trusted worker
	// Whether the state at the end of its prefix has been asked for, and has come.
	HasOpener, Opened bool

	// Its question, if it has one.
	InDispute, HasAnswered, HasOtherHolder bool
	Purpose                                ledgerpb.Purpose
	Serial                                 uint32
	Question                               *pb.Question
	OpensState                             uint64

	SinceMs, AllowedMs int64
	Run                time.Duration
	// Other attempts, or zero.
	Finishes, Overtakes uint64
	Steps, OverranTo    uint64
	RerunSteps          uint64
	// The last state of its prefix, and that prefix's sections.
	PrefixTo uint64
	Sections int
	// As in Draw. A span is paid once it has ended, and no root that stands is against it.
	IsSpan, SpanPaid, GivesCuts bool
	SpanFrom, SpanTo            uint64

	TraceMib, KeyChanges uint32
	Owner, Party         string
}

// Is reports whether an attempt is in one of these states.
func (a *Attempt) Is(states game.State) bool { return a.State&states != 0 }

// Granted reports whether it may still commit.
func (a *Attempt) Granted() bool { return a.Is(game.Running | game.Late) }

// Awaited reports whether it owes an answer.
func (a *Attempt) Awaited() bool { return a.Is(game.Asked | game.Bypassed) }

// FoundWrong reports whether the referee has found against it in either way.
func (a *Attempt) FoundWrong() bool { return a.Judged || a.Refuted }
