package gang

import (
	"cmp"
	"context"
	"fmt"

	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	"github.com/twinstep/twinstep/internal/testbed/crowd"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Real is the [World] of real workers. Their runs are paced by sleeping.
type Real struct {
	// Run is how long each job takes at speed 1, and Starting how long the fleet needs
	// to start them all.
	Run, Starting time.Duration
	// Enlist starts a worker, and returns what stops it.
	Enlist func(crowd.Member) (dismiss func())
	// Confess hears of each false trace.
	Confess func(worker string, m cheat.Misdeed)

	mu    sync.Mutex // over all hosts and their behaviours
	began time.Time  // the first run
	hired int
	over  bool
}

// Do calls f, in turn with everything else that happens in the world.
func (w *Real) Do(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.over {
		f()
	}
}

// End has the hosts do nothing more.
func (w *Real) End() { w.Do(func() { w.over = true }) }

// Now returns the time since the first run began.
func (w *Real) Now() time.Duration {
	if w.began.IsZero() {
		return 0
	}
	return time.Since(w.began)
}

// After has do called once d has passed.
func (w *Real) After(d time.Duration, do func()) { time.AfterFunc(d, func() { w.Do(do) }) }

// RunTime returns w.Run.
func (w *Real) RunTime(*pb.Spec) time.Duration { return w.Run }

// Started goes by the clock, as a real attacker would have to.
func (w *Real) Started() float64 { return min(1, float64(w.Now())/float64(w.Starting)) }

// Ledger returns nil.
func (w *Real) Ledger() *ledger.Ledger { return nil }

// Hire starts a worker. It must be called within [Real.Do].
func (w *Real) Hire(m Machine) {
	w.hired++
	h := &realHost{Host: &Host{Machine: m, World: w, Name: fmt.Sprint(m.Owner, "-", w.hired)}, world: w, ended: map[uint64]*Run{}}
	dismiss := w.Enlist(crowd.Member{
		Name: h.Name, Owner: m.Owner, Slots: m.PlannedSlots(), Wrap: h.wrap,
		Prover: func(p program.Program) trace.Prover { return prover{h, p} },
	})
	h.Quit = func() {
		h.Stop()
		go dismiss() // it waits for the worker, which may be waiting for its turn in the world
	}
	h.Start()
}

type realHost struct {
	*Host
	world *Real
	ended map[uint64]*Run // by attempt
}

type prover struct {
	*realHost
	program program.Program
}

// of returns the prover that makes and defends a run's trace.
func (p prover) of(r *Run) trace.Prover {
	confess := func(m cheat.Misdeed) { p.world.Confess(p.Name, m) }
	if r.Player.Kind == "" {
		return trace.Honest(p.program)
	}
	return r.Player.Plan().Prover(p.program, confess, cheat.Sleep)
}

func (p prover) Run(ctx context.Context, job trace.Job, file trace.File, progress func(uint64)) ([]byte, error) {
	if job.Task.Attempt == 0 { // an admission test
		return trace.Honest(p.program).Run(ctx, job, file, progress)
	}
	var r *Run
	due := make(chan struct{})
	p.world.Do(func() {
		if p.world.began.IsZero() {
			p.world.began = time.Now()
		}
		r = p.Take(job.Task, 0, 1, func() { p.ended[job.Task.Attempt] = r; close(due) })
	})
	select {
	case <-due:
		return p.of(r).Run(ctx, job, file, nil)
	case <-ctx.Done():
		p.world.Do(func() { r.Drop() })
		return nil, ctx.Err()
	}
}

func (p prover) Reply(ctx context.Context, job trace.Job, ask *pb.Ask, file trace.File) (*pb.Answer, [][]byte, error) {
	r := &Run{}
	p.world.Do(func() { r = cmp.Or(p.ended[job.Task.Attempt], r) })
	answer, states, err := p.of(r).Reply(ctx, job, ask, file)
	if err != nil {
		return nil, nil, err
	}
	if answer = r.Defend(ask, answer); answer == nil {
		return nil, nil, cheat.Sleep(ctx, Forever)
	}
	states = append(states, nil) // for the one that a filibuster adds
	return answer, states[:len(answer.States)], nil
}

// wrap puts the host between the worker and a new stream.
func (h *realHost) wrap(inner worker.Link) worker.Link {
	h.world.Do(func() {
		h.Connected()
		h.Send = func(r *pb.Report) { inner.Send(r) } // Receive tells of a broken stream too
	})
	return link{inner, h}
}

type link struct {
	worker.Link
	host *realHost
}

func (l link) Send(r *pb.Report) error {
	l.host.world.Do(func() { l.host.Report(r) })
	return nil
}

func (l link) Receive() (*pb.Orders, error) {
	orders, err := l.Link.Receive()
	if err != nil {
		return nil, err
	}
	return l.host.Hear(orders), nil
}
