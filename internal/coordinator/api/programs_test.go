package api

import "testing"

func TestAProgramMayUseAQuarterOfANodesMemoryAndAlwaysTheDefault(t *testing.T) {
	for _, c := range []struct {
		programMiB, nodeMiB uint64
		allowed             bool
	}{
		{256, 3800, true}, {950, 3800, true}, {951, 3800, false},
		{256, 512, true}, {257, 512, false},
		{4096, 0, true}, // the node cannot tell how much it has
	} {
		if err := checkMemory(c.programMiB<<20, c.nodeMiB<<20); (err == nil) != c.allowed {
			t.Errorf("%d MiB on a node with %d: %v", c.programMiB, c.nodeMiB, err)
		}
	}
}
