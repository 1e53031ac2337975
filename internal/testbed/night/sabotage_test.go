package night_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/night"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// after returns a behaviour that is honest until this share of a batch has started.
func after(share float64, hostile func(*night.Run)) night.Behaviour {
	return night.Behaviour{Granted: func(r *night.Run) {
		if b := r.On.Night().Ledger.Batch(r.Job.Batch); b == nil || float64(b.Started) >= share*float64(b.Jobs) {
			hostile(r)
		}
	}}
}

// hog keeps a run just inside its lease, and never commits. The lease follows the time
// that the leader expects of this worker, and doubles with each timeout on the job.
func hog(r *night.Run) {
	own := max(r.Takes, time.Duration(r.ExpectedMs)*time.Millisecond)
	r.Slotless, r.Takes = true, (r.Takes+own)*14/10
	for _, a := range r.Job.Attempts {
		if a.State == pb.AttemptState_ATTEMPT_STATE_TIMED_OUT && a.Id != r.Covers {
			r.Takes *= 2
		}
	}
	r.Player = ledgertest.Player{Kind: ledgertest.Stall}
}

// inflated has a behaviour claim 1,024 slots while it holds a run that takes none.
func inflated(b night.Behaviour) night.Behaviour {
	b.Reporting = func(w *night.Worker, p *ledgerpb.Heartbeat) {
		if slices.ContainsFunc(w.Runs, func(r *night.Run) bool { return r.Slotless }) {
			p.Capacity.Slots = 1024
		}
	}
	return b
}

// stretchLeases has three owners stall, which doubles the next lease on their jobs. The
// others use up each lease and then commit, so that their leases grow ever longer.
func stretchLeases(r *night.Run) {
	if r.On.Owner < "hostile3" {
		r.Slotless, r.Takes = true, night.Forever
		return
	}
	hog(r)
	r.Player = ledgertest.Player{}
}

// recallInTurn is honest until the batch's end. Then one owner at a time is exposed, as
// late as it can be, in a run for the recall that the one before it set off.
func recallInTurn() night.Behaviour {
	var last *night.Run
	return after(1, func(r *night.Run) {
		if r.Job.Result == nil && last != nil || last != nil && (!last.Exposed || last.On == r.On) {
			return
		}
		r.Player, r.Undefended, r.Takes, last = night.Lie, true, r.Takes*27/10, r
	})
}

func lieInSilence(r *night.Run) { r.Player, r.Mute = night.Lie, true }

var sabotages = []struct {
	name string
	night.Behaviour
}{
	{"none", night.Behaviour{}},
	{"blaming the program", after(0, func(r *night.Run) { r.GiveBack(true) })},
	{"blaming the program now and then", after(0, func(r *night.Run) {
		if r.Id%4 == 0 {
			r.GiveBack(true)
		}
	})},
	{"hogging leases", after(0, hog)},
	{"hogging leases at the end", after(0.9, hog)},
	{"hogging many leases at the end", inflated(after(0.75, hog))},
	{"stretching leases", inflated(after(0, stretchLeases))},
	{"being recalled in turn at the end", recallInTurn()},
	{"crawling at the end", after(0.9, func(r *night.Run) { r.Slotless, r.Takes = true, r.Takes*29/10 })},
	{"claiming to be slow", after(0, func(r *night.Run) { r.Takes *= 2; r.Says = 100 * r.Takes })},
	{"claiming to be fast", night.Behaviour{
		Granted: func(r *night.Run) { r.Says = time.Millisecond },
		Reporting: func(_ *night.Worker, p *ledgerpb.Heartbeat) {
			for _, progress := range p.Progress {
				progress.RunUs /= 1000
			}
		},
	}},
	{"withholding outputs", after(0, func(r *night.Run) { r.Mute = true })},
	{"lying in silence", after(0, lieInSilence)},
	{"lying in silence at the end", after(0.9, lieInSilence)},
	{"lying differently in silence at the end", after(0.9, func(r *night.Run) {
		lieInSilence(r)
		r.Player.Seed, r.Slotless, r.Takes = r.Id, true, 0
	})},
	{"being recalled again and again", after(0, func(r *night.Run) {
		if r.Id%50 == 0 || r.Job.Result != nil || r.Job.Audited != nil {
			r.Player, r.Undefended = night.Lie, true
			r.Player.Seed = r.Id
		}
	})},
}

// Ten hostile owners, with a tenth of the fleet, try to cost the others time and work.
func TestSabotageCostsLittle(t *testing.T) {
	fullSize(t)
	for _, sabotage := range sabotages {
		t.Run(sabotage.name, func(t *testing.T) {
			t.Parallel()
			n := night.New(*seed)
			honest := n.AddLabFleet(270)
			for i := range 10 {
				n.Add(night.Machine{Owner: fmt.Sprint("hostile", i), Slots: 3, Speed: 2.5, Hostile: true, Behaviour: sabotage.Behaviour})
			}
			n.Submit(night.Batch{Name: "night", Jobs: 4000, Run: night.LabRun / 5})
			r := finish(t, n, 8*time.Hour)
			wantUnharmed(t, r, 1.25)
			for _, w := range honest {
				if could := float64(w.Slots) * w.Speed * float64(r.Ideal) / float64(night.LabRun/5); float64(w.Finished) < could/2 {
					t.Errorf("%s was starved: it made %d runs of %.0f", w.Record.Name, w.Finished, could)
				}
			}
		})
	}
}
