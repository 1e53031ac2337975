package s3_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/blob/s3"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A server is S3 on loopback, with a clock that can be set back.
type server struct {
	t      *testing.T
	url    string
	ageMin atomic.Int64 // of what is stored from now on
	// before, if set, sees each request first, and may answer it.
	before atomic.Pointer[func(http.ResponseWriter, *http.Request) http.ResponseWriter]
}

func (s *server) Now() time.Time {
	return time.Now().Add(-time.Duration(s.ageMin.Load()) * time.Minute)
}
func (s *server) Since(t time.Time) time.Duration { return s.Now().Sub(t) }

func newServer(t *testing.T) *server {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	s := &server{t: t}
	backend := s3mem.New(s3mem.WithTimeSource(s))
	if err := backend.CreateBucket("lab"); err != nil {
		t.Fatal(err)
	}
	fake := gofakes3.New(backend).Server()
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if before := s.before.Load(); before != nil {
			w = (*before)(w, r)
		}
		if w != nil {
			fake.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(web.Close)
	s.url = web.URL + "/lab/some/prefix"
	return s
}

func (s *server) intercept(f func(http.ResponseWriter, *http.Request) http.ResponseWriter) {
	s.before.Store(&f)
}

type node struct {
	*blob.Cluster
	store  *blob.Store
	bucket *s3.Bucket
}

func (s *server) node(cluster string) node {
	n := node{store: must(blob.Open(s.t.TempDir())), bucket: must(s3.Open(s3.Config{URL: s.url, Region: "here"}, cluster))}
	n.Cluster = blob.NewCluster(n.store, nil, nil, slog.New(slog.DiscardHandler))
	n.UseBucket(n.bucket)
	return n
}

func noise(seed byte, n int) []byte {
	data := make([]byte, n)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func (n node) spread(data []byte) error {
	d, size := sha256.Sum256(data), int64(len(data))
	return errors.Join(n.store.Put(d, size, bytes.NewReader(data)), n.Spread(context.Background(), d, size))
}

func (n node) read(data []byte) error {
	f, err := n.Open(context.Background(), sha256.Sum256(data))
	if err != nil {
		return err
	}
	defer f.Close()
	if !bytes.Equal(must(io.ReadAll(f)), data) {
		panic("a node served the wrong bytes")
	}
	return nil
}

func (n node) keys() (keys []string) {
	for o, err := range n.bucket.List(context.Background(), "") {
		keys = append(keys, must(o, err).Key)
	}
	return keys
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func none(blob.Digest) bool { return false }
func all(blob.Digest) bool  { return true }
func anHourAgo() time.Time  { return time.Now().Add(-time.Hour) }

func TestABlobIsStoredOnceAndOutlivesEveryNodesDisk(t *testing.T) {
	s := newServer(t)
	small, inParts := noise(1, 40_000), noise(2, 17<<20)
	for _, data := range [][]byte{small, inParts, small} {
		check(t, s.node("a").spread(data))
		check(t, s.node("a").read(data))
	}
	if keys := s.node("a").keys(); len(keys) != 2 {
		t.Errorf("the bucket holds %v", keys)
	}
	if err := s.node("a").read(noise(3, 40_000)); !errors.Is(err, transfer.ErrMissing) {
		t.Errorf("reading what was never stored: %v", err)
	}
}

func TestABlobThatTheBucketRefusesIsNotCalledDurable(t *testing.T) {
	s := newServer(t)
	s.intercept(func(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
		if r.Method != http.MethodPut {
			return w
		}
		w.WriteHeader(http.StatusForbidden)
		return nil
	})
	n, data := s.node("a"), noise(1, 40_000)
	if err := n.spread(data); !errors.Is(err, transfer.ErrUnavailable) {
		t.Errorf("spreading: %v", err)
	}
	if err := n.Sweep(t.Context(), all, time.Now().Add(time.Hour)); err == nil || !n.store.Has(sha256.Sum256(data)) {
		t.Errorf("the only copy was swept from the cache, or nobody was told: %v", err)
	}
}

type cutShort struct {
	http.ResponseWriter
	left int
}

func (c *cutShort) Write(p []byte) (int, error) {
	n, err := c.ResponseWriter.Write(p[:min(len(p), c.left)])
	if c.left -= n; n < len(p) {
		return n, io.ErrShortWrite
	}
	return n, err
}

func TestADownloadGoesOnFromWhereItBroke(t *testing.T) {
	s, data := newServer(t), noise(1, 250_000)
	check(t, s.node("a").spread(data))
	s.intercept(func(w http.ResponseWriter, _ *http.Request) http.ResponseWriter { return &cutShort{w, 100_000} })
	check(t, s.node("a").read(data))
}

func TestADamagedObjectIsNeverServed(t *testing.T) {
	s, data := newServer(t), noise(1, 40_000)
	n := s.node("a")
	check(t, n.spread(data))
	check(t, n.bucket.Put(t.Context(), n.keys()[0], int64(len(data)), bytes.NewReader(noise(2, len(data)))))
	if err := s.node("a").read(data); !errors.Is(err, transfer.ErrMismatch) {
		t.Errorf("reading it: %v", err)
	}
}

func TestTheCacheIsEmptiedIntoTheBucket(t *testing.T) {
	s, data := newServer(t), noise(1, 40_000)
	n := s.node("a")
	d := sha256.Sum256(data)
	err := n.store.Put(d, int64(len(data)), bytes.NewReader(data)) // from before the cluster had a bucket
	check(t, errors.Join(err, n.Sweep(t.Context(), all, time.Now().Add(time.Hour))))
	if n.store.Has(d) {
		t.Error("the copy is still in the cache")
	}
	check(t, s.node("a").read(data))
}

func TestASweepTakesOnlyWhatIsOldUnnamedAndItsOwnClusters(t *testing.T) {
	s := newServer(t)
	named, orphan, young := noise(1, 40_000), noise(2, 40_000), noise(3, 40_000)
	n := s.node("a")
	s.ageMin.Store(120)
	check(t, errors.Join(n.spread(named), n.spread(named), n.spread(orphan), s.node("b").spread(orphan)))
	s.ageMin.Store(0)
	check(t, n.spread(young))
	check(t, n.SweepBucket(t.Context(), func(d blob.Digest) bool { return d == sha256.Sum256(named) }, anHourAgo()))

	check(t, errors.Join(s.node("a").read(named), s.node("a").read(young), s.node("b").read(orphan)))
	if keys := n.keys(); len(keys) != 2 {
		t.Errorf("the bucket holds %v", keys)
	}
}

func TestALateDeleteCannotTakeABlobThatWasStoredAgain(t *testing.T) {
	s, data := newServer(t), noise(1, 40_000)
	sweeper, submitter := s.node("a"), s.node("a")
	s.ageMin.Store(120)
	check(t, sweeper.spread(data))
	s.ageMin.Store(0)
	var stored atomic.Bool
	s.intercept(func(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
		if r.Method == http.MethodDelete {
			stored.Store(submitter.spread(data) == nil)
		}
		return w
	})
	check(t, sweeper.SweepBucket(t.Context(), none, anHourAgo()))
	if !stored.Load() {
		t.Fatal("the sweep deleted nothing, or the blob was not stored again")
	}
	check(t, s.node("a").read(data))
}

func TestABadURLIsRefusedWithoutShowingItsPassword(t *testing.T) {
	for _, url := range []string{"", "lab", "s3://lab", "https://host", "https://me:secret@host/lab"} {
		if _, err := s3.Open(s3.Config{URL: url}, "a"); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: %v", url, err)
		}
	}
}

func (n node) in(history string, namings uint64) node {
	n.EraOf = func(blob.Digest) blob.Era { return blob.Era{History: history, Namings: namings} }
	return n
}

func TestAnObjectIsDeletedOnlyByALedgerThatHasNamedItAndGivenItUp(t *testing.T) {
	s, data := newServer(t), noise(1, 40_000)
	s.ageMin.Store(120)
	check(t, s.node("a").in("real", 3).spread(data))
	for name, other := range map[string]node{
		"an empty disk":     s.node("a").in("new", 0),
		"a restored backup": s.node("a").in("restored", 4),
		"an old disk":       s.node("a").in("real", 3),
	} {
		if check(t, other.SweepBucket(t.Context(), none, anHourAgo())); len(other.keys()) != 1 {
			t.Fatalf("the ledger of %s has deleted the object", name)
		}
	}
	real := s.node("a").in("real", 4)
	if check(t, real.SweepBucket(t.Context(), none, anHourAgo())); len(real.keys()) != 0 {
		t.Error("the ledger that has given it up has kept it")
	}
}

func TestARestoredLedgerKeepsObjectsOfItsOwn(t *testing.T) {
	s, data := newServer(t), noise(1, 40_000)
	s.ageMin.Store(120)
	check(t, s.node("a").in("real", 0).spread(data))
	restored := s.node("a").in("restored", 1)
	check(t, restored.store.Put(sha256.Sum256(data), int64(len(data)), bytes.NewReader(data)))
	check(t, restored.FillBucket(t.Context(), all))
	check(t, s.node("a").in("real", 1).SweepBucket(t.Context(), none, anHourAgo()))
	check(t, s.node("a").in("restored", 1).read(data))
	if check(t, s.node("a").in("restored", 1).SweepBucket(t.Context(), none, anHourAgo())); len(restored.keys()) != 0 {
		t.Error("the restored ledger cannot delete its own object")
	}
}

func (n node) rot(t *testing.T, key string, size int) {
	check(t, n.bucket.Put(t.Context(), key, int64(size), bytes.NewReader(noise(99, size))))
}

func TestASweepKeepsTheSoundOneOfTwoCopies(t *testing.T) {
	for rotten := range 2 {
		s, data := newServer(t), noise(1, 40_000)
		n := s.node("a")
		s.ageMin.Store(120)
		check(t, errors.Join(n.spread(data), n.spread(data)))
		n.rot(t, n.keys()[rotten], len(data))
		check(t, n.SweepBucket(t.Context(), all, anHourAgo()))
		check(t, s.node("a").read(data))
	}
}

func TestARottenObjectStandsInForNoSoundCopy(t *testing.T) {
	for name, store := range map[string]func(node, []byte) error{
		"an upload":        node.spread,
		"the cache's copy": func(n node, _ []byte) error { return n.Sweep(t.Context(), all, time.Now().Add(time.Hour)) },
	} {
		s, data := newServer(t), noise(1, 40_000)
		n := s.node("a")
		check(t, n.spread(data))
		n.rot(t, n.keys()[0], len(data))
		if err := errors.Join(store(n, data), s.node("a").read(data)); err != nil {
			t.Errorf("after %s: %v", name, err)
		}
	}
}

func TestAnAddressThatSaysYesToEverythingIsNotTakenForABucket(t *testing.T) {
	s := newServer(t)
	s.intercept(func(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
		io.Copy(io.Discard, r.Body)
		io.WriteString(w, "<html><body>Welcome</body></html>")
		return nil
	})
	n, data := s.node("a"), noise(1, 40_000)
	if err := n.spread(data); !errors.Is(err, transfer.ErrUnavailable) {
		t.Errorf("spreading: %v", err)
	}
	if err := n.Sweep(t.Context(), all, time.Now().Add(time.Hour)); err == nil || !n.store.Has(sha256.Sum256(data)) {
		t.Errorf("the only copy was swept from the cache, or nobody was told: %v", err)
	}
}

func TestABucketIsCompletedFromAPeerAndFromAnotherHistoryPastTheCache(t *testing.T) {
	s := newServer(t)
	onPeer, inOldHistory, gone := noise(1, 40_000), noise(2, 40_000), noise(3, 40_000)
	check(t, s.node("a").in("old", 0).spread(inOldHistory))
	peer := must(blob.Open(t.TempDir()))
	check(t, peer.Put(sha256.Sum256(onPeer), int64(len(onPeer)), bytes.NewReader(onPeer)))
	handler := blob.Handler(peer, func(*http.Request, blob.Digest, bool, int64) (string, error) { return "node", nil }, nil)
	var down atomic.Bool
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			handler.ServeHTTP(w, r)
		}
	}))
	defer web.Close()
	n := s.node("a")
	n.Cluster = blob.NewCluster(n.store, []string{web.URL}, web.Client(), slog.New(slog.DiscardHandler))
	n.in("new", 1).UseBucket(n.bucket)
	named := []blob.Digest{sha256.Sum256(onPeer), sha256.Sum256(inOldHistory), sha256.Sum256(gone)}

	down.Store(true)
	if _, err := n.CompleteBucket(t.Context(), named, all); err == nil {
		t.Error("the bucket is called complete, though a silent peer has the only copy of a blob")
	}
	down.Store(false)
	for range 2 {
		if nowhere := must(n.CompleteBucket(t.Context(), named, all)); nowhere != 1 || len(n.keys()) != 3 {
			t.Errorf("%d blobs are nowhere, and the bucket holds %v", nowhere, n.keys())
		}
	}
	if n.store.Has(named[0]) || n.store.Has(named[1]) {
		t.Error("the move fills the node's disk")
	}
	check(t, s.node("a").in("old", 1).SweepBucket(t.Context(), none, time.Now().Add(time.Hour)))
	check(t, errors.Join(s.node("a").read(onPeer), s.node("a").read(inOldHistory)))
}

