package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestEntriesAreAppliedDuringAViewInParts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.put(1, "key", "before")
	r, ctx := c.nodes[1].Replica, c.within(timeout)
	r.ViewInParts(func(store Reader, pause func()) {
		go r.Propose(ctx, []byte("key=after"))
		for value := []byte(nil); string(value) != "after"; value, _ = store.Get([]byte("k/key")) {
			if pause(); ctx.Err() != nil {
				t.Fatal("the entry waits for the view")
			}
		}
	})
}

func TestALongViewIsCounted(t *testing.T) {
	t.Parallel()
	r := startCluster(t, 1).nodes[1].Replica
	r.View(func(Reader) { time.Sleep(LongHold) })
	if h := r.Holds()[viewing]; h.Long == 0 || h.Longest < LongHold || h.Total < h.Longest {
		t.Errorf("the holds are %+v", h)
	}
}

func TestEntriesThatAreProposedTogetherAreAppliedInOrderAndOutliveACrash(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startWithoutTimeouts(t) // an election would leave a proposal's fate unknown
		value := func(i int) string { return fmt.Sprint(i, strings.Repeat(".", partBytes/2)) }
		for _, number := range c.all() {
			var entries [][]byte
			for i := range 10 {
				entries = append(entries, fmt.Append(nil, number, "=", value(i)))
			}
			previous, err := c.nodes[number].ProposeAll(c.within(timeout), entries...)
			if err != nil || string(previous) != value(8) || read(c.nodes[number].Replica, fmt.Sprint(number)) != value(9) {
				t.Fatalf("through node %d, the last entry followed %.2s: %v", number, previous, err)
			}
		}
		c.crash(c.all()...)
		c.tuning.silence = standard.silence
		c.start(c.all()...)
		c.expect("3", value(9))
	})
}
