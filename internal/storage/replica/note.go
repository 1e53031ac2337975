package replica

import (
	"encoding/json"
	"fmt"
	"sync"

	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// The gate compares disks only with each other, so by itself it would pass a cluster whose disks are
// all old or empty. So a node notes how far the log has come in a file that is not on its disk, before it
// shows that to anybody. At the gate, the note counts as a commit that some log must reach.

// A Notebook holds one short text, somewhere else than on the node's disk.
type Notebook interface {
	Read() ([]byte, error)
	Write([]byte) error
}

// A note is what a machine has confirmed.
type note struct {
	History   string
	Committed store.Position
	Nodes     int
	// Chosen is another history that the operator has put on the disk since, and in which nothing has been
	// changed yet. Until then either may run, so a restore can be rehearsed and taken back.
	Chosen string `json:",omitempty"`
}

type noting struct {
	writing sync.Mutex
	mu      sync.Mutex // a report must not wait for an fsync
	note    note
}

func (r *Replica) noted() note {
	r.noting.mu.Lock()
	defer r.noting.mu.Unlock()
	return r.noting.note
}

func (r *Replica) loadNote() error {
	if r.cfg.Notebook == nil {
		return nil
	}
	text, err := r.cfg.Notebook.Read()
	if err == nil && text != nil && json.Unmarshal(text, &r.noting.note) != nil {
		r.noting.note = note{}
		r.cfg.Log.Warn("the note of what this node has confirmed is damaged, so it cannot show whether the disk is old")
	}
	return err
}

// changeNote writes what change makes of the note, if that is different.
func (r *Replica) changeNote(change func(*note)) error {
	if r.cfg.Notebook == nil {
		return nil
	}
	r.noting.writing.Lock()
	defer r.noting.writing.Unlock()
	before := r.noted()
	after := before
	if change(&after); after == before {
		return nil
	}
	text, _ := json.Marshal(after) // it has only plain fields
	if err := r.cfg.Notebook.Write(text); err != nil {
		return fmt.Errorf("cannot note what this node has confirmed: %w", err)
	}
	r.noting.mu.Lock()
	defer r.noting.mu.Unlock()
	r.noting.note = after
	return nil
}

// Note returns once the notebook covers all that this node had applied before the call. Callers share
// an fsync. The note of another history is replaced only if changed says that this one now holds something new.
func (r *Replica) Note(changed bool) error {
	applied, history := r.disk.State.Applied(), r.History()
	covers := func(n note) bool {
		return history == "" || n.History == history && n.Committed.Reaches(applied) || n.Chosen == history && !changed
	}
	if covers(r.noted()) {
		return nil
	}
	return r.changeNote(func(n *note) {
		if !covers(*n) {
			*n = note{History: history, Committed: r.disk.State.Applied(), Nodes: len(r.cfg.Peers)}
		}
	})
}

// noteRuling notes what the operator has chosen, or given up, before the disk shows it.
func (r *Replica) noteRuling(verdict ruling, history string) error {
	return r.changeNote(func(n *note) {
		switch {
		case n.History == "":
		case n.History != history:
			n.Chosen = history
		case verdict.givesUp && !verdict.floor.Last.Reaches(n.Committed):
			n.Committed = verdict.floor.Last
		}
	})
}

// weighNotes compares the reports' notes with the history that their disks hold, which is "" if all are empty.
// It returns the latest entry that they show to be committed in that history, and whether
// they show that the cluster's data is in another.
func weighNotes(history string, reports map[int]report) (committed store.Position, elsewhere bool) {
	for _, report := range reports {
		switch n := report.Noted; {
		case history == "":
			elsewhere = elsewhere || report.Founded || n.History != ""
		case n.History == history:
			committed = committed.Max(n.Committed)
		// A node notes its choice before it gives an empty disk a history. So this disk is from before the note.
		case n.History != "" && n.Chosen != history && report.History == history && !report.Restored:
			elsewhere = true
		}
	}
	return committed, elsewhere
}
