package drill

import (
	"context"
	"fmt"
	"time"

	"github.com/twinstep/twinstep/client"
)

// A misfit has so much memory, which is too little for any job.
const misfitBytes = 1 << 10

// Misfits fills a fleet with long runs, and then adds machines that are too small for them.
type Misfits struct {
	Workers, Slots, Misfits int
	// Watch is how long it measures, before they join and after.
	Watch time.Duration
}

func (m Misfits) play(ctx context.Context, r *rehearsal) error {
	if err := r.startCluster(ctx); err != nil {
		return err
	}
	// No run ends until the drill has measured, however long it takes to fill the fleet.
	run := 10*time.Minute + 2*m.Watch
	if err := r.rehearseRuns(ctx, run); err != nil { // or the leader would take them for brief ones, and open fewer
		return err
	}
	hosts, err := r.gather(ctx, "large", m.Workers, m.Slots, 0, "--pace", (run / stallSteps).String(), "--owners", "8")
	if err != nil {
		return err
	}
	jobs := newJobs(m.Workers*m.Slots, allOfSize(stallSide, stallSteps))
	for i := range jobs {
		jobs[i].RunTime = run
	}
	b, err := r.witness.Submit(ctx, r.client, "long", jobs)
	if err != nil {
		return err
	}
	var open uint32
	err = r.until(ctx, "the fleet to fill", func() (int, error) {
		now, err := r.client.Batch(ctx, b.Name)
		if err != nil {
			return 0, err
		}
		open = now.Started - client.Ended(now)
		return int(now.Jobs - now.Started), nil
	})
	if err != nil {
		return err
	}
	before, err := r.observe(ctx, b.Name, time.After(m.Watch))
	if err != nil {
		return err
	}
	r.Say("With %d open jobs: %v.", open, before)

	misfits := team("small", m.Misfits)
	for i := range misfits {
		misfits[i].MemoryBytes = misfitBytes
	}
	began := time.Now()
	if _, err := r.hire(ctx, misfits); err != nil {
		return fmt.Errorf("%.0f s after the misfits began to join: %w", time.Since(began).Seconds(), err)
	}
	r.Say("%d misfits joined in %.1f s.", m.Misfits, time.Since(began).Seconds())
	after, err := r.observe(ctx, b.Name, time.After(m.Watch))
	if err != nil {
		return err
	}
	r.Say("With the misfits: %v.", after)
	r.Say("Roofline: %.2f cores, if an idle machine costs no more than a busy one.", before.cores*float64(m.Workers+m.Misfits)/float64(m.Workers))

	for _, host := range hosts { // their runs go on where they were, and no longer sleep
		host.Kill()
		if err := host.Start("--pace", "0"); err != nil {
			return err
		}
	}
	if err := r.awaitEnd(ctx, b); err != nil {
		return err
	}
	return r.witness.Collect(ctx, r.client, b)
}
