package coordinator_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	"github.com/twinstep/twinstep/internal/sandbox/native"
	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/testbed/known"
)

// submitCopyOfLostInput gives a job "rain" or its directory, loses that, and submits the same bytes with another time.
func submitCopyOfLostInput(t *testing.T, given string) error {
	jailtest.Require(t, native.Probe())
	build := whole.Build{Function: "day", Every: 1}
	build.Executable = must(os.ReadFile(jailtest.Compile(t, "../../cmd/twinstep/testdata/river.c", "-static")))
	r, dir := newRig(t, 1), t.TempDir()
	must(r.AddProgram(r.ctx, "river", client.Program{Builds: map[string][]byte{"linux/amd64": build.Pack()}, MemoryBytes: 16 << 20, DiskBytes: 1 << 20}))
	rain, input := filepath.Join(dir, "rain"), filepath.Join(dir, given)
	must(0, os.WriteFile(rain, bytes.Repeat([]byte("rain"), content.MaxInlineBytes), 0o600))
	submit := func() error {
		_, err := r.Submit(r.ctx, "night", []client.Job{{Name: "m", Program: "river", Steps: 1, Files: []client.File{{Path: input}}}}, nil)
		return err
	}
	must(0, submit())
	pack := must(spool.InputOfPath(input))
	r.rot(must(io.ReadAll(io.NewSectionReader(pack, 0, int64(pack.Content.Size)))), 1)
	r.hire("north", "")
	r.hire("south", "")
	if _, err := r.Wait(r.ctx, "night"); !errors.Is(err, client.ErrParked) {
		t.Fatalf("the wait for a batch with a lost input got %v", err)
	}

	must(0, os.Chtimes(rain, time.Time{}, time.Now().Add(-time.Hour)))
	if err := submit(); err != nil {
		return err
	}
	_, err := r.Wait(r.ctx, "night")
	return err
}

func TestALostFileIsBroughtBackByACopyWithAnotherTime(t *testing.T) {
	if err := submitCopyOfLostInput(t, "rain"); err != nil {
		t.Error(err)
	}
}

func TestACopyThatCannotBringALostDirectoryBackIsRefusedWithTheWayOut(t *testing.T) {
	if err := submitCopyOfLostInput(t, "."); err == nil || !strings.Contains(err.Error(), "under a new name") {
		t.Errorf("got %v", err)
	}
}

func TestKnownBugALostDirectoryIsBroughtBackByACopyWithOtherTimes(t *testing.T) {
	known.Failing(t, "clients-15", "these files have other times")
	if err := submitCopyOfLostInput(t, "."); err != nil {
		t.Error(err)
	}
}
