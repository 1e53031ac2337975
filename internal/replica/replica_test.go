package replica

import (
	"fmt"
	"testing"
)

func TestEveryNodeTakesWritesAndSurvivesLosingPowerTogether(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, size)
			for _, number := range c.all() {
				c.put(number, "last", fmt.Sprint(number))
				if got := read(c.nodes[number].Replica, "last"); got != fmt.Sprint(number) {
					t.Fatalf("node %d confirmed a write before applying it: it reads %q", number, got)
				}
			}
			c.crash(c.all()...)
			c.start(c.all()...)
			c.expect("last", fmt.Sprint(size))
		})
	}
}
