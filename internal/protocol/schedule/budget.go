package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A budget limits the attempts that an owner holds, whatever slots its workers claim
// and whatever names they take. A party's budget is the sum of its owners'.
//
// It is charged by what the ledger saw. Every attempt that comes to nothing costs the
// same, whichever reason its worker gave, and more if the referee had work with it.
type budget struct {
	slots float64
	// In slots. unconfirmed includes open, and open includes late.
	open, unconfirmed, late float64
	signed                  float64 // the part of unconfirmed that has signed a section, and is not late or refuted
	// Unconfirmed roots that are stranded, by batch. They count only against that batch.
	stranded map[uint32]float64
	// Recent attempts that gave no result. It decays with time.
	lost float64
	// Lost runs whose roots are still owed, and those that a trusted worker had to make. Results pay the latter off.
	unheard, replayed float64
}

// wasted returns the places that are taken up by attempts which came to nothing. Debts last long, so they always
// leave room for one attempt, with which an honest owner can pay them off.
func (b *budget) wasted() float64 {
	return max(b.lost, min(b.unheard+b.replayed, openPerSlot*b.slots-1))
}

// overdraft returns how far a budget is from having room for one more attempt, in
// slots. It is negative while there is room. Unconfirmed roots do not count, because only
// checks can confirm them: owners that all had too many would wait for each other for ever.
func (b *budget) overdraft() float64 { return b.wasted() + b.open - openPerSlot*b.slots }

// awaitsChecks reports whether so many results are unconfirmed that w may start no new job of a batch.
// The rest of the budget is kept for checks, which are what confirms results.
func (w *worker) awaitsChecks(q *queue) bool {
	return slices.ContainsFunc(w.budgets, func(b *budget) bool { return b.unconfirmed+b.stranded[q.batch.Id] >= unconfirmedPerSlot*b.slots })
}

// stranded reports whether a job has long waited for a party to make its next run, or waits for a lost input.
func (s *Scheduler) stranded(job *ledgerpb.Job) bool {
	q := s.queues[job.Batch]
	return q != nil && max(q.undrawn.waited(job, s.now), q.untried.waited(job, s.now)) > absentAfter || s.ledger.Parked(job.Spec)
}

// risk returns the share of recent work that is late or was lost.
func (b *budget) risk() float64 {
	return (b.wasted() + b.late) / (b.wasted() + b.late + max(b.slots, 1))
}

// An owner is the ledger's record of one, and what the leader has seen of its workers.
type owner struct {
	*ledgerpb.Owner
	budget
	metAt time.Duration
	// The jobs that it owes a root, and that any of its machines may take.
	legacies pool
	leaver   *worker // the last that hung up
	// Its recent results that were confirmed, in typical runs. They fade as its losses do.
	confirmed float64
	mostShown float64 // the peak of shownSlots, which fades far more slowly. It outlasts the idle end of a batch.
	// How many jobs it has started while it was failing, and when the last.
	tries   int
	triedAt time.Duration

	// From the last sweep, over its untrusted workers that may be given work.
	offered  int  // slots
	favoured bool // see markFavoured
	known    bool // one of them has vouched for a result, and is not suspect
}

// shownSlots returns how many slots of the typical speed the owner's recently confirmed work would have needed.
// This is measured, whereas the slots that it offers are only a claim.
func (o *owner) shownSlots() float64 { return o.confirmed / lossLastsRuns }

// yields reports whether w is a volunteer that gets only the runs which the other volunteers leave. The draws limit
// how many runs their party gets. So a volunteer must not take runs from the others if it is new, or has recently
// had more than its slots could make at the typical speed.
func (s *Scheduler) yields(w *worker) bool {
	o := w.owner
	isNew := s.now-o.metAt < min(newForRuns*s.meanRun, o.metAt) // a new leader counts none as new
	return (isNew || o.shownSlots() > float64(o.offered)) && s.ledger.Invited(o.Party)
}

// markFavoured finds the volunteers that have had more runs for each slot than the others. Workers are served in random order,
// so many small ones would crowd out a large one. The mean is over the work that was confirmed, so idle names cannot lower it.
func (p *party) markFavoured() {
	var shown, uses float64
	for _, o := range p.owners {
		shown, uses = shown+o.shownSlots(), uses+o.shownSlots()*o.shownSlots()/float64(o.offered)
	}
	for _, o := range p.owners {
		o.favoured = o.shownSlots()/float64(o.offered)*shown > uses
	}
}

