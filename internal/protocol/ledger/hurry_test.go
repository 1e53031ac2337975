package ledger_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// hurry grants a job's next attempt to a new worker, with hints and an early delivery.
func (y *yard) hurry(job *ledgerpb.Job, owner string) ledger.Held {
	w := y.Worker(y.Seat(owner, "w", truthful))
	c := y.Grant(ledger.IDOf(job), w.Id)
	c.GetGrant().HintEvery, c.GetGrant().DeliverEarly = 32, true
	y.Do(c)
	return w.Held[0]
}

func hurriedSpec() *pb.Spec { return AsExecutable(Spec(Lasting, 1, 400), trace.DefaultBound, 400) }

func TestAJobKeepsOnlyItsLatestHintsAndOnlyUntilItIsChecked(t *testing.T) {
	y := newYard(t)
	job := y.open(&pb.BatchOptions{}, hurriedSpec())
	first := y.hurry(job, "north")
	give := func(i int, change func(*pb.Hint)) {
		hint := hintAt(job.Spec, uint64(32*i+31))
		hint.Chunks = blobNamed(fmt.Sprint(i))
		change(hint)
		y.do(&ledgerpb.AddHint{Attempt: first.Id, Hint: hint})
	}
	give(0, func(h *pb.Hint) { h.Step++ })
	give(0, func(h *pb.Hint) { h.State = append(h.State, 0) })
	give(0, func(h *pb.Hint) { h.Chunks.Size = trace.MaxHintBytes(job.Spec) + 1 })
	if len(job.Hints) > 0 {
		t.Fatalf("it has taken %v", job.Hints)
	}
	for i := range 100 {
		give(i/2, func(*pb.Hint) {})
	}
	wantKept := func(from, to int) {
		t.Helper()
		for i := range 50 {
			if y.names(fmt.Sprint(i)) != (from <= i && i < to) {
				t.Errorf("hint %d: want those from %d to %d", i, from, to)
			}
		}
	}
	y.Do(y.Run(first))
	checker := y.hurry(job, "south")
	if wantKept(game.MaxHintsGiven-game.MaxHints, game.MaxHintsGiven); len(checker.Hints().GetGiven()) != game.MaxHints {
		t.Errorf("the checker has %v", checker.Hints())
	}
	y.Do(y.Run(checker))
	wantKept(0, 0)
}

// checking returns a job's two attempts, while the first is asked to deliver early.
func (y *yard) checking() (first, checker ledger.Held) {
	job := y.open(&pb.BatchOptions{}, hurriedSpec())
	first = y.hurry(job, "north")
	y.Do(y.Run(first))
	return first, y.hurry(job, "south")
}

func TestAJobThatWasDeliveredEarlyIsAcceptedWithItsCheck(t *testing.T) {
	y := newYard(t)
	first, checker := y.checking()
	if y.Do(y.Answer(first)); first.Job.Result != nil {
		t.Fatal("it is accepted on one root")
	}
	if y.Do(y.Run(checker)); first.Job.Result.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED || checker.Serial > 0 {
		t.Error(Describe(first.Job))
	}
}

func TestAnEarlyDeliveryThatIsUnderWayGoesOnOnceTheCheckAgrees(t *testing.T) {
	y := newYard(t)
	first, checker := y.checking()
	answer := y.Answer(first)
	y.Do(y.Run(checker))
	if y.Do(answer); first.Job.Result.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED || checker.Serial > 0 {
		t.Error(Describe(first.Job))
	}
}

func TestAnEarlyDeliveryThatNeverComesCostsItsWorkerNothing(t *testing.T) {
	y := newYard(t)
	first, checker := y.checking()
	y.do(&ledgerpb.Silence{Attempt: first.Id, Serial: first.Serial})
	if y.Do(y.Run(checker)); first.Silent || y.Worker(first.Worker).SuspicionMilli > 0 || checker.Purpose != game.Delivering {
		t.Error(Describe(first.Job))
	}
}

func TestAnEarlyOutputOutlastsALostCheckAndEndsNothingWithoutIt(t *testing.T) {
	for _, replayed := range []bool{false, true} {
		y := unaudited(t)
		first, checker := y.checking()
		answer, tooLate, next := y.Answer(first), y.Run(checker), y.Worker(checker.Worker)
		answer.GetAnswered().Finding.Output = blobNamed("out")
		y.Do(answer)
		y.do(TimeOut(checker.Id))
		if y.Do(tooLate); !y.names("out") || game.Agreed(first.Job) || checker.Purpose == game.Delivering {
			t.Fatal(Describe(first.Job))
		}
		if replayed { // which delivers for itself
			next = y.Worker(y.Seat("lab", "w", truthful))
			y.measure(next, pb.Action_ACTION_TRUST)
		}
		y.do(&ledgerpb.Grant{Batch: 1, After: 2, Worker: next.Id})
		if y.Do(y.Run(next.Held[0])); game.Agreed(first.Job) == replayed || y.names("out") == replayed {
			t.Error(Describe(first.Job))
		}
	}
}

func TestAnEarlyOutputIsKeptUntilTheCheckEndsAndIsAskedForAgainIfItIsLost(t *testing.T) {
	for name, mishap := range map[string]func(checker ledger.Held) proto.Message{
		"lost":      func(ledger.Held) proto.Message { return &ledgerpb.SetLost{Digest: blobNamed("out").Sha256, Lost: true} },
		"cancelled": func(ledger.Held) proto.Message { return &ledgerpb.CancelJob{Batch: 1} },
	} {
		y := unaudited(t)
		first, checker := y.checking()
		answer, commit := y.Answer(first), y.Run(checker)
		answer.GetAnswered().Finding.Output = blobNamed("out")
		if y.Do(answer); !y.names("out") {
			t.Fatal("nothing keeps the output")
		}
		y.do(mishap(checker))
		if y.Do(commit); y.names("out") || game.Agreed(first.Job) || (checker.Purpose == game.Delivering) != (name == "lost") {
			t.Error(name, Describe(first.Job))
		}
	}
}
