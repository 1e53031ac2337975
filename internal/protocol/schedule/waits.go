package schedule

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/twinstep/twinstep/internal/protocol/draw"
	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// KnowsWhoIsOnline reports whether a cluster of so many nodes has had time to tell this leader.
func (s *Scheduler) KnowsWhoIsOnline(nodes int) bool {
	return s.now >= rollCall || len(s.nodeHeard) >= nodes
}

// A wait is why a batch was held up when that was last worked out.
type wait struct {
	reason string
	at     time.Duration
}

// Waits says what holds up each running batch that is held up, by its name. It changes no plan. To work that out takes
// a look at the whole fleet, so many batches take turns at it, and the others' answers are older.
func (s *Scheduler) Waits(store ledger.Reader) map[string]string {
	reasons := map[string]string{}
	if s.now < rollCall {
		return reasons
	}
	queues := slices.DeleteFunc(slices.Clone(s.line.live), func(q *queue) bool { return !ledger.Working(q.batch) })
	due := queues
	if s.line.many {
		due = s.dueForWaits(queues)
	}
	slices.SortStableFunc(due, func(a, b *queue) int { return cmp.Compare(b.priority(), a.priority()) })
	var ahead *queue // the first that can use every worker it is offered
	for _, q := range due {
		reason, moves := s.waitOf(store, q, ahead)
		if q.wait = (wait{reason, s.now}); moves {
			ahead = q
		}
	}
	inLine := fmt.Sprintf("it waits for its turn among %d batches", len(queues))
	for _, q := range queues {
		switch known := q.wait.at > 0 && q.wait.at >= q.grantedAt && s.now-q.wait.at < waitLasts; {
		case known && q.wait.reason != "":
			reasons[q.batch.Name] = q.wait.reason
		case !known && !q.inFront && q.mayStart() && s.now-q.grantedAt > absentAfter:
			reasons[q.batch.Name] = inLine
		}
	}
	return reasons
}

// dueForWaits picks a few of many batches. Those that wait for more than their turn go first.
func (s *Scheduler) dueForWaits(queues []*queue) []*queue {
	last := func(q *queue) time.Duration {
		if q.passedOverAt > 0 || (q.inFront || q.batch.Started > 0) && s.now-q.grantedAt > absentAfter {
			return q.wait.at - waitLasts
		}
		return q.wait.at
	}
	return slices.SortedStableFunc(slices.Values(queues), func(a, b *queue) int { return cmp.Compare(last(a), last(b)) })[:min(len(queues), waitsPerQuestion)]
}

// waitOf says what holds up a batch, or returns "". It reports whether that is the first batch which can use every worker.
func (s *Scheduler) waitOf(store ledger.Reader, q, ahead *queue) (reason string, isAhead bool) {
	if reason = s.whoStages(q); reason != "" {
		return reason, false
	}
	next := s.nextJobs(store, q)
	if len(next) > 0 {
		reason = s.commonObstacle(q, next)
		if reason == "" && ahead != nil && ahead.priority() > q.priority() {
			reason = fmt.Sprintf("it is behind %s, which has a higher priority", nameFor(q.batch.Name, ahead.batch.Name))
		}
		if reason == "" {
			reason = s.atAStand(q)
		}
		if reason == "" && ahead == nil && !q.allStarted() {
			ahead, reason, isAhead = q, s.undersized(q), true
		}
	}
	still := reason == "" && s.now-q.grantedAt > absentAfter && !s.isRunning(q)
	replays := s.awaitedReplays(q)
	if len(next) == 0 || still {
		reason = replays
	}
	if reason == "" && still {
		reason = cmp.Or(s.awaitedIdleSlots(q), s.whyNothingRuns(q, next))
	}
	if advice := s.undersized(q); reason != "" && advice != "" && ledger.Running(q.batch) && ahead == nil && len(next) == 0 {
		reason += ". Also, " + advice
	}
	if reason == "" && ahead == nil && (len(q.undrawn.entries) > 0 || ledger.Running(q.batch)) { // every job has started, and the draws have set the pace
		reason = s.undersized(q)
	}
	return cmp.Or(reason, s.awaitedIdleSlots(q), replays), isAhead
}

