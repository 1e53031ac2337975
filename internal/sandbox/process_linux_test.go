package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// runOn starts a run on a child of its own, which the test can then mistreat.
func runOn(l *lab, input string, steps uint64, progress func(*child)) (root [][]byte, err error) {
	g := l.machine().(*guest)
	job := l.job(g, input, steps)
	c := must(g.spawn(l.t.Context()))
	defer c.end()
	return c.call(l.t.Context(), runOp, [][]byte{encode(job.Task), job.Input, number(0), number(0), number(math.MaxUint64), number(0), nil, nil, nil, nil, nil},
		&services{files: files{trace: new(trace.MemoryFile)}, progress: func(uint64) { progress(c) }})
}

func childrenOf(pid int) (pids []string) {
	for _, thread := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))) {
		list, _ := os.ReadFile(thread)
		pids = append(pids, strings.Fields(string(list))...)
	}
	return pids
}

func TestAChildThatTheMachineKillsIsNotTheProgramsFailure(t *testing.T) {
	l := newLab(t, map[string][]byte{bundle.Wasm: wasmOf("ocean")})
	_, err := runOn(l, smallSea, 1<<30, func(c *child) { c.cmd.Process.Kill() })
	if err == nil || errors.Is(err, trace.ErrProgram) || !strings.Contains(err.Error(), "killed") {
		t.Errorf("the error is %v", err)
	}
}

func TestAJailedProcessThatTheMachineKillsIsNotTheProgramsFailure(t *testing.T) {
	l := newLab(t, map[string][]byte{bundle.Native: executableOf(t, oceanSource)})
	_, err := runOn(l, smallSea, 1<<30, func(c *child) {
		for _, pid := range childrenOf(c.cmd.Process.Pid) {
			syscall.Kill(must(strconv.Atoi(pid)), syscall.SIGKILL)
		}
	})
	if !errors.Is(err, program.ErrUnfit) || errors.Is(err, trace.ErrProgram) {
		t.Errorf("the error is %v", err)
	}
}

func TestAChildOutlastsAPauseAndASignalToItsGroup(t *testing.T) {
	long.Test(t)
	l := newLab(t, map[string][]byte{bundle.Wasm: wasmOf("ocean")})
	const input, steps = "nx=64 ny=64 seed=1 wind=100", 3000 // nearly always inside a step
	paused := false
	root, err := runOn(l, input, steps, func(c *child) {
		if !paused {
			paused = true
			c.cmd.Process.Signal(syscall.SIGTERM)
			c.cmd.Process.Signal(syscall.SIGSTOP)
			time.Sleep(2 * time.Duration(testLimits.StepMs) * time.Millisecond)
			c.cmd.Process.Signal(syscall.SIGCONT)
		}
	})
	if instance := l.machine(); !paused || err != nil || !bytes.Equal(root[0], l.run(instance, l.job(instance, input, steps)).root) {
		t.Errorf("paused: %v; the error is %v", paused, err)
	}
}

func TestAChildInAnEndlessStepEndsWithItsParent(t *testing.T) {
	long.Test(t)
	l := newLab(t, map[string][]byte{bundle.Wasm: wasmOf("rogue")}).patient()
	g := l.machine().(*guest)
	job := l.job(g, "loop", 9)
	c := must(g.spawn(t.Context()))
	defer c.end()
	for _, f := range [][]byte{encode(job.Task), job.Input, number(0), number(0), number(math.MaxUint64), number(0), nil, nil, nil, nil, nil} {
		c.queue(field, f)
	}
	must(0, c.send(runOp))
	for k := field; k != heartbeat; { // by when it is in its loop
		var size uint64
		var err error
		k, size, err = c.next()
		must(0, err)
		must(c.read(size))
	}
	must(0, c.from.Close()) // as the kernel does for a parent that has died
	defer time.AfterFunc(time.Minute, func() { c.cmd.Process.Kill() }).Stop()
	if c.cmd.Wait(); !c.cmd.ProcessState.Exited() {
		t.Error("it had to be killed")
	}
}

func TestAChildThatDiedWhileIdleIsPassedOver(t *testing.T) {
	l := newLab(t, map[string][]byte{bundle.Wasm: wasmOf("rogue")})
	g := l.machine().(*guest)
	job := l.job(g, "nothing", 9)
	idle := g.host.idle.waiting[0]
	must(0, idle.cmd.Process.Kill())
	idle.cmd.Wait()
	l.run(g, job)
}

func TestAChildIsConfinedBeforeItCompiles(t *testing.T) {
	filters := func(process string) string {
		return regexp.MustCompile(`Seccomp_filters:.*`).FindString(string(must(os.ReadFile("/proc/" + process + "/status"))))
	}
	if filters("self") == "" {
		t.Skip("this kernel has no seccomp")
	}
	c := must(startChild(Config{}))
	defer c.end()
	if _, err := c.call(t.Context(), loadOp, [][]byte{[]byte("{}"), nil, nil}, new(services)); !errors.Is(err, trace.ErrProgram) {
		t.Fatalf("an empty module gives %v", err)
	}
	if filters(strconv.Itoa(c.cmd.Process.Pid)) == filters("self") {
		t.Error("it has no filter of its own")
	}
}

func TestNativeCodeGetsNoFilesSocketsOrNeighbours(t *testing.T) {
	l := newLab(t, map[string][]byte{bundle.Native: executableOf(t, rogueSource)})
	instance := l.machine()
	for deed, want := range map[string]string{
		"files":   "/etc/passwd: No such file or directory",
		"sockets": "a program has no network",
		"murder":  "it raised signal 9",
	} {
		_, err := instance.Walk(t.Context(), Walk{Job: l.job(instance, deed, 9)})
		if !errors.Is(err, trace.ErrProgram) || !strings.Contains(err.Error(), "at step 3") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: the error is %v", deed, err)
		}
	}
}
