package blobsync

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
)

// A garblingBucket spares short answers, as a link that flips a bit now and then does.
type garblingBucket struct {
	slowBucket
	garbles bool
}

func (b *garblingBucket) Get(ctx context.Context, key string, offset int64) (io.ReadCloser, error) {
	body, err := b.slowBucket.Get(ctx, key, offset)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(body)
	if b.garbles && len(data) > 9000 {
		data[9000] ^= 1
	}
	return io.NopCloser(bytes.NewReader(data)), err
}

func TestNoLossIsJudgedWhileTheBucketGarblesNewObjectsToo(t *testing.T) {
	for stored, losses := range map[byte]int{1: 0, 2: 1} { // the input, or a rotten copy
		d, bucket := newSyncer(t, "a:1"), &garblingBucket{slowBucket{slow: "none", objects: map[string]blob.Object{}, data: map[string][]byte{}}, true}
		d.cluster.UseBucket(bucket)
		spec := ledgertest.Spec(ledgertest.Lasting, 1, 4)
		spec.Input, _ = newBlob(1)
		d.ledger.(emptyLedger).table.Do(ledgertest.Command(ledgertest.Stage("night", nil, spec)))
		_, data := newBlob(stored)
		if err := bucket.Put(t.Context(), fmt.Sprintf("%x.a.0.b", spec.Input.Sha256), data.Size(), data); err != nil {
			t.Fatal(err)
		}
		if err := d.fetch(t.Context(), spec.Input); err == nil {
			t.Fatal("it has taken wrong bytes")
		}
		d.suspects.Store(blob.Digest(spec.Input.Sha256), time.Now().Add(-silentNodeGrace))
		if news := d.confirmLosses(t.Context()); news != nil {
			t.Fatalf("while the bucket garbles, it says %v", news)
		}
		bucket.garbles, d.garbledAt = false, d.garbledAt.Add(-probePeriod)
		if news := d.confirmLosses(t.Context()); len(news) != losses || len(bucket.objects) != 1 {
			t.Errorf("afterwards it reports %d losses, not %d, and the bucket has %d objects", len(news), losses, len(bucket.objects))
		}
	}
}
