package drill

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/testbed/crowd"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/promise"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	pollInterval = 50 * time.Millisecond
	lookInterval = 500 * time.Millisecond
	// A wait fails when nothing has moved for this long, however long it is in all.
	stuckAfter = 2 * time.Minute

	parallelStories = 32
)

// until polls progress until nothing is left. what says what it is waiting for.
func (r *rehearsal) until(ctx context.Context, what string, progress func() (left int, err error)) error {
	before, movedAt := -1, time.Now()
	for {
		left, err := progress()
		if r.cluster != nil {
			err = errors.Join(err, r.cluster.Check())
		}
		switch {
		case err != nil || left <= 0:
			return err
		case left != before:
			before, movedAt = left, time.Now()
		case time.Since(movedAt) > stuckAfter:
			return fmt.Errorf("stuck for %v, waiting for %s: %d to go", stuckAfter, what, left)
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// hire runs workers in this process, and returns once they are all connected.
func (r *rehearsal) hire(ctx context.Context, members []crowd.Member) (dismiss func(), err error) {
	workers := crowd.Crowd{
		Members: members, Dir: filepath.Join(r.dir, "workers"), Confess: r.witness.Confess,
		Log: slog.New(slog.NewTextHandler(r.warnings, &slog.HandlerOptions{Level: slog.LevelWarn})),
	}
	dismiss = r.spawn(ctx, func(ctx context.Context) error { return workers.Run(ctx, r.client) })
	return dismiss, r.until(ctx, "workers to connect", func() (int, error) {
		present, err := r.present(ctx)
		absent := 0
		for _, m := range members {
			if !present[m.Name] {
				absent++
			}
		}
		return absent, err
	})
}

// startHost runs so many honest workers in a process of their own. It ends with
// the drill, and ends the drill if it crashes.
func (r *rehearsal) startHost(ctx context.Context, name string, workers int, flags ...string) (*local.Process, error) {
	args := append([]string{"drill", "host", "--name", name, "--workers", strconv.Itoa(workers)}, flags...)
	host := local.Command(r.Binary, filepath.Join(r.dir, name), r.Token, args...)
	if err := host.Start(); err != nil {
		return nil, err
	}
	r.spawn(ctx, func(ctx context.Context) error {
		defer host.Kill()
		for host.Crash() == nil && sleep(ctx, pollInterval) == nil {
		}
		return host.Crash()
	})
	return host, nil
}

func killAll(processes ...*local.Process) {
	for _, p := range processes {
		p.Kill()
	}
}

func startAll(processes ...*local.Process) error {
	for _, p := range processes {
		if err := p.Start(); err != nil {
			return err
		}
	}
	return nil
}

// present returns the names of the workers that the leader can give work to.
func (r *rehearsal) present(ctx context.Context) (map[string]bool, error) {
	names := map[string]bool{}
	for w, err := range r.client.Workers(ctx) {
		if err != nil {
			return nil, err
		}
		if w.Slots > 0 {
			names[w.Worker.GetName()] = true
		}
	}
	return names, nil
}

// newJobs returns jobs that have never been run, of the sizes that size draws.
func newJobs(n int, size func() (nx, ny int, steps uint64)) []promise.Job {
	jobs, seed := make([]promise.Job, n), rand.Uint32()
	for i := range jobs {
		nx, ny, steps := size()
		input := fmt.Sprintf("nx=%d ny=%d seed=%d wind=%d", nx, ny, seed+uint32(i), 50+rand.IntN(101))
		jobs[i] = promise.Job{Name: fmt.Sprint("j", i+1), Input: input, Steps: steps}
	}
	return jobs
}

func allOfSize(side int, steps uint64) func() (int, int, uint64) {
	return func() (int, int, uint64) { return side, side, steps }
}

// keepLooking reads a batch again and again, through whatever faults come.
func (r *rehearsal) keepLooking(ctx context.Context, b *promise.Batch) (stop func()) {
	return r.spawn(ctx, func(ctx context.Context) error {
		for sleep(ctx, lookInterval) == nil {
			if err := r.witness.Look(ctx, r.client, b); err != nil && !errors.Is(err, client.ErrUnavailable) {
				return err
			}
		}
		return nil
	})
}

// awaitEnd returns when every job of a batch has ended, and every dispute.
func (r *rehearsal) awaitEnd(ctx context.Context, b *promise.Batch) error {
	return r.until(ctx, "the batch "+b.Name+" to end", func() (int, error) {
		now, err := r.client.Batch(ctx, b.Name)
		if err != nil {
			return 0, err
		}
		return int(now.Jobs - client.Ended(now) + now.OpenDisputes), nil
	})
}

// stories returns the attempts and disputes of each job of a batch, in order.
func (r *rehearsal) stories(ctx context.Context, b *promise.Batch) ([]*pb.GetJobResponse, error) {
	stories := make([]*pb.GetJobResponse, len(b.Jobs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelStories)
	for i, job := range b.Jobs {
		group.Go(func() (err error) {
			stories[i], err = r.client.Job(ctx, b.Name, job.Name)
			return err
		})
	}
	return stories, group.Wait()
}
