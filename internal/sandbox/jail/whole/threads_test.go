package whole

import (
	"bytes"
	"errors"
	"regexp"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

func compileThreaded(t *testing.T, source string, flags ...string) *Program {
	t.Helper()
	jailtest.Require(t, jail.Probe())
	const memoryBytes = 128 << 20
	executable := jailtest.Compile(t, source, append(flags, "-lm", "-Wl,--no-as-needed", "-lgcc_s")...)
	return must(Load(must(Gather(executable, nil, "advance", 1, memoryBytes)), memoryBytes, time.Hour))
}

// requireSameStates takes each step twice: in a process that has run the job from its start, and in a new one.
func requireSameStates(t *testing.T, first, second *Program, args ...string) {
	t.Helper()
	store := chunk.Map{}
	for m := start(t, first, newJob(store, args...)); !m.Exited; {
		restored := start(t, second, newJob(store, args...))
		if err := errors.Join(restored.Restore(bytes.NewReader(save(t, m))), step(restored), step(m)); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(save(t, m), save(t, restored)) {
			t.Fatalf("after step %d, the states differ", m.Steps)
		}
		restored.Close()
	}
}

func TestThreadsAndPipesAreRestoredAtEveryStep(t *testing.T) {
	for _, source := range []string{"threads.c", "pipes.c"} {
		p := compileThreaded(t, "testdata/corpus/"+source)
		requireSameStates(t, p, p)
	}
}

func TestAHostWithoutWrfsbaseHasTheSameStates(t *testing.T) {
	p := compileThreaded(t, "testdata/corpus/threads.c")
	old, img := *p, *p.image
	img.Code = append([]image.Segment{}, img.Code...)
	routine := &img.Code[image.Find(img.Code, image.SetThreadPointerAddr)]
	routine.Data = bytes.Clone(routine.Data)
	copy(img.Constant(image.SetThreadPointerAddr), "\x0f\x0b") // ud2
	old.jail = must(jail.New(&img))
	requireSameStates(t, p, &old)
}

func TestALoopThatOnlyLooksLikeASpinKeepsItsTurn(t *testing.T) {
	if err := finish(start(t, compileThreaded(t, "testdata/stuck.c"), newJob(chunk.Map{}, "once"))); err != nil {
		t.Error("the other thread ran:", err)
	}
}

func TestASystemCallKeepsTheFlagsThatAreReadAfterIt(t *testing.T) {
	if err := finish(start(t, compileThreaded(t, "testdata/stuck.c"), newJob(chunk.Map{}, "flags alone"))); err != nil {
		t.Error(err)
	}
}

func TestThreadsThatCannotFinishSayWhy(t *testing.T) {
	long.Test(t)
	t.Parallel()
	p := compileThreaded(t, "testdata/stuck.c")
	for deed, reason := range map[string]string{
		"alone":    "it waits for a lock.* and has no other thread",
		"lock":     "it is deadlocked: all of its 2 threads wait, for a lock",
		"pipe":     "it is deadlocked: .* or for a pipe",
		"spin":     `it spins for ever at spin_and_count\+0x\w+ in the executable, and at spin_on_flag\+0x`,
		"overflow": "overflowed its stack",
		"crowd":    "more than 1024 threads",
		"unread":   "a pipe that nothing reads",
		"cancel":   "pthread_cancel",
		"fork":     "deadlocked",
		"flags":    "it may read the processor's flags after a system call, at yield_keeps_flags",
	} {
		err := finish(start(t, p, newJob(chunk.Map{}, deed)))
		// A failure that is the same on every machine is the job's result, and counts against no worker.
		if _, ok := errors.AsType[*jail.Failure](err); !ok || errors.Is(err, program.ErrUnrepeatable) || !regexp.MustCompile(reason).MatchString(err.Error()) {
			t.Errorf("%s: got %v, want %q", deed, err, reason)
		}
	}
}

func TestALoopThatAnotherThreadEndsIsNotEndless(t *testing.T) {
	named := compileThreaded(t, "testdata/stuck.c")
	p := must(Load(&Build{Files: named.build.Files, Home: named.build.Home, Pace: quickPace}, memoryBytes, time.Hour))
	for _, deed := range []string{"woken", "woken late"} {
		_, inTrial := p.Try(func(p program.Program) (program.Instance, error) { return p.Start(newJob(chunk.Map{}, deed)) }, time.Hour)
		if err := errors.Join(inTrial, finish(start(t, p, newJob(chunk.Map{}, deed)))); err != nil {
			t.Fatal(deed, err)
		}
		requireSameStates(t, p, p, deed)
	}
}

func TestASpinThatTheJailCannotSeeIsReportedWithItsPlace(t *testing.T) {
	named := compileThreaded(t, "testdata/stuck.c")
	named.stepLimit = 200 * time.Millisecond
	automatic := must(Load(&Build{Files: named.build.Files, Home: named.build.Home, Pace: quickPace}, memoryBytes, time.Hour))
	_, inTrial := automatic.Try(func(p program.Program) (program.Instance, error) { return p.Start(newJob(chunk.Map{}, "calls")) }, time.Hour)
	for i, err := range []error{
		finish(start(t, named, newJob(chunk.Map{}, "calls"))),
		finish(start(t, automatic, newJob(chunk.Map{}, "calls"))),
		inTrial,
	} {
		if err == nil || !regexp.MustCompile("never end.* in (spin_on_calls|is_set) in the executable; its threads take turns").MatchString(err.Error()) {
			t.Errorf("%d: %v", i, err)
		}
	}
}
