package coordinator_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	"github.com/twinstep/twinstep/internal/storage/blob/s3"
	"github.com/twinstep/twinstep/internal/storage/evidence"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Tests that run in parallel cannot set variables, and the S3 client must find
// these before it looks for this machine's own.
func init() {
	os.Setenv("AWS_ACCESS_KEY_ID", "test")
	os.Setenv("AWS_SECRET_ACCESS_KEY", "test")
}

// largeInput is a blob, and so are its job's states.
func largeInput(seed int) string {
	return fmt.Sprintf("nx=64 ny=64 seed=%s%d wind=100", strings.Repeat("0", content.MaxInlineBytes), seed)
}

func (r *rig) blobFiles(name string) []string {
	return must(filepath.Glob(filepath.Join(r.dir, "node*", "blobs", "??", name)))
}

func (r *rig) copies(data []byte) []string {
	return r.blobFiles(hex.EncodeToString(content.Of(data).Sha256))
}

func TestADropFreesWhatNothingElseNeedsAndChangesNoResult(t *testing.T) {
	long.Test(t)
	r := newRig(t, 3)
	disputed, shared, own := largeInput(1), largeInput(2), largeInput(3)
	r.hire("north", "")
	r.hire("rogue", "lie:step=123")
	r.submit("disputed", nil, 300, disputed)
	r.until("the liar is named", func() bool { return len(collect(r.Verdicts(r.ctx, ""))) > 0 })
	if _, err := r.DropOutputs(r.ctx, "disputed"); err == nil {
		t.Fatal("a batch was dropped before it had ended")
	}
	r.hire("south", "")
	r.submit("old", nil, 300, shared, own, "nx=8 ny=8 seed=1 wind=100")
	r.submit("new", nil, 200, shared)
	for _, batch := range []string{"disputed", "old", "new"} {
		must(r.Wait(r.ctx, batch))
	}
	results := collect(r.Results(r.ctx, "old"))
	kept := [][]byte{[]byte(disputed), []byte(shared), trueOutput(shared, 200), []byte(own)} // a recall may need the last
	freed := [][]byte{trueOutput(own, 300), trueOutput(shared, 300), trueOutput(disputed, 300)}
	r.until("every node has every blob", func() bool {
		return !slices.ContainsFunc(append(kept, freed...), func(data []byte) bool { return len(r.copies(data)) < 3 })
	})
	r.ageBlobs()
	must(0, os.Remove(r.copies(kept[2])[0])) // and is missed at the same stocktaking

	must(r.DropOutputs(r.ctx, "disputed"))
	must(r.DropOutputs(r.ctx, "old"))
	must(r.DropOutputs(r.ctx, "old"))
	r.until("only what is needed is left, and all of it", func() bool {
		return !slices.ContainsFunc(freed, func(data []byte) bool { return len(r.copies(data)) > 0 }) &&
			!slices.ContainsFunc(kept, func(data []byte) bool { return len(r.copies(data)) < 3 })
	})

	if !slices.EqualFunc(results, collect(r.Results(r.ctx, "old")), func(a, b *pb.JobResult) bool { return proto.Equal(a, b) }) {
		t.Error("the results have changed")
	}
	var err error
	for _, err = range r.Download(r.ctx, "old", t.TempDir()) {
	}
	if err == nil || errors.Is(err, client.ErrDamaged) || !strings.Contains(err.Error(), `outputs of batch "old" were dropped`) {
		t.Errorf("downloading them: %v", err)
	}
	var file bytes.Buffer
	must(0, r.WriteEvidence(r.ctx, &file, collect(r.Verdicts(r.ctx, "disputed"))[0].Id))
	must(evidence.Verify(r.ctx, &file, referee.By(ocean.Program{})))
}

func TestADroppedBatchCanStillBeAuditedForADay(t *testing.T) {
	r := newRig(t, 1)
	r.hire("north", "")
	r.hire("south", "")
	r.submit("night", nil, 10, largeInput(2), "nx=8 ny=8 seed=1 wind=100")
	must(r.Wait(r.ctx, "night"))
	must(r.DropOutputs(r.ctx, "night"))
	if audit := must(last(r.Audit(r.ctx, &pb.AuditRequest{Owner: "north"}))); audit.Confirmed != 2 || audit.LeftOut != 0 {
		t.Errorf("the audit is %v", audit)
	}
}

func TestWithABucketOutputsOutliveEveryNodesCopies(t *testing.T) {
	long.Test(t)
	backend := s3mem.New()
	must(0, backend.CreateBucket("lab"))
	store := httptest.NewServer(gofakes3.New(backend).Server())
	t.Cleanup(store.Close)
	r := newRig(t, 3, func(c *config.Config) { c.Bucket = &s3.Config{URL: store.URL + "/lab"} })
	input := largeInput(1)
	r.submit("night", nil, 100, input, input)
	wipe := func() {
		for _, path := range r.blobFiles("*") {
			os.Remove(path)
		}
	}
	wipe()
	r.hire("north", "")
	r.hire("south", "")
	must(r.Wait(r.ctx, "night"))
	wipe()
	if outputs := r.outputs("night"); len(outputs) != 2 || !bytes.Equal(outputs["j1"], trueOutput(input, 100)) {
		t.Error("an output is missing or wrong")
	}
}

func TestABatchThatFitsNoWorkerWaitsWithoutHoldingUpOthers(t *testing.T) {
	r := newRig(t, 1)
	large := "nx=256 ny=256 seed=1 wind=100"
	r.submit("large", &pb.BatchOptions{Priority: 1}, 4, large, large)
	r.puppet("early").await("a large job has been made a test", func(o *pb.Orders) bool { return len(o.Probes) > 0 })
	small := func(cfg *worker.Config) { cfg.MemoryBytes = worker.OwnBytes + 1<<20 }
	r.hire("north", "", small)
	r.hire("south", "", small)
	r.submit("small", nil, 100, "nx=8 ny=8 seed=1 wind=100")
	if b := must(r.Wait(r.ctx, "small")); b.Accepted != 1 {
		t.Fatalf("the small batch is %v", b)
	}
	r.hire("east", "")
	r.hire("west", "")
	for _, owner := range []string{"east", "west"} { // so that they hold enough of the weight for a draw
		must(0, r.DeclareOwner(r.ctx, owner, 96))
	}
	must(r.Wait(r.ctx, "large"))
	for _, result := range collect(r.Results(r.ctx, "large")) {
		if owners := result.Result.Owners; !slices.Equal(owners, []string{"east", "west"}) {
			t.Errorf("%v vouched for a large job", owners)
		}
	}
}

func TestATrustedReplayMakesNoSecondCopyOfItsInput(t *testing.T) {
	r := newRig(t, 1)
	r.hire("north", "")
	r.hire("south", "")
	r.submit("night", nil, 10, largeInput(2))
	must(r.Wait(r.ctx, "night"))
	audit := must(last(r.Audit(r.ctx, &pb.AuditRequest{Owner: "north"})))
	if copies := must(filepath.Glob(filepath.Join(r.dir, "node1", "replays", "inputs", "[0-9a-f]*"))); audit.Confirmed != 1 || len(copies) > 0 {
		t.Errorf("after the audit %v, the node's worker has %v", audit, copies)
	}
}
