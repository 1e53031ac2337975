package explain

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
	"github.com/twinstep/twinstep/internal/protocol/schedule/placement"
)

// KnowsWhoIsOnline reports whether a cluster of so many nodes has had time to tell this leader.
func (s Status) KnowsWhoIsOnline(nodes int) bool {
	return s.Now >= patience.RollCall || len(s.NodeHeard) >= nodes
}

// Waits says what holds up each running batch that is held up, by its name. It changes no plan. To work that out takes
// a look at the whole fleet, so many batches take turns at it, and the others' answers are older.
func (s Status) Waits() map[string]string {
	reasons := map[string]string{}
	if s.Now < patience.RollCall {
		return reasons
	}
	queues := slices.DeleteFunc(slices.Clone(s.Line.Live), func(q *estimate.Queue) bool { return !q.Batch.Working })
	due := queues
	if s.Line.Many {
		due = s.dueForWaits(queues)
	}
	slices.SortStableFunc(due, func(a, b *estimate.Queue) int {
		return cmp.Or(cmp.Compare(b.Batch.Rank, a.Batch.Rank), cmp.Compare(b.Batch.Priority, a.Batch.Priority))
	})
	var ahead *estimate.Queue // the first that can use every worker it is offered
	for _, q := range due {
		reason, moves := s.waitOf(q, ahead)
		if q.Wait = (estimate.Wait{Reason: reason, At: s.Now}); moves {
			ahead = q
		}
	}
	inLine := fmt.Sprintf("it waits for its turn among %d batches", len(queues))
	for _, q := range queues {
		switch known := q.Wait.At > 0 && q.Wait.At >= q.GrantedAt && s.Now-q.Wait.At < waitLasts; {
		case known && q.Wait.Reason != "":
			reasons[q.Batch.Name] = q.Wait.Reason
		case !known && !q.InFront && q.MayStart() && s.Now-q.GrantedAt > estimate.AbsentAfter:
			reasons[q.Batch.Name] = inLine
		}
	}
	return reasons
}

// dueForWaits picks a few of many batches. Those that wait for more than their turn go first.
func (s Status) dueForWaits(queues []*estimate.Queue) []*estimate.Queue {
	last := func(q *estimate.Queue) time.Duration {
		if q.PassedOverAt > 0 || (q.InFront || q.Batch.Started > 0) && s.Now-q.GrantedAt > estimate.AbsentAfter {
			return q.Wait.At - waitLasts
		}
		return q.Wait.At
	}
	return slices.SortedStableFunc(slices.Values(queues), func(a, b *estimate.Queue) int { return cmp.Compare(last(a), last(b)) })[:min(len(queues), waitsPerQuestion)]
}

// waitOf says what holds up a batch, or returns "". It reports whether that is the first batch which can use every worker.
func (s Status) waitOf(q, ahead *estimate.Queue) (reason string, isAhead bool) {
	if reason = s.whoStages(q); reason != "" {
		return reason, false
	}
	next := s.nextJobs(q)
	if len(next) > 0 {
		reason = s.commonObstacle(q, next)
		if reason == "" && ahead != nil && ahead.Outranks(q) {
			reason = fmt.Sprintf("it is behind %s, which has a higher priority", nameFor(q.Batch.Name, ahead.Batch.Name))
		}
		if reason == "" {
			reason = s.atAStand(q)
		}
		if reason == "" && ahead == nil && !q.AllStarted() {
			ahead, reason, isAhead = q, s.undersized(q), true
		}
	}
	still := reason == "" && s.Now-q.GrantedAt > estimate.AbsentAfter && !s.isRunning(q)
	replays := s.awaitedReplays(q)
	if len(next) == 0 || still {
		reason = replays
	}
	if reason == "" && still {
		reason = cmp.Or(s.awaitedIdleSlots(q), s.whyNothingRuns(q, next))
	}
	if advice := s.undersized(q); reason != "" && advice != "" && q.Batch.Running && ahead == nil && len(next) == 0 {
		reason += ". Also, " + advice
	}
	if reason == "" && ahead == nil && (len(q.Undrawn.Entries) > 0 || q.Batch.Running) { // every job has started, and the draws have set the pace
		reason = s.undersized(q)
	}
	return cmp.Or(reason, s.awaitedIdleSlots(q), replays), isAhead
}

