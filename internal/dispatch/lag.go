package dispatch

import (
	"time"

	"github.com/twinstep/twinstep/internal/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// When the whole fleet is slow to answer, as behind a congested link, a fixed
// timeout fails honest workers by the hundred, and the replays that follow add
// to the load. So every timeout also allows for this many usual answers.
const (
	usualAnswers = 16
	maxSlack     = time.Minute
)

// learnLag takes in how long a job's output took to come, once it was asked for.
// Rounds of disputes would be no guide: in each, one side may be stalling.
func (d *Dispatcher) learnLag(job *pb.Job) {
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
	d.lag.add(float64(max(job.Result.EndedMs-askedMs, 0)) * float64(time.Millisecond))
}

// slack returns what to add to a timeout. It never shrinks during one wait,
// since the last worker to get through a bad spell does so after the rest.
func (d *Dispatcher) slack(w *watch) time.Duration {
	w.slack = max(w.slack, min(duration(usualAnswers*d.lag.value), maxSlack))
	return w.slack
}
