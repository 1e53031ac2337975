package blob

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/storage/piece"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

const manyPieces = 24 << 20

func (b sample) pieces() piece.List {
	cutter := piece.ByContent()
	cutter.Write(b.data)
	return cutter.List()
}

// edited has some bytes inserted, so that all later ones move.
func (b sample) edited(at ...int) sample {
	data := bytes.Clone(b.data)
	for _, i := range at {
		data = slices.Insert(data, i, 'x')
	}
	return sample{data, sha256.Sum256(data), int64(len(data))}
}

// offer uploads with a list, and returns how many bytes travelled.
func (n *node) offer(t testing.TB, b sample, list piece.List) (int64, error) {
	n.received.Store(0)
	n.store.OriginOf = func(string) Origin { return Origin{Party: "lab", Submitter: true} }
	err := transfer.NewRemote(n.Client(), n.URL, b.digest).Upload(t.Context(), b.size, list, b.reader())
	return n.received.Load(), err
}

func (n *node) mustOffer(t testing.TB, b sample) int64 {
	t.Helper()
	sent, err := n.offer(t, b, b.pieces())
	if must(t, err); !holds(n.store, b) || !slices.Equal(n.store.List(b.digest), b.pieces()) || countDrafts(t, n.store) > 0 {
		t.Fatal("the node has other bytes, another list, or a draft")
	}
	return sent
}

func (n *node) restart(t testing.TB) {
	s, err := Open(n.store.dir)
	must(t, err)
	t.Cleanup(func() { s.uploads.expire(0) })
	n.store, n.handler = s, Handler(s, allowAll, nil)
}

func TestOnlyTheChangedPiecesOfAnUploadTravel(t *testing.T) {
	long.Test(t)
	overBothProtocols(t, func(t *testing.T, http2 bool) {
		n, old := newNode(t, http2), newSample(1, manyPieces)
		n.mustOffer(t, old)
		n.restart(t)
		if sent := n.mustOffer(t, old.edited(5, manyPieces/2)); sent > manyPieces/5 {
			t.Errorf("%d bytes travelled", sent)
		}
		rest := old.data[old.pieces()[1].Offset:]
		if sent := n.mustOffer(t, sample{rest, sha256.Sum256(rest), int64(len(rest))}); sent > piece.MaxListBytes(manyPieces) {
			t.Errorf("%d bytes travelled, though no piece was new", sent)
		}
	})
}

func TestARottenPieceIsAskedFor(t *testing.T) {
	n, old := newNode(t, true), newSample(1, manyPieces)
	n.mustOffer(t, old)
	rot(t, n.store, old)
	if sent := n.mustOffer(t, old.edited(5)); sent > manyPieces/5 {
		t.Errorf("%d bytes travelled", sent)
	}
}

func TestPiecesAreTakenFromABlobThatIsOnlyInTheBucket(t *testing.T) {
	n, old := newNode(t, true), newSample(1, manyPieces)
	bucket, edited := newStore(t, old), old.edited(5)
	n.store.Elsewhere = func(d Digest) (piece.Blob, error) { return bucket.OpenUnchecked(d) }
	for _, n.handler.ForNodes = range []bool{false, true} {
		transfer.NewRemote(n.Client(), n.URL, old.digest).GiveList(t.Context(), old.size, old.pieces())
		if n.handler.HasMostOf("", edited.pieces()) != n.handler.ForNodes {
			t.Fatal("a list must be taken from a node, and from nobody else")
		}
	}
	n.handler.ForNodes = false
	if sent := n.mustOffer(t, edited); sent > manyPieces/5 {
		t.Errorf("%d bytes travelled", sent)
	}
	if n.handler.Senders = (stranger{}); n.handler.HasMostOf("", edited.pieces()) {
		t.Error("another lab is told of the pieces")
	}
}

// stranger is the [Server.Senders] of an uploader who may read nothing.
type stranger struct{}

func (stranger) MustSend(string, Digest) bool { return true }
func (stranger) HasSent(string, Digest)       {}

func TestPiecesOfAnotherLabAreNeitherConfirmedNorUsed(t *testing.T) {
	n, theirs := newNode(t, true), newSample(1, manyPieces)
	n.mustOffer(t, theirs)
	n.handler.Senders = stranger{}
	for _, guess := range []sample{theirs, theirs.edited(5)} {
		if sent := n.mustOffer(t, guess); sent < guess.size {
			t.Errorf("only %d of %d bytes were asked for", sent, guess.size)
		}
	}
}

