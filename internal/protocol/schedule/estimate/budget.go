package estimate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/protocol/view"
)

// A Budget limits the attempts that an owner holds, whatever slots its workers claim
// and whatever names they take. A party's budget is the sum of its owners'.
//
// It is charged by what the ledger saw. Every attempt that comes to nothing costs the
// same, whichever reason its worker gave, and more if the referee had work with it.
type Budget struct {
	Slots float64
	// In slots. unconfirmed includes open, and open includes late.
	open, Unconfirmed, Late float64
	Signed                  float64 // the part of unconfirmed that has signed a section, and is not late or refuted
	// Unconfirmed roots that are stranded, by batch. They count only against that batch.
	Stranded map[uint32]float64
	// Recent attempts that gave no result. It decays with time.
	lost float64
	// Lost runs whose roots are still owed, and those that a trusted worker had to make. Results pay the latter off.
	Unheard, Replayed float64
}

// Wasted returns the places that are taken up by attempts which came to nothing. Debts last long, so they always
// leave room for one attempt, with which an honest owner can pay them off.
func (b *Budget) Wasted() float64 {
	return max(b.lost, min(b.Unheard+b.Replayed, OpenPerSlot*b.Slots-1))
}

// Overdraft returns how far a budget is from having room for one more attempt, in
// slots. It is negative while there is room. Unconfirmed roots do not count, because only
// checks can confirm them: owners that all had too many would wait for each other for ever.
func (b *Budget) Overdraft() float64 { return b.Wasted() + b.open - OpenPerSlot*b.Slots }

// Stranded reports whether a job has long waited for a party to make its next run, or waits for a lost input.
func (s *State) Stranded(job *Job) bool {
	return (job.Queue.Undrawn.Has(job) || job.Queue.Untried.Has(job)) && job.Waited(ForRun, s.Now) > AbsentAfter || job.Parked
}

// risk returns the share of recent work that is late or was lost.
func (b *Budget) risk() float64 {
	return (b.Wasted() + b.Late) / (b.Wasted() + b.Late + max(b.Slots, 1))
}

// An Owner is the latest view of one, and what the leader has seen of its workers.
type Owner struct {
	view.Owner
	Budget
	crashLoop
	MetAt time.Duration
	// The jobs that it owes a root, and that any of its machines may take.
	Legacies Legacies
	Leaver   *Worker // the last that hung up
	// Its recent results that were confirmed, in typical runs. They fade as its losses do.
	Confirmed float64
	Counted   int     // its slots, within one ranking
	MostShown float64 // the peak of ShownSlots, which fades far more slowly. It outlasts the idle end of a batch.
	// How many jobs it has started while it was failing, and when the last.
	Tries   int
	TriedAt time.Duration

	// From the last sweep, over its untrusted workers that may be given work.
	Offered  int  // slots
	Favoured bool // see markFavoured
	Known    bool // one of them has vouched for a result, and is not suspect
}

// ShownSlots returns how many slots of the typical speed the owner's recently confirmed work would have needed.
// This is measured, whereas the slots that it offers are only a claim.
func (o *Owner) ShownSlots() float64 { return o.Confirmed / lossLastsRuns }

// markFavoured finds the volunteers that have had more runs for each slot than the others. Workers are served in random order,
// so many small ones would crowd out a large one. The mean is over the work that was confirmed, so idle names cannot lower it.
func (p *Party) markFavoured() {
	var shown, uses float64
	p.FirstMetAt = Never
	for _, o := range p.Owners {
		p.FirstMetAt = min(p.FirstMetAt, o.MetAt)
		shown, uses = shown+o.ShownSlots(), uses+o.ShownSlots()*o.ShownSlots()/float64(o.Offered)
	}
	for _, o := range p.Owners {
		o.Favoured = o.ShownSlots()/float64(o.Offered)*shown > uses
	}
}

// A Party is the latest view of one, and what the leader had seen of its workers at the last sweep.
type Party struct {
	view.Party
	enrolled bool // the ledger has it
	// See placement/changed.go.
	Dozing  []*Worker
	Stirred bool
	Changes uint64

	// See [placement.owing].
	Owed      [2][]*Owed
	FirstOwed []*Owed

	Workers  []*Worker // untrusted, and may be given work
	Openings []opening // theirs, at their last refresh
	// When a deadline of theirs last stood still for a download.
	DownloadingAt time.Duration
	Crowded       time.Duration // see NoteCrowding
	Overtaken     time.Duration // how long its runs have been, in all, for each slot
	Owners        []*Owner      // of those
	// Whether all of those are interchangeable, and whether the party seems to make none of its runs.
	HasHeirs, Doubtful bool
	MostSlots          int           // of one worker
	FirstMetAt         time.Duration // of its volunteers
	// Volunteers choose their own names, so those that have yet to prove themselves also
	// share this one budget. Otherwise fresh names could take all of the party's slots.
	Newcomers Budget
	// The runs that it was drawn for of late, and did not start. It fades like a budget's losses.
	Lapsed float64
	// The jobs whose draws it let lapse, and how many of its workers' lost runs are still owed.
	Legacies Legacies
	Unheard  int
	// When it last took one of those.
	InheritedAt time.Duration
	// A higher priority has kept it from those jobs, so they wait for it until this time.
	ExcusedUntil time.Duration
}

