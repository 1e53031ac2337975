package trace

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/twinstep/twinstep/internal/content"
	"github.com/twinstep/twinstep/program"
	"github.com/twinstep/twinstep/program/ocean"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func oceanJob(grid int, steps uint64) Job {
	input := fmt.Appendf(nil, "nx=%d ny=%d seed=7 wind=100", grid, grid)
	spec := &pb.Spec{Program: []byte("ocean"), Input: content.Of(input), Steps: steps, StateBytes: uint64(32 + 12*grid*grid)}
	return Job{Task: &pb.Task{Attempt: 1, Spec: spec}, Input: input}
}

// A run is a finished honest trace.
type run struct {
	job  Job
	tape *MemoryTape
	root []byte
}

func newRun(t testing.TB, job Job) run {
	t.Helper()
	r := run{job: job, tape: new(MemoryTape)}
	var err error
	if r.root, err = Honest(ocean.Program{}).Run(t.Context(), job, r.tape, nil); err != nil {
		t.Fatal(err)
	}
	return r
}

func (r run) reply(t testing.TB, q *pb.Question) (*pb.Ask, *pb.Answer, [][]byte) {
	t.Helper()
	ask := &pb.Ask{Attempt: 1, Serial: 1, Root: r.root, Question: q}
	answer, states, err := Honest(ocean.Program{}).Reply(t.Context(), r.job, ask, r.tape)
	if err != nil {
		t.Fatal(err)
	}
	return ask, answer, states
}

// allStates runs the job without a trace, and returns its states and sums.
func allStates(t testing.TB, job Job) (states, sums [][]byte) {
	m, err := ocean.Program{}.Start(job.Input)
	if err != nil {
		t.Fatal(err)
	}
	for range job.Task.Spec.Steps + 1 {
		states, sums = append(states, bytes.Clone(m.State())), append(sums, bytes.Clone(m.Sums()))
		m.Step()
	}
	return states, sums
}

// rfc6962 computes a root with an independent implementation.
func rfc6962(t *testing.T, leaves [][]byte) []byte {
	var stored []tlog.Hash
	read := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, i := range indexes {
			hashes = append(hashes, stored[i])
		}
		return hashes, nil
	})
	for i, leaf := range leaves {
		hashes, err := tlog.StoredHashes(int64(i), leaf, read)
		if err != nil {
			t.Fatal(err)
		}
		stored = append(stored, hashes...)
	}
	root, err := tlog.TreeHash(int64(len(leaves)), read)
	if err != nil {
		t.Fatal(err)
	}
	return root[:]
}

func TestRootsAreThoseOfRFC6962(t *testing.T) {
	states, sums := allStates(t, oceanJob(2, 600))
	var leaves [][]byte
	for steps := range states {
		digest := Digest(uint64(steps), states[steps])
		leaves = append(leaves, slices.Concat(digest[:], sums[steps]))
		if r := newRun(t, oceanJob(2, uint64(steps))); !bytes.Equal(r.root, rfc6962(t, leaves)) {
			t.Fatalf("%d steps: the roots differ", steps)
		}
	}
}

func TestTapesStayWithinTheirBound(t *testing.T) {
	for _, steps := range []uint64{0, 1, 63, 64, 127, 128, 5000, 70_000} {
		r := newRun(t, oceanJob(2, steps))
		l := newLayout(r.job.Task.Spec, 4)
		if size := r.tape.Size(); size != l.stretchAt(l.stretches) || size > MaxTapeBytes(r.job.Task.Spec) {
			t.Errorf("%d steps took %d bytes, and should take %d", steps, size, l.stretchAt(l.stretches))
		}
	}
	huge := newLayout(&pb.Spec{Steps: 1e9, StateBytes: 256 << 20}, 4)
	if n := huge.checkpointsBefore(huge.stretches); n != minCheckpoints {
		t.Errorf("a run on huge states has %d checkpoints", n)
	}
}

func TestARunReportsProgressAndStopsWhenAsked(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var reports []uint64
	_, err := Honest(ocean.Program{}).Run(ctx, oceanJob(16, 1e9), new(MemoryTape), func(step uint64) {
		if reports = append(reports, step); len(reports) == 5 {
			cancel()
		}
	})
	if !errors.Is(err, context.Canceled) || len(reports) != 5 || !slices.IsSorted(reports) {
		t.Errorf("%v, after reports at %v", err, reports)
	}
}

// crashing is the ocean, on which every step fails.
type crashing struct{ ocean.Program }
type crashingMachine struct{ program.Machine }

func (p crashing) Start(input []byte) (program.Machine, error) {
	m, err := p.Program.Start(input)
	return crashingMachine{m}, err
}

func (crashingMachine) Step() error { return errors.New("trap") }

type fullTape struct{ MemoryTape }

func (*fullTape) Write([]byte) (int, error) { return 0, errors.New("disk full") }

func TestTheProgramsFailuresAreToldFromTheMachines(t *testing.T) {
	if _, err := Honest(crashing{}).Run(t.Context(), oceanJob(2, 5), new(MemoryTape), nil); !errors.Is(err, ErrProgram) {
		t.Errorf("a trap gave %v", err)
	}
	if _, err := Honest(ocean.Program{}).Run(t.Context(), oceanJob(2, 5), new(fullTape), nil); err == nil || errors.Is(err, ErrProgram) {
		t.Errorf("a full disk gave %v", err)
	}
}
