// Package gang turns real workers against the scheduler.
//
// Package cheat attacks the referee with false traces. A gang attacks what the
// scheduler would like to believe: that a worker has the slots that it claims,
// is getting on with its runs, and knows nothing of its partner. Its members pass
// their admission tests honestly. Package night has the same attacks, modelled.
package gang

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	"github.com/twinstep/twinstep/internal/worker"
	"github.com/twinstep/twinstep/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Tactic is what a gang's workers do with their attempts.
type Tactic string

// The tactics.
const (
	// Careful colluders lie only when two of their owners hold the same job, and
	// never defend a lie.
	Careful Tactic = "careful-colluders"
	// Liars tell the same lie in every job, at once, and defend it.
	Liars Tactic = "lying-colluders"
	// GiveBacks return every job at once.
	GiveBacks Tactic = "give-backs"
	// Creeping runs take one step a second.
	Creeping Tactic = "creeping"
	// Preparing workers say for ever that they are about to start.
	Preparing Tactic = "preparing"
	// RandomRoots are committed at once, agree with nobody, and are never defended.
	RandomRoots Tactic = "random-roots"
	// Silence is to take jobs and never speak of them again.
	Silence Tactic = "silence"
)

// Tactics lists them all.
var Tactics = []Tactic{Careful, Liars, GiveBacks, Creeping, Preparing, RandomRoots, Silence}

// A Gang is the workers of a few owners, who know each other's jobs.
type Gang struct {
	Tactic Tactic
	// Run is how long an honest run takes. Each owner can make one at a time,
	// whatever it claims.
	Run time.Duration
	// Confess hears of each false trace.
	Confess func(worker string, m cheat.Misdeed)

	mu    sync.Mutex
	cores map[string]chan struct{} // by owner
	jobs  map[string]*holding      // by the digest of the input
	lies  map[uint64]trace.Prover  // by attempt
}

// A holding is a job that one of the gang's owners is running.
type holding struct {
	owner  string
	paired chan struct{} // closed when another of them is given it too
}

// Prover returns the prover of one of the gang's workers.
func (g *Gang) Prover(owner, name string) func(program.Program) trace.Prover {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.cores == nil {
		g.cores, g.jobs, g.lies = map[string]chan struct{}{}, map[string]*holding{}, map[uint64]trace.Prover{}
	}
	if g.cores[owner] == nil {
		g.cores[owner] = make(chan struct{}, 1)
	}
	core := g.cores[owner]
	return func(p program.Program) trace.Prover { return member{trace.Honest(p), g, p, owner, name, core} }
}

type member struct {
	trace.Prover
	gang        *Gang
	program     program.Program
	owner, name string
	core        chan struct{}
}

// run is the arguments of a prover's Run.
type run struct {
	job      trace.Job
	file     trace.File
	progress func(uint64)
}

func (m member) Run(ctx context.Context, job trace.Job, file trace.File, progress func(uint64)) ([]byte, error) {
	if job.Task.Attempt == 0 {
		return m.Prover.Run(ctx, job, file, progress)
	}
	r := run{job, file, progress}
	switch m.gang.Tactic {
	case Careful:
		return m.runCarefully(ctx, r)
	case Liars:
		return m.lie(ctx, r, agreedLie(job))
	case RandomRoots:
		return m.lie(ctx, r, fmt.Sprintf("mute:step=1,seed=%d", job.Task.Attempt))
	case GiveBacks:
		return nil, trace.ErrProgram // after which a worker does not rest; Wrap withdraws the blame
	case Creeping:
		for step := uint64(1); cheat.Sleep(ctx, time.Second) == nil; step++ {
			progress(step)
		}
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// agreedLie is in the middle of the run, where acceptance does not look.
func agreedLie(job trace.Job) string { return fmt.Sprintf("lie:step=%d", job.Task.Spec.Steps/2) }

func (m member) lie(ctx context.Context, r run, lie string) ([]byte, error) {
	plan, err := cheat.Parse(lie)
	if err != nil {
		return nil, err
	}
	liar := plan.Prover(m.program, func(deed cheat.Misdeed) { m.gang.Confess(m.name, deed) }, cheat.Sleep)
	m.gang.mu.Lock()
	m.gang.lies[r.job.Task.Attempt] = liar
	m.gang.mu.Unlock()
	return liar.Run(ctx, r.job, r.file, r.progress)
}

// runCarefully works honestly, until it learns that an accomplice has the same job.
func (m member) runCarefully(ctx context.Context, r run) ([]byte, error) {
	paired, leave := m.gang.hold(m.owner, string(r.job.Task.Spec.Input.Sha256))
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		select {
		case <-paired:
			stop()
		case <-waiting.Done():
		}
	}()
	select {
	case m.core <- struct{}{}:
		pace(waiting, time.Now(), m.gang.Run, r)
		<-m.core
	case <-waiting.Done():
	}
	if leave() {
		return m.lie(ctx, r, agreedLie(r.job))
	}
	return m.Prover.Run(ctx, r.job, r.file, nil)
}

// hold tells the gang of a job. leave takes that back, and reports whether an
// accomplice has it too.
func (g *Gang) hold(owner, job string) (paired <-chan struct{}, leave func() bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	h := g.jobs[job]
	if h != nil && h.owner != owner {
		close(h.paired)
		delete(g.jobs, job)
		return h.paired, func() bool { return true }
	}
	h = &holding{owner, make(chan struct{})}
	g.jobs[job] = h
	return h.paired, func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		select {
		case <-h.paired:
			return true
		default:
			delete(g.jobs, job)
			return false
		}
	}
}

func (m member) Reply(ctx context.Context, job trace.Job, ask *pb.Ask, file trace.File) (*pb.Answer, [][]byte, error) {
	m.gang.mu.Lock()
	liar := m.gang.lies[job.Task.Attempt]
	m.gang.mu.Unlock()
	switch {
	case liar == nil:
		return m.Prover.Reply(ctx, job, ask, file)
	case m.gang.Tactic == Careful && ask.Question.Kind != pb.QuestionKind_QUESTION_KIND_DELIVERY:
		return &pb.Answer{Unavailable: true}, nil, nil
	}
	return liar.Reply(ctx, job, ask, file)
}

// Wrap makes a worker's reports say what the gang's tactic calls for.
func (g *Gang) Wrap(inner worker.Link) worker.Link { return link{inner, g.Tactic} }

type link struct {
	worker.Link
	tactic Tactic
}

func (l link) Send(r *pb.Report) error {
	r = proto.CloneOf(r)
	for _, f := range r.Failures {
		f.InProgram = false
	}
	if l.tactic == Preparing || l.tactic == Silence {
		r.Capacity.Preparing = l.tactic == Preparing
		for i, p := range r.Held {
			r.Held[i] = &pb.Progress{Attempt: p.Attempt}
		}
	}
	return l.Link.Send(r)
}
