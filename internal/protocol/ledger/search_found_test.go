package ledger_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An echo is a job whose first root is wrong. A second machine, the culprit, takes the same wrong step in it.
type echo struct {
	*loss
	executable bool
	culprit    *ledger.Worker
	run        ledger.Held // the latest that was granted
	bystanders []*ledger.Worker
}

func newEcho(t *testing.T, owner string, executable bool) *echo {
	e := &echo{loss: &loss{yard: &yard{t: t, Table: NewTable(func(err error) { t.Fatal("broken: ", err) })}}, executable: executable}
	e.Keyed = true
	if e.first, e.culprit = e.seat("south", colluder), e.seat(owner, colluder); owner == "lab" {
		e.measure(e.culprit, pb.Action_ACTION_TRUST)
	}
	e.do(&ledgerpb.SetOwner{Name: "cloud", Party: new("cloud"), Interchangeable: new(true)})
	e.job = e.finish(e.another(), e.first)
	return e
}

func (e *echo) another() *ledgerpb.Job {
	spec := Spec(Lasting, uint16(e.jobs), 400)
	if e.executable {
		spec = AsExecutable(spec, 500, 400)
	}
	return e.open(&pb.BatchOptions{}, spec)
}

// in returns the same yard and culprit, for moves in another job.
func (e *echo) in(job *ledgerpb.Job) *echo {
	return &echo{loss: &loss{yard: e.yard, job: job}, culprit: e.culprit}
}

// machine returns a new one of an owner, or of an owner of its own.
func (e *echo) machine(owner string, p Player) *ledger.Worker {
	name := fmt.Sprint("m", len(e.Workers()))
	if owner == "" {
		owner = name
	}
	w := e.Worker(e.Seat(owner, name, p))
	if p == truthful {
		e.bystanders = append(e.bystanders, w)
	}
	return w
}

// pastTheLie returns how many sections it takes to have the wrong step.
func (e *echo) pastTheLie() int {
	layout, _ := trace.LayoutOf(e.job.Spec)
	return 1 + slices.IndexFunc(layout.Sections(), func(s trace.Span) bool { return s.Last >= uint64(colluder.Step) })
}

// Each move does nothing if what came before has made it impossible.

func (e *echo) grantTo(w *ledger.Worker, finishes uint64) {
	next, c := e.Horizon(), &ledgerpb.Grant{Batch: e.job.Batch, After: uint32(len(e.job.Attempts)), Worker: w.Id, Finishes: finishes}
	if e.do(c); e.Horizon() == next && finishes == 0 {
		e.Do(e.Grant(ledger.IDOf(e.job), w.Id))
	}
	e.run, _ = e.Attempt(next)
}

func (e *echo) running() bool { return e.run.GetState() == ledger.Granted }

func (e *echo) culpritStarts() { e.grantTo(e.culprit, 0) }

func (e *echo) leaves() {
	if e.running() {
		e.do(e.Leave(e.run, max(e.pastTheLie(), trace.Origin(e.run.Task()).Sections()+1)))
	}
}

func (e *echo) heirStarts() {
	if e.grantTo(e.machine("cloud", truthful), 0); e.run.GetInherits() != 0 {
		e.Bequeath(e.run, trace.Origin(e.run.Task()).Sections())
	}
}

func (e *echo) checkerIsLost() {
	e.grantTo(e.machine("", truthful), 0)
	e.do(e.Leave(e.run, earlySections))
}

func (e *echo) culpritStartsToFinish() {
	e.do(&ledgerpb.Open{Batch: e.job.Batch})
	e.answerAll(e.job)
	e.grantTo(e.culprit, e.run.Id)
}

func (e *echo) commits() {
	switch {
	case !e.running():
	case e.run.Finishes != 0: // a cheat counts its steps from 0
		e.Auditor.Confess(e.run.Id, e.Auditor.Deed(e.job.Attempts[0].Id))
		e.Auditor.Confess(e.run.Finishes, e.Auditor.Deed(e.run.Id))
		e.do(&ledgerpb.Commit{Attempt: e.run.Id, Root: e.job.Attempts[0].Root})
	default:
		e.Do(e.Run(e.run))
	}
}

