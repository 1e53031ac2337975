package sim

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const fullRun = 10 * time.Minute

// fullMachines has runs of 4 GB, on workers whose memory is taken before their slots are.
func fullMachines(seed uint64, jobs int, outgrow float64, machines ...Machine) *Night {
	n := New(seed)
	n.weather.fair, n.RoutineReports, n.Memory = true, 15*time.Second, Memory{PerSlot: 4000 * megabyte, Outgrow: outgrow}
	n.AddTrusted(2)
	for _, m := range append(machines, Machine{Slots: 2}, Machine{Slots: 2}, Machine{Slots: 8}, Machine{Slots: 8}, Machine{Slots: 8}) {
		n.Add(m).Link = rentedLink
	}
	n.Submit(Batch{
		Name: "night", Jobs: jobs, Run: fullRun, Executable: true, Trial: fullRun, StepTime: 10 * time.Second,
		DeclaredOf: func(int) time.Duration { return fullRun },
		SizesOf:    func(int) (int64, int64) { return 4000 * megabyte, megabyte },
	})
	return n
}

// lateRuns counts those of honest workers.
func lateRuns(n *Night) (late int) {
	for _, b := range ledger.ReadBatches(n.Store, nil) {
		for _, job := range ledger.ReadRecords(n.Store, b, nil) {
			for _, a := range job.Attempts {
				if (a.Late || a.State == ledger.TimedOut || a.State == pb.AttemptState_ATTEMPT_STATE_FAILED) && n.honest(a.Worker) {
					late++
				}
			}
		}
	}
	return late
}

func TestRunsThatAllOutgrowTheirTrialAreNeitherLateNorReplayed(t *testing.T) {
	t.Parallel()
	n := fullMachines(1, 60, 1)
	wantRight(t, finish(t, n, 30*fullRun))
	if late := lateRuns(n); n.tally["runs set aside"] == 0 || late+n.tally["trusted replays"]+n.tally["runs set aside without saving"] > 0 {
		t.Errorf("%d runs were late or lost, in %v", late, n.tally)
	}
}

func TestDisputesOnFullMachinesCostHonestRunsNothing(t *testing.T) {
	t.Parallel()
	liar := func(step int) Machine {
		return Machine{Slots: 2, Player: ledgertest.Player{Kind: ledgertest.Lie, Step: step}}
	}
	n := fullMachines(1, 60, 0, liar(20), liar(40))
	wantRight(t, finish(t, n, 30*fullRun))
	if late := lateRuns(n); n.tally["runs set aside"] == 0 || late+n.tally["runs set aside without saving"] > 0 {
		t.Errorf("%d runs were late or lost, in %v", late, n.tally)
	}
}

func TestAStallerGainsOneRunsTimeBySayingThatItIsSetAside(t *testing.T) {
	t.Parallel()
	lateAfter := func(says bool) time.Duration {
		var attempt uint64
		var began time.Duration
		staller := &gang.Behaviour{
			Granted: func(r *gang.Run) {
				if r.Takes = 100 * time.Hour; attempt == 0 {
					attempt, began = r.Task.Attempt, r.On.Now()
				}
			},
			Reporting: func(h *gang.Host, report *pb.Report) {
				for _, p := range report.Held {
					if p.Step = uint64(h.Now() / (10 * time.Second)); says {
						p.AsideUs = uint64(h.Now().Microseconds())
					}
				}
			},
		}
		n := fullMachines(1, 20, 0, Machine{Slots: 2, Behaviour: staller})
		for _, w := range n.Fleet {
			w.Link = Link{} // on quick ones, the others would spend as long on hints as on their runs
		}
		n.Until(30*fullRun, func() bool {
			held, open := n.Ledger().Attempt(attempt)
			return attempt != 0 && (!open || held.Attempt.Late)
		})
		return n.Now() - began
	}
	if plain, aside := lateAfter(false), lateAfter(true); aside <= plain || aside > plain+fullRun*3/2 {
		t.Errorf("it is late after %v, and after %v if it says that it is set aside", plain, aside)
	}
}
