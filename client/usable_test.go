package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestARecalledLegIsNoSuccessWhileItsJobRuns(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	nodes[0].accept(t, "a", []byte("state"))
	nodes[0].leg, nodes[0].results[0] = nodes[0].results[0].Result, &pb.JobResult{Name: "a", Recalled: true}
	for _, err := range []error{c.SaveLeg(t.Context(), "mon", "a", 2, filepath.Join(t.TempDir(), "leg")), c.WriteOutput(t.Context(), io.Discard, "mon", "a")} {
		if doubt, _ := errors.AsType[*IncompleteError](err); doubt == nil || doubt.Recalled != 1 {
			t.Error("got", err)
		}
	}
}

func TestAnEarlyOutputOutlastsAnInterruptionAndIsCheckedBeforeItIsNamed(t *testing.T) {
	for _, interrupts := range []bool{true, false} {
		c, nodes := fakeCluster(t, 1)
		nodes[0].accept(t, "a", large(1))
		dir := t.TempDir()
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		var early []string
		for range c.DownloadAfter(ctx, "mon", dir, func(context.Context) error {
			for ; early == nil; time.Sleep(10 * time.Millisecond) {
				early, _ = filepath.Glob(filepath.Join(dir, ".partial-*", "outputs", "[a-z]*"))
			}
			if interrupts {
				interrupt()
				return ctx.Err()
			}
			return os.Truncate(early[0], 0)
		}) {
		}
		path := map[bool]string{true: early[0], false: filepath.Join(dir, "a")}[interrupts]
		if data, _ := os.ReadFile(path); !bytes.Equal(data, large(1)) {
			t.Errorf("%s has %d bytes", path, len(data))
		}
	}
}

func TestAFolderIsWhereTheSystemSaysThatItIs(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	nodes[0].accept(t, "a", []byte("new"))
	lab, far := t.TempDir(), t.TempDir()
	if err := errors.Join(os.Mkdir(far+"/run", 0o777), os.Mkdir(lab+"/outputs", 0o777), os.Symlink(far+"/run", lab+"/run")); err != nil {
		t.Skip(err)
	}
	for range c.DownloadTo(t.Context(), "mon", &Folder{Path: lab + "/run/../outputs"}, func(context.Context) error { return nil }) {
	}
	if data, err := os.ReadFile(far + "/outputs/a"); string(data) != "new" {
		t.Error(err)
	}
}

func TestOutputsAsTheyComeEndOnAParkedBatchThoughOneIsLost(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	n := nodes[0]
	n.accept(t, "a", []byte("a"))
	// A pause ends the watch after one look, so that this test cannot hang.
	n.results[0].Lost, n.batch, n.parked = true, &pb.Batch{Name: "mon", Jobs: 2, Accepted: 1, Paused: "yes"}, []string{"mon"}
	var last error
	for _, last = range c.SelectOutputs(t.Context(), "mon", Selection{AsTheyCome: true}) {
	}
	if !errors.Is(last, ErrParked) {
		t.Error("got", last)
	}
}
