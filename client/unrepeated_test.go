package client

import (
	"errors"
	"maps"
	"testing"
)

func TestAnOutputWhoseReplayHasDifferedIsNotSaved(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	n, earlier := nodes[0], t.TempDir()
	n.accept(t, "a", []byte("a"))
	if _, err := download(t, c, earlier); err != nil {
		t.Fatal(err)
	}
	n.mu.Lock()
	n.results[0].Recalled, n.results[0].RecallBlocked, n.results[0].ReplayDiffered = true, true, true
	n.mu.Unlock()
	for dir, want := range map[string]map[string]string{t.TempDir(): {}, earlier: {"a": "a"}} {
		got, err := download(t, c, dir)
		if missing, ok := errors.AsType[*IncompleteError](err); !ok || *missing != (IncompleteError{Jobs: 1, Unrepeated: 1}) || !maps.Equal(got, want) {
			t.Errorf("the folder has %v, and not %v: %v", got, want, err)
		}
	}
}
