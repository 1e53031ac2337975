package sandbox

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const smallSea = "nx=8 ny=8 seed=7 wind=100"

func TestTheOceanInCGivesThePublishedVectors(t *testing.T) {
	long.Test(t)
	lines := strings.Split(strings.TrimSpace(string(must(os.ReadFile("builtin/ocean/testdata/vectors.tsv")))), "\n")[1:]
	bothWays(t, "ocean", oceanSource, func(t *testing.T, l *lab) {
		instance := l.machine()
		for _, line := range lines {
			v := strings.Split(line, "\t")
			last := must(instance.Walk(t.Context(), Walk{Job: l.job(instance, v[0], must(strconv.ParseUint(v[1], 10, 64)))})).State
			if got := fmt.Sprintf("%x", sha256.Sum256(last)); got != v[2] {
				t.Errorf("%s gives %s", line, got)
			}
		}
	})
}

// The states are blobs here, which the child has to ask for.
func TestAChildCommitsToAndDeliversWhatTheBuiltInModelDoes(t *testing.T) {
	bothWays(t, "ocean", oceanSource, func(t *testing.T, l *lab) {
		instance := l.machine()
		job := l.job(instance, "nx=90 ny=90 seed=7 wind=100", 300)
		theirs, ours := l.run(instance, job), l.run(local{trace.Honest(ocean.Program{}), ocean.Program{}}, job)
		if !bytes.Equal(theirs.root, ours.root) {
			t.Error("the roots differ")
		}
		f, output, err := instance.Examine(t.Context(), theirs.answer(referee.Delivery(job.Task.Spec, job.Task.Spec.Steps, true, 1)))
		if want := must(ours.by.Walk(t.Context(), Walk{Job: job})).State; err != nil || !bytes.Equal(output, want) || !content.Names(f.Output, want) {
			t.Errorf("the delivery gives %v, %v", f, err)
		}
	})
}

func TestEachCheatIsNamedAtItsStep(t *testing.T) {
	bothWays(t, "ocean", oceanSource, func(t *testing.T, l *lab) {
		judge := l.machine()
		job := l.job(judge, smallSea, 1000)
		honest := l.run(judge, job)
		for _, kind := range []string{"lie", "flip", "lazy"} {
			onHonest, onCheat := dispute(judge, honest, l.run(l.machine(kind+":step=617"), job))
			if onHonest != nil || onCheat.GetKind() != pb.VerdictKind_VERDICT_KIND_WRONG_STEP || onCheat.Step != 617 || onCheat.Evidence == nil {
				t.Errorf("%s: the rulings are %v and %v", kind, onHonest, onCheat)
			}
		}
		onHonest, onDrifter := dispute(judge, honest, l.run(l.machine("reorder"), job))
		if onHonest != nil || onDrifter.GetKind() != pb.VerdictKind_VERDICT_KIND_DRIFT {
			t.Errorf("reorder: the rulings are %v and %v", onHonest, onDrifter)
		}
	})
}

func TestARunResumesFromItsTraceFileAcrossThePipe(t *testing.T) {
	l := newLab(t, map[string][]byte{bundle.Wasm: wasmOf("ocean")})
	instance := l.machine()
	a := l.run(instance, l.job(instance, smallSea, 20_000))
	size := a.traceFile.Size()
	must(0, a.traceFile.Truncate(size*3/4))
	counted := &countingTraceFile{File: a.traceFile}
	if root := must(instance.Run(t.Context(), a.job, counted, nil)); !bytes.Equal(root, a.root) || a.traceFile.Size() != size || counted.written > size/2 {
		t.Errorf("it wrote %d bytes again, for a trace file of %d that had %d", counted.written, a.traceFile.Size(), size)
	}
}

type countingTraceFile struct {
	trace.File
	written int64
	err     error
}

func (t *countingTraceFile) Write(p []byte) (int, error) {
	if t.written += int64(len(p)); t.err != nil {
		return 0, t.err
	}
	return t.File.Write(p)
}

