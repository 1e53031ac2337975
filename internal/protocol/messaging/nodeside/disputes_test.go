package nodeside_test

import (
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestOnlyTheOtherSidesBlobsNeedNoUploadAndOnlyWhileTheyServe(t *testing.T) {
	v := newVisit(t)
	v.Cast(2, ledgertest.Player{Kind: ledgertest.Lie, Step: 5})
	v.Do(v.Run(v.held(1)), v.Run(v.held(2)))
	for v.held(1).Question.Kind != pb.QuestionKind_QUESTION_KIND_STEP {
		v.Do(v.Answer(v.held(1)), v.Answer(v.held(2)))
	}
	spared := func() int {
		v.report(&pb.Report{})
		return len(v.ordersWithin(0)[0].NeedNotSend)
	}
	if spared() != 0 || !nodeside.OtherSideOwes(v.Ledger, v.held(2).Ask()) {
		t.Fatal("bob has sent nothing yet, and ada owes an answer")
	}

	bobs, foreign := content.Of(make([]byte, 1<<20)), content.Of(make([]byte, 1<<21))
	first := v.Answer(v.held(2))
	first.GetAnswered().Finding.Kept = []*pb.Content{bobs}
	v.Do(first)
	if spared() != 1 || nodeside.OtherSideOwes(v.Ledger, v.held(1).Ask()) || ledger.ReadBlob(v.Store, bobs.Sha256) == nil {
		t.Fatal("bob's blob is not kept for ada")
	}
	answer := func() nodeside.Answer {
		a := &pb.Answer{Chunks: bobs}
		trace.SignAnswer(v.key, v.held(1).Task(), v.held(1).Ask(), a)
		_, answers := v.report(&pb.Report{Answers: []*pb.Answer{a}})
		return answers[0]
	}
	a := answer()
	if !a.IsKept(bobs) || a.IsKept(foreign) || a.IsKept(&pb.Content{Sha256: bobs.Sha256, Size: bobs.Size + 1}) {
		t.Error("ada may name bob's blob, and no other")
	}
	if v.conversation.Dropped(a); spared() != 0 || answer().IsKept(bobs) {
		t.Error("the blob may be lost, so ada must now send her own")
	}
	if v.Do(v.Answer(v.held(1))); ledger.ReadBlob(v.Store, bobs.Sha256) != nil {
		t.Error("the blob has outlasted its dispute")
	}
}
