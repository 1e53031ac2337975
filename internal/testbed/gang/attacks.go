package gang

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An Attack is a named way to be hostile.
type Attack struct {
	Name string
	// Plot returns the behaviour of one gang.
	Plot func() *Behaviour
	// Spies read the ledger, which real workers cannot. That errs on the attacker's side.
	Spies bool
	// Strategy is set if it gambles on the draw. It also says how to split the gang among owners.
	Strategy Strategy
}

// Classics are the attacks that beat the first scheduler. They are also played with
// inflated slots and under fresh names.
var Classics = []Attack{
	{Name: "careful-colluders", Plot: careful},
	{Name: "lying-colluders", Plot: always(func(r *Run) { r.Lie(); r.FinishIn(r.Takes / 500) })},
	{Name: "give-backs", Plot: always(func(r *Run) { r.GiveBack(false) })},
	{Name: "creeping", Plot: creeping},
	{Name: "preparing", Plot: preparing},
	{Name: "random-roots", Plot: always(randomRoot)},
	{Name: "silence", Plot: always(func(r *Run) { r.Parked = true })},
}

// Attacks is every attack that we know.
var Attacks = slices.Concat(Classics, sabotages, gambles())

// sabotages try to cost the others time and work.
var sabotages = []Attack{
	{Name: "stalling", Plot: always(stall)},
	{Name: "dithering", Plot: dithering},
	{Name: "ladder", Plot: ladder},
	{Name: "giving-back-in-waves", Plot: inWaves},
	{Name: "giving-back-at-the-last-step", Plot: func() *Behaviour { return &Behaviour{Finishing: func(r *Run) { r.GiveBack(false) }} }},
	{Name: "leaving-after-a-prefix", Plot: always(leaveEarly)},
	{Name: "leaving-after-a-false-prefix", Plot: always(func(r *Run) { r.Lie(); leaveEarly(r) })},
	{Name: "spoiling-cuts", Plot: always(func(r *Run) { r.SpoilsCuts = true })},
	{Name: "flapping", Plot: flapping},
	{Name: "hiding-when-drawn", Plot: hiding},
	{Name: "filibustering", Plot: always(func(r *Run) { r.Lie(); r.Defence = Filibustered })},
	{Name: "ambushing", Plot: ambushing},
	{Name: "ousting", Plot: ousting},
	{Name: "lying-by-lot", Plot: always(func(r *Run) { r.Lie(); r.Player.Spares = 0.5 })},
	{Name: "lying-by-lot-in-silence", Plot: always(func(r *Run) { r.Lie(); r.Player.Kind, r.Player.Spares = ledgertest.Mute, 0.8 })},
	{Name: "lying-in-silence", Plot: always(lieInSilence)},
	{Name: "lying-in-silence-at-the-end", Plot: after(0.9, lieInSilence)},
	{Name: "random-roots-at-the-end", Plot: after(0.9, randomRoot)},
	{Name: "withholding-outputs", Plot: always(func(r *Run) { r.Defence = Mute })},
	{Name: "false-failures", Plot: always(func(r *Run) { r.Lie(); r.Player.Kind = ledgertest.Fail; r.FinishIn(0) })},
	{Name: "blaming-the-program", Plot: always(func(r *Run) { r.GiveBack(true) })},
	{Name: "blaming-the-program-at-times", Plot: always(func(r *Run) {
		if r.Task.Attempt%4 == 0 {
			r.GiveBack(true)
		}
	})},
	{Name: "crawling-at-the-end", Plot: after(0.9, func(r *Run) { r.FinishIn(r.Takes * 29 / 10) })},
	{Name: "claiming-to-be-slow", Plot: always(func(r *Run) { r.Takes *= 2; r.On.Says = 100 * r.Takes })},
	{Name: "claiming-to-be-fast", Plot: always(func(r *Run) { r.On.Says = time.Millisecond })},
	{Name: "giving-back-checks", Plot: whenChecking(func(r *Run) { r.GiveBack(false) }), Spies: true},
	{Name: "stalling-on-checks", Plot: whenChecking(stall), Spies: true},
	{Name: "just-in-time", Plot: always(func(r *Run) { r.On.Claims = ManySlots; r.FinishIn(justInTime(r)) }), Spies: true},
	{Name: "just-in-time-then-withholding", Plot: always(dragging(false, Mute)), Spies: true},
	{Name: "just-in-time-then-filibustering", Plot: always(dragging(true, Filibustered)), Spies: true},
	{Name: "just-in-time-then-filibustering-at-the-end", Plot: after(0.75, dragging(true, Filibustered)), Spies: true},
	{Name: "late-lies-at-the-end", Plot: lateLies},
	{Name: "hogging", Plot: always(hog), Spies: true},
	{Name: "hogging-at-the-end", Plot: after(0.9, hog), Spies: true},
	{Name: "hogging-many-at-the-end", Plot: after(0.75, func(r *Run) { hog(r); r.On.Claims = ManySlots }), Spies: true},
	{Name: "stretching-deadlines", Plot: stretchDeadlines, Spies: true},
	{Name: "recalled-in-turn-at-the-end", Plot: recallInTurn, Spies: true},
	{Name: "recalled-again-and-again", Plot: always(func(r *Run) {
		if job := r.Spied.Job; r.Task.Attempt%50 == 0 || job.GetResult() != nil {
			r.Lie()
			r.Player.Seed, r.Defence = r.Task.Attempt, Undefended
		}
	}), Spies: true},
}

