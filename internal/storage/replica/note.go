package replica

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// The gate compares disks only with each other, so by itself it would pass a cluster whose disks are
// all old or empty. So a node notes how far the log has come in a file that is not on its disk, before it
// shows that to anybody. At the gate, the note counts as a commit that some log must reach.

// A Notebook keeps a short text, somewhere else than on the node's disk.
type Notebook interface {
	// Read returns, in any order, the texts of this node that are left, and those that other nodes may have written.
	Read() (own, others [][]byte, _ error)
	Write([]byte) error
}

type noting struct {
	writing sync.Mutex
	mu      sync.Mutex // a report must not wait for an fsync
	book    book       // its slices are never changed

	own, others [][]byte // what the notebook had at the start
	memory      Memory   // by its own texts
	beganUnused bool
	recalled    atomic.Pointer[[][]byte] // what the machines had kept, as an override found it
}

func (r *Replica) noted() book {
	r.noting.mu.Lock()
	defer r.noting.mu.Unlock()
	return r.noting.book
}

// BeganUnused reports whether this start was on an empty disk, or on one that had just been restored.
func (r *Replica) BeganUnused() bool { return r.noting.beganUnused }

// FewMayBeImages reports whether a majority of the machines are known to be no old images. Either they are sealed, or they
// began unused, which passes the gate only by the operator's order. The two do not add up: an empty machine knows
// nothing of what a sealed one has missed.
func (r *Replica) FewMayBeImages(ctx context.Context) bool {
	most := func(own bool, is func(report) bool) bool {
		needed := r.majority()
		if own {
			needed--
		}
		return r.someReport(ctx, needed, is)
	}
	return r.noting.beganUnused && most(true, func(peer report) bool { return peer.BeganUnused }) ||
		most(r.cfg.Sealed, func(peer report) bool { return peer.Sealed })
}

func (r *Replica) loadNote() error {
	r.noting.beganUnused = r.disk.Log.Last().Index <= r.disk.Log.Identity().Origin
	if r.cfg.Notebook == nil {
		return nil
	}
	own, others, err := r.cfg.Notebook.Read()
	ran, _ := readBooks(own, nil, "")
	r.noting.memory = ran.memory()
	r.noting.own, r.noting.others = own, others
	var damaged bool
	if r.noting.book, damaged = readBooks(own, others, r.History()); damaged {
		r.cfg.Log.Warn("a note of what this node has confirmed is damaged, so it may not show that the disk is old")
	}
	return err
}

// readBooks joins the texts for a disk of some history. What the others say of this
// one is true, whoever wrote it. If the disk is empty, they show that the cluster has run.
func readBooks(own, others [][]byte, history string) (_ book, damaged bool) {
	var books []book
	for i, text := range slices.Concat(own, others) {
		b, err := parseBook(text)
		if damaged = damaged || err != nil; i >= len(own) {
			b = book{notes: slices.DeleteFunc(b.notes, func(n note) bool { return history != "" && n.History != history })}
			for i := range b.notes {
				b.notes[i].Chosen = ""
			}
		}
		books = append(books, b)
	}
	return join(books), damaged
}

// changeNote writes what change makes of the book, if that is different. It gives change an id for a waiver.
func (r *Replica) changeNote(change func(b book, id string) book) error {
	if r.cfg.Notebook == nil {
		return nil
	}
	r.noting.writing.Lock()
	defer r.noting.writing.Unlock()
	before := r.noted()
	after := change(before, rand.Text()[:12])
	text := after.text()
	if bytes.Equal(text, before.text()) {
		return nil
	}
	if err := r.cfg.Notebook.Write(text); err != nil {
		return fmt.Errorf("cannot note what this node has confirmed: %w", err)
	}
	r.noting.mu.Lock()
	defer r.noting.mu.Unlock()
	r.noting.book = after
	return nil
}

// Note returns once the notebook covers all that this node had applied before the call. Callers share
// an fsync. The note of another history is waived only if changed says that this one now holds something new.
func (r *Replica) Note(changed bool) error {
	n := r.applied()
	if n.History == "" || r.noted().covers(n, changed) {
		return nil
	}
	return r.changeNote(func(b book, id string) book {
		if b.covers(n, changed) {
			return b
		}
		n.Committed = r.disk.State.Applied()
		return b.with(id, n)
	})
}

// NoteText returns a note of all that this node has applied, as a [Notebook] may return among the others.
func (r *Replica) NoteText() []byte { return book{notes: []note{r.applied()}}.text() }

func (r *Replica) applied() note {
	return note{History: r.History(), Committed: r.disk.State.Applied(), Nodes: len(r.cfg.Peers)}
}

// noteRuling notes what the operator has chosen, or given up, before the disk shows it.
func (r *Replica) noteRuling(verdict ruling, history string) error {
	return r.changeNote(func(b book, id string) book {
		if r.History() == "" { // what the others say of other histories has done its work, and must not become this node's word
			b, _ = readBooks(r.noting.own, r.noting.others, history)
		}
		return b.ruled(id, verdict, history, len(r.cfg.Override) >= r.majority())
	})
}

// weighNotes compares the reports' notes with the history that their disks hold, which is "" if all are empty.
// It returns the latest entry that they show to be committed in that history, and whether
// they show that the cluster's data is in another.
func weighNotes(history string, reports map[int]report) (committed store.Position, elsewhere bool) {
	for _, report := range reports {
		for _, n := range report.notes() {
			switch {
			case history == "":
				elsewhere = elsewhere || report.Founded || n.History != ""
			case n.History == history:
				committed = committed.Max(n.Committed)
			// A node notes its choice before it gives an empty disk a history. So this disk is from before the note.
			case n.History != "" && !n.allows(history) && report.History == history && !report.Restored:
				elsewhere = true
			}
		}
	}
	return committed, elsewhere
}

// notes has at least one, which may be the zero note.
func (r report) notes() []note { return append([]note{r.Noted}, r.AlsoNoted...) }

func (r *report) setNotes(b book, nodes int) {
	r.WaivedTerm = b.waivedTerm(r.History, nodes)
	if len(b.notes) > 0 {
		r.Noted, r.AlsoNoted = b.notes[0], b.notes[1:]
	}
}
