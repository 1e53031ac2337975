package client

import (
	"errors"
	"maps"
	"os"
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

func TestOutputsYieldsOneWhoseReplayHasDifferedAsRecalled(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	nodes[0].accept(t, "a", []byte("a"))
	r := nodes[0].results[0]
	r.Recalled, r.RecallBlocked, r.ReplayDiffered = true, true, true
	for o, err := range c.Outputs(t.Context(), "mon") {
		if err == nil && o.Recalled && string(o.Data) == "a" {
			return
		}
	}
	t.Error("it was left out")
}

func TestAChangedCopyOfAnOutputWhoseReplayHasDifferedIsReplaced(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	nodes[0].accept(t, "a", []byte("a"))
	r, dir := nodes[0].results[0], t.TempDir()
	r.Recalled, r.RecallBlocked, r.ReplayDiffered = true, true, true
	if err := os.WriteFile(dir+"/a", []byte("a, and a note"), 0o666); err != nil {
		t.Fatal(err)
	}
	if got, err := download(t, c, dir); got["a"] != "a" || !errors.As(err, new(*IncompleteError)) {
		t.Errorf("the folder has %v: %v", got, err)
	}
}
