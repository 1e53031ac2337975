package blobsync

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A garblingBucket spares short answers, as a link that flips a bit now and then does.
type garblingBucket struct {
	slowBucket
	garbles bool
	at      int // the byte that it changes
	creep   int // how far that moves with each read
}

func (b *garblingBucket) Get(ctx context.Context, key string, offset int64) (io.ReadCloser, error) {
	body, err := b.slowBucket.Get(ctx, key, offset)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(body)
	if b.garbles && len(data) > b.at {
		data[b.at] ^= 1
		b.at += b.creep
	}
	return io.NopCloser(bytes.NewReader(data)), err
}

func TestNoLossIsJudgedWhileTheBucketGarblesNewObjectsToo(t *testing.T) {
	for stored, losses := range map[byte]int{1: 0, 2: 1} { // the input, or a rotten copy
		input, _ := newBlob(1)
		_, data := newBlob(stored)
		d, bucket := suspectInput(t, input, data, 9000)
		if news := d.confirmLosses(t.Context()); news != nil {
			t.Fatalf("while the bucket garbles, it says %v", news)
		}
		bucket.garbles, d.garbledAt = false, d.garbledAt.Add(-probePeriod)
		if news := d.confirmLosses(t.Context()); len(news) != losses || len(bucket.objects) != 1 {
			t.Errorf("afterwards it reports %d losses, not %d, and the bucket has %d objects", len(news), losses, len(bucket.objects))
		}
	}
}

// suspectInput returns a node that has failed to fetch an input, some time ago, from a bucket that garbles one byte.
func suspectInput(t *testing.T, input *pb.Content, data *bytes.Reader, at int) (*Syncer, *garblingBucket) {
	d, bucket := newSyncer(t, "a:1"), &garblingBucket{slowBucket{slow: "none", objects: map[string]blob.Object{}, data: map[string][]byte{}}, true, at, 0}
	d.cluster.UseBucket(bucket)
	spec := ledgertest.Spec(ledgertest.Lasting, 1, 4)
	spec.Input = input
	d.ledger.(emptyLedger).table.Do(ledgertest.Command(ledgertest.Stage("night", nil, spec)))
	if err := bucket.Put(t.Context(), fmt.Sprintf("%x.a.0.b", spec.Input.Sha256), data.Size(), data); err != nil {
		t.Fatal(err)
	}
	if err := d.fetch(t.Context(), spec.Input); err == nil {
		t.Fatal("it has taken wrong bytes")
	}
	d.suspects.Store(blob.Digest(spec.Input.Sha256), time.Now().Add(-silentNodeGrace))
	return d, bucket
}

func TestALargeInputIsNotCalledLostIfTheBucketGarblesRarely(t *testing.T) {
	data := make([]byte, 3<<20)
	d, bucket := suspectInput(t, content.Of(data), bytes.NewReader(data), 2<<20)
	bucket.creep = 1 // or it could not be told from rot
	if news := d.confirmLosses(t.Context()); len(news) > 0 {
		t.Error("a sound object is called lost")
	}
}