// awaitedReplays says how many of a batch's jobs wait for a trusted worker, or returns "".
func (s *Scheduler) awaitedReplays(q *queue) string {
	var jobs int
	var possible, failedTest bool
	for e := range each(s, slices.Concat(s.replays.entries, s.audits.entries)) {
		if e.job.Batch == q.batch.Id {
			jobs++
			possible = possible || s.canReplay(e.job)
			failedTest = failedTest || slices.ContainsFunc(s.trusted, func(w *worker) bool { return !trust.With(w.Worker.Worker, e.job.Spec) })
		}
	}
	reason := fmt.Sprintf("%d jobs are waiting for a trusted replay", jobs)
	switch jobs {
	case 0:
		return ""
	case 1:
		reason = "1 job is waiting for a trusted replay"
	}
	if drifted := func(w *worker) bool { return trust.HasDrifted(w.Worker.Worker) && w.Owner != ledger.Referee }; !possible && slices.ContainsFunc(s.trusted, drifted) {
		reason += ", which no trusted worker that is online can make: one that has drifted replays only executables"
	} else if !possible && failedTest {
		reason += ", which no trusted worker that is online can make: one that has failed an admission test of the program does not replay it"
	} else if jobs > s.trustedSlots {
		reason += s.deadWeight(q)
	}
	return reason
}

// deadWeight is for a batch whose draws can hardly avoid the parties that make no runs. Each that falls on one costs a replay.
func (s *Scheduler) deadWeight(q *queue) string {
	var dead uint32
	var largest *ledger.Party
	for _, p := range s.ledger.Parties() {
		if seen := s.party(p.Name); len(seen.workers) == 0 || seen.failing() {
			if dead += p.Weight(); largest == nil || p.Weight() > largest.Weight() {
				largest = p
			}
		}
	}
	if float64(dead) <= max(1-ledger.DrawShare(q.batch)-shareToReport, 0)*float64(s.weight) {
		return ""
	}
	return fmt.Sprintf(". Parties that are away or lose all their runs count for %d of the %d slots in the draws. The largest is %s. If it has left or is broken, run `%s`",
		dead, s.weight, largest.Name, s.commandToDeclare(largest, 0))
}

// whyNothingRuns is for a batch that has long had no run, and has no other obstacle. It returns "" if only answers are awaited.
func (s *Scheduler) whyNothingRuns(q *queue, next []*ledgerpb.Job) string {
	for _, party := range slices.Sorted(maps.Keys(q.owed)) {
		if slices.ContainsFunc(q.owed[party].debts, func(d debt) bool { return game.Owed(d.Draw) }) {
			return "a party that was drawn to check it has yet to start its run"
		}
	}
	if slices.ContainsFunc(s.unheard.entries, func(e waiting) bool { return e.job.Batch == q.batch.Id }) {
		return "a worker that lost a run is being given the time to make it again, before a trusted worker does"
	}
	if len(next) == 0 {
		return ""
	}
	job := next[max(0, slices.IndexFunc(next, func(job *ledgerpb.Job) bool { return s.commonObstacle(q, []*ledgerpb.Job{job}) == "" }))]
	idle := slices.DeleteFunc(slices.Clone(s.active), func(w *worker) bool {
		return !s.working(w) || w.Trusted || w.queued >= w.usableSlots() || !s.fits(w, job) || !s.awaitsRunBy(q, job, s.partyOf(w))
	})
	all := func(test func(*worker) bool) bool {
		return !slices.ContainsFunc(idle, func(w *worker) bool { return !test(w) })
	}
	switch {
	case slices.ContainsFunc(s.reserved, func(w *worker) bool {
		return w.reservation.q == q && len(w.stranded) == 0 && !s.hasRoom(w, w.reservation.job)
	}):
		return "other jobs hold the memory or disk that it needs, and workers are keeping for it what comes free"
	case len(idle) == 0 && some(s, s.active, func(w *worker) bool { return s.fullOfTraces(w, job) }):
		return "the workers that are idle have their disks full of traces, which stay until their jobs have been checked or cancelled"
	case len(idle) == 0:
		return "every worker that could run it is busy with other work"
	case !slices.ContainsFunc(idle, (*worker).withinBudget):
		return "the owners that have a free slot have used up their budgets, with other runs or with runs that they lost"
	case len(q.undrawn.entries) > 0:
		return "the parties that could check it are busy with other work"
	case all(func(w *worker) bool { return s.crowdsOut(q, w, job) }):
		return "the workers that have a free slot are keeping their memory or disk for a larger job"
	case all(func(w *worker) bool { return !s.hasStaged(w, q.batch.Id) }):
		return "the workers that have a free slot have yet to stage its shared inputs, for want of a turn or of disk"
	case all(func(w *worker) bool { return w.awaitsChecks(q) }):
		return "the owners that have a free slot have as many results waiting to be checked as their declared slots allow"
	}
	return "the workers that have a free slot are leaving it to others, which are quicker, surer or easier to check"
}

