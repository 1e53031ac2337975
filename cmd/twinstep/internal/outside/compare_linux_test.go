package outside

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

func TestANamedPipeThatARunHasLeftIsComparedAsAnEmptyFile(t *testing.T) {
	dirs := [2]string{t.TempDir(), t.TempDir()}
	for name, inJail := range map[string]string{"pipe": "", "file": "text"} {
		if err := os.WriteFile(filepath.Join(dirs[0], name), []byte(inJail), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := syscall.Mkfifo(filepath.Join(dirs[1], name), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	_, differences, err := Compare(dirs, home.Keep{})
	if err != nil || len(differences) != 1 || differences[0].Name != "file" {
		t.Fatalf("%v, with the error %v", differences, err)
	}
	if left, err := Remaining(dirs, differences, Between(dirs[0], dirs[0])); err != nil || len(left) != 1 {
		t.Errorf("%v remain, with the error %v", left, err)
	}
}
