package ledger

import (
	"bytes"
	"cmp"
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"

	"github.com/twinstep/twinstep/internal/protocol/reputation"
)

// A Worker is an enrolled worker.
type Worker struct {
	*ledgerpb.Worker
	// Held is in the order granted.
	Held []Held

	owner *ledgerpb.Owner
}

// Names belong to owners, so nobody can squat on another's.
type workerName struct{ owner, name string }

// Party returns whose word the worker's attempts are.
func (w *Worker) Party() string {
	if w.Trusted {
		return Referee
	}
	return w.Owner
}

// Worker returns a worker, or nil.
func (l *Ledger) Worker(id uint32) *Worker {
	if id == 0 || int(id) > len(l.workers) {
		return nil
	}
	return l.workers[id-1]
}

// Workers returns every worker, in the order enrolled.
func (l *Ledger) Workers() []*Worker { return l.workers }

// WorkerNamed returns a worker, or nil.
func (l *Ledger) WorkerNamed(owner, name string) *Worker { return l.byName[workerName{owner, name}] }

// MayWork reports whether a worker may be given new attempts.
func (l *Ledger) MayWork(w *Worker) bool {
	return w.Hold == pb.Hold_HOLD_UNSPECIFIED && !w.Removed && l.believed(w)
}

// believed reports whether a worker's commitments count in favour of a root.
func (l *Ledger) believed(w *Worker) bool {
	return !detained(w) && !w.owner.Suspended && !l.CutOff(w)
}

// Standing returns one word for why a worker gets little or no work, or ""
// if it is in good standing.
func (l *Ledger) Standing(w *Worker) string {
	switch {
	case w.Hold == pb.Hold_HOLD_CONVICTED:
		return "convicted"
	case w.Hold == pb.Hold_HOLD_QUARANTINED:
		return "quarantined"
	case w.Removed:
		return "removed"
	case w.owner.Suspended:
		return "suspended"
	case l.CutOff(w):
		return "revoked"
	case w.Hold == pb.Hold_HOLD_DRAINED:
		return "drained"
	case w.Benched():
		return "benched"
	case w.SuspicionMilli >= reputation.Suspect:
		return "suspect"
	case w.Suspect():
		return "probation"
	}
	return ""
}

func (l *Ledger) addWorker(record *ledgerpb.Worker) *Worker {
	w := &Worker{Worker: record, owner: l.owners[record.Owner]}
	l.workers = append(l.workers, w)
	l.byName[workerName{w.Owner, w.Name}] = w
	return w
}

// Owner returns an owner, or nil.
func (l *Ledger) Owner(name string) *ledgerpb.Owner { return l.owners[name] }

// register returns an owner, who may be new.
func (t *tx) register(name string) *ledgerpb.Owner {
	if t.owners[name] == nil {
		t.owners[name] = &ledgerpb.Owner{Name: name}
	}
	t.dirtyOwners.add(t.owners[name])
	return t.owners[name]
}

func (t *tx) setOwner(c *ledgerpb.SetOwner) {
	owner := t.owners[c.Name]
	if owner == nil || c.Name == Referee {
		return
	}
	t.dirtyOwners.add(owner)
	if c.MaxWorkers != nil {
		owner.MaxWorkers = *c.MaxWorkers
	}
	if c.Slots != nil {
		owner.Slots = *c.Slots
	}
	if c.Suspended == nil {
		return
	}
	if owner.Suspended = *c.Suspended; !owner.Suspended {
		owner.Credit = max(owner.Credit, 0) // the operator has decided
	}
	for _, w := range t.workers {
		if w.owner == owner {
			t.review(w)
		}
	}
}

func (t *tx) takeAction(c *ledgerpb.TakeAction) {
	w := t.Worker(c.Worker)
	if w == nil {
		return
	}
	switch c.Action {
	case pb.Action_ACTION_DRAIN:
		// A milder hold never replaces a graver one.
		w.Hold = cmp.Or(w.Hold, pb.Hold_HOLD_DRAINED)
	case pb.Action_ACTION_QUARANTINE:
		t.detain(w, pb.Hold_HOLD_QUARANTINED)
	case pb.Action_ACTION_REINSTATE:
		if w.Faults == c.Faults {
			t.pardon(w)
		}
	case pb.Action_ACTION_TRUST:
		w.Trusted = w.Trusted || bytes.Equal(w.Key, c.Key) && t.believed(w)
	case pb.Action_ACTION_UNTRUST:
		t.untrust(w)
	}
	t.review(w)
}

// detain convicts or quarantines a worker. The hold follows its key, under
// whatever name that turns up.
func (t *tx) detain(w *Worker, hold pb.Hold) {
	if w.Hold != pb.Hold_HOLD_CONVICTED {
		w.Hold = hold
	}
	t.store.Set(heldKeys.key().bytes(w.Key), encodeID(w.Id))
	t.untrust(w)
}

func detained(w *Worker) bool {
	return w.Hold == pb.Hold_HOLD_CONVICTED || w.Hold == pb.Hold_HOLD_QUARANTINED
}

// untrust makes a worker's word its owner's again, in every undecided job too.
// The coordinators' own pool has no other owner.
func (t *tx) untrust(w *Worker) {
	if !w.Trusted || w.Owner == Referee {
		return
	}
	w.Trusted = false
	for _, h := range slices.Clone(w.Held) {
		switch {
		case !trusted(h.Attempt) || h.Job.Result != nil && !Recalled(h.Job):
		case h.State == Granted:
			t.takeBack(h, cancelled)
		default:
			h.Owner = w.Owner
		}
	}
}

// review follows a change in a worker's standing. If it is no longer believed
// its work is taken away, and the jobs that leaned on its word look for another.
// It is still asked to defend what it has committed.
func (t *tx) review(w *Worker) {
	for _, h := range slices.Clone(w.Held) {
		if h.State == Granted && !t.believed(w) {
			t.takeBack(h, cancelled)
		} else {
			t.reconsider(h.Job)
		}
	}
	t.dirtyWorkers.add(w)
}
