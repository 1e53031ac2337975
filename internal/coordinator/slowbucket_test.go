package coordinator_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/storage/blob/s3"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestASweepSparesASubmissionThatTheBucketTakesHoursFor(t *testing.T) {
	digestOf := func(i int) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(largeInput(i)))) }
	backend := s3mem.New()
	must(0, backend.CreateBucket("lab"))
	fake := gofakes3.New(backend).Server()
	var waiting, swept atomic.Bool
	proceed := make(chan struct{})
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Query().Get("prefix"), "/") { // which follows the sweep of the cache
			swept.Store(true)
		}
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, digestOf(1)) && !waiting.Swap(true) {
			<-proceed
		}
		fake.ServeHTTP(w, request)
	}))
	t.Cleanup(store.Close)
	r := newRig(t, 1, func(c *config.Config) { c.Bucket = &s3.Config{URL: store.URL + "/lab", Region: "here"} })
	r.hire("north", "")
	r.hire("south", "")
	r.submit("spare", nil, 2, "nx=64 ny=64 seed=1 wind=100")
	must(r.Wait(r.ctx, "spare"))

	var submitting sync.WaitGroup
	submitting.Go(func() { r.submit("night", nil, 1, largeInput(1), largeInput(2)) })
	defer submitting.Wait()
	defer close(proceed)
	r.until("the bucket is given the first input", waiting.Load)
	for _, path := range slices.Concat(r.blobFiles(digestOf(1)), r.blobFiles(digestOf(2))) {
		must(0, os.Chtimes(path, time.Time{}, time.Now().Add(-3*time.Hour)))
	}
	must(r.DropOutputs(r.ctx, "spare"))
	r.until("a sweep", swept.Load)
	objects := must(backend.ListBucket("lab", nil, gofakes3.ListBucketPage{})).Contents
	for _, digest := range []string{digestOf(1), digestOf(2)} {
		if r.blobFiles(digest) == nil && !slices.ContainsFunc(objects, func(o *gofakes3.Content) bool { return strings.Contains(o.Key, digest) }) {
			t.Error("an input was swept before it could be named")
		}
	}
}

// The ledger gives a temporary program up a day after its last batch has ended and been dropped.
// That may be during another submission, so the test deletes the object as the sweep then would.
func TestASubmissionMakesItsTemporaryProgramDurableLikeAnInput(t *testing.T) {
	backend := s3mem.New()
	must(0, backend.CreateBucket("lab"))
	store := httptest.NewServer(gofakes3.New(backend).Server())
	t.Cleanup(store.Close)
	r := newRig(t, 1, func(c *config.Config) { c.Bucket = &s3.Config{URL: store.URL + "/lab", Region: "here"} })
	r.until("the node has filled the bucket", func() bool { return r.Nodes(r.ctx)[0].Status.GetState() == pb.NodeState_NODE_STATE_LEADER })
	code := must(os.ReadFile("../sandbox/wasm/testdata/ocean.wasm"))
	program := must(r.AddProgram(r.ctx, "mine", client.Program{Builds: map[string][]byte{"wasm": code}, StepLimit: time.Hour, Temporary: true}))
	objects := func() []*gofakes3.Content {
		all := must(backend.ListBucket("lab", nil, gofakes3.ListBucketPage{})).Contents
		return slices.DeleteFunc(all, func(o *gofakes3.Content) bool { return strings.Contains(o.Key, "/note.") })
	}
	must(backend.DeleteObject("lab", objects()[0].Key))
	must(r.Submit(r.ctx, "night", []client.Job{{Name: "j", Program: program.Name, Steps: 9, Input: []byte("nx=2 ny=2 seed=0 wind=0")}}, nil))
	if len(objects()) == 0 {
		t.Error("the batch was confirmed without its program")
	}
}
