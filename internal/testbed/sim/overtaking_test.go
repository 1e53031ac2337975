package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const briefRun = 10 * time.Second

// busyFleet has all its slots a tenth of the way through runs of ten minutes.
func busyFleet(machines ...Machine) *Night { return busyFleetOf(*seed, machines...) }

func busyFleetOf(seed uint64, machines ...Machine) *Night {
	n := New(seed)
	n.weather.fair = true
	n.AddTrusted(1)
	for _, m := range append(machines, Machine{}, Machine{}, Machine{}, Machine{Slots: 2}, Machine{Slots: 3}) {
		n.Add(m)
	}
	n.Submit(Batch{Name: "night", Jobs: 16, Run: fullRun})
	n.Pass(fullRun / 10)
	return n
}

// finishInGoodOrder ends a night, in which no honest run may have been late or repeated.
func finishInGoodOrder(t *testing.T, n *Night) {
	t.Helper()
	r := finish(t, n, 100*fullRun)
	if wantRight(t, r); lateRuns(n)+r.ExtraRuns+r.Suspected+n.tally["runs set aside without saving"] > 0 {
		t.Errorf("%d runs were late, in %v, with %v", lateRuns(n), r, n.tally)
	}
}

func TestASmallBatchAndItsChecksDoNotWaitForLongRuns(t *testing.T) {
	t.Parallel()
	for _, jobs := range []int{3, 6, 30} {
		n := busyFleet()
		n.Submit(Batch{Name: "small", Jobs: jobs, Run: briefRun})
		if finishInGoodOrder(t, n); n.Took("small") > time.Duration(4+jobs/2)*briefRun || n.tally["runs set aside"] > 0 {
			t.Errorf("%d jobs took %v, with %v", jobs, n.Took("small"), n.tally)
		}
	}
}

func TestAFewShortJobsGoToTheMachineThatEndsThemFirst(t *testing.T) {
	t.Parallel()
	for speed, overtakes := range map[float64]bool{0.8: false, 1.8: true} {
		n := New(*seed)
		n.weather.fair = true
		n.AddTrusted(1)
		busy := n.Add(Machine{Speed: speed})
		n.Submit(Batch{Name: "night", Jobs: 1, Run: fullRun})
		n.Pass(briefRun)
		n.AddMany(4, Machine{})
		n.Pass(briefRun)
		small := n.Submit(Batch{Name: "small", Jobs: 1, Run: briefRun, DeclaredOf: func(int) time.Duration { return briefRun }})
		n.Pass(briefRun / 4)
		if first := ledger.ReadJob(n.Store, ledger.JobID{Batch: small}).Attempts[0]; (first.Worker == busy.Record().Id) != overtakes {
			t.Errorf("the busy machine has a speed of %v, and the first run is {%v}", speed, first)
		}
		finishInGoodOrder(t, n)
	}
}

func TestADrawnPartyGainsNothingBySayingThatItHasNoWay(t *testing.T) {
	t.Parallel()
	const drawnAt, seedThatDrawsIt = fullRun/10 + briefRun, 11
	n := busyFleetOf(seedThatDrawsIt, Machine{Behaviour: &gang.Behaviour{
		Granted: func(r *gang.Run) {
			if r.Takes < time.Minute {
				r.FinishIn(r.Takes)
			}
		},
		Reporting: func(h *gang.Host, report *pb.Report) {
			for i := 0; h.Now() > drawnAt+2*time.Second && i < len(report.Held); i++ {
				report.Held[i].AsideUs = 1 << 40
			}
		},
	}})
	n.Submit(Batch{Name: "small", Jobs: 3, Run: briefRun})
	if n.Pass(fullRun / 4); n.Took("small") == Forever {
		t.Errorf("the batch still waits: %q", n.waits())
	}
}