func TestAFullDiskIsNotTheProgramsFailure(t *testing.T) {
	l := newLab(t, map[string][]byte{bundle.Wasm: wasmOf("ocean")})
	instance, full := l.machine(), errors.New("full")
	_, err := instance.Run(t.Context(), l.job(instance, smallSea, 1000), &countingTraceFile{File: new(trace.MemoryFile), err: full}, nil)
	if !errors.Is(err, full) || errors.Is(err, trace.ErrProgram) {
		t.Errorf("the error is %v", err)
	}
}

func TestAHostileProgramFailsClearlyAndSpoilsNoOtherJob(t *testing.T) {
	long.Test(t)
	bothWays(t, "rogue", rogueSource, func(t *testing.T, l *lab) {
		instance := l.machine()
		fine := l.run(instance, l.job(instance, "chatter", 9))
		for deed, want := range map[string][2]string{ // as a module, and natively
			"loop":    {"one step took more than its 500ms", "one step took more than its 500ms"},
			"bomb":    {"at step 3: it needs more than its 16 MiB", "at step 3: it needs more than its 16 MiB"},
			"trap":    {"at step 3: it trapped: unreachable", "at step 3: it crashed with an illegal instruction, at twinstep_step"},
			"overrun": {"out of bounds memory access", "at step 3: it crashed with a segmentation fault"},
			"recurse": {"at step 3: it trapped", "at step 3: it crashed with an overflow of its stack"},
			"exit":    {`exit(7), after printing "no more ice"`, `status 7, after printing "no more ice"`},
			"fail":    {"at step 3: the ice has melted", "at step 3: the ice has melted"},
		} {
			if !strings.HasSuffix(t.Name(), "wasm") {
				want[0] = want[1]
			}
			instance := instance
			if deed != "loop" { // which alone should come near the limit on a step
				instance = l.patient().machine()
			}
			job, traceFile := l.job(instance, deed, 9), new(trace.MemoryFile)
			_, err := instance.Run(t.Context(), job, traceFile, nil)
			// Only the loop depends on the machine. The others are results.
			if (deed == "loop") != errors.Is(err, trace.ErrProgram) {
				t.Errorf("%s: the error is %v", deed, err)
			}
			if reason := fmt.Sprint(err, " at step 3: ", trace.ReadFailure(job.Task.Spec, traceFile)); !strings.Contains(reason, want[0]) {
				t.Errorf("%s: the reason is %s", deed, reason)
			}
			if err == nil {
				if f := l.run(instance, job).finding(instance, referee.Delivery(job.Task.Spec, job.Task.Spec.Steps, true, 0)); f.GetFailedStep() != 3 {
					t.Errorf("%s: its delivery gives %v", deed, f)
				}
			}
			if again := l.run(instance, fine.job); !bytes.Equal(again.root, fine.root) {
				t.Errorf("after %s, another job has another root", deed)
			}
		}
		for _, input := range []string{"refuse", "huge"} {
			if _, err := instance.StateSizes(t.Context(), []byte(input)); !errors.Is(err, program.ErrRefused) {
				t.Errorf("%s: the error is %v", input, err)
			}
		}
	})
}

func TestEachOfSeveralInputsGetsItsOwnSize(t *testing.T) {
	bothWays(t, "ocean", oceanSource, func(t *testing.T, l *lab) {
		instance, small, large := l.machine(), []byte("nx=2 ny=2 seed=1 wind=0"), []byte("nx=4 ny=4 seed=1 wind=0")
		if sizes, err := instance.StateSizes(t.Context(), small, large, small); !slices.Equal(sizes, []uint64{80, 224, 80}) {
			t.Errorf("got %v, %v", sizes, err)
		}
		if _, err := instance.StateSizes(t.Context(), small, []byte("nx=1"), large); !errors.Is(err, program.ErrRefused) {
			t.Errorf("with one bad input, the error is %v", err)
		}
	})
}

func TestHiddenStateDoesNotPassFromJobToJob(t *testing.T) {
	bothWays(t, "rogue", rogueSource, func(t *testing.T, l *lab) {
		instance := l.machine()
		job := l.job(instance, "saved", 9)
		if !bytes.Equal(l.run(instance, job).root, l.run(instance, job).root) {
			t.Error("the second run has another root")
		}
	})
}

