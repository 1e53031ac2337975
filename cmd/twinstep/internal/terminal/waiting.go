package terminal

import (
	"sync"
	"sync/atomic"
	"time"
)

// lastShown is when standard error last got a note or a bar, in nanoseconds.
var lastShown atomic.Int64

// Waiting says what is going on, once nothing else has been shown for two seconds. A terminal has the time so far redrawn.
// A log gets a line after five seconds, and then ever fewer. It shows nothing after done has returned.
func Waiting(doing string) (done func()) {
	const patience, redrawGap, leastLineGap, mostLineGap = 2 * time.Second, 250 * time.Millisecond, 30 * time.Second, 15 * time.Minute
	const firstLine = 5 * time.Second
	var showing sync.WaitGroup
	over, began := make(chan struct{}), time.Now()
	showing.Go(func() {
		var ownShown int64
		for gap := patience; ; {
			select {
			case <-over:
				EraseProgress()
				return
			case <-time.After(gap):
			}
			gap = redrawGap
			switch last, waited := lastShown.Load(), time.Since(began); {
			case last != ownShown && time.Since(time.Unix(0, last)).Abs() < patience:
				continue
			case Animated():
				drawLine("", doing+": "+Brief(waited))
			case waited < firstLine:
				continue
			default:
				Note("%s: %s", doing, Brief(waited))
				gap = min(max(waited, leastLineGap), mostLineGap)
			}
			ownShown = lastShown.Load()
		}
	})
	return sync.OnceFunc(func() {
		close(over)
		showing.Wait()
	})
}
