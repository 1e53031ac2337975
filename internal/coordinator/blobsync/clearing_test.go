package blobsync

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A lateBucket carries out its deletions only when the test says so.
type lateBucket struct {
	*slowBucket
	deleted []string
}

func (b *lateBucket) Delete(_ context.Context, key string) error {
	b.deleted = append(b.deleted, key)
	return nil
}

func (*sharedLedger) History() string { return "h" }

func (*sharedLedger) Sync(context.Context) error { return nil }

// The sweeper takes every copy for old, as if its clock were fast or the proposer had been frozen. Its deletions arrive last of all.
func TestNoOrderOfASweepAndAnEntryLosesANamedBlob(t *testing.T) {
	// The letters: spread the blob, name it, release it, and sweep, on another node or on the same.
	// After p, the next sweep pauses once the ledger has told it that the blob is unused. The blob is named meanwhile.
	for _, inBucket := range []bool{true, false} {
		for _, order := range []string{"snrwsn", "snrswn", "snsrwn", "ssnrwn", "sWn", "sWsn", "snrwsWn", "snrwsnsrwn", "spW", "snrspW", "snrwspW"} {
			check := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(order, err)
				}
			}
			bucket := &lateBucket{slowBucket: &slowBucket{slow: "none", objects: map[string]blob.Object{}, data: map[string][]byte{}}}
			l := &sharedLedger{table: ledgertest.NewTable(check)}
			d, other := newSyncer(t, "a:1"), newSyncer(t, "b:1")
			for _, node := range []*Syncer{d, other} {
				if node.ledger, node.inBucket = l, inBucket; inBucket {
					node.cluster.UseBucket(bucket)
					node.cluster.EraOf = node.eraOf
				}
			}
			input, _ := newBlob(1)
			var pauses bool
			var play func(string)
			play = func(steps string) {
				for _, step := range steps {
					switch step {
					case 's':
						check(d.Write(newBlob(1)))
						check(d.Spread(t.Context(), input))
					case 'n':
						stage := &ledgerpb.Stage{Batch: &ledgerpb.Batch{Name: "b", Jobs: 2}, Jobs: []*ledgerpb.StagedJob{{Name: "a", Spec: &pb.Spec{Input: input}}}}
						l.table.Do(&ledgerpb.Command{Kind: &ledgerpb.Command_Stage{Stage: stage}})
					case 'r':
						l.table.Do(&ledgerpb.Command{Kind: &ledgerpb.Command_Discard{Discard: &ledgerpb.Discard{Batch: l.table.Batches()[0].Id}}})
					case 'p':
						pauses = true
					default:
						node := map[rune]*Syncer{'w': other, 'W': d}[step]
						keeps := func(digest blob.Digest) bool {
							answer := node.keeps(digest)
							if pauses && !answer {
								pauses = false
								if play("n"); !d.Names(digest) {
									t.Fatal(order, "the entry was refused")
								}
							}
							return answer
						}
						sweepLastCopies := node.cluster.Sweep
						if inBucket {
							check(node.cluster.Sweep(t.Context(), node.keeps, time.Now().Add(time.Hour)))
							sweepLastCopies = node.cluster.SweepBucket
						}
						if check(sweepLastCopies(t.Context(), keeps, time.Now().Add(time.Hour))); pauses {
							t.Fatal(order, "the sweep has not paused")
						}
					}
				}
			}
			if play(order); !d.Names(content.Digest(input)) {
				play("sn") // the entry was refused, so its caller tries again
			}
			for _, key := range bucket.deleted {
				delete(bucket.objects, key)
			}
			if named, kept := d.Names(content.Digest(input)), len(bucket.objects) > 0 || !inBucket && d.store.Has(content.Digest(input)); !named || !kept {
				t.Errorf("%s, with a bucket: %v; the blob is named: %v, and kept: %v", order, inBucket, named, kept)
			}
		}
	}
}

func TestANodeWhoseClockIsAheadRespectsABackupsPin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newSyncer(t, "a:1") // whose ledger is years behind its clock
		table := d.ledger.(emptyLedger).table
		for range 3 {
			table.NowMs += pinLifetime.Milliseconds() / 2
			if err := d.proposePin(t.Context(), pinName{2, 1}, pinLifetime); err != nil || !d.keeps(blob.Digest{}) {
				t.Fatal("it would delete what the backup needs", err)
			}
			time.Sleep(pinLifetime / 2)
		}
		if time.Sleep(pinLifetime); d.keeps(blob.Digest{}) {
			t.Error("a pin that nobody renews lasts for ever")
		}
	})
}

func TestAPinRunsOutThoughNoBlobHasWaitedForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newSyncer(t, "a:1")
		if err := d.proposePin(t.Context(), pinName{2, 1}, pinLifetime); err != nil {
			t.Fatal(err)
		}
		go d.TendPins(t.Context())
		if time.Sleep(pinLifetime + time.Minute); d.keeps(blob.Digest{}) {
			t.Error("it begins to run out only when a blob could go")
		}
	})
}
