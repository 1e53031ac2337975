package whole

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

const familyMemory = 1 << 30

var familyVariables = []string{"PATH=/usr/bin:/bin", "HOME=/nowhere", "SHELL=/bin/sh"}

// A family is a command that starts other processes. It runs in an empty folder.
type family struct {
	*Build
	args  []string
	store chunk.Map
}

func captureFamily(t *testing.T, command ...string) family {
	t.Helper()
	return captureFamilyIn(t, t.TempDir(), command...)
}

func captureFamilyIn(t *testing.T, dir string, command ...string) family {
	t.Helper()
	jailtest.Require(t, jail.Probe())
	if _, err := exec.LookPath(command[0]); err != nil {
		t.Skip(err)
	}
	r := must(home.NewRecorder(command[0], nil, familyVariables, home.Options{MaxBytes: 1 << 30}))
	r.Folder = dir
	r.Note(r.Folder)
	f := family{&Build{Home: r.Tree}, command[1:], chunk.Map{}}
	if _, err := Capture(context.Background(), r, func() (program.Job, error) { return f.job(), nil }, familyMemory, time.Hour, func(time.Duration) {}); err != nil {
		t.Fatal(err)
	}
	f.Build = must(Unpack(f.Pack()))
	return f
}

func (f family) job() program.Job {
	return program.Job{Args: f.args, Seed: 7, Chunks: f.store, Files: folder.New(f.store, nil, corpusDisk)}
}

// load fits its meters, and makes its steps short.
func (f family) load(t *testing.T) *Program {
	t.Helper()
	trial, err := must(Load(f.Build, familyMemory, time.Hour)).Try(func(p program.Program) (program.Instance, error) { return p.Start(f.job()) }, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	length := max(trial.StepsTaken*uint64(min(trial.Pace.Speed, usualSpeed))/usualSpeed, 1) // whatever speed the trial has found
	f.Pace = Pace{Meters: trial.Pace.Meters, Others: trial.Pace.Others, Step: time.Duration(length) * 40 * time.Microsecond}
	delete(f.Pace.Others, "/usr/bin/gzip") // as if the trial had ended before that
	return must(Load(f.Build, familyMemory, time.Hour))
}

func filesOfNativeRun(t *testing.T, command ...string) map[string]string {
	t.Helper()
	var stdout, stderr strings.Builder
	native := exec.Command(command[0], command[1:]...)
	native.Dir, native.Env, native.Stdout, native.Stderr = t.TempDir(), familyVariables, &stdout, &stderr
	if err := native.Run(); err != nil {
		t.Skip("it does not run here: ", err, stderr.String())
	}
	files, dir := map[string]string{"stdout": stdout.String(), "stderr": stderr.String()}, os.DirFS(native.Dir)
	for _, name := range must(fs.Glob(dir, "*")) {
		files[name] = string(must(fs.ReadFile(dir, name)))
	}
	return files
}

// checkFamily compares a run with a native one, and its states with those of runs that move to new processes at random steps.
func checkFamily(t *testing.T, seeds uint64, command ...string) {
	want, f := filesOfNativeRun(t, command...), captureFamily(t, command...)
	p := f.load(t)
	var states [][]byte
	var fingerprints []uint64
	m := start(t, p, f.job())
	for !m.Exited {
		if err := step(m); err != nil {
			t.Fatal(err)
		}
		states, fingerprints = append(states, must(m.Save(false))), append(fingerprints, m.Fingerprint())
	}
	got := outputsIn(m.Files())
	for name := range want {
		if got[name] != want[name] {
			t.Errorf("%s is %.2000q, and natively %.2000q", name, got[name], want[name])
		}
	}
	if len(got) != len(want) || len(states) < 20 {
		t.Fatalf("it has %d files, and natively %d, after %d steps", len(got), len(want), len(states))
	}
	for seed := range seeds {
		const moves = 12
		random, m := rand.New(rand.NewPCG(seed, 0)), start(t, p, f.job())
		for n, state := range states {
			if err := step(m); err != nil {
				t.Fatalf("with seed %d, in step %d: %v", seed, n+1, err)
			}
			for _, process := range m.lane.processes {
				process.known = summary{}
			}
			if !bytes.Equal(must(m.Save(false)), state) || m.Fingerprint() != fingerprints[n] {
				t.Fatalf("with seed %d, state %d of %d differs, %s", seed, n+1, len(states), m.Place())
			}
			if random.IntN(len(states)) < moves || m.Exited {
				job := f.job()
				job.Checking = random.IntN(3) == 0
				save(t, m)
				m.Close()
				m = start(t, p, job)
				if err := m.Restore(bytes.NewReader(state)); err != nil {
					t.Fatalf("with seed %d, state %d: %v", seed, n+1, err)
				}
			}
		}
	}
}

func TestAShellsPipelineEqualsANativeRunAndSurvivesRestores(t *testing.T) {
	t.Parallel()
	checkFamily(t, 1, "/bin/sh", "-c", "echo a > x && cat x | tr a b")
}

func TestProcessesAndSignalsBehaveAsInLinux(t *testing.T) {
	t.Parallel()
	checkFamily(t, 3, jailtest.Compile(t, "testdata/family.c", "-w", "-lm"))
}

func TestScriptsEqualNativeRunsAndSurviveRestores(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, command := range map[string][]string{
		"bash": {"/bin/bash", "-c", `set -eu; trap 'echo got' USR1; kill -USR1 $$
			seq 30000 | gzip -n | tee n.gz | gzip -d | tail -1; yes | head -2; echo "${PIPESTATUS[@]}"
			printf '#!/bin/sh -e\necho "$0" "$@"\n' > s; chmod +x s; ./s "$(cat <<< inner)"; cat <(env -i /bin/echo bare)
			sleep 100 & kill $!; wait $! || echo $?; timeout 0.1 sleep 100 || echo $?
			mkfifo p; test -p p; find . -type p; seq 20000 > p & sleep 0.1; test -d /proc/$!; tail -1 p; wait; test -d /proc/$! || echo gone
			exec 3<>p; rm p; echo token >&3; read -u 3 word; echo $word
			readlink /proc/self/exe; cp /bin/readlink copy; basename $(./copy /proc/self/exe); rm copy
			lscpu | grep -c '^Socket(s)'
			(sleep 0.1; echo late > late) & trap 'echo bye' EXIT`},
		"make": {"/usr/bin/make", "-s", "-j3", "--eval=all: a b c; cat $^ > $@", "--eval=a b c:; echo $@ > $@"},
		"python": {"/usr/bin/python3", "-I", "-c", `
import multiprocessing as mp, subprocess
print(subprocess.run(["sort"], input=b"b\na\n", capture_output=True, timeout=600).stdout, flush=True)
total = mp.Value("i", 0)
def add(n):
    with total.get_lock(): total.value += n
    return n * n
with mp.get_context("fork").Pool(2) as pool: print(pool.map(add, range(9)), total.value)
with mp.get_context("spawn").Pool(1) as pool: print(pool.map(abs, [-1]))`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkFamily(t, 1, command...)
		})
	}
}