// fullOfTraces reports whether only the traces that it keeps stop an idle worker from taking a job.
func (s *Scheduler) fullOfTraces(w *worker, job *ledgerpb.Job) bool {
	need := s.toJoin(job, w.capacity)
	return s.working(w) && !w.Trusted && w.queued == 0 && s.canRun(w, job) && need.Within(w.capacity) && !w.used.Plus(need).Within(w.capacity)
}

// atAStand says why a batch that has the workers for its jobs has long been given none of them, or returns "".
func (s *Scheduler) atAStand(q *queue) string {
	idle := func(w *worker) bool { return s.working(w) && !w.Trusted && w.queued == 0 }
	switch {
	case s.now-q.grantedAt <= absentAfter:
	case s.now-q.grantedAt <= 2*q.run && s.isRunning(q):
	case some(s, q.undrawn.entries, func(e waiting) bool { return s.stranded(e.job) }):
		return "the parties that could take its next runs have their slots, memory or disk full with other work"
	case !q.allStarted() && !some(s, s.active, func(w *worker) bool { return s.working(w) && !w.Trusted && !w.awaitsChecks(q) }):
		return "every owner has as many results waiting to be checked as its declared slots allow"
	case len(q.untried.entries)+q.unstarted() > 0 && some(s, s.active, func(w *worker) bool { return idle(w) && s.unwanted(q, w) }):
		return "the workers that are idle are slow, or have timed out or lost runs of late, so it waits for a better one, for at most the time of a run"
	}
	return ""
}

// isRunning reports whether any worker has a run of a batch to make.
func (s *Scheduler) isRunning(q *queue) bool {
	return some(s, s.active, func(w *worker) bool {
		return slices.ContainsFunc(w.queue, func(a *attempt) bool { return a.Job.Batch == q.batch.Id })
	})
}

// ShortOfWeight counts the batches that wait because too little of the weight is online for a draw. Of many, it looks only at a few.
func (s *Scheduler) ShortOfWeight(store ledger.Reader) (batches int) {
	queues := s.line.front
	if s.line.many {
		queues = slices.Concat(s.line.undrawn, slices.DeleteFunc(slices.Clone(queues), func(q *queue) bool { return q.inUndrawn }))
		queues = queues[:min(len(queues), waitsPerQuestion)]
	}
	for _, q := range queues {
		next := s.nextJobs(store, q)
		if len(next) > 0 && s.now >= rollCall && !slices.ContainsFunc(next, func(job *ledgerpb.Job) bool {
			able, _ := s.ableParties(job)
			return len(able) == 0 || s.missingWeight(q, job, able) == ""
		}) {
			batches++
		}
	}
	return batches
}

// nextJobs returns a few of the jobs of q that lack a run on an untrusted worker.
func (s *Scheduler) nextJobs(store ledger.Reader, q *queue) (jobs []*ledgerpb.Job) {
	const few = 4
	for _, entries := range [][]waiting{q.untried.entries, q.undrawn.entries} {
		for _, e := range entries[:min(few, len(entries))] {
			jobs = append(jobs, e.job)
		}
	}
	if !q.allStarted() {
		jobs = append(jobs, ledger.ReadJob(store, ledger.JobID{Batch: q.batch.Id, Index: q.batch.Started}))
	}
	return slices.DeleteFunc(jobs, func(job *ledgerpb.Job) bool { return job == nil }) // as in [Scheduler.start]
}

// commonObstacle says what leaves all of the jobs without a worker, or without enough weight
// for a draw. It returns "" if one of them can have its runs.
func (s *Scheduler) commonObstacle(q *queue, jobs []*ledgerpb.Job) (reason string) {
	for _, job := range jobs {
		able, unable := s.ableParties(job)
		if reason = cmp.Or(unable, s.missingWeight(q, job, able)); reason == "" {
			break
		}
	}
	return reason
}

