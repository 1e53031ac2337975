package referee

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/evidence"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// smallFile signs an answer, and writes it as evidence that leaves out its state.
func smallFile(c Case, carries pb.Carries) []byte {
	e := c.evidence()
	trace.SignAnswer(testKey, e.Task, e.Ask, e.Answer)
	e.Carries = carries
	var file bytes.Buffer
	must(0, evidence.Write(&file, e, testCA().Certificate(), c.Job.Disk))
	return file.Bytes()
}

func verifySmall(t *testing.T, p program.Program, c Case) (*evidence.Proof, error) {
	return evidence.Verify(t.Context(), bytes.NewReader(smallFile(c, pb.Carries_CARRIES_INPUTS)), By(p))
}

func TestEvidenceWithoutItsStateProvesTheSame(t *testing.T) {
	type run struct {
		program program.Program
		job     trace.Job
		steps   []uint64
	}
	for _, r := range []run{
		{book, bookJob(nil), []uint64{0, 1, 2, 66, bookSteps}},
		{book, bookLeg(bookJob(nil), 70, 3), []uint64{141, 142, 210}},
		{model, oceanJob(64, 40), []uint64{0, 1, 17, 40}},
	} {
		truth := commit(trace.Honest(r.program), r.job)
		for _, s := range r.steps {
			plan := fmt.Sprint("lie:step=", s)
			liar := map[program.Program]trace.Prover{book: bookCheat(plan), model: misbehaving("%s", plan)}[r.program]
			d := playWith(t, r.program, truth, commit(liar, r.job))
			proof, err := verifySmall(t, r.program, d.last[1])
			if err != nil || proof.Ruling.Step != s || !bytes.Equal(proof.Ruling.Correct, d.rulings[1].Correct) {
				t.Fatalf("a lie in step %d gives %v: %v", s, proof, err)
			}
			if proof, err := verifySmall(t, r.program, d.last[0]); err == nil {
				t.Errorf("the honest answer about step %d proves %v", s, proof.Ruling)
			}
		}
	}
}

// Its step is wrong from the true state, and right from the one that it signed.
func TestARebuiltStateCountsOnlyIfItIsTheSignedOne(t *testing.T) {
	c := commit(bookCheat("lie:step=5"), bookJob(nil))
	_, err := verifySmall(t, book, c.answer(question(step, trace.Span{First: 6, Last: 6})))
	if err == nil || !strings.Contains(err.Error(), "another state after step 5") {
		t.Errorf("it gives %v", err)
	}
}

func TestNoByteOfEvidenceWithoutItsStateCanBeAltered(t *testing.T) {
	c := lastRound(t, oceanJob(64, 3), 2)
	for _, carries := range []pb.Carries{pb.Carries_CARRIES_INPUTS, pb.Carries_CARRIES_NOTHING} {
		file := smallFile(c, carries)
		if must(verify(file)); len(file) > 4000 {
			t.Fatalf("it has %d bytes", len(file))
		}
		for i := range file {
			if _, err := verify(slices.Concat(file[:i], []byte{file[i] ^ 1<<(i%7)}, file[i+1:])); err == nil {
				t.Fatalf("a change at byte %d passed", i)
			}
		}
	}
}

func TestEvidenceWithoutItsInputsNamesWhatItLacks(t *testing.T) {
	job := bookJob(nil)
	c := playWith(t, book, commit(trace.Honest(book), job), commit(bookCheat("lie:step=9"), job)).last[1]
	_, err := evidence.Verify(t.Context(), bytes.NewReader(smallFile(c, pb.Carries_CARRIES_NOTHING)), By(book))
	if !errors.Is(err, evidence.ErrLacksBlob) {
		t.Errorf("it gives %v", err)
	}
}

func TestASilentLiarInALegHasEvidenceWithoutItsState(t *testing.T) {
	for _, c := range [][2]int{{1, 2}, {3, 142}, {3, 200}} {
		job := bookLeg(bookJob(nil), 70, c[0])
		truth, liar := commit(trace.Honest(book), job), commit(bookCheat(fmt.Sprint("lie:step=", c[1])), job)
		signed := must(trace.ReadCommitment(job.Task, &liar.traceFile, liar.root))
		trace.SignCommitment(testKey, job.Task, signed)
		g, _ := trace.LayoutOf(job.Task.Spec)
		s := uint64(c[1]) - job.Task.Spec.Leg.After
		for _, states := range g.Sections() {
			if states.First > s || states.Last < s {
				continue
			}
			witness := truth.answer(Section(states))
			accused := &pb.Task{Attempt: job.Task.Attempt, Spec: job.Task.Spec}
			witness.Job.Task = &pb.Task{Attempt: 99, Spec: job.Task.Spec}
			witness.Accused = &pb.Evidence{Task: accused, Commitment: signed, WorkerCertificate: witness.Certificate}
			e := examineWith(book, witness).Ruling.GetEvidence()
			for _, carries := range []pb.Carries{0, pb.Carries_CARRIES_INPUTS} {
				if e.Carries = carries; carries != 0 {
					e.Chunks = nil
				}
				var file bytes.Buffer
				must(0, evidence.Write(&file, e, testCA().Certificate(), witness.Job.Disk))
				if _, err := evidence.Verify(t.Context(), &file, By(book)); err != nil {
					t.Errorf("leg %d, step %d, section %v, %v: %v", c[0], c[1], states, carries, err)
				}
			}
		}
	}
}
