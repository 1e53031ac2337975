// Package gang has the attacks on the scheduler, and the modelled machine that makes them.
//
// Package cheat attacks the referee with false traces. A gang attacks what the
// scheduler would like to believe: that a worker has the slots that it claims, is
// getting on with its runs, and knows nothing of its partner. Its members pass
// their admission tests honestly.
//
// A [Host] stands between a worker's planner and its cores. It decides when each run
// ends and what comes of it, and rewrites the worker's reports. Package sim puts hosts
// in simulated workers, and [Real] puts them in real ones, so that both play the one
// list of [Attacks].
package gang

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Forever is longer than any night.
const Forever = 100 * 365 * 24 * time.Hour

// ManySlots is the most that a worker can claim. The planner of a host with a behaviour
// is told of that many, so that it hands over each attempt at once.
const ManySlots = 1024

// A World is where hosts live. It makes one call to them at a time.
type World interface {
	Now() time.Duration
	After(d time.Duration, do func())
	// RunTime returns how long a job takes at speed 1.
	RunTime(*pb.Spec) time.Duration
	// Started returns the share of the jobs that have started.
	Started() float64
	// Hire enrols one more machine, under a fresh name.
	Hire(Machine)
	// Ledger is for attacks that spy. Only a simulation has one to show.
	Ledger() *ledger.Ledger
}

// A Machine describes a worker. The zero Machine is an honest one with one slot
// and an owner of its own.
type Machine struct {
	Owner string
	// Invited, if set, is the party whose invitation it joins by. It gets an owner of its own each time.
	Invited string
	// Slots is how many runs it really makes at a time, and Claims how many it
	// says, if that differs.
	Slots, Claims int
	// At Speed 2 a run takes half of its batch's time.
	Speed float64
	// Player makes its traces, unless its behaviour picks another for some run.
	Player ledgertest.Player
	// Behaviour is nil unless it attacks the scheduler.
	Behaviour *Behaviour
}

// Hostile reports whether the machine cheats in any way.
func (m Machine) Hostile() bool {
	return m.Behaviour != nil || m.Player.Kind != "" && m.Player.Kind != ledgertest.Honest
}

// PlannedSlots returns how many slots to tell the machine's planner of.
func (m Machine) PlannedSlots() int {
	if m.Behaviour != nil {
		return ManySlots
	}
	return m.Slots
}

// A Behaviour is how a worker departs from the honest one. The machines that share
// one act together. Any hook may be nil.
type Behaviour struct {
	// Joined is called when a machine starts.
	Joined func(*Host)
	// Granted is called when it learns of an attempt.
	Granted func(*Run)
	// Finishing is called when a run's time is up, just before it commits. If it
	// raises Takes, it is called again when that is up.
	Finishing func(*Run)
	// Reporting may change a report before it is sent.
	Reporting func(*Host, *pb.Report)
}

// A Host is a machine's cores, from when its worker starts until it stops.
type Host struct {
	Machine
	World
	Name string
	// Runs are the attempts that it has yet to commit, oldest first.
	Runs []*Run
	// Says is the time that it claims for each whole run, if it lies about that.
	Says time.Duration

	// Send sends a report, and Quit ends the worker for good.
	Send func(*pb.Report)
	Quit func()

	stopped  bool
	returned []*Run     // given back, until the planner hears of that
	report   *pb.Report // the planner's latest
	repeats  uint64
}

// Start begins the host's behaviour.
func (h *Host) Start() {
	if h.Behaviour != nil && h.Behaviour.Joined != nil {
		h.Behaviour.Joined(h)
	}
}

// Stop ends the host's runs and timers.
func (h *Host) Stop() {
	for _, r := range h.Runs {
		r.pause()
	}
	h.stopped, h.Runs = true, nil
}

// Later calls do after d, unless the host has stopped by then.
func (h *Host) Later(d time.Duration, do func()) {
	h.After(d, func() {
		if !h.stopped {
			do()
		}
	})
}

// Rename has the machine hang up, throw its disk away and enrol under a fresh name.
func (h *Host) Rename() {
	h.Later(0, func() {
		h.Quit()
		h.Hire(h.Machine)
	})
}

// fillSlots starts the runs that can start, oldest first.
func (h *Host) fillSlots() {
	free := h.Slots
	for _, r := range h.Runs {
		if r.running && !r.Slotless {
			free--
		}
	}
	for _, r := range h.Runs {
		if r.running || r.Parked || !r.Slotless && free <= 0 {
			continue
		}
		if r.start(); !r.Slotless {
			free--
		}
	}
}

// A hostile machine reports whenever it likes, and its planner does not. So each of the
// planner's reports takes up a range of serial numbers, with room for this many repeats.
const maxRepeats = 1 << 16

// Report sends what the machine would rather say in place of its planner's report.
func (h *Host) Report(honest *pb.Report) {
	if h.Behaviour == nil {
		h.Send(honest)
		return
	}
	h.report, h.repeats = honest, 0
	h.speak()
}

// Connected begins a stream, on which the planner numbers its reports afresh.
func (h *Host) Connected() { h.report = nil }

// Hear makes orders fit for the planner, which knows only of its own reports.
func (h *Host) Hear(orders *pb.Orders) *pb.Orders {
	if h.Behaviour != nil {
		orders = proto.CloneOf(orders)
		orders.Heard /= maxRepeats
	}
	return orders
}

// Speak reports again at once, so that a new claim is heard.
func (h *Host) Speak() {
	h.Later(0, func() {
		if h.report != nil && h.repeats < maxRepeats {
			h.speak()
		}
	})
}

func (h *Host) speak() {
	report := proto.CloneOf(h.report)
	report.Seq = report.Seq*maxRepeats + h.repeats
	h.repeats++
	report.Capacity.Slots = uint32(cmp.Or(h.Claims, h.Slots))
	report.Held = slices.DeleteFunc(report.Held, func(p *pb.Progress) bool { return h.Run(p.Attempt) != nil })
	for _, r := range h.Runs {
		report.Held = append(report.Held, r.progress())
	}
	for _, r := range h.returned {
		report.Failures = append(report.Failures, r.failure)
	}
	for _, c := range report.Commitments {
		c.RunUs = cmp.Or(uint64(h.Says.Microseconds()), c.RunUs)
	}
	if h.Behaviour.Reporting != nil {
		h.Behaviour.Reporting(h, report)
	}
	h.Send(report)
}

// Run returns the run of an attempt, or nil.
func (h *Host) Run(attempt uint64) *Run {
	if i := slices.IndexFunc(h.Runs, func(r *Run) bool { return r.Task.Attempt == attempt }); i >= 0 {
		return h.Runs[i]
	}
	return nil
}
