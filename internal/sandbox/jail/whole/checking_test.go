package whole

import (
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

func withAutomaticSteps(named *Program, pace Pace) *Program {
	return must(Load(&Build{Files: named.build.Files, Home: named.build.Home, Pace: pace}, named.image.MemoryBytes, time.Hour))
}

func TestACheckedStepStopsAtAllThatMayDifferBetweenMachines(t *testing.T) {
	t.Parallel()
	named := compileThreaded(t, "testdata/hides.c")
	automatic := withAutomaticSteps(named, quickPace)
	for deed, want := range map[string]string{
		"rdrand": "it ran rdrand", "cpuid": "it ran cpuid", "pushf": "pushf", "segment": "segment register", "read": "no part of its state",
		"flag": "undefined", "far flag": "undefined", "no shift": "undefined", "no string": "undefined", "shr": "undefined",
		"x87 codes": "undefined", "hidden x87 codes": "undefined", "fxam": "", "exceptions": "",
		"mask": "maskmov", "vex mask": "maskmov",
		"overwrite": "code that it can change", "trampoline": "",
		"long jump": "many prefixes", "iret": "no instruction", "alignment": "not aligned",
		"": "", "shift": "", "sar": "", "carry": "", "remainder": "",
	} {
		for _, p := range []*Program{automatic, named} {
			if deed == "read" && p == named { // it has no translator
				continue
			}
			job := newJob(chunk.Map{}, deed)
			job.Checking = true
			m := start(t, p, job)
			checked, err := digestOfSteps(m)
			if m.Close(); want != "" && (!errors.Is(err, program.ErrUnrepeatable) || !strings.Contains(err.Error(), want)) {
				t.Errorf("%s: got %v, want %q", deed, err, want)
			} else if want == "" && checked != must(digestOfSteps(start(t, p, newJob(chunk.Map{}, deed)))) {
				t.Errorf("%s: its states are not the usual ones: %v", deed, err)
			}
		}
	}
}

// A copy that crashed where its original does not would end the check early, and seem to have passed it.
func TestACheckedCrashIsBelievedOnlyOfTheProgramsOwnInstruction(t *testing.T) {
	t.Parallel()
	named := compileThreaded(t, "testdata/hides.c")
	for deed, believed := range map[string]bool{
		"bad call": false, "bad return": false, "bad table": false, "bad constant": false,
		"null": true, "null function": true, "wild function": true, "division": true, "illegal": true,
	} {
		for _, p := range []*Program{withAutomaticSteps(named, quickPace), named} {
			job := newJob(chunk.Map{}, deed)
			plain := finish(start(t, p, job))
			job = newJob(chunk.Map{}, deed)
			job.Checking = true
			checked := finish(start(t, p, job))
			if plain == nil || errors.Is(plain, program.ErrUnrepeatable) || checked == nil || errors.Is(checked, program.ErrUnrepeatable) == believed {
				t.Errorf("%s: got %v, and %v when it is checked", deed, plain, checked)
			}
		}
	}
}

func TestASecondRunDoesNotMakeACopysCrashAResult(t *testing.T) {
	job := newJob(chunk.Map{}, "bad call")
	job.Checking = true
	m := start(t, compileThreaded(t, "testdata/hides.c"), job)
	m.kernel.Looks = home.Looks{{Time: int64(time.Hour), Role: home.Labs}, {Role: home.Replacing, Mount: 1}}
	must(0, m.conclude())
	if err := finish(m); m.kernel.Again == nil || !errors.Is(err, program.ErrUnrepeatable) {
		t.Error(err)
	}
}

// The program keeps 64 random bits. A trace that went on with others would be wrong at a step in which no check finds anything.
func TestGoingBackDoesNotLeapToARunWithAnotherDraw(t *testing.T) {
	t.Parallel()
	p := withAutomaticSteps(compileThreaded(t, "testdata/hides.c"), quickPace)
	for deed, leaps := range map[string]bool{"keep": true, "": false} {
		m := start(t, p, newJob(chunk.Map{}, deed))
		for range stepsOf(t, p, deed) / 2 {
			must(0, m.Step())
		}
		must(m.Save(false))
		must(0, m.Step())
		if err := m.rebuild(m.Steps); errors.Is(err, program.ErrUnrepeatable) != leaps || !leaps && err != nil {
			t.Errorf("%q: %v", deed, err)
		}
	}
}

// Otherwise the run would be given back as the program's fault, and the machine never named.
func TestGoingBackLeavesAFlippedBitInTheTrace(t *testing.T) {
	t.Parallel()
	p := withAutomaticSteps(compileThreaded(t, "testdata/hides.c"), quickPace)
	for _, fromCheckpoint := range []bool{false, true} {
		sound, faulty := start(t, p, newJob(chunk.Map{}, "")), start(t, p, newJob(chunk.Map{}, ""))
		step := func() { must(0, errors.Join(sound.Step(), faulty.Step())) }
		if step(); fromCheckpoint {
			must(faulty.Save(true))
		}
		step()
		unused, _ := faulty.lane.running.Memory(p.image.Stack.End()-1<<16, 1)
		unused[0] ^= 1
		must(faulty.Save(false))
		step()
		must(0, faulty.rebuild(faulty.Steps))
		if step(); faulty.Fingerprint() != sound.Fingerprint() || faulty.Program != p || faulty.translateFor != sound.translateFor {
			t.Error("it does not go on as a sound machine does")
		}
	}
}

// A draw of one bit often comes out twice alike. So only the check can tell it from a flipped bit.
func TestGoingBackBlamesNoMachineForStepsThatHaveADraw(t *testing.T) {
	t.Parallel()
	p := withAutomaticSteps(compileThreaded(t, "testdata/hides.c"), quickPace)
	m := start(t, p, newJob(chunk.Map{}, "rdrand")) // it throws its number away
	for range stepsOf(t, p, "rdrand") / 2 {
		must(0, m.Step())
	}
	unused, _ := m.lane.running.Memory(p.image.Stack.End()-1<<16, 1)
	unused[0] ^= 1
	must(m.Save(false))
	must(0, m.Step())
	if err := m.rebuild(m.Steps); !errors.Is(err, program.ErrUnrepeatable) {
		t.Errorf("it went on: %v", err)
	}
}

func stepsOf(t *testing.T, p *Program, deed string) uint64 {
	m := start(t, p, newJob(chunk.Map{}, deed))
	must(0, finish(m))
	return m.Steps
}

func TestAProgramCannotChangeItsTranslation(t *testing.T) {
	p := withAutomaticSteps(compileThreaded(t, "testdata/hides.c"), quickPace)
	if err := finish(start(t, p, newJob(chunk.Map{}, "change"))); err == nil || !strings.Contains(err.Error(), "segmentation fault") {
		t.Error(err)
	}
}

func TestAProgramNeverSeesAPartialRemainder(t *testing.T) {
	m := start(t, compileThreaded(t, "testdata/hides.c"), newJob(chunk.Map{}, "remainder"))
	if err := finish(m); err != nil || read(t, m, "stdout") != "2 0\n0\n" {
		t.Errorf("it printed %q: %v", read(t, m, "stdout"), err)
	}
}

func TestAProgramThatAsksForTheX87sExceptionsGetsNoUndefinedCodes(t *testing.T) {
	m := start(t, compileThreaded(t, "testdata/hides.c"), newJob(chunk.Map{}, "exceptions"))
	if err := finish(m); err != nil || read(t, m, "stdout") != "4 4\n0\n" {
		t.Errorf("it printed %q: %v", read(t, m, "stdout"), err)
	}
}

func TestAnApproximateInstructionGivesTheDigitsThatItDoesAtHome(t *testing.T) {
	b := compileThreaded(t, "testdata/hides.c").build
	b.Home.Estimates = image.LabsEstimates()
	named := must(Load(must(Unpack(b.Pack())), 128<<20, time.Hour))
	atHome := string(must(exec.Command(jailtest.Compile(t, "testdata/hides.c"), "reciprocal").Output()))
	for _, p := range []*Program{named, withAutomaticSteps(named, quickPace)} {
		for _, isChecked := range []bool{false, true} {
			job := newJob(chunk.Map{}, "reciprocal")
			job.Checking = isChecked
			m := start(t, p, job)
			if err := finish(m); err != nil || read(t, m, "stdout") != atHome {
				t.Errorf("it printed %q, and %q at home: %v", read(t, m, "stdout"), atHome, err)
			}
		}
	}
}