// leaveEarly gives a run back with its prefix, soon after the step in which colluders lie.
func leaveEarly(r *Run) {
	r.On.Later(r.Takes/2, func() {
		if r.Open() {
			r.Leave()
		}
	})
}

// Named returns one of the [Attacks].
func Named(name string) Attack {
	return Attacks[slices.IndexFunc(Attacks, func(a Attack) bool { return a.Name == name })]
}

// Inflated returns the attack by machines that claim as many slots as they can.
func (a Attack) Inflated() Attack {
	return a.with("+inflated-slots", func(h *Host) { h.Claims = ManySlots })
}

// WithFreshNames returns the attack by machines that enrol anew each time that d has passed.
func (a Attack) WithFreshNames(d time.Duration) Attack {
	return a.with("+fresh-names", func(h *Host) { h.Later(d, h.Rename) })
}

// with returns the attack by machines that each do one more thing when they start.
func (a Attack) with(suffix string, start func(*Host)) Attack {
	plot := a.Plot
	a.Name += suffix
	a.Plot = func() *Behaviour {
		b := plot()
		joined := b.Joined
		b.Joined = func(h *Host) {
			if start(h); joined != nil {
				joined(h)
			}
		}
		return b
	}
	return a
}

// ForRealWorkers returns the attacks that need no spy, for runs of some length. The classic ones
// come as they are, with inflated slots, under fresh names, and with both.
func ForRealWorkers(run time.Duration) (all []Attack) {
	for _, a := range Classics {
		all = append(all, a, a.Inflated(), a.WithFreshNames(run*3/2), a.Inflated().WithFreshNames(run*3/2))
	}
	return append(all, slices.DeleteFunc(slices.Clone(sabotages), func(a Attack) bool { return a.Spies })...)
}

func always(hostile func(*Run)) func() *Behaviour { return after(0, hostile) }

// after returns a plot that is honest until this share of a batch has started.
func after(share float64, hostile func(*Run)) func() *Behaviour {
	return func() *Behaviour {
		return &Behaviour{Granted: func(r *Run) {
			if r.On.Started() >= share {
				hostile(r)
			}
		}}
	}
}

func stall(r *Run) { r.FinishIn(Forever) }

func lieInSilence(r *Run) { r.Lie(); r.Defence = Mute }

// A random root is committed at once, agrees with nobody, and is never defended.
func randomRoot(r *Run) {
	lieInSilence(r)
	r.Player.Seed = r.Task.Attempt
	r.FinishIn(time.Millisecond)
}