// A party is what the leader has seen of one's workers, at the last sweep.
type party struct {
	name string
	// See changed.go.
	dozing  []*worker
	stirred bool
	changes uint64

	// See [party.owing].
	owed      [2][]*owed
	firstOwed []*owed

	workers []*worker // untrusted, and may be given work
	// When a deadline of theirs last stood still for a download.
	downloadingAt time.Duration
	crowded       time.Duration // see noteCrowding
	owners        []*owner      // of those
	// Whether all of those are interchangeable, and whether the party seems to make none of its runs.
	hasHeirs, doubtful bool
	mostSlots          int // of one worker
	// Volunteers choose their own names, so those that have yet to prove themselves also
	// share this one budget. Otherwise fresh names could take all of the party's slots.
	newcomers budget
	// The runs that it was drawn for of late, and did not start. It fades like a budget's losses.
	lapsed float64
	// The jobs whose draws it let lapse, and how many of its workers' lost runs are still owed.
	legacies pool
	unheard  int
	// When it last took one of those.
	inheritedAt time.Duration
	// A higher priority has kept it from those jobs, so they wait for it until this time.
	excusedUntil time.Duration
}

// failing reports whether nearly all that a party has run of late has come to nothing. Losses
// and confirmed work fade alike, so that stays true until it has other work confirmed.
func (p *party) failing() bool {
	var failed, confirmed float64
	for _, o := range p.owners {
		failed, confirmed = failed+o.lost+o.late, confirmed+o.confirmed
	}
	return failed > failuresPerResult*confirmed
}

func (s *Scheduler) owner(name string) *owner {
	if s.owners[name] == nil {
		s.owners[name] = &owner{Owner: s.ledger.Owner(name), budget: budget{slots: 1}, metAt: s.now}
	}
	return s.owners[name]
}

func (s *Scheduler) party(name string) *party {
	if s.parties[name] == nil {
		s.parties[name] = &party{name: name}
		s.allParties = append(s.allParties, s.parties[name])
	}
	return s.parties[name]
}

// A charge is what some attempts take up in a budget.
type charge struct{ open, unconfirmed, late, signed float64 }

// charge adds to what w's attempts take up in each of its budgets.
func (w *worker) charge(c charge) {
	w.charged = charge{w.charged.open + c.open, w.charged.unconfirmed + c.unconfirmed, w.charged.late + c.late, w.charged.signed + c.signed}
	for _, b := range w.budgets {
		b.open, b.unconfirmed, b.late, b.signed = b.open+c.open, b.unconfirmed+c.unconfirmed, b.late+c.late, b.signed+c.signed
	}
}

