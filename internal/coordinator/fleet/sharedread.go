package fleet

import (
	"sync"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
)

// While an entry is applied, every worker's connection that wants to read the ledger must wait. If each waited on
// the ledger's lock, the next entry could not start until the last of those thousands had been given a core. So
// they wait in a few lanes, and the first in each lane does the reads for all who are behind it.
const lanes = 8

type lane struct {
	mu      sync.Mutex
	waiting *party // nil unless someone waits for a view
}

// A party is the looks that share one view.
type party struct {
	looks []func(*ledger.Ledger)
	taken int
	done  chan struct{}
}

// glance runs look inside a view that is no older than the call, perhaps on
// another goroutine. look must not block.
func (l *lane) sharedRead(view func(func(*ledger.Ledger, ledger.Reader, func())), look func(*ledger.Ledger)) {
	p, place := l.join(look)
	if place > 0 {
		if <-p.done; place >= p.taken {
			l.sharedRead(view, look) // the first has panicked, as views do on a failed disk
		}
		return
	}
	defer close(p.done)
	defer l.shut(p)
	view(func(state *ledger.Ledger, _ ledger.Reader, pause func()) {
		for l.shut(p); p.taken < len(p.looks); p.taken++ {
			pause()
			p.looks[p.taken](state)
		}
	})
}

func (l *lane) join(look func(*ledger.Ledger)) (p *party, place int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting == nil {
		l.waiting = &party{done: make(chan struct{})}
	}
	l.waiting.looks = append(l.waiting.looks, look)
	return l.waiting, len(l.waiting.looks) - 1
}

// shut lets nobody else join p.
func (l *lane) shut(p *party) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting == p {
		l.waiting = nil
	}
}

func (a *attendee) sharedRead(look func(*ledger.Ledger)) {
	a.fleet.lanes[a.worker%lanes].sharedRead(a.fleet.ledger.ViewInParts, look)
}