// delivers has everyone answer. No sampled stretch happens to have the wrong step.
func (e *echo) delivers() {
	for _, a := range e.job.Attempts {
		if a.Purpose == game.Delivering {
			a.Question = referee.Delivery(e.job.Spec, game.Steps(e.job, a), false, 0)
		}
	}
	e.answerAll(e.job)
}

// recalled has a job accepted with the help of a checker, which is then convicted.
func (e *echo) recalled(job *ledgerpb.Job, p Player) *ledgerpb.Job {
	checker, other := e.machine("", p), e.in(job)
	other.grantTo(checker, 0)
	other.play(theEnd)
	e.losesTo(e.another(), checker, Lie)
	return e.Job(ledger.IDOf(job))
}

func (e *echo) isRecalled() { e.job = e.recalled(e.job, colluder) }

// losesTo has a worker make a wrong run of a job, and a sound machine a right one.
func (e *echo) losesTo(job *ledgerpb.Job, w *ledger.Worker, kind string) {
	e.Cast(e.Horizon(), Player{Kind: kind, Step: 150})
	e.Do(e.Run(e.give(job, w)))
	e.finish(e.finish(job), e.machine("", truthful))
	if game.Recalled(job) {
		e.finish(job, e.machine(game.Referee, truthful))
	}
}

// The parts that the culprit can have in the job. It has been given its run after the moves of before.
var parts = []struct {
	name, owner   string
	before, after []func(*echo)
}{
	{"a checker", "cloud", moves((*echo).culpritStarts), nil},
	{"a leaver", "cloud", moves((*echo).culpritStarts), moves((*echo).leaves, (*echo).heirStarts)},
	{"the first of two leavers", "cloud", moves((*echo).culpritStarts), moves((*echo).leaves, (*echo).heirStarts, (*echo).leaves, (*echo).heirStarts)},
	{"a rechecker", "cloud", moves((*echo).isRecalled, (*echo).culpritStarts), nil},
	{"a leaver in a recall", "cloud", moves((*echo).isRecalled, (*echo).culpritStarts), moves((*echo).leaves, (*echo).heirStarts)},
	{"a trusted worker", "lab", moves((*echo).checkerIsLost, (*echo).culpritStarts), nil},
	{"a trusted finisher", "lab", moves((*echo).checkerIsLost, (*echo).culpritStartsToFinish), nil},
	{"a node's worker", game.Referee, moves((*echo).checkerIsLost, (*echo).culpritStarts), nil},
	{"a node's finisher", game.Referee, moves((*echo).checkerIsLost, (*echo).culpritStartsToFinish), nil},
}

var theEnd = moves((*echo).commits, (*echo).delivers)

func moves(all ...func(*echo)) []func(*echo) { return all }

// The ways in which the culprit can be found out. Each reports whether it counts: a step function may have framed a node's worker.
var undoings = map[string]func(*echo) bool{
	"convicted": func(e *echo) bool {
		e.losesTo(e.finish(e.another(), e.machine("", truthful)), e.culprit, Lie) // as a checker, which puts no party in doubt
		return true
	},
	"refuted": func(e *echo) bool {
		e.losesTo(e.finish(e.another(), e.machine("", truthful)), e.culprit, Mute)
		return e.executable || e.culprit.Owner != game.Referee
	},
	"refuted in a job that ends": func(e *echo) bool {
		job := e.finish(e.another(), e.machine("", truthful))
		if e.losesTo(job, e.culprit, Mute); job.Result == nil {
			e.finish(job, e.machine(game.Referee, truthful))
		}
		return e.executable || e.culprit.Owner != game.Referee
	},
	"refuted in a recall": func(e *echo) bool {
		e.losesTo(e.recalled(e.finish(e.another(), e.machine("", truthful)), truthful), e.culprit, Mute)
		return e.executable || e.culprit.Owner != game.Referee
	},
	"refuted as a finisher": func(e *echo) bool {
		other := e.in(e.finish(e.another(), e.machine("", colluder)))
		other.checkerIsLost()
		other.culpritStartsToFinish()
		other.play(theEnd)
		e.again(e.audit(other.job.Batch), e.machine(game.Referee, truthful))
		return true
	},
	"quarantined": func(e *echo) bool {
		e.measure(e.culprit, pb.Action_ACTION_QUARANTINE)
		return true
	},
}

