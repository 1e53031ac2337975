package referee_test

import (
	"crypto/ed25519"
	"sort"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// withholding returns a run's answer about step 200, which names a blob that nobody has. It also returns the true pack.
func (r signedRun) withholding(t *testing.T) (referee.Case, *pb.Content) {
	job, ask := ledgertest.JobOf(r.task), &pb.Ask{Attempt: r.task.Attempt, Root: r.commitment.Root, Question: trace.StepOf(referee.Part(200, nil))}
	answer, _, err := r.prover.Reply(t.Context(), job, ask, r.file)
	if err != nil {
		t.Fatal(err)
	}
	chunks := answer.Chunks
	answer.Chunks = &pb.Content{Sha256: r.commitment.Root, Size: 9 << 20}
	ledgertest.NameParts(ask.Question, answer, answer.Chunks.Size)
	trace.SignAnswer(absentKey, r.task, ask, answer)
	return referee.Case{Job: job, Ask: ask, Answer: answer}, chunks
}

func TestASignedStepIsJudgedOnTheOtherSidesChunks(t *testing.T) {
	honest, chunks := signRun(t, 1, 400, ledgertest.Player{}).withholding(t)
	liar, _ := signRun(t, 2, 400, lieAt(200)).withholding(t)
	left, _ := referee.Receive(honest)
	right, _ := referee.Receive(liar)
	if left.GetSigned() == nil || right.GetSigned() == nil || !referee.SameState(liar.Ask.Question, left, right) {
		t.Fatal(left, right)
	}
	examiner := referee.By(ledgertest.Toy{})
	if f, _, err := examiner.OnChunks(chunks)(t.Context(), honest); err != nil || f.Unavailable || f.Ruling != nil {
		t.Fatal(f, err)
	}
	f, _, err := examiner.OnChunks(chunks)(t.Context(), liar)
	e := f.GetRuling().GetEvidence()
	if err != nil || e == nil || !trace.AnswerSigned(absentKey.Public().(ed25519.PublicKey), e.Task, e.Ask, e.Answer) || len(e.Answer.Parts) > 0 {
		t.Fatal(f, err)
	}
	if again, err := examiner.Reexamine(t.Context(), e, pack.MemoryDisk{}); err != nil || again.Step != 200 {
		t.Error(again, err)
	}
}

// An error in the hearing would count against the side that has supplied the state.
func TestNoAnswerIsKeptThatCouldNotBeExaminedLater(t *testing.T) {
	sound, _ := signRun(t, 2, 400, lieAt(200)).withholding(t)
	for name, spoil := range map[string]func(*pb.Answer){
		"no parts":            func(a *pb.Answer) { a.Parts = nil },
		"a part too many":     func(a *pb.Answer) { a.Parts = append(a.Parts, a.Parts[0]) },
		"a part's size":       func(a *pb.Answer) { a.Parts[0].Size++ },
		"a part's digest":     func(a *pb.Answer) { a.Parts[0].Sha256 = nil },
		"no state":            func(a *pb.Answer) { a.States = nil },
		"a state's bytes":     func(a *pb.Answer) { a.States[0].Inline[0]++ },
		"a second blob":       func(a *pb.Answer) { a.Output = proto.CloneOf(a.Chunks) },
		"a malformed output":  func(a *pb.Answer) { a.Output = &pb.Content{Size: 1} },
		"a state that's huge": func(a *pb.Answer) { a.States[0], a.Chunks = a.Chunks, content.Of(nil) },
		"a pack that's huge": func(a *pb.Answer) {
			a.Parts, a.Chunks.Size = nil, 1<<50
			ledgertest.NameParts(sound.Ask.Question, a, a.Chunks.Size)
		},
	} {
		c := sound
		c.Answer = proto.CloneOf(sound.Answer)
		spoil(c.Answer)
		if f, err := referee.Receive(c); err == nil {
			t.Errorf("%s: %v", name, f)
		}
	}
	sound.Answer.Statement[len(sound.Answer.Statement)/2]++
	if f, err := referee.Receive(sound); err != nil || f.Ruling.GetKind() != pb.VerdictKind_VERDICT_KIND_BAD_PROOF {
		t.Error("a bad proof waits for its state:", f, err)
	}
}

// A liar pads its answer until it only just passes. The other side's pack, or that of the evidence, may take more bytes to name than its own.
func TestAPaddedAnswerThatIsKeptCanBeJudgedAndVerified(t *testing.T) {
	_, chunks := signRun(t, 1, 400, ledgertest.Player{}).withholding(t)
	liar, _ := signRun(t, 2, 400, lieAt(200)).withholding(t)
	refused := sort.Search(1<<20, func(n int) bool {
		liar.Answer.Excuse = strings.Repeat("x", n)
		_, err := referee.Receive(liar)
		return err != nil
	})
	liar.Answer.Excuse = strings.Repeat("x", refused-1)
	examiner := referee.By(ledgertest.Toy{})
	f, _, err := examiner.OnChunks(chunks)(t.Context(), liar)
	if err != nil || f.GetRuling().GetStep() != 200 {
		t.Fatal(f, err)
	}
	if again, err := examiner.Reexamine(t.Context(), f.Ruling.Evidence, pack.MemoryDisk{}); err != nil || again.Step != 200 {
		t.Error(again, err)
	}
}
