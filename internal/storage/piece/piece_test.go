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

func TestAListIsBounded(t *testing.T) {
	const size = MaxBytes + 1
	for name, encoded := range map[string][]byte{
		"empty":        nil,
		"a tiny piece": List{{Size: 1}, {Size: MaxBytes}}.Encode(),
		"a huge piece": List{{Size: size}}.Encode(),
		"an empty end": List{{Size: MinBytes}, {Size: size - MinBytes}, {}}.Encode(),
		"another size": List{{Size: MaxBytes}}.Encode(),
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
