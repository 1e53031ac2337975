package whole

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// loops is testdata/loops.c, with the meters of a trial of its path "wider".
type loops struct {
	executable, plugin string
	build              *Build
}

// quickPace has steps of 320,000 instructions, and meters must end one within about 15 million.
var quickPace = Pace{Speed: 32_000, Step: 10 * time.Microsecond}

func fitLoops(t *testing.T, flags ...string) loops {
	jailtest.Require(t, jail.Probe())
	l := loops{
		executable: jailtest.Compile(t, "testdata/loops.c", append(flags, "-ldl")...),
		plugin:     jailtest.Compile(t, "testdata/loops.c", "-DPLUGIN", "-shared", "-fPIC"),
	}
	l.build = must(Gather(l.executable, []string{l.plugin}, "", 0, memoryBytes))
	trial, err := must(Load(l.build, memoryBytes, time.Minute)).Try(func(p program.Program) (program.Instance, error) {
		return p.Start(newJob(chunk.Map{}, "wider", "5000000"))
	}, time.Hour)
	if err != nil || !trial.Exited || !slices.ContainsFunc(trial.Pace.Meters, func(m image.Meter) bool { return m.Unrolled }) {
		t.Fatalf("its trial gave %+v: %v", trial, err)
	}
	l.build.Pace = quickPace
	l.build.Pace.Meters = trial.Pace.Meters
	l.build = must(Unpack(l.build.Pack()))
	return l
}

func (l loops) load() *Program { return must(Load(l.build, memoryBytes, time.Hour)) }

// outside returns what it prints with no jail.
func (l loops) outside(t *testing.T, path, n string) string {
	run := exec.Command(l.executable, path, n, l.plugin)
	run.Dir = t.TempDir()
	return string(must(run.Output()))
}

// digestOfSteps runs to the exit, and returns a digest of the fingerprints of all the states.
func digestOfSteps(m *instance) (string, error) {
	digest := sha256.New()
	for !m.Exited {
		if err := step(m); err != nil {
			return "", err
		}
		fmt.Fprint(digest, m.Fingerprint())
	}
	return fmt.Sprintf("%.16x", digest.Sum(nil)), nil
}

func TestEveryKindOfLoopIsCutIntoStepsThatAreTheSameHoweverTheyAreComputed(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{{"-pie"}, {"-no-pie", "-s"}} {
		l := fitLoops(t, flags...)
		p := l.load()
		prelude := start(t, p, newJob(chunk.Map{}, "none", "0"))
		if err := finish(prelude); err != nil {
			t.Fatal(err)
		}
		for path, n := range map[string]int{
			"usual": 3e6, "wider": 3e6, "tight": 8e6, "interpreted": 4e6, "recursive": 2e6, "handWritten": 2e7,
			"nested": 2e6, "plugin": 8e6, "calling": 1000,
		} {
			t.Run(flags[0]+"/"+path, func(t *testing.T) {
				t.Parallel()
				printed := l.outside(t, path, fmt.Sprint(n))
				var digests []string
				for _, translateFor := range []int{0, math.MaxInt} {
					m := start(t, p, newJob(chunk.Map{}, path, fmt.Sprint(n), l.plugin))
					m.translateFor = translateFor
					digest, err := digestOfSteps(m)
					if err != nil {
						t.Fatal(err)
					}
					if got, log := read(t, m, "stdout"), read(t, m, "log"); got != printed || strings.Count(log, "\n") != 1 {
						t.Errorf("it printed %q and logged %q, and outside it printed %q", got, log, printed)
					}
					if m.Steps < prelude.Steps+2 {
						t.Errorf("it took only %d steps, and %d without the loop", m.Steps, prelude.Steps)
					}
					digests = append(digests, digest)
				}
				if digests[0] != digests[1] {
					t.Error("its states at full speed are not those in translation")
				}
			})
		}
	}
}

