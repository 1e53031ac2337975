package nodeside

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trust"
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

// whyNoWork tells the owner of a worker in good standing why it has nothing to run. A notice is for what
// the machine lacks, and idle for what will pass by itself. It goes by the jobs that the admission
// tests were set on, which are a sample of each program's. It names no batch, since owners may not read those.
func whyNoWork(l *ledger.Ledger, w *ledger.Worker, tests []Test, c *pb.Capacity) (notice, idle string) {
	for _, test := range tests {
		if b := l.Batch(test.Batch); b == nil || !ledger.Working(b.Batch) {
			continue
		}
		switch admission := w.Admission(test.Job.GetProgram()); {
		case !platform.Runs(c.GetPlatforms(), test.Job) || !resources.Fits(test.Job, c):
			notice = cmp.Or(notice, whatItLacks(c, test.Job))
		case admission.GetFailures() > 0 && !w.Admitted(test.Job.GetProgram()):
			notice = "this worker has failed the admission test for a program; that is no fault, and it will be tested again"
		case !w.Admitted(test.Job.GetProgram()):
			idle = "it is waiting for admission, which takes a short test run of each program"
		case w.Trusted && !trust.HasDrifted(w.Worker) && !trust.With(w.Worker, test.Job):
			notice = "this trusted worker has failed an admission test of a step function; that is no fault, but it no longer replays that program"
		case w.Trusted && !trust.With(w.Worker, test.Job):
			notice = "this trusted worker has been seen to drift; that is no fault, but it now replays only executables"
		case w.Trusted:
			return "", "no trusted replay is needed just now"
		case !l.Invited(w.Party()) && !resources.ToStart(test.Job, l.Shared(test.Batch), c).Within(c):
			return "", "it has too little disk to start a job, and no run of another party is waiting to be checked; a larger --disk would help"
		case l.Invited(w.Party()):
			return "", "volunteers check the runs that others have finished, and none is waiting for it just now"
		default:
			return "", "a batch is running, but has no job for it just now"
		}
	}
	switch {
	case idle != "":
		return "", idle
	case notice != "":
		return notice, ""
	case slices.ContainsFunc(l.Batches(), func(b *ledger.Batch) bool { return ledger.Working(b.Batch) }):
		return "", "it is waiting for admission, and the cluster has yet to set the test"
	}
	return "", "no batch is running"
}

// isNeeded reports whether a worker should stay for a run that is still to come. A checker is drawn only once the
// first run has ended, however long that takes. A node does not know which of the party's other workers are online.
func isNeeded(l *ledger.Ledger, w *ledger.Worker, tests []Test, c *pb.Capacity) bool {
	return l.MayWork(w) && l.MayYetNeed(w, func(program []byte) bool {
		return w.Admitted(program) && slices.ContainsFunc(tests, func(test Test) bool {
			return string(test.Job.GetProgram()) == string(program) && platform.Runs(c.GetPlatforms(), test.Job) && resources.Fits(test.Job, c)
		})
	})
}

func whatItLacks(c *pb.Capacity, job *pb.Spec) string {
	switch need := resources.ToRun(job, c); {
	case !platform.Runs(c.GetPlatforms(), job):
		return "the jobs are built for " + strings.Join(job.GetBundle().GetPlatforms(), " or ") + ", which this machine cannot run"
	case c.MemoryBytes != 0 && need.MemoryBytes() > c.MemoryBytes:
		return fmt.Sprintf("too little memory: a job needs %s, and --memory leaves %s for jobs", humanize.Bytes(need.MemoryBytes()), humanize.Bytes(c.MemoryBytes))
	default:
		return fmt.Sprintf("too little disk: a job needs %s, and --disk leaves %s for jobs", humanize.Bytes(need.DiskBytes), humanize.Bytes(c.DiskBytes))
	}
}