// ableParties puts the fleet through each test that a grant must pass. If that leaves
// too few parties for any job, it also names the test.
func (s *Scheduler) ableParties(job *ledgerpb.Job) (map[string]bool, string) {
	var working, starts, awake bool
	var best fit.Fit
	first := len(job.Attempts) == 0
	online, small, able := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for w := range each(s, s.workers) {
		if !w.present || w.Trusted {
			continue
		}
		if online[w.Party()] = true; !s.working(w) {
			continue
		}
		f := fit.Of(w.Worker, w.capacity, job.Spec, s.ledger.Shared(job.Batch))
		if working, best = true, max(best, f); f == fit.LacksMemory || f == fit.LacksDisk {
			small[w.Party()] = true
		} else if f >= fit.Checks && (s.hasTimeFor(w, job) || !s.timing(job).known()) {
			able[w.Party()], starts = true, starts || f == fit.Starts && s.ledger.MayStart(w.Party())
		}
	}
	mayStart := false
	for party := range able {
		delete(small, party)
		mayStart = mayStart || s.ledger.MayStart(party)
		awake = awake || !s.ledger.RestsAfterRepeats(job, party)
	}
	switch {
	case len(online) == 0:
		return able, nobodyOnline
	case !working:
		return able, "every worker that is online is draining or kept from work"
	case best == fit.LacksBuild:
		return able, "no worker may run a build of its program, which is for " + strings.Join(job.Spec.Bundle.GetPlatforms(), ", ")
	case best < fit.Unadmitted, first && best == fit.Checks:
		return able, "no worker has room for " + s.describeNeeds(job)
	case best < fit.Checks:
		return able, "no worker with room for it has passed the admission test for its program"
	case len(able) == 0:
		return able, "no worker that may run it has enough of its --time-limit left for one run"
	case first && mayStart && !starts:
		return able, "no worker that may make a first run has room for " + s.describeNeeds(job)
	case !awake:
		return able, "the parties that could run it keep giving it back, or giving a result that the referee has refuted, so it waits for other machines, and tries them again now and then"
	case len(online) == 1 && job.Result == nil:
		return able, onePartyOnline
	case len(able) == 1 && job.Result == nil && len(small) > 0:
		return able, onePartyAble + ", and another lacks room for " + s.describeNeeds(job)
	case len(able) == 1 && job.Result == nil:
		return able, onePartyAble
	}
	return able, ""
}

// describeNeeds blames a step function's steps if they take most of its disk, since a small model gives no other sign of that.
func (s *Scheduler) describeNeeds(job *ledgerpb.Job) string {
	least := s.toJoin(job, resources.Smallest)
	needs := fmt.Sprintf("a job that needs %s of memory and %s of disk", humanize.Bytes(least.MemoryBytes()), humanize.Bytes(least.DiskBytes))
	const worthNaming = 10 << 20
	if resources.MostlyForSums(job.Spec) > worthNaming {
		needs += fmt.Sprintf(", mostly for its %s steps; give workers a larger --disk, or submit it with --leg", humanize.Comma(int64(job.Spec.Steps)))
	}
	return needs
}