// refuseReads makes the server refuse to give the objects whose keys contain part.
func (s *server) refuseReads(part string) {
	s.intercept(func(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
		if r.Method == http.MethodGet && !r.URL.Query().Has("list-type") && strings.Contains(r.URL.Path, part) {
			w.WriteHeader(http.StatusForbidden)
			return nil
		}
		return w
	})
}

func TestAnObjectThatCannotBeReadIsStoredAgain(t *testing.T) {
	data := noise(1, 40_000)
	for name, again := range map[string]func(node) error{
		"by a sweep":   func(n node) error { return n.Sweep(t.Context(), all, time.Now().Add(time.Hour)) },
		"by an upload": func(n node) error { return n.spread(data) },
	} {
		s := newServer(t)
		n := s.node("a")
		check(t, n.spread(data))
		s.refuseReads(n.keys()[0])
		if err := errors.Join(again(n), s.node("a").read(data)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestABlobIsLostIfItsObjectIsRefusedButNotIfEveryObjectIs(t *testing.T) {
	s, data := newServer(t), noise(1, 40_000)
	n := s.node("a")
	check(t, n.spread(data))
	s.refuseReads("")
	if err := s.node("a").read(data); err == nil || errors.Is(err, blob.ErrLost) {
		t.Errorf("with credentials that may read nothing: %v", err)
	}
	s.refuseReads(n.keys()[0])
	if err := s.node("a").read(data); !errors.Is(err, blob.ErrLost) {
		t.Errorf("with one object refused: %v", err)
	}
	if keys := n.keys(); len(keys) != 1 {
		t.Errorf("the bucket has %v", keys)
	}
}

func TestANodeWhoseClockIsDaysAheadSweepsNoYoungUpload(t *testing.T) {
	s := newServer(t)
	n := s.node("a")
	s.ageMin.Store(3 * 24 * 60)
	_, err := n.bucket.Begin(t.Context(), s3.Incoming+"unfinished")
	check(t, err)
	check(t, n.bucket.Put(t.Context(), s3.Incoming+"young", 1, strings.NewReader(".")))
	if check(t, n.bucket.SweepIncoming(t.Context(), time.Hour)); len(n.keys()) != 1 {
		t.Error("the bucket holds", n.keys())
	}
}