// Failing reports whether nearly all that a party has run of late has come to nothing. Losses
// and confirmed work fade alike, so that stays true until it has other work confirmed.
func (p *Party) Failing() bool {
	var failed, confirmed float64
	for _, o := range p.Owners {
		failed, confirmed = failed+o.lost+o.Late, confirmed+o.Confirmed
	}
	return failed > failuresPerResult*confirmed
}

func (s *State) Owner(name string) *Owner {
	if s.Owners[name] == nil {
		s.Owners[name] = &Owner{Owner: view.Owner{Name: name}, Budget: Budget{Slots: 1}, MetAt: s.Now}
	}
	return s.Owners[name]
}

func (s *State) Party(name string) *Party {
	if s.Parties[name] == nil {
		s.Parties[name] = &Party{Party: view.Party{Name: name}}
		s.AllParties = append(s.AllParties, s.Parties[name])
	}
	return s.Parties[name]
}

// A charge is what some attempts take up in a budget.
type charge struct{ open, unconfirmed, late, signed float64 }

// charge adds to what w's attempts take up in each of its budgets.
func (w *Worker) charge(c charge) {
	w.charged = charge{w.charged.open + c.open, w.charged.unconfirmed + c.unconfirmed, w.charged.late + c.late, w.charged.signed + c.signed}
	for _, b := range w.Budgets {
		b.open, b.Unconfirmed, b.Late, b.Signed = b.open+c.open, b.Unconfirmed+c.unconfirmed, b.Late+c.late, b.Signed+c.signed
	}
}

// chargeInBatch adds to what w's stranded roots take up in each of its budgets.
func (w *Worker) chargeInBatch(batch uint32, load float64) {
	addTo(&w.Stranded, batch, load)
	for _, b := range w.Budgets {
		addTo(&b.Stranded, batch, load)
	}
}

func addTo(loads *map[uint32]float64, batch uint32, load float64) {
	if *loads == nil {
		*loads = map[uint32]float64{}
	}
	if (*loads)[batch] += load; (*loads)[batch] == 0 {
		delete(*loads, batch)
	}
}

// resetCharges takes w's attempts out of its budgets, and looks up which those are now.
func (s *State) resetCharges(w *Worker) {
	w.charge(charge{-w.charged.open, -w.charged.unconfirmed, -w.charged.late, -w.charged.signed})
	for batch, load := range w.Stranded {
		w.chargeInBatch(batch, -load)
	}
	w.Budgets = w.Budgets[:0]
	if w.Trusted {
		return
	}
	w.Budgets = append(w.Budgets, &w.Owner.Budget)
	if !w.Owner.Known && w.Party.Invited {
		w.Budgets = append(w.Budgets, &w.Party.Newcomers)
	}
}

func (w *Worker) WithinBudget() bool {
	return !slices.ContainsFunc(w.Budgets, func(b *Budget) bool { return b.Overdraft() >= 0 })
}

// settle charges for an attempt that is over or refuted, if it came to nothing.
func (s *State) settle(w *Worker, a *Attempt) {
	if a.settled {
		return
	}
	a.settled = true
	var trustedRuns float64
	switch {
	case a.Refuted:
		trustedRuns = float64(a.RerunSteps) / float64(max(trace.ExpectedSteps(a.Job.Spec), 1))
	case a.Committed && !a.Judged && !a.WasSilent:
		s.learnLag(a)
		for _, b := range w.Budgets {
			b.Replayed = max(0, b.Replayed-a.Timing.Load(a.Job)/resultsPerReplay)
		}
		w.Owner.Confirmed += Cores(a.Job) * float64(a.Timing.Run(a.Job)) / float64(s.MeanRun)
		return
	case !a.TimedOut && !a.Committed && !a.GaveBack:
		return // the cluster called it off
	}
	for _, b := range w.Budgets {
		b.lost += a.Timing.Load(a.Job) * (1 + min(trustedRuns, maxRerunShare)*trustedWorkCosts/lossLastsRuns)
	}
}

