package sandbox

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
)

// A buggy program stands for a bug in the code that a child runs around the lab's own.
type buggy struct {
	program.Program
	bug string
}

// bugs are what such a program does in place of starting, if its job's input has bugSeed.
var bugs = map[string]func() error{
	"panic": func() error { panic("planted") },
	"leak": func() error {
		for kept := [][]byte{}; ; {
			kept = append(kept, bytes.Repeat([]byte{1}, 1<<20))
		}
	},
}

const (
	bugSeed  = "seed=666"
	buggySea = "nx=8 ny=8 " + bugSeed + " wind=100"
)

func (p buggy) Start(job program.Job) (program.Instance, error) {
	if bytes.Contains(job.Input, []byte(bugSeed)) {
		return nil, bugs[p.bug]()
	}
	return p.Program.Start(job)
}

func TestABugInTheChildEndsOneJobAndIsNotTheMachinesTrouble(t *testing.T) {
	l := newLab(t, map[string][]byte{bundle.Native: executableOf(t, oceanSource)})
	for bug, want := range map[string]string{"panic": "(bugs_test.go:22): planted", "leak": "more than its 16 MiB"} {
		machine := l.machine("bug:" + bug)
		_, err := machine.Run(t.Context(), l.job(machine, buggySea, 9), new(trace.MemoryFile), nil)
		if !errors.Is(err, trace.ErrProgram) || errors.Is(err, program.ErrUnfit) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: the error is %v", bug, err)
		}
		l.run(machine, l.job(machine, smallSea, 9))
	}
}
