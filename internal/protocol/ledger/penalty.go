package ledger

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file turns the referee's verdicts and refutations into findings, and carries out their rows of [trust.Penalties].

func (t *tx) find(f trust.Finding, h Held) { t.penalise(t.penaltyOf(f, h), h) }

func (t *tx) penaltyOf(f trust.Finding, h Held) trust.Penalty {
	return trust.PenaltyOf(f, t.Worker(h.Worker).Worker, h.Job, h.Attempt)
}

func (t *tx) penalise(p trust.Penalty, h Held) {
	w := t.Worker(h.Worker)
	switch p.Word {
	case trust.EarlierRuns:
		t.raise(w, &w.ConfirmsFrom, t.Horizon())
	case trust.AllRuns:
		t.raise(w, &w.ConfirmsFrom, math.MaxUint64)
	}
	switch owner := t.Owner(w.Owner); {
	case p.Owner == trust.Suspended && !owner.Suspended:
		t.setOwner(&ledgerpb.SetOwner{Name: owner.Name, Suspended: new(true)})
	case p.Owner == trust.Doubted:
		t.edit.Distrust(owner)
	}
	if p.Untrusted && w.Trusted {
		t.edit.TakeAction(&ledgerpb.TakeAction{Worker: w.Id, Action: pb.Action_ACTION_UNTRUST})
	}
	t.mark(w, p.Mark, h)
	t.recallOf(w, p.Worker, h)
	t.penaliseParty(p.Party, h)
}

func (t *tx) mark(w *Worker, m trust.Mark, h Held) {
	if m == 0 || w.SharesDrift {
		return
	}
	first := !trust.HasDrifted(w.Worker)
	if w.SharesDrift = m != trust.Watched; m == trust.Watched {
		trust.Watch(w.Worker, h.Job.Spec)
	}
	t.dirtyWorkers.add(w)
	if first && w.Trusted {
		t.review(w.Id)
	}
	if first && w.Replayed {
		t.recallOf(w, trust.Replays, h)
	}
	if m != trust.FromNowOn {
		t.recallOf(w, trust.Alike, h)
	}
}

// Every accepted result has a voucher from a party that is not invited. So the results of an invited party need no search.
func (t *tx) penaliseParty(reach trust.PartyReach, h Held) {
	owner := t.Owner(t.Worker(h.Worker).Owner)
	p, depth, since, pick := t.Party(owner.GetParty()), math.MaxInt, trust.After(h.Attempt), wasChecked
	switch {
	case reach == trust.Gambles:
		t.doubt(t.Party(h.Party), since)
		return
	case p == nil:
		return
	case reach == trust.SpoiltRecall:
		p.SpoiltRecalls = min(p.SpoiltRecalls, trust.ResultsPerGamble) + trust.ResultsPerGamble
		t.dirtyParties.add(p)
		return
	case reach == trust.IfItGambled && !p.Invited && wasChecked(h):
		t.doubt(p, since)
	case reach == trust.LastDay:
		depth, since, pick = trust.RecalledOfParty, trust.ADayBefore(h.Attempt), anyVoucher
		if t.doubt(p, func(*ledgerpb.Voucher) bool { return false }); !p.Invited {
			t.recallFrom(p.Latest, depth, since, (*ledgerpb.Attempt).GetEarlierOfParty, pick)
		}
	default:
		return
	}
	for _, name := range owner.FormerParties { // its results stay in their lists
		if former := t.Party(name); former != nil && !former.Invited && former != p {
			t.recallFrom(former.Latest, depth, since, (*ledgerpb.Attempt).GetEarlierOfParty, pick)
		}
	}
}

// doubt puts a registered party in doubt. The doubt is backdated to when the party committed the root with which it lost a
// gamble. So the party gains nothing by making many gambles at once, or by dragging out a dispute.
//
// The search for results to recall has no limit of depth, since the party could hide the gambles that it won behind
// many honest results. It goes on from where it last stopped, so one period of doubt reads each result once.
func (t *tx) doubt(p *Party, since trust.Since) {
	if p == nil || p.Invited {
		return
	}
	if p.Doubt == 0 {
		p.Unsearched, t.news.standIns = p.Latest, true
	}
	p.Unsearched = t.recallFrom(p.Unsearched, math.MaxInt, since, (*ledgerpb.Attempt).GetEarlierOfParty, wasChecked)
	p.Doubt = trust.ResultsPerGamble
	t.dirtyParties.add(p)
}

func lastForRecalls(p *Party) bool { return p.SpoiltRecalls > trust.ResultsPerGamble }

func wasChecked(h Held) bool { return trust.WasChecked(h.Job, h.Attempt) }

func unjudged(h Held) bool { return game.AwaitsVerdict(h.Job, h.Attempt) }

// unjudged returns a worker's attempts that await a verdict, oldest first. Those that it has left count too, though it does not hold them.
func (w *Worker) unjudged() (all []Held) {
	if w.ConfirmsFrom == 0 { // it has never been exposed
		return nil
	}
	for _, job := range w.jobs {
		for _, a := range job.Attempts {
			if h := (Held{a, job}); a.Worker == w.Id && unjudged(h) {
				all = append(all, h)
			}
		}
	}
	slices.SortFunc(all, func(a, b Held) int { return cmp.Compare(a.Id, b.Id) })
	return all
}

// awaitsVerdict reports whether it has any. It may still work, but its word alone settles nothing.
func (w *Worker) awaitsVerdict() bool { return len(w.unjudged()) > 0 }

