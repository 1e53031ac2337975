package night

import (
	"time"

	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Lie is the lie that all colluders tell. It is in the fourth stretch, where
// acceptance does not look.
var Lie = ledgertest.Player{Kind: ledgertest.Lie, Step: 100}

// An Attack is a named way to be hostile. The workers that share one result of
// Plot act together.
type Attack struct {
	Name string
	Plot func() Behaviour
}

// Attacks are the ones that `twinstep drill attack` plays on real processes.
var Attacks = []Attack{
	{"careful", Careful}, {"liars", Liars}, {"give-back", GiveBacks}, {"creep", Creeping},
	{"preparing", Preparing}, {"random-roots", RandomRoots}, {"silence", Silence},
}

// Careful colluders lie only when they hold both attempts of a job, and then
// skip the work.
func Careful() Behaviour {
	holding := map[string]*Run{}
	return Behaviour{Granted: func(r *Run) {
		job := string(r.Job.Spec.Input.Sha256)
		if other := holding[job]; other != nil && !other.Ended() && other.On.Owner != r.On.Owner {
			for _, r := range []*Run{r, other} {
				r.Player, r.Slotless = Lie, true
				r.FinishIn(0)
			}
		}
		holding[job] = r
	}}
}

// Liars skip the work of every job, tell the same lie, and defend it.
func Liars() Behaviour {
	return Behaviour{Granted: func(r *Run) { r.Player, r.Slotless, r.Takes = Lie, true, r.Takes/500 }}
}

// GiveBacks return every job at once.
func GiveBacks() Behaviour { return Behaviour{Granted: func(r *Run) { r.GiveBack(false) }} }

// Creeping runs advance by one step at each heartbeat, and never end.
func Creeping() Behaviour {
	steps := map[uint64]uint64{}
	return Behaviour{
		Granted: func(r *Run) { r.Slotless, r.Takes = true, Forever },
		Reporting: func(_ *Worker, p *ledgerpb.Heartbeat) {
			for _, progress := range p.Progress {
				steps[progress.Attempt]++
				progress.Step = steps[progress.Attempt]
			}
		},
	}
}

// Preparing workers say for ever that they are about to start.
func Preparing() Behaviour {
	return Behaviour{
		Granted:   func(r *Run) { r.Parked = true },
		Reporting: func(_ *Worker, p *ledgerpb.Heartbeat) { p.Capacity.Preparing = true },
	}
}

// RandomRoots are committed at once, agree with nobody, and are never defended.
func RandomRoots() Behaviour {
	return Behaviour{Granted: func(r *Run) {
		r.Player = ledgertest.Player{Kind: ledgertest.Lie, Step: 1, Seed: r.Id}
		r.Mute, r.Slotless, r.Takes = true, true, time.Millisecond
	}}
}

// Silence is to take jobs and never speak of them again.
func Silence() Behaviour { return Behaviour{Granted: func(r *Run) { r.Parked = true }} }

// RenameEvery has w's machine enrol under a fresh name each time that d has passed.
func (w *Worker) RenameEvery(d time.Duration) { w.night.Every(d, func() { w = w.Rename() }) }
