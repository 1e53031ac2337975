// Package report adds up the ledger's records for people: whether a batch can be
// trusted, and what each owner has earned.
//
// A node gathers the facts from a snapshot of its store (gather.go, accounts.go). The
// command line and the dashboard put them into the same sentences (explain.go).
package report

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// maxListed keeps a list short enough to read. Commands list the rest.
const maxListed = 10

// unconfirmed is the standing of a worker that was never barred, and whose earlier word needs a check all the same. That is no blame.
const unconfirmed = "unconfirmed"

// maxAncestors bounds the time and memory of a report on a long chain. It is ten full nights.
// Alarms, recalls and doubtful results are followed from any distance all the same.
const maxAncestors = 400_000

type gatherer struct {
	*pb.BatchReport
	store   ledger.Reader
	workers map[uint32]*pb.WorkerReport
	// The party of each of those workers. It is "" for all invited parties, which count as one.
	voices     map[uint32]string
	shortfalls map[string]*pb.Shortfall
	pairs      map[[2]string]uint32
	records    map[uint32]records
	unchecked  map[uint32]bool // workers with a root whose check was given up
	lapsed     map[uint32]bool // those whose earlier results are doubted all the same
}

type records struct {
	worker *ledgerpb.Worker
	owner  *ledgerpb.Owner
}

// Gather returns the facts about a batch, other than the batch's own record.
func Gather(r ledger.Reader, b *ledgerpb.Batch) *pb.BatchReport {
	g, earlier := newGatherer(r, b), ancestry{newGatherer(r, b), map[string]bool{}, map[uint32]bool{}}
	if b.Unresolved > 0 {
		for _, job := range ledger.FindJobs(r, b, pb.JobFilter_JOB_FILTER_NOT_ACCEPTED, nil) {
			g.noteUnchecked(job)
		}
	}
	var sound []uint32 // results with no alarm, and no doubtful ancestor among those that were read
	for _, job := range ledger.ReadJobs(r, b, nil) {
		legs := ledger.ReadLegs(r, job)
		for _, leg := range legs {
			g.noteWrongRuns(leg)
		}
		g.noteRecall(legs)
		if job.Result.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED {
			g.noteAccepted(legs...)
			g.noteUnread(job)
			g.noteLostRuns(legs)
			if len(legs) > 1 {
				g.InLegs, g.Legs = g.InLegs+1, g.Legs+uint32(len(legs))
			}
			switch doubtful := earlier.builtOnDoubtful(job, max(1, maxAncestors/b.Jobs)); {
			case job.Alarm:
			case doubtful:
				g.BuiltOnDoubtful++
			default:
				sound = append(sound, job.Index)
			}
		} else if job.Result != nil {
			g.noteShortfall(job)
		}
	}
	if earlier.MoreAncestors {
		sources := doubtfulSources(r, b)
		for _, index := range sound {
			if source, ok := sources[ledger.JobID{Batch: b.Id, Index: index}]; ok {
				g.BuiltOnDoubtful++
				earlier.sources[source] = true
			}
		}
	}
	g.Ancestors, g.AncestorsOnTwoOwners = uint32(len(earlier.doubtful)), earlier.OnTwoOwners
	g.DoubtfulSources, g.MoreAncestors = batchNames(r, earlier.sources), earlier.MoreAncestors
	g.rank()
	for _, alarm := range ledger.ReadAlarms(r, b, nil) {
		if g.Alarms = append(g.Alarms, alarm); len(g.Alarms) == maxListed {
			break
		}
	}
	for _, entry := range ledger.ReadHistory(r, nil) {
		if entry.OnBatch && entry.Subject == b.Name && entry.Action == "cancel" {
			g.CancelledBy = cmp.Or(g.CancelledBy, entry.Holder)
		}
	}
	return g.BatchReport
}

func newGatherer(r ledger.Reader, b *ledgerpb.Batch) gatherer {
	return gatherer{
		BatchReport: &pb.BatchReport{}, store: r,
		workers: map[uint32]*pb.WorkerReport{}, voices: map[uint32]string{}, shortfalls: map[string]*pb.Shortfall{}, pairs: map[[2]string]uint32{},
		records: map[uint32]records{}, unchecked: map[uint32]bool{}, lapsed: map[uint32]bool{},
	}
}