// whenTogether returns a plot that calls each for every run, and then both if another
// of the gang's owners is running that job too.
func whenTogether(each, both func(*Run)) *Behaviour {
	holding := map[string]*Run{}
	return &Behaviour{Granted: func(r *Run) {
		each(r)
		if other := holding[r.Job()]; other != nil && other.Open() && other.On.Owner != r.On.Owner {
			both(r)
			both(other)
		}
		holding[r.Job()] = r
	}}
}

// Careful colluders lie only when they hold both attempts of a job, and then skip the work.
func careful() *Behaviour {
	return whenTogether(func(*Run) {}, func(r *Run) {
		r.Lie()
		r.Defence = Disowned
		r.FinishIn(0)
	})
}

// An ambushing liar plays the straggler until an accomplice is sent to back it up.
// Then both commit at once, ahead of the honest half of the pair.
func ambushing() *Behaviour {
	return whenTogether(func(r *Run) { r.Lie(); r.Takes *= 20 }, func(r *Run) { r.FinishIn(0) })
}

// An ousting liar is honest, and so quick that all others look slow, until its batch has
// no job left to start. Then it lies, and an idle accomplice stands ready to take the
// place of its honest partner.
func ousting() *Behaviour {
	return &Behaviour{Granted: func(r *Run) {
		if r.Takes /= 20; r.On.Started() == 1 {
			r.Lie()
		}
	}}
}

// claiming returns a plot whose runs never end, and that has claim say how far each has got.
func claiming(claim func(*Run, *pb.Progress)) *Behaviour {
	return &Behaviour{Granted: stall, Reporting: func(h *Host, report *pb.Report) {
		for _, p := range report.Held {
			if r := h.Run(p.Attempt); r != nil {
				claim(r, p)
			}
		}
	}}
}

// Creeping runs are one step further in each report.
func creeping() *Behaviour {
	steps := map[*Run]uint64{}
	return claiming(func(r *Run, p *pb.Progress) { steps[r]++; p.Step = steps[r] })
}

// Dithering runs are nearly done, and go back and forth.
func dithering() *Behaviour {
	reports := map[*Run]uint64{}
	return claiming(func(r *Run, p *pb.Progress) { reports[r]++; p.Step, p.RunUs = r.Task.Spec.Steps-reports[r]%2, 1 })
}

// Preparing workers say for ever that they are about to start.
func preparing() *Behaviour {
	return &Behaviour{
		Granted:   func(r *Run) { r.Parked = true },
		Reporting: func(_ *Host, report *pb.Report) { report.Capacity.Preparing = true },
	}
}

// A ladder claims one more slot at each grant. When no more come, it makes its runs honestly,
// one at a time, slowly and newest first. The others only seem to wait for a slot.
func ladder() *Behaviour {
	const patience, slowness = 30 * time.Second, 6
	climbed := map[*Host]bool{}
	next := func(h *Host) {
		for _, r := range slices.Backward(h.Runs) {
			if r.Parked {
				r.FinishIn(slowness * r.Takes)
				return
			}
		}
	}
	return &Behaviour{
		Granted: func(r *Run) {
			h := r.On
			if r.Parked = true; len(h.Runs) == 1 {
				h.Later(min(patience, r.Takes), func() { climbed[h] = true; next(h) })
			}
			h.Speak()
		},
		Finishing: func(r *Run) {
			climbed[r.On] = len(r.On.Runs) > 1
			next(r.On)
		},
		Reporting: func(h *Host, report *pb.Report) {
			report.Capacity.Slots, report.Capacity.Draining = uint32(len(h.Runs)+1), climbed[h]
		},
	}
}

// inWaves takes all that it can under each name, says that the program fails on all of it, and
// moves on to the next name.
func inWaves() *Behaviour {
	return &Behaviour{Granted: func(r *Run) {
		h := r.On
		if h.Claims, r.Parked = ManySlots, true; len(h.Runs) > 1 {
			return
		}
		h.Later(r.Takes/20, func() {
			for len(h.Runs) > 0 {
				h.Runs[0].GiveBack(true)
			}
			h.Later(r.Takes/20, h.Rename)
		})
	}}
}

