package native

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func counter(t *testing.T, stepLimit time.Duration) *Executable {
	jailtest.Require(t, Probe())
	return supervise(t, must(os.ReadFile(jailtest.Compile(t, "testdata/counter.c", "../../../program/twinstep.c", "-static", "-I../../../program"))), stepLimit)
}

func supervise(t *testing.T, code []byte, stepLimit time.Duration) *Executable {
	s := must(Load(code, 16<<20, stepLimit))
	t.Cleanup(func() {
		if s.spare != nil {
			s.spare.jailed.Close()
		}
	})
	return s
}

func start(t *testing.T, p program.Program, input string) program.Instance {
	m := must(p.Start(program.Job{Input: []byte(input)}))
	t.Cleanup(m.Close)
	return m
}

func TestNothingPassesFromOneUseOfAProcessToTheNext(t *testing.T) {
	s := counter(t, time.Minute)
	var first []byte
	var used *process
	for range 3 {
		m := must(s.Start(program.Job{Input: []byte("64 remember")}))
		if used = cmp.Or(used, m.(*batching).process); used != m.(*batching).process {
			t.Fatal("the process was not used again")
		}
		must(0, m.Step())
		if first == nil {
			first = bytes.Clone(m.Memory())
		} else if !bytes.Equal(m.Memory(), first) {
			t.Errorf("the state is %x, and was %x the first time", m.Memory(), first)
		}
		m.Close()
	}
	for twin := range 2 {
		// The twins of a process are children of the thread that started it.
		spare := strings.Fields(string(must(os.ReadFile("/proc/thread-self/children"))))
		must(0, must(os.FindProcess(must(strconv.Atoi(spare[twin])))).Kill())
		if _, err := s.StateSize([]byte("8")); err != nil || s.spare == nil || s.spare == used {
			t.Fatalf("after twin %d of the spare process was killed, the error is %v, and the spare is %p, not a new one", twin, err, s.spare)
		}
		used = s.spare
	}
}

func TestStepsInBatchesAreLikeStepsOneAtATime(t *testing.T) {
	p := counter(t, time.Minute)
	// Around a stripe; too many for their copies; too large for a copy; too large for the usual room.
	for _, size := range []int{9, 127, 128, 129, copiesBytes / 3, copiesBytes + 1, 2 << 20} {
		single, batched := start(t, p, fmt.Sprint(size)), start(t, p, fmt.Sprint(size))
		program.Expect(batched, program.Plan{Steps: 100, FirstSave: 3, SaveEvery: 5})
		for s := 1; s <= 102; s++ {
			must(0, errors.Join(single.Step(), batched.Step()))
			if single.Fingerprint() != batched.Fingerprint() || !bytes.Equal(single.Sums(), batched.Sums()) {
				t.Fatalf("with %d bytes, the marks of step %d differ", size, s)
			}
			if (s%5 == 3 || s >= 100) && !bytes.Equal(must(single.Save(false)), must(batched.Save(false))) {
				t.Fatalf("with %d bytes, state %d differs", size, s)
			}
		}
	}
}

func TestMarksInBulkAreThoseOfSingleSteps(t *testing.T) {
	p := counter(t, time.Minute)
	for _, fingerprintBytes := range []int{0, 4, 8} {
		single, batched := start(t, p, "16"), start(t, p, "16")
		program.Expect(batched, program.Plan{Steps: 50, FirstSave: 10, SaveEvery: 20})
		step := func(m program.Instance, marks []byte) []byte {
			must(0, m.Step())
			return append(append(marks, binary.LittleEndian.AppendUint64(nil, m.Fingerprint())[:fingerprintBytes]...), m.Sums()...)
		}
		var got, want []byte
		calls := 0
		for s, taken := uint64(0), uint64(0); s < 50; s, calls = s+1+taken, calls+1 {
			got, taken = batched.(program.Marker).AppendMarks(step(batched, got), 15, fingerprintBytes)
			for range 1 + taken {
				want = step(single, want)
			}
			if batched.Fingerprint() != single.Fingerprint() {
				t.Fatalf("after step %d the fingerprints differ", s+1+taken)
			}
		}
		if !bytes.Equal(got, want) || calls > 8 {
			t.Errorf("%d calls give %x, and not %x", calls, got, want)
		}
	}
}

