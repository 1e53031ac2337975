package workspace

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAnAbandonedFolderIsTakenOver(t *testing.T) {
	dir := t.TempDir()
	open := func() (string, func()) {
		path, remove, err := Open(dir, "a")
		if err != nil {
			t.Fatal(err)
		}
		return path, func() { remove(false) }
	}
	live, removeLive := open()
	for _, left := range []string{".partial-a-0", ".partial-a-1", ".partial-b-0"} {
		if err := os.MkdirAll(filepath.Join(dir, left, "half"), 0o777); err != nil {
			t.Fatal(err)
		}
	}
	taken, remove := open()
	if taken == live || !exists(filepath.Join(taken, "half")) {
		t.Errorf("it took %s", taken)
	}
	if remove(); !exists(live) {
		t.Error("it removed a folder that is in use")
	}
	removeLive()
	if left, _ := os.ReadDir(dir); len(left) != 1 || left[0].Name() != ".partial-b-0" {
		t.Errorf("%v are left", left)
	}
}
