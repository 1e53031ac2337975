// Package schedule decides who runs what next, and when to stop waiting.
//
// It is here for speed, and the odds against colluders do not depend on it. The
// ledger draws each job's checker by the operator's weights, and the scheduler only
// ranks the parties for that draw (ranking.go). So it may believe what workers say of
// their slots, speed and progress. Two rules limit the time that a false claim can cost:
//
//   - Every run has a deadline, which is fixed when it is granted or drawn (deadline.go).
//   - Every owner has a budget of open attempts, which failures use up (budget.go).
//
// Only the leader has a Scheduler, and a new leader starts a new one from the ledger.
// Its decisions are proposals, which the ledger checks again. The caller alternates:
// Plan, have the commands applied, Plan again.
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
	// Pause, if set, is called often. It may apply entries to the ledger, but must not call the scheduler. See pause.go.
	Pause func()
	items int // that it has visited

	ledger     *ledger.Ledger
	timeouts   Timeouts
	rand       *rand.Rand
	firstGrant uint64 // attempts below this were granted by an earlier leader

	epoch    time.Duration // the cluster's clock when this leader took over
	now      time.Duration // since then, less this leader's own pauses
	lived    time.Duration // and with them
	step     time.Duration // by which this plan has advanced now
	tickedAt time.Duration
	sweptAt  time.Duration
	fadedAt  time.Duration
	upsetAt  time.Duration // when a node was last found to have gone
	// When it last met a new batch.
	unsettledAt time.Duration
	// When it last looked for a backlog of recalls.
	recalledAt time.Duration
	// And for recalls that were given up.
	reviewedAt time.Duration
	// When someone was last found waiting for the log, and the time between commits that they can afford.
	rushedAt, rushInterval time.Duration

	workers   []*worker // by id, from 1
	owners    map[string]*owner
	parties   map[string]*party
	nodeHeard map[uint32]time.Duration // when each node last relayed
	hungry    []*worker                // those that may want another attempt
	queued    int                      // attempts granted and not committed

	// From the last sweep.
	active        []*worker     // online, or holding attempts
	receivers     []*worker     // those that are fetching blobs
	crowded       time.Duration // see noteCrowding
	held          int           // attempts that workers hold
	slots         int           // of untrusted workers, as far as their owners' budgets allow
	weight        int           // of all parties
	withHeirs     int           // the part of that which is online and interchangeable
	hasVolunteers bool          // that compete for their party's runs
	usualSlots    int           // of one worker
	typicalRun    time.Duration // the mean of the attempts that are running
	meanRun       time.Duration // that, and at least the lead
	usualRisk     float64       // the mean over the fleet, by weight
	lag           time.Duration // how long the fleet usually takes to answer

	machinesBySlots map[int]int // the untrusted ones that have several

	trusted      []*worker // that are working
	trustedSlots int
	owedReplays  int // that they may have to make for unheard workers

	queues  map[uint32]*queue // by batch
	replays pool              // jobs that wait for a trusted worker
	audits  pool              // those that wait for one with nothing else to do
	accused pool              // those that are audited only so that a liar can be named, or for want of a third party
	unheard pool              // those that are owed a root which is late or lost
	mishaps pool              // those that have lost a run, or had a dispute
	hurried pool              // those of them that an idle trusted slot would end sooner
	old     oldRecalls        // those that wait for idle slots
	virtual time.Duration     // the clock of fair queueing
	ahead   time.Duration     // the work to keep queued for each slot, in this plan
	young   bool              // a young batch has runs to give, in this plan

	line    line
	kin     map[likeness]*kin
	guesses map[pastime]float64 // the referee's latest pace
	untimed []*timing

	unhurried time.Duration // a delay that matters to no batch

	// See room.go.
	reserved   []*worker
	reservedAt time.Duration

	// See forgotten.go.
	forgotten  map[sighting]int // by how many searches in a row
	searchedAt time.Duration

	allParties []*party // in the order met
	stirred    []*party // since the last plan
	workForAll bool     // has come up since then

	staleJobs    []*ledgerpb.Job
	staleWorkers []*worker
	freeSlots    slots         // kept only to be used again
	refused      map[peers]int // the workers for which this plan has found nothing
	visits       int           // to workers, by the rankings of this part of the plan
	plan         []*ledgerpb.Command
}

