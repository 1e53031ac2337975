package gang

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Defence is how a worker treats the questions about a run.
type Defence int

// The defences.
const (
	Answers Defence = iota
	// Mute runs answer nothing. Undefended ones hand over their output, and nothing else.
	Mute
	Undefended
	// Disowned runs hand over their output, and otherwise say that the trace is lost.
	Disowned
	// Filibustered runs answer again and again with what the referee can only drop.
	Filibustered
)

// A Run is an attempt in a host's hands. A [Behaviour] changes what comes of it
// by setting these fields.
type Run struct {
	Task *pb.Task
	On   *Host
	// Spied is the ledger's record of the attempt, where there is a ledger to spy on.
	Spied ledger.Held
	// Takes is the time from its start to its commitment.
	Takes time.Duration
	// Player makes its trace. The zero Player is honest.
	Player  ledgertest.Player
	Defence Defence
	// Slotless runs cost nothing, and so start at once.
	Slotless bool
	// Parked runs do not start.
	Parked bool
	// SpoilsCuts runs hand over states that do not load.
	SpoilsCuts bool
	// Sign returns the prefix that it has reached. Only a simulation sets it.
	Sign func() *pb.Prefix

	steps uint64 // or zero until it is first needed

	commit     func()
	failure    *pb.Failure
	running    bool
	ran, since time.Duration // it had run for so long when it last started
	starts     int
}

// Take gives the host an attempt, which has run for some time in an earlier life, and
// takes so many times as long as it should. commit is called if the run ends well.
func (h *Host) Take(task *pb.Task, ran time.Duration, stretch float64, commit func()) *Run {
	r := &Run{Task: task, On: h, Player: h.Player, ran: ran, commit: commit}
	r.Takes = time.Duration(float64(h.RunTime(task.Spec)) * stretch / h.Speed)
	h.Runs = append(h.Runs, r)
	if h.Behaviour != nil && h.Behaviour.Granted != nil {
		if l := h.Ledger(); l != nil {
			r.Spied, _ = l.Attempt(task.Attempt)
		}
		h.Behaviour.Granted(r)
	}
	h.fillSlots()
	return r
}

// Job returns what tells r's job from the others.
func (r *Run) Job() string {
	if leg := r.Task.Spec.Leg; leg != nil {
		return fmt.Sprint(string(r.Task.Spec.Input.Sha256), leg.Number)
	}
	return string(r.Task.Spec.Input.Sha256)
}

// Lie has the run tell the lie that all colluders tell. It is in the middle of the run,
// where acceptance does not look.
func (r *Run) Lie() {
	r.Player = ledgertest.Player{Kind: ledgertest.Lie, Step: int(r.Task.Spec.Leg.GetAfter() + ledgertest.Length(r.Task.Spec)*2/5)}
}

// GiveBack returns the attempt unfinished. With inProgram, the worker says that
// the program failed.
func (r *Run) GiveBack(inProgram bool) {
	r.Drop()
	r.failure = &pb.Failure{Attempt: r.Task.Attempt, InProgram: inProgram}
	r.On.returned = append(r.On.returned, r)
	r.On.Speak()
}

// Leave gives the attempt back with its prefix.
func (r *Run) Leave() {
	if r.GiveBack(false); r.Sign != nil {
		r.failure.Prefix = r.Sign()
	}
}

// Skip counts a part of the run as made already, and lengthens the rest.
func (r *Run) Skip(made, extra time.Duration) {
	r.pause()
	r.ran, r.Takes = r.ran+made, r.Takes+extra
	r.On.fillSlots()
}

// FinishIn has a run that has not ended do so after d more of running, in no slot.
func (r *Run) FinishIn(d time.Duration) {
	r.pause()
	r.Takes, r.Parked, r.Slotless = r.ran+d, false, true
	r.On.Later(0, r.On.fillSlots)
}

// Drop has the host let go of the run.
func (r *Run) Drop() {
	h, this := r.On, func(other *Run) bool { return other == r }
	r.pause()
	h.Runs, h.returned = slices.DeleteFunc(h.Runs, this), slices.DeleteFunc(h.returned, this)
	if len(h.Runs) >= h.Slots || h.Behaviour != nil {
		h.Later(0, h.fillSlots)
	}
}

// Open reports whether the host has yet to commit the run, give it back or lose it.
func (r *Run) Open() bool { return slices.Contains(r.On.Runs, r) }

// Ran returns how long it has run so far.
func (r *Run) Ran() time.Duration {
	if r.running {
		return r.ran + r.On.Now() - r.since
	}
	return r.ran
}

// Step returns how many steps it has taken.
func (r *Run) Step() uint64 {
	if r.steps == 0 {
		r.steps = ledgertest.Length(r.Task.Spec)
	}
	return uint64(float64(r.steps) * r.share())
}

func (r *Run) share() float64 { return min(1, float64(r.Ran())/float64(max(r.Takes, 1))) }

func (r *Run) progress() *pb.Progress {
	if !r.running {
		return &pb.Progress{Attempt: r.Task.Attempt}
	}
	says := time.Duration(float64(r.On.Says) * r.share())
	return &pb.Progress{Attempt: r.Task.Attempt, Started: true, Step: r.Step(), RunUs: uint64(cmp.Or(says, r.Ran()).Microseconds())}
}

func (r *Run) start() {
	r.running, r.since = true, r.On.Now()
	r.starts++
	if starts := r.starts; r.Takes < Forever {
		r.On.Later(r.Takes-r.ran, func() {
			if r.running && r.starts == starts {
				r.finish()
			}
		})
	}
}

func (r *Run) pause() { r.ran, r.running = r.Ran(), false }

func (r *Run) finish() {
	r.pause()
	if b := r.On.Behaviour; b != nil && b.Finishing != nil {
		b.Finishing(r)
	}
	if r.Open() && r.Takes <= r.ran {
		r.Drop()
		r.commit()
	} else {
		r.On.fillSlots()
	}
}

// Defend returns what the worker says in place of an answer, which may be nothing.
func (r *Run) Defend(ask *pb.Ask, answer *pb.Answer) *pb.Answer {
	disputed := ask.Question.Kind != pb.QuestionKind_QUESTION_KIND_DELIVERY
	switch {
	case r.Defence == Mute, r.Defence == Undefended && disputed:
		return nil
	case r.Defence == Disowned && disputed:
		return &pb.Answer{Unavailable: true}
	case r.Defence == Filibustered && !answer.Unavailable:
		answer.States = append(answer.States, &pb.Content{})
	}
	return answer
}
