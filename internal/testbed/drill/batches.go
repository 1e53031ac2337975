package drill

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	"github.com/twinstep/twinstep/internal/testbed/crowd"
	"github.com/twinstep/twinstep/internal/testbed/promise"
)

const (
	submitters, waiters = 12, 20
	// Each batch that the witness follows takes a dozen calls, one after another.
	mostBatchesWitnessed = 200
	// A fleet is in its steady state after this many runs.
	runsToSettle = 3
)

// Batches compares a fleet that works on one batch with the same fleet when thousands are live.
type Batches struct {
	Workers, Batches int
	// Run is the time of a run, and Watch how long it measures each time.
	Run, Watch time.Duration
}

// JobsOfOne returns the size of the first batch, which keeps the fleet busy for as long as it is measured.
func (d Batches) JobsOfOne() float64 {
	const runsToSpare = 2
	return float64(d.Workers) * (runsToSettle + float64(d.Watch+2*statusGap)/float64(d.Run) + runsToSpare) / 2
}

func (d Batches) play(ctx context.Context, r *rehearsal) error {
	if err := r.startCluster(ctx); err != nil {
		return err
	}
	var finished atomic.Int64
	hurry := make(chan struct{})
	fleet := crowd.Honest("worker", d.Workers)
	for i := range fleet {
		fleet[i].Prover = crowd.Paced(d.Run/stallSteps, hurry, func(m cheat.Misdeed) {
			if m.Misdeed == crowd.Finished {
				finished.Add(1)
			}
		})
	}
	if _, err := r.hire(ctx, fleet); err != nil {
		return err
	}
	// measure counts runs at the workers, who can say even if no node answers.
	measure := func(what string, batches []*promise.Batch) (runsPerSecond float64, _ error) {
		for i := range waiters {
			stop := r.spawn(ctx, func(ctx context.Context) error {
				r.client.Wait(ctx, batches[i%len(batches)].Name) // it is here for its load
				return nil
			})
			defer stop()
		}
		sleep(ctx, runsToSettle*d.Run)
		began, before := time.Now(), finished.Load()
		seen, err := r.observe(ctx, batches[0].Name, time.After(d.Watch))
		if err != nil {
			return 0, err
		}
		runsPerSecond = float64(finished.Load()-before) / time.Since(began).Seconds()
		r.Say("With %s and %d waits: %.1f runs/s; %v.", what, waiters, runsPerSecond, seen)
		return runsPerSecond, nil
	}

	one, err := r.witness.Submit(ctx, r.client, "one", d.jobs(int(d.JobsOfOne())))
	if err != nil {
		return err
	}
	alone, err := measure("one batch", []*promise.Batch{one})
	if err == nil {
		err = r.awaitEnd(ctx, one)
	}
	if err != nil {
		return err
	}
	witnessed, err := d.submitMany(ctx, r)
	if err != nil {
		return err
	}
	together, err := measure(fmt.Sprint(d.Batches, " batches"), witnessed)
	if err != nil {
		return err
	}
	r.Say("That is %.2f of one batch's rate. Roofline: %.1f runs/s, with every slot busy.", together/alone, float64(d.Workers)/d.Run.Seconds())
	live, _, err := r.countLive(ctx)
	if err != nil {
		return err
	}
	r.Say("%d batches were still live then.", live)

	close(hurry)
	err = r.until(ctx, "every batch to end", func() (int, error) {
		_, jobsLeft, err := r.countLive(ctx)
		return jobsLeft, errors.Join(err, sleep(ctx, statusGap))
	})
	if err != nil {
		return err
	}
	r.Say("Every job was accepted. The promises are checked on the first batch, and on %d of the others.", len(witnessed))
	for _, b := range append(witnessed, one) {
		if err := r.witness.Collect(ctx, r.client, b); err != nil {
			return err
		}
	}
	return nil
}

func (d Batches) jobs(n int) []promise.Job {
	jobs := newJobs(n, allOfSize(stallSide, stallSteps))
	for i := range jobs {
		jobs[i].RunTime = d.Run
	}
	return jobs
}

// submitMany submits batches of very uneven size, and returns those that the witness follows.
func (d Batches) submitMany(ctx context.Context, r *rehearsal) ([]*promise.Batch, error) {
	oneIn := (d.Batches + mostBatchesWitnessed - 1) / mostBatchesWitnessed
	witnessed, unrecorded := make([]*promise.Batch, (d.Batches+oneIn-1)/oneIn), new(promise.Witness)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(submitters)
	began, total := time.Now(), 0
	for i := range d.Batches {
		const shape, least, most = 1.2, 2, 1000 // of a Pareto distribution
		jobs := d.jobs(int(min(least/math.Pow(1-rand.Float64(), 1/shape), most)))
		total += len(jobs)
		group.Go(func() (err error) {
			if name := fmt.Sprint("batch-", i+1); i%oneIn == 0 {
				witnessed[i/oneIn], err = r.witness.Submit(ctx, r.client, name, jobs)
			} else {
				_, err = unrecorded.Submit(ctx, r.client, name, jobs)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("after %.0f s of submitting: %w", time.Since(began).Seconds(), err)
	}
	r.Say("%d batches of %d jobs in all were submitted in %.1f s.", d.Batches, total, time.Since(began).Seconds())
	return witnessed, nil
}

// countLive fails if any job has ended with no result.
func (r *rehearsal) countLive(ctx context.Context) (batches, jobs int, _ error) {
	for b, err := range r.client.Batches(ctx) {
		switch {
		case err != nil:
			return 0, 0, err
		case client.Ended(b) != b.Accepted:
			return 0, 0, fmt.Errorf("a job of %s was not accepted: %v", b.Name, b)
		case b.Accepted < b.Jobs:
			batches, jobs = batches+1, jobs+int(b.Jobs-b.Accepted)
		}
	}
	return batches, jobs, nil
}
