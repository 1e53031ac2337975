package worker_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// BenchmarkOverhead feeds one slot from a node in the same process. Beside the
// time for an attempt, it reports how much of that was not computing the trace:
// between runs, and in writing the trace file.
func BenchmarkOverhead(b *testing.B) {
	for _, steps := range []uint64{300, 200_000} {
		b.Run(fmt.Sprint(steps, "steps"), func(b *testing.B) {
			task, _ := oceanTask(1, 16, steps)
			ctx, finished := context.WithCancel(b.Context())
			node := &feeder{ctx: ctx, finished: finished, spec: task.Spec, total: uint64(b.N), orders: make(chan *pb.Orders, 1)}
			var watch stopwatch
			_, key, _ := ed25519.GenerateKey(nil)
			cfg := worker.Config{Dir: b.TempDir(), Slots: 1, Prover: func(p program.Program) trace.Prover {
				watch.Prover = trace.Honest(p)
				return &watch
			}}
			if err := worker.RunOn(ctx, cfg, key, node); err != nil {
				b.Fatal(err)
			}
			perAttempt := func(d time.Duration) float64 { return float64(d.Microseconds()) / float64(b.N) }
			b.ReportMetric(perAttempt(watch.between), "between-us/op")
			b.ReportMetric(perAttempt(watch.writing), "trace file-us/op")
			b.ReportMetric(float64(node.seq)/float64(b.N), "reports/op")
		})
	}
}

type stopwatch struct {
	trace.Prover
	trace.File
	lastEnded        time.Time
	between, writing time.Duration
}

func (s *stopwatch) Run(ctx context.Context, job trace.Job, traceFile trace.File, progress func(uint64)) ([]byte, error) {
	if !s.lastEnded.IsZero() {
		s.between += time.Since(s.lastEnded)
	}
	defer func() { s.lastEnded = time.Now() }()
	s.File = traceFile
	return s.Prover.Run(ctx, job, s, progress)
}

func (s *stopwatch) Write(p []byte) (int, error) {
	defer func(began time.Time) { s.writing += time.Since(began) }(time.Now())
	return s.File.Write(p)
}

// A feeder keeps a worker's queue full, and closes each job a few runs after its commitment.
type feeder struct {
	worker.Uplink
	ctx      context.Context
	finished func()
	spec     *pb.Spec
	orders   chan *pb.Orders

	total, granted, seq uint64
	run, keep           []uint64
}

func (f *feeder) Dial(context.Context, bool) (worker.Link, error) { return f, nil }
func (f *feeder) Close() error                                    { return nil }

func (f *feeder) Send(r *pb.Report) error {
	const queued, kept = 32, 4
	for _, c := range r.Commitments {
		if i := slices.Index(f.run, c.Attempt); i >= 0 {
			f.run, f.keep = slices.Delete(f.run, i, i+1), append(f.keep[max(0, len(f.keep)-kept):], c.Attempt)
		}
	}
	f.seq++
	o := &pb.Orders{Seq: f.seq, Heard: r.Seq, Keep: slices.Clone(f.keep)}
	for len(f.run) < queued && f.granted < f.total {
		f.granted++
		f.run, o.Tasks = append(f.run, f.granted), append(o.Tasks, &pb.Task{Attempt: f.granted, Spec: f.spec})
	}
	if o.Run, o.Horizon = slices.Clone(f.run), f.granted+1; len(f.run) == 0 {
		f.finished()
	}
	select {
	case f.orders <- o:
	case <-f.ctx.Done():
	}
	return nil
}

func (f *feeder) Receive() (*pb.Orders, error) {
	select {
	case o := <-f.orders:
		return o, nil
	case <-f.ctx.Done():
		return nil, io.EOF
	}
}
