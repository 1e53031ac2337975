package fleet

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// crowded returns a fleet on two cores, whose workers leave when they are dismissed.
func crowded(workers uint32) *Fleet {
	f := &Fleet{cores: 2}
	for id := range workers {
		a := &attendee{fleet: f, worker: id + 1}
		a.end = func(error) { go f.attendees.leave(a) }
		f.attendees.join(a, int(workers))
	}
	return f
}

func TestALargeFleetIsNeverDismissedAtOnce(t *testing.T) {
	const workers, interval = 15_000, 100 * time.Millisecond
	once := func(dismiss func(*Fleet)) func(*Fleet, bool) {
		return func(f *Fleet, first bool) {
			if first {
				dismiss(f)
			}
		}
	}
	for name, dismiss := range map[string]func(f *Fleet, first bool){
		"out of touch": func(f *Fleet, _ bool) { f.Evacuate(interval) },
		"stale news":   once((*Fleet).dismissAll),
		"stranded":     once(func(f *Fleet) { f.Shed(workers) }),
	} {
		synctest.Test(t, func(t *testing.T) {
			f := crowded(workers)
			for i := range longestPace / interval {
				before := f.Size()
				dismiss(f, i == 0)
				time.Sleep(interval)
				if synctest.Wait(); before-f.Size() > workers/8 {
					t.Errorf("%s: %d were dismissed within %v", name, before-f.Size(), interval)
				}
			}
			if f.Size() > 0 {
				t.Errorf("%s: %d are left after %v", name, f.Size(), longestPace)
			}
		})
	}
}

func TestAFullNodeTakesOnlyItsPoolAndThoseThatItHasAlready(t *testing.T) {
	f := crowded(3)
	f.attendees.find(2).end = func(error) {}
	pool := &attendee{worker: 5, peer: identity.Peer{Owner: game.Referee}}
	if f.attendees.join(&attendee{worker: 4}, 3) || !f.attendees.join(&attendee{worker: 2}, 3) || !f.attendees.join(pool, 3) || f.Size() != 3 {
		t.Errorf("it has %d workers", f.Size())
	}
}

func TestIdleWorkersAreShedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := crowded(100)
		f.attendees.find(7).lastBeat.set(&ledgerpb.Heartbeat{Progress: []*pb.Progress{{}}})
		f.Shed(99)
		if time.Sleep(time.Millisecond); f.Size() != 1 || f.attendees.find(7) == nil {
			t.Errorf("%d are left", f.Size())
		}
	})
}

func TestANodeThatWaitsForItsLedgerSaysThatItIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := crowded(1)
		a := f.attendees.find(1)
		a.account = f.account(1)
		ctx, cancel := context.WithCancelCause(t.Context())
		reports, orders := make(chan *pb.Report, 1), make(chan *pb.Orders, 16)
		heard := a.receive(ctx, pipeEnd[pb.Orders, pb.Report]{ctx, cancel, orders, reports})
		reports <- &pb.Report{Seq: 1}
		time.Sleep(1900 * time.Millisecond)
		<-heard
		time.Sleep(time.Minute)
		if len(orders) != 4 {
			t.Fatalf("it said so %d times", len(orders))
		}
		if o := <-orders; !o.Busy || o.Heard != 0 {
			t.Errorf("it said {%v}", o)
		}
	})
}
