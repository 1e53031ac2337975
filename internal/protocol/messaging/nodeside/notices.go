package nodeside

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// notices word each reason for a standing, for the worker's owner.
var notices = map[string]string{
	"convicted":   "this worker gave a wrong result and gets no more work; the operator has the evidence",
	"quarantined": "the operator has quarantined this worker, or it has the key or the name of one that is barred",
	"suspended":   "this worker's owner is suspended, by the operator or for a wrong result; the operator can lift that",
	"drained":     "the operator has drained this worker",
	"drift":       "this worker's arithmetic differs from the referee's; that is no fault, and it will be tested again",
	"cannot-run":  "this worker could not run a program's admission test, as under too low a ulimit; its log says why, and it will be tested again",
	"doubted":     "this worker's owner vouched for a wrong result, which a drift may explain; it still works, and its results get more checks until the operator lifts that",
	"no-weight":   "this worker's party has no weight, so it gets no work; the operator can declare its slots",
	"timeouts":    "this worker has missed deadlines or given work back, and gets less until it has finished some",
}

const noJobJustNow = "a batch is running, but has no job for it just now"

// whyNoWork tells the owner of a worker in good standing why it has nothing to run. A notice is for what
// the machine lacks, and idle for what will pass by itself. It names no batch, since owners may not read those.
func whyNoWork(l *ledger.Ledger, w *ledger.Worker, demand fit.Demand, tests []Test, c *pb.Capacity) (notice, idle string) {
	for _, smallest := range demand.Overall() {
		b := l.Batch(smallest.Batch)
		if b == nil || !ledger.Working(b.Batch) {
			continue
		}
		job, f := demand.Best(w, c, b)
		switch {
		case f < fit.Unadmitted:
			notice = cmp.Or(notice, whatItLacks(f, c, job))
		case f == fit.Unadmitted && w.Admission(job.Program).GetFailures() > 0:
			notice = "this worker has failed the admission test for a program; that is no fault, and it will be tested again"
		case f == fit.Unadmitted && slices.ContainsFunc(tests, func(t Test) bool { return string(t.Probe.Spec.Program) == string(job.Program) }):
			idle = "it is waiting for admission, which takes a short test run of each program"
		case f == fit.Unadmitted:
			idle = cmp.Or(idle, "it is waiting for admission, and the cluster has yet to set the test")
		case f == fit.Undecisive && trust.With(w.Worker, job):
			notice = "this trusted worker cannot run a program's native build, which is the one that decides"
		case f == fit.Undecisive && !trust.HasDrifted(w.Worker):
			notice = "this trusted worker has failed an admission test of a step function; that is no fault, but it no longer replays that program"
		case f == fit.Undecisive:
			notice = "this trusted worker has been seen to drift; that is no fault, but it now replays only executables"
		case w.Trusted:
			return "", "no trusted replay is needed just now"
		case f == fit.Checks && !l.Invited(w.Party()):
			return "", "it has too little disk to start a job, and no run of another party is waiting to be checked; a larger --disk would help"
		case l.Invited(w.Party()):
			return "", "volunteers check the runs that others have finished, and none is waiting for it just now"
		default:
			return "", noJobJustNow
		}
	}
	switch {
	case idle != "":
		return "", idle
	case notice != "":
		return notice, ""
	}
	batches := l.LiveBatches()
	if !demand.Any() {
		batches = l.BatchesAfter(demand.Newest())
	}
	for b := range batches {
		if ledger.Working(b.Batch) {
			return "", noJobJustNow
		}
	}
	return "", "no batch is running"
}

// isNeeded reports whether a worker should stay for a run that is still to come. A checker is drawn only once the
// first run has ended, however long that takes. A node does not know which of the party's other workers are online.
func isNeeded(l *ledger.Ledger, w *ledger.Worker, demand fit.Demand, c *pb.Capacity) bool {
	fits := func(job fit.Job) bool { return fit.ToCheck(w, c, job.Spec) >= fit.Checks }
	var after uint32
	if !slices.ContainsFunc(demand.Overall(), fits) && !slices.ContainsFunc(demand.Unread(), w.Admitted) {
		after = demand.Newest()
	}
	return mayYetNeed(l, w, demand, c, fit.Checks, l.BatchesAfter(after), func(uint32) bool { return true })
}

// mayYetNeed reports whether one of some batches may still want a run from w's party, of a job that fits w at least so well.
// Of those, only the candidates can have such a job left to start.
func mayYetNeed(l *ledger.Ledger, w *ledger.Worker, demand fit.Demand, c *pb.Capacity, least fit.Fit, candidates iter.Seq[*ledger.Batch], among func(batch uint32) bool) bool {
	fits := func(job fit.Job) bool { return fit.ToCheck(w, c, job.Spec) >= least }
	fitting := func(yield func(*ledger.Batch) bool) {
		for b := range candidates {
			mayFit := !demand.HasRead(b.Id) && slices.ContainsFunc(b.Programs, w.Admitted) || slices.ContainsFunc(demand.Smallest(b.Id), fits)
			if ledger.Working(b.Batch) && mayFit && !yield(b) {
				return
			}
		}
	}
	return l.MayWork(w) && l.MayYetNeed(w, fitting, func(job *ledgerpb.Job) bool { return among(job.Batch) && fits(fit.Job{Spec: job.Spec}) })
}

func whatItLacks(f fit.Fit, c *pb.Capacity, job *pb.Spec) string {
	switch need := resources.SizeOf(job); f {
	case fit.LacksBuild:
		return "the jobs are built for " + strings.Join(job.GetBundle().GetPlatforms(), " or ") + ", which this machine cannot run"
	case fit.LacksMemory:
		return fmt.Sprintf("too little memory: a job needs %s, and --memory leaves %s for jobs", humanize.Bytes(need.MemoryBytes), humanize.Bytes(c.MemoryBytes))
	default:
		return fmt.Sprintf("too little disk: a job needs %s, and --disk leaves %s for jobs", humanize.Bytes(need.DiskBytes), humanize.Bytes(c.DiskBytes))
	}
}