// New returns a scheduler for l. The seed only shuffles the order in which workers are served.
func New(l *ledger.Ledger, timeouts Timeouts, seed [32]byte) *Scheduler {
	s := &Scheduler{
		ledger: l, timeouts: timeouts, rand: rand.New(rand.NewChaCha8(seed)), firstGrant: l.Horizon(),
		epoch: milliseconds(l.ClockMs()), ahead: lead, typicalRun: lead, meanRun: lead, sweptAt: -time.Hour, rushInterval: shortCommitInterval,
		owners: map[string]*owner{}, parties: map[string]*party{}, nodeHeard: map[uint32]time.Duration{}, queues: map[uint32]*queue{},
		refused: map[peers]int{}, kin: map[likeness]*kin{}, guesses: map[pastime]float64{},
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
		s.stir(s.partyOf(s.worker(id)))
	}
}

// Plan returns the commands that are due. elapsed is the time since the last
// call, and wallMs serves only to notice abandoned submissions.
func (s *Scheduler) Plan(store ledger.Reader, elapsed time.Duration, wallMs int64) []*ledgerpb.Command {
	s.step = min(elapsed, MaxTick)
	s.now, s.lived = s.now+s.step, s.lived+elapsed
	s.plan = nil
	s.lineUp(wallMs)
	queues := s.line.front
	for job := range each(s, s.staleJobs) {
		s.file(job)
	}
	s.staleJobs = nil
	s.young = slices.ContainsFunc(queues, func(q *queue) bool { return s.isYoung(q) && q.hasWork() })

	s.unhurried = s.longestDelay() * time.Duration(min(len(queues), 1))
	for _, q := range queues {
		s.lookOut(store, q)
		s.unhurried = min(s.unhurried, min(q.run, s.now-q.openedAt)/negligibleDelaysPerRun)
	}
	if s.line.many {
		s.unhurried = 0
	}
	if s.now-s.sweptAt >= s.sweepInterval() {
		s.sweep(s.line.live)
	}
	if s.now-s.recalledAt >= backlogInterval {
		if s.recalledAt = s.now; s.ledger.MayRecallMore(store) {
			s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_RecallMore{RecallMore: &ledgerpb.RecallMore{}}})
		}
	}
	if s.now-s.reviewedAt >= givenUpInterval && len(s.trusted) > 0 {
		s.reviewedAt = s.now
		s.reviewGivenUp(store)
	}
	for w := range each(s, s.staleWorkers) {
		if w.stale {
			s.refresh(w)
		}
	}
	s.staleWorkers = s.staleWorkers[:0]

	s.noteRush(queues)
	s.ahead = s.workAhead(queues)
	queues = s.inOrder()
	s.reserveRoom(store, queues)
	s.wake(queues)
	s.visits = 0
	s.feed(store, queues)
	s.visits = 0 // or draws could wait for ever behind grants
	s.requestAllDraws()
	s.tick()
	return s.plan
}

// tick puts the cluster's clock at the head of a plan, for the ledger to date the plan's
// grants and draws by. While jobs are open it is also logged by itself, at intervals that
// start short, so that deadlines come nearer even if no leader lasts for long.
func (s *Scheduler) tick() {
	due := len(s.queues) > 0 && s.now-s.tickedAt >= min(max(s.tickedAt, shortestTick), longestTick)
	if len(s.plan) > 0 || due || s.now-s.tickedAt >= time.Hour { // a drop waits for this clock, even in an idle cluster
		s.tickedAt = s.now
		tick := &ledgerpb.Tick{ClockMs: (s.epoch + s.now).Milliseconds()}
		s.plan = slices.Insert(s.plan, 0, &ledgerpb.Command{Kind: &ledgerpb.Command_Tick{Tick: tick}})
	}
}

// at converts a reading of the cluster's clock to this leader's.
func (s *Scheduler) at(clockMs int64) time.Duration { return milliseconds(clockMs) - s.epoch }

