package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/testbed/promise"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A run has this many steps on average, and up to a quarter more or fewer.
const fleetSteps = 64

// Fleet fills every slot of a large fleet with runs that sleep, and tells how the nodes fare until the batch has ended.
// See journal/runs/a-hundred-thousand-workers.md.
type Fleet struct {
	// Workers are started here, each with so many Slots. Others are on other machines, and only waited for.
	Workers, Slots, Others int
	Jobs                   int
	// Run is the mean time of a run, and Spell the time between two lines about the nodes.
	Run, Spell time.Duration
}

func (f Fleet) play(ctx context.Context, r *rehearsal) error {
	run, err := r.joinOrStartCluster(ctx, "fleet")
	if err != nil {
		return err
	}
	if r.cluster != nil {
		if err := r.rehearseRuns(ctx, f.Run); err != nil {
			return err
		}
	}
	step := f.Run / fleetSteps
	if _, err := r.gather(ctx, run, f.Workers, f.Slots, f.Others, "--pace", step.String(), "--owners", "16"); err != nil {
		return err
	}
	jobs := newJobs(f.Jobs, func() (int, int, uint64) { return stallSide, stallSide, fleetSteps*3/4 + rand.Uint64N(fleetSteps/2+1) })
	for i := range jobs {
		jobs[i].RunTime = time.Duration(jobs[i].Steps) * step
	}
	began := time.Now()
	b, err := r.witness.Submit(ctx, r.client, run, jobs)
	if err != nil {
		return err
	}
	r.Say("%d jobs were submitted at %s, in %.1f s.", f.Jobs, began.UTC().Format(time.RFC3339Nano), time.Since(began).Seconds())
	if err := f.follow(ctx, r, b, began); err != nil {
		return err
	}
	if err := r.witness.Collect(ctx, r.client, b); err != nil {
		return err
	}
	results := b.Last().Results
	if i := slices.IndexFunc(results, func(r promise.Result) bool { return r.Outcome != "accepted" }); i >= 0 {
		return fmt.Errorf("every worker was honest, and yet a job was not accepted: %+v", results[i])
	}
	lastMs := slices.MaxFunc(results, func(a, b promise.Result) int { return int(a.EndedMs - b.EndedMs) }).EndedMs
	r.Say("The last result is dated %.1f s after the submission began.", time.UnixMilli(lastMs).Sub(began).Seconds())
	return nil
}

// follow says a line for each spell, until the batch has ended. It waits through elections.
func (f Fleet) follow(ctx context.Context, r *rehearsal, b *promise.Batch, began time.Time) error {
	for moved, movedAt := uint32(0), time.Now(); time.Since(movedAt) < 2*f.Run+stuckAfter; {
		seen, err := r.observe(ctx, b.Name, time.After(f.Spell))
		if err != nil {
			return err
		}
		now, err := r.client.Batch(ctx, b.Name)
		if err != nil && !errors.Is(err, client.ErrUnavailable) {
			return err
		}
		r.Say("%4.0f s: %s; %d jobs have started, and %d ended; %v.", time.Since(began).Seconds(), r.describeFleet(ctx), now.GetStarted(), client.Ended(now), seen)
		if err == nil && client.Ended(now) == now.Jobs {
			return nil
		}
		if sum := now.GetStarted() + client.Ended(now); sum > moved {
			moved, movedAt = sum, time.Now()
		}
	}
	return errors.New("stuck: no job has started or ended for a long time")
}

// describeFleet goes by the nodes' word.
func (r *rehearsal) describeFleet(ctx context.Context) string {
	var workers uint32
	var mostBytes uint64
	for _, n := range r.client.Nodes(ctx) {
		workers, mostBytes = workers+n.Status.GetWorkers(), max(mostBytes, n.Status.GetMemoryBytes())
	}
	latest := new(pb.SlotCount)
	if fleet, _ := r.client.Fleet(ctx); len(fleet.GetSlots()) > 0 { // or the line says zero
		latest = fleet.Slots[len(fleet.Slots)-1]
	}
	return fmt.Sprintf("%d workers, %d slots running and %d idle, at most %d MB on a node", workers, latest.Running, latest.Idle, mostBytes/1e6)
}
