package sandbox

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
)

// runOn starts a run on a child of its own, which the test can then mistreat.
func runOn(l *lab, input string, steps uint64, progress func(*child)) (root [][]byte, err error) {
	g := l.machine().(*guest)
	job := l.job(g, input, steps)
	c := must(g.spawn(l.t.Context()))
	defer c.end()
	return c.call(l.t.Context(), runOp, [][]byte{encode(job.Task), job.Input, number(0)},
		services{traceFile: new(trace.MemoryFile), progress: func(uint64) { progress(c) }})
}

func TestAChildThatTheInstanceKillsIsNotTheProgramsFailure(t *testing.T) {
	bothWays(t, "ocean", oceanSource, func(t *testing.T, l *lab) {
		_, err := runOn(l, smallSea, 1<<30, func(c *child) { c.cmd.Process.Kill() })
		if err == nil || errors.Is(err, trace.ErrProgram) || !strings.Contains(err.Error(), "killed") {
			t.Errorf("the error is %v", err)
		}
	})
}

func TestAChildOutlastsAPauseAndASignalToItsGroup(t *testing.T) {
	l := newLab(t, map[string][]byte{bundle.Wasm: module("ocean")})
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
	l := newLab(t, map[string][]byte{bundle.Wasm: module("rogue")}).patient()
	g := l.machine().(*guest)
	job := l.job(g, "loop", 9)
	c := must(g.spawn(t.Context()))
	defer c.end()
	for _, f := range [][]byte{encode(job.Task), job.Input, number(0)} {
		c.queue(field, f)
	}
	must(0, c.send(runOp, nil))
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
	l := newLab(t, map[string][]byte{bundle.Wasm: module("rogue")})
	g := l.machine().(*guest)
	job := l.job(g, "nothing", 9)
	idle := g.sandbox.idle.waiting[0]
	must(0, idle.cmd.Process.Kill())
	idle.cmd.Wait()
	l.run(g, job)
}

func TestNativeCodeGetsNoFilesSocketsOrNeighbours(t *testing.T) {
	if !bytes.Contains(must(os.ReadFile("/proc/self/status")), []byte("Seccomp_filters")) {
		t.Skip("this kernel has no seccomp")
	}
	l := newLab(t, map[string][]byte{here: library(t, rogueSource)})
	instance := l.machine()
	for _, deed := range []string{"files", "sockets", "murder"} {
		_, err := instance.Run(t.Context(), l.job(instance, deed, 9), new(trace.MemoryFile), nil)
		if !errors.Is(err, trace.ErrProgram) || !strings.Contains(err.Error(), "Operation not permitted") {
			t.Errorf("%s: the error is %v", deed, err)
		}
	}
}
