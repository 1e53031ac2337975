package worker

import (
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// answerBlobs has what the latest answer from a trace has yet to send.
type answerBlobs struct {
	*spool.Spool
	parts []*pb.Content // if that was about a step
}

func (b answerBlobs) has(part *pb.Content) bool {
	return slices.ContainsFunc(b.parts, func(c *pb.Content) bool { return proto.Equal(c, part) })
}

// cut lists the parts of the blob that an answer about a step names, if any, and lets the disk open each.
func cut(q *pb.Question, answer *pb.Answer, states [][]byte, disk *spool.Spool) error {
	blob := trace.Deferred(q, answer)
	if blob == nil {
		return nil
	}
	if blob != answer.Chunks { // it may have to wait for hours, which is too long for memory
		draft, err := disk.Draft()
		if err != nil {
			return err
		}
		if _, err := draft.Write(states[0]); err != nil {
			return err
		}
		if err := draft.Keep(blob); err != nil {
			return err
		}
	}
	data, err := pack.Bytes(disk, blob)
	if err != nil {
		return err
	}
	answer.Parts, err = trace.Cut(data)
	var at int64
	for _, part := range answer.Parts {
		disk.Lend(part, io.NewSectionReader(data, at, int64(part.Size)))
		at += int64(part.Size)
	}
	return err
}

// isAtHand reports whether a question is for a part that needs no rebuilding, or for none.
func (b answerBlobs) isAtHand(q *pb.Question) bool {
	return q.GetKind() == pb.QuestionKind_QUESTION_KIND_PART && (q.Part == nil || b.has(q.Part))
}

// offer is reply for such a question.
func (w *worker) offer(a workerside.Reply) ending {
	answer := &pb.Answer{Chunks: a.Ask.Question.Part}
	w.finishAnswer(a.Task, a.Ask, answer)
	return func(time.Time) { w.planner.Replied(a.ID, answer, nil) }
}
