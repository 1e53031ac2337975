package replica

import (
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// One lock guards the state machine. An entry waits for every view that has begun, and every new view waits for that
// entry. So one long hold of any kind stops the whole node, and long work is done in parts. See journal/short-holds.md.

const (
	// A view that is made in parts holds the lock for about this long at a time. Behind slow
	// entries it gets up to the second, or a plan would have only a sliver of the time.
	partTime, longestPartTime = 2 * time.Millisecond, 16 * time.Millisecond
	// Entries are applied together until they have this many bytes.
	partBytes = 8 << 10
	// LongHold is what no hold should reach on a node that has its cores to itself.
	LongHold = 50 * time.Millisecond
)

// A Holder is a kind of work that takes the lock.
type Holder int

// The holders are the log's entries, [Replica.View] and [Replica.ViewInParts]. The last is all views
// together, for as long as an entry has waited for them. That includes their own wait for a core.
const (
	applying Holder = iota
	viewing
	viewingInParts
	allViews
)

func (h Holder) String() string {
	return [...]string{"apply", "read", "read-in-parts", "all-readers"}[h]
}

// Holds sums up those of one holder, since the node started.
type Holds struct {
	Total, Longest time.Duration
	// Long counts those that reached [LongHold].
	Long int64
}

type holds struct{ total, longest, long atomic.Int64 }

// Holds returns how long the lock has been held, by holder.
func (r *Replica) Holds() map[Holder]Holds {
	all := map[Holder]Holds{}
	for i := range r.holds {
		h := &r.holds[i]
		all[Holder(i)] = Holds{time.Duration(h.total.Load()), time.Duration(h.longest.Load()), h.long.Load()}
	}
	return all
}

func (h *holds) end(began time.Time) {
	took := time.Since(began)
	if h.total.Add(int64(took)); took >= LongHold {
		h.long.Add(1)
	}
	for longest := h.longest.Load(); int64(took) > longest && !h.longest.CompareAndSwap(longest, int64(took)); {
		longest = h.longest.Load()
	}
}

// ViewInParts is [Replica.View] for long work. f calls pause as often as it can. Entries may be applied
// during that call, and a snapshot may even replace the state. Between two calls nothing changes.
func (r *Replica) ViewInParts(f func(_ Reader, pause func())) {
	r.applying.RLock()
	defer r.applying.RUnlock()
	r.mustBeReadable()
	began, allowed := time.Now(), partTime
	pause := func() {
		if time.Since(began) < allowed {
			return
		}
		r.holds[viewingInParts].end(began)
		r.applying.RUnlock()
		left := time.Now()
		runtime.Gosched() // or its turn on the core would end while it has the lock
		r.applying.RLock()
		r.mustBeReadable()
		began, allowed = time.Now(), min(max(time.Since(left)/2, partTime), longestPartTime)
	}
	r.read(func() { f(r.reader, pause) })
	r.holds[viewingInParts].end(began)
}

func (r *Replica) mustBeReadable() {
	if r.unreadable != nil {
		r.failView(r.unreadable)
	}
}

// read runs a view's function, whose reads may fail.
func (r *Replica) read(f func()) {
	if err := store.Catch(func() error { f(); return nil }); err != nil {
		r.failView(err)
	}
}

// failView never returns. A view has no error to give, and any goroutine of the node may be its caller.
func (r *Replica) failView(err error) {
	if r.cfg.OnFailedView != nil && !errors.Is(err, ErrClosed) {
		r.cfg.OnFailedView(err)
	}
	panic(err)
}
