package whole

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

var (
	generators     = flag.Uint64("generators", 60, "how many random programs that generate code to compare")
	firstGenerator = flag.Uint64("first-generator", 0, "the seed of the first of those")
)

// patientPace has steps of 5,000 instructions, each of which may take a tenth of a second at full speed.
var patientPace = Pace{Speed: 1, Step: 5 * time.Millisecond}

// generatorsMeters are for the start of each function of testdata/generates.c, for a loop in which the jump takes two instructions, and for a piece with live flags.
var generatorsMeters = []image.Meter{
	{Pattern: "55bd07000000b8", Addr: 1, Weight: 700},
	{Pattern: "8d44400183e90175f7", Addr: 4, Weight: 30, Unrolled: true},
	{Pattern: "3d........890683d000", Weight: 2000},
}

// buildsOf returns a static executable with each kind of step: by a meter, by counted instructions, and by calls of advance.
func buildsOf(executable string) []*Program {
	named := must(Load(must(Gather(executable, nil, "advance", 1, memoryBytes)), memoryBytes, time.Hour))
	counted, pace := withAutomaticSteps(named, patientPace), patientPace
	addr, _ := counted.image.Symbol("advance")
	pace.Meters = append([]image.Meter{{Addr: addr, Weight: 3000}}, generatorsMeters...)
	return []*Program{withAutomaticSteps(named, pace), counted, named}
}

// An ending is all that two runs of a job must agree on.
type ending struct {
	fingerprints []uint64
	printed      string
	err          error
}

func (e ending) equals(other ending) bool {
	return slices.Equal(e.fingerprints, other.fingerprints) && e.printed == other.printed && fmt.Sprint(e.err) == fmt.Sprint(other.err)
}

// endingOf calls disturb before each step, which may take the instance to an earlier state.
func endingOf(t *testing.T, p *Program, job program.Job, disturb func(*instance)) (e ending) {
	m := must(p.start(job))
	defer m.Close()
	for e.err == nil && !m.Exited {
		if disturb(m); len(e.fingerprints) > int(m.Steps) {
			e.fingerprints = e.fingerprints[:m.Steps]
		}
		if e.err = step(m); e.err == nil {
			e.fingerprints = append(e.fingerprints, m.Fingerprint())
		}
	}
	e.printed = read(t, m, "stdout")
	return e
}

func checkedEndingOf(t *testing.T, p *Program, args ...string) ending {
	job := newJob(chunk.Map{}, args...)
	job.Checking = true
	return endingOf(t, p, job, func(*instance) {})
}

// atRandom moves between full speed and translation, drops copies, and goes back to states in a process that has seen later ones.
func atRandom(seed uint64) func(*instance) {
	random := rand.New(rand.NewPCG(seed, 0))
	translates, restores := random.IntN(3), random.IntN(4)
	var saved []byte
	return func(m *instance) {
		if m.translateFor = 0; random.IntN(3) < translates {
			m.translateFor = 1
		}
		switch random.IntN(12) {
		case 0, 1:
			saved = must(m.Save(true))
		case 2, 3:
			if saved != nil && restores > 0 {
				must(0, m.Restore(bytes.NewReader(saved)))
				restores--
			}
		case 4:
			if random.IntN(4) == 0 {
				m.lane.running.DropCopies()
			}
		}
	}
}

