package whole

import (
	"errors"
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
)

// tried returns the build of an executable, with the pace of a trial.
func tried(t *testing.T, executable string, patience time.Duration, args ...string) *Build {
	b := must(Gather(executable, nil, "", 0, memoryBytes))
	trial, err := must(Load(b, memoryBytes, time.Hour)).Try(func(p program.Program) (program.Instance, error) {
		return p.Start(newJob(chunk.Map{}, args...))
	}, patience)
	if err != nil {
		t.Fatal(err)
	}
	b.Pace = trial.Pace
	return must(Unpack(b.Pack()))
}

func TestMetersEndTheStepsOfAModelThatLeavesItsFirstPath(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	executable := jailtest.Compile(t, "testdata/settles.c", "-static")
	for _, c := range []struct {
		kind, trialSteps, jobSteps string
		patience                   time.Duration
	}{
		{"generated", "2000", "20000", time.Hour},
		{"compiling", "4000000000", "20000", 100 * time.Millisecond}, // which ends before it has compiled
		{"settling", "600", "1500", time.Hour},
	} {
		t.Run(c.kind, func(t *testing.T) {
			t.Parallel()
			b := tried(t, executable, c.patience, c.kind, c.trialSteps, "0")
			b.Pace.Speed, b.Pace.Step = 32_000, 200*time.Microsecond // meters must end a step within 300 million instructions
			args, isCounted := []string{c.kind, c.jobSteps, "7"}, false
			p := must(Load(b, memoryBytes, time.Hour))
			usual := endingOf(t, p, newJob(chunk.Map{}, args...), func(m *instance) { isCounted = isCounted || m.lane.running.Counted })
			if want := string(must(exec.Command(executable, args...).Output())); usual.printed != want || usual.err != nil {
				t.Errorf("it printed %q, and outside %q: %v", usual.printed, want, usual.err)
			}
			if isCounted || len(usual.fingerprints) < 20 {
				t.Errorf("it took %d steps, and its instructions were counted: %v; its meters are %v", len(usual.fingerprints), isCounted, b.Pace.Meters)
			}
			if !usual.equals(checkedEndingOf(t, p, args...)) {
				t.Error("it has other states when it is checked")
			}
		})
	}
}

func TestABuildWithAMalformedPatternIsRefused(t *testing.T) {
	for _, meters := range [][]image.Meter{
		{{Pattern: "9"}}, {{Pattern: "9..0"}}, {{Pattern: "zz"}}, {{Pattern: "90", Addr: 1}}, {{Pattern: strings.Repeat("90", 129)}},
		slices.Repeat([]image.Meter{{Pattern: "90"}}, 33),
	} {
		b := &Build{Files: image.Files{Executable: jailtest.Executable("\xcc")}, Pace: Pace{Meters: meters}}
		if _, err := Load(b, 1<<20, time.Minute); err == nil || !strings.Contains(err.Error(), "malformed") {
			t.Errorf("%.60v: %v", meters, err)
		}
	}
}

// The state would hold a flag in which processors differ.
func TestAJumpToAMetersTrapWithUndefinedFlagsStopsTheCheck(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	const code = "\x0f\xaf\xc0\x48\xb8........\xff\xe0" + // imul %eax, %eax; mov $trap, %rax; jmp *%rax
		"\x48\x81\xc3\x01\x00\x00\x00\xeb\xf7" // metered: add $1, %rbx; jmp metered
	meter := image.Meter{Addr: jailtest.CodeAddr + 15, Weight: image.MaxWeight}
	honest := startCode(t, strings.Replace(code, "\xff\xe0", "\x90\x90", 1), meter)
	must(0, honest.Step())
	trap := honest.lane.running.Regs.Rip - 1
	b := *honest.build
	b.Executable = jailtest.Executable(strings.Replace(code, "........", string([]byte{byte(trap), byte(trap >> 8), byte(trap >> 16), byte(trap >> 24), 0, 0, 0, 0}), 1))
	job := newJob(chunk.Map{})
	job.Checking = true
	if err := start(t, must(Load(&b, 1<<20, time.Minute)), job).Step(); !errors.Is(err, program.ErrUnrepeatable) || !strings.Contains(err.Error(), "undefined") {
		t.Error(err)
	}
}
