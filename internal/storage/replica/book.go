package replica

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// A node may find several files of notes, since its folders come and go. Nothing says which is the
// newest, and no clock is asked. One rule holds instead:
//
//	Every note that a node can see counts, until a waiver that was made after it names it.
//
// So the order of the files does not matter, and one more file hides only what the operator has
// given up. Where the files cannot show that a waiver came later, the note counts, and the node waits.

// A note is what a machine has confirmed in one history.
type note struct {
	History   string
	Committed store.Position
	Nodes     int
	// Chosen has, with spaces between them, the other histories that the operator has put on the disk since, and
	// in which nothing has been changed yet. Until then any may run, so a restore can be taken back.
	Chosen string `json:",omitempty"`
}

func (n note) allows(history string) bool { return slices.Contains(strings.Fields(n.Chosen), history) }

// A waiver ends the notes of a history up to a position. Only --lost, or a change of history, makes one.
type waiver struct {
	ID      string // random
	History string
	UpTo    store.Position
	Nodes   int
}

// A book is one file. Its notes were written in the knowledge of all its waivers, so they hold in spite of those.
type book struct {
	notes   []note // at most one for each history
	waivers []waiver
}

// ends reports whether b was written after a book with these waivers, and has waived its note since.
func (b book) ends(n note, known []waiver) bool {
	if slices.ContainsFunc(known, func(w waiver) bool { return !slices.Contains(b.waivers, w) }) {
		return false
	}
	return slices.ContainsFunc(b.waivers, func(w waiver) bool {
		return w.History == n.History && w.UpTo.Reaches(n.Committed) && !slices.Contains(known, w)
	})
}

// join returns every waiver, and of each history the furthest note that no book ends.
func join(books []book) (all book) {
	for _, b := range books {
		for _, w := range b.waivers {
			if !slices.Contains(all.waivers, w) {
				all.waivers = append(all.waivers, w)
			}
		}
		for _, n := range b.notes {
			if !slices.ContainsFunc(books, func(later book) bool { return later.ends(n, b.waivers) }) {
				all.add(n)
			}
		}
	}
	return all
}

// add keeps the further of two notes of one history. A choice holds only if it was made after both.
func (b *book) add(n note) {
	i, found := slices.BinarySearchFunc(b.notes, n, func(x, y note) int { return cmp.Compare(x.History, y.History) })
	if !found {
		b.notes = slices.Insert(b.notes, i, n)
		return
	}
	old := &b.notes[i]
	if n.Chosen != old.Chosen {
		n.Chosen, old.Chosen = "", ""
	}
	if cmp.Or(n.Committed.Compare(old.Committed), cmp.Compare(n.Nodes, old.Nodes)) > 0 {
		*old = n
	}
}

// of returns the note of a history, or the zero note.
func (b book) of(history string) note {
	if i := slices.IndexFunc(b.notes, func(n note) bool { return n.History == history }); i >= 0 {
		return b.notes[i]
	}
	return note{}
}

// memory returns what the book's machine knows of each history that it has run.
func (b book) memory() Memory {
	m, present := Memory{Reached: map[string]uint64{}, Nodes: map[string]int{}}, 0
	for _, n := range b.notes {
		present = max(present, n.Nodes)
	}
	add := func(history string, index uint64, nodes int) {
		if history != "" {
			m.Reached[history], m.Nodes[history] = max(m.Reached[history], index), max(m.Nodes[history], nodes, present)
		}
	}
	for _, n := range b.notes {
		add(n.History, n.Committed.Index, n.Nodes)
		for chosen := range strings.FieldsSeq(n.Chosen) {
			add(chosen, 0, n.Nodes)
		}
	}
	for _, w := range b.waivers {
		add(w.History, w.UpTo.Index, w.Nodes)
	}
	// The earliest backups name no history. Theirs is the founded one, unless the machine began with --lost, which may have founded another.
	founded := slices.DeleteFunc(slices.Collect(maps.Keys(m.Reached)), WasRestored)
	if len(founded) == 1 && !slices.ContainsFunc(b.waivers, func(w waiver) bool { return w.History == "" }) {
		m.Reached[""], m.Nodes[""] = m.Reached[founded[0]], m.Nodes[founded[0]]
	}
	return m
}

