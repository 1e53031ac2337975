package night

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Report says how a night has gone so far, over all of its batches.
type Report struct {
	Jobs int
	// Took is from the first submission until the last batch was whole. Ideal is
	// how long the honest workers that were online needed for two runs of each job.
	Took, Ideal time.Duration
	// Wrong outputs that were accepted: those with no alarm, and those with one.
	WrongUnflagged, WrongFlagged int
	// FalseAlarms are on outputs that are right.
	FalseAlarms int
	// ExposedLies counts the jobs in which a false root was committed, and the job
	// ended without accepting it.
	ExposedLies int
	// Unresolved includes both-wrong jobs.
	Unresolved int
	// The work of trusted replays, and of the referee's checks, as shares of two
	// runs of each job.
	ReplayShare, CheckShare float64
	// ExtraRuns are the attempts beyond two for each job.
	ExtraRuns int
	// Ousted counts honest attempts that were timed out, or taken for silent,
	// though their worker was up all along.
	Ousted int
}

// Ratio returns the night's time over the ideal.
func (r Report) Ratio() float64 { return float64(r.Took) / float64(r.Ideal) }

// TrustedShare returns all trusted computing, as a share of the ideal's steps.
func (r Report) TrustedShare() float64 { return r.ReplayShare + r.CheckShare }

func (r Report) String() string {
	return fmt.Sprintf("ratio %.3f (%v), wrong %d unflagged + %d flagged, %d false alarms, %d lies exposed, %d unresolved, "+
		"trusted %.2f%% (replays %.2f%%), %d extra runs, %d ousted",
		r.Ratio(), r.Took.Round(time.Second/10), r.WrongUnflagged, r.WrongFlagged, r.FalseAlarms, r.ExposedLies, r.Unresolved,
		100*r.TrustedShare(), 100*r.ReplayShare, r.ExtraRuns, r.Ousted)
}

// tally is what a report needs and the ledger does not hold.
type tally struct {
	openBatches       int
	capacity          []capacity
	trustedCores      int
	trustedSpeed      float64
	replayed, checked time.Duration // at speed 1
	ousted            int
}

// capacity is the honest slots online from some time on, each times its speed.
type capacity struct {
	from  time.Duration
	slots float64
}

func (t *tally) changeCapacity(w *Worker, sign int) {
	switch {
	case w.trusted():
		t.trustedCores, t.trustedSpeed = t.trustedCores+sign*w.Slots, w.Speed
	case !w.Hostile:
		next := capacity{w.night.Now, float64(sign*w.Slots) * w.Speed}
		if len(t.capacity) > 0 {
			next.slots += t.capacity[len(t.capacity)-1].slots
		}
		t.capacity = append(t.capacity, next)
	}
}

func (t *tally) spend(r *Run, d time.Duration) {
	if r.On.Record.Trusted {
		t.replayed += time.Duration(float64(d) * r.On.Speed)
	}
}

// ideal returns how long the honest capacity takes, from start, to do so much work.
func (t *tally) ideal(start time.Duration, work float64) time.Duration {
	for i, c := range t.capacity {
		from, to := max(c.from, start), Forever
		if i+1 < len(t.capacity) {
			to = max(t.capacity[i+1].from, start)
		}
		if can := c.slots * float64(to-from); can < work {
			work -= can
		} else {
			return from - start + time.Duration(work/c.slots)
		}
	}
	return Forever
}

// Report reads the night's figures from the ledger.
func (n *Night) Report() Report {
	r := Report{Ousted: n.tally.ousted}
	var work float64
	for _, b := range n.batches {
		r.Jobs, work = r.Jobs+b.Jobs, work+2*float64(b.work)
		r.Took = max(r.Took, min(b.whole, n.Now)-n.batches[0].at)
		record, alarmed := ledger.ReadBatchByID(n.Store, b.id), map[string]bool{}
		for _, alarm := range ledger.ReadAlarms(n.Store, record, nil) {
			alarmed[alarm.Job] = true
		}
		for _, job := range ledger.ReadJobs(n.Store, record, nil) {
			n.count(&r, job, alarmed[job.Name])
		}
	}
	if len(n.batches) > 0 {
		r.Ideal = n.tally.ideal(n.batches[0].at, work)
		r.ReplayShare, r.CheckShare = float64(n.tally.replayed)/work, float64(n.tally.checked)/work
		r.ExtraRuns = int(n.Horizon()) - 1 - 2*r.Jobs
	}
	return r
}

func (n *Night) count(r *Report, job *ledgerpb.Job, alarmed bool) {
	if job.Result == nil {
		return
	}
	accepted, wrong := job.Result.Outcome == pb.Outcome_OUTCOME_ACCEPTED, false
	if slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return !n.Auditor.Deed(a.Id).Honest() }) {
		root, _ := ledgertest.Replay(job.Spec)
		wrong = accepted && !bytes.Equal(root, job.Result.Root)
		if !wrong && slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return a.Root != nil && !bytes.Equal(a.Root, root) }) {
			r.ExposedLies++
		}
	}
	switch {
	case !accepted:
		r.Unresolved++
	case wrong && alarmed:
		r.WrongFlagged++
	case wrong:
		r.WrongUnflagged++
	case alarmed:
		r.FalseAlarms++
	}
}