// sweepInterval is longer for a large fleet, and while all runs are so long that nothing turns on a few seconds.
func (s *Scheduler) sweepInterval() time.Duration {
	least := time.Duration(len(s.active)+s.held+len(s.line.behind)) * sweepTimePerItem
	// A new leader has yet to hear from the fleet, and a new batch to be timed.
	settled := min(settledSweeps*least, (s.now-s.unsettledAt)/settledSweeps, longestSweepInterval)
	return max(briefRun/2, least, settled, negligible(s.meanRun), s.unhurried)
}

// longestDelay bounds the time between sweeps. A node that is down must be noticed well before its workers count as absent.
func (s *Scheduler) longestDelay() time.Duration {
	for _, heardAt := range s.nodeHeard {
		if downAt := heardAt + nodeDownAfter; s.sweptAt <= downAt && downAt < s.now {
			return 0
		}
	}
	return longestCalmSweepInterval
}

// negligible returns a delay that does not matter beside a run of this length.
func negligible(run time.Duration) time.Duration { return min(run/negligibleDelaysPerRun, time.Second) }

// sweep visits every worker, for all that depends on the whole fleet or on time passing.
func (s *Scheduler) sweep(queues []*queue) {
	elapsed := min(s.now-s.sweptAt, s.now)
	s.sweptAt, s.held = s.now, 0
	s.worker(uint32(len(s.ledger.Workers())))
	suspicion := false
	s.active = s.active[:0]
	for w := range each(s, s.workers) {
		suspicion = suspicion || w.SuspicionMilli > 0
		if s.checkPresence(w); w.present || len(w.Held) > 0 {
			s.refresh(w)
			s.active, s.held = append(s.active, w), s.held+len(w.attempts)
		}
	}
	s.setBudgets(elapsed)
	s.countMachines()
	s.timeRuns(queues)
	s.checkStaging(queues, elapsed)
	s.noteCrowding(elapsed)
	s.checkDebts()
	s.checkMishaps()
	s.checkAccused()
	for w := range each(s, s.active) {
		s.allowForDownloads(w)
		s.checkRuns(w, elapsed)
		s.hasten(w)
		s.makeRoom(w)
		s.checkAnswers(w)
	}
	for _, q := range queues {
		s.checkDraws(q)
	}
	s.letOldRecalls(queues, elapsed)
	if !suspicion {
		s.fadedAt = s.now
	} else if s.now-s.fadedAt >= reputation.FadeEvery {
		s.fadedAt = s.now
		s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Fade{Fade: &ledgerpb.Fade{After: s.ledger.Fades()}}})
	}
}

func (s *Scheduler) propose(c *ledgerpb.Command) { s.plan = append(s.plan, c) }

func (s *Scheduler) full() bool { return len(s.plan) >= maxCommands }

// CommitInterval returns how long the log may wait between commits. A commit costs the
// coordinators about as much for one command as for fifty, so they are as far apart as the
// batches can afford. In the middle of a large batch every worker has seconds of work
// queued, and nobody waits for any one entry.
func (s *Scheduler) CommitInterval() time.Duration {
	if s.now-s.rushedAt < lead/2 {
		return s.rushInterval
	}
	return MaxTick
}

// rush says that someone is waiting for the log, on behalf of runs of this length. The
// shortest interval that is asked for holds until nobody has asked for it for a while.
func (s *Scheduler) rush(run time.Duration) {
	interval := min(max(run/commitsPerRun, shortCommitInterval), longestRushInterval)
	if interval <= s.CommitInterval() {
		s.rushedAt, s.rushInterval = s.now, interval
	}
}

// noteRush keeps commits frequent at a batch's start and end, while its runs are
// brief, and while it has a backlog of disputes.
func (s *Scheduler) noteRush(queues []*queue) {
	if len(queues) == 0 || s.line.many {
		s.rush(lead)
	}
	for _, q := range queues {
		if q.run < briefRun || q.batch.OpenDisputes >= backlogOfDisputes {
			s.rush(0)
		} else if s.isYoung(q) || q.allStarted() {
			s.rush(q.run)
		}
	}
}
