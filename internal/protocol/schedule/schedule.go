// Package schedule decides who runs what next, and when to stop waiting.
//
// Workers are not trusted, so no rule here depends on the truth of what one says.
// A claim about slots, speed or progress can lower what that worker is given, and
// can lengthen another's lease, but nothing else. There are four rules:
//
//   - An owner holds no more work than its window, which it earns with results that
//     other owners confirm (owner.go).
//   - A job's later attempts go to owners drawn by lot, in proportion to their
//     confirmed work, so that colluders cannot arrange to meet (draw.go).
//   - Every attempt has a lease, and one that falls behind is reassigned (lease.go).
//   - At the end of a batch, idle workers run spares for late attempts (hedge.go).
//
// Only the leader has a Scheduler. A new leader starts a new one from the ledger,
// with every timeout afresh, so time without a leader never counts against a worker.
// Its decisions are proposals, which the ledger checks again.
//
// The caller alternates: Plan, have the commands applied, Plan again.
package schedule

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/reputation"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A Scheduler is not safe for concurrent use.
type Scheduler struct {
	ledger     *ledger.Ledger
	timeouts   Timeouts
	rand       *rand.Rand
	firstGrant uint64 // attempts below this were granted by an earlier leader

	now      time.Duration // since this leader took over, less its own pauses
	sweptAt  time.Duration
	fadedAt  time.Duration
	rushedAt time.Duration // when someone was last found waiting for the log

	workers   []*worker // by id, from 1
	owners    []*owner
	named     map[string]*owner
	nodeHeard map[uint32]time.Duration // when each node last relayed
	hungry    []*worker                // those that may want another attempt
	queued    int                      // attempts granted and not committed

	// From the last sweep.
	active  []*worker     // online, or holding attempts
	held    int           // attempts that workers hold
	slots   int           // of untrusted workers, as far as their owners' windows allow
	meanRun time.Duration // of the attempts that are running, and at least the lead
	lottery lottery
	// Most of the fleet has shown its pace, so the end of a batch can do without the rest.
	mostAreMeasured bool
	usualRisk       float64       // of the owners' best workers, by weight
	lag             time.Duration // how long the fleet usually takes to answer

	queues  map[uint32]*queue // by batch
	replays pool              // jobs that wait for a trusted worker
	virtual time.Duration     // the clock of fair queueing
	young   bool              // a young batch has runs to give, in this plan

	staleJobs    []*ledgerpb.Job
	staleWorkers []*worker
	plan         []*ledgerpb.Command
}

// New returns a scheduler for l. Workers must not be able to guess the seed.
func New(l *ledger.Ledger, timeouts Timeouts, seed [32]byte) *Scheduler {
	s := &Scheduler{
		ledger: l, timeouts: timeouts, rand: rand.New(rand.NewChaCha8(seed)), firstGrant: l.Horizon(), meanRun: lead, sweptAt: -time.Hour,
		named: map[string]*owner{}, nodeHeard: map[uint32]time.Duration{}, queues: map[uint32]*queue{},
	}
	for _, id := range l.OpenJobs() {
		s.staleJobs = append(s.staleJobs, l.Job(id))
	}
	return s
}

// Notice takes note of what an entry of the log changed.
func (s *Scheduler) Notice(changes ledger.Changes) {
	s.staleJobs = append(s.staleJobs, changes.Jobs...)
	for _, id := range changes.Workers {
		s.markStale(s.worker(id))
	}
}

// Plan returns the commands that are due. elapsed is the time since the last
// call, and wallMs serves only to notice abandoned submissions.
func (s *Scheduler) Plan(store ledger.Reader, elapsed time.Duration, wallMs int64) []*ledgerpb.Command {
	s.now += min(elapsed, MaxTick)
	s.plan = nil
	queues := s.openQueues(elapsed, wallMs)
	for _, job := range s.staleJobs {
		s.file(job)
	}
	s.staleJobs = nil
	s.young = slices.ContainsFunc(queues, func(q *queue) bool { return s.isYoung(q) && !q.batch.Audit && q.hasWork() })

	sweeping := s.now-s.sweptAt >= s.sweepInterval()
	if sweeping {
		s.sweep(queues)
	}
	for _, w := range s.staleWorkers {
		if w.stale {
			s.refresh(w)
		}
	}
	s.staleWorkers = s.staleWorkers[:0]

	s.noteRush(queues)
	s.feed(store, slices.Clone(queues))
	if sweeping && !s.full() {
		s.reviewDraws(queues)
	}
	return s.plan
}

// sweepInterval is longer for a large fleet, and for runs so long that nothing turns on a second.
func (s *Scheduler) sweepInterval() time.Duration {
	return max(briefRun/2, time.Duration(len(s.active)+s.held)*sweepTimePerItem, min(s.meanRun/256, time.Second))
}

// sweep visits every worker, for all that depends on the whole fleet or on time passing.
func (s *Scheduler) sweep(queues []*queue) {
	elapsed := min(s.now-s.sweptAt, s.now)
	s.sweptAt, s.held = s.now, 0
	s.worker(uint32(len(s.ledger.Workers())))
	suspicion := false
	s.active = s.active[:0]
	for _, w := range s.workers {
		suspicion = suspicion || w.SuspicionMilli > 0
		if s.checkPresence(w); w.present || len(w.Held) > 0 {
			s.refresh(w)
			s.active, s.held = append(s.active, w), s.held+len(w.attempts)
		}
	}
	s.rateOwners(elapsed)
	s.timeRuns(queues)
	for _, q := range queues {
		q.late = q.late[:0]
	}
	for _, w := range s.active {
		s.checkRuns(w)
		s.checkAnswers(w)
	}
	if !suspicion {
		s.fadedAt = s.now
	} else if s.now-s.fadedAt >= reputation.FadeEvery {
		s.fadedAt = s.now
		s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Fade{Fade: &ledgerpb.Fade{After: s.ledger.Fades()}}})
	}
}

func (s *Scheduler) propose(c *ledgerpb.Command) { s.plan = append(s.plan, c) }

func (s *Scheduler) full() bool { return len(s.plan) >= maxCommands }

// CommitInterval returns how long the log may wait between commits. In the middle
// of a large batch every worker has seconds of work queued, and nobody waits for any
// one entry. Committing seldom then saves most of the coordinators' CPU.
func (s *Scheduler) CommitInterval() time.Duration {
	if s.now-s.rushedAt < lead/2 {
		return shortCommitInterval
	}
	return MaxTick
}

// noteRush keeps commits frequent at a batch's start and end, while its runs are
// brief, and while it has a backlog of disputes.
func (s *Scheduler) noteRush(queues []*queue) {
	if len(queues) == 0 || slices.ContainsFunc(queues, func(q *queue) bool {
		return s.isYoung(q) || q.allStarted() || q.run < briefRun || q.batch.OpenDisputes >= maxQueued
	}) {
		s.rushedAt = s.now
	}
}