func TestWhatNoProcessMayDoFailsTheWholeJobByName(t *testing.T) {
	t.Parallel()
	f := captureFamily(t, jailtest.Compile(t, "testdata/family.c", "-w", "-lm"))
	f.load(t)
	f.Pace.Step = 0
	for how, want := range map[string]string{
		"forks": "more than 256 processes", "heaps": "raise --memory-mib", "stacks": "raise --memory-mib", "pipes": "more than 1024 pipes",
		"crash": "segmentation fault", "socket": "no network", "stop": "stop a process", "deadlock": "deadlocked", "buffers": "raise --memory-mib",
		"serve": "no sockets with names", "frame": "not in its code", "lingers": "does not end", "tables": "take more than 32 MiB",
	} {
		memory := uint64(64 << 20)
		if f.args = []string{how}; how == "forks" {
			memory = familyMemory
		}
		m := start(t, must(Load(f.Build, memory, time.Hour)), f.job())
		if err := finish(m); err == nil || !strings.Contains(err.Error(), want) || errors.Is(err, program.ErrUnfit) {
			t.Errorf("%s: %v", how, err)
		}
		m.Close()
	}
}

func TestWhatProcessesHaveFreedDoesNotPileUpOnTheHost(t *testing.T) {
	t.Parallel()
	const memory = 64 << 20
	f := captureFamily(t, jailtest.Compile(t, "testdata/family.c", "-w", "-lm"))
	f.load(t)
	f.Pace.Step, f.args = 0, []string{"frees"}
	m := start(t, must(Load(f.Build, memory, time.Hour)), f.job())
	for !m.Exited {
		var held uint64
		for _, p := range m.lane.processes {
			held += p.touchedBytes()
		}
		if err := step(m); err != nil || held > 2*memory {
			t.Fatalf("the host held %d MiB: %v", held>>20, err)
		}
	}
}

