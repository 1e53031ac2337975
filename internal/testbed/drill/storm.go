package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/crowd"
	"github.com/twinstep/twinstep/internal/testbed/lossy"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const stormSide = 8

// answeringCheats are those that never keep the referee waiting on purpose.
var answeringCheats = []string{"lie", "flip", "lie", "lazy", "lie", "badproof", "lie", "badoutput"}

// Storm runs a batch with cheats in it over links that lose messages, with the
// usual timeouts. Every worker answers what it hears, so no question may time out.
type Storm struct {
	Losses []float64
	// Workers is the number of honest ones, and also of cheats.
	Workers, Jobs int
	Steps         uint64
}

func (s Storm) play(ctx context.Context, r *rehearsal) error {
	if err := r.startCluster(ctx); err != nil {
		return err
	}
	for i, loss := range s.Losses {
		if err := s.blow(ctx, r, fmt.Sprint("storm-", i+1), loss); err != nil {
			return fmt.Errorf("with %g%% loss: %w", 100*loss, err)
		}
	}
	return nil
}

func (s Storm) blow(ctx context.Context, r *rehearsal, name string, loss float64) error {
	// The cheats have one owner, so every pair has an honest worker.
	cheats := team(name+"-cheat", s.Workers)
	for i := range cheats {
		cheats[i].Misbehave = fmt.Sprint(answeringCheats[i%len(answeringCheats)], ":seed=", rand.Uint32())
	}
	members := append(crowd.Honest(name+"-honest", s.Workers), cheats...)
	for i := range members {
		members[i].Wrap = lossy.Wrap(loss)
	}
	dismiss, err := r.hire(ctx, members)
	if err != nil {
		return err
	}
	defer dismiss()

	began := time.Now()
	b, err := r.witness.Submit(ctx, r.client, name, newJobs(s.Jobs, allOfSize(stormSide, s.Steps)))
	if err != nil {
		return err
	}
	stopLooking := r.keepLooking(ctx, b)
	if err := r.awaitEnd(ctx, b); err != nil {
		return err
	}
	took := time.Since(began)
	stopLooking()
	if err := r.witness.Collect(ctx, r.client, b); err != nil {
		return err
	}
	stories, err := r.stories(ctx, b)
	if err != nil {
		return err
	}
	d := damageTo(stories)
	r.Say("With %g%% loss, %d jobs took %.1f s: %d disputes of %d rounds in all, %d abandoned, %d questions unanswered, %d runs timed out. The slowest round took %v.",
		100*loss, s.Jobs, took.Seconds(), d.disputes, d.rounds, d.abandoned, d.unanswered, d.timedOut, d.slowestRound)
	return d.check()
}

// damage is what a storm did to a batch.
type damage struct {
	disputes, rounds                int
	abandoned, unanswered, timedOut int
	slowestRound                    time.Duration
	example                         *pb.GetJobResponse // of a job with a question unanswered
}

func damageTo(stories []*pb.GetJobResponse) (d damage) {
	for _, story := range stories {
		for _, dispute := range story.Job.Disputes {
			d.disputes++
			d.rounds += len(dispute.Rounds)
			if dispute.State != pb.DisputeState_DISPUTE_STATE_RULED {
				d.abandoned, d.example = d.abandoned+1, story
			}
			for i := 1; i < len(dispute.Rounds); i++ {
				d.slowestRound = max(d.slowestRound, time.Duration(dispute.Rounds[i].AskedMs-dispute.Rounds[i-1].AskedMs)*time.Millisecond)
			}
		}
		for _, a := range story.Job.Attempts {
			if a.Silent {
				d.unanswered, d.example = d.unanswered+1, story
			}
			if a.State == pb.AttemptState_ATTEMPT_STATE_TIMED_OUT {
				d.timedOut++
			}
		}
	}
	return d
}

func (d damage) check() error {
	switch {
	case d.example != nil:
		return fmt.Errorf("the referee gave up on a worker that was answering, as in the job %s: %v", d.example.Job.Name, d.example.Job.Disputes)
	case d.disputes == 0:
		return errors.New("there was no dispute, so nothing was shown: try more jobs")
	}
	return nil
}
