// Package schedule decides who runs what next, and when to stop waiting.
//
// It is here for speed, and the odds against colluders do not depend on it. The ledger draws each job's checker by the
// operator's weights, and the scheduler only ranks the parties for that draw. So it may believe what workers say of
// their slots, speed and progress. Two rules limit the time that a false claim can cost:
//
//   - Every run has a deadline, which is fixed when it is granted or drawn.
//   - Every owner has a budget of open attempts, which failures use up.
//
// Only the leader has a Scheduler, and a new leader starts a new one from the ledger.
// Its decisions are proposals, which the ledger checks again. The caller alternates:
// Plan, have the commands applied, Plan again.
//
// This package only joins the ledger to the scheduler's parts, which see nothing of it but package view. Each part knows
// only those before it: estimate (what is known and guessed), patience (when to stop waiting), placement (who runs
// what), and explain (what a person is told).
package schedule

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/explain"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
	"github.com/twinstep/twinstep/internal/protocol/schedule/placement"
	"github.com/twinstep/twinstep/internal/protocol/view"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Timeouts are the least time that the leader waits.
type Timeouts = estimate.Timeouts

// DefaultTimeouts outlast a starved worker on a link that loses a fifth of its messages.
var DefaultTimeouts = estimate.DefaultTimeouts

const (
	// MaxTick is the most that one Plan advances the scheduler's clock.
	MaxTick = placement.MaxTick
	// MaxSlots is the most that one worker may offer.
	MaxSlots = estimate.MaxSlots
	// DefaultSlots is the size that a budget assumes of an owner that has none declared.
	DefaultSlots = estimate.DefaultSlots
	// OutOfTimeInterval is how often [Scheduler.OutOfTime] and [Scheduler.Offers] are to be called.
	OutOfTimeInterval = time.Second
	// ForgottenJob is what a leader logs of each job that [Scheduler.Forgotten] returns.
	ForgottenJob = "a job is open, but nothing runs for it and nothing is awaited; please report this bug"

	// Up to so many jobs that are owed a root are viewed again, this often.
	debtsViewedAgain, debtsViewedEvery = 1024, time.Second
)

// A Scheduler is not safe for concurrent use. A method that takes a store reads jobs that have not started from it.
// That may be a snapshot, if it was taken after the last call of [Scheduler.CatchUp].
type Scheduler struct {
	// Hold runs a function while no entry is applied, except when that calls pause. If it is nil, none
	// may be applied during any call. Otherwise they may, but the function must not call the scheduler.
	Hold func(func(_ ledger.Reader, pause func()))

	ledger *ledger.Ledger
	source *view.Source
	parts  explain.Status

	store      ledger.Reader // of this call
	rules      *view.Rules   // while it holds the ledger
	sinceDebts time.Duration
}

// New returns a scheduler for l, to which no entry may be applied meanwhile. The seed only shuffles the order in which workers are served.
func New(l *ledger.Ledger, timeouts Timeouts, seed [32]byte) *Scheduler {
	s := &Scheduler{ledger: l, source: view.NewSource(l)}
	s.parts = explain.Status{Scheduler: placement.New(patience.New(estimate.New(access{s}, l.ClockMs(), l.Horizon(), timeouts), seed))}
	return s
}

// access is the [view.Ledger] of a scheduler's parts.
type access struct{ *Scheduler }

func (s access) Unstarted(id view.JobID) *view.Job { return view.Unstarted(s.store, id) }

func (s access) Ask(f func(*view.Rules)) {
	if s.rules != nil {
		f(s.rules)
		return
	}
	s.hold(func(store ledger.Reader, pause func()) {
		s.rules = s.source.Rules(store, pause)
		defer func() { s.rules = nil }()
		f(s.rules)
	})
}

func (s *Scheduler) hold(f func(ledger.Reader, func())) {
	if s.Hold != nil {
		s.Hold(f)
	} else {
		f(s.store, func() {})
	}
}

// Notice takes note of what an entry of the log changed.
func (s *Scheduler) Notice(changes ledger.Changes) { s.source.Notice(changes) }

// CatchUp makes new views of all that has been noticed. Every other method begins with that.
func (s *Scheduler) CatchUp() {
	again := 0
	if s.sinceDebts >= debtsViewedEvery && s.source.HasDebts() {
		again, s.sinceDebts = debtsViewedAgain, 0
	} else if !s.source.HasNews() {
		return
	}
	var u view.Update
	s.hold(func(_ ledger.Reader, pause func()) { u = s.source.Take(again, pause) })
	s.parts.Update(u)
}

func (s *Scheduler) current() explain.Status {
	s.CatchUp()
	return s.parts
}

func (s *Scheduler) reading(store ledger.Reader) explain.Status {
	s.store = store
	return s.current()
}

// Hear takes in what a node has heard from its workers. A node calls in even with nothing to tell, to show that it is alive.
func (s *Scheduler) Hear(node uint32, heartbeats []*ledgerpb.Heartbeat) {
	s.current().Hear(node, heartbeats)
}

// Plan returns the commands that are due. elapsed is the time since the last
// call, and wallMs serves only to notice abandoned submissions.
func (s *Scheduler) Plan(store ledger.Reader, elapsed time.Duration, wallMs int64) []*ledgerpb.Command {
	plan := s.reading(store).Plan(elapsed, wallMs)
	s.sinceDebts += elapsed
	return plan
}

// CommitInterval returns how long the log may wait between commits.
func (s *Scheduler) CommitInterval() time.Duration { return s.parts.CommitInterval() }

// Untimed returns the jobs that the referee has yet to time. It returns the same pointer for each until that is [Scheduler.Timed].
// A run that is granted before any of its batch's is timed has no deadline until then.
func (s *Scheduler) Untimed() []*view.Job { return s.current().Untimed() }

// Timed takes in how long a whole run of a job would take the referee, or zero if the run failed.
func (s *Scheduler) Timed(job *view.Job, run time.Duration) { s.current().Timed(job, run) }

// OutOfTime returns the idle workers that have too little time left for every run that may still be wanted, in order.
func (s *Scheduler) OutOfTime(store ledger.Reader) []uint32 { return s.reading(store).OutOfTime() }

// Offers returns the jobs that workers should fetch for, by their node and in their order.
func (s *Scheduler) Offers() map[uint32][]*ledgerpb.Offer { return s.parts.Offers() }

// Forgotten returns the open jobs that nothing will move on. There should be none. It is cheap to call after every plan.
func (s *Scheduler) Forgotten() []ledger.JobID { return s.parts.Forgotten() }

// Visits counts the workers, jobs and batches that the scheduler has looked at, so that a test can see how its work grows.
func (s *Scheduler) Visits() int { return s.parts.Looks }
