package fleet

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/bell"
	"github.com/twinstep/twinstep/internal/coordinator/depot"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

func TestNewsIsNeverLoggedAfterItsBlobsMayHaveBeenSwept(t *testing.T) {
	for outage, wantLogged := range map[time.Duration]bool{time.Minute: true, depot.OrphanAge: false} {
		synctest.Test(t, func(t *testing.T) {
			o, began, logged := newOutbox(), time.Now(), make(chan bool, 1)
			o.add(&ledgerpb.Command{})
			go o.drain(t.Context(), func([]*ledgerpb.Command) error {
				if time.Since(began) < outage {
					bell.Sleep(t.Context(), 10*time.Second)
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

func TestNewsCatchesTheNextCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gap = 200 * time.Millisecond
		o, began, loggedAt := newOutbox(), time.Now(), make(chan time.Duration)
		go o.drain(t.Context(), func([]*ledgerpb.Command) error {
			time.Sleep(gap - time.Since(began)%gap) // the leader commits on the beat
			loggedAt <- time.Since(began)
			return nil
		}, func() time.Duration { return gap }, nil)
		o.add(&ledgerpb.Command{})
		<-loggedAt

		for range 2 {
			time.Sleep(gap / 4)
			o.add(&ledgerpb.Command{})
		}
		if at := <-loggedAt; at != 2*gap {
			t.Errorf("logged at %v, not at the next commit", at)
		}
		if left, _ := o.take(); len(left) > 0 {
			t.Errorf("%d commands were left for the commit after", len(left))
		}
	})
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
