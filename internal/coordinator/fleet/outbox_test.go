package fleet

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/blobsync"
	"github.com/twinstep/twinstep/internal/notify"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

func TestNewsIsNeverLoggedAfterItsBlobsMayHaveBeenSwept(t *testing.T) {
	for outage, wantLogged := range map[time.Duration]bool{time.Minute: true, blobsync.OrphanAge: false} {
		synctest.Test(t, func(t *testing.T) {
			o, began, logged := newOutbox(), time.Now(), make(chan bool, 1)
			o.add(&ledgerpb.Command{})
			go o.drain(t.Context(), func([]*ledgerpb.Command) error {
				if time.Since(began) < outage {
					notify.Sleep(t.Context(), 10*time.Second)
					return errors.New("there is no leader")
				}
				logged <- true
				return nil
			}, func() time.Duration { return 0 }, func() { logged <- false })
			if got := <-logged; got != wantLogged {
				t.Errorf("after %v without a leader, logged is %t", outage, got)
			}
		})
	}
}

func TestNewsSeldomWaitsOutTwoCommitGaps(t *testing.T) {
	const gap = 200 * time.Millisecond
	// Proposing straight after each commit would make the mean a gap and a half.
	for overhead, limit := range map[time.Duration]time.Duration{
		10 * time.Millisecond: gap, 60 * time.Millisecond: gap * 5 / 4, 140 * time.Millisecond: gap * 7 / 4,
	} {
		synctest.Test(t, func(t *testing.T) {
			const count = 2000
			o, began, waits := newOutbox(), time.Now(), make(chan time.Duration, count)
			var addedAt sync.Map
			go o.drain(t.Context(), func(commands []*ledgerpb.Command) error {
				time.Sleep(overhead / 2)
				time.Sleep(gap - time.Since(began)%gap) // the leader commits on the beat
				time.Sleep(overhead / 2)
				for _, c := range commands {
					at, _ := addedAt.Load(c)
					waits <- time.Since(at.(time.Time))
				}
				return nil
			}, func() time.Duration { return gap }, nil)
			for range count {
				time.Sleep(17 * time.Millisecond)
				c := &ledgerpb.Command{}
				addedAt.Store(c, time.Now())
				o.add(c)
			}
			var mean time.Duration
			for range count {
				mean += <-waits / count
			}
			if mean > limit {
				t.Errorf("with %v of overhead, news waited %v on average, over %v", overhead, mean, limit)
			}
		})
	}
}

func TestPlentyOfNewsDoesNotWaitForCompany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, began, logged := newOutbox(), time.Now(), make(chan struct{})
		go o.drain(t.Context(), func([]*ledgerpb.Command) error {
			logged <- struct{}{}
			return nil
		}, func() time.Duration { return time.Second }, nil)
		o.add(&ledgerpb.Command{})
		<-logged
		o.add(slices.Repeat([]*ledgerpb.Command{{}}, plentyOfNews)...)
		if <-logged; time.Since(began) > 0 {
			t.Errorf("it waited for %v", time.Since(began))
		}
	})
}
