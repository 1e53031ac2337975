package ledgertest

import (
	"bytes"
	"encoding/gob"
	"maps"
	"os"
	"regexp"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
)

// A Step is one thing that a test did to its ledger: an entry, or an upgrade. A file of recordings is a gob stream
// of steps. It holds nothing that the ledger made of them, so any version of the ledger can play it.
type Step struct {
	// Recording tells apart the ledgers of one process. Test is set in the first step of each.
	Recording uint64
	Test      string

	// What the test had changed in the store by hand since the step before.
	Set     Store
	Deleted []string

	// UpgradeFrom, if set, stands in place of the entry.
	UpgradeFrom *format.Numbers
	Term        uint64
	NowMs       int64
	Seed        [32]byte
	Proposal    []byte
}

// A Recording writes down the steps of one ledger, for same-history.sh. It does nothing unless TWINSTEP_RECORDINGS names
// a folder. The zero value is that of an empty store.
type Recording struct {
	id      uint64
	left    Store // as the last step left it
	pending Step
}

var recordings struct {
	sync.Mutex
	count atomic.Uint64
}

var recordingsFile = sync.OnceValue(func() *gob.Encoder {
	folder := os.Getenv("TWINSTEP_RECORDINGS")
	if folder == "" {
		return nil
	}
	file, err := os.CreateTemp(folder, "*.gob")
	if err != nil {
		panic(err)
	}
	return gob.NewEncoder(file)
})

// Entry records an entry. Call it first, since the ledger keeps and changes parts of a proposal.
func (r *Recording) Entry(e ledger.Entry) {
	if recordingsFile() == nil {
		return
	}
	proposal, err := proto.Marshal(e.Proposal)
	if err != nil {
		panic(err)
	}
	r.pending.Term, r.pending.NowMs, r.pending.Seed, r.pending.Proposal = e.Term, e.NowMs, e.Seed, proposal
	r.write()
}

func (r *Recording) upgrade(from format.Numbers) {
	if recordingsFile() != nil {
		r.pending.UpgradeFrom = &from
		r.write()
	}
}

// watch goes round each step of a store that tests change by hand. Call what it returns after the step.
// It gives up on a store that has grown large. Its later entries are then played without such changes, on both ledgers alike.
func (r *Recording) watch(s Store) (after func()) {
	const mostKeys = 2000
	if recordingsFile() == nil || len(r.left) > mostKeys {
		return func() {}
	}
	r.pending.Set = maps.Clone(s)
	for key, was := range r.left {
		if is, kept := s[key]; !kept {
			r.pending.Deleted = append(r.pending.Deleted, key)
		} else if bytes.Equal(is, was) {
			delete(r.pending.Set, key)
		}
	}
	return func() { r.left = maps.Clone(s) }
}

var testName = regexp.MustCompile(`\.(Test\w+)`)

func (r *Recording) write() {
	if r.id == 0 {
		r.id, r.pending.Test = recordings.count.Add(1), "unnamed"
		if name := testName.FindSubmatch(debug.Stack()); name != nil {
			r.pending.Test = string(name[1])
		}
	}
	r.pending.Recording = r.id
	recordings.Lock()
	defer recordings.Unlock()
	if err := recordingsFile().Encode(r.pending); err != nil {
		panic(err)
	}
	r.pending = Step{}
}
