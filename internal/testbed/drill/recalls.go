package drill

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	"github.com/twinstep/twinstep/internal/testbed/crowd"
	"github.com/twinstep/twinstep/internal/testbed/promise"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The liars turn once this share of the batch has been accepted.
const turnAt = 0.8

// Recalls has one owner's machines work honestly for most of a batch, and then all begin to lie.
type Recalls struct {
	// Liars are among the Workers.
	Workers, Liars, Jobs int
	Run                  time.Duration
}

func (d Recalls) play(ctx context.Context, r *rehearsal) error {
	if err := r.startCluster(ctx); err != nil {
		return err
	}
	var turned atomic.Bool
	if err := d.hireFleet(ctx, r, &turned); err != nil {
		return err
	}
	b, err := r.witness.Submit(ctx, r.client, "late-lies", newJobs(d.Jobs, allOfSize(stallSide, stallSteps)))
	if err != nil {
		return err
	}
	calm := &meter{jobs: d.Jobs, began: time.Now(), submitted: time.Now()}
	err = r.until(ctx, "most of the batch to end", func() (int, error) {
		_, err := calm.read(ctx, r.client, b.Name)
		return int(turnAt*float64(d.Jobs)) + 1 - calm.last.ended, err
	})
	if err != nil {
		return err
	}
	turned.Store(true)
	before, err := r.client.Batch(ctx, b.Name)
	if err != nil {
		return err
	}
	r.Say("%d jobs were accepted, at %.0f jobs/s. Then %d machines began to lie.", before.Accepted, calm.jobsPerSecond(), d.Liars)

	over := make(chan time.Time)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		if seen, err := r.observe(ctx, b.Name, over); err == nil {
			r.Say("Meanwhile: %v.", seen)
		}
	})
	began := time.Now()
	after, err := r.awaitSettled(ctx, b)
	took := time.Since(began)
	close(over)
	if watcher.Wait(); err != nil {
		return err
	}
	if err := r.witness.Collect(ctx, r.client, b); err != nil {
		return err
	}
	convicted := map[string]bool{}
	for _, v := range b.Last().Verdicts {
		convicted[v.Worker] = true
	}
	r.Say("%d machines were convicted, and %d results recalled. The batch was settled %.1f s after the first lie.", len(convicted), after.Recalls, took.Seconds())
	// A recall takes a run. A job that was open takes at least one more, and any other takes two.
	runs := float64(after.Recalls + before.Started - before.Accepted + 2*(before.Jobs-before.Started))
	r.Say("Roofline: %.0f runs take %.1f s on the honest slots, and %.1f s at the rate that these nodes had before.",
		runs, runs*d.Run.Seconds()/float64(d.Workers-d.Liars), runs/2/calm.jobsPerSecond())
	switch {
	case after.Recalls == 0:
		return errors.New("nothing was recalled, so nothing was shown: try more jobs")
	case !client.Whole(after):
		return fmt.Errorf("every pair had an honest worker, and yet the batch is not whole: %v", after)
	}
	return nil
}

// hireFleet runs the liars in this process, so that the witness hears their confessions.
func (d Recalls) hireFleet(ctx context.Context, r *rehearsal, turned *atomic.Bool) error {
	step, liars := d.Run/stallSteps, team("turncoat", d.Liars)
	for i, m := range liars {
		plan, err := cheat.Parse(fmt.Sprint("lie:seed=", i))
		if err != nil {
			return err
		}
		lies := new(sync.Map)
		liars[i].Prover = func(p program.Program) trace.Prover {
			return turncoat{
				honest: crowd.Paced(step, nil, func(cheat.Misdeed) {})(p), run: d.Run, turned: turned, lies: lies,
				lying: plan.Prover(p, func(misdeed cheat.Misdeed) { r.witness.Confess(m.Name, misdeed) }, cheat.Sleep),
			}
		}
	}
	if _, err := r.hire(ctx, liars); err != nil {
		return err
	}
	if _, err := r.gather(ctx, "honest", d.Workers-d.Liars, 1, d.Liars, "--pace", step.String()); err != nil {
		return err
	}
	// Each host has declared only its own part of an owner's machines.
	slots := map[string]uint32{}
	for w, err := range r.client.Workers(ctx) {
		if err != nil {
			return err
		}
		slots[w.Worker.Owner]++
	}
	for owner, size := range slots {
		if err := r.client.DeclareOwner(ctx, owner, size); err != nil {
			return err
		}
	}
	return nil
}

// awaitSettled returns a batch once its jobs and recalls have all ended. It waits through an election.
func (r *rehearsal) awaitSettled(ctx context.Context, b *promise.Batch) (now *pb.Batch, _ error) {
	left := len(b.Jobs)
	err := r.until(ctx, "the recalls to end", func() (_ int, err error) {
		switch now, err = r.client.Batch(ctx, b.Name); {
		case errors.Is(err, client.ErrUnavailable):
			return left, nil
		case err != nil || client.Settled(now) && now.OpenDisputes == 0:
			return 0, err
		}
		left = max(int(now.Jobs-client.Ended(now)+now.OpenRecalls+now.OpenDisputes), 1)
		return left, nil
	})
	return now, err
}

// A turncoat lies in each run that it begins after it has turned.
type turncoat struct {
	honest, lying trace.Prover
	run           time.Duration
	turned        *atomic.Bool
	lies          *sync.Map // by attempt
}

func (t turncoat) Run(ctx context.Context, job trace.Job, traceFile trace.File, progress func(uint64)) ([]byte, error) {
	if !t.turned.Load() || job.Task.Attempt == 0 {
		return t.honest.Run(ctx, job, traceFile, progress)
	}
	t.lies.Store(job.Task.Attempt, true)
	if err := sleep(ctx, t.run); err != nil {
		return nil, err
	}
	return t.lying.Run(ctx, job, traceFile, progress)
}

func (t turncoat) Reply(ctx context.Context, job trace.Job, ask *pb.Ask, traceFile trace.File) (*pb.Answer, [][]byte, error) {
	if _, lied := t.lies.Load(job.Task.Attempt); lied {
		return t.lying.Reply(ctx, job, ask, traceFile)
	}
	return t.honest.Reply(ctx, job, ask, traceFile)
}
