package replica

import "testing"

func TestALeaderRefusesAProposalThatWasHeldUpOnItsWay(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.put(1, "k", "later")
		number := c.settle()
		leader := c.nodes[number]
		leader.handle(&request{
			From: c.others(number)[0], To: number, Nodes: 3, History: leader.report().History,
			Heard: leader.now() - 2*staleAfter, Propose: [][]byte{[]byte("k=earlier")},
		}, nil)
		c.expect("k", "later")
	})
}