// Give -generators=1000000 for a long search. See journal/generated-code.md.
func TestGeneratedCodeHasTheSameStatesHoweverItRunsAndPrintsWhatItDoesOutside(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	executable := jailtest.Compile(t, "testdata/generates.c", "-static", "-nostdlib", "-fno-stack-protector", "-fcf-protection=none", "-fno-builtin", "-mno-red-zone")
	var next, states, crashes atomic.Uint64
	t.Cleanup(func() {
		t.Logf("%d programs had %d states, and %d crashed", min(next.Load(), *generators), states.Load(), crashes.Load())
	})
	for range min(runtime.GOMAXPROCS(0), 4) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			builds, dir := buildsOf(executable), t.TempDir()
			if !builds[0].image.HasMeters() {
				t.Fatal("nothing would run at full speed")
			}
			for n := next.Add(1); n <= *generators && !t.Failed(); n = next.Add(1) {
				seed := *firstGenerator + n - 1
				p, arg := builds[seed%4%3], fmt.Sprint(seed)
				outside := exec.Command(executable, arg)
				outside.Dir = dir
				printed, crash := outside.Output()
				usual, checked := endingOf(t, p, newJob(chunk.Map{}, arg), atRandom(seed)), checkedEndingOf(t, p, arg)
				// The check vouches for no crash near the end of a page.
				if crash != nil && errors.Is(checked.err, program.ErrUnrepeatable) {
					checked.err = usual.err
				}
				switch {
				case usual.printed != string(printed) || (usual.err == nil) != (crash == nil) || errors.Is(usual.err, program.ErrUnrepeatable):
					t.Errorf("seed %d printed %q (%v), and outside %q (%v)", seed, usual.printed, usual.err, printed, crash)
				case !usual.equals(checked):
					t.Errorf("seed %d has other states when it is checked: %v, and %v", seed, usual.err, checked.err)
				case crash != nil:
					crashes.Add(1)
				}
				states.Add(uint64(len(usual.fingerprints)))
			}
		})
	}
}

func TestGeneratedCodeIsPinnedOrElseStopsTheCheck(t *testing.T) {
	t.Parallel()
	jailtest.Require(t, jail.Probe())
	builds := buildsOf(jailtest.Compile(t, "testdata/writes.c", "-static", "-pthread"))
	for deed, want := range map[string]struct{ printed, failure, refusal string }{
		"cpuid":              {printed: "306c0"},
		"reciprocal":         {printed: fmt.Sprintf("%x", math.Float32bits(1.0/3))},
		"rdrand":             {printed: "0", refusal: "rdrand"},
		"pushf":              {printed: "0", refusal: "pushf"},
		"xsave":              {printed: "0", refusal: "xsave"},
		"undefined flag":     {printed: "0", refusal: "undefined"},
		"longest jump":       {printed: "0"},
		"own page":           {failure: "may not write to the page that it runs on", refusal: "has to rewrite"},
		"trap":               {failure: "a trap"},
		"flags with threads": {failure: "may read the processor's flags"},
	} {
		for _, p := range builds {
			usual, checked := endingOf(t, p, newJob(chunk.Map{}, deed), func(*instance) {}), checkedEndingOf(t, p, deed)
			if usual.printed != want.printed || (usual.err == nil) != (want.failure == "") || !strings.Contains(fmt.Sprint(usual.err), want.failure) {
				t.Errorf("%s: it printed %q: %v", deed, usual.printed, usual.err)
			}
			if want.refusal == "" && !checked.equals(usual) ||
				want.refusal != "" && (!errors.Is(checked.err, program.ErrUnrepeatable) || !strings.Contains(checked.err.Error(), want.refusal)) {
				t.Errorf("%s: in the check it printed %q: %v", deed, checked.printed, checked.err)
			}
		}
	}
}

// A processor refuses it, but its copy may be shorter. So whether the job crashes depends on whether it is in translation just then.
func TestAnInstructionThatIsTooLongStopsTheCheck(t *testing.T) {
	t.Parallel()
	jailtest.Require(t, jail.Probe())
	for _, p := range buildsOf(jailtest.Compile(t, "testdata/writes.c", "-static", "-pthread")) {
		for _, deed := range []string{"long jump", "long load"} {
			if checked := checkedEndingOf(t, p, deed); !errors.Is(checked.err, program.ErrUnrepeatable) {
				t.Errorf("%s: in the check it printed %q: %v", deed, checked.printed, checked.err)
			}
		}
	}
}

func TestAGeneratedEstimateHasTheDigitsThatItHasAtHome(t *testing.T) {
	t.Parallel()
	jailtest.Require(t, jail.Probe())
	executable := jailtest.Compile(t, "testdata/writes.c", "-static", "-pthread")
	b := must(Gather(executable, nil, "advance", 1, memoryBytes))
	b.Estimates = must(image.ParseEstimates(image.LabsEstimates()))
	p, atHome := must(Load(b, memoryBytes, time.Hour)), string(must(exec.Command(executable, "reciprocal").Output()))
	usual, checked := endingOf(t, p, newJob(chunk.Map{}, "reciprocal"), func(*instance) {}), checkedEndingOf(t, p, "reciprocal")
	if usual.printed != atHome || !usual.equals(checked) {
		t.Errorf("it printed %q, in the check %q, and at home %q", usual.printed, checked.printed, atHome)
	}
}

