package worker_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A watched program calls step before each of a run's steps.
type watched struct {
	program.Program
	step func()
}

func watch(step func()) func(program.Program) trace.Prover {
	return func(p program.Program) trace.Prover { return trace.Honest(watched{p, step}) }
}

func (w watched) Start(job program.Job) (program.Instance, error) {
	m, err := w.Program.Start(job)
	return watchedInstance{m, w.step}, err
}

type watchedInstance struct {
	program.Instance
	step func()
}

func (m watchedInstance) Step() error {
	m.step()
	return m.Instance.Step()
}

// halting is a prover whose run goes no further once its trace file is so long.
type halting struct {
	trace.Prover
	traceFileBytes int64
	halted         chan struct{}
}

func (h halting) Run(ctx context.Context, job trace.Job, traceFile trace.File, progress func(uint64)) ([]byte, error) {
	return h.Prover.Run(ctx, job, haltingTraceFile{traceFile, h, ctx}, progress)
}

type haltingTraceFile struct {
	trace.File
	halting
	ctx context.Context
}

func (t haltingTraceFile) Write(p []byte) (int, error) {
	if t.Size() < t.traceFileBytes {
		return t.File.Write(p)
	}
	close(t.halted)
	<-t.ctx.Done()
	return 0, t.ctx.Err()
}

// interrupt leaves a worker's directory with a run of task that is 3/4 done.
func (c *cluster) interrupt(dir string, task *pb.Task, input []byte) {
	var whole trace.MemoryFile
	must(trace.Honest(ocean.Program{}).Run(c.t.Context(), trace.Job{Task: task, Input: input}, &whole, nil))
	halted := make(chan struct{})
	stop, _ := c.start(worker.Config{Dir: dir, Prover: func(p program.Program) trace.Prover {
		return halting{trace.Honest(p), whole.Size() * 3 / 4, halted}
	}})
	c.order(&pb.Orders{Run: []uint64{task.Attempt}, Tasks: []*pb.Task{task}})
	<-halted
	stop()
}

func TestARestartedWorkerResumesFromItsLastSoundCheckpoint(t *testing.T) {
	t.Parallel()
	const steps = 10_000
	task, input := oceanTask(1, 16, steps)
	other, otherInput := oceanTask(2, 16, steps)
	for name, test := range map[string]struct {
		damage       func(c *cluster, traceFile []byte) []byte
		fewest, most int64 // steps left to take
	}{
		"intact":    {func(_ *cluster, b []byte) []byte { return b }, steps / 5, steps / 3},
		"cut short": {func(_ *cluster, b []byte) []byte { return b[:len(b)/2] }, steps / 2, steps * 3 / 4},
		"torn": {func(_ *cluster, b []byte) []byte {
			clear(b[len(b)/2:][:512])
			return b
		}, steps / 2, steps * 3 / 4},
		"of another job": {func(c *cluster, _ []byte) []byte {
			dir := c.t.TempDir()
			c.interrupt(dir, other, otherInput)
			return must(os.ReadFile(filepath.Join(dir, "traces", "1")))
		}, steps, steps},
	} {
		t.Run(name, func(t *testing.T) {
			c, dir := newCluster(t, 1), t.TempDir()
			c.interrupt(dir, task, input)
			path := filepath.Join(dir, "traces", "1")
			must(0, os.WriteFile(path, test.damage(c, must(os.ReadFile(path))), 0o600))
			c.order(&pb.Orders{Run: []uint64{1}, Tasks: []*pb.Task{task}})

			var taken atomic.Int64
			c.start(worker.Config{Dir: dir, Prover: watch(func() { taken.Add(1) })})
			root := c.commit(task)
			if n := taken.Load(); n < test.fewest || n > test.most {
				t.Errorf("it took %d steps, want %d to %d", n, test.fewest, test.most)
			}
			if !bytes.Equal(root, trueRoot(task, input)) || c.deliver(task, input, root, 1).Output == nil {
				t.Error("the root is wrong, or there is no output")
			}
		})
	}
}

func TestAnInterruptedRunThatIsNoLongerWantedLeavesNothingBehind(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c, dir := newCluster(t, 1), t.TempDir()
	task, input := oceanTask(1, 16, 5000)
	c.interrupt(dir, task, input)
	c.order(&pb.Orders{})
	streams := read(c, &c.streams)
	stop, _ := c.start(worker.Config{Dir: dir})
	c.until(func(r *pb.Report) bool { return read(c, &c.streams) > streams && r.Heard > 0 && len(r.Held) == 0 })
	stop()
	if left := must(os.ReadDir(filepath.Join(dir, "traces"))); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}

func TestUnderADiskLimitOnlyTheInputsOfOpenAttemptsStay(t *testing.T) {
	t.Parallel()
	c, dir := newCluster(t, 1), t.TempDir()
	task, input := oceanTask(0, 16, 10)
	c.start(worker.Config{Dir: dir, DiskBytes: 500_000, Prover: hook(func(_ context.Context, job *trace.Job) { job.Input = input })})
	var digests []string
	for attempt := uint64(1); attempt <= 4; attempt++ {
		large := bytes.Repeat([]byte{byte(attempt)}, 100_000)
		d := sha256.Sum256(large)
		err := c.blobs[0].Put(d, int64(len(large)), bytes.NewReader(large))
		digests = append(digests, fmt.Sprintf("%x", must(d, err)))
		task = proto.CloneOf(task)
		task.Attempt, task.Spec.Input = attempt, content.Of(large)
		orders := &pb.Orders{Run: []uint64{attempt}, Tasks: []*pb.Task{task}}
		if attempt > 1 {
			orders.Keep = []uint64{1}
		}
		c.order(orders)
		await(c, attempt, (*pb.Report).GetCommitments)
	}
	for i, digest := range digests {
		if _, err := os.Stat(filepath.Join(dir, "inputs", digest)); (err == nil) != (i == 0 || i == 3) {
			t.Errorf("input %d: %v", i+1, err)
		}
	}
}
