package whole

import (
	"context"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

func TestALibraryMayCallOneThatIsLoadedAfterIt(t *testing.T) {
	long.Test(t)
	t.Parallel()
	compile := func(flags ...string) string {
		return jailtest.Compile(t, "testdata/lazy.c", append(flags, "-mavx2", "-fPIC", "-Wl,-z,lazy")...)
	}
	command := []string{"env", "-i", compile("-ldl"), compile("-shared", "-DFIRST"), compile("-shared", "-DLATER")}
	checkFamily(t, 2, command...)
	f := captureFamily(t, command...)
	m := start(t, must(LoadExperiment(f.Build, familyMemory, time.Hour, image.LeastRewriting)), f.job())
	if err := finish(m); err != nil || read(t, m, "stdout") != "4 16 36 64\n" {
		t.Errorf("with the least rewriting it printed %q: %v", read(t, m, "stdout"), err)
	}
	if captureFamily(t, command[2:3]...).Home.BindsLazily {
		t.Error("a program that has all of its functions from the start is bound lazily")
	}
}

// A processor without AVX-512 faults on all of these bits, and one with it on none of the first three.
func TestXrstorTakesOnlyThePartsThatEveryProcessorHas(t *testing.T) {
	t.Parallel()
	f := captureFamily(t, jailtest.Compile(t, "testdata/parts.c"))
	p := must(Load(f.Build, familyMemory, time.Hour))
	for bit, faults := range map[string]bool{"0": false, "5": true, "6": true, "7": true, "9": true, "127": true, "511": true} {
		for _, checking := range []bool{false, true} {
			job := f.job()
			job.Args, job.Checking = []string{bit}, checking
			if err := finish(start(t, p, job)); (err != nil) != faults {
				t.Errorf("with bit %s of the header: %v", bit, err)
			}
		}
	}
}

func TestAProcessFindsItsOwnNameAndVariablesAfterAnExec(t *testing.T) {
	long.Test(t)
	command := []string{"bash", "-c", `cat /proc/self/comm; read name </proc/$$/comm; echo $name
		echo -n renamed >/proc/self/comm; (read name </proc/self/comm; echo $name)
		env -i A=1 B= cat /proc/self/environ | tr '\0' '\n' | grep -v LD_BIND_NOW
		wc -c </proc/self/environ; cat /proc/sys/kernel/ostype`}
	want, f := filesOfNativeRun(t, command...), captureFamily(t, command...)
	m := start(t, must(Load(f.Build, familyMemory, time.Hour)), f.job())
	if err := finish(m); err != nil || !maps.Equal(outputsIn(m.Files()), want) {
		t.Errorf("it left %q, and natively %q: %v", outputsIn(m.Files()), want, err)
	}
}

func TestToOpenEnvironIsToReadTheVariablesThatMayBeMissed(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	const intels = "__libirc_libc_getenv_from_proc"
	for _, c := range []struct {
		opener, withheld string
		isRead           bool
	}{{"own_getenv", "DEPTH", true}, {intels, "DEPTH", false}, {intels, "INTEL_ISA_DISABLE", true}} {
		library := jailtest.Compile(t, "testdata/environ.c", "-DGETENV="+c.opener, "-shared", "-fPIC")
		executable := jailtest.Compile(t, library) // which has its main
		trial := func(args ...string) (*home.Recorder, family) {
			r := must(home.NewRecorder(executable, nil, familyVariables, home.Options{MaxBytes: 1 << 30}))
			must(0, r.Withhold([]string{c.withheld}, func(string) bool { return false }))
			f := family{&Build{Home: r.Tree}, args, chunk.Map{}}
			must(Capture(context.Background(), r, func() (program.Job, error) { return f.job(), nil }, familyMemory, time.Hour, func(time.Duration) {}))
			f.Build, f.args = must(Unpack(f.Pack())), []string{"look"}
			return r, f
		}
		if r, _ := trial("look"); slices.Contains(append(r.CopiedVariables(), r.ReadVariables...), c.withheld) != c.isRead {
			t.Errorf("%v: its trial has read %q, and copied %q", c, r.ReadVariables, r.CopiedVariables())
		}
		_, f := trial()
		if err := finish(start(t, must(Load(f.Build, familyMemory, time.Hour)), f.job())); (err != nil) != c.isRead || c.isRead && !strings.Contains(err.Error(), "--env") {
			t.Errorf("%v: a job whose trial did not look got %v", c, err)
		}
	}
}

func TestAJobHasTheLabsUser(t *testing.T) {
	long.Test(t)
	jailtest.Require(t, jail.Probe())
	t.Setenv(home.StackVariable, "64M")
	withOpenMP := jailtest.Compile(t, "testdata/solver.c", "-fopenmp", "-Wl,--no-as-needed", "-lgomp")
	const asks = `id -G; getent passwd $(id -u) | cut -d: -f7`
	want := filesOfNativeRun(t, "sh", "-c", asks)["stdout"]
	for command, more := range map[string]string{"true": "64M\n", withOpenMP + " 1": "solved\n64M\n"} {
		r := must(home.NewRecorder("sh", nil, familyVariables, home.Options{MaxBytes: 1 << 30}))
		r.Session = &home.Session{UserID: uint32(os.Getuid()), GroupID: uint32(os.Getgid()), Cores: 1, UsableCores: 1, Machine: home.LabsMachine()}
		f := family{&Build{Home: r.Tree}, []string{"-c", asks + ";" + command + "; echo $OMP_STACKSIZE"}, chunk.Map{}}
		must(Capture(context.Background(), r, func() (program.Job, error) { return f.job(), nil }, familyMemory, time.Hour, func(time.Duration) {}))
		m := start(t, must(Load(must(Unpack(f.Pack())), familyMemory, time.Hour)), f.job())
		if err := finish(m); err != nil || read(t, m, "stdout") != want+more {
			t.Errorf("it printed %q, want %q: %v", read(t, m, "stdout"), want+more, err)
		}
	}
}
