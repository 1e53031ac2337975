// Package report adds up the ledger's records for people: whether a batch can be
// trusted, and what each owner has earned.
//
// A node gathers the facts from a snapshot of its store (gather.go, accounts.go). The
// command line and the dashboard put them into the same sentences (explain.go).
package report

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// maxListed keeps a list short enough to read. Commands list the rest.
const maxListed = 10

type gatherer struct {
	*pb.BatchReport
	store      ledger.Reader
	audited    map[uint32]bool // by the job's index: an audit has replayed it
	workers    map[uint32]*pb.WorkerReport
	shortfalls map[string]*pb.Shortfall
	pairs      map[[2]string]uint32
}

// Gather returns the facts about a batch, other than the batch's own record.
func Gather(r ledger.Reader, b *ledgerpb.Batch) *pb.BatchReport {
	g := gatherer{
		BatchReport: &pb.BatchReport{}, store: r, audited: auditedJobs(r, b),
		workers: map[uint32]*pb.WorkerReport{}, shortfalls: map[string]*pb.Shortfall{}, pairs: map[[2]string]uint32{},
	}
	for _, job := range ledger.ReadJobs(r, b, nil) {
		g.noteWrongRuns(job)
		g.noteRecall(job)
		if job.Result.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED {
			g.noteAccepted(job)
		} else if job.Result != nil {
			g.noteShortfall(job)
		}
	}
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

// auditedJobs looks through later audits, because a replay that finds nothing wrong
// leaves no mark on the job that it repeats.
func auditedJobs(r ledger.Reader, b *ledgerpb.Batch) map[uint32]bool {
	replayed := map[uint32]bool{}
	for _, later := range ledger.FindBatches(r, nil) {
		if later.Id <= b.Id {
			break
		}
		if !later.Audit {
			continue
		}
		for _, replay := range ledger.ReadJobs(r, later, nil) {
			if replay.Audited.GetBatch() == b.Id && replay.Result.GetRoot() != nil {
				replayed[replay.Audited.Index] = true
			}
		}
	}
	return replayed
}

func (g gatherer) worker(id uint32) *pb.WorkerReport {
	if g.workers[id] == nil {
		record := ledger.ReadWorker(g.store, id)
		w := &pb.WorkerReport{Owner: record.Owner, Name: record.Name}
		switch owner := ledger.ReadOwner(g.store, record.Owner); {
		case record.Hold == pb.Hold_HOLD_CONVICTED:
			w.Standing = "convicted"
		case record.Hold == pb.Hold_HOLD_QUARANTINED:
			w.Standing = "quarantined"
		case owner.GetSuspended() && owner.WrongResults > 0:
			w.Standing = "suspended"
		}
		g.workers[id] = w
	}
	return g.workers[id]
}

func (g gatherer) noteWrongRuns(job *ledgerpb.Job) {
	for _, a := range job.Attempts {
		switch {
		case a.VerdictKind == pb.VerdictKind_VERDICT_KIND_DRIFT:
			g.worker(a.Worker).Drifts++
		case a.Verdict != 0:
			g.worker(a.Worker).Faults = append(g.worker(a.Worker).Faults, a.Verdict)
		case a.Refuted != nil:
			g.worker(a.Worker).Refuted++
		}
	}
}

func (g gatherer) noteRecall(job *ledgerpb.Job) {
	switch {
	case job.Recall == pb.Recall_RECALL_CONFIRMED:
		g.RecallsConfirmed++
	case job.Recall == pb.Recall_RECALL_UNCHECKED:
		g.RecallsUnchecked++
	case job.Recall == pb.Recall_RECALL_REFUTED && job.Alarm:
		g.RecallsWithAlarm++
	case job.Recall == pb.Recall_RECALL_REFUTED:
		g.RecallsWithWrongTrace++
	}
}

func (g gatherer) noteAccepted(job *ledgerpb.Job) {
	var vouchers []*pb.WorkerReport
	var believed []string // owners
	for _, id := range ledger.Vouchers(job) {
		w := g.worker(id)
		w.Vouched++
		if vouchers = append(vouchers, w); w.Standing == "" && !slices.Contains(believed, w.Owner) {
			believed = append(believed, w.Owner)
		}
	}
	replayed := slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
		return a.Owner == ledger.Referee && bytes.Equal(a.Root, job.Result.Root)
	})
	owners := job.Result.Owners
	switch {
	case job.Alarm:
	case replayed || g.audited[job.Index]: // had its output differed, there would be an alarm
		g.OnTrustedReplay++
	case job.Recall == pb.Recall_RECALL_CONFIRMED, job.Recall == pb.Recall_RECALL_REFUTED, len(believed) > 2:
		g.OnThreeOwners++
	default:
		g.OnTwoOwners++
		if len(owners) == 2 {
			g.pairs[[2]string(owners)]++
		}
		if job.Recall == pb.Recall_RECALL_UNCHECKED || len(believed) < 2 && !ledger.Recalled(job) {
			g.Doubtful++
			for _, w := range vouchers {
				w.Doubtful++
			}
		}
	}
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
	for _, w := range g.workers {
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
