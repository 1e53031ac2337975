package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/storage/blob/s3"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/testbed/promise"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Tests that run in parallel cannot set variables, and nodes must find these before they look for this machine's own.
func init() {
	os.Setenv("AWS_ACCESS_KEY_ID", "test")
	os.Setenv("AWS_SECRET_ACCESS_KEY", "test")
}

// An agedBucket is one in which every object is a day old.
type agedBucket struct {
	url         string
	backend     *s3mem.Backend
	refusesPuts atomic.Bool
	keepsOld    atomic.Bool // it refuses to replace or delete an object, as under a retention lock
	young       atomic.Bool // see [site.runAndAge]
	down        atomic.Bool
	sweeps      atomic.Int64 // those that have begun
}

func (b *agedBucket) Now() time.Time {
	if b.young.Load() {
		return time.Now()
	}
	return time.Now().Add(-24 * time.Hour)
}

func (b *agedBucket) Since(t time.Time) time.Duration { return b.Now().Sub(t) }

// keys leaves out the notes of what is confirmed.
func (b *agedBucket) keys() []string { return slices.DeleteFunc(b.allKeys(), isNote) }

func isNote(key string) bool { return strings.Contains(key, "/note.") }

func (b *agedBucket) allKeys() (keys []string) {
	list, _ := b.backend.ListBucket("lab", nil, gofakes3.ListBucketPage{})
	for _, o := range list.Contents {
		keys = append(keys, o.Key)
	}
	return keys
}

// giveBucket stops the nodes, and configures them with a new bucket.
func (s *site) giveBucket() *agedBucket {
	b := s.newBucket()
	for _, node := range s.Coordinators {
		node.Kill()
		s.must(s.Reconfigure(node, b.use))
	}
	return b
}

func (b *agedBucket) use(c *config.Config) { c.Bucket = &s3.Config{URL: b.url, Region: "here"} }

func (s *site) newBucket() *agedBucket {
	b := new(agedBucket)
	b.backend = s3mem.New(s3mem.WithTimeSource(b))
	s.must(b.backend.CreateBucket("lab"))
	fake := gofakes3.New(b.backend).Server()
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if b.down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if strings.HasSuffix(r.URL.Query().Get("prefix"), "/") {
			b.sweeps.Add(1)
		}
		_, absent := b.backend.HeadObject("lab", strings.TrimPrefix(r.URL.Path, "/lab/"))
		changes := r.Method == http.MethodPut || r.Method == http.MethodDelete
		if r.Method == http.MethodPut && b.refusesPuts.Load() || changes && absent == nil && b.keepsOld.Load() {
			w.WriteHeader(http.StatusForbidden)
		} else {
			fake.ServeHTTP(w, r)
		}
	}))
	s.t.Cleanup(store.Close)
	b.url = store.URL + "/lab"
	return b
}

// runAndAge lets objects have their true dates during run. It then kills the node, and makes all a day old. An output may be judged twice,
// and a node rightly stores it again if its object looks old. Only the process that stored that copy may delete it.
func (s *site) runAndAge(b *agedBucket, run func()) {
	b.young.Store(true)
	run()
	s.Coordinators[0].Kill()
	b.young.Store(false)
	for _, key := range b.keys() {
		object, err := b.backend.GetObject("lab", key, nil)
		s.must(err)
		_, err = b.backend.PutObject("lab", key, object.Metadata, object.Contents, object.Size, nil)
		s.must(err)
	}
}

func (s *site) runAndDrop(b *agedBucket, name string) {
	s.runAndAge(b, func() { s.await(s.submit(new(promise.Witness), name, 1, blobSide)) })
	s.must(s.Coordinators[0].Start())
	s.healthy() // or it may store the output again as it is dropped, and then keeps that object for two hours
	s.must(s.Until(s.t.Context(), "a drop", func() (bool, error) { _, err := s.try("drop", name); return err == nil, nil }))
}

func TestARestoredLedgerDeletesNoObjectOfTheLedgerBeforeIt(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	node, bucket := s.Coordinators[0], s.giveBucket()
	s.must(node.Start())
	s.runAndAge(bucket, func() {
		s.await(s.submit(new(promise.Witness), "before", 1, blobSide))
		s.twinstep("backup", "backup.tar")
		s.await(s.submit(new(promise.Witness), "after", 1, blobSide))
	})
	real := bucket.keys()

	s.must(node.Wipe())
	s.twinstep("restore", "backup.tar", "--replace", "--data", node.Disk())
	s.must(node.Start())
	s.healthy()
	s.must(node.Restart()) // a process takes nothing that it has just stored for old, whatever the bucket's dates say
	s.twinstep("drop", "before")
	// A node makes one sweep at a time, so the first has ended once the second begins.
	s.must(s.Until(t.Context(), "a sweep", func() (bool, error) { return bucket.sweeps.Load() > 0, nil }))
	s.runAndDrop(bucket, "restored")
	s.must(s.Until(t.Context(), "the restored ledger's own objects to go", func() (bool, error) {
		return bucket.sweeps.Load() > 1 && len(bucket.keys()) <= len(real), nil
	}))
	blobs := map[string]bool{} // two judgements at once may each store a copy
	for _, key := range real {
		blob, _, _ := strings.Cut(key, ".")
		blobs[blob] = true
	}
	if left := bucket.keys(); len(blobs) != 2 || !slices.Equal(left, real) {
		t.Errorf("of the objects %v, the bucket has %v", real, left)
	}
}

