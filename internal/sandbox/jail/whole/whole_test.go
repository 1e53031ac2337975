package whole

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

const (
	memoryBytes, diskBytes = 32 << 20, 4 << 20
	// The model has ten time steps, so the last of our steps is a short one.
	every, steps = 3, 4
	stdin        = "from standard input"
)

func compile(t testing.TB, flags ...string) (executable string, p *Program) {
	t.Helper()
	jailtest.Require(t, jail.Probe())
	executable = jailtest.Compile(t, "testdata/model.c", append(flags, "-lm")...)
	b, err := Gather(executable, nil, "advance", every, memoryBytes)
	if err == nil {
		b, err = Unpack(b.Pack())
	}
	if err == nil {
		p, err = Load(b, memoryBytes, 10*time.Second)
	}
	if err != nil {
		t.Fatal(err)
	}
	return executable, p
}

func newJob(store chunk.Map, args ...string) program.Job {
	return program.Job{Input: []byte(stdin), Args: args, Chunks: store, Files: folder.New(store, nil, diskBytes)}
}

func start(t testing.TB, p *Program, job program.Job) *instance {
	t.Helper()
	m, err := p.start(job)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.Close)
	return m
}

func finish(m *instance) (err error) {
	for err == nil && !m.Exited {
		err = step(m)
	}
	return err
}

// step takes one, in which the program may exit.
func step(m *instance) error {
	if err := m.Step(); !errors.Is(err, program.ErrExited) {
		return err
	}
	return nil
}

func save(t testing.TB, m *instance) []byte {
	t.Helper()
	state, err := m.Save(true)
	if err != nil {
		t.Fatal(err)
	}
	return state
}

func read(t *testing.T, m *instance, name string) string {
	t.Helper()
	data := make([]byte, 1<<16)
	n, err := m.Files().ReadAt(name, data, 0)
	if err != nil {
		t.Fatal(name, err)
	}
	return string(data[:n])
}

func TestItWritesWhatItWouldOutsideTheJail(t *testing.T) {
	for _, flags := range [][]string{{"-static"}, {"-static-pie"}, {"-no-pie"}, {"-pie", "-Wl,-z,max-page-size=0x200000"}} {
		executable, p := compile(t, flags...)
		outside := exec.Command(executable, "files")
		outside.Dir, outside.Stdin = t.TempDir(), strings.NewReader(stdin)
		printed, err := outside.Output()
		if err != nil {
			t.Fatal(err)
		}
		m := start(t, p, newJob(chunk.Map{}, "files"))
		if err := finish(m); err != nil {
			t.Fatal(flags, err)
		}
		if got := read(t, m, "stdout"); got != string(printed) {
			t.Errorf("with %s it printed %q, and outside %q", flags, got, printed)
		}
		for _, name := range []string{"series", "out/log"} {
			if want, _ := os.ReadFile(filepath.Join(outside.Dir, name)); read(t, m, name) != string(want) {
				t.Errorf("with %s it wrote %q, and outside %q", flags, read(t, m, name), want)
			}
		}
		if names, _ := m.Files().List("."); strings.Join(names, " ") != ".twinstep-folder out series stderr stdout" {
			t.Errorf("it left %q", names)
		}
		if got := read(t, m, ".twinstep-folder"); got != "directory \"out\" \"\" 10700 0 0 0 0\nfile \"out/log\" \"\" 10600 0 0 0 0\n" {
			t.Errorf("its record is %q", got)
		}
	}
}

