// Package demo plays a small night on a real local cluster, with cheats in it,
// and tells the story as it goes.
//
// Nothing in the story is staged. Each claim is checked against something that
// the cluster cannot influence (the cheats' own confessions, evidence verified
// after the cluster has gone, a local replay), and the demo fails if it is false.
package demo

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/dashboard"
	"github.com/twinstep/twinstep/internal/testbed/local"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	batchName = "night"
	nodes     = 3
	jobCount  = 48
)

// A Narrator shows the story to a person.
type Narrator interface {
	// Scene begins a part of the story.
	Scene(title string)
	// Say tells what is happening.
	Say(format string, args ...any)
	// Confirm states something that has been checked.
	Confirm(format string, args ...any)
	Table(headers []string, rows [][]any)
	// Progress shows the night advancing, until the next call of another method.
	Progress(*pb.Batch)
}

type machine struct {
	name, owner string
	misbehave   string
	nature      string
}

var fleet = []machine{
	{"fjord-1", "fjord-cloud", "", "honest"},
	{"fjord-2", "fjord-cloud", "", "honest"},
	{"campus-7", "university", "", "honest"},
	{"attic", "ingrid", "", "honest"},
	{"bargain", "cheap-cycles", "lie", "lies about one step of each run, and defends the lie"},
	{"old-ram", "olaf", "flip", "means well, but its memory flips a bit in each run"},
}

type demo struct {
	tell      Narrator
	cluster   *local.Cluster
	dashboard *dashboard.Dashboard
	workers   map[string]*local.Process
	jobs      []client.Job

	// What the lab takes home.
	outputs  map[string][]byte
	evidence []exhibit
}

// Run plays the demo with processes of binary, on jobs of so many steps. When it
// returns, for whatever reason, those processes and their files are gone. If stay
// is set, it keeps the cluster and its dashboard up until ctx ends.
func Run(ctx context.Context, binary string, steps uint64, stay bool, tell Narrator) (err error) {
	dir, err := os.MkdirTemp("", "twinstep-demo-")
	if err != nil {
		return err
	}
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = ctx.Err() // whatever else went wrong followed from that
		}
		err = errors.Join(err, os.RemoveAll(dir))
	}()

	d := &demo{tell: tell, workers: map[string]*local.Process{}, outputs: map[string][]byte{}}
	for i := range jobCount {
		input := fmt.Sprintf("nx=16 ny=16 seed=%d wind=%d", rand.Uint32(), 50+rand.IntN(101))
		d.jobs = append(d.jobs, client.Job{Name: fmt.Sprintf("m%02d", i+1), Program: "ocean", Steps: steps, Input: []byte(input)})
	}

	tell.Scene("A cluster")
	if d.cluster, err = local.Start(ctx, binary, dir, nodes); err != nil {
		return err
	}
	defer d.cluster.Stop()
	if d.dashboard, err = dashboard.Listen(d.cluster.Client, 0); err != nil {
		return err
	}
	serving, stopServing := context.WithCancel(ctx)
	defer stopServing()
	go d.dashboard.Serve(serving)

	for _, scene := range []func(context.Context) error{d.hire, d.night, d.judge, d.prove, d.replay} {
		if err := scene(ctx); err != nil {
			return err
		}
	}
	if stay {
		return d.linger(ctx, filepath.Join(dir, "config", "admin.token"))
	}
	return nil
}

// linger brings the cluster back from its disks, for the viewer to explore.
func (d *demo) linger(ctx context.Context, tokenFile string) error {
	d.tell.Scene("The morning after")
	for _, p := range slices.Concat(d.cluster.Coordinators, d.cluster.Workers()) {
		if err := p.Start(); err != nil {
			return err
		}
	}
	if _, err := d.cluster.Healthy(ctx); err != nil {
		return err
	}
	d.tell.Say("The cluster is up again, from its disks. To submit jobs of your own:")
	d.tell.Say("  export TWINSTEP_TOKEN=$(cat %s)", tokenFile)
	d.tell.Say("The dashboard is at %s", d.dashboard.Link())
	d.tell.Say("Press Ctrl-C to end it all.")
	<-ctx.Done()
	return nil
}

// drawPlans returns each cheat's plan, by its name. Each has a step of its own, while there are enough:
// a job whose two workers go wrong in the same step ends both-wrong, and the story is that all are accepted.
func drawPlans(steps uint64) map[string]string {
	plans, taken := map[string]string{}, map[uint64]bool{}
	for _, m := range fleet {
		if m.misbehave == "" {
			continue
		}
		step := 1 + rand.Uint64N(max(steps, 1))
		for taken[step] && uint64(len(taken)) < steps {
			step = 1 + step%steps
		}
		taken[step] = true
		plans[m.name] = fmt.Sprintf("%s:seed=%d,step=%d", m.misbehave, rand.Int32(), step)
	}
	return plans
}