func TestOnlyAnUrgentBatchOvertakesRunsThatAreNotMuchLonger(t *testing.T) {
	t.Parallel()
	for priority, overtakes := range map[int32]bool{-1: false, 0: false, 1: true} {
		n := busyFleet()
		n.Submit(Batch{Name: "second", Jobs: 2, Run: fullRun * 2 / 3, Options: &pb.BatchOptions{Priority: priority}})
		if finishInGoodOrder(t, n); n.tally["runs that stood aside"] > 0 != overtakes {
			t.Errorf("at priority %d it took %v, with %v", priority, n.Took("second"), n.tally)
		}
	}
}

func TestARunIsSavedIfTheOneThatOvertakesItNeedsItsMemory(t *testing.T) {
	t.Parallel()
	n := fullMachines(*seed, 24, 0, Machine{Slots: 2})
	n.Pass(fullRun / 5)
	n.Submit(Batch{
		Name: "small", Jobs: 2, Run: 3 * briefRun, Executable: true, Trial: 3 * briefRun, StepTime: time.Second,
		SizesOf: func(int) (int64, int64) { return 4000 * megabyte, megabyte },
	})
	if finishInGoodOrder(t, n); n.Took("small") > fullRun/3 || n.tally["runs set aside"] == 0 {
		t.Errorf("it took %v, with %v", n.Took("small"), n.tally)
	}
}

func TestEndlessUrgentBatchesAtMostDoubleARunAndNoElectionMakesItLate(t *testing.T) {
	t.Parallel()
	for _, elections := range []bool{false, true} {
		n := busyFleet()
		for i := 0; n.Now() < 2*fullRun+fullRun/5; i++ {
			n.Submit(Batch{Name: fmt.Sprint("urgent", i), Jobs: 10, Run: 3 * briefRun, Options: &pb.BatchOptions{Priority: 1}})
			if n.Pass(7 * briefRun); elections && i%4 == 3 {
				n.ChangeLeader(time.Second)
			}
		}
		ended := 0
		for _, job := range ledger.ReadJobs(n.Store, ledger.ReadBatch(n.Store, "night"), nil) {
			ended += min(ledger.Commitments(job), 1)
		}
		if r := finish(t, n, 100*fullRun); ended < 8 || lateRuns(n)+r.Suspected > 0 {
			t.Errorf("with elections %v, %d of the first long runs had ended, and %d were late, in %v", elections, ended, lateRuns(n), r)
		}
		// The night's own draws wait behind a higher priority, and a leader that has yet to time the long runs may give one too little time.
		for _, b := range ledger.ReadBatches(n.Store, nil) {
			for _, job := range ledger.ReadJobs(n.Store, b, nil) {
				if len(job.Attempts) > 2 && b.Name != "night" && !elections {
					t.Errorf("%s had %d runs", job.Name, len(job.Attempts))
				}
			}
		}
	}
}

func TestAStallerGainsOnlyTheTimeForWhichItsRunIsOvertaken(t *testing.T) {
	t.Parallel()
	lateAfter := func(says bool) (_, overtaken time.Duration) {
		var attempt uint64
		var began time.Duration
		staller := &gang.Behaviour{
			Granted: func(r *gang.Run) {
				if attempt == 0 {
					attempt, began, r.Takes = r.Task.Attempt, r.On.Now(), 100*time.Hour
				} else {
					overtaken += r.Takes
					r.FinishIn(r.Takes)
				}
			},
			Reporting: func(h *gang.Host, report *pb.Report) {
				for _, p := range report.Held {
					if p.Attempt != attempt {
						continue
					}
					if p.Step = uint64(h.Now() / (2 * time.Second)); says {
						p.AsideUs, p.SetAside = uint64(h.Now().Microseconds()), true
					}
				}
			},
		}
		n := busyFleet(Machine{Behaviour: staller})
		n.Submit(Batch{Name: "small", Jobs: 30, Run: briefRun})
		n.Until(30*fullRun, func() bool {
			held, open := n.Ledger().Attempt(attempt)
			return !open || held.Attempt.Late
		})
		return n.Now() - began, overtaken
	}
	plain, _ := lateAfter(false)
	if aside, overtaken := lateAfter(true); overtaken == 0 || aside > plain+overtaken+briefRun {
		t.Errorf("it is late after %v, and after %v if it says that it is set aside, as it was for %v", plain, aside, overtaken)
	}
}
