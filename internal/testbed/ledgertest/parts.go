package ledgertest

import (
	"fmt"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The toy's states are small, so its answers about a step could be judged at once. These make them stand for large ones (game/supply.go).

// NameParts gives an answer about a step the parts that it would have, if its state were of this size.
func NameParts(q *pb.Question, answer *pb.Answer, stateBytes uint64) {
	if q.Kind != pb.QuestionKind_QUESTION_KIND_STEP || stateBytes <= content.MaxInlineBytes || len(answer.States) != 1 {
		return
	}
	for i, size := range trace.PartSizes(stateBytes) {
		answer.Parts = append(answer.Parts, &pb.Content{Sha256: content.Of(fmt.Append(nil, answer.States[0].Sha256, i)).Sha256, Size: size})
	}
}

// Defer returns what the referee would find at first, given all that it finds on an answer.
func Defer(ask *pb.Ask, answer *pb.Answer, f *pb.Finding) *pb.Finding {
	if len(answer.Parts) == 0 || len(f.GetSummary()) == 0 {
		return f
	}
	return &pb.Finding{Summary: f.Summary, Signed: &pb.Evidence{Ask: ask, Answer: answer}}
}
