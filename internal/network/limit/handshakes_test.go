package limit

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdIsLetInAtThePaceWithTheUrgentFirstAndNobodyWaitsLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond = 1000
		p, began := NewPacer(perSecond), time.Now()
		p.turns.AllowN(began, handshakeBurst)
		var urgent, other atomic.Int32
		var callers sync.WaitGroup
		for i := range 2000 {
			callers.Go(func() {
				switch isUrgent := i >= 1000; {
				case p.Await(isUrgent) != nil:
				case isUrgent:
					urgent.Add(1)
				default:
					other.Add(1)
				}
			})
		}
		synctest.Wait()
		go p.Run(t.Context())
		callers.Wait()
		if u, o := urgent.Load(), other.Load(); u < 295 || u > 305 || o < 95 || o > 105 || time.Since(began) > longestInLine {
			t.Errorf("%d urgent callers and %d others were let in, in %v; want 300 and 100", u, o, time.Since(began))
		}
	})
}
