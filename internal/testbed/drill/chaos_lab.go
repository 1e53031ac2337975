package drill

import (
	"bytes"
	"context"
	"crypto/rand"
	_ "embed"
	"encoding/hex"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/blobsync"
	"github.com/twinstep/twinstep/internal/testbed/promise"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	members = 8 // jobs in a night
	// The next night builds on this many of them. A drop frees only the others' outputs at once.
	chained      = 5
	chainSteps   = 50
	forcingBytes = 128 << 10 // enough for those steps, and too much for the log
	// The nodes look for unused blobs at most once a second.
	sweepTime = 1500 * time.Millisecond
)

//go:embed models/chain.c
var chainSource []byte

// A model is the executable, and the input that all its jobs share.
type model struct {
	path    string
	forcing []byte
}

func (s *season) addModel(ctx context.Context) error {
	s.model = model{filepath.Join(s.dir, "chain"), make([]byte, forcingBytes)}
	rand.Read(s.model.forcing)
	if err := os.WriteFile(s.model.path+".c", chainSource, 0o600); err != nil {
		return err
	}
	if err := s.command(ctx, "cc", "-O2", "-o", s.model.path, s.model.path+".c"); err != nil {
		return err
	}
	for _, lab := range chaosLabs {
		err := s.command(ctx, s.Binary, "program", "add", lab+":chain", s.model.path, "--function", "advance", "--memory-mib", "16", "--disk-mib", "4")
		if err != nil {
			return err
		}
	}
	return nil
}

// command runs a program as the operator.
func (s *season) command(ctx context.Context, name string, args ...string) error {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir = filepath.Dir(s.model.path) // a job runs in the folder in which its program was added
	cmd.Env = append(os.Environ(), "TWINSTEP_TOKEN="+s.Token, "XDG_STATE_HOME="+s.dir)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", cmd, err, output)
	}
	return nil
}

