// Package outputs has what the commands that save outputs share: the wait for a batch, and the guards of a folder.
package outputs

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/saved"
	"github.com/twinstep/twinstep/internal/storage/workspace"
)

// LockFolder makes a folder of outputs, and keeps other commands from saving in it until unlock is called or the process ends.
func LockFolder(dir string) (unlock func(), err error) {
	if unlock, err = workspace.Lock(dir); err == nil {
		_ = saved.Tidy(dir) // a longer record says the same
	}
	return unlock, err
}

// AwaitFolder is lockFolder that waits for its turn.
func AwaitFolder(ctx context.Context, dir string) (unlock func(), err error) {
	const gap = 100 * time.Millisecond
	for first := true; ; first = false {
		if unlock, err = LockFolder(dir); err != workspace.ErrInUse {
			return unlock, err
		}
		if first {
			terminal.Note("Waiting for %s, since %v.", dir, err)
		}
		if !notify.Sleep(ctx, gap) {
			return nil, ctx.Err()
		}
	}
}

func NoteMoved(f *client.Folder) {
	if f.Stale > 0 {
		terminal.Note("Moved %s into %s, so that nothing older passes for an output. Remove that folder if you need none of it.", terminal.Count(f.Stale, "older file"), f.StaleDir)
	}
}

// CheckOutputFolder reports whether dir can be written to or made. It does not make it.
func CheckOutputFolder(dir string) error {
	if dir == "" {
		return errors.New("it is empty")
	}
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		dir = filepath.Dir(filepath.Clean(dir))
	}
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	probe, err := os.MkdirTemp(dir, ".partial-")
	if err != nil {
		return err
	}
	return os.Remove(probe)
}

// CheckUnused keeps a mistyped --out, such as the folder of the inputs, from being replaced.
func CheckUnused(path string) error {
	if inside, _ := os.ReadDir(path); len(inside) > 0 {
		return cli.BadInput(fmt.Errorf("--out: %s is not empty", path))
	}
	return nil
}
