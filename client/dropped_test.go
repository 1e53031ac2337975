package client

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAfterADropOnlyTheOutputThatHasTheAlarmIsMovedAside(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	n, dir := nodes[0], t.TempDir()
	n.batch = &pb.Batch{Name: "mon", DroppedMs: 1}
	for name, copied := range map[string]string{"a": "wrong", "b": "from a retry"} {
		n.accept(t, name, []byte("wrong"))
		if err := os.WriteFile(filepath.Join(dir, name), []byte(copied), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	n.results[0].Alarm, n.results[1].Alarm = true, true
	var last error
	for _, last = range c.Download(t.Context(), "mon", dir) {
	}
	left := map[string]bool{}
	for _, name := range []string{"a", "b"} {
		_, err := os.Stat(filepath.Join(dir, name))
		left[name] = err == nil
	}
	if missing, ok := errors.AsType[*IncompleteError](last); !ok || missing.Alarmed != 2 || !maps.Equal(left, map[string]bool{"a": false, "b": true}) {
		t.Errorf("it has left %v: %v", left, last)
	}
}
