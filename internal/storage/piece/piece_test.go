package piece

import (
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"testing"
)

func noiseAndZeros() (data []byte) {
	for i := range 200_000 {
		sum := sha256.Sum256(fmt.Append(nil, i))
		data = append(data, sum[:]...)
	}
	return append(data, make([]byte, 5<<20)...)
}

func cut(data []byte, writeBytes int) List {
	cutter := ByContent()
	for some := range slices.Chunk(data, writeBytes) {
		cutter.Write(some)
	}
	return cutter.List()
}

func TestTheCutIsTheSameHoweverTheBytesCome(t *testing.T) {
	const want = "3851965243c89939335635e90cea7e75a4603cebae2a86310b8f5cba1084577e"
	data := noiseAndZeros()
	for _, writeBytes := range []int{7, MinBytes, len(data)} {
		encoded := cut(data, writeBytes).Encode()
		if _, err := Decode(encoded, int64(len(data))); err != nil || fmt.Sprintf("%x", sha256.Sum256(encoded)) != want {
			t.Errorf("writes of %d bytes gave another list: %v", writeBytes, err)
		}
	}
}

// If this fails under a new version of Go, that has changed how it encodes the state of a SHA-256.
func TestAChainedListChecksEachPieceAndGivesTheBlobsDigest(t *testing.T) {
	noise := slices.Repeat(noiseAndZeros(), 2)
	for _, data := range [][]byte{noise[:2*MaxBytes], noise[:2*MaxBytes+77]} {
		cutter, whole := Chained(sha256.New()), sha256.New()
		for some := range slices.Chunk(data, 100_003) {
			cutter.Write(some)
		}
		list, err := Decode(cutter.List().Encode(), int64(len(data)))
		if err != nil || !slices.Equal(list, cutter.List()) || list[1].Skip(whole) {
			t.Fatalf("it changes as it is encoded, or a piece can be left out: %v", err)
		}
		for i, p := range list {
			own := data[p.Offset:p.End()]
			if !p.Is(own) || p.Is(slices.Concat([]byte{^own[0]}, own[1:])) || p.Is(slices.Concat(own, []byte{0})) {
				t.Errorf("piece %d is not told from others", i)
			}
			if skipped := p.Skip(whole); skipped == (i == len(list)-1) {
				t.Errorf("piece %d of %d is skipped: %v", i, len(list), skipped)
			} else if !skipped {
				whole.Write(own)
			}
		}
		if Digest(whole.Sum(nil)) != sha256.Sum256(data) {
			t.Error("the pieces give another digest")
		}
	}
}

func TestAListIsBounded(t *testing.T) {
	const size = MaxBytes + 1
	for name, encoded := range map[string][]byte{
		"empty":        nil,
		"a tiny piece": List{{Size: 1}, {Size: MaxBytes}}.Encode(),
		"a huge piece": List{{Size: size}}.Encode(),
		"an empty end": List{{Size: MinBytes}, {Size: size - MinBytes}, {}}.Encode(),
		"another size": List{{Size: MaxBytes}}.Encode(),
		"half a chain": List{{Size: MaxBytes, chained: true}, {Size: 1}}.Encode(),
		"a short link": List{{Size: MinBytes, chained: true}, {Size: size - MinBytes, chained: true}}.Encode(),
		"a stray byte": append(List{{Size: MaxBytes}, {Size: 1}}.Encode(), 0),
	} {
		if _, err := Decode(encoded, size); err != ErrBadList {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARottenOrMisplacedListIsAbsent(t *testing.T) {
	shelf, list, a, b := OpenShelf(t.TempDir()), cut(noiseAndZeros(), MinBytes), Digest{1}, Digest{2}
	if shelf.Put(a, list); !slices.Equal(shelf.List(a), list) {
		t.Fatal("the shelf gives another list")
	}
	file, _ := os.ReadFile(shelf.path(searchedDir, a))
	os.WriteFile(shelf.path(searchedDir, b), file, 0o600)
	file[5] ^= 1
	os.WriteFile(shelf.path(searchedDir, a), file, 0o600)
	if shelf.List(a) != nil || shelf.List(b) != nil {
		t.Error("it is believed")
	}
}