// expose is for an attempt that is at fault, or wrong in steps that the checks before acceptance do not re-run.
func (t *tx) expose(h Held) {
	if game.Expose(h.Job, h.Attempt) {
		t.find(trust.OfExposure(t.Worker(h.Worker).Worker, h.Job, h.Attempt), h)
	}
}

// findFault follows a fault verdict. The conviction comes first, so that recalls which ended on the worker's word open again.
func (t *tx) findFault(h Held) {
	w := t.Worker(h.Worker)
	first := w.Hold != pb.Hold_HOLD_CONVICTED
	if t.edit.Convict(w.Member); first {
		t.excuse(w)
	}
	if t.expose(h); h.Exposed {
		t.find(trust.Convicted, h)
	} else if !h.Released || !game.HoldsAccepted(h.Job, h.Attempt) || !t.Owner(w.Owner).Suspended { // a wrong result has recalled them all already
		t.find(trust.ConvictedLate, h)
	}
	if trust.EndsDoubt(t.Owner(w.Owner), h.Job, h.Attempt) {
		t.find(trust.WrongStepInResult, h)
	}
}

// findDrift follows a drift verdict. It marks the other machines that took the root's wrong steps too, but only once that
// root is refuted: two accomplices can stage a verdict on the true root.
func (t *tx) findDrift(h Held, ruling *pb.Ruling) {
	step := &pb.Steps{First: ruling.Step, Last: ruling.Step}
	t.edit.Drifted(t.Worker(h.Worker).Member, h.Job.Spec.Program)
	if !ruling.BuildsDiffer { // which is the program's doing
		for _, a := range h.Job.Attempts {
			culprit := game.Culprit(h.Job, a)
			if a == h.Attempt || a.Refuted != nil && a.Verdict == 0 && !game.Differ(a, h.Attempt) {
				t.find(trust.OfDrift(h.Job.Spec, step, a.Refuted), Held{culprit, h.Job})
			}
			if a == h.Attempt && culprit.Worker != a.Worker { // the verdict is on a step of its own
				t.find(trust.OfDrift(h.Job.Spec, step), h)
			}
		}
		if h.Exposed {
			t.find(trust.DriftAfterExposure, h)
		}
	}
	if referee.MayMiss(h.Job.Spec, step) {
		t.expose(h)
	}
}

func (t *tx) accuse(h Held, of game.Charge) {
	switch of {
	case game.WrongSteps:
		t.findWrongSteps(h)
	case game.WrongResult:
		t.findWrongResult(h)
	case game.DriftedRoot:
		t.findDriftedRoot(h)
	case game.FalseDrift:
		t.expose(h)
	case game.SharedWrongRoot:
		t.warnOf(h)
	case game.Escape:
		t.find(trust.Unjudged, h)
	}
}

func (h Held) culprit() Held { return Held{game.Culprit(h.Job, h.Attempt), h.Job} }

func (t *tx) findWrongSteps(h Held) {
	switch hidden := referee.MayMiss(h.Job.Spec, h.Refuted); {
	case game.WronglyFinished(h.Job, h.Attempt):
		t.find(trust.Unjudged, h.culprit())
	case game.WrongByInheritance(h.Job, h.Attempt) && (hidden || game.HoldsAccepted(h.Job, h.Attempt)):
		t.find(trust.Inherited, h)
	case hidden:
		t.expose(h)
	}
}

// findDriftedRoot is findDrift for a machine whose steps are refuted only after another holder of its root has had the verdict.
func (t *tx) findDriftedRoot(h Held) {
	for _, a := range h.Job.Attempts {
		if w := t.Worker(a.Worker); trust.Drifted(w.Worker, a) && !game.Differ(a, h.Attempt) {
			f := trust.OfDrift(h.Job.Spec, h.Refuted)
			if w.SharesDrift {
				f = trust.HiddenDrift
			}
			t.find(f, h.culprit())
			return
		}
	}
}

// findWrongResult leaves out the searches that an earlier wrong result of the owner has made already.
func (t *tx) findWrongResult(h Held) {
	w := t.Worker(h.Worker)
	owner := t.Owner(w.Owner)
	if owner.Name == game.Referee {
		return
	}
	p, searched := t.penaltyOf(trust.OfWrongResult(h.Job, h.Attempt), h), trust.Searched(owner, h.Job, h.Attempt)
	held := t.fleet().HeldWrongResult(owner.Name)
	if p.Owner != trust.Unconfirmed {
		owner.WrongResults++
	}
	if searched && proto.Equal(w.Searched, w.Latest) {
		p.Worker = 0
		t.doubtRuns(w)
	}
	if searched {
		p.Party = 0
	}
	if !searched && p.Owner != trust.Suspended {
		owner.SparedAt = t.counters.Statements
	}
	if !searched && p.Owner != trust.Unconfirmed {
		owner.SearchedForMs = new(h.CommittedAt.GetClockMs())
	}
	t.dirtyOwners.add(owner)
	if t.penalise(p, h); p.Worker != 0 {
		w.Searched = w.Latest
		t.dirtyWorkers.add(w)
	}
	t.news.standIns = t.news.standIns || held != t.fleet().HeldWrongResult(owner.Name)
}

// warnOf counts a shared wrong root against its owner, for the operator to see.
func (t *tx) warnOf(h Held) {
	if owner := t.Owner(t.Worker(h.Worker).Owner); owner.Name != game.Referee && !game.Unsure(h.Job) {
		owner.SharedWrongRoots++
		t.dirtyOwners.add(owner)
	}
	if h.Exposed {
		t.find(trust.SharedWrongRoot, h)
	}
}
