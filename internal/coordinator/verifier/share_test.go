package verifier

import (
	"context"
	"os"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

type checkedBlobs struct {
	Blobs
	checked int
}

func (b *checkedBlobs) OpenBlob(context.Context, *pb.Content) (*os.File, error) {
	b.checked++
	return nil, os.ErrNotExist
}

// Its worker has a sound copy, and was told not to send it.
func TestAnAnswerIsNotTakenForSilenceIfTheOtherSidesChunksHaveRotted(t *testing.T) {
	blobs, chunks := new(checkedBlobs), &pb.Content{Sha256: []byte("chunks"), Size: 1 << 20}
	b, answer := &Verifier{blobs: blobs}, nodeside.Answer{Answer: &pb.Answer{Chunks: chunks}}
	if err := b.share(t.Context(), answer, &pb.Finding{Unavailable: true}); err != nil {
		t.Error("with chunks of its own:", err)
	}
	answer.Kept = []*pb.Content{chunks}
	if err := b.share(t.Context(), answer, &pb.Finding{Unavailable: true}); err == nil || blobs.checked != 1 {
		t.Errorf("with the other side's: %v, and %d checks of them", err, blobs.checked)
	}
}