// gold and older versions of ld put constants in the same segment as the code.
func TestConstantsBesideTheCodeAreNotRewritten(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	b, err := Gather(jailtest.Compile(t, "testdata/table.c", "-Wl,-z,noseparate-code"), nil, "advance", 200/steps, memoryBytes)
	if err != nil {
		t.Fatal(err)
	}
	p, err := Load(b, memoryBytes, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	m := start(t, p, newJob(chunk.Map{}))
	if err := finish(m); err != nil || read(t, m, "stdout") != "41487 41487 " {
		t.Errorf("it printed %q, and the error is %v", read(t, m, "stdout"), err)
	}
}

func TestARestoredRunCannotBeToldFromTheFirst(t *testing.T) {
	_, p := compile(t)
	store := chunk.Map{}
	first := start(t, p, newJob(store, "files"))
	states, fingerprints := [][]byte{save(t, first)}, []uint64{first.Fingerprint()}
	for range steps {
		if err := step(first); err != nil {
			t.Fatal(err)
		}
		states, fingerprints = append(states, save(t, first)), append(fingerprints, first.Fingerprint())
	}
	for from := range states {
		// One that has already run has other pages allocated, and must forget all that it did.
		for _, m := range []*instance{start(t, p, newJob(store, "files")), first} {
			err := m.Restore(bytes.NewReader(states[from]))
			for s := from; s <= steps; s++ {
				if err != nil || !bytes.Equal(save(t, m), states[s]) || m.Fingerprint() != fingerprints[s] {
					t.Fatalf("state %d differs after restoring state %d: %v", s, from, err)
				}
				err = step(m)
			}
			if err == nil {
				t.Error("it stepped on after its exit")
			}
		}
	}
}

func TestAFlippedBitChangesEveryState(t *testing.T) {
	_, p := compile(t)
	m := start(t, p, newJob(chunk.Map{}, "calm"))
	for s := range steps + 1 {
		state, fingerprint, memory := save(t, m), m.Fingerprint(), m.Memory()
		if memory[len(memory)-1] ^= 1; bytes.Equal(save(t, m), state) || m.Fingerprint() == fingerprint {
			t.Errorf("state %d is unchanged", s)
		}
		memory[len(memory)-1] ^= 1
		m.Step()
	}
}

func TestAFailureSaysWhy(t *testing.T) {
	_, p := compile(t)
	for deed, reason := range map[string]string{
		"fail":    "it exited with status 3; its last words were: the grid is; unstable",
		"crash":   "it crashed with a segmentation fault on a null pointer, at ",
		"abort":   "Assertion `CELLS < 0' failed",
		"hang":    "one step took more than its 200ms",
		"network": "a program has no network",
		"unknown": "the system call number 9999",
		"fork":    "it aborted",
		"system":  `it asked for "/bin/sh", which its trial never did`,
		"grow":    "it needs more than its 32 MiB of memory",
		"fill":    "4 MiB",
	} {
		limited := *p
		if deed == "hang" {
			limited.stepLimit = 200 * time.Millisecond
		}
		err := finish(start(t, &limited, newJob(chunk.Map{}, deed)))
		if err == nil || !strings.Contains(err.Error(), reason) || errors.Is(err, program.ErrUnfit) {
			t.Errorf("%s: got %v, want %q", deed, err, reason)
		}
	}
}

func TestItTakesStepsUntilItExits(t *testing.T) {
	_, p := compile(t)
	for deed, want := range map[string]uint64{"calm": steps, "exit": 1} {
		m := start(t, p, newJob(chunk.Map{}, deed))
		if err := finish(m); err != nil || m.Steps != want {
			t.Errorf("%s: it ended in step %d: %v", deed, m.Steps, err)
		}
	}
}

func TestAProgramLearnsNothingOfItsMachine(t *testing.T) {
	t.Setenv("TWINSTEP_TOKEN", "secret")
	key, _ := filepath.Abs("whole_test.go")
	_, p := compile(t)
	if err := finish(start(t, p, newJob(chunk.Map{}, "pry", key))); err == nil || !strings.Contains(err.Error(), home.UnaskedWords) {
		t.Errorf("for a file that its trial did not open, it got %v", err)
	}
	place(p.build.Home, key, &home.Entry{Kind: home.Missing})
	var printed []string
	for range 2 {
		m := start(t, p, newJob(chunk.Map{}, "pry", key))
		if err := finish(m); err != nil {
			t.Fatal(err)
		}
		printed = append(printed, read(t, m, "stdout"))
	}
	if printed[0] != printed[1] || !strings.HasPrefix(printed[0], "946684800 ") {
		t.Errorf("it saw %q", printed)
	}
}

func TestATrialCountsCallsAndSeesWhatCanChangeAResult(t *testing.T) {
	_, p := compile(t)
	for _, deed := range []string{"calm", "approximate", "clock", "random"} {
		trial, err := p.Try(func(p program.Program) (program.Instance, error) { return p.Start(newJob(chunk.Map{}, deed)) }, time.Minute)
		if err != nil || trial.Calls != 10 || trial.Extra == 0 || !trial.Exited || trial.MemoryBytes < 8*40_000 {
			t.Fatalf("%s: %+v, %v", deed, trial, err)
		}
		if trial.ReadClock != (deed == "clock") || trial.AskedForRandomness != (deed == "random") || (trial.Replaced != nil) != (deed == "approximate") {
			t.Fatalf("%s: %+v, %v", deed, trial, err)
		}
		tight, err := Load(p.build, trial.Limit, time.Minute)
		if err == nil {
			err = finish(start(t, tight, newJob(chunk.Map{}, deed)))
		}
		if err != nil || trial.Limit >= memoryBytes {
			t.Errorf("with the %d bytes that it suggests: %v", trial.Limit, err)
		}
	}
	if every := (&Trial{Call: time.Millisecond, Commitment: time.Millisecond}).Every(); every != 50 {
		t.Errorf("it suggests %d calls to a step", every)
	}
}

func TestAFunctionMayBeNamedAsInItsSource(t *testing.T) {
	for symbol, name := range map[string]string{
		"forward_step_": "FORWARD_STEP", "__ocean_MOD_step": "Step", "_Z4stepPdi": "step", "step.3.isra.0": "step",
		"_ZN5ocean5Model4stepEd": "ocean::Model::step", "_ZN5ocean5Model4stepEi": "Model::step(int)", "_ZN5ocean5Model4stepEv": "step",
		"_ZNK4GridIdE4stepERKS0_": "Grid<double>::step(const Grid<double> &)", "_Z4stepIfEvPT_.isra.0": "step",
		"_ZN12_GLOBAL__N_15Model4stepEv": "::Model::step", "_ZN5ModelclEv": "Model::operator()",
	} {
		jailtest.Require(t, jail.Probe())
		executable := jailtest.Compile(t, "testdata/named.c", `-DSYMBOL="`+symbol+`"`)
		if b, err := Gather(executable, nil, name, 1, memoryBytes); err != nil || b.Function != symbol {
			t.Errorf("%s: %v", symbol, err)
		}
		if _, err := Gather(executable, nil, "ste", 1, memoryBytes); err == nil || !strings.Contains(err.Error(), "inlined") {
			t.Error(err)
		}
	}
}

func TestTheFunctionMayBeInALibraryThatIsLoadedLater(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	plugin := jailtest.Compile(t, "testdata/plugin.c", "-DPLUGIN", "-shared", "-fPIC")
	b, err := Gather(jailtest.Compile(t, "testdata/plugin.c", "-ldl"), []string{plugin}, "advance", 1, memoryBytes)
	if err != nil {
		t.Fatal(err)
	}
	p, err := Load(b, memoryBytes, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	m := start(t, p, newJob(chunk.Map{}, plugin))
	if err := finish(m); err != nil || read(t, m, "stdout") != "101 102 101 102 " {
		t.Errorf("it printed %q: %v", read(t, m, "stdout"), err)
	}
}
