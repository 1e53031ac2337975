package trace

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// failing is the ocean, which fails in one step. If it leaks, it counts the steps of
// each instance instead of reading the count from its state.
type failing struct {
	ocean.Program
	step  uint32
	leaks bool
}

type failingInstance struct {
	program.Instance
	of    failing
	taken uint32
}

var errMelted = errors.New("the ice has melted")

func (p failing) Start(job program.Job) (program.Instance, error) {
	if p.step == 0 {
		return nil, errMelted
	}
	m, err := p.Program.Start(job)
	return &failingInstance{Instance: m, of: p}, err
}

func (m *failingInstance) Step() error {
	if m.taken++; !m.of.leaks {
		m.taken = 1 + binary.LittleEndian.Uint32(m.Memory()[8:])
	}
	if m.taken == m.of.step {
		return errMelted
	}
	return m.Instance.Step()
}

// This spells out the padded trace in full, and puts every question to the short one.
func TestAFailedRunHasTheTraceOfOneThatRepeatsItsEnd(t *testing.T) {
	for steps := uint64(1); steps <= 26; steps++ {
		for failedAt := range steps + 1 {
			job := laidOut(steps, 2, 4)
			if steps%2 == 0 {
				job = oceanJob(2, steps)
			}
			states, sums := allStates(t, job)
			for s := failedAt; s <= steps; s++ {
				states[s], sums[s] = binary.BigEndian.AppendUint64([]byte("twinstep failed\n"), failedAt), make([]byte, min(failedAt, 1)*4)
			}
			var leaves [][]byte
			for g, s := layoutOf(job), uint64(0); s <= steps; {
				var marks []byte
				for last := g.Stretch(s).Last; s <= last; s++ {
					marks = append(binary.LittleEndian.AppendUint32(marks, uint32(program.Declared(states[s]).Fingerprint())), sums[s]...)
				}
				marksDigest, lastDigest := sha256.Sum256(marks), sha256.Sum256(states[s-1])
				leaves = append(leaves, slices.Concat(marksDigest[:], lastDigest[:]))
			}

			prover, traceFile := Honest(failing{step: uint32(failedAt)}), new(MemoryFile)
			root, err := prover.Run(t.Context(), job, traceFile, nil)
			if err != nil || !bytes.Equal(root, rfc6962(t, leaves)) || ReadFailure(job.Task.Spec, traceFile) != errMelted.Error() {
				t.Fatalf("a failure at step %d of %d gave another root or reason: %v", failedAt, steps, err)
			}
			if again, err := prover.Run(t.Context(), job, traceFile, nil); !bytes.Equal(again, root) {
				t.Fatalf("a failure at step %d of %d gave another root when it was resumed: %v", failedAt, steps, err)
			}
			for _, q := range everyQuestion(job) {
				ask := &pb.Ask{Root: root, Question: q}
				answer, opened, _ := prover.Reply(t.Context(), job, ask, traceFile)
				checkTruth(t, job, states, ask, answer, opened)
			}
		}
	}
}

// With one hash for each stretch, this test would never end.
func TestAnEarlyFailureIsCheapHoweverLongTheJob(t *testing.T) {
	job, traceFile, prover := oceanJob(2, MaxSteps), new(MemoryFile), Honest(failing{step: 3})
	root, err := prover.Run(t.Context(), job, traceFile, nil)
	if err != nil || traceFile.Size() > 2000 {
		t.Fatalf("the trace file has %d bytes: %v", traceFile.Size(), err)
	}
	outline, err := ReadOutline(job.Task.Spec, traceFile, root)
	if err != nil {
		t.Fatal(err)
	}
	g := layoutOf(job)
	m, _ := Start(failing{step: 3}, job)
	for i, section := range g.Sections() {
		if hash, err := g.RerunSection(t.Context(), m, section); !bytes.Equal(hash[:], outline.Section(i)) {
			t.Fatalf("the referee finds another hash for section %d: %v", i, err)
		}
	}
}

// A referee would take the step on a fresh instance, see it succeed, and convict the worker.
func TestAFailureThatDoesNotFollowFromTheStateGivesNoRoot(t *testing.T) {
	_, err := Honest(failing{step: 40, leaks: true}).Run(t.Context(), oceanJob(2, 100), new(MemoryFile), nil)
	if !errors.Is(err, ErrProgram) || !strings.Contains(err.Error(), "at step 40: the ice has melted") {
		t.Errorf("got %v", err)
	}
}

func TestNoStateOfAProgramPassesForAnEnd(t *testing.T) {
	for size := range uint64(MaxEndBytes) + 2 {
		for _, g := range []Layout{{stateBytes: size}, {stateBytes: size, chunked: true}} {
			lookalike := append([]byte(failedLabel), make([]byte, MaxEndBytes)...)[:size]
			if _, ended := g.ParseEnd(lookalike); ended {
				t.Errorf("a state of %d bytes does", size)
			}
		}
	}
}