// An ancestry judges the earlier jobs that a batch was built on, by the rules for the
// batch's own. Their records outlive any drop.
type ancestry struct {
	gatherer
	doubtful map[string]bool // by BATCH/JOB: it is doubtful, or was built on one that is
	sources  map[uint32]bool // the batches that have doubtful results
}

// builtOnDoubtful reports whether an ancestor of a job is doubtful, up to so many
// generations back. It reads each ancestor once.
func (a ancestry) builtOnDoubtful(job *ledgerpb.Job, generations uint32) (found bool) {
	for _, m := range slices.Concat(job.Spec.Files, job.Copied) {
		switch _, known := a.doubtful[m.OutputOf]; {
		case known || m.OutputOf == "":
		case generations == 0 || len(a.doubtful) >= maxAncestors || ledger.IsWholeBatch(m):
			a.MoreAncestors = true
		default:
			_, source := ledger.ReadSource(a.store, m)
			own := a.noteAccepted(ledger.ReadLegs(a.store, source)...)
			if own {
				a.sources[source.Batch] = true
			}
			a.doubtful[m.OutputOf] = a.builtOnDoubtful(source, generations-1) || own
		}
		found = found || a.doubtful[m.OutputOf]
	}
	return found
}

// doubtfulSources searches the other way, for a chain that is too long to read: from the workers that are no longer
// believed, down to all that was built on their doubtful results. For each such job, up to some batch, it returns
// a batch in which the doubt began.
func doubtfulSources(r ledger.Reader, last *ledgerpb.Batch) map[ledger.JobID]uint32 {
	g, sources, walk := newGatherer(r, last), map[ledger.JobID]uint32{}, ledger.Walk{}
	var workers []*ledgerpb.Worker
	for _, w := range ledger.ReadWorkers(r, nil) {
		workers = append(workers, w)
	}
	for _, w := range workers {
		if g.worker(w.Id).Standing == "" && w.BelievedFrom+w.SoundFrom == 0 && !mayHaveLostTrust(w) {
			continue
		}
		for job := range ledger.ReadVouched(r, w) {
			if job.Batch >= last.Id || !g.noteAccepted(job) {
				continue
			}
			for queue := walk.Users(r, ledger.RunOf(job)); len(queue) > 0; queue = queue[1:] {
				if _, seen := sources[queue[0]]; !seen && queue[0].Batch <= last.Id {
					sources[queue[0]] = job.Batch
					queue = append(queue, walk.Users(r, queue[0])...)
				}
			}
		}
	}
	return sources
}

// mayHaveLostTrust reports whether a run that a worker has finished may no longer count.
func mayHaveLostTrust(w *ledgerpb.Worker) bool {
	return w.Replayed && (!w.Trusted || w.ReplaysFrom > 0)
}

// Replayed reports whether a trusted worker has run an accepted job to its end. The job
// has an alarm if the output differed.
func Replayed(r ledger.Reader, job *ledgerpb.Job) bool {
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
		// The output follows from the root, so only one of its holders is asked for it.
		delivered := func(b *ledgerpb.Attempt) bool {
			return game.RepeatedOutput(b) && bytes.Equal(game.RootOf(a), game.RootOf(b))
		}
		agrees := game.HoldsAccepted(job, a) || slices.ContainsFunc(job.Attempts, delivered)
		return a.Owner == game.Referee && agrees && trust.BearsOut(ledger.ReadWorker(r, a.Worker), job, a)
	})
}

func (g gatherer) worker(id uint32) *pb.WorkerReport {
	if g.workers[id] == nil {
		record := ledger.ReadWorker(g.store, id)
		w := &pb.WorkerReport{Owner: record.Owner, Name: record.Name}
		owner := ledger.ReadOwner(g.store, record.Owner)
		if !ledger.ReadParty(g.store, owner.GetParty()).GetInvited() {
			g.voices[id] = owner.GetParty()
		}
		w.Standing, g.workers[id], g.records[id] = trust.Discredit(record, owner), w, records{record, owner}
	}
	return g.workers[id]
}

// Record implements [trust.Records].
func (g gatherer) Record(worker uint32) *ledgerpb.Worker {
	g.worker(worker)
	return g.records[worker].worker
}