// SetBudgets sorts the workers into their parties, lets losses fade, and gives each owner its size.
func (s *State) SetBudgets(elapsed time.Duration) {
	kept := math.Exp(-float64(elapsed) / float64(lossLastsRuns*s.MeanRun))
	remembered := math.Pow(kept, float64(lossLastsRuns)/replayLastsRuns)
	for _, p := range s.Parties {
		p.Newcomers.Replayed *= remembered
		p.Openings = p.Openings[:0]
		p.Workers, p.Owners, p.Newcomers.lost, p.Lapsed = p.Workers[:0], p.Owners[:0], p.Newcomers.lost*kept, p.Lapsed*kept
	}
	for _, o := range s.Owners {
		s.weighCrashLoop(o)
		o.Replayed, o.MostShown = o.Replayed*remembered, max(o.MostShown*remembered, o.ShownSlots())
		o.Offered, o.Known, o.Favoured, o.lost, o.Confirmed = 0, false, false, o.lost*kept, o.Confirmed*kept
	}
	s.Trusted, s.TrustedSlots, s.Receivers = s.Trusted[:0], 0, s.Receivers[:0]
	var machines [MaxSlots + 1]int
	for _, w := range s.Active {
		if w.Present && !w.Trusted {
			machines[w.UsableSlots()]++
		}
		if s.Receiving(w) && !w.Trusted && w.MayStage {
			s.Receivers = append(s.Receivers, w)
		}
		if o := w.Owner; s.Working(w) && w.Trusted {
			s.Trusted, s.TrustedSlots = append(s.Trusted, w), s.TrustedSlots+w.Slots
		} else if s.Working(w) {
			p := w.Party
			w.place, p.Openings = len(p.Workers), append(p.Openings, s.openingOf(w))
			if p.Workers = append(p.Workers, w); o.Offered == 0 {
				p.Owners = append(p.Owners, o)
			}
			o.Offered, o.Known = o.Offered+w.Slots, o.Known || w.HasVouched && !w.Suspect
		}
	}
	s.MachinesBySlots = map[int]int{}
	for slots, count := range machines {
		if slots > 1 && count > 0 {
			s.MachinesBySlots[slots] = count
		}
	}
	s.Slots, s.Weight, s.WithHeirs, s.UsualRisk = 0, 0, 0, 0
	s.HasVolunteers = false
	var online float64
	var weightBySlots [MaxSlots + 1]float64
	for _, p := range s.Roll {
		weight := float64(p.Weight)
		s.Weight += int(p.Weight)
		p.Doubtful, p.MostSlots = p.Failing() || p.showsNothing(), 0
		if p.HasHeirs = len(p.Owners) > 0 && !slices.ContainsFunc(p.Owners, func(o *Owner) bool { return !o.Interchangeable }); p.HasHeirs {
			s.WithHeirs += int(p.Weight)
		}
		slots := 0
		if p.Invited {
			p.shareAmongVolunteers(weight)
			p.markFavoured()
			s.HasVolunteers = s.HasVolunteers || len(p.Owners) > 1
		}
		for _, o := range p.Owners {
			if !p.Invited {
				o.Slots = float64(declaredSlots(o.Owner))
			}
			slots += min(o.Offered, int(OpenPerSlot*o.Slots))
		}
		if p.Invited {
			slots = min(slots, int(OpenPerSlot*weight))
		}
		s.Slots += slots
		for _, w := range p.Workers {
			w.weight = weight / float64(len(p.Workers))
			online, s.UsualRisk = online+w.weight, s.UsualRisk+w.weight*w.Risk()
			weightBySlots[w.Slots] += w.weight
			p.MostSlots = max(p.MostSlots, w.Slots)
		}
	}
	s.UsualRisk /= max(online, 1)
	s.noteUsualSlots(weightBySlots[:], online)
}

func declaredSlots(o view.Owner) uint32 {
	return cmp.Or(o.Declared, DefaultSlots)
}

// shareAmongVolunteers divides an invited party's slots. Known volunteers come first,
// and the newcomers share what is left.
func (p *Party) shareAmongVolunteers(slots float64) {
	var known, newcomers []*Owner
	for _, o := range p.Owners {
		if o.Known {
			known = append(known, o)
		} else {
			newcomers = append(newcomers, o)
		}
	}
	p.Newcomers.Slots = max(shareEvenly(known, slots), newcomersShare*slots)
	shareEvenly(newcomers, p.Newcomers.Slots)
}

// shareEvenly gives each owner what it offers or an even share, whichever is less, and
// returns the slots that are left. So a large claim only gets what nobody else wants.
func shareEvenly(owners []*Owner, slots float64) (left float64) {
	slices.SortStableFunc(owners, func(a, b *Owner) int { return a.Offered - b.Offered })
	for i, o := range owners {
		share := min(float64(o.Offered), slots/float64(len(owners)-i))
		o.Slots, slots = max(share, 1.0/OpenPerSlot), slots-share
	}
	return slots
}

// Failing is [Party.Failing] for one owner.
func (o *Owner) Failing() bool { return o.lost+o.Late > failuresPerResult*o.Confirmed }

// showsNothing reports whether a party has runs, and neither a result nor a signed section.
func (p *Party) showsNothing() bool {
	return !slices.ContainsFunc(p.Owners, func(o *Owner) bool { return o.Known || o.Signed > 0 || o.Unconfirmed == 0 })
}

// MostHaveHeirs reports whether nearly all of the weight is online and interchangeable.
func (s *State) MostHaveHeirs() bool { return float64(s.WithHeirs) > SurerShare*float64(s.Weight) }
