package replica

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/long"
)

func TestAnUrgentProposalDoesNotWaitForTheCommitGap(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startWithoutTimeouts(t) // an election would leave a proposal's fate unknown
		c.put(c.settle(), "k", "first")
		for _, number := range c.all() {
			c.nodes[number].SetCommitGap(time.Hour)
		}
		for _, number := range c.all() {
			if _, err := c.nodes[number].ProposeNow(c.within(timeout), []byte("k=urgent")); err != nil {
				t.Errorf("node %d: %v", number, err)
			}
		}
	})
}

func TestAShorterCommitGapFreesThoseThatWaitOutALongerOne(t *testing.T) {
	long.Test(t)
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.put(1, "k", "first")
		c.nodes[1].SetCommitGap(time.Hour)
		done := make(chan error, 1)
		go func() {
			_, err := c.nodes[1].Propose(c.within(timeout), []byte("k=second"))
			done <- err
		}()
		select {
		case err := <-done:
			t.Fatalf("the proposal did not wait for the gap: %v", err)
		case <-time.After(aWhile):
		}
		c.nodes[1].SetCommitGap(0)
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
}

func TestUrgentProposalsCannotKeepTheDiskSyncing(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.put(1, "k", "first")
		c.nodes[1].SetCommitGap(time.Hour)
		const count = 20
		began := time.Now()
		for range count + 1 {
			if _, err := c.nodes[1].ProposeNow(c.within(timeout), []byte("k=urgent")); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took < count*urgentGap {
			t.Errorf("%d gaps between commits took only %v", count, took)
		}
	})
}