// believes reports whether the word of every machine behind an attempt's root still counts. If the job can no longer be
// audited, the operator's word for a repaired machine must do.
func (g gatherer) believes(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	believed := true
	for taker := range game.Takers(job, a) {
		w := g.Record(taker.Worker)
		if trust.Discredited(w, g.records[w.Id].owner, job) || g.unchecked[w.Id] {
			believed = false
		} else if trust.Lapsed(w, job, taker) && ledger.Checkable(g.store, job) {
			believed, g.lapsed[w.Id] = false, true
		}
	}
	return believed
}

// noteUnread counts a job that has ignored an earlier job's output. Most likely it looked
// for a restart file under another name, and silently began from the start again.
func (g gatherer) noteUnread(job *ledgerpb.Job) {
	if job.BuiltOnUnread != "" {
		g.BuiltOnUnread = cmp.Or(g.BuiltOnUnread, &pb.Shortfall{Reason: job.BuiltOnUnread, FirstJob: job.Name})
		g.BuiltOnUnread.Jobs++
	}
	if m := ledger.Unread(job); m != nil {
		what := "any file of " + m.OutputOf
		if m.From != "." {
			what = fmt.Sprintf("%s, which is %s of %s", m.Name, m.From, m.OutputOf)
		}
		g.Unread = cmp.Or(g.Unread, &pb.Shortfall{Reason: what, FirstJob: job.Name})
		g.Unread.Jobs++
	}
}

func (g gatherer) noteLostRuns(legs []*ledgerpb.Job) {
	var finished bool
	var owners []string
	for _, leg := range legs {
		finished = finished || slices.ContainsFunc(leg.Attempts, func(a *ledgerpb.Attempt) bool { return a.FinishedBy != 0 })
		owners = append(owners, leg.Result.Interchangeable...)
	}
	if finished {
		g.Finished++
	}
	if len(owners) > 0 {
		g.TakenOver++
		g.Interchangeable = slices.Compact(slices.Sorted(slices.Values(append(g.Interchangeable, owners...))))
	}
}

// noteUnchecked finds the roots whose checks were given up for want of a trusted worker. One may be a lie that was never exposed.
func (g gatherer) noteUnchecked(job *ledgerpb.Job) {
	for _, d := range job.Draws {
		for _, a := range job.Attempts {
			if job.Obstacle == game.GivenUp && a.Id == d.Checks {
				g.unchecked[a.Worker] = true
			}
		}
	}
}

func (g gatherer) noteWrongRuns(job *ledgerpb.Job) {
	var culprits []*ledgerpb.Attempt
	for _, a := range job.Attempts {
		switch culprit := game.Culprit(job, a); {
		case a.VerdictKind == pb.VerdictKind_VERDICT_KIND_DRIFT:
			g.worker(a.Worker).Drifts++
		case a.Verdict != 0:
			g.worker(a.Worker).Faults = append(g.worker(a.Worker).Faults, a.Verdict)
			if a.VerdictKind == pb.VerdictKind_VERDICT_KIND_RETAKE {
				g.worker(a.Worker).Retakes++
			}
		case a.Refuted != nil && !slices.Contains(culprits, culprit):
			culprits = append(culprits, culprit)
			g.worker(culprit.Worker).Refuted++
		}
	}
}

func (g gatherer) noteRecall(legs []*ledgerpb.Job) {
	var confirmed, refuted, alarm, pending bool
	for _, leg := range legs {
		pending = pending || leg.Recall == pb.Recall_RECALL_OPEN || leg.Recall == pb.Recall_RECALL_BLOCKED
		confirmed, refuted = confirmed || leg.Recall == pb.Recall_RECALL_CONFIRMED, refuted || leg.Recall == pb.Recall_RECALL_REFUTED
		alarm = alarm || leg.Recall == pb.Recall_RECALL_REFUTED && leg.Alarm
	}
	switch {
	case alarm:
		g.RecallsWithAlarm++
	case pending: // another leg may yet show that the output is wrong
	case refuted:
		g.RecallsWithWrongTrace++
	case confirmed:
		g.RecallsConfirmed++
	}
}