func TestMetersCoverTheTrialsPathWhateverTheLengthOfItsInnerLoop(t *testing.T) {
	t.Parallel()
	p := fitLoops(t).load()
	for _, path := range []string{"usual", "wider", "tight"} {
		m, counted := start(t, p, newJob(chunk.Map{}, path, "8000000")), false
		for step(m) == nil && !m.Exited {
			counted = m.lane.running.Counted
		}
		if !m.Exited || counted != (path == "tight") {
			t.Errorf("on the path %q, its instructions were counted: %v", path, counted)
		}
	}
}

// If translation counted more for some code than a processor could run in that time, it
// would end a step that a machine at full speed had taken to be short enough.
func TestCodeOnTheStackCountsAsAnyOther(t *testing.T) {
	t.Parallel()
	p := fitLoops(t).load()
	var steps [2]uint64
	for i, calls := range []string{"0", "100000"} {
		m := start(t, p, newJob(chunk.Map{}, "nested", calls))
		m.translateFor = math.MaxInt
		if err := finish(m); err != nil {
			t.Fatal(err)
		}
		steps[i] = m.Steps
	}
	if steps[1] > steps[0]+1 {
		t.Errorf("three million instructions took %d steps", steps[1]-steps[0])
	}
}

func TestCodeThatKeepsChangingMayFillTheTranslatorsMemory(t *testing.T) {
	if os.Getenv("TWINSTEP_THOROUGH") == "" {
		t.Skip("it takes some seconds; set TWINSTEP_THOROUGH=1")
	}
	t.Parallel()
	const changes = "40000"
	l := fitLoops(t)
	m := start(t, l.load(), newJob(chunk.Map{}, "renested", changes))
	m.translateFor = math.MaxInt
	if err := finish(m); err != nil || read(t, m, "stdout") != l.outside(t, "renested", changes) {
		t.Errorf("it printed %q: %v", read(t, m, "stdout"), err)
	}
}

func TestMetersThatAreFarTooHeavyDoNotMakeAJobAllSteps(t *testing.T) {
	t.Parallel()
	l := fitLoops(t)
	for i := range l.build.Pace.Meters {
		l.build.Pace.Meters[i].Weight = image.MaxWeight // so each hit ends a step, and there are 60,000
	}
	var digests [2]string
	for i, translateFor := range []int{0, math.MaxInt} {
		m := start(t, l.load(), newJob(chunk.Map{}, "usual", "1000"))
		m.translateFor = translateFor
		if digests[i] = must(digestOfSteps(m)); m.Steps > 8*stepsPerCheck {
			t.Errorf("it took %d steps", m.Steps)
		}
	}
	if digests[0] != digests[1] {
		t.Error("its states at full speed are not those in translation")
	}
}

func TestManySystemCallsEndAStepWhereThereIsNoMeter(t *testing.T) {
	t.Parallel()
	l := fitLoops(t)
	l.build.Pace.Step = time.Second // so nothing else ends one
	const wantSteps = 4
	var digests [2]string
	for i, translateFor := range []int{0, math.MaxInt} {
		m := start(t, l.load(), newJob(chunk.Map{}, "calling", fmt.Sprint((wantSteps-1)*callsPerStep+callsPerStep/2)))
		m.translateFor = translateFor
		if digests[i] = must(digestOfSteps(m)); m.Steps != wantSteps {
			t.Errorf("it took %d steps", m.Steps)
		}
	}
	if digests[0] != digests[1] {
		t.Error("its states at full speed are not those in translation")
	}
}

// A referee starts from any state, and a worker goes back to its last checkpoint.
func TestAnyStepCanBeTakenFromTheStateBeforeIt(t *testing.T) {
	t.Parallel()
	p, store := fitLoops(t).load(), chunk.Map{}
	worker := start(t, p, newJob(store, "tight", "8000000"))
	for !worker.Exited {
		referee := start(t, p, newJob(store, "tight", "8000000"))
		if err := errors.Join(referee.Restore(bytes.NewReader(save(t, worker))), step(referee), step(worker)); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(save(t, referee), save(t, worker)) || referee.Place() != worker.Place() {
			t.Fatalf("they differ at step %d, %s", worker.Steps, worker.Place())
		}
		referee.Close()
	}
}