func TestTheCheckFindsAnInstructionThatAChildHides(t *testing.T) {
	t.Parallel()
	f := captureFamily(t, jailtest.Compile(t, "testdata/family.c", "-w", "-lm"))
	job := f.job()
	job.Args, job.Checking = []string{"hidden"}, true
	if err := finish(start(t, f.load(t), job)); !errors.Is(err, program.ErrUnrepeatable) {
		t.Error(err)
	}
}

func TestAStateWhoseProcessesHaveTooMuchMemoryStartsNone(t *testing.T) {
	t.Parallel()
	f := captureFamily(t, jailtest.Compile(t, "testdata/family.c", "-w", "-lm"))
	p := f.load(t)
	f.args = []string{"forks"}
	m := start(t, p, f.job())
	for len(m.lane.processes) < 10 {
		if err := step(m); err != nil {
			t.Fatal(err)
		}
	}
	record := must(chunk.LoadBytes(f.store, must(chunk.ParseRef(save(t, m))), familyMemory))
	// An address space begins with the end of its heap and the size of its stack.
	withHeap := func(size uint64) []byte {
		return binary.AppendUvarint(binary.AppendUvarint(nil, m.image.Heap.Addr+size), 1<<20)
	}
	for grown, isSound := range map[int]bool{1: true, 2: false} {
		forged, other := bytes.Replace(record, withHeap(0), withHeap(familyMemory/2), grown), start(t, p, f.job())
		err := other.Restore(bytes.NewReader(must(chunk.SaveBytes(f.store, forged, true)).Append(nil)))
		if isRefused := errors.Is(err, chunk.ErrMalformed) && len(other.lane.processes) == 1; isRefused == isSound {
			t.Errorf("when %d of its processes have half of its memory: %v", grown, err)
		}
	}
}

func TestATrialThatSpendsItsTimeOnCallsIsNotOneLongStep(t *testing.T) {
	long.Test(t)
	t.Parallel()
	f := captureFamily(t, "/bin/dd", "status=none", "if=/dev/zero", "of=/dev/null", "bs=1", "count=1")
	f.args = append(f.args, "count=300000")
	if _, err := must(Load(f.Build, familyMemory, time.Millisecond)).Try(func(p program.Program) (program.Instance, error) { return p.Start(f.job()) }, time.Hour); err != nil {
		t.Error(err)
	}
}

// A forged state may fail, but must neither crash the jail nor pass for the machine's trouble.
func TestForgedTablesOfSeveralProcessesHarmOnlyTheirOwnRun(t *testing.T) {
	long.Test(t)
	t.Parallel()
	f := captureFamily(t, jailtest.Compile(t, "testdata/family.c", "-w", "-lm"))
	checkForgeries(t, f, f.load(t), func(m *instance) int { return 15 * (len(m.lane.processes) - 1) })
}

// checkForgeries flips a bit in the tables of each state, as often as count says.
func checkForgeries(t *testing.T, f family, p *Program, count func(*instance) int) {
	m, random, restored := start(t, p, f.job()), rand.New(rand.NewPCG(1, 0)), 0
	impatient := must(Load(f.Build, p.memoryBytes, 100*time.Millisecond))
	for step(m) == nil && !m.Exited {
		record, tables := must(chunk.LoadBytes(f.store, must(chunk.ParseRef(save(t, m))), familyMemory)), m.kernel.Save()
		for range count(m) {
			forged, other := bytes.Clone(record), must(impatient.start(f.job()))
			forged[bytes.Index(record, tables)+random.IntN(len(tables))] ^= 1 << random.IntN(7)
			err := other.Restore(bytes.NewReader(must(chunk.SaveBytes(f.store, forged, true)).Append(nil)))
			if err == nil {
				restored++
			}
			for n := 0; n < 4 && err == nil; n++ {
				err = other.Step()
			}
			if other.Close(); errors.Is(err, program.ErrUnfit) {
				t.Errorf("after state %d: %v", m.Steps, err)
			}
		}
	}
	if restored < 50 {
		t.Errorf("only %d forgeries were restored", restored)
	}
}
