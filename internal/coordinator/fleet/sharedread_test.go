package fleet

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
)

// crowd has 100 attendees glance while an entry is being applied, and returns how
// many looks ran, how many views they took, and how many attendees panicked.
func crowd(inView func(view int32)) (looks, views, panics int32) {
	var (
		l                        lane
		looked, viewed, panicked atomic.Int32
		attendees                sync.WaitGroup
	)
	applied := make(chan struct{})
	view := func(f func(*ledger.Ledger, ledger.Reader, func())) {
		<-applied
		inView(viewed.Add(1))
		f(nil, nil, func() {})
	}
	for range 100 {
		attendees.Go(func() {
			defer func() {
				if recover() != nil {
					panicked.Add(1)
				}
			}()
			var mine int32
			l.sharedRead(view, func(*ledger.Ledger) { mine++ })
			looked.Add(mine)
		})
	}
	synctest.Wait()
	close(applied)
	attendees.Wait()
	return looked.Load(), viewed.Load(), panicked.Load()
}

func TestAttendeesThatWaitForAnEntryShareOneView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if looks, views, _ := crowd(func(int32) {}); looks != 100 || views != 1 {
			t.Errorf("%d looks ran in %d views, want 100 in 1", looks, views)
		}
	})
}

func TestAViewThatPanicsStrandsNobodyBehindIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		looks, _, panics := crowd(func(view int32) {
			if view == 1 {
				panic("the disk has failed")
			}
		})
		if looks != 99 || panics != 1 {
			t.Errorf("%d looks ran and %d attendees panicked, want 99 and 1", looks, panics)
		}
	})
}

func TestALateGlanceDoesNotJoinAViewThatHasBegun(t *testing.T) {
	var l lane
	views := 0
	view := func(f func(*ledger.Ledger, ledger.Reader, func())) { views++; f(nil, nil, func() {}) }
	l.sharedRead(view, func(*ledger.Ledger) { l.sharedRead(view, func(*ledger.Ledger) {}) })
	if views != 2 {
		t.Errorf("it took %d views, want 2", views)
	}
}