func TestTheEndOfAStepEndsASpinInGeneratedCode(t *testing.T) {
	t.Parallel()
	jailtest.Require(t, jail.Probe())
	counted := buildsOf(jailtest.Compile(t, "testdata/writes.c", "-static", "-pthread"))[1]
	if e := endingOf(t, counted, newJob(chunk.Map{}, "spin"), func(*instance) {}); e.err != nil || e.printed != "0" {
		t.Errorf("it printed %q: %v", e.printed, e.err)
	}
}

func TestAProgramMayRunMorePagesThanStaySealed(t *testing.T) {
	t.Parallel()
	jailtest.Require(t, jail.Probe())
	const roomy = 64 << 20
	p := must(Load(must(Gather(jailtest.Compile(t, "testdata/writes.c", "-static", "-pthread"), nil, "advance", 1, roomy)), roomy, time.Hour))
	usual, checked := endingOf(t, p, newJob(chunk.Map{}, "many pages"), func(*instance) {}), checkedEndingOf(t, p, "many pages")
	if usual.err != nil || !usual.equals(checked) {
		t.Errorf("got %v, and %v when it is checked", usual, checked)
	}
}

func TestABuildOfAnEarlierReleaseStillCannotGenerateCode(t *testing.T) {
	t.Parallel()
	jailtest.Require(t, jail.Probe())
	file := must(Gather(jailtest.Compile(t, "testdata/writes.c", "-static", "-pthread"), nil, "advance", 1, memoryBytes)).Pack()
	older := fmt.Sprintln(bundle.ExecutablePrefix + fmt.Sprint(firstJailWithGeneratedCode-1))
	p := must(Load(must(Unpack(bytes.Replace(file, []byte(firstLine), []byte(older), 1))), memoryBytes, time.Hour))
	if err := finish(start(t, p, newJob(chunk.Map{}, "cpuid"))); err == nil || !strings.Contains(err.Error(), "just-in-time") || p.image.Translation.Size > 0 {
		t.Error(err)
	}
}

// The check of the later step would find nothing, and so an honest worker would be blamed.
func TestWhatAProgramDoesToItsTranslatorDoesNotReachALaterStep(t *testing.T) {
	t.Parallel()
	jailtest.Require(t, jail.Probe())
	named := buildsOf(jailtest.Compile(t, "testdata/writes.c", "-static", "-pthread"))[2]
	restore := func(m *instance) { must(0, m.Restore(bytes.NewReader(must(m.Save(true))))) }
	usual, restored := endingOf(t, named, newJob(chunk.Map{}, "spoil"), func(*instance) {}), endingOf(t, named, newJob(chunk.Map{}, "spoil"), restore)
	if usual.printed != "0" || !usual.equals(restored) {
		t.Errorf("got %v, and %v with restores", usual, restored)
	}
}

func TestAMeterInGeneratedCodeIsLiftedBeforeThatChangesOrMoves(t *testing.T) {
	t.Parallel()
	jailtest.Require(t, jail.Probe())
	executable, pace := jailtest.Compile(t, "testdata/lifts.c", "-static", "-w"), patientPace
	pace.Meters = []image.Meter{{Pattern: "b8........83c002c3", Weight: 1 << 20}, {Pattern: "eb0239ff0f94c0", Addr: 2, Weight: 1 << 20}}
	p := withAutomaticSteps(must(Load(must(Gather(executable, nil, "advance", 1, memoryBytes)), memoryBytes, time.Hour)), pace)
	if first := checkedEndingOf(t, p, "look").printed; first != "e9" {
		t.Fatalf("its function begins with %s, which is no jump", first)
	}
	usual, want := endingOf(t, p, newJob(chunk.Map{}), atRandom(1)), string(must(exec.Command(executable).Output()))
	if usual.printed != want || !usual.equals(checkedEndingOf(t, p)) {
		t.Errorf("it printed %q (%v), and outside %q", usual.printed, usual.err, want)
	}
}