// whyNothingRuns is for a batch that has long had no run, and has no other obstacle. It returns "" if only answers are awaited.
func (s Status) whyNothingRuns(q *estimate.Queue, next []*estimate.Job) string {
	for _, party := range slices.Sorted(maps.Keys(q.Owed)) {
		if slices.ContainsFunc(q.Owed[party].Debts, func(d estimate.Debt) bool { return d.Owed }) {
			return "a party that was drawn to check it has yet to start its run"
		}
	}
	if slices.ContainsFunc(s.Troubled.Entries, func(e estimate.Waiting) bool { return e.Job.IsUnheard && e.Job.Queue == q }) {
		return "a worker that lost a run is being given the time to make it again, before a trusted worker does"
	}
	if len(next) == 0 {
		return ""
	}
	job := next[max(0, slices.IndexFunc(next, func(job *estimate.Job) bool { return s.commonObstacle(q, []*estimate.Job{job}) == "" }))]
	idle := slices.DeleteFunc(slices.Clone(s.Active), func(w *estimate.Worker) bool {
		return !s.Working(w) || w.Trusted || w.Queued >= w.UsableSlots() || !s.Fits(w, job) || !s.AwaitsRunBy(q, job, w.Party)
	})
	all := func(test func(*estimate.Worker) bool) bool {
		return !slices.ContainsFunc(idle, func(w *estimate.Worker) bool { return !test(w) })
	}
	switch {
	case slices.ContainsFunc(s.Reserved, func(w *estimate.Worker) bool {
		return w.Reservation.Queue == q && len(w.Stranded) == 0 && !s.HasRoom(w, w.Reservation.Job)
	}):
		return "other jobs hold the memory or disk that it needs, and workers are keeping for it what comes free"
	case len(idle) == 0 && slices.ContainsFunc(s.Active, func(w *estimate.Worker) bool { return s.fullOfTraces(w, job) }):
		return "the workers that are idle have their disks full of traces, which stay until their jobs have been checked or cancelled"
	case len(idle) == 0:
		return "every worker that could run it is busy with other work"
	case !slices.ContainsFunc(idle, (*estimate.Worker).WithinBudget):
		return "the owners that have a free slot have used up their budgets, with other runs or with runs that they lost"
	case len(q.Undrawn.Entries) > 0:
		return "the parties that could check it are busy with other work"
	case all(func(w *estimate.Worker) bool { return s.CrowdsOut(q, w, job) }):
		return "the workers that have a free slot are keeping their memory or disk for a larger job"
	case all(func(w *estimate.Worker) bool { return !s.HasStaged(w, q) }):
		return "the workers that have a free slot have yet to stage its shared inputs, for want of a turn or of disk"
	case all(func(w *estimate.Worker) bool { return placement.AwaitsChecks(w, q) }):
		return "the owners that have a free slot have as many results waiting to be checked as their declared slots allow"
	}
	return "the workers that have a free slot are leaving it to others, which are quicker, surer or easier to check"
}

// fullOfTraces reports whether only the traces that it keeps stop an idle worker from taking a job.
func (s Status) fullOfTraces(w *estimate.Worker, job *estimate.Job) bool {
	need := s.ToJoin(job, w.Capacity)
	return s.Working(w) && !w.Trusted && w.Queued == 0 && s.CanRun(w, job) && need.Within(w.Capacity) && !w.Used.Plus(need).Within(w.Capacity)
}

