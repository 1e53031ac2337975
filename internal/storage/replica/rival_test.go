package replica

import (
	"sync/atomic"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/testbed/memnet"
)

// A namedWatch shows its cluster's name, and keeps the last that it has met.
type namedWatch struct {
	name string
	met  atomic.Value
}

func (w *namedWatch) MilestoneForRivals() string { return w.name }
func (w *namedWatch) Serving() bool              { return true }

func (w *namedWatch) Meet(milestone string) {
	if milestone != "" {
		w.met.Store(milestone)
	}
}

func watched(t *testing.T, network *memnet.Network, size int, name string) (*testCluster, *namedWatch) {
	c, w := newClusterOn(t, network, size), &namedWatch{name: name}
	for _, number := range c.all() {
		if err := c.open(number, func(cfg *Config) { cfg.Watch = w }); err != nil {
			t.Fatal(err)
		}
	}
	c.put(c.settle(), "k", name)
	return c, w
}

func TestTwoHistoriesSeeEachOtherEvenIfOnlyOneCanCall(t *testing.T) {
	long.Test(t)
	for _, sizes := range [][2]int{{3, 3}, {5, 5}, {3, 5}} {
		network := new(memnet.Network)
		one, oneWatch := watched(t, network, sizes[0], "one")
		other, otherWatch := watched(t, network, sizes[1], "other")
		if oneWatch.met.Load() != nil || !one.nodes[1].PeerServes(t.Context()) {
			t.Fatal("nodes of one history take each other for rivals")
		}
		one.crash(3)
		one.nodes[3].address.Store(other.nodes[3].address.Load())
		one.eventually("each has met the other", func() bool { return oneWatch.met.Load() == "other" && otherWatch.met.Load() == "one" })
		one.crash(one.running()[1:]...)
		if one.nodes[1].PeerServes(t.Context()) {
			t.Error("a node of another history counts as a peer that serves")
		}
	}
}
