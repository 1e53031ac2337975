package trace

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func oceanJob(grid int, steps uint64) Job {
	input := fmt.Appendf(nil, "nx=%d ny=%d seed=7 wind=100", grid, grid)
	spec := &pb.Spec{Program: []byte("ocean"), Input: content.Of(input), Steps: steps, StateBytes: uint64(32 + 12*grid*grid)}
	return Job{Task: &pb.Task{Attempt: 1, Spec: spec}, Input: input}
}

// grained returns a job on the smallest grid, with a layout of its own.
func laidOut(steps uint64, stretchStates, fingerprintBytes uint32) Job {
	job := oceanJob(2, steps)
	job.Task.Spec.Layout = &pb.Layout{StretchStates: stretchStates, FingerprintBytes: fingerprintBytes}
	return job
}

func layoutOf(job Job) Layout {
	g, _ := LayoutOf(job.Task.Spec)
	return g
}

// A run is a finished honest trace.
type run struct {
	job       Job
	traceFile *MemoryFile
	root      []byte
}

func newRun(t testing.TB, job Job) run {
	t.Helper()
	r := run{job: job, traceFile: new(MemoryFile)}
	var err error
	if r.root, err = Honest(ocean.Program{}).Run(t.Context(), job, r.traceFile, nil); err != nil {
		t.Fatal(err)
	}
	return r
}

func (r run) reply(t testing.TB, q *pb.Question) (*pb.Ask, *pb.Answer, [][]byte) {
	t.Helper()
	ask := &pb.Ask{Attempt: 1, Serial: 1, Root: r.root, Question: q}
	answer, states, err := Honest(ocean.Program{}).Reply(t.Context(), r.job, ask, r.traceFile)
	if err != nil {
		t.Fatal(err)
	}
	return ask, answer, states
}

// allStates runs the job without a trace, and returns its states and sums.
func allStates(t testing.TB, job Job) (states, sums [][]byte) {
	m, err := ocean.Program{}.Start(program.Job{Input: job.Input})
	if err != nil {
		t.Fatal(err)
	}
	for range job.Task.Spec.Steps + 1 {
		states, sums = append(states, bytes.Clone(m.Memory())), append(sums, bytes.Clone(m.Sums()))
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

// This spells out the commitment a second time, without the package's help.
func TestRootsAreThoseOfRFC6962(t *testing.T) {
	states, sums := allStates(t, oceanJob(2, 600))
	for steps := range states {
		var leaves [][]byte
		for first := 0; first <= steps; first += 3 {
			var marks []byte
			last := min(first+2, steps)
			for s := first; s <= last; s++ {
				marks = append(binary.LittleEndian.AppendUint32(marks, uint32(program.Declared(states[s]).Fingerprint())), sums[s]...)
			}
			marksDigest, lastDigest := sha256.Sum256(marks), sha256.Sum256(states[last])
			leaves = append(leaves, slices.Concat(marksDigest[:], lastDigest[:]))
		}
		if r := newRun(t, laidOut(uint64(steps), 3, 4)); !bytes.Equal(r.root, rfc6962(t, leaves)) {
			t.Fatalf("%d steps: the roots differ", steps)
		}
	}
}

// Workers of every version and processor must agree on a root.
func TestRootsNeverChange(t *testing.T) {
	const want = "cddbbe47ac71b0786e988cff75cfacbaf74f1197a95199f4b3acd5c9eea57b6d"
	if got := fmt.Sprintf("%x", newRun(t, oceanJob(16, 10_000)).root); got != want {
		t.Errorf("the root is %s", got)
	}
}

func TestTraceFilesStayWithinTheirBound(t *testing.T) {
	for _, steps := range []uint64{0, 1, 64, 65, 129, 130, 5000, 70_000} {
		r := newRun(t, oceanJob(2, steps))
		l := newFileLayout(layoutOf(r.job), 4)
		if size := r.traceFile.Size(); size != l.stretchAt(l.stretches()) || size > MaxFileBytes(r.job.Task.Spec) {
			t.Errorf("%d steps took %d bytes, and should take %d", steps, size, l.stretchAt(l.stretches()))
		}
	}
}

func TestEveryJobHasFewCheckpointsAndShortEnds(t *testing.T) {
	for _, stateBytes := range []uint64{80, 3104, 12 << 20, 256 << 20} {
		for steps := uint64(200); steps < MaxSteps; steps += steps/7 + 1 {
			g, _ := LayoutOf(&pb.Spec{Steps: steps, StateBytes: stateBytes})
			l, ending := newFileLayout(g, 4), g.Ending()
			if n := l.checkpointsBefore(g.stretches()); n > maxParts || n > minParts && n*stateBytes > checkpointBudgetBytes {
				t.Fatalf("%+v has %d checkpoints", g, n)
			}
			if !l.isCheckpoint(g.stretchOf(ending.First - 1)) {
				t.Fatalf("%+v has no checkpoint before its ending", g)
			}
			if want := min(steps/75, 64); g.Stretch(0).Last != want || ending.Len() != want || g.states(1).Len() > steps/14 {
				t.Fatalf("%+v begins with %v and ends with %v", g, g.Stretch(0), ending)
			}
		}
	}
}

func TestARunReportsProgressAndStopsWhenAsked(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var reports []uint64
	_, err := Honest(ocean.Program{}).Run(ctx, oceanJob(16, 1e9), new(MemoryFile), func(step uint64) {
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
type crashingInstance struct{ program.Instance }

func (p crashing) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return crashingInstance{m}, err
}

func (crashingInstance) Step() error { return program.ErrUnrepeatable }

type fullTraceFile struct{ MemoryFile }

func (*fullTraceFile) Write([]byte) (int, error) { return 0, errors.New("disk full") }

func TestAnImpossibleLayoutIsRefused(t *testing.T) {
	for _, job := range []Job{laidOut(9, 0, 4), laidOut(9, 1, 4), laidOut(9, 513, 4), laidOut(9, 4, 9), oceanJob(2, MaxSteps+1)} {
		if _, err := Honest(ocean.Program{}).Run(t.Context(), job, new(MemoryFile), nil); err == nil {
			t.Errorf("it ran %v", job.Task.Spec)
		}
	}
}

func TestTheProgramsFailuresAreToldFromTheInstances(t *testing.T) {
	if _, err := Honest(crashing{}).Run(t.Context(), oceanJob(2, 5), new(MemoryFile), nil); !errors.Is(err, ErrProgram) {
		t.Errorf("a step that hangs gave %v", err)
	}
	if _, err := Honest(ocean.Program{}).Run(t.Context(), oceanJob(2, 5), new(fullTraceFile), nil); err == nil || errors.Is(err, ErrProgram) {
		t.Errorf("a full disk gave %v", err)
	}
}
