package crowd

import (
	"context"
	"encoding/json"
	"io"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Bell rings at First, and then once in each Period. It makes a whole fleet's runs end together.
type Bell struct {
	First  time.Time
	Period time.Duration
}

// After returns when the bell next rings.
func (b Bell) After(t time.Time) time.Time {
	if t.Before(b.First) {
		return b.First
	}
	return b.First.Add(t.Sub(b.First).Truncate(b.Period) + b.Period)
}

// Prover is an honest one that spreads each run's steps over the time until the bell.
func (b Bell) Prover(p program.Program, tell func(Event)) trace.Prover {
	return belled{trace.Honest(p), p, b, tell}
}

type belled struct {
	trace.Prover
	program program.Program
	bell    Bell
	tell    func(Event)
}

func (p belled) Run(ctx context.Context, job trace.Job, traceFile trace.File, progress func(uint64)) ([]byte, error) {
	if job.Task.Attempt == 0 {
		return p.Prover.Run(ctx, job, traceFile, progress)
	}
	step := time.Until(p.bell.After(time.Now())) / time.Duration(job.Task.Spec.Steps)
	root, err := trace.Honest(&sleeper{Program: p.program, ctx: ctx, step: step}).Run(ctx, job, traceFile, progress)
	if err == nil {
		p.tell(Event{What: Finished})
	}
	return root, err
}

// An Event is what a worker tells of a stream or a run. A [Teller] adds the worker and the time.
type Event struct {
	Worker string
	At     time.Time
	What   string
	Why    string `json:",omitempty"`
}

// Teller returns a function that writes a worker's events to w, as lines of JSON.
func Teller(worker string, w io.Writer) func(Event) {
	return func(e Event) {
		e.Worker, e.At = worker, time.Now().Truncate(time.Millisecond)
		json.NewEncoder(w).Encode(e)
	}
}

// The events of a stream.
const (
	Attended = "attended" // it has had its first orders
	Dropped  = "dropped"  // it has ended, after that
)

// WatchStreams returns a [Member.Wrap] that tells of a worker's streams.
func WatchStreams(tell func(Event)) func(worker.Link) worker.Link {
	return func(link worker.Link) worker.Link { return &watchedLink{Link: link, tell: tell} }
}

type watchedLink struct {
	worker.Link
	tell func(Event)

	mu           sync.Mutex
	began, ended bool
}

func (l *watchedLink) Receive() (*pb.Orders, error) {
	orders, err := l.Link.Receive()
	if err != nil {
		l.end(err.Error())
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if orders.Seq > 0 && !l.began && !l.ended {
		l.began = true
		l.tell(Event{What: Attended})
	}
	return orders, nil
}

func (l *watchedLink) Close() error {
	l.end("the worker hung up")
	return l.Link.Close()
}

func (l *watchedLink) end(why string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.began && !l.ended {
		l.tell(Event{What: Dropped, Why: why})
	}
	l.ended = true
}