func TestALoopThatCanNeverEndIsReportedWithItsPlace(t *testing.T) {
	t.Parallel()
	err := finish(start(t, fitLoops(t).load(), newJob(chunk.Map{}, "endless", "0")))
	if err == nil || errors.Is(err, program.ErrUnrepeatable) || !strings.Contains(err.Error(), "never end") || !strings.Contains(err.Error(), "main") {
		t.Error(err)
	}
}

func TestAStepThatRunsOutOfTimeWithoutMetersSaysWhatToDo(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	m := startCode(t, "\x48\xff\xc0\xeb\xfb", image.Meter{Addr: 1}) // again: inc %rax; jmp again
	m.build.Pace.Step, m.stepLimit = time.Second, time.Millisecond
	if err := m.Step(); !errors.Is(err, program.ErrUnrepeatable) || !strings.Contains(err.Error(), "--step-limit") {
		t.Error(err)
	}
}

func TestAStepSaysWhenAndWhereItFell(t *testing.T) {
	t.Parallel()
	l := fitLoops(t)
	l.build.Pace.Step, l.build.Pace.Speed = 10*time.Millisecond, 100
	m := start(t, l.load(), newJob(chunk.Map{}, "usual", "1000"))
	var places []string
	for !m.Exited && step(m) == nil {
		places = append(places, m.Place())
	}
	if !strings.HasPrefix(places[0], "at the start") || places[3] != "about 30ms into the run, ending in usual in the executable" ||
		!strings.HasSuffix(places[len(places)-1], "as the program exited") {
		t.Errorf("%q", places)
	}
}

func TestStepsGrowWithTheStateAndWithTheirNumber(t *testing.T) {
	for _, c := range []struct {
		steps, stateBytes uint64
		want              time.Duration
	}{
		{0, 1 << 20, 20 * time.Millisecond}, {128, 1 << 20, 40 * time.Millisecond}, {math.MaxUint64, 1 << 20, time.Second},
		{0, 100_000 << 10, 800 * time.Millisecond}, {1e6, 1_000_000 << 10, 8 * time.Second},
	} {
		if got := (Pace{}).budget(c.steps, c.stateBytes); got != c.want {
			t.Errorf("%+v: %v", c, got)
		}
	}
}

func TestTheEndOfAStepDoesNotLoseTheX87sConditionCodes(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	const code = "\xd9\xee\xb9\x00\x00\x04\x00" + // fldz; mov $turns, %ecx
		"\xd9\xe5\x48\x81\xc3\x01\x00\x00\x00\xdf\xe0" + // again: fxam; add $1, %rbx; fnstsw %ax
		"\x9e\x75\x09\xe2\xf0" + // sahf; jnz wrong; loop again
		"\xb8\xe7\x00\x00\x00\x0f\x05\x0f\x0b" // exit_group(0); wrong: ud2
	for _, meters := range [][]image.Meter{nil, {{Addr: jailtest.CodeAddr + 9, Weight: 100}}} {
		if err := finish(startCode(t, code, meters...)); err != nil {
			t.Error(err)
		}
	}
}

// glibc's expl is like this. When a step lost the codes, it took minus infinity for a large positive number.
func TestAStateHasTheX87sConditionCodesOnlyWhereTheyMayBeRead(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	const codes, meterAt = 0x4700, 9
	for reader, live := range map[string]bool{
		"\xdf\xe0\x9e\x75\x09": true,  // fnstsw %ax; sahf; jnz wrong
		"\xd9\xe4\xdf\xe0\x90": false, // ftst; fnstsw %ax; nop
	} {
		code := "\xd9\xee\xb9\x00\x00\x04\x00" + // fldz; mov $turns, %ecx
			"\xd9\xe5\x48\x81\xfb\x01\x00\x00\x00\x75\x01\xc3" + // again: fxam; cmp $1, %rbx; jne over; ret
			reader + "\xe2\xed" + // over: ...; loop again
			"\xb8\xe7\x00\x00\x00\x0f\x05\x0f\x0b" // exit_group(0); wrong: ud2
		for _, meters := range [][]image.Meter{nil, {{Addr: jailtest.CodeAddr + meterAt, Weight: 100}}} {
			m := startCode(t, code, meters...)
			if err := m.Step(); err != nil || (m.lane.running.saved.Floats.X87Status&codes != 0) != live {
				t.Errorf("before %x, its status was %#x: %v", reader, m.lane.running.saved.Floats.X87Status, err)
			}
			if err := finish(m); err != nil {
				t.Error(err)
			}
		}
	}
}