func TestAFalseListStoresNothingFalse(t *testing.T) {
	n, other, b := newNode(t, true), newSample(1, manyPieces), newSample(2, manyPieces)
	n.mustOffer(t, other)
	_, err := n.offer(t, b, other.pieces())
	if wantError(t, err, transfer.ErrMismatch); n.store.Has(b.digest) || n.store.List(b.digest) != nil {
		t.Fatal("the pieces of one blob were stored as another")
	}
	_, err = n.offer(t, b, newSample(3, manyPieces).pieces())
	if must(t, err); n.store.List(b.digest).CopySound(io.Discard, b.reader()) != b.size {
		t.Error("the node keeps a list that does not fit the blob")
	}
	_, err = n.offer(t, other.edited(1), piece.List{{Size: 1}, {Size: manyPieces}})
	wantError(t, err, transfer.ErrRefused)
}

func TestAnUploadGoesOnAfterTheNodesRestart(t *testing.T) {
	long.Test(t)
	const before = manyPieces * 3 / 4
	for name, c := range map[string]struct {
		listed, torn bool
		most         int64
	}{
		"with a list":       {true, false, manyPieces - before + 3<<20},
		"with none":         {false, false, manyPieces - before},
		"torn, with a list": {true, true, manyPieces/2 + 3<<20},
		"torn, with none":   {false, true, 2*manyPieces - before},
	} {
		t.Run(name, func(t *testing.T) {
			n, b := newNode(t, true), newSample(1, manyPieces)
			_, err := n.store.receive(t.Context(), uploadKey{"", b.digest, b.size}, 0, bytes.NewReader(b.data[:before]))
			wantError(t, err, transfer.ErrIncomplete)
			if parts, _ := filepath.Glob(filepath.Join(n.store.dir, partsDir, "*")); c.torn {
				must(t, os.Truncate(parts[0], manyPieces/2))
				must(t, os.Truncate(parts[0], before))
			}
			n.restart(t)
			var list piece.List
			if c.listed {
				list = b.pieces()
			}
			if sent, err := n.offer(t, b, list); err != nil || sent > c.most || !holds(n.store, b) || countDrafts(t, n.store) > 0 {
				t.Errorf("%d bytes travelled after the restart: %v", sent, err)
			}
		})
	}
}

func TestAWrongPieceHasTheNodeReplaceItsCopy(t *testing.T) {
	for _, size := range []int64{2 << 20, manyPieces} {
		b := newSample(1, size)
		n := newNode(t, true, b)
		n.handler.fetch = func(context.Context, Digest) error { return n.store.Put(b.digest, b.size, b.reader()) }
		rot(t, n.store, b)
		if must(t, n.download(t, b)); !holds(n.store, b) {
			t.Error("the node still has the rotten copy")
		}
		n.handler.fetch = nil
		rot(t, n.store, b)
		wantError(t, n.download(t, b), transfer.ErrMissing)
	}
}

func TestABlobIsServedWhateverHasHappenedToItsList(t *testing.T) {
	b := newSample(1, manyPieces)
	n := newNode(t, true, b)
	n.store.lists.Remove(b.digest)
	must(t, n.download(t, b))
	n.store.lists.Put(b.digest, newSample(2, manyPieces).pieces())
	must(t, n.download(t, b))
}

func TestNodesSendAndFetchOnlyTheChangedPieces(t *testing.T) {
	old := newSample(1, manyPieces)
	pushed, fetched := old.edited(5), old.edited(manyPieces/2)
	inCluster(t, 2, func(t *testing.T, m []*member) {
		for _, b := range []sample{old, pushed, fetched} {
			m[0].store.KeepList(b.digest, b.pieces())
			m[0].put(t, b)
		}
		must(t, m[0].spread(t, old))
		m[1].passed.Store(0)
		must(t, m[0].spread(t, pushed))
		must(t, m[1].Fetch(t.Context(), fetched.digest))
		if moved := m[0].passed.Load() + m[1].passed.Load(); moved > manyPieces/5 || copies(m, pushed)+copies(m, fetched) != 4 {
			t.Errorf("%d bytes travelled", moved)
		}
	})
}
