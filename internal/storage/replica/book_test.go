package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/storage/replica/store"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// A modelNode is a lone node whose folders come and go. It has the real rules, and no clock.
type modelNode struct {
	*testing.T
	random *rand.Rand
	story  []string // its length is the true time

	disk      modelDisk // the one that last ran
	copies    []modelDisk
	folders   [4]modelFile
	rehearsal []byte
	ruledAt   int  // when the operator last gave something up
	blind     bool // some start was wrong, or an order, and could not see every folder
}

type modelDisk struct {
	history  string
	last     store.Position
	restored bool
	// It is from before an order, and has run since without the sight of every folder. The order may give up its writes too.
	stray bool
	ranAt int
}

// A modelFile knows the last write that was confirmed with it, and when.
type modelFile struct {
	text      []byte
	confirmed modelDisk
	at        int
}

func (m *modelNode) fail(why string) { m.Fatalf("%s:\n%s", why, strings.Join(m.story, "\n")) }

// run starts the node with these folders, of which it writes the first, and reports whether it serves.
func (m *modelNode) run(disk modelDisk, seen []int, lost, writes bool) bool {
	m.story = append(m.story, fmt.Sprintf("%+v folders %v lost %v writes %v", disk, seen, lost, writes))
	now := len(m.story)
	var texts [][]byte
	for _, i := range m.random.Perm(len(seen)) {
		texts = append(texts, m.folders[seen[i]].text)
	}
	b, _ := readBooks(texts, [][]byte{m.rehearsal}, disk.history)
	own := report{History: disk.history, Last: disk.last, Term: disk.last.Term, Restored: disk.restored, Used: !disk.restored && disk.history != ""}
	own.setNotes(b, 1)
	var override []int
	if lost {
		override = []int{1}
	}
	verdict := judge(1, 1, map[int]report{1: own}, override)
	if verdict.waitingFor != nil {
		if lost || disk.restored {
			m.fail("the node does not obey the operator")
		}
		if disk == m.disk && !m.blind && len(seen) == len(m.folders) {
			m.fail("the node refuses its right disk")
		}
		return false
	}
	ordered := lost || disk.restored
	for _, i := range seen {
		f := m.folders[i]
		if !ordered && f.at > 0 && f.at >= m.ruledAt && !f.confirmed.stray && (disk.history != f.confirmed.history || !disk.last.Reaches(f.confirmed.last)) {
			m.fail(fmt.Sprintf("it serves, though folder %d shows %+v", i, f.confirmed))
		}
	}
	if ordered {
		m.ruledAt, disk.stray = now, false
	} else if disk.ranAt < m.ruledAt && len(seen) < len(m.folders) {
		disk.stray = true
	}
	m.blind = m.blind || len(seen) < len(m.folders) && (ordered || disk != m.disk)
	if disk.history == "" {
		disk.history = fmt.Sprint("founded", now)
	}
	disk.ranAt = now
	file := &m.folders[seen[0]]
	write := func(after book) {
		if !slices.Equal(after.text(), b.text()) {
			b, file.text = after, after.text()
		}
	}
	write(b.ruled(fmt.Sprint("gate", now), verdict, disk.history, lost))
	disk.restored, disk.last = false, store.Position{Term: verdict.floor.Term + 1, Index: disk.last.Index + 1}
	for _, changed := range []bool{false, writes} {
		if changed {
			m.copies = append(m.copies, disk)
			disk.last.Index++
			file.confirmed, file.at = disk, now
		}
		if n := (note{History: disk.history, Committed: disk.last, Nodes: 1}); !b.covers(n, changed) {
			write(b.with(fmt.Sprint("change", now, changed), n))
		}
	}
	m.disk, m.copies = disk, append(m.copies, disk)
	return true
}

func (m *modelNode) step(ordersSeeAll bool) {
	all, writes := m.random.Perm(len(m.folders)), m.random.IntN(3) > 0
	seen, old := all[:1+m.random.IntN(len(all))], m.copies[m.random.IntN(len(m.copies))]
	careful := seen
	if ordersSeeAll {
		careful = all
	}
	restored := modelDisk{history: fmt.Sprint("restored", len(m.story)), last: old.last, restored: true}
	switch m.random.IntN(9) {
	case 0:
		m.run(restored, careful, false, writes)
	case 1:
		m.run(old, careful, true, writes)
	case 2, 3:
		m.run(old, careful, false, writes)
	case 4: // at another address, which has read the real notes
		b, _ := readBooks([][]byte{m.rehearsal, m.folders[seen[0]].text}, nil, restored.history)
		if b = b.ruled(restored.history, ruling{}, restored.history, false); writes {
			b = b.with(restored.history+"+", note{History: restored.history, Committed: restored.last})
		}
		m.story, m.rehearsal = append(m.story, "a rehearsal"), b.text()
	case 5:
		m.story = append(m.story, fmt.Sprint("folder ", all[0], " is copied over ", all[1]))
		m.blind = m.blind || m.folders[all[1]].text != nil // that may have had the only waiver
		m.folders[all[1]] = m.folders[all[0]]
	default:
		m.run(m.disk, seen, false, writes)
	}
}