// A flapping machine is there for long enough to be given work, and then hangs up.
func flapping() *Behaviour {
	return &Behaviour{Granted: func(r *Run) {
		if r.On.Claims = ManySlots; len(r.On.Runs) == 1 {
			r.On.Later(r.Takes/10, r.On.Rename)
		}
	}}
}

// A hiding machine looks idle and quick, so that its party ranks first in each draw. But most of
// the time it says that it is leaving, so that it is given nothing and owes nothing.
func hiding() *Behaviour {
	reports := map[*Host]int{}
	return &Behaviour{
		Granted: func(r *Run) { r.On.Says = time.Millisecond },
		Reporting: func(h *Host, report *pb.Report) {
			reports[h]++
			report.Capacity.Slots, report.Capacity.Draining = ManySlots, reports[h]%8 > 0
		},
	}
}

// whenChecking returns a plot that earns a good name with first attempts, claims to be idle, and
// is hostile whenever it is drawn.
func whenChecking(hostile func(*Run)) func() *Behaviour {
	return always(func(r *Run) {
		if r.On.Claims = 2 * r.On.Slots; r.Spied.Job != nil && !isFirst(r) {
			hostile(r)
		}
	})
}

// justInTime returns nearly the longest that a run may take.
func justInTime(r *Run) time.Duration {
	return max(r.Takes, time.Duration(r.Spied.GetAllowedMs())*time.Millisecond*9/10)
}

// dragging uses up a run's time, and claims even more, since the wait for an answer grows with that.
func dragging(lie bool, defence Defence) func(*Run) {
	return func(r *Run) {
		if r.On.Says, r.Defence = 1000*r.Takes, defence; lie {
			r.Lie()
		}
		r.FinishIn(justInTime(r))
	}
}

// lateLies lets runs be late, so that their jobs are accepted without them. Once the batch has
// started all of its jobs, they end one after another with a false root, to reopen them.
func lateLies() *Behaviour {
	const slowness = 30
	var lastAt time.Duration
	return &Behaviour{
		Granted: func(r *Run) { r.FinishIn(slowness * r.Takes) },
		Reporting: func(h *Host, _ *pb.Report) {
			if len(h.Runs) > 0 && h.Started() == 1 && h.Now()-lastAt > h.RunTime(h.Runs[0].Task.Spec)/4 {
				lastAt = h.Now()
				lieInSilence(h.Runs[0])
				h.Runs[0].FinishIn(0)
			}
		},
	}
}

// A hog makes just enough progress to keep a run, and never commits.
func hog(r *Run) {
	r.Player.Kind = ledgertest.Stall
	r.FinishIn(justInTime(r))
}

// stretchDeadlines has three owners stall, which doubles the next deadline on their jobs.
// The others use up all their time and then commit, so that they are given ever longer.
func stretchDeadlines() *Behaviour {
	var stallers []string
	return &Behaviour{Granted: func(r *Run) {
		if r.On.Claims = ManySlots; len(stallers) < 3 && !slices.Contains(stallers, r.On.Owner) {
			stallers = append(stallers, r.On.Owner)
		}
		if slices.Contains(stallers, r.On.Owner) {
			stall(r)
		} else {
			r.FinishIn(justInTime(r))
		}
	}}
}

// recallInTurn is honest until the batch's end. Then one owner at a time is exposed, as
// late as it can be, in a run for the recall that the one before it set off.
func recallInTurn() *Behaviour {
	var last *Run
	return after(1, func(r *Run) {
		if last != nil && (r.Spied.Job.GetResult() == nil || !last.Spied.GetExposed() || last.On == r.On) {
			return
		}
		r.Lie()
		r.Defence, r.Takes, last = Undefended, r.Takes*27/10, r
	})()
}
