package saved

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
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
