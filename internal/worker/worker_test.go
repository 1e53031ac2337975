package worker_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/testbed/lossy"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A hooked prover is honest, but lets a test see or change each job first.
type hooked struct {
	trace.Prover
	before func(context.Context, *trace.Job)
}

func hook(before func(context.Context, *trace.Job)) func(program.Program) trace.Prover {
	return func(p program.Program) trace.Prover { return hooked{trace.Honest(p), before} }
}

func (h hooked) Run(ctx context.Context, job trace.Job, traceFile trace.File, progress func(uint64)) ([]byte, error) {
	h.before(ctx, &job)
	return h.Prover.Run(ctx, job, traceFile, progress)
}

func TestAWorkerPassesAProbeThenCommitsAndDeliversThroughLoss(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.start(worker.Config{Dir: t.TempDir(), Wrap: lossy.Wrap(0.2)})

	task, input := oceanTask(0, 16, 100)
	c.order(&pb.Orders{Probes: []*pb.Probe{{Id: 7, Spec: task.Spec}}})
	var results []*pb.ProbeResult
	c.until(func(r *pb.Report) bool { results = r.ProbeResults; return len(results) > 0 })
	if results[0].Id != 7 || !bytes.Equal(results[0].Root, trueRoot(task, input)) {
		t.Errorf("the probe gave %v", results)
	}

	task, input = oceanTask(1, 16, 5000)
	root := c.commit(task)
	if !bytes.Equal(root, trueRoot(task, input)) || c.deliver(task, input, root, 1).Output == nil {
		t.Error("the root is wrong, or there is no output")
	}
}

func TestARestartedWorkerKeepsItsKeyAndItsTraces(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	var runs atomic.Int32
	cfg := worker.Config{Dir: t.TempDir(), Prover: hook(func(context.Context, *trace.Job) { runs.Add(1) })}
	task, input := oceanTask(1, 16, 5000)
	stop, _ := c.start(cfg)
	c.commit(task)
	stop()
	if worker.HeldBytes(cfg.Dir) == 0 {
		t.Error("its default limit on disk would take its own trace for somebody else's file")
	}

	c.start(cfg)
	c.until(func(r *pb.Report) bool { return r.Seq == 1 })
	root := c.commit(task)
	if c.deliver(task, input, root, 1).Output == nil || runs.Load() != 1 || read(c, &c.enrolments) != 1 {
		t.Errorf("%d runs and %d enrolments, or no output", runs.Load(), read(c, &c.enrolments))
	}
}

func TestADamagedDiskBringsNeitherBlameNorACrash(t *testing.T) {
	t.Parallel()
	rewrite := func(change func([]byte) []byte) func(string) error {
		return func(path string) error { return os.WriteFile(path, change(must(os.ReadFile(path))), 0o600) }
	}
	for name, damage := range map[string]func(path string) error{
		"wiped":     os.Remove,
		"cut short": rewrite(func(b []byte) []byte { return b[:len(b)/2] }),
		"torn": rewrite(func(b []byte) []byte {
			clear(b[len(b)/100 : len(b)*99/100])
			return b
		}),
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			cfg := worker.Config{Dir: t.TempDir()}
			task, input := oceanTask(1, 16, 5000)
			stop, _ := c.start(cfg)
			root := c.commit(task)
			stop()
			c.order(&pb.Orders{Keep: []uint64{1}})
			for _, path := range append(must(filepath.Glob(filepath.Join(cfg.Dir, "traces", "*"))), filepath.Join(cfg.Dir, "identity.pem")) {
				if err := damage(path); err != nil {
					t.Fatal(err)
				}
			}

			c.start(cfg)
			if !c.deliver(task, input, root, 1).Unavailable {
				t.Error("the worker answered from a ruined trace")
			}
			task, _ = oceanTask(2, 16, 10)
			c.commit(task)
		})
	}
}

