package transfer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/storage/piece"
)

// A holder is a source that counts what it gives, and has only the start of a blob if its data is short.
type holder struct {
	data  []byte
	given atomic.Int64
}

func (h *holder) source(_ context.Context, offset, n int64, w io.Writer) error {
	given, _ := io.Copy(w, io.NewSectionReader(bytes.NewReader(h.data), offset, n))
	if h.given.Add(given); given < n {
		return ErrMissing
	}
	return nil
}

const fetchedBytes = 20 << 20

// withAndWithoutAList gives test a fetch with no sources, the right bytes, some with one wrong near the end, and an empty file.
func withAndWithoutAList(t *testing.T, test func(t *testing.T, f Fetch, right, wrong []byte, file *os.File)) {
	right, cutter, chain := make([]byte, fetchedBytes), piece.ByContent(), piece.Chained(sha256.New())
	rand.NewChaCha8([32]byte{}).Read(right)
	io.MultiWriter(cutter, chain).Write(right)
	wrong := bytes.Clone(right)
	wrong[fetchedBytes*3/4] ^= 1
	for name, list := range map[string]piece.List{"with a list": cutter.List(), "with a chain": chain.List(), "with none": nil} {
		t.Run(name, func(t *testing.T) {
			file, err := os.Create(filepath.Join(t.TempDir(), "part"))
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			test(t, Fetch{Digest: sha256.Sum256(right), Size: fetchedBytes, List: list, Parallel: 4}, right, wrong, file)
			if got, _ := os.ReadFile(file.Name()); !bytes.Equal(got, right) {
				t.Error("the file has other bytes")
			}
		})
	}
}

func TestAFetchGoesOnFromWhatItsFileHas(t *testing.T) {
	withAndWithoutAList(t, func(t *testing.T, f Fetch, right, _ []byte, file *os.File) {
		breaking, whole := &holder{data: right[:fetchedBytes*3/4]}, &holder{data: right}
		if f.Sources = []Source{breaking.source}; !errors.Is(f.ToFile(t.Context(), file), ErrMissing) {
			t.Fatal("a short source was enough")
		}
		onePiece := int64(2 << 20)
		if f.List.IsChained() {
			onePiece = piece.MaxBytes
		}
		if f.Sources = []Source{whole.source}; f.ToFile(t.Context(), file) != nil || whole.given.Load() > fetchedBytes/4+onePiece {
			t.Errorf("the second try took %d bytes", whole.given.Load())
		}
	})
}

func TestASourceOfWrongBytesIsGivenUp(t *testing.T) {
	withAndWithoutAList(t, func(t *testing.T, f Fetch, right, wrong []byte, file *os.File) {
		cache, node := &holder{data: wrong}, &holder{data: right}
		if f.Sources = []Source{cache.source}; !errors.Is(f.To(t.Context(), io.Discard), ErrMismatch) {
			t.Error("wrong bytes were believed")
		}
		most := int64(fetchedBytes / 2)
		if f.List.IsChained() {
			most = fetchedBytes - piece.MaxBytes // the wrong byte is in its second piece
		}
		if f.Sources = []Source{cache.source, node.source}; f.ToFile(t.Context(), file) != nil || f.List != nil && node.given.Load() > most {
			t.Errorf("the node gave %d bytes", node.given.Load())
		}
	})
}

func TestAChainThatFitsWrongBytesPassesNone(t *testing.T) {
	right, wrong := make([]byte, fetchedBytes), make([]byte, fetchedBytes)
	wrong[0] = 1
	chainOf := func(data []byte) []byte {
		cutter := piece.Chained(sha256.New())
		cutter.Write(data)
		return cutter.List().Encode()
	}
	const entryBytes = 36
	for wrongLinks := range 4 {
		list, err := piece.Decode(append(chainOf(wrong)[:wrongLinks*entryBytes], chainOf(right)[wrongLinks*entryBytes:]...), fetchedBytes)
		f := Fetch{Digest: sha256.Sum256(right), Size: fetchedBytes, List: list, Sources: []Source{(&holder{data: wrong}).source}}
		if err != nil || !errors.Is(f.To(t.Context(), io.Discard), ErrMismatch) {
			t.Errorf("with %d links that fit them, wrong bytes were believed: %v", wrongLinks, err)
		}
		if f.Sources = []Source{(&holder{data: right}).source}; f.To(t.Context(), io.Discard) != nil {
			t.Errorf("with %d wrong links, the right bytes were refused", wrongLinks)
		}
	}
}

func TestATornPartIsMended(t *testing.T) {
	withAndWithoutAList(t, func(t *testing.T, f Fetch, right, wrong []byte, file *os.File) {
		file.Write(append(wrong, "and more"...))
		f.Sources = []Source{(&holder{data: right}).source}
		if err := f.ToFile(t.Context(), file); err != nil {
			t.Error(err)
		}
	})
}

// What is in memory is lost if the process is killed.
func TestWithNoListASlowLinkHasSmallPiecesAndAFastOneLarge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, size := range []int64{piece.MaxBytes, fetchedBytes} {
			for bytesPerSecond, want := range map[int64]int64{60e3: piece.WholeBytes, 100e6: min(piece.MaxBytes, size-piece.WholeBytes)} {
				data, asked := make([]byte, size), make(chan int64, fetchedBytes/piece.WholeBytes)
				source := func(_ context.Context, offset, n int64, w io.Writer) error {
					asked <- n
					time.Sleep(time.Duration(n) * time.Second / time.Duration(bytesPerSecond))
					_, err := w.Write(data[offset:][:n])
					return err
				}
				err := Fetch{Digest: sha256.Sum256(data), Size: size, Sources: []Source{source}, Parallel: 4}.To(t.Context(), io.Discard)
				var largest int64
				for len(asked) > 0 {
					largest = max(largest, <-asked)
				}
				if err != nil || largest != want {
					t.Errorf("at %d bytes a second it asked for %d of %d at once: %v", bytesPerSecond, largest, size, err)
				}
			}
		}
	})
}