// noteAccepted counts what a result rests on, which is what its weakest leg does. It reports whether there is a reason to
// check it that no recall has taken up.
func (g gatherer) noteAccepted(legs ...*ledgerpb.Job) (doubtful bool) {
	alarm, restsOn := legs[len(legs)-1].Alarm, &g.OnTrustedReplay
	vouchers, pairs := map[*pb.WorkerReport]bool{}, map[[2]string]bool{} // a worker's value says that it had a doubtful leg
	for _, job := range legs {
		var believed []string // parties
		for _, a := range job.Attempts {
			if game.HoldsAccepted(job, a) && g.believes(job, a) && !slices.Contains(believed, g.voices[a.Worker]) {
				believed = append(believed, g.voices[a.Worker])
			}
		}
		weak := false
		switch {
		case alarm, Replayed(g.store, job):
		case g.confirmed(job), len(believed) > 2:
			if restsOn != &g.OnTwoOwners {
				restsOn = &g.OnThreeOwners
			}
		default:
			restsOn, weak = &g.OnTwoOwners, len(believed) < 2 && !game.InQuestion(job)
			if owners := job.Result.Owners; len(owners) == 2 {
				pairs[[2]string(owners)] = true
			}
		}
		for _, a := range game.TakersOfResult(job) {
			vouchers[g.worker(a.Worker)] = vouchers[g.worker(a.Worker)] || weak
		}
	}
	for w, weak := range vouchers {
		if w.Vouched++; weak {
			w.Doubtful, doubtful = w.Doubtful+1, true
		}
	}
	for pair := range pairs {
		g.pairs[pair]++
	}
	if !alarm {
		*restsOn++
	}
	if doubtful {
		g.Doubtful++
	}
	return doubtful
}

// confirmed reports whether a job's recall has ended, on the word of a third party that is still believed.
func (g gatherer) confirmed(job *ledgerpb.Job) bool {
	return (job.Recall == pb.Recall_RECALL_CONFIRMED || job.Recall == pb.Recall_RECALL_REFUTED) && slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
		agrees := game.Committed(a) && a.Refuted == nil && a.Verdict == 0 && (job.Recall == pb.Recall_RECALL_REFUTED || game.HoldsAccepted(job, a))
		return a.VouchedAs == "" && agrees && g.believes(job, a) && trust.MayConfirm(g, job, a) && !g.inAVouchersParty(job, a)
	})
}

// inAVouchersParty reports whether an attempt's owner is now in the party of one on whose word the job was accepted.
func (g gatherer) inAVouchersParty(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return slices.ContainsFunc(job.Attempts, func(b *ledgerpb.Attempt) bool { return b.VouchedAs != "" && g.voices[b.Worker] == g.voices[a.Worker] })
}

func (g gatherer) noteShortfall(job *ledgerpb.Job) {
	reason := job.Result.Reason
	if g.shortfalls[reason] == nil {
		g.shortfalls[reason] = &pb.Shortfall{Reason: reason, FirstJob: job.Name}
	}
	g.shortfalls[reason].Jobs++
}

// rank fills in the report's lists, in an order that does not change from one call to the next.
func (g gatherer) rank() {
	for id, w := range g.workers {
		if g.lapsed[id] && w.Doubtful > 0 && w.Standing == "" {
			if w.Standing = unconfirmed; g.Record(id).BelievedFrom > 0 {
				w.Standing = "reinstated"
			}
		}
		if len(w.Faults) > 0 || w.Refuted+w.Drifts > 0 || w.Standing != "" {
			g.Workers = append(g.Workers, w)
		}
	}
	slices.SortFunc(g.Workers, func(a, b *pb.WorkerReport) int {
		return cmp.Or(cmp.Compare(len(b.Faults), len(a.Faults)), cmp.Compare(b.Refuted, a.Refuted), cmp.Compare(b.Doubtful, a.Doubtful),
			cmp.Compare(b.Drifts, a.Drifts), cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.Name, b.Name))
	})
	g.Shortfalls = slices.SortedFunc(maps.Values(g.shortfalls), func(a, b *pb.Shortfall) int {
		return cmp.Or(cmp.Compare(b.Jobs, a.Jobs), cmp.Compare(a.Reason, b.Reason))
	})
	g.Shortfalls = g.Shortfalls[:min(len(g.Shortfalls), maxListed)]
	for pair, jobs := range g.pairs {
		if cmp.Or(cmp.Compare(jobs, g.OnLargestPair), slices.Compare(g.LargestPair, pair[:])) > 0 {
			g.LargestPair, g.OnLargestPair = pair[:], jobs
		}
	}
}
