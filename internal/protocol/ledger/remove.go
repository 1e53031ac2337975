package ledger

import (
	"cmp"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Removing a worker only frees its place under its owner's limit, and takes it off
// the lists. Its record stays: verdicts still name it, what it has committed still
// counts, and if it returns it has its standing again, a conviction too.

// Expires reports whether a worker is removed by itself once it has been gone for a
// while. The operator sees to those that are trusted. One that is convicted or
// quarantined keeps its place, or its owner could fill that with a new name.
func (w *Worker) Expires() bool { return !w.Removed && !w.Trusted && !detained(w) }

// Fits reports whether a worker, which is nil if it is new, has a place under its owner's limit.
func (l *Ledger) Fits(owner string, w *Worker) bool {
	o := l.owners[owner]
	return w != nil && !w.Removed || o.GetWorkers() < cmp.Or(o.GetMaxWorkers(), DefaultMaxWorkers)
}

func (t *tx) remove(c *ledgerpb.Remove) {
	for _, id := range c.Workers {
		if w := t.Worker(id); w != nil && !w.Removed && w.Owner != Referee {
			w.Removed = true
			w.owner.Workers--
			t.dirtyOwners.add(w.owner)
			t.dirtyWorkers.add(w)
		}
	}
}

func (t *tx) arrive(c *ledgerpb.Arrive) {
	if w := t.Worker(c.Worker); w != nil && t.Fits(w.Owner, w) {
		w.Version = c.Version
		t.readmit(w)
		t.dirtyWorkers.add(w)
	}
}

// readmit undoes a removal, if there was one.
func (t *tx) readmit(w *Worker) {
	if w.Removed {
		w.Removed = false
		w.owner.Workers++
		t.dirtyOwners.add(w.owner)
	}
}