// A node never serves from a disk that lacks a write which a note in its sight shows, unless the operator has given
// something up since. It never refuses its right disk, if it sees every folder, as each change of disk did.
func TestNoOrderOfFoldersRestoresAndOldDisksHidesANote(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(3000) {
		m := &modelNode{T: t, random: rand.New(rand.NewPCG(seed, 0)), story: []string{fmt.Sprint("seed ", seed)}, copies: []modelDisk{{}}}
		m.run(m.disk, []int{0}, false, true)
		for range 25 {
			m.step(seed%2 == 0)
		}
		// One order that sees every folder ends any doubt.
		all := m.random.Perm(len(m.folders))
		m.run(m.disk, all, true, false)
		if !m.run(m.disk, all, false, true) {
			m.fail("the node needs --lost twice")
		}
	}
}

func TestANoteOfAnEarlierBuildIsRead(t *testing.T) {
	b, damaged := readBooks([][]byte{[]byte(`{"History":"h","Committed":{"Term":2,"Index":7},"Nodes":3,"Chosen":"r"}`)}, nil, "h")
	if want := (note{"h", store.Position{Term: 2, Index: 7}, 3, "r"}); damaged || b.of("h") != want {
		t.Errorf("got %+v", b)
	}
}

func TestOnlyAMachineThatRanTheFirstLedgerRemembersABackupThatNamesNoHistory(t *testing.T) {
	ran := func(b book, history string, lost bool) book {
		return b.ruled("1", ruling{}, history, lost).with("2", note{History: history, Committed: store.Position{Term: 1, Index: 9}, Nodes: 1})
	}
	for name, c := range map[string]struct {
		book
		reached uint64
	}{
		"upgraded":              {ran(book{}, "A", false), 9},
		"upgraded and restored": {ran(ran(book{}, "A", false), restoredPrefix+"B", false), 9},
		"only restored":         {ran(book{}, restoredPrefix+"B", false), 0},
		"founded anew":          {ran(book{}, "B", true), 0},
	} {
		if reached := c.memory().Reached[""]; reached != c.reached {
			t.Errorf("a machine that was %s has reached %d", name, reached)
		}
	}
}

func TestNoFlippedBitMakesANoteSayWhatWasNotWritten(t *testing.T) {
	written := book{notes: []note{{"A", store.Position{Term: 2, Index: 11}, 3, "B"}, {"B", store.Position{Term: 3, Index: 12}, 3, ""}}}
	if b, err := parseBook(written.text()); err != nil || !slices.Equal(b.notes, written.notes) {
		t.Fatalf("the sound text gives %v, %v", b, err)
	}
	for bit := range 8 * len(written.text()) {
		text := written.text()
		text[bit/8] ^= 1 << (bit % 8)
		b, _ := readBooks([][]byte{text}, nil, "A")
		if slices.ContainsFunc(b.notes, func(n note) bool { return !slices.Contains(written.notes, n) }) {
			t.Fatalf("%s is read as %v", text, b.notes)
		}
	}
}

func TestAnyRestoreSinceTheLastWriteMayRun(t *testing.T) {
	at := func(history string) note {
		return note{History: history, Committed: store.Position{Term: 1, Index: 9}, Nodes: 1}
	}
	mayRun := func(b book, history string) bool {
		r := report{History: history}
		r.setNotes(b, 1)
		_, elsewhere := weighNotes(history, map[int]report{1: r})
		return !elsewhere
	}
	all := []string{"live", "0monday", "0tuesday"}
	tried := book{}.with("1", at("live")).ruled("2", ruling{}, "0monday", false).ruled("3", ruling{}, "0tuesday", false)
	for _, chosen := range all {
		if !mayRun(tried, chosen) {
			t.Errorf("nothing was written, but %s may not run", chosen)
		}
		written := tried.ruled("4", ruling{}, chosen, false).with("5", at(chosen))
		for _, other := range all {
			if mayRun(written, other) != (other == chosen) {
				t.Errorf("after a write in %s, %s may run: %v", chosen, other, other != chosen)
			}
		}
	}
}

func TestTheBucketsNoteOfARestoreThatHasChangedNothingLeavesTheWayBack(t *testing.T) {
	old := note{History: "A", Committed: store.Position{Term: 1, Index: 9}, Nodes: 1}
	restored := note{History: "R", Committed: store.Position{Term: 5, Index: 6}, Nodes: 1}
	machine := book{notes: []note{old}}.ruled("1", ruling{}, restored.History, false)
	b, _ := readBooks([][]byte{machine.text()}, [][]byte{book{notes: []note{restored}}.text()}, restored.History)
	restored.Committed = store.Position{Term: 6, Index: 7} // after a restart
	if !b.covers(restored, false) || b.covers(restored, true) {
		t.Errorf("the old note stays with no change: %v; with one: %v", b.covers(restored, false), b.covers(restored, true))
	}
}
