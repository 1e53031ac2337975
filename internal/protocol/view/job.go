package view

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Unstarted returns a job that is only in the store, or nil if it is not there. It does not say whether the job is parked.
func Unstarted(store ledger.Reader, id JobID) *Job {
	record := ledger.ReadJob(store, id)
	if record == nil {
		return nil
	}
	return &Job{Key: Key{record}, JobID: id, Name: record.Name, Spec: record.Spec, RunMs: record.RunMs, Undecided: true}
}

func ofJob(l *ledger.Ledger, r *ledgerpb.Job) *Job {
	j := &Job{
		Key: Key{r}, JobID: ledger.IDOf(r), Name: r.Name, Spec: r.Spec, RunMs: r.RunMs,
		Open: l.Job(ledger.IDOf(r)) == r, Ended: r.Result != nil, Undecided: game.Undecided(r), Recalled: game.Recalled(r),
		OwesChecks: r.Result != nil && !game.Agreed(r), Sampled: r.Sampled, Disputed: len(r.Disputes) > 0,
		NeedsReplay: game.NeedsReplay(r),
		Roots:       ledger.Commitments(r), RecentAttempts: len(game.RecentAttempts(r)),
		Attempts: make([]Attempt, len(r.Attempts)), Draws: make([]Draw, len(r.Draws)),
	}
	for i, a := range r.Attempts {
		j.Attempts[i] = ofAttempt(l, ledger.Held{Attempt: a, Job: r}, j.Open)
	}
	for i, d := range r.Draws {
		j.Draws[i] = Draw{Party: d.Party, Owed: game.Owed(d) && j.Open, Checks: d.Checks != 0, SinceMs: d.SinceMs, AllowedMs: d.AllowedMs}
		if j.HasTwin = j.HasTwin || d.Twin; game.MetBySpan(r, d) {
			j.Draws[i].IsSpan, j.Draws[i].SpanFrom, j.Draws[i].SpanTo = true, game.CutAt(r, d.FromSection).GetStep(), game.CutAt(r, d.ToSection).GetStep()
		}
		j.DrawnTo = max(j.DrawnTo, game.CutAt(r, d.ToSection).GetStep())
	}
	if !j.Open {
		return j
	}
	for _, cut := range l.GameOf(r).UndrawnCuts() {
		j.Cuts = append(j.Cuts, Cut{cut.Step, game.SectionsOf(cut)})
	}
	j.Parked, j.OnlyAccuses = l.Parked(r.Spec), game.SeeksOpponent(r)
	j.Replaying, j.Replayed, j.ExpectedRuns = game.Replaying(r), game.Replayed(r), game.ExpectedRuns(r)
	if game.Exhausted(r) {
		return j
	}
	if j.Wants = l.Wants(r); j.Wants.Lacking() {
		j.addChoices(l, r)
	}
	j.addDebts(l, r)
	return j
}

// addChoices is for a job that lacks a run.
func (j *Job) addChoices(l *ledger.Ledger, r *ledgerpb.Job) {
	j.LacksThirdParty = j.Wants.Has(game.Replay, game.NoThirdParty)
	j.Yields = l.GameOf(r).Yields()
	j.Gamble = j.Yields && l.MayBeWonGamble(r)
	for _, a := range l.Checkable(r) {
		j.Checkable = append(j.Checkable, a.Id)
	}
	j.Dealable = len(j.Checkable) == 1 && l.Dealable(r)
	for _, a := range r.Attempts {
		parties := []string{a.Party}
		if j.Ended {
			parties = append(parties, a.VouchedAs, l.Owner(l.Worker(a.Worker).Owner).GetParty())
		}
		for _, party := range parties {
			if party != "" && !slices.Contains(j.barred, party) && l.GameOf(r).Barred(party) {
				j.barred, j.barsInvited = append(j.barred, party), j.barsInvited || l.Invited(party)
			}
		}
	}
}

