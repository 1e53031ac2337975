package fleet

import (
	"errors"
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
			}, func() { logged <- false })
			if got := <-logged; got != wantLogged {
				t.Errorf("after %v without a leader, logged is %t", outage, got)
			}
		})
	}
}