// atAStand says why a batch that has the workers for its jobs has long been given none of them, or returns "".
func (s Status) atAStand(q *estimate.Queue) string {
	idle := func(w *estimate.Worker) bool { return s.Working(w) && !w.Trusted && w.Queued == 0 }
	switch {
	case s.Now-q.GrantedAt <= estimate.AbsentAfter:
	case s.Now-q.GrantedAt <= 2*q.Run && s.isRunning(q):
	case slices.ContainsFunc(q.Undrawn.Entries, func(e estimate.Waiting) bool { return s.Stranded(e.Job) }):
		return "the parties that could take its next runs have their slots, memory or disk full with other work"
	case !q.AllStarted() && !slices.ContainsFunc(s.Active, func(w *estimate.Worker) bool { return s.Working(w) && !w.Trusted && !placement.AwaitsChecks(w, q) }):
		return "every owner has as many results waiting to be checked as its declared slots allow"
	case len(q.Untried.Entries)+q.Unstarted() > 0 && slices.ContainsFunc(s.Active, func(w *estimate.Worker) bool { return idle(w) && s.Unwanted(q, w) }):
		return "the workers that are idle are slow, or have timed out or lost runs of late, so it waits for a better one, for at most the time of a run"
	}
	return ""
}

// isRunning reports whether any worker had a run of a batch to make at the last sweep, or has been granted one since.
func (s Status) isRunning(q *estimate.Queue) bool {
	return q.Tally.Runs > 0 || q.Grants > 0 && q.GrantedAt >= s.SweptAt
}

// nextJobs returns a few of the jobs of q that lack a run on an untrusted worker.
func (s Status) nextJobs(q *estimate.Queue) (jobs []*estimate.Job) {
	const few = 4
	for _, entries := range [][]estimate.Waiting{q.Untried.Entries, q.Undrawn.Entries} {
		for _, e := range entries[:min(few, len(entries))] {
			jobs = append(jobs, e.Job)
		}
	}
	if !q.AllStarted() {
		jobs = append(jobs, s.Unstarted(q, q.Batch.Started))
	}
	return slices.DeleteFunc(jobs, func(job *estimate.Job) bool { return job == nil })
}

// nameFor returns what those who can read one batch may be told of another.
func nameFor(reader, other string) string {
	if labs.Of(reader).Reaches(other) {
		return other
	}
	return "another lab's batch"
}

// whoStages says how far a batch's staging is, or returns "" if that hardly holds the batch up. It counts workers,
// and not the bytes that they have moved, which would tell a lab what another has sent them.
func (s Status) whoStages(q *estimate.Queue) string {
	if q.Batch.Shared == nil && len(s.Receivers) == 0 {
		return ""
	}
	var staged, fetching, others int
	started := q.Tally.Started > 0
	for _, w := range s.Active {
		if !s.Working(w) || w.Trusted {
			continue
		}
		granted := slices.ContainsFunc(w.Paces, func(p estimate.Pace) bool { return p.Timing.Queue == q && p.Runs > 0 })
		switch needed := q.Batch.NeedsStaging; {
		case !needed && s.Receiving(w) && (granted || !slices.ContainsFunc(q.Batch.Programs, w.Admitted)):
			fetching++
		case s.HasStaged(w, q):
			staged++
		case granted || slices.Contains(w.Capacity.GetStaging(), q.Batch.Id):
			fetching++
		default:
			others++
		}
	}
	all, are := staged+fetching+others, english.Plural(fetching, "worker is", "workers are")
	switch {
	case fetching == 0 || started && (q.Batch.Shared == nil || float64(all-staged) <= shareToReport*float64(all)):
		return ""
	case q.Batch.Shared == nil:
		return fmt.Sprintf("it is staging: %s fetching its program and inputs", are)
	}
	return fmt.Sprintf("it is staging: %s fetching its %s of program and shared inputs, and %d of %d have them",
		are, humanize.Bytes(content.Size(content.Blobs(q.Batch.Shared))), staged, all)
}
