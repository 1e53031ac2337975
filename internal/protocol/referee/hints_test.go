package referee

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A hinter is the keeper that takes every hint. It offers its pieces whether or not they follow on from the run.
type hinter struct {
	wish   trace.Wish
	made   []*pb.Hint
	pieces map[int]*pb.Hint
	prefix trace.Prefix
}

func (h *hinter) Reached(p trace.Prefix)            { h.prefix = p }
func (h *hinter) Wish() trace.Wish                  { return h.wish }
func (h *hinter) Saved(trace.Saved)                 {}
func (h *hinter) Hinted(hint *pb.Hint)              { h.made = append(h.made, hint) }
func (h *hinter) Piece(number int, _ bool) *pb.Hint { return h.pieces[number] }

func giveHints(p trace.Prover, job trace.Job) (*side, []*pb.Hint) {
	h := &hinter{wish: trace.AHint}
	job.Keeper, job.Hints = h, &pb.Hints{Every: bookSteps / 4}
	return commit(p, job), h.made
}

// withPieces returns the job of a checker that has run the pieces whose bits are set, as far as the wish lets each go.
func withPieces(t *testing.T, p trace.Prover, job trace.Job, given []*pb.Hint, which int, wish trace.Wish) trace.Job {
	pieces := map[int]*pb.Hint{}
	job.Hints = &pb.Hints{Given: given}
	for i := range given {
		piece, ended := job, &hinter{wish: wish}
		if piece.Piece, piece.Keeper = i+1, ended; which&(1<<i) == 0 {
			continue
		}
		if _, err := p.Run(t.Context(), piece, nil, nil); err == nil {
			pieces[i+1] = ended.made[0]
		}
	}
	job.Keeper = &hinter{pieces: pieces}
	return job
}

const allPieces = -1

// exitingBook is a job that exits long before its bound.
func exitingBook() trace.Job {
	job := bookJob(nil)
	job.Task.Spec.Steps, job.Task.Spec.Bundle.ExpectedSteps = trace.DefaultBound, bookSteps
	return job
}

func TestACheckWithAnyOfItsPiecesTakesEachStepOnceAndCommitsAsAWholeRunDoes(t *testing.T) {
	for _, job := range []trace.Job{bookJob(nil), exitingBook()} {
		first, given := giveHints(trace.Honest(book), job)
		want := must(trace.ReadCommitment(job.Task, &first.traceFile, first.root))
		if len(given) != 3 || !bytes.Equal(first.root, commit(trace.Honest(book), job).root) {
			t.Fatalf("the first gave %d hints, and has root %x", len(given), first.root)
		}
		for which := range 1 << len(given) {
			for _, wish := range []trace.Wish{trace.NoState, trace.AnyState} {
				var inPieces, inRun uint64
				check := commit(counted(book, &inRun), withPieces(t, counted(book, &inPieces), job, given, which, wish))
				got := must(trace.ReadCommitment(job.Task, &check.traceFile, check.root))
				if !proto.Equal(got, want) || inPieces+inRun != bookSteps || (inPieces == 0) != (which == 0) {
					t.Fatalf("pieces %b took %d steps and the run %d, for root %x", which, inPieces, inRun, check.root)
				}
				q := Delivery(job.Task.Spec, bookSteps, true, uint64(7*which))
				if f := examineWith(book, check.answer(q)); f.Output == nil || !proto.Equal(f, examineWith(book, first.answer(q))) {
					t.Fatalf("with pieces %b it delivered %v", which, f)
				}
			}
		}
	}
}

func TestAHintHasNothingOfTheTraceButItsState(t *testing.T) {
	job := exitingBook()
	first, given := giveHints(trace.Honest(book), job)
	c := must(trace.ReadCommitment(job.Task, &first.traceFile, first.root))
	for _, hint := range given {
		all := append(must(proto.Marshal(hint)), must(pack.ReadAll(job.Disk, hint.Chunks))...)
		for secret := range slices.Chunk(slices.Concat(c.Root, c.Outline[:10*len(c.Root)], c.Claims[:len(c.Claims)/8*8]), 8) {
			if bytes.Contains(all, secret) {
				t.Fatalf("the hint at step %d has %x", hint.Step, secret)
			}
		}
	}
}

