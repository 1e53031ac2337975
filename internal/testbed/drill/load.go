package drill

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/promise"
)

const (
	// Many systems allow a process little over this many descriptors. A worker needs a few, and one for each slot.
	filesPerHost, filesPerWorker = 10_000, 3
	workersPerHost               = filesPerHost / (filesPerWorker + 1)
	minHosts                     = 4

	historyBatchJobs = 200_000
)

// Load measures how many short jobs a cluster accepts, and checks every one.
type Load struct {
	// Workers are started here, in a few processes. Others are on other
	// machines, and only waited for.
	Workers, Others int
	// Jobs are measured, after History jobs have been run and checked.
	Jobs, History int
}

// unevenSize draws states of 224 bytes to 3 KB, and runs of 32 to 512 steps.
func unevenSize() (nx, ny int, steps uint64) {
	return 4 + rand.IntN(13), 4 + rand.IntN(13), uint64(math.Exp2(5 + 4*rand.Float64()))
}

func (l Load) play(ctx context.Context, r *rehearsal) error {
	run, err := r.joinOrStartCluster(ctx, "load")
	if err != nil {
		return err
	}
	if _, err := r.gather(ctx, run, l.Workers, 1, l.Others); err != nil {
		return err
	}
	if err := l.makeHistory(ctx, r, run); err != nil {
		return err
	}

	b, figures, err := r.measure(ctx, run, l.Jobs)
	if err != nil {
		return err
	}
	figures.report(r.Say, b.Last().Results)
	if r.cluster == nil || l.History == 0 {
		return nil
	}
	if err := r.timeRestart(ctx); err != nil {
		return err
	}
	return r.witness.Look(ctx, r.client, b)
}

// gather starts hosts for so many workers of so many slots, and waits for them and for so many others.
func (r *rehearsal) gather(ctx context.Context, run string, workers, slots, others int, hostFlags ...string) (started []*local.Process, _ error) {
	began, perHost := time.Now(), max(filesPerHost/(filesPerWorker+slots), 1)
	hosts := max((workers+perHost-1)/perHost, min(minHosts, (workers+99)/100))
	for i := range hosts {
		host, err := r.startHost(ctx, fmt.Sprint(run, "-", i+1), (workers+i)/hosts, append(hostFlags, "--slots", strconv.Itoa(slots))...)
		if err != nil {
			return nil, err
		}
		started = append(started, host)
	}

	// Counting connections is cheap, and listing a large fleet is not.
	err := r.until(ctx, "workers to connect", func() (int, error) {
		left := workers + others
		for _, n := range r.client.Nodes(ctx) {
			left -= int(n.Status.GetWorkers())
		}
		if left > 0 {
			return left, nil
		}
		present, err := r.present(ctx)
		return workers + others - len(present), err
	})
	if err == nil {
		r.Say("%d workers connected in %.1f s.", workers+others, time.Since(began).Seconds())
	}
	return started, err
}

// makeHistory checks each batch as it ends and then forgets it, so that the
// drill's own memory does not grow with history.
func (l Load) makeHistory(ctx context.Context, r *rehearsal, run string) error {
	for done := 0; done < l.History; {
		jobs := min(l.History-done, historyBatchJobs)
		_, figures, err := r.measure(ctx, fmt.Sprint(run, "-history-", done), jobs)
		if err != nil {
			return err
		}
		if err := promise.Check(ctx, r.witness.Record()); err != nil {
			return err
		}
		r.witness = new(promise.Witness)
		done += jobs
		r.Say("History: %d jobs run and checked; %.0f jobs/s, and at most %d MB on a node.", done, figures.jobsPerSecond(), slices.Max(figures.peakBytes)/1e6)
	}
	return nil
}

// measure runs a batch to its end, and only then collects it.
func (r *rehearsal) measure(ctx context.Context, name string, jobs int) (*promise.Batch, *meter, error) {
	sent := newJobs(jobs, unevenSize)
	m := &meter{jobs: jobs, began: time.Now()}
	b, err := r.witness.Submit(ctx, r.client, name, sent)
	if err != nil {
		return nil, nil, err
	}
	m.submitted = time.Now()
	if err := r.until(ctx, "the batch to end", func() (int, error) { return m.read(ctx, r.client, name) }); err != nil {
		return nil, nil, err
	}
	return b, m, r.witness.Collect(ctx, r.client, b)
}

// timeRestart kills the leader, and times it until it may vote again.
func (r *rehearsal) timeRestart(ctx context.Context) error {
	leader, err := r.cluster.Healthy(ctx)
	if err != nil {
		return err
	}
	leader.Kill()
	began := time.Now()
	if err := leader.Start(); err != nil {
		return err
	}
	if _, err := r.cluster.Healthy(ctx); err != nil {
		return err
	}
	r.Say("Restart: %s was killed, and had caught up %.2f s after it was started again.", leader.Name, time.Since(began).Seconds())
	return nil
}
