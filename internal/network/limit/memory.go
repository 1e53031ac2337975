package limit

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
)

// What callers are charged before they have sent anything, and the most that the
// HTTP/2 server buffers for a connection whose handlers are not reading.
const (
	connectionBytes = 32 << 10
	requestBytes    = 16 << 10
	windowBytes     = 1 << 20

	// The limiter adds up again once this fraction of its bound has come in, which is
	// also about as far as the bound can be passed.
	recountShare = 32
)

// A tab is the memory that one connection takes. Keeping it needs no lock.
type tab struct {
	held atomic.Int64 // by handlers
	// Bytes off the socket that no handler has read. They include framing, so the
	// count starts afresh whenever every body is being waited on, or the last has ended.
	unread          atomic.Int64
	bodies, awaited atomic.Int32
}

func (t *tab) bytes() int64 {
	return connectionBytes + t.held.Load() + min(max(t.unread.Load(), 0), windowBytes)
}

func (v *visit) Read(p []byte) (int, error) {
	n, err := v.Conn.Read(p)
	// With no body at all, these bytes may be those of a request whose handler has yet to start.
	if awaited := v.awaited.Load(); awaited > 0 && awaited >= v.bodies.Load() {
		v.unread.Store(0)
	}
	v.unread.Add(int64(n))
	v.limiter.arrive(n)
	return n, err
}

func (d *ConnLimiter) arrive(bytes int) {
	if arrived := d.arrived.Add(int64(bytes)); arrived > d.MaxBytes/recountShare && d.arrived.CompareAndSwap(arrived, 0) {
		d.shed()
	}
}

// shed closes connections until the rest are within the bound. It takes each from
// the party that holds most, so a party with less than an even share loses none.
func (d *ConnLimiter) shed() {
	type claim struct {
		*visit
		own, rank int64
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	var claims []claim
	excess := -d.MaxBytes
	for _, seats := range d.held {
		for seat := seats.Front(); seat != nil; seat = seat.Next() {
			if v := seat.Value.(*visit); !v.holder.Exempt {
				claims = append(claims, claim{visit: v, own: v.bytes()})
				excess += claims[len(claims)-1].own
			}
		}
	}
	if excess <= 0 {
		return
	}
	// A connection's rank is what its party would hold once the heavier ones have gone.
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(a.own, b.own) })
	byParty := map[string]int64{}
	for i, c := range claims {
		byParty[c.holder.Party] += c.own
		claims[i].rank = byParty[c.holder.Party]
	}
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(b.rank, a.rank) })
	for i := 0; excess > 0; i++ {
		excess -= claims[i].own
		d.unseat(claims[i].visit)
		claims[i].Conn.Close()
	}
}

// Hold charges a request's connection for memory that outlasts its message.
func Hold(ctx context.Context, bytes int) (release func()) {
	v, ok := ctx.Value(visitKey{}).(*visit)
	if !ok {
		return func() {}
	}
	v.held.Add(int64(bytes))
	return func() { v.held.Add(-int64(bytes)) }
}

// Buffered charges for all that next reads of a body, until it is [Digested].
func Buffered(next http.Handler) http.Handler { return metered(next, true) }

// Streamed is for a handler that keeps nothing of a body in memory.
func Streamed(next http.Handler) http.Handler { return metered(next, false) }

type bodyKey struct{}

func metered(next http.Handler, buffered bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if v, ok := r.Context().Value(visitKey{}).(*visit); ok {
			body := &meteredBody{ReadCloser: r.Body, tab: &v.tab, buffered: buffered}
			v.bodies.Add(1)
			defer body.end()
			defer Hold(r.Context(), requestBytes)()
			v.limiter.arrive(requestBytes)
			r = r.WithContext(context.WithValue(r.Context(), bodyKey{}, body))
			r.Body = body
		}
		next.ServeHTTP(w, r)
	})
}

// Digested says that a stream's handler has let go of what it has read so far.
func Digested(ctx context.Context) {
	if body, ok := ctx.Value(bodyKey{}).(*meteredBody); ok {
		body.digest()
	}
}

type meteredBody struct {
	io.ReadCloser
	tab      *tab
	buffered bool
	kept     atomic.Int64
	ended    atomic.Bool
}

func (b *meteredBody) Read(p []byte) (int, error) {
	b.tab.awaited.Add(1)
	n, err := b.ReadCloser.Read(p)
	b.tab.awaited.Add(-1)
	b.tab.unread.Add(-int64(n))
	if b.buffered {
		b.tab.held.Add(int64(n))
		b.kept.Add(int64(n))
	}
	if b.ended.Load() {
		b.digest() // a goroutine can still be reading when its handler returns
	}
	return n, err
}

func (b *meteredBody) digest() { b.tab.held.Add(-b.kept.Swap(0)) }

func (b *meteredBody) end() {
	b.ended.Store(true)
	if b.tab.bodies.Add(-1) == 0 {
		b.tab.unread.Store(0)
	}
	b.digest()
}
