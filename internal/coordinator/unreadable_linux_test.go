package coordinator_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/storage/backup"
)

func TestABlobThatCannotBeOpenedDoesNotStopTheBackupOfTheRest(t *testing.T) {
	r := newRig(t, 1)
	first, second := largeInput(1), largeInput(2)
	r.submit("night", nil, 1, first, second)
	barred, path := r.copies([]byte(first))[0], filepath.Join(r.dir, "nightly.tar")
	must(0, os.Remove(barred))
	if err := syscall.Mknod(barred, syscall.S_IFSOCK|0o600, 0); err != nil { // root would not mind a wrong owner
		t.Skip(err)
	}
	_, err := r.Backup(r.ctx, path)
	poorer, ok := errors.AsType[*client.PoorerBackupError](err)
	if !ok {
		t.Fatalf("it ended with %v", err)
	}
	file := must(os.Open(poorer.SavedAs))
	defer file.Close()
	if m := must(backup.Check(file)); m.Blobs != 1 || m.LostBlobs != 1 {
		t.Errorf("it saved %+v", m)
	}

	r.submit("again", nil, 1, first)
	if m := must(r.Backup(r.ctx, path)); m.Blobs != 2 {
		t.Errorf("after an upload it saved %+v", m)
	}
}