func TestAWorkerThatCannotWriteGivesAttemptsBackUntilItCan(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	dir := t.TempDir()
	obstacle := filepath.Join(dir, "traces")
	if err := os.WriteFile(obstacle, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	c.start(worker.Config{Dir: dir})
	task, _ := oceanTask(1, 16, 10)
	c.order(&pb.Orders{Run: []uint64{1}, Tasks: []*pb.Task{task}})
	if await(c, 1, (*pb.Report).GetFailures).InProgram {
		t.Error("the disk's failure was put down to the program")
	}
	os.Remove(obstacle)
	c.until(func(r *pb.Report) bool { return !r.Capacity.Draining })
	task, _ = oceanTask(2, 16, 10)
	c.commit(task)
}

func TestAProgramsFailureIsCommittedWithItsReason(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.start(worker.Config{Dir: t.TempDir()})
	task, _ := oceanTask(1, 16, 10)
	task.Spec.Input = content.Of([]byte("nonsense"))
	c.order(&pb.Orders{Run: []uint64{1}, Tasks: []*pb.Task{task}})
	if commitment := await(c, 1, (*pb.Report).GetCommitments); !strings.Contains(commitment.Failure, "input refused") {
		t.Errorf("the commitment is %v", commitment)
	}
}

func TestALargeInputIsDownloadedOnceAndAgainIfItRots(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	dir := t.TempDir()
	task, input := oceanTask(1, 16, 10)
	large := bytes.Repeat([]byte("x"), 100<<10)
	task.Spec.Input = content.Of(large)
	c.start(worker.Config{Dir: dir, Prover: hook(func(_ context.Context, job *trace.Job) {
		if !bytes.Equal(job.Input, large) {
			t.Error("a run got the wrong input")
		}
		job.Input = input
	})})
	publish := func() {
		if err := c.blobs[0].Put(sha256.Sum256(large), int64(len(large)), bytes.NewReader(large)); err != nil {
			t.Fatal(err)
		}
	}
	publish()
	c.commit(task)

	blob.NewCluster(c.blobs[0], nil, nil, slog.New(slog.DiscardHandler)).Sweep(context.Background(), func(blob.Digest) bool { return false }, time.Now().Add(time.Hour))
	c.commit(&pb.Task{Attempt: 2, Spec: task.Spec})

	publish()
	for _, path := range must(filepath.Glob(filepath.Join(dir, "inputs", "*"))) {
		os.WriteFile(path, make([]byte, len(large)), 0o600)
	}
	c.commit(&pb.Task{Attempt: 3, Spec: task.Spec})
}

func TestInputFilesAreDownloadedOnceAndAgainIfTheyRotWhileTheWorkerIsDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	task, _ := oceanTask(1, 16, 10)
	files := bytes.Repeat([]byte("x"), 100<<10)
	task.Spec.Files = []*pb.Mount{{Pack: content.Of(files)}}
	cfg := worker.Config{Dir: t.TempDir(), Prover: hook(func(_ context.Context, job *trace.Job) {
		if got, err := pack.ReadAll(job.Disk, task.Spec.Files[0].Pack); !bytes.Equal(got, files) {
			t.Errorf("a run got the wrong files: %v", err)
		}
	})}
	publish := func() { must(0, c.blobs[0].Put(sha256.Sum256(files), int64(len(files)), bytes.NewReader(files))) }
	publish()
	stop, _ := c.start(cfg)
	c.commit(task)
	blob.NewCluster(c.blobs[0], nil, nil, slog.New(slog.DiscardHandler)).Sweep(context.Background(), func(blob.Digest) bool { return false }, time.Now().Add(time.Hour))
	c.commit(&pb.Task{Attempt: 2, Spec: task.Spec})

	stop()
	publish()
	for _, path := range must(filepath.Glob(filepath.Join(cfg.Dir, "inputs", "*"))) {
		os.WriteFile(path, make([]byte, len(files)), 0o600)
	}
	c.start(cfg)
	c.commit(&pb.Task{Attempt: 3, Spec: task.Spec})
}

func TestAWorkerLeavesADeafNodeAndUploadsItsStatesToTheNext(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := newCluster(t, 2)
	c.start(worker.Config{Dir: t.TempDir()})
	task, input := oceanTask(1, 64, 200)
	root := c.commit(task)
	if output := c.deliver(task, input, root, 1).Output; !content.IsBlob(output) {
		t.Fatalf("the output is %v, want a blob", output)
	}

	first := read(c, &c.attended)
	c.edit(func() { c.deaf[first] = true })
	c.until(func(r *pb.Report) bool { return r.Seq == 1 && read(c, &c.attended) != first })
	c.deliver(task, input, root, 1)
}

func TestAWorkerGetsPastNodesThatAreDownOrPaused(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := newCluster(t, 1)
	paused := must(net.Listen("tcp", "127.0.0.1:0"))
	defer paused.Close()
	c.token.Nodes = append(c.token.Nodes, paused.Addr().String(), "127.0.0.1:1")
	c.edit(func() { c.refusal = connect.NewError(connect.CodeUnavailable, errors.New("no leader")) })
	c.start(worker.Config{Dir: t.TempDir()})
	// Between two streams, it has been round all the nodes.
	for changed := read(c, &c.changed); read(c, &c.streams) < 2; changed = read(c, &c.changed) {
		<-changed
	}
	c.edit(func() { c.refusal = nil })
	task, _ := oceanTask(1, 16, 10)
	c.commit(task)
}

func TestAWorkerEnrolsAgainWhenTheClusterForgetsItsKey(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.start(worker.Config{Dir: t.TempDir()})
	task, input := oceanTask(1, 16, 10)
	root := c.commit(task)
	c.edit(func() { c.key = nil })
	if c.deliver(task, input, root, 1).Output == nil || read(c, &c.enrolments) < 2 {
		t.Error("it did not enrol again, or lost its trace")
	}
}

