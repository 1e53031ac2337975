package cache_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/piece"
	"github.com/twinstep/twinstep/internal/worker/cache"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A store serves blobs to the caches of one directory.
type store struct {
	dir    string
	blobs  map[string][]byte
	needs  cache.Needs
	sent   int64
	onSend func()
}

func newStore(t *testing.T) *store {
	return &store{dir: t.TempDir(), blobs: map[string][]byte{}, needs: cache.Needs{FreeBytes: 1 << 30}, onSend: func() {}}
}

func (s *store) add(data []byte) *pb.Content {
	c := content.Of(data)
	s.blobs[string(c.Sha256)] = data
	return c
}

func (s *store) start() *cache.Cache {
	return cache.New(cache.Config{Dir: s.dir, Find: s.find, Needs: func() cache.Needs { return s.needs }, Log: slog.New(slog.DiscardHandler)})
}

func (s *store) find(_ context.Context, c *pb.Content) (transfer.Fetch, error) {
	data, cutter := s.blobs[string(c.Sha256)], piece.ByContent()
	cutter.Write(data)
	source := func(ctx context.Context, offset, n int64, w io.Writer) error {
		if s.onSend(); ctx.Err() != nil {
			return ctx.Err()
		}
		s.sent += n
		_, err := w.Write(data[offset:][:n])
		return err
	}
	return transfer.Fetch{Digest: content.Digest(c), Size: int64(c.Size), List: cutter.List(), Sources: []transfer.Source{source}}, nil
}

func (s *store) want(t *testing.T, ca *cache.Cache, c *pb.Content) {
	t.Helper()
	if got, err := ca.Load(t.Context(), c); !bytes.Equal(got, s.blobs[string(c.Sha256)]) {
		t.Fatalf("it has the wrong bytes: %v", err)
	}
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestWhatHasArrivedOutlivesARestart(t *testing.T) {
	s := newStore(t)
	c := s.add(noise(1, 16<<20))
	ctx, stop := context.WithCancel(t.Context())
	s.onSend = func() {
		if s.sent > 6<<20 {
			stop()
		}
	}
	if s.start().Fetch(ctx, c) == nil || s.start().Has(t.Context(), c) {
		t.Fatal("half a blob counts as whole")
	}
	if s.want(t, s.start(), c); s.sent != int64(c.Size) {
		t.Errorf("%d bytes were sent for %d", s.sent, c.Size)
	}
}

func TestAChangedInputIsMadeFromTheLastOne(t *testing.T) {
	s, data := newStore(t), noise(1, 64<<20)
	s.want(t, s.start(), s.add(bytes.Clone(data)))
	data[len(data)/2]++
	s.sent = 0
	if s.want(t, s.start(), s.add(data)); s.sent > int64(len(data)/10) {
		t.Errorf("%d bytes were sent", s.sent)
	}
}

func TestOnlyInputsThatNothingNeedsMakeWayForTraces(t *testing.T) {
	s := newStore(t)
	ca, needed, spare := s.start(), s.add(noise(1, 2<<20)), s.add(noise(2, 2<<20))
	s.want(t, ca, needed)
	s.want(t, ca, spare)
	for _, free := range []int64{2 << 20, 1 << 20} {
		s.needs = cache.Needs{Blobs: []*pb.Content{needed}, FreeBytes: free}
		if ca.MakeRoom(); !ca.Has(t.Context(), needed) || ca.Has(t.Context(), spare) != (free >= int64(spare.Size)) {
			t.Errorf("with %d bytes free, it kept the wrong files", free)
		}
	}
}

func TestABlobOnTheSameDiskIsCheckedOnceAndNeverCopied(t *testing.T) {
	s, checks := newStore(t), 0
	c, original := s.add(noise(1, 1<<20)), filepath.Join(t.TempDir(), "blob")
	os.WriteFile(original, s.blobs[string(c.Sha256)], 0o600)
	ca := cache.New(cache.Config{Dir: s.dir, Find: s.find, Needs: func() cache.Needs { return s.needs },
		InPlace: func(context.Context, *pb.Content) (*os.File, error) { checks++; return os.Open(original) }})
	s.want(t, ca, c)
	s.want(t, ca, c)
	if copies, _ := os.ReadDir(s.dir); len(copies) > 0 || checks != 1 {
		t.Errorf("it was checked %d times, and the cache has %v", checks, copies)
	}
	ca.Suspect(c)
	if s.want(t, ca, c); checks != 2 {
		t.Error("a suspect blob was not checked again")
	}
}
