package worker_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A reader needs all of a job's first pack.
type reader struct{ trace.Prover }

func (r reader) Run(ctx context.Context, job trace.Job, file trace.File, progress func(uint64)) ([]byte, error) {
	input := job.Task.Spec.Files[0].Pack
	if data, _ := pack.ReadAll(job.Disk, input); !content.Names(input, data) {
		return nil, chunk.ErrMissing
	}
	return r.Prover.Run(ctx, job, file, progress)
}

func TestAnInputThatFailsAnAdmissionTestIsCheckedBeforeTheNext(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	task, _ := oceanTask(0, 16, 10)
	files := bytes.Repeat([]byte("x"), 100<<10)
	task.Spec.Files = []*pb.Mount{{Pack: content.Of(files)}}
	must(0, c.blobs[0].Put(sha256.Sum256(files), int64(len(files)), bytes.NewReader(files)))
	cfg := worker.Config{Dir: t.TempDir(), Prover: func(p program.Program) trace.Prover { return reader{trace.Honest(p)} }}
	c.start(cfg)
	passes := func(id uint64) (passed bool) {
		c.order(&pb.Orders{Probes: []*pb.Probe{{Id: id, Spec: task.Spec}}})
		c.until(func(r *pb.Report) bool {
			for _, result := range r.ProbeResults {
				if result.Id == id {
					passed = result.Root != nil
					return true
				}
			}
			return false
		})
		return passed
	}
	before := passes(1)
	must(0, os.WriteFile(filepath.Join(cfg.Dir, "inputs", fmt.Sprintf("%x", sha256.Sum256(files))), make([]byte, len(files)), 0o600))
	if rotten, next := passes(2), passes(3); !before || rotten || !next {
		t.Errorf("it passed before the rot: %v; with it: %v; the next time: %v", before, rotten, next)
	}
}