func (d *demo) hire(ctx context.Context) error {
	var rows [][]any
	plans := drawPlans(d.jobs[0].Steps)
	for _, m := range fleet {
		p, err := d.cluster.AddWorker(ctx, local.Worker{Name: m.name, Owner: m.owner, Misbehave: plans[m.name]})
		if err != nil {
			return err
		}
		d.workers[m.name] = p
		rows = append(rows, []any{m.name, m.owner, m.nature})
	}
	if err := d.cluster.Enrolled(ctx); err != nil {
		return err
	}
	d.tell.Say("%d coordinators and %d workers are up, each a process of its own.", nodes, len(fleet))
	d.tell.Say("While they run, watch them at %s", d.dashboard.Link())
	d.tell.Table([]string{"WORKER", "OWNER", "WHAT THE COORDINATORS DO NOT KNOW"}, rows)
	return nil
}

func (d *demo) night(ctx context.Context) error {
	d.tell.Scene("A small night")
	began := time.Now()
	if _, err := d.cluster.Client.Submit(ctx, batchName, d.jobs, nil); err != nil {
		return err
	}
	d.tell.Say("Submitted %d runs of an ocean model, %d steps each.", len(d.jobs), d.jobs[0].Steps)
	d.tell.Say("Each goes to two different owners, who commit to every state on the way.")

	if _, err := d.watch(ctx, "the night to get going", func(b *pb.Batch) bool { return client.Ended(b) >= b.Jobs/4 }); err != nil {
		return err
	}
	killed, err := d.killLeader(ctx)
	if err != nil {
		return err
	}
	b, err := d.watch(ctx, "the night to end", func(b *pb.Batch) bool { return client.Ended(b) == b.Jobs && b.OpenDisputes == 0 })
	switch {
	case err != nil:
		return err
	case b.Accepted != b.Jobs:
		return fmt.Errorf("only %d of %d jobs were accepted", b.Accepted, b.Jobs)
	case b.EndedMs < killed.UnixMilli():
		return errors.New("the night was over before the leader was killed: try more steps")
	}
	d.tell.Confirm("All %d jobs were accepted, in %.1f s.", b.Jobs, time.Since(began).Seconds())

	for output, err := range d.cluster.Client.Outputs(ctx, batchName) {
		if err != nil {
			return err
		}
		d.outputs[output.Job] = output.Data
	}
	return nil
}

func (d *demo) watch(ctx context.Context, what string, done func(*pb.Batch) bool) (b *pb.Batch, err error) {
	err = d.cluster.Until(ctx, what, func() (bool, error) {
		var err error
		if b, err = d.cluster.Client.Batch(ctx, batchName); err != nil {
			return false, err
		}
		d.tell.Progress(b)
		return done(b), nil
	})
	return b, err
}

// killLeader returns when the leader was gone, once another node has taken over.
func (d *demo) killLeader(ctx context.Context) (time.Time, error) {
	old, err := d.cluster.Healthy(ctx)
	if err != nil {
		return time.Time{}, err
	}
	before, err := d.acceptedJobs(ctx)
	if err != nil {
		return time.Time{}, err
	}
	struck := time.Now()
	old.Kill()
	killed := time.Now()
	d.tell.Say("With %d jobs done, we kill the leader, %s, without warning.", len(before), old.Name)

	leader, err := d.cluster.Leader(ctx)
	if err != nil {
		return killed, err
	}
	took := time.Since(struck)
	after, err := d.acceptedJobs(ctx)
	if err != nil {
		return killed, err
	}
	if lost := slices.DeleteFunc(before, func(job string) bool { return slices.Contains(after, job) }); len(lost) > 0 {
		return killed, fmt.Errorf("results were lost with the leader: %s", strings.Join(lost, ", "))
	}
	d.tell.Confirm("%s took over in %d ms, and no result was lost.", leader.Name, took.Milliseconds())
	return killed, nil
}

// acceptedJobs returns the name and the output's digest of each.
func (d *demo) acceptedJobs(ctx context.Context) (jobs []string, err error) {
	for r, err := range d.cluster.Client.Results(ctx, batchName) {
		if err != nil {
			return nil, err
		}
		if output := r.Result.GetOutput(); output != nil {
			jobs = append(jobs, fmt.Sprintf("%s (%x)", r.Name, output.Sha256))
		}
	}
	return jobs, nil
}
