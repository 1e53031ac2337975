package workerside

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/resources"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Each run, admission test, piece and answer has a lease on memory, and its program cannot touch more. The leases never add up to
// more than the worker's limit. Work that needs a larger one waits, and runs are set aside until there is room (aside.go).

// Allow ends the wait that [Planner.Needs] has begun.
type Allow struct {
	ID    ID
	Bytes uint64
}

func (Allow) action() {}

type lease struct {
	spec *pb.Spec // nil for work that runs no program
	// The work waits while it wants more than it holds. An answer begins with none: see [resources.Answering].
	heldBytes, wantedBytes uint64
	waitsSince             time.Time
}

func (w *work) waits() bool { return w.wantedBytes > w.heldBytes && !w.stopped }

// leaseTo gives the work that has just begun its first lease.
func (a *Planner) leaseTo(spec *pb.Spec, bytes uint64) {
	a.busy[len(a.busy)-1].lease = lease{spec: spec, heldBytes: bytes, wantedBytes: bytes}
}

// Lease returns the memory that some work may hold. Before it takes more, the driver calls [Planner.Needs].
func (a *Planner) Lease(id ID) uint64 {
	if w := a.work(id); a.cfg.MemoryBytes > 0 && w != nil && w.kind != lent { // a piece has all of its limit, and cannot wait
		return w.heldBytes
	}
	return math.MaxUint64
}

// Needs says that some work waits until it may hold so many bytes. The wait ends with [Allow], [SetAside] or [Stop].
func (a *Planner) Needs(now time.Time, id ID, bytes uint64) {
	w := a.work(id)
	if w == nil {
		return
	}
	ample := max(bytes, min(resources.WithSlack(bytes), resources.MostRunBytes(w.spec)))
	w.wantedBytes, w.waitsSince = max(resources.Holding(w.spec, ample).RunBytes, w.heldBytes+1), now
	if t := a.doing(id); t != nil {
		t.memoryBytes, a.link.changed = w.wantedBytes, true
	}
}

// memory returns what some of the work would take if none of it had to wait.
func (a *Planner) memory(counts func(*work) bool) (used resources.Usage) {
	var answers uint64
	for i := range a.busy {
		switch w := &a.busy[i]; {
		case w.spec == nil || !counts(w):
		case w.kind == replying:
			answers += w.wantedBytes
		default:
			used = used.Plus(resources.Holding(w.spec, w.wantedBytes))
		}
	}
	return used.Plus(resources.Answering(answers)).Plus(resources.Usage{AnswerBytes: a.keptForAnswers})
}

func allWork(*work) bool { return true }

// toAnswer returns the memory for the answers that are still to be made. A run that took it would only be set aside.
func (a *Planner) toAnswer() (need resources.Usage) {
	for _, q := range a.questions {
		if q.answer == nil && a.traceFor(q.ask) != None && !a.hasAtHand(q) {
			need = need.Plus(resources.ToAnswer(q.task.Spec, q.ask.Question))
		}
	}
	return need
}

// hasMemory reports whether a run can start beside the work in hand. If not,
// it keeps later ones from starting, or small ones could hold it off for ever.
func (a *Planner) hasMemory(need resources.Usage) bool {
	if a.cfg.MemoryBytes > 0 && !a.crowded {
		used := a.memory(allWork).Plus(a.toAnswer())
		a.crowded = used.RunBytes+used.SpareBytes > 0 && used.Plus(need).MemoryBytes() > a.cfg.MemoryBytes
	}
	return !a.crowded
}

// IsCrowded reports whether any work waits for memory. Until then, no run [Planner.GivesWay].
func (a *Planner) IsCrowded() bool { return a.crowded }

// planMemory lets work have what it waits for, or makes room for that. Answers go first, since the referee will not wait.
func (a *Planner) planMemory(now time.Time) {
	if a.crowded = false; a.cfg.MemoryBytes == 0 {
		return
	}
	a.keptForAnswers = 0
	for _, t := range a.attempts {
		if t.run != None || t.onDisk() {
			a.keptForAnswers = max(a.keptForAnswers, resources.AnswerBytes(t.task.Spec))
		}
	}
	for _, kind := range []workKind{replying, running} {
		for i := range a.busy {
			if w := &a.busy[i]; w.kind == kind && w.waits() && a.mayGrow(w) {
				w.heldBytes = w.wantedBytes
				a.do(Allow{w.id, w.heldBytes})
			}
		}
	}
	if a.crowded = a.anyWork((*work).waits); a.crowded {
		a.forceRoom(now)
	}
}

// mayGrow reports whether some work can have the memory that it waits for.
//
// A run can be saved only at the end of a step, and may need all of its limit to get there. If all runs grew a little at once,
// none might get there, and one would lose its work. So a run grows only if there is still an order in which each in
// turn could go to its limit and then leave, as in Dijkstra's banker's algorithm.
func (a *Planner) mayGrow(grower *work) bool {
	type claim struct{ held, lacks uint64 }
	var claims []claim
	all, ofRuns, hasRivals := a.keptForAnswers, a.keptForAnswers, false
	for i := range a.busy {
		w := &a.busy[i]
		held := w.heldBytes
		if w == grower {
			held = w.wantedBytes
		} else if held > 0 && (w.kind != replying || grower.kind != replying) {
			hasRivals = true
		}
		if all += held; w.kind == running && !w.stopped {
			claims, ofRuns = append(claims, claim{held, resources.Holding(w.spec, held).SpareBytes}), ofRuns+held
		}
	}
	// The job's limit fits this worker. Without rivals, only the tables of its child can have taken it further, and no wait would help.
	if !hasRivals || all > a.cfg.MemoryBytes || grower.kind == replying {
		return !hasRivals || all <= a.cfg.MemoryBytes
	}
	slices.SortFunc(claims, func(p, q claim) int { return cmp.Compare(p.lacks, q.lacks) })
	free := a.cfg.MemoryBytes - ofRuns
	for _, c := range claims {
		if c.lacks > free {
			return false
		}
		free += c.held
	}
	return true
}
