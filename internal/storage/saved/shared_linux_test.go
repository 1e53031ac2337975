package saved

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/twinstep/twinstep/internal/storage/workspace"
)

func TestWhoeverMayWriteInAFolderMayAddToItsRecord(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	for folder, want := range map[fs.FileMode]fs.FileMode{0o755: 0o644, 0o775: 0o664, 0o777 | fs.ModeSticky: 0o666} {
		dir := t.TempDir()
		for _, write := range []func(string) error{func(dir string) error { return Add(dir, Output{Name: "a"}) }, Tidy} {
			if err := errors.Join(os.Chmod(dir, folder), write(dir)); err != nil {
				t.Fatal(err)
			}
			if info, _ := os.Stat(filepath.Join(dir, workspace.RecordName)); info.Mode() != want {
				t.Errorf("in a folder with %v, the record has %v", folder, info.Mode())
			}
		}
	}
}

func TestColleaguesAddToARecordFromBeforeItsFolderWasShared(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	if err := errors.Join(Add(".", Output{Name: "first"}), os.Chmod(workspace.RecordName, 0o444), os.Chmod(dir, 0o777)); err != nil {
		t.Fatal(err)
	}
	var colleagues sync.WaitGroup
	for _, name := range []string{"a", "b", "c", "d"} {
		colleagues.Go(func() {
			runtime.LockOSThread() // which ends with the goroutine
			const nobody = 65534
			syscall.Setfsuid(nobody) // no mode stops root
			if err := Add(".", Output{Name: name}); err != nil {
				t.Error(err)
			}
		})
	}
	colleagues.Wait()
	if outputs, err := Read("."); err != nil || len(outputs) != 5 {
		t.Errorf("the record has %v, %v", outputs, err)
	}
}
