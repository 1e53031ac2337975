package drill

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/crowd"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/promise"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A pacedRun is what the workers themselves say of one attempt.
type pacedRun struct {
	starts   int
	finished bool
	computed uint64 // in its last life
}

func readRuns(hosts []*local.Process) (map[string]pacedRun, error) {
	runs := map[string]pacedRun{}
	for _, host := range hosts {
		said, err := host.Misdeeds()
		if err != nil {
			return nil, err
		}
		for _, m := range said {
			run := runs[m.Attempt]
			if m.Misdeed == crowd.Began {
				run.starts++
			}
			run.finished, run.computed = m.Misdeed == crowd.Finished, m.Step
			runs[m.Attempt] = run
		}
	}
	return runs, nil
}

// accountForRuns holds the ledger's attempts against the workers' word. Every
// run that any worker began must be one of the two that its job was accepted on.
func (r *rehearsal) accountForRuns(ctx context.Context, b *promise.Batch, hosts []*local.Process, step time.Duration) error {
	stories, err := r.stories(ctx, b)
	if err != nil {
		return err
	}
	runs, err := readRuns(hosts)
	if err != nil {
		return err
	}
	var interrupted, resumed, moved, thrownAway int
	var keptSteps uint64
	var example *pb.Job
	for _, story := range stories {
		job, used := story.Job, 0
		for _, a := range job.Attempts {
			run := runs[strconv.FormatUint(a.Id, 10)]
			switch {
			case run.starts == 0 && a.State == pb.AttemptState_ATTEMPT_STATE_CANCELLED:
				moved++
			case a.State != pb.AttemptState_ATTEMPT_STATE_COMMITTED || a.Silent || !run.finished || used == 2:
				thrownAway, example = thrownAway+1, job
			default:
				used++
			}
			if run.starts > 1 {
				interrupted++
			}
			if run.finished && run.computed < job.Spec.Steps {
				resumed++
				keptSteps += job.Spec.Steps - run.computed
			}
		}
		if job.Result.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED {
			return fmt.Errorf("a job was not accepted: %v", job)
		}
	}
	r.Say("Runs: %d began, and %d were thrown away. %d were moved to another worker before they began.", len(runs), thrownAway, moved)
	r.Say("Restarts: %d runs were interrupted, and %d resumed from a checkpoint, keeping %v each on average.",
		interrupted, resumed, (time.Duration(keptSteps) * step / time.Duration(max(resumed, 1))).Round(time.Second))
	switch {
	case thrownAway > 0:
		return fmt.Errorf("a healthy run was thrown away, as in %v", example)
	case interrupted == 0:
		return errors.New("no run was interrupted, so nothing was shown: try more workers")
	case resumed < interrupted:
		return fmt.Errorf("%d interrupted runs started again from nothing", interrupted-resumed)
	}
	return nil
}
