package coordinator_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAWorkerGetsAnotherTestWhenTheBatchOfItsFirstIsCancelled(t *testing.T) {
	long.Test(t)
	r := newRig(t, 1)
	r.submit("first", nil, 100, largeInput(1))
	p := r.puppet("north")
	// It never finishes a test, like a worker that is still downloading the input.
	awaitTestOn := func(input string) {
		want := content.Of([]byte(input))
		r.until("it is tested on the batch that is running", func() bool {
			probes := must(p.say(&pb.Report{})).Probes
			return len(probes) > 0 && bytes.Equal(probes[0].Spec.Input.Sha256, want.Sha256)
		})
		must(0, transfer.Download(r.ctx, p.web, r.url(), content.Digest(want), int64(want.Size), io.Discard))
	}
	awaitTestOn(largeInput(1))
	r.submit("second", nil, 100, largeInput(2))
	must(r.Cancel(r.ctx, "first"))
	awaitTestOn(largeInput(2))
}

func TestAWorkerGetsAnotherTestWhenTheInputOfItsFirstIsLost(t *testing.T) {
	long.Test(t)
	r := newRig(t, 1)
	r.submit("night", nil, 100, largeInput(1), largeInput(2))
	p := r.puppet("north")
	var first *pb.Content
	probed := func() *pb.Content {
		if probes := must(p.say(&pb.Report{})).Probes; len(probes) > 0 {
			return probes[0].Spec.Input
		}
		return nil
	}
	r.until("it is tested", func() bool { first = probed(); return first != nil })
	time.Sleep(time.Second) // in which the node sets tests on the other job too
	must(0, os.Remove(r.blobFiles(hex.EncodeToString(first.Sha256))[0]))
	if transfer.Download(r.ctx, p.web, r.url(), content.Digest(first), int64(first.Size), io.Discard) == nil {
		t.Fatal("the input was not lost")
	}
	r.until("it is tested on the other job", func() bool {
		input := probed()
		return input != nil && !bytes.Equal(input.Sha256, first.Sha256)
	})
}

func TestACancelledJobThatHangsDoesNotKeepItsProgramFromBeingTested(t *testing.T) {
	long.Test(t)
	r := newRig(t, 1)
	rogue := r.addModule("rogue").Name
	must(r.Submit(r.ctx, "stuck", []client.Job{{Name: "j", Program: rogue, Steps: 8, Input: []byte("loop")}}, nil))
	p := r.puppet("north")
	p.platforms = []string{"wasm"}
	time.Sleep(time.Second) // in which the node starts on the endless loop
	must(r.Cancel(r.ctx, "stuck"))
	must(r.Submit(r.ctx, "mended", []client.Job{{Name: "j", Program: rogue, Steps: 8, Input: []byte("fine")}}, nil))
	r.until("it is tested", func() bool { return len(must(p.say(&pb.Report{})).Probes) > 0 })
}

func TestCancelledJobsThatHangDoNotKeepTheRefereeTimingThem(t *testing.T) {
	long.Test(t)
	r := newRig(t, 1)
	rogue := r.addModule("rogue").Name
	submit := func(batch, input string) {
		must(r.Submit(r.ctx, batch, []client.Job{{Name: "j", Program: rogue, Steps: 8, Input: []byte(input)}}, nil))
	}
	r.hire("north", "")
	r.hire("south", "")
	submit("admission", "fine")
	must(r.Wait(r.ctx, "admission"))
	// Timing a job and setting a test share a few places at the referee.
	for i := range 5 {
		batch := fmt.Sprint("stuck-", i)
		submit(batch, "loop")
		r.until("it is granted", func() bool { return len(r.job(batch, "j").Attempts) > 0 })
		time.Sleep(100 * time.Millisecond) // in which the referee starts on it too
		must(r.Cancel(r.ctx, batch))
	}
	r.submit("night", nil, 100, "nx=2 ny=2 seed=0 wind=0")
	must(r.Wait(r.ctx, "night"))
}

func TestANodeTellsAWorkerThatItHasCaughtUp(t *testing.T) {
	newRig(t, 1).puppet("north").await("its orders are current", (*pb.Orders).GetCurrent)
}