// The table's auditor holds each entry to the rule in ledgertest/found.go. A quarantine recalls nothing, so it is for the report to doubt.
func TestSearchEveryMomentAtWhichAMachineIsFoundOut(t *testing.T) {
	if *searchScope != "quick" {
		t.Skip("it is not in this scope")
	}
	for _, part := range parts {
		rest := slices.Concat(part.after, theEnd)
		for how, undo := range undoings {
			if part.owner == "cloud" && how == "refuted as a finisher" {
				continue
			}
			t.Run(part.name+" is "+how, func(t *testing.T) {
				t.Parallel()
				for i := range 4 * (len(rest) + 1) {
					executable, reinstated, moment := i&1 != 0, i&2 != 0, i/4
					t.Logf("after %d moves, executable: %v, reinstated: %v", moment, executable, reinstated)
					e := newEcho(t, part.owner, executable)
					if e.play(part.before, rest[:moment]); !undo(e) {
						continue
					}
					if reinstated {
						e.measure(e.culprit, pb.Action_ACTION_REINSTATE)
					}
					e.play(rest[moment:])
					e.wantNoYes()
				}
			})
		}
	}
}

func (e *echo) play(moves ...[]func(*echo)) {
	for _, move := range slices.Concat(moves...) {
		move(e)
	}
}

func (e *echo) wantNoYes() {
	e.t.Helper()
	job, b := e.yard.job(1), ledger.ReadBatchByID(e.Store, 1)
	wrong := game.Agreed(job) && bytes.Equal(job.Result.Root, job.Attempts[0].Root)
	if r := report.Gather(e.Store, b); wrong && !game.Doubted(job) && !job.Alarm && r.Doubtful == 0 {
		e.t.Fatalf("broken: the report has no doubt of %s", Describe(job))
	}
}

func TestOnlyTheMachinesThatTookTheWrongStepOfAResultAreNamed(t *testing.T) {
	for _, part := range parts {
		t.Run(part.name, func(t *testing.T) {
			e := newEcho(t, part.owner, false)
			e.play(part.before, part.after, theEnd)
			if !game.Agreed(e.job) || game.Doubted(e.job) {
				t.Fatal("the wrong output has not passed:", Describe(e.job))
			}
			e.measure(e.culprit, pb.Action_ACTION_QUARANTINE)
			if length := len(slices.Collect(ledger.ReadVouched(e.Store, e.culprit.Worker))); length != 1 {
				t.Errorf("an audit of the culprit would find %d results", length)
			}
			job, r := e.again(e.audit(1), e.machine(game.Referee, truthful)), report.Gather(e.Store, ledger.ReadBatchByID(e.Store, 1))
			if !job.Alarm {
				t.Fatal(Describe(job))
			}
			for _, w := range append(e.bystanders, e.culprit) {
				refuted := slices.ContainsFunc(r.Workers, func(r *pb.WorkerReport) bool { return r.Owner == w.Owner && r.Name == w.Name && r.Refuted == 1 })
				if named := slices.Contains(r.Alarms[0].Workers, w.Owner+"/"+w.Name); named != (w == e.culprit) || refuted != named {
					t.Errorf("%s/%s is named by the alarm: %v, and by the report: %v", w.Owner, w.Name, named, refuted)
				}
				if w != e.culprit && w.SharesDrift {
					t.Errorf("%s is marked", w.Name)
				}
			}
		})
	}
}