func TestABatchTakesTheSumsThatItIsGiven(t *testing.T) {
	m := start(t, counter(t, time.Minute), "9")
	given := [][]byte{{1, 0, 0}, {99, 0, 0}, {2, 0, 0}}
	program.Expect(m, program.Plan{Steps: 3, Sums: func(step uint64) []byte { return given[step] }})
	for _, sums := range given {
		if plausible := must(m.StepWith(sums)); plausible != (sums[0] != 99) {
			t.Errorf("%v is plausible: %v", sums, plausible)
		}
	}
	if total := m.Memory()[8]; total != 102 {
		t.Errorf("they add up to %d", total)
	}
}

func TestAFailureInABatchComesAtItsOwnStep(t *testing.T) {
	p := counter(t, time.Minute)
	for deed, want := range map[string]string{"fail": "1000: it returned -1", "overrun": "1200: it has written outside its state"} {
		m := start(t, p, "16 "+deed)
		program.Expect(m, program.Plan{Steps: 5000, FirstSave: 400, SaveEvery: 400})
		var err error
		s := 0
		for ; err == nil && s < 5000; s++ {
			err = m.Step()
		}
		if got := fmt.Sprint(s, ": ", err); !strings.HasPrefix(got, want) {
			t.Errorf("%s: %s", deed, got)
		}
	}
}

func TestTheLimitOnTimeIsForEachStepOfABatch(t *testing.T) {
	m := start(t, counter(t, 100*time.Millisecond), "16 slow")
	const steps = 200 // of some milliseconds each
	program.Expect(m, program.Plan{Steps: steps})
	for range steps {
		must(0, m.Step())
	}
	if taken := binary.LittleEndian.Uint64(m.Memory()); taken != steps {
		t.Errorf("it took %d steps", taken)
	}
}

func TestRealTimeDoesNotShowInASlowProgramsBatches(t *testing.T) {
	const steps = 400
	var reached uint64
	m := must(counter(t, time.Minute).Start(program.Job{Input: []byte("24 watch"), Rebuilt: func(state uint64) { reached = state }}))
	defer m.Close()
	program.Expect(m, program.Plan{From: 1000, Steps: steps})
	for range steps {
		must(0, m.Step())
	}
	if sizes := binary.LittleEndian.Uint64(m.Memory()[8:]); sizes != steps*steps {
		t.Errorf("the sizes that it saw add up to %d", sizes)
	}
	if reached <= 1000 || reached > 1000+steps {
		t.Errorf("its last report was of state %d", reached)
	}
}

func TestAProgramThatLeaksCanBeAskedAnyNumberOfSizes(t *testing.T) {
	p := counter(t, time.Minute)
	for want := 100; want > 0; want-- {
		if size, err := p.StateSize(fmt.Append(nil, want)); size != want {
			t.Fatalf("it gives %d for %d, and the error is %v", size, want, err)
		}
	}
	if size := must(p.StateSize([]byte("7" + strings.Repeat(" ", 1<<20)))); size != 7 {
		t.Errorf("for a large input it gives %d", size)
	}
}

// The garbage collector does not know how large a copy is, so it would let thousands pile up.
func TestALargeInputLeavesNoCopyOfTheCodeBehind(t *testing.T) {
	p := counter(t, time.Minute)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	openFiles := func() int { return len(must(os.ReadDir("/proc/self/fd"))) }
	before := openFiles()
	for range 20 {
		must(p.StateSize([]byte("7" + strings.Repeat(" ", 100<<10))))
	}
	if left := openFiles() - before; left > 0 {
		t.Errorf("%d files are left open", left)
	}
}

// The program can write to everything that its supervisor reads back.
func TestAForgedBatchDoesNotCrashTheSupervisor(t *testing.T) {
	jailtest.Require(t, Probe())
	const forger = "" +
		"\x48\xba" + "twin st2" + // mov $version, %rdx
		"\xb8\x07\x00\x00\x00\xcc" + // it has the three functions
		"\xb8\x10\x00\x00\x00\xcc" + // its states have 16 bytes
		"\x31\xc0\xcc" + // it has started
		"\x48\xc7\x40\x28\xff\xff\xff\xff" + // movq $-1, 40(%rax): the steps taken
		"\x31\xc0\xcc"
	m := start(t, supervise(t, jailtest.Executable(forger), time.Minute), "")
	program.Expect(m, program.Plan{Steps: 1 << 40, FirstSave: 1, SaveEvery: 2})
	if err := m.Step(); !errors.Is(err, errSpoiled) {
		t.Errorf("the error is %v", err)
	}
}
