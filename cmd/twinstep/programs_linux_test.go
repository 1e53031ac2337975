package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/local"
)

var programsDir = flag.String("programs", "testdata/programs", "the folder of programs for TestRealPrograms")

// TestRealPrograms takes programs that know nothing of twinstep through the real command line. Each has a folder with its inputs and these files:
//
//	command   one line, for a shell
//	prepare   a script that compiles it or makes its inputs, if that is needed
//	differing the names of those outputs that may differ from a native run's, because of the clock or the processor
func TestRealPrograms(t *testing.T) {
	if thorough, _ := condition("thorough"); !thorough {
		t.Skip("it needs LAMMPS, GROMACS, cdo, NumPy and compilers; set TWINSTEP_THOROUGH=1")
	}
	jailtest.Require(t, jail.Probe())
	commands, err := filepath.Glob(filepath.Join(*programsDir, "*", "command"))
	if len(commands) == 0 {
		t.Fatalf("%s has no programs: %v", *programsDir, err)
	}
	for _, command := range commands {
		t.Run(filepath.Base(filepath.Dir(command)), func(t *testing.T) {
			t.Parallel()
			p := addRealProgram(t, filepath.Dir(command))
			p.hire("north", "")
			p.replays(false)
			p.submitOnce()
			p.catch("lie")
			p.catch("flip")
			p.replays(true)
			p.hire("south", "")
			p.compareWithNativeRun()
		})
	}
}

// A realProgram has been added to a cluster of its own.
type realProgram struct {
	*site
	home, command string
	differing     []string
	// checked is what adding it printed.
	checked string
}

func addRealProgram(t *testing.T, source string) *realProgram {
	p := &realProgram{site: &site{t: t, dir: t.TempDir()}, home: t.TempDir()}
	command, err := os.ReadFile(filepath.Join(source, "command"))
	p.must(err, os.CopyFS(p.home, os.DirFS(source)))
	differing, _ := os.ReadFile(filepath.Join(source, "differing"))
	p.command, p.differing = strings.TrimSpace(string(command)), strings.Fields(string(differing))
	p.Cluster, err = local.Start(t.Context(), "twinstep", p.dir, 1, neverGiveUp)
	p.must(err)
	t.Cleanup(p.Stop)
	p.shell("test ! -e prepare || sh -e prepare")
	// A busy machine may not cut the trial short, because only one that has ended is compared with a run outside.
	flags := strings.Join(append([]string{"--trial-time 10m"}, p.differing...), " --may-differ ")
	p.checked = p.shell("twinstep program add model " + flags + " -- " + p.command)
	t.Log(p.checked)
	return p
}

func (p *realProgram) shell(line string) string {
	p.t.Helper()
	cmd := exec.CommandContext(p.t.Context(), "sh", "-c", line)
	cmd.Dir, cmd.Env = p.home, append(os.Environ(), cli.TokenVariable+"="+p.Token, "XDG_STATE_HOME="+p.dir, "TMPDIR="+p.t.TempDir(),
		"OMP_WAIT_POLICY=passive") // or native threads spin for minutes on a busy machine
	said, err := cmd.CombinedOutput()
	if err != nil {
		p.t.Fatalf("%s: %v\n%s", line, err, said)
	}
	return string(said)
}

func (p *realProgram) submitOnce() {
	words := strings.Split(p.shell(`printf '%s\0' `+p.command), "\x00")
	job, err := json.Marshal(map[string]any{"name": "run", "program": "model", "args": words[1 : len(words)-1]})
	p.must(err, os.WriteFile(filepath.Join(p.dir, "night.jsonl"), job, 0o600))
	p.twinstep("submit", "night.jsonl", "--batch", "night")
}

// catch hires a worker that goes wrong in this way, at a step that only it knows, and requires a verdict that names the step.
func (p *realProgram) catch(misdeed string) {
	worker := p.hire(misdeed, fmt.Sprintf("%s:seed=%d", misdeed, len(p.Workers())))
	var verdict struct {
		ID, Worker, Kind string
		Step             uint64
	}
	err := p.Until(p.t.Context(), "a verdict on the "+misdeed, func() (bool, error) {
		for line := range strings.Lines(p.twinstep("verdicts", "--json")) {
			if err := json.Unmarshal([]byte(line), &verdict); err != nil || verdict.Worker == misdeed {
				return true, err
			}
		}
		return false, nil
	})
	if err != nil {
		const logBytes = 2000
		p.t.Fatalf("%v\n%s\n%s", err, p.twinstep("job", "night", "run"), worker.Log(logBytes))
	}
	done, err := worker.Misdeeds()
	// A machine that has flipped a bit retakes its step, unless it is so slow that it is named in its absence.
	namesAStep := verdict.Kind == "wrong-step" || verdict.Kind == "retake" && misdeed == "flip"
	if p.must(err); len(done) != 1 || !namesAStep || verdict.Step != done[0].Step {
		p.t.Fatalf("the worker did %+v, and the verdict is %+v", done, verdict)
	}
	worker.Kill()
	var checkpoint struct{ CA string }
	p.must(json.Unmarshal([]byte(p.twinstep("checkpoint", "--json")), &checkpoint))
	said := p.shell(fmt.Sprintf("twinstep evidence %s >$TMPDIR/evidence && env -u %s twinstep verify $TMPDIR/evidence --ca %s", verdict.ID, cli.TokenVariable, checkpoint.CA))
	if p.t.Log(said); !strings.Contains(said, fmt.Sprint("step ", verdict.Step)) {
		p.t.Errorf("the evidence does not name step %d", verdict.Step)
	}
}

// compareWithNativeRun requires the same files, apart from those that are known to differ. The check must have named any of those that do.
func (p *realProgram) compareWithNativeRun() {
	p.twinstep("wait", "night")
	p.twinstep("results", "night", "--out", "outputs")
	if verdicts := p.twinstep("verdicts", "--json"); strings.Count(verdicts, "\n") != 2 {
		p.t.Errorf("only the two cheats should have verdicts:\n%s", verdicts)
	}
	inputs, _ := fs.Glob(os.DirFS(p.home), "*")
	p.shell("OPENBLAS_NUM_THREADS=1 OPENBLAS_CORETYPE=Haswell " + p.command + " >stdout 2>stderr")
	accepted, native := os.DirFS(filepath.Join(p.dir, "outputs", "run")), os.DirFS(p.home)
	names, _ := fs.Glob(native, "*")
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return slices.Contains(inputs, name) }) {
		want, err := fs.ReadFile(native, name)
		got, acceptedErr := fs.ReadFile(accepted, name)
		switch p.must(cmp.Or(err, acceptedErr)); {
		case bytes.Equal(got, want):
		case !slices.Contains(p.differing, name):
			p.t.Errorf("%s differs from that of a native run", name)
		case !strings.Contains(p.checked, name):
			p.t.Errorf("%s differs from that of a native run, and the check did not say so", name)
		}
	}
}
