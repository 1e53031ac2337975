package trace

import (
	"crypto/sha256"
	"io"
	"math"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An answer about a step names the state before it, or the pack of that state's chunks, and does not bring it. The blob
// comes later and in parts, so that both sides of the dispute can share the work. See journal/one-state.md.

const maxBlobParts = 64

// Deferred returns the blob of an answer that is to come in parts, or nil.
func Deferred(q *pb.Question, a *pb.Answer) *pb.Content {
	if blobs := content.AnswerBlobs(a); q.GetKind() == pb.QuestionKind_QUESTION_KIND_STEP && len(blobs) == 1 && blobs[0] != a.Output {
		return blobs[0]
	}
	return nil
}

// PartSizes returns how a blob is cut. Each part costs a trip through the log, and the last to go may be sent twice.
// So their number grows with the square root of the size.
func PartSizes(blobBytes uint64) []uint64 {
	n := uint64(min(max(math.Sqrt(float64(blobBytes>>16)), 1), maxBlobParts))
	sizes := slices.Repeat([]uint64{blobBytes / n}, int(n))
	sizes[n-1] += blobBytes % n
	return sizes
}

// Cut returns the names of a blob's parts.
func Cut(blob *io.SectionReader) (parts []*pb.Content, err error) {
	for _, size := range PartSizes(uint64(blob.Size())) {
		hash := sha256.New()
		if _, err := io.CopyN(hash, blob, int64(size)); err != nil {
			return nil, err
		}
		parts = append(parts, &pb.Content{Sha256: hash.Sum(nil), Size: size})
	}
	return parts, nil
}

// PartsFit reports whether these could be the parts of a blob. Only joining them shows that they are.
func PartsFit(blob *pb.Content, parts []*pb.Content) bool {
	return slices.EqualFunc(parts, PartSizes(blob.Size), func(part *pb.Content, size uint64) bool { return content.Valid(part) && part.Size == size })
}

// StepOf returns the question whose answer has named a part. A worker that has lost the blob makes it by answering that again.
func StepOf(part *pb.Question) *pb.Question {
	return &pb.Question{Kind: pb.QuestionKind_QUESTION_KIND_STEP, FirstState: part.FirstState, LastState: part.LastState}
}

// NeedsState reports whether a worker may have to rebuild a state in order to answer.
func NeedsState(q *pb.Question) bool {
	switch q.GetKind() {
	case pb.QuestionKind_QUESTION_KIND_SPLIT, pb.QuestionKind_QUESTION_KIND_MARKS:
		return false
	case pb.QuestionKind_QUESTION_KIND_PART:
		return q.Part != nil
	}
	return true
}

// MayUpload reports whether an answer may bring a blob.
func MayUpload(q *pb.Question) bool {
	return NeedsState(q) && q.GetKind() != pb.QuestionKind_QUESTION_KIND_STEP && q.GetKind() != pb.QuestionKind_QUESTION_KIND_DIGESTS
}