func (j *Job) addDebts(l *ledger.Ledger, r *ledgerpb.Job) {
	for _, d := range game.Unheard(r) {
		j.Unheard = append(j.Unheard, Debt{Party: d.Party, Attempt: d.Attempt.GetId(), Draw: slices.Index(r.Draws, d.Draw)})
	}
	if len(j.Unheard) == 0 {
		return
	}
	lost := game.Finishable(r)
	j.Finishable, j.CanOpen = lost.GetId(), game.Opener(r, lost) != nil
	for _, want := range j.Wants {
		switch closed := game.WithID(r.Attempts, want.Attempt); {
		case want.Who != game.Member:
		case closed == nil:
			if !game.LeftOut(r, want.Party, l.ClockMs()) {
				j.Heirs = append(j.Heirs, Heir{Party: want.Party})
			}
		case closed.Interchangeable && l.Owner(closed.Owner).GetInterchangeable():
			if !game.LeftOut(r, l.Owner(closed.Owner).Party, l.ClockMs()) {
				j.Heirs = append(j.Heirs, Heir{Owner: closed.Owner})
			}
		case l.MayInherit(r, l.Worker(closed.Worker)):
			j.Heirs = append(j.Heirs, Heir{Worker: closed.Worker})
		}
	}
}

func ofAttempt(l *ledger.Ledger, h ledger.Held, open bool) Attempt {
	r, job := h.Attempt, h.Job
	a := Attempt{
		Id: r.Id, WorkerID: r.Worker, Owner: r.Owner, Party: r.Party, KeyChanges: r.KeyChanges, State: game.StateOf(r),
		Held: open && game.Held(r), Urgent: r.Urgent, Trusted: game.Trusted(r), Interchangeable: r.Interchangeable, Committed: game.Committed(r),
		WasLate: r.Late, WasSilent: r.Silent, TimedOut: r.State == ledger.TimedOut, GaveBack: r.Error != "", Failed: r.Failure != "",
		Stopping: game.Stopping(r), Partial: game.Partial(r), Judged: r.Verdict != 0, Refuted: r.Refuted != nil,
		Inherits: r.Inherits != 0, IsFinished: r.FinishedBy != 0,
		HasOpener: r.Opener != 0, Opened: r.Opened != nil, HasAnswered: r.Finding != nil, Purpose: r.Purpose, Serial: r.Serial, Question: r.Question,
		SinceMs: r.SinceMs, AllowedMs: r.AllowedMs, Run: time.Duration(r.RunUs) * time.Microsecond, Finishes: r.Finishes, Overtakes: r.Overtakes,
		Steps: r.Steps, OverranTo: r.OverranTo, RerunSteps: r.Refuted.GetLast() - r.Refuted.GetFirst(), TraceMib: r.TraceMib,
	}
	if a.GivesCuts = r.Cuts; r.Span != nil {
		a.IsSpan, a.SpanPaid = true, game.SpanPaid(job, r)
		a.SpanFrom, a.SpanTo = trace.Prefix(r.Span.Start.GetPrefix()).LastState(job.Spec), game.CutAt(job, r.Span.ToSection).GetStep()
	}
	if r.Prefix != nil {
		a.PrefixTo, a.Sections = game.PrefixOf(r).LastState(job.Spec), game.PrefixOf(r).Sections()
	}
	if a.Committed && open {
		a.Stands, a.Opposed, a.Spent = game.Stands(job, r), game.Opposed(job, r), game.Spent(h.Job, h.Attempt)
	}
	if a.Awaited() && open {
		a.InDispute, a.HasOtherHolder = game.DisputeOf(job, r) != nil, l.HasOtherHolder(h)
	}
	if a.Purpose == game.Opening {
		if closed := game.OpenedFor(job, r); closed.GetPrefix() != nil {
			a.OpensState = game.PrefixOf(closed).LastState(job.Spec)
		}
	}
	return a
}