func TestARefusalEndsTheWorkerWithAClearError(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*cluster, *identity.Token){
		"unknown token":   func(_ *cluster, token *identity.Token) { token.Secret = identity.NewSecret() },
		"another cluster": func(_ *cluster, token *identity.Token) { token.Pin[0]++ },
		"banned": func(c *cluster, _ *identity.Token) {
			c.edit(func() { c.refusal = connect.NewError(connect.CodePermissionDenied, errors.New("banned")) })
		},
	} {
		c := newCluster(t, 2)
		token := c.token
		spoil(c, &token)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		if err := worker.Run(ctx, worker.Config{Token: token, Name: "w", Dir: t.TempDir()}); !errors.Is(err, worker.ErrRefused) {
			t.Errorf("%s: the worker ended with %v", name, err)
		}
		cancel()
	}
}

func TestTwoWorkersCannotShareADirectory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	cfg := worker.Config{Dir: t.TempDir()}
	c.start(cfg)
	c.until(func(*pb.Report) bool { return true })
	stop, ended := c.start(cfg)
	<-ended
	if err := stop(); err == nil || !strings.Contains(err.Error(), "another worker") {
		t.Errorf("the second worker ended with %v", err)
	}
}

func TestADrainingWorkerDeliversItsRunAndLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	dir, drain, proceed := t.TempDir(), make(chan struct{}), make(chan struct{})
	stop, ended := c.start(worker.Config{Dir: dir, Drain: drain, Prover: hook(func(context.Context, *trace.Job) {
		close(drain)
		<-proceed
	})})
	task, input := oceanTask(1, 16, 100)
	queued, _ := oceanTask(2, 16, 100)
	c.order(&pb.Orders{Run: []uint64{1, 2}, Tasks: []*pb.Task{task, queued}})
	await(c, 2, (*pb.Report).GetFailures)
	close(proceed)
	c.deliver(task, input, c.commit(task), 1)
	c.order(&pb.Orders{})
	<-ended
	if err, left := stop(), must(os.ReadDir(filepath.Join(dir, "traces"))); err != nil || len(left) > 0 {
		t.Errorf("the worker left %v, and ended with %v", left, err)
	}
}

func TestAWorkerOffersNoSlotsToACoordinatorOfAnotherVersion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.header.Del(identity.CommitmentHeader) // as in an early build, which would refuse nobody
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := worker.Run(ctx, worker.Config{Token: c.token, Dir: t.TempDir()})
	if !errors.Is(err, format.ErrOtherVersion) || len(c.reports) > 0 {
		t.Errorf("it sent %d reports, and ended with %v", len(c.reports), err)
	}
}

func TestAWorkerLeavesForAnotherVersionOnlyIfThatIsTheClusters(t *testing.T) {
	t.Parallel()
	const waits, serves = http.StatusServiceUnavailable, http.StatusOK
	for _, others := range []map[int]int{{0: waits}, {0: serves}, {0: waits, 1: waits}} {
		c := newCluster(t, 3)
		c.otherVersion = others
		// The other nodes send it on, so that it comes to each.
		c.refusal = connect.NewError(connect.CodeUnavailable, errors.New("not now"))
		stop, ended := c.start(worker.Config{Dir: t.TempDir()})
		if len(others) > 1 || others[0] == serves {
			<-ended
			if err := stop(); !errors.Is(err, format.ErrOtherVersion) {
				t.Errorf("with %v, it ended with %v", others, err)
			}
			continue
		}
		for read(c, &c.streams) < 3 { // by then it has been to the old node
			select {
			case <-ended:
				t.Fatalf("one node that serves nothing made it end with %v", stop())
			case <-time.After(10 * time.Millisecond):
			}
		}
		c.edit(func() { c.refusal = nil })
		task, _ := oceanTask(1, 16, 100)
		c.commit(task)
	}
}

func TestAnEnrolledWorkerOutlastsAStrangerAtItsNodesAddress(t *testing.T) {
	t.Parallel()
	c, stranger, dir := newCluster(t, 1), newCluster(t, 1), t.TempDir()
	var target atomic.Pointer[string]
	var dials atomic.Int32
	target.Store(&c.token.Nodes[0])
	home := c.token.Nodes[0]
	front := must(net.Listen("tcp", "127.0.0.1:0"))
	defer front.Close()
	go func() {
		for near, err := front.Accept(); err == nil; near, err = front.Accept() {
			if *target.Load() != home && dials.Add(1) > 2 {
				target.Store(&home)
			}
			if far, err := net.Dial("tcp", *target.Load()); err == nil {
				go func() { io.Copy(far, near); far.Close() }()
				go func() { io.Copy(near, far); near.Close() }()
			}
		}
	}()
	c.token.Nodes = []string{front.Addr().String()}
	stop, _ := c.start(worker.Config{Dir: dir})
	c.until(func(*pb.Report) bool { return true })
	stop()

	target.Store(&stranger.token.Nodes[0])
	before := read(c, &c.streams)
	stop, ended := c.start(worker.Config{Dir: dir})
	for changed := read(c, &c.changed); read(c, &c.streams) == before || dials.Load() <= 2; changed = read(c, &c.changed) {
		select {
		case <-changed:
		case <-ended:
			t.Fatalf("the worker ended with %v", stop())
		}
	}
}