// The pieces after a lie follow on from each other, but not from the checker's own run.
func TestALiarsHintsDoNotChangeItsCheckersRoot(t *testing.T) {
	job := exitingBook()
	truth := commit(trace.Honest(book), job)
	for s := uint64(1); s < bookSteps; s += 37 {
		liar, given := giveHints(suffering(book, s, func(m program.Instance) { m.Memory()[40] ^= 1 }), job)
		hinted := withPieces(t, trace.Honest(book), job, given, allPieces, trace.NoState)
		check := commit(trace.Honest(book), hinted)
		if !bytes.Equal(check.root, truth.root) || !trace.Prefix(truth.outline()).Extends(hinted.Keeper.(*hinter).prefix) {
			t.Fatalf("a lie in step %d has misled the checker", s)
		}
		if d := playWith(t, book, check, liar); d.String() != upsetAt(job, s) {
			t.Errorf("against a lie in step %d: %s", s, d)
		}
	}
}

func TestACheckerAnswersForTheStepsOfItsPieces(t *testing.T) {
	job := exitingBook()
	first, given := giveHints(trace.Honest(book), job)
	faulty := suffering(book, 5, func(m program.Instance) { m.Memory()[40] ^= 1 })
	check := commit(trace.Honest(book), withPieces(t, faulty, job, given, 0b10, trace.NoState))
	if d := playWith(t, book, first, check); d.String() != upsetAt(job, given[1].Step+5) {
		t.Errorf("the verdicts are %s", d)
	}
}

func TestADamagedHintCostsOnlyItsPiece(t *testing.T) {
	job := exitingBook()
	first, given := giveHints(trace.Honest(book), job)
	disk, sound := job.Disk.(pack.MemoryDisk), must(pack.ReadAll(job.Disk, given[1].Chunks))
	hostile := []*pb.Hint{
		{},
		{Step: given[1].Step + 1, State: given[1].State, Chunks: given[1].Chunks},
		{Step: given[1].Step, State: given[0].State, Chunks: given[0].Chunks},
		{Step: given[1].Step, State: given[1].State, Chunks: given[0].Chunks},
	}
	for i := 0; i < len(sound); i += 1 + min(i, len(sound)-i)/2 {
		flipped := bytes.Clone(sound)
		flipped[i] ^= 1
		disk[string(content.Of(flipped).Sha256)] = flipped
		hostile = append(hostile, &pb.Hint{Step: given[1].Step, State: given[1].State, Chunks: content.Of(flipped)})
	}
	for i, hint := range hostile {
		var steps uint64
		hinted := withPieces(t, trace.Honest(book), job, []*pb.Hint{given[0], hint, given[2]}, allPieces, trace.NoState)
		if check := commit(counted(book, &steps), hinted); !bytes.Equal(check.root, first.root) || steps > given[2].Step {
			t.Fatalf("with hint %d the run took %d steps, for root %x", i, steps, check.root)
		}
	}
}

// A wrong mark would convict the checker.
func TestARunHasNoRootIfItsDiskHasDamagedAPiece(t *testing.T) {
	job := exitingBook()
	_, given := giveHints(trace.Honest(book), job)
	job = withPieces(t, trace.Honest(book), job, given, allPieces, trace.NoState)
	piece := job.Keeper.(*hinter).pieces[2]
	sound := must(pack.ReadAll(job.Disk, piece.Chunks))
	for i := 0; i < 200; i += 7 {
		flipped := bytes.Clone(sound)
		flipped[i] ^= 1
		piece.Chunks = content.Of(flipped)
		job.Disk.(pack.MemoryDisk)[string(piece.Chunks.Sha256)] = flipped
		if _, err := trace.Honest(book).Run(t.Context(), job, new(trace.MemoryFile), nil); !errors.Is(err, program.ErrUnfit) {
			t.Fatalf("byte %d: %v", i, err)
		}
	}
}

func TestALegThatIsCheckedInPiecesLeadsToTheSameNextLeg(t *testing.T) {
	job := bookLeg(exitingBook(), 130, 2)
	first, given := giveHints(trace.Honest(book), job)
	var steps uint64
	check := commit(counted(book, &steps), withPieces(t, trace.Honest(book), job, given, allPieces, trace.NoState))
	q := Delivery(job.Task.Spec, 0, false, 0)
	if f := examineWith(book, check.answer(q)); steps >= 130 || f.PausedState == nil || !proto.Equal(f, examineWith(book, first.answer(q))) {
		t.Errorf("after %d steps of its own, the run delivered %v", steps, f)
	}
}
