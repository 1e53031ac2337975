package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/promise"
)

const (
	// Runs have from this many steps to 40% more, so that they do not end together.
	pacedSteps = 1200
	pacedSide  = 16

	// Three hosts are killed in turn, and hold a tenth of the fleet between them.
	killedHosts, killedShare = 3, 10
	steadyHosts              = 3
)

// RealTime plays a night at the pace of a real model: two runs for each worker,
// of minutes each. Workers are killed and come back, and so do all coordinators.
type RealTime struct {
	Workers int
	// Run is the time of the shortest run, and Outage that without coordinators.
	Run, Outage time.Duration
}

func (s RealTime) play(ctx context.Context, r *rehearsal) error {
	if err := r.startCluster(ctx); err != nil {
		return err
	}
	hosts, err := s.gather(ctx, r)
	if err != nil {
		return err
	}
	b, err := r.witness.Submit(ctx, r.client, "night", newJobs(s.Workers, func() (int, int, uint64) {
		return pacedSide, pacedSide, pacedSteps + rand.Uint64N(pacedSteps*2/5)
	}))
	if err != nil {
		return err
	}
	began := time.Now()
	var cpu cpuMeter
	stopMeter := r.spawn(ctx, func(ctx context.Context) error { return cpu.follow(ctx, r.client) })
	if err := s.hurt(ctx, r, b, hosts, began); err != nil {
		return err
	}
	if err := s.awaitEnd(ctx, r, b, began); err != nil {
		return err
	}
	stopMeter()
	r.Say("%d jobs of %v to %v took %v.", s.Workers, s.Run, s.Run*7/5, time.Since(began).Round(time.Second))

	if err := r.witness.Collect(ctx, r.client, b); err != nil {
		return err
	}
	return errors.Join(r.accountForRuns(ctx, b, hosts, s.Run/pacedSteps), cpu.report(r.Say))
}

// gather starts the hosts, those to be killed first, and waits for their workers.
func (s RealTime) gather(ctx context.Context, r *rehearsal) (hosts []*local.Process, err error) {
	killed := (s.Workers + killedShare - 1) / killedShare
	for i := range killedHosts + steadyHosts {
		workers := (killed + i) / killedHosts
		if i >= killedHosts {
			workers = (s.Workers - killed + i - killedHosts) / steadyHosts
		}
		host, err := r.startHost(ctx, fmt.Sprint("host-", i+1), workers, "--pace", (s.Run / pacedSteps).String())
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, host)
	}
	return hosts, r.until(ctx, "workers to connect", func() (int, error) {
		present, err := r.present(ctx)
		return s.Workers - len(present), err
	})
}

// hurt brings the faults. Workers are killed when nothing has been timed yet,
// when there is no leader to see it, and when the timeouts have tightened.
func (s RealTime) hurt(ctx context.Context, r *rehearsal, b *promise.Batch, hosts []*local.Process, began time.Time) error {
	kill := func(processes ...*local.Process) func() error {
		return func() error { killAll(processes...); return nil }
	}
	start := func(processes ...*local.Process) func() error {
		return func() error { return startAll(processes...) }
	}
	reboot, down := s.Run/10, s.Run*7/10
	up := down + s.Outage
	for _, event := range []struct {
		at   time.Duration
		what string
		do   func() error
	}{
		{s.Run * 4 / 10, "a thirtieth of the workers are killed", kill(hosts[0])},
		{s.Run*4/10 + reboot, "they start again", start(hosts[0])},
		{down, "every coordinator is killed", kill(r.cluster.Coordinators...)},
		{down + s.Outage/2, "another thirtieth of the workers are killed", kill(hosts[1])},
		{up, "the coordinators start again", start(r.cluster.Coordinators...)},
		{up + reboot, "those workers start again", start(hosts[1])},
		{up + s.Run*6/10, "a last thirtieth are killed", kill(hosts[2])},
		{up + s.Run*6/10 + reboot, "they start again", start(hosts[2])},
		{up + s.Run*7/10 + reboot, "the lab looks at its results", func() error { return r.witness.Look(ctx, r.client, b) }},
	} {
		if err := sleep(ctx, time.Until(began.Add(event.at))); err != nil {
			return err
		}
		r.Say("At %v, %s.", event.at.Round(time.Second), event.what)
		if err := event.do(); err != nil {
			return err
		}
	}
	return nil
}

// awaitEnd allows for long spells in which no job ends, and asks seldom: the
// coordinators' time is being measured.
func (s RealTime) awaitEnd(ctx context.Context, r *rehearsal, b *promise.Batch, began time.Time) error {
	for sleep(ctx, time.Second) == nil {
		now, err := r.client.Batch(ctx, b.Name)
		if err = errors.Join(err, r.cluster.Check()); err != nil || client.Ended(now) == now.Jobs {
			return err
		}
		if time.Since(began) > 8*s.Run+s.Outage+stuckAfter {
			return fmt.Errorf("after %v, only %d of %d jobs have ended", time.Since(began).Round(time.Second), client.Ended(now), now.Jobs)
		}
	}
	return ctx.Err()
}
