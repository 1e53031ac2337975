// Package drill rehearses faults and load on real processes.
//
// Each scenario starts a cluster on loopback (package local) and workers (package crowd), acts as a lab, and hurts
// the cluster. Whatever else it checks, it ends by checking what the lab saw against the five promises (package
// promise). The honest code knows nothing of any of this.
//
// The scenarios are [Disputes], [Storm], [Disks], [Chaos], [Load], [Herd], [Fleet], [RealTime], [Siege], [Misfits],
// [Batches] and [Recalls], each in a file of its own. lab.go has the moves that they share.
package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/promise"
)

const logBytesKept = 64 << 10

// A Scenario is one drill.
type Scenario interface {
	play(context.Context, *rehearsal) error
}

// A Stage is where a scenario is played.
type Stage struct {
	Binary string // twinstep itself
	Nodes  int
	// Token, if set, is an operator's for a cluster that is already running.
	// Only [Load] and [Fleet] can use one.
	Token string
	// Say tells what is happening, and what was measured.
	Say func(format string, args ...any)
}

// A rehearsal is a scenario in play.
type rehearsal struct {
	Stage
	dir      string
	cluster  *local.Cluster // nil if the cluster is not ours
	client   *client.Client
	witness  *promise.Witness
	warnings *os.File // of the workers in this process

	// Whatever runs in the background ends the drill if it fails.
	abort      context.CancelCauseFunc
	background sync.WaitGroup
}

// Play plays a scenario, and returns nil only if every check passed. When it
// returns, for whatever reason, its processes and their files are gone.
func (s Stage) Play(ctx context.Context, scenario Scenario) (err error) {
	r := &rehearsal{Stage: s, witness: new(promise.Witness)}
	if r.dir, err = os.MkdirTemp("", "twinstep-drill-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.dir)) }()
	if r.warnings, err = os.Create(filepath.Join(r.dir, "warnings")); err != nil {
		return err
	}
	defer r.warnings.Close()

	if err = r.perform(ctx, scenario); err == nil {
		err = r.check(ctx)
	}
	if ctx.Err() != nil {
		return ctx.Err() // whatever else went wrong followed from that
	}
	if err != nil && len(r.witness.Record().Batches) > 0 {
		err = errors.Join(err, r.saveRecord())
	}
	return err
}

func (r *rehearsal) perform(ctx context.Context, scenario Scenario) error {
	ctx, r.abort = context.WithCancelCause(ctx)
	defer func() {
		r.abort(nil)
		r.background.Wait()
		if r.cluster != nil {
			r.cluster.Stop()
		}
	}()
	err := scenario.play(ctx, r)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if r.cluster != nil && err == nil {
		return r.cluster.Check()
	}
	return err
}

func (r *rehearsal) startCluster(ctx context.Context, edits ...func(*config.Config)) (err error) {
	if r.cluster, err = local.Start(ctx, r.Binary, r.dir, r.Nodes, edits...); err != nil {
		return err
	}
	r.Token, r.client = r.cluster.Token, r.cluster.Client
	return nil
}

// joinOrStartCluster returns a new name for the drill's batches and workers, since a cluster that is not ours may have seen it before.
func (r *rehearsal) joinOrStartCluster(ctx context.Context, drill string) (run string, err error) {
	if r.Token == "" {
		err = r.startCluster(ctx)
	} else if r.client, err = client.New(r.Token); err == nil {
		context.AfterFunc(ctx, r.client.Close)
	}
	return fmt.Sprintf("%s-%06x", drill, rand.IntN(1<<24)), err
}

// rehearseRuns restarts the nodes in turn, and tells them how long a run takes.
func (r *rehearsal) rehearseRuns(ctx context.Context, run time.Duration) error {
	for _, node := range r.cluster.Coordinators {
		node.Kill()
		if err := node.Start("--rehearsed-run", run.String()); err != nil {
			return err
		}
		if _, err := r.cluster.Healthy(ctx); err != nil {
			return err
		}
	}
	return nil
}

// spawn runs f in the background, until the drill ends or stop is called.
func (r *rehearsal) spawn(ctx context.Context, f func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	r.background.Go(func() {
		defer close(ended)
		if err := f(ctx); err != nil && ctx.Err() == nil {
			r.abort(err)
		}
	})
	return func() {
		cancel()
		<-ended
	}
}

func (r *rehearsal) check(ctx context.Context) error {
	record := r.witness.Record()
	// Colluders' outputs may be wrong with no promise broken, so their drill reports for itself.
	if err := promise.Check(ctx, record); err != nil || len(record.Colluders) > 0 {
		return err
	}
	var outputs, verdicts, looks int
	for _, b := range record.Batches {
		outputs += len(b.Downloads)
		verdicts += len(b.Last().Verdicts)
		looks += len(b.Looks)
	}
	r.Say("The five promises held: %d outputs equal a local replay, %d verdicts fit a confession and their evidence, and no line changed in %d readings.",
		outputs, verdicts, looks)
	r.Say("The receipt log only grew, in %d comparisons of its checkpoints.", len(record.Checkpoints))
	return nil
}

// saveRecord writes the record of a drill that failed, with the end of each coordinator's log and the
// workers' first warnings.
func (r *rehearsal) saveRecord() error {
	file, err := os.CreateTemp("", "twinstep-record-*.json")
	if err != nil {
		return err
	}
	warnings, _ := io.ReadAll(io.NewSectionReader(r.warnings, 0, logBytesKept))
	logs := map[string]string{"workers": string(warnings)}
	if r.cluster != nil {
		for _, node := range r.cluster.Coordinators {
			logs[node.Name] = node.Log(logBytesKept)
		}
	}
	err = json.NewEncoder(file).Encode(struct {
		*promise.Record
		Logs map[string]string `json:"logs"`
	}{r.witness.Record(), logs})
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("writing the record: %w", err)
	}
	r.Say("The record is in %s.", file.Name())
	return nil
}

// sleep returns an error if ctx ends first.
func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