// chargeInBatch adds to what w's stranded roots take up in each of its budgets.
func (w *worker) chargeInBatch(batch uint32, load float64) {
	addTo(&w.stranded, batch, load)
	for _, b := range w.budgets {
		addTo(&b.stranded, batch, load)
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
func (s *Scheduler) resetCharges(w *worker) {
	w.charge(charge{-w.charged.open, -w.charged.unconfirmed, -w.charged.late, -w.charged.signed})
	for batch, load := range w.stranded {
		w.chargeInBatch(batch, -load)
	}
	w.budgets = w.budgets[:0]
	if w.Trusted {
		return
	}
	w.budgets = append(w.budgets, &w.owner.budget)
	if !w.owner.known && s.ledger.Party(w.Party()).Invited {
		w.budgets = append(w.budgets, &s.partyOf(w).newcomers)
	}
}

func (w *worker) withinBudget() bool {
	return !slices.ContainsFunc(w.budgets, func(b *budget) bool { return b.overdraft() >= 0 })
}

// settle charges for an attempt that is over or refuted, if it came to nothing.
func (s *Scheduler) settle(w *worker, a *attempt) {
	if a.settled {
		return
	}
	a.settled = true
	var trustedRuns float64
	switch {
	case a.Refuted != nil:
		trustedRuns = float64(a.Refuted.Last-a.Refuted.First) / float64(max(trace.ExpectedSteps(a.Job.Spec), 1))
	case a.State == ledger.Committed && a.Verdict == 0 && !a.Silent:
		s.learnLag(a)
		for _, b := range w.budgets {
			b.replayed = max(0, b.replayed-a.timing.load(a.Job)/resultsPerReplay)
		}
		w.owner.confirmed += cores(a.Job) * float64(a.timing.run(a.Job)) / float64(s.meanRun)
		return
	case a.State != ledger.TimedOut && a.State != ledger.Committed && a.Error == "":
		return // the cluster called it off
	}
	for _, b := range w.budgets {
		b.lost += a.timing.load(a.Job) * (1 + min(trustedRuns, maxRerunShare)*trustedWorkCosts/lossLastsRuns)
	}
}

// setBudgets lets losses fade, and gives each owner its size.
func (s *Scheduler) setBudgets(elapsed time.Duration) {
	kept := math.Exp(-float64(elapsed) / float64(lossLastsRuns*s.meanRun))
	remembered := math.Pow(kept, float64(lossLastsRuns)/replayLastsRuns)
	for _, p := range s.parties {
		p.newcomers.replayed *= remembered
		p.workers, p.owners, p.newcomers.lost, p.lapsed = p.workers[:0], p.owners[:0], p.newcomers.lost*kept, p.lapsed*kept
	}
	for _, o := range s.owners {
		o.replayed, o.mostShown = o.replayed*remembered, max(o.mostShown*remembered, o.shownSlots())
		o.offered, o.known, o.favoured, o.lost, o.confirmed = 0, false, false, o.lost*kept, o.confirmed*kept
	}
	for w := range each(s, s.active) {
		if o := w.owner; s.working(w) && !w.Trusted {
			p := s.partyOf(w)
			if p.workers = append(p.workers, w); o.offered == 0 {
				p.owners = append(p.owners, o)
			}
			o.offered, o.known = o.offered+w.slots, o.known || w.Vouched > 0 && !w.Suspect()
		}
	}
	s.slots, s.weight, s.withHeirs, s.usualRisk = 0, 0, 0, 0
	s.hasVolunteers = false
	var online float64
	var weightBySlots [MaxSlots + 1]float64
	for record := range each(s, slices.Clone(s.ledger.Parties())) {
		p, weight := s.party(record.Name), float64(record.Weight())
		s.weight += int(record.Weight())
		p.doubtful, p.mostSlots = p.failing() || p.showsNothing(), 0
		if p.hasHeirs = len(p.owners) > 0 && !slices.ContainsFunc(p.owners, func(o *owner) bool { return !o.Interchangeable }); p.hasHeirs {
			s.withHeirs += int(record.Weight())
		}
		slots := 0
		if record.Invited {
			p.shareAmongVolunteers(weight)
			p.markFavoured()
			s.hasVolunteers = s.hasVolunteers || len(p.owners) > 1
		}
		for _, o := range p.owners {
			if !record.Invited {
				o.slots = float64(declaredSlots(o.Owner))
			}
			slots += min(o.offered, int(openPerSlot*o.slots))
		}
		if record.Invited {
			slots = min(slots, int(openPerSlot*weight))
		}
		s.slots += slots
		for _, w := range p.workers {
			w.weight = weight / float64(len(p.workers))
			online, s.usualRisk = online+w.weight, s.usualRisk+w.weight*w.risk()
			weightBySlots[w.slots] += w.weight
			p.mostSlots = max(p.mostSlots, w.slots)
		}
	}
	s.usualRisk /= max(online, 1)
	s.noteUsualSlots(weightBySlots[:], online)
}

func declaredSlots(o *ledgerpb.Owner) uint32 {
	if o.Slots == 0 {
		return DefaultSlots
	}
	return o.Slots
}

// shareAmongVolunteers divides an invited party's slots. Known volunteers come first,
// and the newcomers share what is left.
func (p *party) shareAmongVolunteers(slots float64) {
	var known, newcomers []*owner
	for _, o := range p.owners {
		if o.known {
			known = append(known, o)
		} else {
			newcomers = append(newcomers, o)
		}
	}
	p.newcomers.slots = max(shareEvenly(known, slots), newcomersShare*slots)
	shareEvenly(newcomers, p.newcomers.slots)
}

// shareEvenly gives each owner what it offers or an even share, whichever is less, and
// returns the slots that are left. So a large claim only gets what nobody else wants.
func shareEvenly(owners []*owner, slots float64) (left float64) {
	slices.SortStableFunc(owners, func(a, b *owner) int { return a.offered - b.offered })
	for i, o := range owners {
		share := min(float64(o.offered), slots/float64(len(owners)-i))
		o.slots, slots = max(share, 1.0/openPerSlot), slots-share
	}
	return slots
}