// waivedTerm returns the latest term that was given up in a history. A lone node leaves out those of a cluster, as [judge] says.
func (b book) waivedTerm(history string, nodes int) (term uint64) {
	for _, w := range b.waivers {
		if w.History == history && (nodes > 1 || w.Nodes == 1) {
			term = max(term, w.UpTo.Term)
		}
	}
	return term
}

// replaced returns a book that has these notes instead, and waives the present ones.
func (b book) replaced(id string, notes []note) book {
	waivers := slices.Clone(b.waivers)
	for _, n := range b.notes {
		waivers = append(waivers, waiver{id, n.History, n.Committed, n.Nodes})
	}
	if b.notes == nil { // it still shows that what follows is not from before another book's waiver
		waivers = append(waivers, waiver{ID: id})
	}
	return book{notes, waivers}
}

// ruled returns the book of a node that passes the gate. With lost, the operator has named a majority.
func (b book) ruled(id string, verdict ruling, history string, lost bool) book {
	notes := slices.Clone(b.notes)
	for i, n := range notes {
		switch {
		case n.History == history:
			if verdict.givesUp && !verdict.floor.Last.Reaches(n.Committed) {
				notes[i].Committed = verdict.floor.Last
			}
		case lost:
			notes[i].Chosen = history
		case !n.allows(history):
			notes[i].Chosen = strings.TrimSpace(n.Chosen + " " + history)
		}
	}
	if !lost && slices.Equal(notes, b.notes) {
		return b
	}
	return b.replaced(id, notes)
}

// covers reports whether the book need not change before a node shows what n says. See [Replica.Note] for changed.
func (b book) covers(n note, changed bool) bool {
	if own := b.of(n.History); own.History != "" && len(b.notes) == 1 {
		return own.Committed.Reaches(n.Committed)
	}
	forbids := func(other note) bool { return other.History != n.History && !other.allows(n.History) }
	return !changed && len(b.notes) > 0 && !slices.ContainsFunc(b.notes, forbids)
}

// with returns a book whose only note is of n's history, and reaches n.
func (b book) with(id string, n note) book {
	if own := b.of(n.History); !n.Committed.Reaches(own.Committed) {
		n.Committed = own.Committed
	}
	if slices.ContainsFunc(b.notes, func(other note) bool { return other.History != n.History }) {
		return b.replaced(id, []note{n})
	}
	return book{[]note{n}, b.waivers}
}

// A summedNote is a note in a file. With no sum, one flipped bit could claim writes that no disk has. Earlier releases wrote
// none, and the bucket's notes are signed instead.
type summedNote struct {
	note
	Sum uint32
}

func (n note) sum() uint32 {
	text, _ := json.Marshal(n) // it has only plain fields
	return crc32.ChecksumIEEE(text)
}

var errNoteSum = errors.New("a note does not match its checksum")

// text has the notes on its first line, and then a line for each waiver.
func (b book) text() (text []byte) {
	for _, n := range b.notes {
		field, _ := json.Marshal(summedNote{n, n.sum()})
		text = append(text, field...)
	}
	for _, w := range b.waivers {
		line, _ := json.Marshal(w)
		text = append(append(text, '\n'), line...)
	}
	return text
}

func parseBook(text []byte) (b book, err error) {
	notes, waivers, _ := bytes.Cut(text, []byte("\n"))
	summed, err := decodeAll[summedNote](notes)
	if err == nil {
		b.waivers, err = decodeAll[waiver](waivers)
	}
	for _, n := range summed {
		if n.Sum != 0 && n.Sum != n.sum() {
			err = errNoteSum
		} else if n.History != "" {
			b.notes = append(b.notes, n.note)
		}
	}
	return b, err
}

// decodeAll returns, with an error, the values before it.
func decodeAll[T any](text []byte) (all []T, _ error) {
	for decoder := json.NewDecoder(bytes.NewReader(text)); decoder.More(); {
		var value T
		if err := decoder.Decode(&value); err != nil {
			return all, err
		}
		all = append(all, value)
	}
	return all, nil
}
