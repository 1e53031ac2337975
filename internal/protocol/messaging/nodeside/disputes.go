package nodeside

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Signed is one side's answer about the step of its dispute, as the ledger has kept it (game/supply.go).
type Signed struct {
	Answer
	Certificate []byte
}

// AnswerOf returns an answer to the question that h faces, with all that the ledger has to say about it.
func AnswerOf(h ledger.Held, a *pb.Answer) Answer {
	answer := answerTo(h, h.Ask(), a)
	for _, side := range game.ToBeHeard(h.Job, h.Attempt) {
		signed := side.Signed
		answer.ToHear = append(answer.ToHear, Signed{answerTo(ledger.Held{Attempt: side, Job: h.Job}, signed.Ask, signed.Answer), signed.WorkerCertificate})
	}
	return answer
}

func answerTo(h ledger.Held, ask *pb.Ask, a *pb.Answer) Answer {
	return Answer{Answer: a, Task: h.Task(), Ask: ask, Held: time.Duration(game.HeldMs(h.Job, h.Attempt)) * time.Millisecond}
}
