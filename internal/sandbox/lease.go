package sandbox

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
)

// A Lease is the memory that an executable and its child may hold. Before they can touch more, they wait for a larger one.
// It is for one operation at a time.
type Lease struct {
	Bytes uint64
	// More waits until at least so many bytes may be held, and returns how many. Its error ends the operation.
	More func(bytes uint64) (uint64, error)
}

type leaseKey struct{}

// WithLease puts all the operations of a context under a lease. Without one, only a job's own limits hold.
func WithLease(ctx context.Context, l *Lease) context.Context {
	return context.WithValue(ctx, leaseKey{}, l)
}

func leaseOf(ctx context.Context) *Lease {
	l, _ := ctx.Value(leaseKey{}).(*Lease)
	return cmp.Or(l, &Lease{Bytes: math.MaxUint64})
}

// serveLease is the parent's end.
func (c *child) serveLease(request []byte, l *Lease) error {
	if bytes := numberIn(request); bytes > l.Bytes {
		allowed, err := l.More(bytes)
		if err != nil {
			return err
		}
		l.Bytes = allowed
	}
	c.send(field, number(l.Bytes))
	return nil
}

// A farLease is the child's end.
type farLease struct {
	wire *wire
	// ownBytes is the child's own memory, as the guard last saw it.
	bytes, ownBytes atomic.Uint64
	// Only lanes run at the same time, and they make no other request.
	asking sync.Mutex
}

// await returns when the program may touch so many bytes.
func (l *farLease) await(reachBytes uint64) {
	const bytesPerPageTable = 512 / 3 // the memory is mapped by the child and by two twins
	need := reachBytes + reachBytes/bytesPerPageTable + l.ownBytes.Load()
	if need <= l.bytes.Load() {
		return
	}
	l.asking.Lock()
	defer l.asking.Unlock()
	if need > l.bytes.Load() {
		l.wire.send(askMemory, number(need))
		_, size, _ := l.wire.next()
		answer, _ := l.wire.read(size) // if the parent has gone, the guard will notice
		l.bytes.Store(numberIn(answer))
	}
}
