package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

var trustedSlots = flag.Int("trusted", 24, "the trusted slots of the nights in TestWhatHearingCosts")

// TestWhatHearingCosts plays the nights in which attempts are lost or weight is absent. It only measures.
func TestWhatHearingCosts(t *testing.T) {
	fullSize(t)
	slots := LabSlots / *shrink
	attackedBy := func(a gang.Attack) func(*Night) {
		return func(n *Night) {
			n.AddLabFleet(slots * 9 / 10)
			n.AddGang(slots/10, a)
			n.DeclareAll()
		}
	}
	attacked := func(name string) func(*Night) { return attackedBy(gang.Named(name)) }
	// It is honest until the night is nearly over, and then stalls all that it can get.
	turncoat := gang.Attack{Plot: func() *gang.Behaviour {
		return &gang.Behaviour{Granted: func(r *gang.Run) {
			if r.On.Started() >= 0.85 {
				r.On.Claims = gang.ManySlots
				r.FinishIn(Forever)
			}
		}}
	}}
	// Each name makes one honest run, to become known, and gives back all that comes later.
	known := gang.Attack{Plot: func() *gang.Behaviour {
		first := map[*gang.Host]bool{}
		return &gang.Behaviour{Granted: func(r *gang.Run) {
			if first[r.On] {
				r.GiveBack(false)
			}
			first[r.On] = true
		}}
	}}
	volunteers := func(a gang.Attack) func(*Night) {
		return func(n *Night) {
			n.AddLabFleet(slots * 8 / 10)
			n.Invite("volunteers", slots/5)
			n.AddVolunteers("volunteers", slots/5)
			n.AddMany(slots/30, Machine{Invited: "volunteers", Slots: 2, Speed: meanSpeed, Behaviour: a.Inflated().WithFreshNames(LabRun).Plot()})
			n.DeclareAll()
		}
	}
	vanishing := func(tenths int) func(*Night) {
		return func(n *Night) {
			gone := slots * tenths / 30
			n.AddLabFleet(slots - gone)
			third := n.AddMany(gone/20, Machine{Owner: "third", Slots: 20, Speed: meanSpeed})
			n.DeclareAll()
			n.Every(time.Minute, func() {
				for ; n.Started() >= 0.5 && len(third) > 0; third = third[1:] {
					third[0].Down()
				}
			})
		}
	}
	for name, fill := range map[string]func(*Night){
		"night":             func(n *Night) { realNight(n, 0); n.DeclareAll() },
		"executable":        func(n *Night) { realNight(n, 0); n.DeclareAll() },
		"churn":             func(n *Night) { n.Leave(n.AddLabFleet(slots), 0.05); n.DeclareAll() },
		"invited":           func(n *Night) { realNight(n, slots*4/10); n.DeclareAll() },
		"stalling":          attacked("stalling"),
		"give-backs":        attacked("give-backs"),
		"last-step":         attacked("giving-back-at-the-last-step"),
		"back-checks":       attacked("giving-back-checks"),
		"stall-checks":      attacked("stalling-on-checks"),
		"creeping":          attacked("creeping"),
		"hiding":            attacked("hiding-when-drawn"),
		"fresh-give-backs":  volunteers(gang.Named("give-backs")),
		"fresh-stalling":    volunteers(gang.Named("stalling")),
		"fresh-known":       volunteers(known),
		"turncoat":          attackedBy(turncoat),
		"drift":             func(n *Night) { drifting(n, n.AddLabFleet(slots)) },
		"third":             vanishing(10),
		"sixty":             vanishing(18),
		"undeclared-honest": func(n *Night) { n.Leave(n.AddLabFleet(slots), 0.05) },
		"undeclared":        func(n *Night) { realNight(n, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, b := New(*seed), labBatch()
			n.TrustedSlots = max(1, *trustedSlots / *shrink) // they shrink with the fleet, or replays would look cheap
			fill(n)
			b.Executable = name == "executable"
			n.Submit(b)
			began := time.Now()
			r, err := n.Finish(30 * time.Hour)
			var replays, lost, ended, standIns, lapses int
			for _, job := range ledger.ReadJobs(n.Store, ledger.ReadBatch(n.Store, "night"), nil) {
				if job.Result != nil {
					ended++
				}
				gone := false
				if game.NeedsReplay(job) {
					standIns++
				}
				if slices.ContainsFunc(job.Draws, func(d *ledgerpb.Draw) bool { return d.Lapsed && d.Bounded }) {
					lapses++
				}
				for _, a := range job.Attempts {
					if a.Owner == game.Referee && a.Root != nil {
						replays++
					}
					gone = gone || a.Root == nil && (a.State == ledger.TimedOut || a.Error != "")
				}
				if gone {
					lost++
				}
			}
			t.Logf("%-17s ratio %.3f took %v ended %d replays %d (stand-in %d) lapsed-jobs %d lost-jobs %d extra %d unresolved %d wrong %d+%d (%v) %.200v", name, r.Ratio(), r.Took.Round(time.Minute),
				ended, replays, standIns, lapses, lost, r.ExtraRuns, r.Unresolved, r.WrongUnflagged, r.WrongFlagged, time.Since(began).Round(time.Second), err)
		})
	}
}