// missingWeight says why no draw can be held for a job, and what the operator can do
// about that. It returns "" if one can be held.
func (s *Scheduler) missingWeight(q *queue, job *ledgerpb.Job, able map[string]bool) string {
	var firsts []*ledgerpb.Attempt // whose roots the draw might be for
	if ledger.Recalled(job) {
		firsts = []*ledgerpb.Attempt{nil}
	} else if q.batch.Options.GetBothAtOnce() {
		return ""
	} else if firsts = s.ledger.Checkable(job); len(firsts) == 0 {
		// The smaller the party that goes first, the more weight is left to check it.
		if parties := slices.DeleteFunc(slices.Clone(s.ledger.Parties()), func(p *ledger.Party) bool { return !able[p.Name] || p.Invited }); len(parties) > 0 {
			smallest := slices.MinFunc(parties, func(a, b *ledger.Party) int { return cmp.Compare(a.Weight(), b.Weight()) })
			firsts = []*ledgerpb.Attempt{{Party: smallest.Name}, {Party: parties[len(parties)-1].Name}}
		}
	}
	reason := "only volunteers are online, and they may not check each other"
	for _, p := range s.ledger.Parties() {
		if able[p.Name] && p.Weight() == 0 {
			reason = fmt.Sprintf("too few parties can check its jobs: %s is online, but has been withdrawn from the draws. "+
				"If it is to be trusted with them, run `%s`", p.Name, s.commandToDeclare(p, 1))
		}
	}
	for _, first := range firsts {
		var total, ready, most uint64
		var missing *ledger.Party
		for i, weight := range s.ledger.Weights(job, first) {
			if total += weight; able[s.ledger.Parties()[i].Name] {
				ready += weight
			} else if weight > most {
				most, missing = weight, s.ledger.Parties()[i]
			}
		}
		needed := draw.Needed(total, ledger.DrawShare(q.batch))
		if ready >= needed {
			return ""
		}
		if missing != nil {
			reason = fmt.Sprintf("too few parties can check its jobs: a draw needs %d of their %d declared slots, and only %d are online and fit to run it. "+
				"The largest that is missing is %s, with %d. %s run `%s`. Until then, the coordinators make the missing checks themselves, which is slow", needed, total, ready, missing.Name, most, s.cureFor(missing), s.commandToDeclare(missing, 0))
		}
	}
	return reason
}

// cureFor begins the advice about a party that is missing from the draws. It keeps its weight while any of its machines may be
// sound, since the colluders' share would otherwise grow with each flipped bit.
func (s *Scheduler) cureFor(p *ledger.Party) string {
	switch {
	case len(s.party(p.Name).workers) > 0:
		return "Its workers are online, but too small for the job or not admitted for its program. If that will stay so,"
	case s.ledger.AnyMember(p, (*roster.Member).Barred):
		return "Its machines are barred or away, as `twinstep workers` shows. If no sound one will come,"
	}
	return "Start its workers or, if it has left,"
}

func (s *Scheduler) commandToDeclare(p *ledger.Party, slots int) string {
	if p.Invited {
		return fmt.Sprintf("twinstep owner invite %s --slots %d", p.Name, slots)
	}
	name := "OWNER"
	if o := s.ledger.Owner(p.Name); o.GetParty() == p.Name {
		name = o.Name
	}
	return fmt.Sprintf("twinstep owner add %s --slots %d", name, slots)
}

// undersized says which owner's size to declare next, if much of the work is done by owners that
// count for far too little. It goes by confirmed work, and leaves the number to the operator. If
// it went by the slots that are offered, it would ask for the most weight for the boldest liar.
func (s *Scheduler) undersized(q *queue) string {
	// An honest result takes two runs. Before then, only colluders' lies can have been confirmed.
	if s.now-q.openedAt < 2*q.run {
		return ""
	}
	var owners []*owner
	var all, theirs float64
	for _, p := range s.ledger.Parties() {
		for _, o := range s.party(p.Name).owners {
			if all += o.mostShown; !p.Invited {
				owners = append(owners, o)
			}
		}
	}
	// Equal owners lose nothing by all counting as one slot, until they outgrow their budgets.
	slotsPerWeight := max(1, all/float64(max(s.weight, 1)))
	owners = slices.DeleteFunc(owners, func(o *owner) bool {
		countsAs := min(float64(max(o.Slots, 1))*slotsPerWeight, o.slots)
		return min(o.mostShown, float64(o.offered)) < farMore*countsAs
	})
	for _, o := range owners {
		theirs += o.mostShown
	}
	if theirs <= shareToReport*all {
		return ""
	}
	most := slices.MaxFunc(owners, func(a, b *owner) int { return cmp.Compare(a.mostShown, b.mostShown) })
	return fmt.Sprintf("it is slowed by owners that have far more slots than were declared: %s counts as %d, says that it has %d, "+
		"and does the work of %.0f. Find out its true size, and run `twinstep owner add %[1]s --slots N`. `twinstep owner --by party` shows any others",
		most.Name, max(most.Slots, 1), most.offered, most.mostShown)
}

// nameFor returns what those who can read one batch may be told of another.
func nameFor(reader, other string) string {
	if labs.Of(reader).Reaches(other) {
		return other
	}
	return "another lab's batch"
}
