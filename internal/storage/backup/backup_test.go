package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/format"
)

var blobs = [][]byte{[]byte("the first blob"), []byte("the second blob")}

func written(t *testing.T, image []byte) []byte {
	var file bytes.Buffer
	w, err := NewWriter(&file)
	errs := []error{err}
	for piece := range slices.Chunk(image, 1<<20) {
		_, err := w.Write(piece)
		errs = append(errs, err)
	}
	for _, b := range blobs {
		errs = append(errs, w.Blob(sha256.Sum256(b), int64(len(b)), bytes.NewReader(b)))
	}
	if err := errors.Join(append(errs, w.Finish(Manifest{CA: "pin"}))...); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestAnImageOfSeveralPartsAndItsBlobsComeBack(t *testing.T) {
	image := bytes.Repeat([]byte("0123456789"), partBytes/4)
	var got [][]byte
	keep := func(r io.Reader) error {
		data, err := io.ReadAll(r)
		got = append(got, data)
		return err
	}
	m, err := Read(bytes.NewReader(written(t, image)), keep, func(_ [sha256.Size]byte, _ int64, r io.Reader) error { return keep(r) })
	if err != nil || m.CA != "pin" || m.Blobs != 2 || !slices.EqualFunc(got, append([][]byte{image}, blobs...), bytes.Equal) {
		t.Errorf("got %d files, %+v and %v", len(got), m, err)
	}
}

func TestDamageAnywhereIsNoticed(t *testing.T) {
	const blockBytes = 512
	file := written(t, []byte("the image"))
	damaged := map[string][]byte{
		"a blob is left out": slices.Delete(slices.Clone(file), 4*blockBytes, 6*blockBytes),
		"it is no tar file":  bytes.Repeat([]byte("x"), 4*blockBytes),
	}
	for _, text := range []string{"the image", "the second blob", "ledger/", "blobs/"} {
		damaged["a bit flips in "+text] = slices.Clone(file)
		damaged["a bit flips in "+text][bytes.Index(file, []byte(text))] ^= 1
	}
	for i := bytes.Index(file, []byte("{\n")); i <= bytes.LastIndexByte(file, '}'); i++ {
		name := fmt.Sprint("a bit flips in the manifest, at ", i)
		damaged[name] = slices.Clone(file)
		damaged[name][i] ^= 1
	}
	for name, file := range damaged {
		if _, err := Check(bytes.NewReader(file)); !errors.Is(err, ErrDamaged) {
			t.Errorf("when %s: %v", name, err)
		}
	}
	for end := range bytes.LastIndexByte(file, '}') + 1 {
		if _, err := Check(bytes.NewReader(file[:end])); !errors.Is(err, ErrDamaged) {
			t.Fatalf("cut short at %d: %v", end, err)
		}
	}
}

func TestABackupOfAnotherVersionIsRefusedBeforeAnyOfItIsUsed(t *testing.T) {
	const formatBytes = 2 * 512 // a header and a block
	file := written(t, []byte("the image"))
	later := bytes.Replace(file, []byte(format.Data.Version), bytes.Repeat([]byte("9"), len(format.Data.Version)), 1)
	for _, other := range [][]byte{file[formatBytes:], later} {
		if _, err := Read(bytes.NewReader(other), nil, nil); !errors.Is(err, format.ErrOtherVersion) {
			t.Error(err)
		}
	}
}

func TestABlobThatRotsAfterItWasOpenedFailsTheBackup(t *testing.T) {
	w, err := NewWriter(io.Discard)
	if err != nil || w.Blob(sha256.Sum256([]byte("sound")), 5, bytes.NewReader([]byte("rotty"))) == nil {
		t.Errorf("it was written: %v", err)
	}
}
