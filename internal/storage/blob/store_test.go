package blob

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

type sample struct {
	data   []byte
	digest Digest
	size   int64
}

func newSample(seed byte, size int64) sample {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return sample{data, sha256.Sum256(data), size}
}

func (b sample) reader() *bytes.Reader { return bytes.NewReader(b.data) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

func newStore(t testing.TB, samples ...sample) *Store {
	t.Helper()
	s, err := Open(t.TempDir())
	must(t, err)
	t.Cleanup(func() { s.uploads.expire(0) })
	for _, b := range samples {
		must(t, s.Put(b.digest, b.size, b.reader()))
	}
	return s
}

// holds looks at the disk itself, not through the store's checks.
func holds(s *Store, b sample) bool {
	data, err := os.ReadFile(s.path(b.digest))
	return err == nil && bytes.Equal(data, b.data)
}

func countDrafts(t testing.TB, s *Store) int {
	t.Helper()
	entries, err := os.ReadDir(filepath.Join(s.dir, draftsDir))
	must(t, err)
	parts, _ := os.ReadDir(filepath.Join(s.dir, partsDir))
	return len(entries) + len(parts)
}

func rot(t testing.TB, s *Store, b sample) {
	t.Helper()
	data := bytes.Clone(b.data)
	data[len(data)/2] ^= 1
	must(t, os.WriteFile(s.path(b.digest), data, 0o600))
}

func TestBlobsSurviveARestartAndTornDraftsDoNot(t *testing.T) {
	b := newSample(1, 300_000)
	s := newStore(t)
	d := b.digest
	must(t, s.Put(d, b.size, b.reader()))
	torn, err := s.newDraft()
	must(t, err)
	torn.file.Close()

	s, err = Open(s.dir)
	must(t, err)
	f, err := s.Open(d)
	must(t, err)
	data, _ := io.ReadAll(f)
	f.Close()
	if !bytes.Equal(data, b.data) || countDrafts(t, s) != 0 {
		t.Errorf("read %d bytes, and %d drafts are left", len(data), countDrafts(t, s))
	}
}

// lose takes a blob away behind the store's back.
func (s *Store) lose(d Digest) error { return os.RemoveAll(s.path(d)) }

func TestPutTakesOnlyTheBytesItWasPromised(t *testing.T) {
	b, broken := newSample(1, 1000), errors.New("broken")
	for _, s := range []*Store{newStore(t), newStore(t, b)} {
		held := s.Has(b.digest)
		for name, test := range map[string]struct {
			size int64
			r    io.Reader
			want error
		}{
			"other bytes":    {b.size, newSample(2, b.size).reader(), transfer.ErrMismatch},
			"too few":        {b.size, bytes.NewReader(b.data[:999]), transfer.ErrMismatch},
			"endless":        {b.size, io.MultiReader(b.reader(), rand.NewChaCha8([32]byte{})), transfer.ErrMismatch},
			"size too small": {b.size - 1, b.reader(), transfer.ErrMismatch},
			"size too large": {b.size + 1, b.reader(), transfer.ErrMismatch},
			"size negative":  {-1, b.reader(), transfer.ErrMismatch},
			"torn":           {b.size, io.MultiReader(bytes.NewReader(b.data[:500]), iotest.ErrReader(broken)), broken},
		} {
			err := s.Put(b.digest, test.size, test.r)
			if !errors.Is(err, test.want) || errors.Is(err, ErrDisk) || s.Has(b.digest) != held || holds(s, b) != held || countDrafts(t, s) != 0 {
				t.Errorf("%s, held %v: %v", name, held, err)
			}
		}
	}
}

func TestConcurrentPutsOfOneBlobAllSucceed(t *testing.T) {
	s, b := newStore(t), newSample(1, 200_000)
	var puts sync.WaitGroup
	for range 8 {
		puts.Go(func() {
			if err := s.Put(b.digest, b.size, b.reader()); err != nil || !holds(s, b) {
				t.Errorf("Put: %v", err)
			}
		})
	}
	puts.Wait()
	if n := countDrafts(t, s); n != 0 {
		t.Errorf("%d drafts are left", n)
	}
}

func TestACorruptCopyCountsAsMissing(t *testing.T) {
	b := newSample(1, 1000)
	s := newStore(t, b)
	rot(t, s, b)
	_, err := s.Open(b.digest)
	wantError(t, err, transfer.ErrMissing)
	if s.Has(b.digest) {
		t.Error("the corrupt copy still has its name")
	}

	keepAll := func(Digest) bool { return true }
	must(t, alone(s).Sweep(t.Context(), keepAll, time.Now()))
	_, err = os.Stat(s.path(b.digest) + corruptSuffix)
	must(t, err) // the last bytes of a named blob are never thrown away

	rot(t, s, b)
	must(t, s.Put(b.digest, b.size, b.reader()))
	if !holds(s, b) {
		t.Error("Put trusted the corrupt copy")
	}
	must(t, alone(s).Sweep(t.Context(), keepAll, time.Now()))
	_, err = os.Stat(s.path(b.digest) + corruptSuffix)
	wantError(t, err, os.ErrNotExist)
}

func TestSweepSparesWhatIsNamedOrRecentlyAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		named, orphan, repeated, raced := newSample(1, 10), newSample(2, 10), newSample(3, 10), newSample(4, 10)
		s := newStore(t, named, orphan, repeated, raced)
		time.Sleep(2 * time.Hour)
		must(t, s.Put(repeated.digest, repeated.size, repeated.reader()))
		must(t, alone(s).Sweep(t.Context(), func(d Digest) bool {
			if d == raced.digest { // acknowledged between the question and the removal
				must(t, s.confirm(d, raced.size))
			}
			return d == named.digest
		}, time.Now().Add(-time.Hour)))
		if !holds(s, named) || holds(s, orphan) || !holds(s, repeated) || !holds(s, raced) {
			t.Error(holds(s, named), holds(s, orphan), holds(s, repeated), holds(s, raced))
		}
	})
}

func TestAbandonedUploadsAreBoundedAndSwept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		begin := func(key uploadKey) {
			_, err := s.receive(t.Context(), key, 0, strings.NewReader("abc"))
			wantError(t, err, transfer.ErrIncomplete)
		}
		honest := uploadKey{"honest", Digest{}, 10}
		begin(honest)
		for i := range 3 * maxIdleUploadsEach {
			begin(uploadKey{"hoarder", Digest{byte(i)}, 10})
		}
		if have, _ := s.resume(t.Context(), honest, false); have != 3 || countDrafts(t, s) != maxIdleUploadsEach+1 {
			t.Errorf("the honest upload has %d bytes, among %d drafts", have, countDrafts(t, s))
		}
		time.Sleep(idleUploadLifetime)
		must(t, alone(s).Sweep(t.Context(), func(Digest) bool { return true }, time.Now().Add(-time.Hour)))
		if n := countDrafts(t, s); n != 0 {
			t.Errorf("%d drafts are left", n)
		}
	})
}

func TestADirectoryUnderTheNameOfABlobIsNoCopyOfIt(t *testing.T) {
	s, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	data := []byte("an output")
	d := Digest(sha256.Sum256(data))
	if err := os.MkdirAll(filepath.Join(s.path(d), "inside"), 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Open(d); s.HasReadable(d) || !NeedsCopy(err) {
		t.Errorf("it counts as a copy, and opening it gives %v", err)
	}
	if err := s.Put(d, int64(len(data)), bytes.NewReader(data)); err != nil || !s.HasReadable(d) {
		t.Errorf("the blob cannot be stored again: %v", err)
	}
}
