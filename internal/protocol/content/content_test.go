package content

import (
	"bytes"
	"errors"
	"testing"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestBytesAreGivenOnlyIfTheyAreExactlyWhatWasNamed(t *testing.T) {
	for _, size := range []int{0, 1, MaxInlineBytes, MaxInlineBytes + 1} {
		data := bytes.Repeat([]byte{7}, size)
		load := func(*pb.Content) ([]byte, error) { return data, nil }
		if got, err := Bytes(Of(data), load); err != nil || !bytes.Equal(got, data) || IsBlob(Of(data)) != (size == MaxInlineBytes+1) {
			t.Errorf("%d bytes came back as %d: %v", size, len(got), err)
		}
		for what, spoil := range map[string]func(*pb.Content){
			"another digest": func(c *pb.Content) { c.Sha256[0]++ },
			"another size":   func(c *pb.Content) { c.Size++ },
			"more bytes":     func(c *pb.Content) { c.Inline = append(c.Inline, 7) },
		} {
			c := Of(data)
			spoil(c)
			if _, err := Bytes(c, load); err == nil {
				t.Errorf("%d bytes were given with %s", size, what)
			}
		}
	}
}

func TestABlobNeedsAWholeDigestAndKeepsItsLoadersError(t *testing.T) {
	blob, lost := Of(make([]byte, MaxInlineBytes+1)), errors.New("lost")
	if _, err := Bytes(blob, func(*pb.Content) ([]byte, error) { return nil, lost }); err != lost {
		t.Errorf("got %v", err)
	}
	if blob.Sha256 = blob.Sha256[1:]; Valid(blob) {
		t.Error("a short digest is valid")
	}
}