func TestCancellingEndsAnEndlessStep(t *testing.T) {
	bothWays(t, "rogue", rogueSource, func(t *testing.T, l *lab) {
		l = l.patient()
		machine := l.machine()
		job := l.job(machine, "loop", 9)
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		if _, err := machine.Run(ctx, job, new(trace.MemoryFile), nil); err != context.DeadlineExceeded {
			t.Errorf("the error is %v", err)
		}
	})
}

// costlyModule has a function that reads n locals after n branches. The compiler's
// work on that grows with the square of n.
func costlyModule(n int) []byte {
	sized := func(b []byte) []byte { return append(binary.AppendUvarint(nil, uint64(len(b))), b...) }
	body := append(binary.AppendUvarint([]byte{1}, uint64(n)), 0x7f)
	body = append(body, strings.Repeat("\x20\x00\x04\x40\x0b", n)...) // local.get 0; if; end
	for i := range n {
		body = append(binary.AppendUvarint(append(body, 0x20), uint64(i)), 0x1a) // local.get i; drop
	}
	const header, oneType, oneFunction, codeSection = "\x00asm\x01\x00\x00\x00", "\x01\x04\x01\x60\x00\x00", "\x03\x02\x01\x00", "\x0a"
	return append([]byte(header+oneType+oneFunction+codeSection), sized(append([]byte{1}, sized(append(body, 0x0b))...))...)
}

func TestCompilingAModuleIsBounded(t *testing.T) {
	h := New(Config{}, trace.Honest)
	defer h.Close()
	_, err := h.Builds(t.Context(), &bundle.Bundle{Limits: testLimits, Builds: map[string][]byte{bundle.Wasm: costlyModule(12_000)}})
	if !errors.Is(err, trace.ErrProgram) || !strings.Contains(err.Error(), "loading it") {
		t.Errorf("the error is %v", err)
	}
}

func TestAMachineRunsOnlyWhatItsOwnerAllows(t *testing.T) {
	l := newLab(t, map[string][]byte{bundle.Native: executableOf(t, rogueSource)})
	if _, err := l.sandbox(Config{WasmOnly: true}).Open(l.spec, l.load); !errors.Is(err, ErrNoBuild) {
		t.Errorf("without leave for native code: %v", err)
	}
	other := newLab(t, map[string][]byte{bundle.Wasm: wasmOf("rogue")})
	if _, err := l.sandbox(Config{}).Open(l.spec, other.load); err == nil {
		t.Error("it opened a bundle with another digest")
	}
}

func TestCheckNamesTheFirstStepThatDiffers(t *testing.T) {
	expect := func(t *testing.T, builds map[string]Runner, input string, step uint64, when string) {
		err := Check(t.Context(), builds, trace.Job{Input: []byte(input)}, 1000)
		if flaw, ok := errors.AsType[*Flaw](err); !ok || flaw.Step != step || !strings.Contains(flaw.When, when) {
			t.Errorf("%s: %v", input, err)
		}
	}
	bothWays(t, "rogue", rogueSource, func(t *testing.T, l *lab) {
		builds := map[string]Runner{"it": l.machine()}
		if err := Check(t.Context(), builds, trace.Job{Input: []byte("nothing")}, 1000); err != nil {
			t.Error(err)
		}
		expect(t, builds, "saved", 2, "restored")
		expect(t, builds, "hidden", 700, "restored")
	})
	t.Run("between runs and builds", func(t *testing.T) {
		l := newLab(t, map[string][]byte{bundle.Wasm: wasmOf("rogue"), bundle.Native: executableOf(t, rogueSource, "-DSTRIDE=2")})
		expect(t, map[string]Runner{bundle.Native: l.machine()}, "rdrand", 3, "run again")
		expect(t, map[string]Runner{bundle.Native: l.machine(), bundle.Wasm: l.on(Config{WasmOnly: true})}, "nothing", 1, "from the build")
	})
}
