//go:build unix

package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var fiveSections = make(trace.Prefix, 5*32)

func newEstate(t *testing.T, shared string, steps uint64, sections ...int) *estate {
	w := &worker{cfg: Config{SharedDir: shared}}
	e := w.estateOf(&pb.Task{Spec: &pb.Spec{Steps: steps}, Inherits: &pb.Inheritance{Prefix: fiveSections}})
	for _, n := range sections {
		if err := e.add(fiveSections.Cut(n), time.Duration(n)*time.Minute, strings.NewReader(fmt.Sprint("after ", n))); err != nil {
			t.Fatal(err)
		}
	}
	return e
}

func TestAnHeirTakesTheLatestOfTheTwoSnapshotsThatItsPrefixCovers(t *testing.T) {
	shared := t.TempDir()
	newEstate(t, shared, 1000, 1, 2, 4)
	for signed, want := range map[int]int{5: 4, 4: 4, 3: 2, 1: 0} {
		var got bytes.Buffer
		b, err := newEstate(t, shared, 1000).take(t.Context(), signed, &got)
		if b != (bequest{want, time.Duration(want) * time.Minute}) || (err == nil) != (want > 0) || want > 0 && got.String() != fmt.Sprint("after ", want) {
			t.Errorf("with %d sections signed it got %v and %q: %v", signed, b, &got, err)
		}
	}
}

func TestARunThatIsCalledOffDoesNotWaitForAFolderThatHangs(t *testing.T) {
	e := newEstate(t, t.TempDir(), 1000, 1)
	if err := syscall.Mkfifo(e.path(fiveSections), 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := e.take(ctx, 5, new(bytes.Buffer)); !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
	os.WriteFile(e.path(fiveSections), nil, 0) // which lets its reader go
}

func TestOnlySnapshotsThatNobodyHasClaimedAreRemoved(t *testing.T) {
	shared := t.TempDir()
	calledOff, claimed, orphan := newEstate(t, shared, 1000, 1, 2), newEstate(t, shared, 2000, 1, 2), newEstate(t, shared, 3000, 1)
	heirs, owners := newEstate(t, shared, 2000, 3).latest, filepath.Join(shared, "twinstep-notes")
	old := time.Now().Add(-orphanAge - time.Second)
	if err := errors.Join(os.Mkdir(owners, 0o700), os.Chtimes(owners, old, old), os.Chtimes(orphan.dir, old, old)); err != nil {
		t.Fatal(err)
	}
	calledOff.removeUnlessClaimed()
	claimed.removeUnlessClaimed()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	(&worker{cfg: Config{SharedDir: shared}, ctx: ctx}).sweepShared()
	for path, stays := range map[string]bool{calledOff.dir: false, orphan.dir: false, heirs: true, owners: true} {
		if _, err := os.Stat(path); (err == nil) != stays {
			t.Errorf("%s should stay: %v; %v", path, stays, err)
		}
	}
}

func TestOnlyThoseWhoMayWriteToTheSharedFolderCanReadASnapshot(t *testing.T) {
	for mode, want := range map[fs.FileMode]fs.FileMode{0o755: 0o600, 0o775: 0o660, 0o777: 0o666, 0o777 | fs.ModeSticky: 0o600} {
		shared := t.TempDir()
		os.Chmod(shared, mode)
		if info, err := os.Stat(newEstate(t, shared, 1000, 1).latest); err != nil || info.Mode() != want {
			t.Errorf("in a folder of mode %v it is %v: %v", mode, info, err)
		}
	}
}

func TestAFastClockRemovesNoOtherMachinesSnapshots(t *testing.T) {
	shared, now := t.TempDir(), time.Now()
	e := newEstate(t, shared, 1000, 1)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now.Round(0).Add(2 * orphanAge)))
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		(&worker{cfg: Config{SharedDir: shared}, ctx: ctx}).sweepShared()
	})
	if _, err := os.Stat(e.latest); err != nil {
		t.Error(err)
	}
}

func TestARunLeavesTheSnapshotsOfTheSameJobInAnotherBatch(t *testing.T) {
	shared := t.TempDir()
	other, e := newEstate(t, shared, 1000, 1), newEstate(t, shared, 1000)
	e.task.Attempt, e.task.Inherits.Attempt = 8, 7
	for n := range 3 {
		if err := e.add(fiveSections.Cut(n+1), 0, strings.NewReader("")); err != nil {
			t.Fatal(err)
		}
	}
	e.remove()
	if left, _ := filepath.Glob(filepath.Join(e.dir, "*")); len(left) != 1 || left[0] != other.latest {
		t.Error("left:", left)
	}
}
