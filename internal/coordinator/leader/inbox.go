package leader

import (
	"sync"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// An inbox keeps the news for one term's scheduler while that is busy.
type inbox struct {
	mu   sync.Mutex
	open bool
	term uint64
	news news
}

// news is what entries have changed, and what nodes have heard, each in order.
type news struct {
	changes []ledger.Changes
	relays  []*ledgerpb.RelayRequest
}

// add reports false if there is no scheduler to tell.
func (b *inbox) add(changes ledger.Changes) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open {
		b.news.changes = append(b.news.changes, changes)
	}
	return b.open
}

// addIn is add for news that a later scheduler could not read from the ledger.
func (b *inbox) addIn(term uint64, relay *ledgerpb.RelayRequest) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	wanted := b.open && b.term == term
	if wanted {
		b.news.relays = append(b.news.relays, relay)
	}
	return wanted
}

// take empties the inbox. It reports false unless that is open for a term, since news may then be missing.
func (b *inbox) take(term uint64) (taken news, isOpen bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if isOpen = b.open && b.term == term; isOpen {
		taken, b.news = b.news, news{}
	}
	return taken, isOpen
}

func (b *inbox) openFor(term uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.open, b.term, b.news = true, term, news{}
}

func (b *inbox) shut() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.open, b.news = false, news{}
}