func startCode(t *testing.T, code string, meters ...image.Meter) *instance {
	b := &Build{Files: image.Files{Executable: jailtest.Executable(code)}, Pace: quickPace}
	b.Pace.Meters = meters
	return start(t, must(Load(b, 1<<20, time.Minute)), newJob(chunk.Map{}))
}

// glibc jumps over the prefix for as long as it has one thread.
func TestNoMeterFollowsALockPrefixThatTheTrialJumpedOver(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	const code = "\xb9\x00\x00\x10\x00\x83\x3c\x24\x01" + // mov $turns, %ecx; cmpl $1, argc
		"\x74\x01\xf0\x83\x04\x25\x00\x00\x60\x00\x00" + // again: je over; lock; over: addl $0, data
		"\xe2\xf3\xb8\xe7\x00\x00\x00\x0f\x05" // loop again; exit_group(0)
	trial, err := startCode(t, code).Try(func(p program.Program) (program.Instance, error) { return p.Start(newJob(chunk.Map{})) }, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	if err := finish(start(t, startCode(t, code, trial.Pace.Meters...).Program, newJob(chunk.Map{}, "threads"))); err != nil {
		t.Error(err)
	}
}

func TestACrashInAMetersCopyIsReportedAtTheProgramsInstruction(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	const code = "\xbf\x00\x00\x60\x00" + // mov $data, %edi
		"\x48\x81\xc7\x01\x00\x00\x00\x02\x07\xeb\xf5" // again: add $1, %rdi; add (%rdi), %al; jmp again
	want := finish(startCode(t, code))
	for _, unrolled := range []bool{false, true} {
		if got := finish(startCode(t, code, image.Meter{Addr: jailtest.CodeAddr + 5, Weight: 100, Unrolled: unrolled})); fmt.Sprint(got) != want.Error() {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// endOf runs machine code until it exits or fails, and returns why it did and all that it left.
func endOf(t *testing.T, code []byte, pace Pace) (end string, ended bool) {
	const mostSteps = 20
	p, err := Load(&Build{Files: image.Files{Executable: jailtest.Executable(string(code))}, Pace: pace}, 1<<20, time.Second)
	if err != nil {
		return "", false
	}
	defer p.jail.Close()
	m := start(t, p, newJob(chunk.Map{}))
	defer m.Close()
	for err == nil && m.Steps < mostSteps {
		err = m.runPaced()
	}
	if errors.Is(err, program.ErrUnfit) {
		t.Fatal(err)
	}
	data, _ := m.lane.running.Memory(jailtest.DataAddr, jailtest.DataBytes)
	stack, _ := m.lane.running.Memory(p.image.Stack.Addr, p.image.Stack.Size)
	return fmt.Sprintf("%v; data %x; stack %x", err, sha256.Sum256(data), sha256.Sum256(stack)), m.Steps == 1 && !errors.Is(err, program.ErrUnrepeatable)
}

// FuzzTranslation runs any code as it is, in translation, and with a meter wherever a hostile build may put one.
func FuzzTranslation(f *testing.F) {
	jailtest.Require(f, jail.Probe())
	for _, code := range []string{
		"\xb9\x09\x00\x00\x00\x48\x01\xc8\x48\x31\x07\xe2\xf8",                         // a loop on %rcx
		"\xe8\x03\x00\x00\x00\xeb\x06\x90\x48\xff\xc0\xc2\x08\x00",                     // a call, and ret $8
		"\x48\x8d\x05\x02\x00\x00\x00\xff\xd0\x5b\x48\x83\xfb\x07",                     // a call through a register
		"\x48\xb8\x00\x00\x00\x00\x00\x00\x00\x70\xff\xe0",                             // a jump to no address
		"\x49\x8b\x2d\x00\x00\x00\x00\xc4\xc2\xd0\xf2\x35\x00\x00\x00\x00\x48\x01\xf0", // operands that are far from their copies
		"\xf9\xeb\x00\x48\x11\xc0\x0f\xa2\x0f\x31\x9f\x0f\x05",                         // live flags, cpuid, rdtsc and a system call
		"\x31\xc9\x48\x81\xc1\x01\x00\x00\x00\x83\xf9\x64\x72\xf4\x48\x8b\x01",         // a loop, and then a null pointer
		"\xf0\x79\x00\x48\xff\x07",                                                     // a jump with a lock prefix, which is illegal
	} {
		f.Add([]byte(code), uint8(2))
	}
	const (
		before = "\xbf\x00\x10\x60\x00\x48\x89\xfe\x48\x81\xec\x00\x01\x00\x00" // mov $data, %edi; mov %rdi, %rsi; sub $256, %rsp
		after  = "\x50\x51\x52\x53\x55\x56\x57\x9c\x0f\x0b"                     // push the registers and the flags; ud2
	)
	f.Fuzz(func(t *testing.T, middle []byte, offset uint8) {
		code := slices.Concat([]byte(before), middle, []byte(after))
		// A meter outside the code is left out, but the program then runs at full speed.
		want, ended := endOf(t, code, Pace{Meters: []image.Meter{{Addr: 1}}, Step: time.Millisecond})
		if got, endedToo := endOf(t, code, Pace{}); ended && endedToo && got != want {
			t.Errorf("in translation: %s\nand as it is: %s", got, want)
		}
		addr := jailtest.CodeAddr + uint64(len(before)) + uint64(offset/2)
		endOf(t, code, Pace{Meters: []image.Meter{{Addr: addr, Weight: 1000, Unrolled: offset%2 == 0}}, Step: quickPace.Step})
	})
}

// Each of its instructions takes tens of microseconds, as a page fault does on a slow host.
func TestAStepOfFewButSlowInstructionsIsNotTakenAgain(t *testing.T) {
	long.Test(t)
	t.Parallel()
	jailtest.Require(t, jail.Probe())
	const code = "\xbb\x00\x00\x14\x00" + // mov $turns, %ebx
		"\x48\x8d\xbc\x24\x00\x00\xff\xff\xb9\x00\x00\x01\x00\xf3\xaa" + // again: lea -65536(%rsp), %rdi; mov $65536, %ecx; rep stosb
		"\x83\xeb\x01\x75\xec\x31\xff\xb8\xe7\x00\x00\x00\x0f\x05" // sub $1, %ebx; jnz again; exit_group(0)
	// A host that stands still for most of a step's patience does send it back.
	for range 10 {
		m := startCode(t, code, image.Meter{Addr: jailtest.CodeAddr + 13, Weight: 5})
		m.build.Pace = Pace{}
		first := m.lane.running
		if err := finish(m); err != nil || !m.image.HasMeters() {
			t.Fatal(err)
		} else if m.lane.running == first {
			return
		}
	}
	t.Error("it went back each time")
}

// The way back leads through a step that only the limit on instructions has ended.
func TestGoingBackEndsEachStepWhereItEndedBefore(t *testing.T) {
	t.Parallel()
	p := fitLoops(t).load()
	for _, fromCheckpoint := range []bool{false, true} {
		m := start(t, p, newJob(chunk.Map{}, "tight", "8000000"))
		if must(0, m.Step()); fromCheckpoint {
			save(t, m)
		}
		for !m.lane.running.Counted {
			must(0, m.Step())
		}
		want := m.Fingerprint()
		for range 2 {
			if m.translateFor = 0; m.rebuild(m.Steps) != nil || m.Fingerprint() != want {
				t.Fatal("it has come to another state")
			}
		}
	}
}
