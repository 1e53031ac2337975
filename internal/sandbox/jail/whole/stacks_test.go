package whole

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

func TestOpenMPHasTheLabsLargeStacksAndIsChargedForWhatItUses(t *testing.T) {
	long.Test(t)
	t.Parallel()
	jailtest.Require(t, jail.Probe())
	const size, limit = "512M", 256 << 20
	executable := jailtest.Compile(t, "testdata/stacks.c", "-fopenmp", "-w")
	r := must(home.NewRecorder(executable, nil, nil, home.Options{MaxBytes: 1 << 30}))
	r.Session = &home.Session{Cores: 1, UsableCores: 1, Machine: &home.Machine{StackSize: size}}
	f := family{&Build{Home: r.Tree}, []string{"2", "1"}, chunk.Map{}}
	must(Capture(context.Background(), r, func() (program.Job, error) { return f.job(), nil }, limit, time.Hour, func(time.Duration) {}))
	f.Build = must(Unpack(f.Pack()))
	p := must(Load(f.Build, limit, time.Hour))
	for _, args := range [][]string{{"16", "1"}, {"3", "20"}, {"touch", "40"}, {"read", "40"}} {
		outside := exec.Command(executable, args...)
		outside.Env = append(os.Environ(), home.StackVariable+"="+size)
		usual, want := endingOf(t, p, newJob(chunk.Map{}, args...), atRandom(2)), string(must(outside.Output()))
		if usual.err != nil || usual.printed != want || !usual.equals(checkedEndingOf(t, p, args...)) {
			t.Errorf("%v: it printed %q, and outside %q: %v", args, usual.printed, want, usual.err)
		}
	}
	requireSameStates(t, p, p, "3", "20")
	const tooMuch = "stacks of its threads; raise --memory-mib"
	for args, want := range map[string]string{"4 100": tooMuch, "read 255": tooMuch, "read 500": tooMuch, "touch 500": "room for, so raise --memory-mib", "stray 40": crash} {
		if err := finish(start(t, p, newJob(chunk.Map{}, strings.Fields(args)...))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", args, err)
		}
	}
}
