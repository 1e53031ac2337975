package blobsync

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A slowBucket takes hours for the objects of one blob.
type slowBucket struct {
	slow    string
	mu      sync.Mutex
	objects map[string]blob.Object
	data    map[string][]byte
}

func (b *slowBucket) Put(_ context.Context, key string, size int64, data io.ReaderAt) error {
	if strings.HasPrefix(key, b.slow) {
		time.Sleep(3 * OrphanAge)
	}
	all, err := io.ReadAll(io.NewSectionReader(data, 0, size))
	b.mu.Lock()
	defer b.mu.Unlock()
	b.objects[key], b.data[key] = blob.Object{Key: key, Size: size, Stored: time.Now()}, all
	return err
}

func (b *slowBucket) Get(_ context.Context, key string, offset int64) (io.ReadCloser, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, ok := b.objects[key]; !ok {
		return nil, transfer.ErrMissing
	}
	return io.NopCloser(bytes.NewReader(b.data[key][offset:])), nil
}

func (b *slowBucket) List(_ context.Context, prefix string) iter.Seq2[blob.Object, error] {
	b.mu.Lock()
	defer b.mu.Unlock()
	objects := maps.Clone(b.objects)
	return func(yield func(blob.Object, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(objects)) {
			if strings.HasPrefix(key, prefix) && !yield(objects[key], nil) {
				return
			}
		}
	}
}

func (b *slowBucket) Delete(_ context.Context, key string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.objects, key)
	return nil
}

// A sharedLedger is the one ledger of several nodes. It takes pins, and is told by the test what it names.
type sharedLedger struct {
	Ledger
	mu      sync.Mutex
	table   *ledgertest.Table
	cutOff  bool
	named   bool
	namings uint64
}

func (l *sharedLedger) locked(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

func (l *sharedLedger) View(f func(*ledger.Ledger, ledger.Reader)) {
	l.locked(func() { f(l.table.Ledger, l.table.Store) })
}

func (l *sharedLedger) ProposeNow(_ context.Context, commands ...*ledgerpb.Command) (err error) {
	l.locked(func() {
		if l.table.NowMs = time.Now().UnixMilli(); l.cutOff && commands[0].GetPin() != nil {
			err = transfer.ErrUnavailable
		} else {
			l.table.Do(commands...)
		}
	})
	return err
}

func (l *sharedLedger) names(blob.Digest) (named bool) {
	l.locked(func() { named = l.named })
	return named
}

func (l *sharedLedger) era(blob.Digest) (era blob.Era) {
	l.locked(func() { era.Namings = l.namings })
	return era
}

func TestNoNodeDeletesTheLastObjectThatASlowSubmissionCountsOn(t *testing.T) {
	for _, race := range []string{"its last batch is dropped", "a spare object is kept in its place", "no pin can be logged"} {
		t.Run(race, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				check := func(err error) {
					if t.Helper(); err != nil {
						t.Error(err)
					}
				}
				first, _ := newBlob(1)
				second, data := newBlob(2)
				bucket := &slowBucket{slow: fmt.Sprintf("%x", second.Sha256), objects: map[string]blob.Object{}, data: map[string][]byte{}}
				l := &sharedLedger{table: ledgertest.NewTable(check), cutOff: race == "no pin can be logged"}
				d, other := newSyncer(t, "a:1"), newSyncer(t, "b:1")
				for _, node := range []*Syncer{d, other} {
					node.ledger, node.inBucket, node.store.Named = l, true, l.names
					node.cluster.UseBucket(bucket)
					node.cluster.EraOf, node.cluster.Staying = l.era, node.staying
					_, data := newBlob(1)
					check(node.Write(first, data))
				}
				check(d.Write(second, data))
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				go d.TendPins(ctx)
				sweep := func() {
					keeps := func(digest blob.Digest) bool { return l.names(digest) || other.keeps(digest) }
					check(other.cluster.SweepBucket(ctx, keeps, time.Now().Add(-OrphanAge)))
				}

				spare := race == "a spare object is kept in its place"
				if !spare {
					check(other.Spread(ctx, first))
					l.named, l.namings = true, 1
				}
				var submitting sync.WaitGroup
				submitting.Go(func() {
					release, _, err := d.SpreadAll(ctx, []*pb.Content{first, second})
					check(err)
					defer release()
					time.Sleep(time.Minute) // while the jobs are logged
					if sweep(); !slices.ContainsFunc(slices.Collect(maps.Keys(bucket.objects)), func(key string) bool {
						return strings.HasPrefix(key, fmt.Sprintf("%x", content.Digest(first)))
					}) {
						t.Error("the batch is confirmed, and the bucket lacks its first input")
					}
				})
				time.Sleep(time.Minute)
				if spare { // another batch names the blob for a while, and the other node stores it once more, in vain
					l.locked(func() { l.named, l.namings = true, 1 })
					time.Sleep(time.Hour)
					check(other.Spread(ctx, first))
					time.Sleep(OrphanAge + time.Minute)
					sweep()
				}
				l.locked(func() { l.named = false })
				time.Sleep(OrphanAge)
				sweep()
				submitting.Wait()

				time.Sleep(time.Minute)
				if other.keeps(content.Digest(first)) {
					t.Error("the pin outlasts the submission")
				}
			})
		})
	}
}
