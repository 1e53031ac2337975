package verifier

import (
	"bytes"
	"context"
	"io"
	"os"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/blob"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

type storedBlobs struct {
	Blobs
	store *blob.Store
}

func (b storedBlobs) OpenBlob(_ context.Context, c *pb.Content) (*os.File, error) {
	return b.store.Open(content.Digest(c))
}

func (b storedBlobs) Write(c *pb.Content, data io.Reader) error {
	return b.store.Put(content.Digest(c), int64(c.Size), data)
}

func TestOnlyPartsThatDoNotMakeUpTheirBlobCountAgainstTheirSide(t *testing.T) {
	store, err := blob.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	b := &Verifier{blobs: storedBlobs{store: store}}
	stored := func(fill byte) *pb.Content {
		data := bytes.Repeat([]byte{fill}, 1<<20)
		if err := b.blobs.Write(content.Of(data), bytes.NewReader(data)); err != nil {
			t.Fatal(err)
		}
		return content.Of(data)
	}
	anothers, junk, lost := stored(1), stored(2), content.Of(make([]byte, 1<<20))
	hear := func(part *pb.Content) (*pb.Finding, error) {
		q := referee.Part(5, nil)
		signed := nodeside.Answer{Ask: &pb.Ask{Question: trace.StepOf(q)}, Answer: &pb.Answer{Chunks: anothers, Parts: []*pb.Content{part}}}
		return b.takeSupply(t.Context(), nodeside.Answer{Ask: &pb.Ask{Question: q}, ToHear: []nodeside.Signed{{Answer: signed}, {Answer: signed}}}, "")
	}
	// The node has that blob, but evidence would show it to a worker that has not sent it.
	if f, err := hear(junk); err != nil || !f.Unavailable {
		t.Errorf("false parts give %v, %v", f, err)
	}
	if f, err := hear(lost); err != nil || f.Unavailable || len(f.Lost) != 1 {
		t.Errorf("a part that the nodes have lost gives %v, %v", f, err)
	}
}
