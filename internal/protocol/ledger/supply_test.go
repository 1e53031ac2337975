package ledger_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const suppliedParts = 8

// A supply is a dispute in which both sides have just signed step 5.
type supply struct {
	*yard
	ada, eve ledger.Held
	sent     []*pb.Content
}

// newSupply lets eve alter her answer, unless alter is nil.
func newSupply(t *testing.T, alter func(*pb.Answer)) *supply {
	s := &supply{yard: newYard(t)}
	s.StateBytes = suppliedParts * suppliedParts << 16
	job := s.open(nil, Spec(Lasting, 1, 400))
	s.ada, s.eve = s.give(job, s.join("ada", "a", truthful)), s.give(job, s.join("eve", "e", Player{Kind: Lie, Step: 5}))
	for s.Do(s.Run(s.ada), s.Run(s.eve)); s.ada.Purpose == game.Disputing; {
		eves := s.Answer(s.eve)
		if signed := eves.GetAnswered().Finding.Signed; signed != nil && alter != nil {
			alter(signed.Answer)
		}
		s.Do(s.Answer(s.ada), eves)
	}
	return s
}

// send has the sides answer in turn, for as long as one of them is asked for a part.
func (s *supply) send(sides ...ledger.Held) {
	for i, idle := 0, 0; idle < len(sides); i++ {
		h := sides[i%len(sides)]
		if idle++; h.Question.GetPart() != nil {
			s.sent, idle = append(s.sent, h.Question.Part), 0
			s.Do(s.Answer(h))
		}
	}
}

// wantVerdict has one side's node judge the step.
func (s *supply) wantVerdict(by ledger.Held, parts int) {
	s.t.Helper()
	if ledger.ReadBlob(s.Store, s.sent[0].Sha256) == nil {
		s.t.Error("a part is not kept")
	}
	s.Do(s.Answer(by))
	if job := s.ada.Job; s.eve.Verdict == 0 || len(s.sent) != parts || len(job.Disputes) != 1 || s.Worker(s.ada.Worker).SuspicionMilli > 0 && !s.ada.Silent {
		s.t.Errorf("%d parts have been sent, in %s", len(s.sent), Describe(job))
	}
	for _, part := range s.sent {
		if ledger.ReadBlob(s.Store, part.Sha256) != nil {
			s.t.Fatal("a part has outlasted its dispute")
		}
	}
}

func TestTheSidesOfADisputeSendOneStateBetweenThem(t *testing.T) {
	s := newSupply(t, nil)
	if s.send(s.ada, s.eve); len(s.ada.Supplied) != len(s.eve.Supplied) || game.Awaited(s.ada.Attempt) == game.Awaited(s.eve.Attempt) {
		t.Fatalf("they have not shared the work, or not just one is to have the step judged: %s", Describe(s.ada.Job))
	}
	s.wantVerdict(s.eve, suppliedParts)
}

func TestASideThatSendsNothingHoldsNothingUp(t *testing.T) {
	s := newSupply(t, nil)
	s.send(s.ada)
	s.wantVerdict(s.ada, suppliedParts)
}

func TestASignedAnswerIsJudgedThoughEitherWorkerFallsSilent(t *testing.T) {
	for _, liarStays := range []bool{false, true} {
		s := newSupply(t, nil)
		stays, leaves := s.ada, s.eve
		if liarStays {
			stays, leaves = leaves, stays
		}
		s.sent = append(s.sent, leaves.Question.Part)
		s.Do(s.Answer(leaves))
		s.do(&ledgerpb.Silence{Attempt: leaves.Id, Serial: leaves.Serial})
		s.send(stays)
		s.wantVerdict(stays, suppliedParts)
	}
}

func TestALiarThatSendsTheLastPartCannotKeepItsStepFromBeingJudged(t *testing.T) {
	s := newSupply(t, nil)
	s.send(s.eve)
	s.do(&ledgerpb.Bypass{Attempt: s.eve.Id, Serial: s.eve.Serial})
	s.wantVerdict(s.ada, suppliedParts)
}

func TestFalsePartsCountOnlyAgainstTheSideThatListedThem(t *testing.T) {
	s := newSupply(t, func(a *pb.Answer) { a.Parts[7].Sha256 = content.Of([]byte("junk")).Sha256 })
	if s.send(s.eve); !game.Awaited(s.ada.Attempt) {
		t.Fatal("ada waits while eve's parts are tried")
	}
	s.do(&ledgerpb.Answered{Attempt: s.eve.Id, Serial: s.eve.Serial, Finding: &pb.Finding{Unavailable: true}})
	s.send(s.ada)
	s.wantVerdict(s.ada, suppliedParts+1)
}

func TestAFailureOnOneSidesBlobDoesNotSilenceTheOther(t *testing.T) {
	s := newSupply(t, nil)
	s.send(s.eve)
	failed := &pb.Finding{Unavailable: true, Failure: "it took too long"}
	if s.do(&ledgerpb.Answered{Attempt: s.eve.Id, Serial: s.eve.Serial, Finding: &pb.Finding{Heard: []*pb.Finding{failed, failed}}}); s.ada.Silent {
		t.Fatal(Describe(s.ada.Job))
	}
	s.wantVerdict(s.ada, suppliedParts)
}

func TestPartsThatTheNodesHaveLostAreSentAgain(t *testing.T) {
	s := newSupply(t, nil)
	s.send(s.ada, s.eve)
	s.do(&ledgerpb.Answered{Attempt: s.eve.Id, Serial: s.eve.Serial, Finding: &pb.Finding{Lost: s.sent[:2]}})
	s.send(s.ada)
	s.wantVerdict(s.ada, suppliedParts+2)
}

func TestALateSideWinsNoTimeBySendingAPart(t *testing.T) {
	s := newSupply(t, nil)
	first := s.eve.Question
	s.do(&ledgerpb.Bypass{Attempt: s.eve.Id, Serial: s.eve.Serial})
	if s.Do(s.Answer(s.eve)); proto.Equal(first, s.eve.Question) || !game.Is(s.eve.Attempt, game.Bypassed) {
		t.Error(Describe(s.eve.Job))
	}
}

func TestNoWitnessSendsASecondStateWhileTheFirstIsOnItsWay(t *testing.T) {
	s := newSupply(t, nil)
	s.do(&ledgerpb.Silence{Attempt: s.eve.Id, Serial: s.eve.Serial})
	third := s.give(s.ada.Job, s.join("north", "n", truthful))
	if s.Do(s.Run(third)); third.Purpose == game.Witnessing {
		t.Fatal(Describe(third.Job))
	}
	if s.do(&ledgerpb.Bypass{Attempt: s.ada.Id, Serial: s.ada.Serial}); third.Purpose != game.Witnessing {
		t.Error("both sides are late, and no witness is called:", Describe(third.Job))
	}
}
