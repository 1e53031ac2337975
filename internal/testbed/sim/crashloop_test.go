package sim

import (
	"slices"
	"testing"
	"time"
)

// crashLoop has a pod of an owner live for so long, and come back under a new name, for as long as ails says so.
func crashLoop(n *Night, owner string, life time.Duration, ails func() bool) (last **Worker) {
	last = new(*Worker)
	var start func()
	start = func() {
		pod := n.Add(Machine{Owner: owner, Slots: 2})
		if *last = pod; ails() {
			n.After(life, pod.HangUp)
			n.After(life+life/2, start)
		}
	}
	start()
	return last
}

func steadyFleet() *Night {
	n := New(*seed)
	n.AddTrusted(1)
	for _, owner := range []string{"ann", "bob", "cyd"} {
		n.Declare(owner, 4)
		n.Add(Machine{Owner: owner})
	}
	return n
}

func TestAMachineThatKeepsDyingUnderNewNamesGetsLittleWorkAndIsNamed(t *testing.T) {
	t.Parallel()
	for _, run := range []time.Duration{4 * time.Second, 10 * time.Minute} {
		n := steadyFleet()
		n.Submit(Batch{Name: "night", Jobs: 48, Run: run})
		crashLoop(n, "cyd", run/2, func() bool { return true })
		r := finish(t, n, 1000*run)
		if wantRight(t, r); r.ExtraRuns > 10 || !slices.Equal(n.Scheduler().CrashLoops(), []string{"cyd"}) {
			t.Errorf("with runs of %v the crash loops are %q, after %v", run, n.Scheduler().CrashLoops(), r)
		}
	}
}

func TestACrashLoopIsOverOnceANewMachineLasts(t *testing.T) {
	t.Parallel()
	const run = 4 * time.Second
	n := steadyFleet()
	n.Submit(Batch{Name: "night", Jobs: 96, Run: run})
	pod := crashLoop(n, "cyd", run/2, func() bool { return n.Now() < 10*run })
	if finish(t, n, 1000*run); (*pod).Finished < 40 || len(n.Scheduler().CrashLoops()) > 0 {
		t.Errorf("the sound machine made %d runs, and the crash loops are %q", (*pod).Finished, n.Scheduler().CrashLoops())
	}
}

func TestMachinesThatAreLostTogetherOrNowAndThenMakeNoCrashLoop(t *testing.T) {
	t.Parallel()
	const run = 10 * time.Minute
	n := steadyFleet()
	n.AddTrusted(8)
	n.Declare("spot", 12)
	first := n.AddMany(12, Machine{Owner: "spot"})
	n.Submit(Batch{Name: "night", Jobs: 48, Run: run})
	n.Pass(run / 20)
	for _, w := range first {
		w.HangUp()
	}
	n.Pass(run / 20)
	second := n.AddMany(12, Machine{Owner: "spot"})
	for range 3 {
		n.Pass(run / 10)
		second[len(second)-1].HangUp()
		n.Pass(time.Second)
		second = append(second, n.Add(Machine{Owner: "spot"}))
		if n.Pass(time.Second); len(n.Scheduler().Muster().InCrashLoop) > 0 {
			t.Fatalf("after %v, these are taken for one: %v", n.Now(), n.Scheduler().Muster().InCrashLoop)
		}
	}
}

// Its first machines die in runs that are too long for them. The later ones die as soon, but have time for many short runs.
func TestAnOwnerWhoseMachinesAllLiveUnderAMinuteGetsShortRuns(t *testing.T) {
	t.Parallel()
	const life = 40 * time.Second
	n := steadyFleet()
	n.Submit(Batch{Name: "long", Jobs: 8, Run: 2 * life})
	pod := crashLoop(n, "spot", life, func() bool { return true })
	if n.Until(100*life, func() bool { return n.Took("long") != Forever }); !slices.Equal(n.Scheduler().CrashLoops(), []string{"spot"}) {
		t.Fatalf("the crash loops are %q", n.Scheduler().CrashLoops())
	}
	n.Submit(Batch{Name: "short", Jobs: 200, Run: life / 10})
	if n.Until(8*life, func() bool { return (*pod).Finished > 0 }); (*pod).Finished == 0 {
		t.Error("its machines have made no run")
	}
}
