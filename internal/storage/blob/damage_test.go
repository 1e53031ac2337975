package blob

import (
	"context"
	"errors"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

func TestACopyOfTheWrongLengthIsReplacedDuringADownload(t *testing.T) {
	b := newSample(1, 3<<20)
	for _, length := range []int64{0, 1, b.size - 4096, b.size + 1} {
		n := newNode(t, true, b)
		n.handler = Handler(n.store, allowAll, func(context.Context, Digest) error { return n.store.Put(b.digest, b.size, b.reader()) })
		must(t, os.Truncate(n.store.path(b.digest), length))
		if err := n.download(t, b); err != nil {
			t.Errorf("with %d bytes: %v", length, err)
		}
	}
}

func TestASmallCopyThatIsCutShortIsNoticedByADownloadThatGoesOn(t *testing.T) {
	b := newSample(1, 10_000)
	n := newNode(t, true, b)
	must(t, os.Truncate(n.store.path(b.digest), 100))
	part, err := os.CreateTemp(t.TempDir(), "")
	must(t, err)
	defer part.Close()
	_, err = part.WriteAt(b.data[:5000], 0)
	must(t, err)
	f, err := transfer.NewRemote(n.Client(), n.URL, b.digest).Fetch(t.Context(), b.size)
	must(t, err)
	wantError(t, f.ToFile(t.Context(), part), transfer.ErrMissing)
}

func TestACallerWhoIsWrongAboutTheLengthRemovesNoCopy(t *testing.T) {
	b := newSample(1, 3<<20)
	n := newNode(t, true, b)
	for _, size := range []int64{0, 10, b.size - 1, b.size + 1} {
		wantError(t, transfer.Download(t.Context(), n.Client(), n.URL, b.digest, size, io.Discard), transfer.ErrMismatch)
		if !holds(n.store, b) {
			t.Fatalf("the copy is gone after a claim of %d bytes", size)
		}
	}
}

func TestANewNodeDoesNotWaitForABlobWhoseCopiesAreAllCutShort(t *testing.T) {
	b := newSample(1, 3<<20)
	for _, length := range []int64{0, 1000, 3 << 19, b.size - 1} {
		inCluster(t, 3, func(t *testing.T, m []*member) {
			for _, node := range m[1:] {
				node.put(t, b)
				must(t, os.Truncate(node.store.path(b.digest), length))
			}
			wantError(t, m[0].Fetch(t.Context(), b.digest), ErrLost)
		})
	}
}

// A watchedBucket counts the reads that begin.
type watchedBucket struct {
	*memoryBucket
	reads int
}

func (b *watchedBucket) Get(ctx context.Context, key string, offset int64) (io.ReadCloser, error) {
	b.reads++
	return b.memoryBucket.Get(ctx, key, offset)
}

// tooLarge returns a node whose disk is smaller than a blob, which has an object for each item of rotten.
func tooLarge(t *testing.T, rotten ...bool) (*Cluster, *watchedBucket, sample) {
	s, b := newStore(t), newSample(1, 20*unit)
	shrink(s)
	c, objects := inBucket(s, 0)
	bucket := &watchedBucket{memoryBucket: objects}
	c.UseBucket(bucket)
	for _, objects.spoils = range rotten {
		must(t, c.putObject(t.Context(), b.digest, Era{}, b.size, b.reader()))
		time.Sleep(time.Second)
	}
	return c, bucket, b
}

func TestAnObjectThatDoesNotFitTheDiskIsJudgedButNotForEachRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, bucket, b := tooLarge(t, false)
		const requests = 10
		for range requests {
			if err := c.Fetch(t.Context(), b.digest); !errors.Is(err, ErrFull) || errors.Is(err, ErrLost) {
				t.Fatalf("a sound object gave %v", err)
			}
		}
		if bucket.reads > requests+1 {
			t.Errorf("%d requests cost %d reads", requests, bucket.reads)
		}
		for _, o := range bucket.objects {
			o.data[b.size-1]++
		}
		time.Sleep(time.Minute)
		wantError(t, c.Fetch(t.Context(), b.digest), ErrLost)
	})
}

func TestReadersAreSentToASoundObjectOnceTheNewestIsFoundRotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _, b := tooLarge(t, false, true)
		if err := c.Fetch(t.Context(), b.digest); !errors.Is(err, ErrFull) || errors.Is(err, ErrLost) {
			t.Fatalf("it gave %v", err)
		}
		o, _, err := c.NewestObject(t.Context(), b.digest)
		if sound, _ := c.IsSound(t.Context(), b.digest, o); !sound {
			t.Errorf("they are sent to the rotten one: %v", err)
		}
	})
}
