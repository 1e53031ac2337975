package schedule

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// When the whole fleet is slow to answer, as behind a congested link, a fixed
// timeout fails honest workers by the hundred, and the replays that follow add
// to the load. So timeouts grow by this many times the fleet's lateness.
const (
	usualAnswers = 24
	healthyLag   = 200 * time.Millisecond
	maxSlack     = time.Minute
)

// learnLag takes in how long a job's output took to come, once it was asked for.
// Rounds of disputes would be no guide: in each, one side may be stalling.
func (d *Scheduler) learnLag(job *ledgerpb.Job) {
	if job.Result.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED || len(job.Disputes) > 0 {
		return
	}
	var askedMs int64
	for _, a := range job.Attempts {
		if a.Silent {
			return // or timeouts would feed on themselves
		}
		if a.State == ledger.Committed {
			askedMs = max(askedMs, a.EndedMs)
		}
	}
	// A wait longer than this leader has led took in an election, or a pause of ours.
	if lag := time.Duration(max(job.Result.EndedMs-askedMs, 0)) * time.Millisecond; lag <= d.now {
		d.lag.add(float64(lag))
	}
}

// slack returns what to add to a timeout. It never shrinks during one wait,
// since the last worker to get through a bad spell does so after the rest.
// It is for the slow: a worker that has hung up and stayed away gets none.
func (d *Scheduler) slack(m *machine, w *watch) time.Duration {
	if (m.hungUp || m.node == 0) && d.now-m.heardAt > absentAfter {
		return 0
	}
	w.slack = max(w.slack, min(duration(usualAnswers*d.lag.value)-usualAnswers*healthyLag, maxSlack))
	return w.slack
}
