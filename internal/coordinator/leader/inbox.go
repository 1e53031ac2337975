package leader

import (
	"sync"

	"github.com/twinstep/twinstep/internal/protocol/schedule"
)

// An inbox keeps the news for one term's scheduler while that is busy, in order.
type inbox struct {
	mu   sync.Mutex
	open bool
	term uint64
	news []func(*schedule.Scheduler)
}

// add reports false if there is no scheduler to tell.
func (b *inbox) add(tell func(*schedule.Scheduler)) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.keepIf(b.open, tell)
}

// addIn is add for news that a later scheduler could not read from the ledger.
func (b *inbox) addIn(term uint64, tell func(*schedule.Scheduler)) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.keepIf(b.open && b.term == term, tell)
}

func (b *inbox) keepIf(wanted bool, tell func(*schedule.Scheduler)) bool {
	if wanted {
		b.news = append(b.news, tell)
	}
	return wanted
}

// take empties the inbox, and leaves it open for a term. If it was not, news may be missing, and the caller
// must start a new scheduler before it lets an entry be applied.
func (b *inbox) take(term uint64) (news []func(*schedule.Scheduler), wasOpen bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if wasOpen = b.open && b.term == term; wasOpen {
		news = b.news
	}
	b.open, b.term, b.news = true, term, nil
	return news, wasOpen
}

func (b *inbox) shut() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.open, b.news = false, nil
}
