package night

import (
	"cmp"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Run is an attempt in its worker's hands. A [Behaviour] changes what comes of it
// by setting these fields.
type Run struct {
	// The ledger's record. A real worker sees only the attempt's id and the job's spec.
	ledger.Held
	On *Worker
	// Takes is the time from its start to its commitment, and Says the time that
	// the commitment claims, if that differs.
	Takes, Says time.Duration
	// Player makes its trace, and defends it. The zero Player is honest.
	Player ledgertest.Player
	// Mute runs answer no question. Undefended ones only hand over their output.
	Mute, Undefended bool
	// Slotless runs cost nothing, and so start at once.
	Slotless bool
	// Parked runs do not start.
	Parked bool

	grantedAt      time.Duration
	running, ended bool
	ran, since     time.Duration // it had run for so long when it last started
	starts         int
	answered       uint32        // the serial of the last question that it took up
	examinedAt     time.Duration // when the referee will be done with that answer
	reported       pb.Progress
}

func (w *Worker) receive(h ledger.Held) {
	n := w.night
	r := &Run{Held: h, On: w, Takes: w.timeFor(n.RunTime(h.Job.Spec)), grantedAt: time.Duration(h.GrantedMs-n.startMs) * time.Millisecond}
	w.Runs = append(w.Runs, r)
	if w.Granted != nil {
		w.Granted(r)
	}
}

func (w *Worker) timeFor(work time.Duration) time.Duration {
	return time.Duration(float64(work) / w.Speed)
}

// GiveBack returns the attempt unfinished. With inProgram, the worker says that
// the program failed.
func (r *Run) GiveBack(inProgram bool) {
	r.pause()
	r.ended = true
	r.On.send(ledgertest.Command(&ledgerpb.Fail{Attempt: r.Id, Error: "given back", InProgram: inProgram}))
}

// FinishIn has a run that has not ended do so after d more of running.
func (r *Run) FinishIn(d time.Duration) {
	r.pause()
	r.Takes, r.Parked = r.ran+d, false
	r.On.later(0, r.On.fillSlots)
}

// Ran returns how long it has run so far.
func (r *Run) Ran() time.Duration {
	if r.running {
		return r.ran + r.On.night.Now - r.since
	}
	return r.ran
}

// Ended reports whether the worker has committed it, given it back or lost it.
func (r *Run) Ended() bool { return r.ended }

func (r *Run) start() {
	r.running, r.since = true, r.On.night.Now
	r.starts++
	if starts := r.starts; r.Takes < Forever {
		r.On.later(r.Takes-r.ran, func() {
			if r.running && r.starts == starts {
				r.finish()
			}
		})
	}
}

func (r *Run) pause() {
	if r.running {
		r.On.night.tally.spend(r, r.On.night.Now-r.since)
	}
	r.ran, r.running = r.Ran(), false
}

func (r *Run) progress() *pb.Progress {
	ran := r.Ran()
	r.reported.Attempt, r.reported.Started, r.reported.RunUs = r.Id, true, uint64(ran.Microseconds())
	r.reported.Step = uint64(float64(r.Job.Spec.Steps) * min(1, float64(ran)/float64(max(r.Takes, 1))))
	return &r.reported
}

func (r *Run) finish() {
	w, n := r.On, r.On.night
	r.pause()
	if w.Finishing != nil {
		w.Finishing(r)
	}
	if !r.ended && r.Takes <= r.ran && w.up {
		r.ended = true
		w.Finished++
		if r.Player.Kind != "" {
			n.Cast(r.Id, r.Player)
		}
		command := n.Table.Run(r.Held)
		if commit := command.GetCommit(); commit != nil {
			commit.RunUs = uint64(cmp.Or(r.Says, r.Takes).Microseconds())
		}
		if command.GetRevoke() == nil { // which stands for a player that never finishes
			w.send(command)
		}
	}
	if w.up {
		w.fillSlots()
	}
}

// drop lets go of an attempt that the ledger no longer wants.
func (r *Run) drop() {
	r.pause()
	r.ended = true
	w := r.On
	if lost := r.State == pb.AttemptState_ATTEMPT_STATE_TIMED_OUT || r.Silent; lost && !w.Hostile && w.upSince <= r.grantedAt {
		w.night.tally.ousted++
	}
	w.night.Forget(r.Id)
}

// answer takes up the attempt's question, if it has a new one. The worker rebuilds
// as many stretches as the referee then re-runs.
func (r *Run) answer() {
	w, n := r.On, r.On.night
	if r.Mute || r.Undefended && r.Purpose != ledgerpb.Purpose_PURPOSE_DELIVERY || !ledger.Awaited(r.Attempt) || r.answered == r.Serial {
		return
	}
	r.answered = r.Serial
	n.checkedSteps.Store(0)
	command := n.Answer(r.Held)
	if command.GetSilence() != nil { // which stands for a player that never answers
		return
	}
	parts := time.Duration(labStretches)
	if r.Question.Kind == pb.QuestionKind_QUESTION_KIND_SECTION {
		parts = labSections
	}
	work := n.RunTime(r.Job.Spec) / parts * time.Duration(n.checkedSteps.Load()) / stretchStates
	w.later(w.timeFor(work)+n.Delay, func() {
		r.examinedAt = n.examine(work)
		w.reportWithin(0)
		n.After(r.examinedAt-n.Now, func() { n.post(command) })
	})
}

// examine gives a check to the trusted core that is free first, and returns when
// it will be done.
func (n *Night) examine(work time.Duration) time.Duration {
	n.tally.checked += work
	if work == 0 {
		return n.Now
	}
	for len(n.coreFreeAt) < max(1, n.tally.trustedCores) {
		n.coreFreeAt = append(n.coreFreeAt, 0)
	}
	first := 0
	for i, at := range n.coreFreeAt {
		if at < n.coreFreeAt[first] {
			first = i
		}
	}
	n.coreFreeAt[first] = max(n.coreFreeAt[first], n.Now) + time.Duration(float64(work)/max(1, n.tally.trustedSpeed))
	return n.coreFreeAt[first]
}
