package limit

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A ConnLimiter is a listener that bounds connections by who holds them.
//
// A connection is a stranger's until a request on it is [Recognised], and a
// stranger may not stay long. Over a bound, it is the holder's oldest that is
// closed: refusing the newest would let idle connections lock everyone out.
//
// It also bounds the memory that they take together: see memory.go.
type ConnLimiter struct {
	net.Listener
	MaxStrangers int
	StrangerStay time.Duration
	MaxBytes     int64
	// Beyond MaxConnections in all, the oldest stranger goes too. Zero means no bound.
	MaxConnections int

	arrived atomic.Int64 // bytes, since memory was last added up

	mu   sync.Mutex
	held map[string]*list.List // oldest first, by holder
	open int
}

// A Holder is who a connection belongs to.
type Holder struct {
	Name        string
	Connections int // that it may hold
	// Holders of one party, such as the machines of an owner, get one share of memory.
	Party string
	// Exempt holders are trusted with memory, and take no part in the sharing.
	Exempt bool
}

const stranger = ""

type visit struct {
	net.Conn
	limiter *ConnLimiter
	evict   *time.Timer
	tab

	// Guarded by the limiter. place is nil once the connection is closed.
	holder Holder
	place  *list.Element
}

// Accept implements [net.Listener].
func (d *ConnLimiter) Accept() (net.Conn, error) {
	conn, err := d.Listener.Accept()
	if err != nil {
		return nil, err
	}
	v := &visit{Conn: conn, limiter: d}
	d.arrive(connectionBytes)
	d.mu.Lock()
	defer d.mu.Unlock()
	v.evict = time.AfterFunc(d.StrangerStay, func() { v.Close() })
	d.seat(v, Holder{Name: stranger, Party: stranger, Connections: d.MaxStrangers})
	return v, nil
}

func (d *ConnLimiter) seat(v *visit, holder Holder) {
	if d.held == nil {
		d.held = map[string]*list.List{}
	}
	if d.held[holder.Name] == nil {
		d.held[holder.Name] = list.New()
	}
	seats := d.held[holder.Name]
	v.holder, v.place = holder, seats.PushBack(v)
	v.exempt.Store(holder.Exempt)
	if d.open++; seats.Len() > holder.Connections || d.MaxConnections > 0 && d.open > d.MaxConnections {
		oldest := seats.Front().Value.(*visit)
		d.unseat(oldest)
		oldest.Conn.Close()
	}
}

func (d *ConnLimiter) unseat(v *visit) {
	if v.place == nil {
		return
	}
	v.evict.Stop()
	d.open--
	seats := d.held[v.holder.Name]
	if seats.Remove(v.place); seats.Len() == 0 {
		delete(d.held, v.holder.Name)
	}
	v.place = nil
}

func (v *visit) Close() error {
	v.limiter.mu.Lock()
	v.limiter.unseat(v)
	v.limiter.mu.Unlock()
	return v.Conn.Close()
}

type visitKey struct{}

// ConnContext is for the HTTP server's field of that name.
func ConnContext(ctx context.Context, conn net.Conn) context.Context {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	return context.WithValue(ctx, visitKey{}, conn)
}

// Recognised says who made a request.
func Recognised(ctx context.Context, holder Holder) {
	v, ok := ctx.Value(visitKey{}).(*visit)
	if !ok {
		return // it came through no limiter
	}
	v.limiter.mu.Lock()
	defer v.limiter.mu.Unlock()
	if v.place != nil && v.holder.Name == stranger {
		v.limiter.unseat(v)
		v.limiter.seat(v, holder)
	}
}

// Party returns the party that a request counts against. It returns false for one that is exempt, or came through no limiter.
func Party(ctx context.Context) (party string, limited bool) {
	v, ok := ctx.Value(visitKey{}).(*visit)
	if !ok {
		return "", false
	}
	v.limiter.mu.Lock()
	defer v.limiter.mu.Unlock()
	return v.holder.Party, !v.holder.Exempt
}