func TestADropFreesTheBucketEvenAfterARestart(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	node, bucket := s.Coordinators[0], s.giveBucket()
	s.must(node.Start())
	s.runAndAge(bucket, func() { s.run("large", blobSide) })
	s.must(node.Start())
	s.healthy() // as in runAndDrop
	s.twinstep("drop", "large")
	s.must(s.Until(t.Context(), "the bucket to be empty", func() (bool, error) { return len(bucket.keys()) == 0, nil }))
}

func TestARestoredNodeIsRecoveringUntilTheBucketHasItsBlobs(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	s.run("large", blobSide)
	s.twinstep("backup", "backup.tar")
	node, bucket := s.Coordinators[0], s.giveBucket()
	bucket.refusesPuts.Store(true)
	s.must(node.Wipe())
	s.twinstep("restore", "backup.tar", "--replace", "--data", node.Disk())
	s.must(node.Start())
	s.twinstep("status") // which it answers all the same
	if status := s.Client.Nodes(t.Context())[0].Status; status.GetState() != pb.NodeState_NODE_STATE_RECOVERING {
		t.Fatalf("with the only copies on its disk, the node is {%v}", status)
	}

	bucket.refusesPuts.Store(false)
	s.healthy()
	node.Kill()
	s.must(os.RemoveAll(filepath.Join(node.Disk(), "blobs")), node.Start())
	s.checkPromises()
}

func TestAClusterThatGetsABucketAndNewMachinesInTurnKeepsItsBlobs(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3)
	s.run("large", blobSide)
	bucket := s.newBucket()
	for i, node := range s.Coordinators {
		s.must(node.Wipe(), s.Reconfigure(node, bucket.use), node.Start())
		s.healthy()
		if len(bucket.keys()) == 0 {
			t.Fatalf("new node %d says that the next may be replaced, and the bucket is empty", i+1)
		}
	}
	s.checkPromises()
}

func TestARestoreIntoABucketLeavesNoBlobOnTheDisk(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	s.run("large", blobSide)
	s.twinstep("backup", "backup.tar")
	node, bucket := s.Coordinators[0], s.giveBucket()
	restore := []string{"restore", "backup.tar", "--replace", "--data", node.Disk(), "--config", filepath.Join("config", "node-1.conf")}
	bucket.refusesPuts.Store(true)
	s.must(node.Wipe())
	if output, err := s.try(restore...); err == nil {
		t.Fatalf("with a bucket that takes nothing: %s", output)
	}
	bucket.refusesPuts.Store(false)
	s.twinstep(restore...)
	if left, _ := filepath.Glob(filepath.Join(node.Disk(), "blobs", "??", "*")); len(left) > 0 || len(bucket.keys()) != 4 {
		t.Fatalf("the disk has %v, and the bucket %v", left, bucket.keys())
	}
	s.must(node.Start())
	s.checkPromises()

	// The objects are the restored ledger's own, so it frees them.
	s.twinstep("drop", "large")
	s.must(s.Until(t.Context(), "the bucket to be empty", func() (bool, error) { return len(bucket.keys()) == 0, nil }))
}

func TestANodeThatHadABucketDoesNotStartWithoutOne(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	node, bucket := s.Coordinators[0], s.giveBucket()
	s.must(node.Start())
	s.run("large", blobSide)
	s.must(s.Until(t.Context(), "the node to note its bucket", func() (bool, error) {
		_, err := os.Stat(filepath.Join(node.Disk(), "blobs.bucket"))
		return err == nil, nil
	}))
	node.Kill()
	s.must(s.Reconfigure(node, func(c *config.Config) { c.Bucket = nil }))
	ctx, cancel := context.WithTimeout(t.Context(), local.Patience(time.Minute))
	defer cancel()
	start := exec.CommandContext(ctx, "twinstep", "coordinator", "--config", filepath.Join("config", "node-1.conf"), "--data", node.Disk())
	start.Dir = s.dir
	if output, _ := start.CombinedOutput(); start.ProcessState.ExitCode() != 2 || !strings.Contains(string(output), "kept its blobs in a bucket") {
		t.Fatalf("it runs without its blobs: %s", output)
	}
	s.must(s.Reconfigure(node, bucket.use), node.Start())
	s.checkPromises()
}

func TestANewMachineWhoseFileLacksTheBucketDoesNotJoin(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3)
	bucket, node := s.giveBucket(), s.Coordinators[0]
	s.startEveryNode()
	s.healthy()
	s.must(node.Wipe(), s.Reconfigure(node, func(c *config.Config) { c.Bucket = nil }), node.Start())
	if _, err := s.Healthy(t.Context()); err == nil || !strings.Contains(err.Error(), "exit status 2") || !strings.Contains(err.Error(), "has no bucket") {
		t.Fatalf("the node ended with %v", err)
	}
	s.must(s.Reconfigure(node, bucket.use), node.Restart())
	s.healthy()
}

func TestANewMachineWhoseBucketLacksTheBlobsIsRecoveringUntilTheyAreKnownToBeLost(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	node := s.Coordinators[0]
	s.giveBucket()
	s.must(node.Start())
	s.run("large", blobSide)
	s.giveBucket()
	s.must(os.RemoveAll(filepath.Join(node.Disk(), "blobs")), node.Start())
	s.must(s.Until(t.Context(), "the node to doubt its bucket", func() (bool, error) {
		status := s.Client.Nodes(t.Context())[0].Status
		if status.GetState() == pb.NodeState_NODE_STATE_LEADER {
			return false, errors.New("it passes for ready")
		}
		return strings.Contains(status.GetWaitingBecause(), "the right bucket"), nil
	}))
	s.try("backup", "backup.tar")
	s.healthy()
}
