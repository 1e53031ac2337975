package coordinator_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// rot flips a bit in every node's copy of a blob.
func (r *rig) rot(data []byte, nodes int) {
	r.until("every node has the blob", func() bool { return len(r.copies(data)) == nodes })
	rotten := bytes.Clone(data)
	rotten[len(rotten)/2] ^= 1
	for _, path := range r.copies(data) {
		must(0, os.WriteFile(path, rotten, 0o600))
	}
}

func TestAnOutputThatRotsOnEveryNodeIsComputedAgain(t *testing.T) {
	r := newRig(t, 3)
	r.hire("north", "")
	r.hire("south", "")
	r.submit("night", nil, 20, largeInput(1), largeInput(2))
	must(r.Wait(r.ctx, "night"))
	for _, name := range []string{"north", "south", "referee/node-1", "referee/node-2", "referee/node-3"} {
		must(r.TakeAction(r.ctx, name, pb.Action_ACTION_DRAIN))
	}
	output, dir := trueOutput(largeInput(1), 20), t.TempDir()
	r.rot(output, 3)

	_, err := last(r.Download(r.ctx, "night", dir))
	if missing, _ := errors.AsType[*client.IncompleteError](err); missing == nil || missing.Lost != 1 || len(must(os.ReadDir(dir))) != 1 {
		t.Fatalf("the download should save one output, and miss the other: %v", err)
	}
	r.until("status shows the loss", func() bool { return must(r.Batch(r.ctx, "night")).LostOutputs == 1 })
	must(r.TakeAction(r.ctx, "north", pb.Action_ACTION_REINSTATE))
	if b := must(r.Wait(r.ctx, "night")); !client.Whole(b) {
		t.Fatalf("the batch is %v", b)
	}
	if must(last(r.Download(r.ctx, "night", dir))); !bytes.Equal(must(os.ReadFile(filepath.Join(dir, "j0"))), output) {
		t.Error("the output is not the accepted one")
	}
}

func TestJobsWhoseInputIsLostAreParkedUntilItIsUploadedAgain(t *testing.T) {
	long.Test(t)
	r := newRig(t, 1)
	input := largeInput(1)
	submit := func() { r.submit("night", nil, 20, input, input, input, input, input, input) }
	submit()
	r.rot([]byte(input), 1)
	r.hire("north", "")
	r.hire("south", "")
	r.submit("other", nil, 20, "nx=4 ny=4 seed=1 wind=100")
	if b := must(r.Wait(r.ctx, "other")); !client.Whole(b) {
		t.Fatalf("the other batch is %v", b)
	}
	r.until("status gives the reason", func() bool {
		return strings.Contains(must(r.Waits(r.ctx))["night"], " needs its input, which is lost; run the same")
	})
	for _, w := range collect(r.Workers(r.ctx)) {
		if w.Running > 0 || w.Worker.SuspicionMilli > 0 {
			t.Errorf("a parked job weighs on %v", w)
		}
	}
	if _, err := r.Wait(r.ctx, "night"); !errors.Is(err, client.ErrParked) {
		t.Errorf("the wait for a batch that cannot end got %v", err)
	}
	submit()
	if b := must(r.Wait(r.ctx, "night")); !client.Whole(b) {
		t.Errorf("the batch is %v", b)
	}
}
