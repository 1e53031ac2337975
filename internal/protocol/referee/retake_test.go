package referee

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/evidence"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func stepAt(s uint64) *pb.Question { return question(step, trace.Span{First: s, Last: s}) }

func TestARetakeNeedsNoStateAndNoProgram(t *testing.T) {
	job := bookJob(nil)
	for _, s := range []uint64{0, 1, 7, 8, 9, 150, bookSteps} {
		c := commit(bookCheat(fmt.Sprint("flip:step=", s)), job).answer(stepAt(s))
		c.Job.Disk = nil
		ruling := examineWith(nil, c).Ruling
		if ruling.GetKind() != retake || ruling.Step != s || c.Answer.Chunks != nil {
			t.Fatalf("a flip in step %d gives %s, with %d bytes of chunks", s, verdict(ruling), c.Answer.Chunks.GetSize())
		}
		file := fileOf(c)
		if proof, err := evidence.Verify(t.Context(), bytes.NewReader(file), Examiner(nil)); err != nil || !bytes.Equal(proof.Ruling.Correct, ruling.Correct) || len(file) > 5000 {
			t.Errorf("its evidence has %d bytes, and proves %v: %v", len(file), proof, err)
		}
	}
}

func TestNoByteOfARetakeCanBeAltered(t *testing.T) {
	file := fileOf(commit(bookCheat("flip:step=9"), bookJob(nil)).answer(stepAt(9)))
	for i := range file {
		if _, err := evidence.Verify(t.Context(), bytes.NewReader(slices.Concat(file[:i], []byte{file[i] ^ 1<<(i%7)}, file[i+1:])), By(book)); err == nil {
			t.Fatalf("a change at byte %d passed", i)
		}
	}
}

// moody is the logbook on a machine where step s may go otherwise in an answer than it did in the run.
type moody struct {
	program.Program
	s              uint64
	usual, checked func(program.Instance) error
}

type moodyInstance struct {
	program.Instance
	then func() error
}

func (p moody) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	mood := p.usual
	if job.Checking {
		mood = p.checked
	}
	return moodyInstance{m, func() error {
		if state := must(m.Save(false)); mood != nil && state[len(state)-8] == byte(p.s) { // it ends in the count of steps
			return mood(m)
		}
		return nil
	}}, err
}

func (m moodyInstance) Step() error                   { return errors.Join(m.Instance.Step(), m.then()) }
func (m moodyInstance) StepWith([]byte) (bool, error) { return true, m.Step() }

func TestATrueStepIsNotRetakenUnlessBothRunsAgreeOnAnother(t *testing.T) {
	upset := func(i int) func(program.Instance) error {
		return func(m program.Instance) error { m.Memory()[i] ^= 1; return nil }
	}
	failing := func(err error) func(program.Instance) error { return func(program.Instance) error { return err } }
	crash := failing(errors.New("it has run out of memory"))
	stops := func(m program.Instance) error { upset(1)(m); return program.ErrUnrepeatable }
	for name, moods := range map[string][2]func(program.Instance) error{
		"a bit flips in the usual run": {upset(1), nil},
		"a bit flips in each run":      {upset(1), upset(2)},
		"the check stops":              {upset(1), stops},
		"the check finds no room":      {upset(1), failing(program.ErrUnfit)},
		"both runs fail":               {crash, crash},
	} {
		for _, s := range []uint64{1, 8, 12, 40} {
			job := bookJob(nil)
			job.Task.Spec.Args[2] = "41"
			worker := commit(trace.Honest(book), job)
			worker.prover = trace.Honest(moody{book, s, moods[0], moods[1]})
			if f := examineWith(book, worker.answer(stepAt(s))); f.Ruling != nil {
				t.Errorf("%s, in step %d: %s", name, s, describe(f))
			}
		}
	}
}

func TestTheRefereeTakesAFlippedStepThatItsWorkerCannotCheck(t *testing.T) {
	job := bookJob(nil)
	worker := commit(bookCheat("flip:step=12"), job)
	worker.prover = trace.Honest(moody{book, 12, nil, func(program.Instance) error { return program.ErrUnrepeatable }})
	d := playWith(t, book, commit(trace.Honest(book), job), worker)
	if d.String() != "none, wrong-step at 12" {
		t.Fatal(&d.transcript)
	}
	fileWithChunks(t, d.last[1], d.rulings[1])
}

func TestNoTroubleOfItsMachineMakesAWorkerRetakeATrueStep(t *testing.T) {
	worker := commit(trace.Honest(book), bookJob(nil))
	for _, failure := range []error{program.ErrUnfit, program.ErrUnrepeatable, errors.New("a crash")} {
		for calls, failed := 0, true; failed; calls++ {
			p := &cheat.Faltering{Program: book, CallsLeft: calls, Failure: failure}
			worker.prover = trace.Honest(p)
			if f := examineWith(book, worker.answer(stepAt(12))); f.Ruling != nil {
				t.Errorf("%v in call %d gives %s", failure, calls, describe(f))
			}
			failed = p.Failed()
		}
	}
}

// The referee takes the step on a fresh instance, and would convict the worker.
func TestAWorkerSignsNoStepThatGoesOtherwiseFromARestoredState(t *testing.T) {
	p := tampered{book, func(taken uint64, m program.Instance) {
		if state := must(m.Save(false)); taken == 1 && state[len(state)-8] > 1 {
			m.Memory()[1] ^= 1
		}
	}}
	if f := examineWith(p, commit(trace.Honest(p), bookJob(nil)).answer(stepAt(12))); f.Ruling != nil || f.Excuse == "" {
		t.Errorf("it gives %v", f)
	}
}

func TestOnlyAnotherMarkOfAnExecutablesStepIsARetake(t *testing.T) {
	withRetake := func(c Case, retaken []byte) Case {
		var statement pb.Statement
		must(0, proto.Unmarshal(c.Answer.Statement, &statement))
		if statement.Retaken = retaken; retaken == nil {
			statement.Retaken = statement.Marks[4:8] // that of state 9
		}
		c.Answer.Statement = must(proto.Marshal(&statement))
		return c
	}
	truth, other := commit(trace.Honest(book), bookJob(nil)), []byte("four")
	for name, f := range map[string]*pb.Finding{
		"its own mark":      examineWith(book, withRetake(truth.answer(stepAt(9)), nil)),
		"a short mark":      examineWith(book, withRetake(truth.answer(stepAt(9)), other[1:])),
		"another question":  examineWith(book, withRetake(truth.answer(question(marks, trace.Span{First: 8, Last: 15})), other)),
		"a step function's": examine(withRetake(commit(honest, oceanJob(2, 100)).answer(stepAt(9)), other)),
	} {
		if f.Ruling != nil || f.Unavailable {
			t.Errorf("%s gives %s", name, describe(f))
		}
	}
	if f := examineWith(book, withRetake(truth.answer(stepAt(9)), other)); !StandsAlone(f.Ruling) {
		t.Errorf("a retake of a true step gives %s", describe(f))
	}
}