// runBare runs the model outside the jail, and returns the files that it wrote. restart may be nil.
func (m model) runBare(ctx context.Context, args []string, restart []byte) (map[string][]byte, error) {
	dir, err := os.MkdirTemp(filepath.Dir(m.path), "bare-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	errs := []error{os.WriteFile(filepath.Join(dir, "forcing"), m.forcing, 0o600)}
	if restart != nil {
		errs = append(errs, os.WriteFile(filepath.Join(dir, "restart.in"), restart, 0o600))
	}
	cmd := exec.CommandContext(ctx, m.path, args...)
	cmd.Dir = dir
	errs = append(errs, cmd.Run())
	files := map[string][]byte{"stdout": nil, "stderr": nil} // it prints nothing
	for _, name := range []string{"restart.out", "series"} {
		files[name], err = os.ReadFile(filepath.Join(dir, name))
		errs = append(errs, err)
	}
	return files, errors.Join(errs...)
}

// A night is one batch of a chain.
type night struct {
	*promise.Batch
	restarts map[string][]byte // what each accepted job wrote outside the jail, by its name
}

// runLab runs one night after another until calm is closed. Each night it drops those
// before, some of whose outputs are still in use as inputs.
func (s *season) runLab(ctx context.Context, lab string, calm <-chan struct{}) error {
	var before night
	var ended []*promise.Batch
	for last := false; !last; {
		last = closed(calm) && len(ended) > 0
		name := fmt.Sprintf("%s:night-%d", lab, len(ended)+1)
		tonight, err := s.submitNight(ctx, name, before)
		switch {
		case err != nil || len(ended) == 0:
		case last:
			err = s.dropInCalm(ctx, ended)
		default:
			err = s.dropDuringBackup(ctx, ended, false)
		}
		if err == nil {
			err = s.takeHome(ctx, tonight)
		}
		if err != nil {
			return fmt.Errorf("in %s: %w", name, err)
		}
		before, ended = tonight, append(ended, tonight.Batch)
	}
	return nil
}

// dropInCalm is a drop that no fault can get in the way of, so it must succeed. Once the backup has ended,
// the unused outputs must be deleted, or the backup would prove nothing. The others must stay.
func (s *season) dropInCalm(ctx context.Context, ended []*promise.Batch) error {
	for _, b := range ended {
		if _, err := s.client.Wait(ctx, b.Name); err != nil {
			return err
		}
	}
	if err := s.dropDuringBackup(ctx, ended, true); err != nil {
		return err
	}
	latest := ended[len(ended)-1]
	used, usedErr := s.outputPaths(ctx, latest.Name, latest.Jobs[:chained])
	unused, unusedErr := s.outputPaths(ctx, latest.Name, latest.Jobs[chained:])
	if err := errors.Join(usedErr, unusedErr); err != nil {
		return err
	}
	err := s.until(ctx, "the nodes to delete dropped outputs", func() (int, error) {
		makeOld(unused) // a copy that has just been fetched in place of a rotten one is young again
		return countFiles(unused), nil
	})
	// One node's copies may be missing because they have rotted, and are being fetched again.
	if kept := countFiles(used); err == nil && 2*kept <= len(used) {
		err = fmt.Errorf("only %d of %d copies are left of the outputs that are inputs tonight", kept, len(used))
	}
	return err
}

// makeOld backdates blobs, since a node deletes none that is young.
func makeOld(paths []string) {
	for _, path := range paths {
		_ = os.Chtimes(path, time.Time{}, time.Now().Add(-2*blobsync.OrphanAge)) // it may be gone already
	}
}

func countFiles(paths []string) (count int) {
	for _, path := range paths {
		if _, err := os.Stat(path); err == nil {
			count++
		}
	}
	return count
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (s *season) submitNight(ctx context.Context, name string, before night) (tonight night, err error) {
	tonight.restarts = map[string][]byte{}
	var jobs []promise.Job
	for i := range members {
		job := fmt.Sprint("m", i+1)
		e := &promise.Executable{
			Program: "chain", Args: []string{fmt.Sprint(mathrand.Uint32()), fmt.Sprint(chainSteps)},
			Files: []client.File{{Name: "forcing", Data: s.model.forcing}},
		}
		var restart []byte
		if i < chained {
			restart = before.restarts[job]
		}
		if restart != nil {
			e.Files = append(e.Files, client.File{Name: "restart.in", OutputOf: before.Name + "/" + job, From: "restart.out"})
		}
		files, err := s.model.runBare(ctx, e.Args, restart)
		if err != nil {
			return night{}, err
		}
		e.Bare, tonight.restarts[job] = promise.FolderDigest(files), files["restart.out"]
		jobs = append(jobs, promise.Job{Name: job, Steps: chainSteps, Executable: e})
	}
	s.labsStill.RLock()
	defer s.labsStill.RUnlock()
	tonight.Batch, err = s.witness.Submit(ctx, s.client, name, jobs)
	return tonight, err
}

// takeHome watches a night until it ends, and collects it.
func (s *season) takeHome(ctx context.Context, n night) error {
	err := s.until(ctx, n.Name+" to end", func() (int, error) {
		s.labsStill.RLock()
		defer s.labsStill.RUnlock()
		err := s.witness.Look(ctx, s.client, n.Batch)
		return members - len(n.Last().Results), err
	})
	if err != nil {
		return err
	}
	s.labsStill.RLock()
	defer s.labsStill.RUnlock()
	if err := s.witness.Collect(ctx, s.client, n.Batch); err != nil {
		return err
	}
	for _, r := range n.Last().Results {
		if r.SHA256 == "" {
			delete(n.restarts, r.Job) // so that member starts cold
		}
	}
	return nil
}

// outputPaths returns where each node keeps the outputs of some of a batch's jobs.
func (s *season) outputPaths(ctx context.Context, batch string, jobs []promise.Job) (paths []string, _ error) {
	for r, err := range s.client.Results(ctx, batch) {
		if err != nil {
			return nil, err
		}
		wanted := slices.ContainsFunc(jobs, func(job promise.Job) bool { return job.Name == r.Name })
		if digest := hex.EncodeToString(r.Result.GetOutput().GetSha256()); wanted && digest != "" {
			for _, node := range s.cluster.Coordinators {
				paths = append(paths, filepath.Join(node.Disk(), "blobs", digest[:2], digest))
			}
		}
	}
	return paths, nil
}

// dropAll tries until every batch is dropped. A dispute or a late run can outlast the wait for its
// batch, and a cheat that is caught tonight has its results of last night recalled.
func (s *season) dropAll(ctx context.Context, batches []*promise.Batch) error {
	return s.until(ctx, "the cluster to drop batches that have ended", func() (int, error) {
		err := s.drop(ctx, batches)
		return len(slices.DeleteFunc(slices.Clone(batches), func(b *promise.Batch) bool { return b.Dropped })), err
	})
}

// drop drops batches, apart from those that still have a dispute or a recall. It first makes their
// outputs look hours old, so that the nodes delete them as soon as nothing needs them.
func (s *season) drop(ctx context.Context, batches []*promise.Batch) error {
	s.labsStill.RLock()
	defer s.labsStill.RUnlock()
	for _, b := range batches {
		paths, err := s.outputPaths(ctx, b.Name, b.Jobs)
		if err != nil {
			return err
		}
		makeOld(paths)
		// A refusal needs a cause that the jobs show. It is asked again, since the cause may just have ended.
		err = s.until(ctx, b.Name+", whose jobs have nothing open, to be dropped", func() (int, error) {
			_, err := s.client.DropOutputs(ctx, b.Name)
			if connect.CodeOf(err) != connect.CodeFailedPrecondition {
				b.Dropped = b.Dropped || err == nil
				return 0, err
			}
			stories, err := s.stories(ctx, b)
			if err != nil || slices.ContainsFunc(stories, mayBeOpen) {
				return 0, err
			}
			return 1, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// mayBeOpen reports whether a job shows a run, a dispute, a recall or a root without a verdict, for which a drop must wait.
func mayBeOpen(story *pb.GetJobResponse) bool {
	job := story.Job
	return job.Result.GetRoot() == nil || job.Recall == pb.Recall_RECALL_OPEN || job.Recall == pb.Recall_RECALL_BLOCKED || len(job.AwaitedParties) > 0 ||
		slices.ContainsFunc(job.Disputes, func(d *pb.Dispute) bool { return d.State == pb.DisputeState_DISPUTE_STATE_OPEN }) ||
		slices.ContainsFunc(job.Attempts, func(a *pb.Attempt) bool {
			return a.EndedMs == 0 || a.Root != nil && a.Verdict == 0 && !bytes.Equal(a.Root, job.Result.Root)
		})
}
