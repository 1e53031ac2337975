package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Referee is the owner of every trusted replay.
const Referee = game.Referee

// host tells package game what it needs beyond a job's record.
type host struct{ *Ledger }

func (l *Ledger) gameOf(job *ledgerpb.Job) game.Game { return game.Game{Job: job, Host: host{l}} }

func (l host) MayVouch(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return l.fleet().MayVouch(job, a)
}

func (l host) BothAtOnce(job *ledgerpb.Job) bool { return l.options(job).GetBothAtOnce() }

func (l host) OutputLost(job *ledgerpb.Job) bool       { return l.outputLost(job) }
func (l host) JudgedByOutput(job *ledgerpb.Job) bool   { return judgedByOutput(job) }
func (l host) RestsOnColluders(job *ledgerpb.Job) bool { return l.fleet().RestsOnColluders(job) }
func (l host) AnyTrusted(job *ledgerpb.Job) bool       { return l.anyTrusted(job) }

func (l host) AnyThirdParty(job *ledgerpb.Job) bool {
	return l.anyParty(func(party string) bool { return !l.vouchedFor(job, party) })
}

func (l host) AnyNewParty(job *ledgerpb.Job) bool {
	return l.anyParty(func(party string) bool { return !l.Barred(job, party) })
}

// Outline works only during Apply.
func (l host) Outline(job *ledgerpb.Job, c game.Commitment) trace.Outline {
	outline, _ := l.applying.Get(outlineKey(job, c))
	return outline
}

// An outline is stored apart from its job's record, which is written again at every change.
func outlineKey(job *ledgerpb.Job, c game.Commitment) key {
	return outlines.key().job(IDOf(job)).bytes(c.Key())
}

// settle applies every rule that a job's attempts allow. It looks only at the current state of the job, so the
// order of the events that led there cannot matter.
func (t *tx) settle(job *ledgerpb.Job) {
	if t.jobs[IDOf(job)] == nil {
		return
	}
	t.dropHints(job)
	if t.settleEarly(job); judgedByOutput(job) {
		t.settleOlder(job)
		return
	}
	if job.Result == nil {
		if reason := t.deadEnd(job); reason != "" {
			t.end(job, &pb.Result{Outcome: pb.Outcome_OUTCOME_UNRESOLVED, Reason: reason})
			t.doubtStart(job)
			return
		}
		if vouchers := t.believedAgreement(job); vouchers != nil && !t.judgeOverruled(job, vouchers) {
			t.askForOutput(job, vouchers)
		}
	}
	if t.settleOpponent(job); Recalled(job) {
		t.settleRecall(job)
	}
	// Disputes go on after acceptance, to name those who were only refuted.
	if job.Result == nil || game.Agreed(job) {
		t.openDisputes(job)
	} else {
		t.settleUnended(job)
	}
	if t.dropStates(job); Undecided(job) {
		t.judgeInAbsence(job)
	} else if game.Quiet(job) && !job.WantsOpponent && len(t.stillChecked(job)) == 0 && !t.nameAbsent(job) && !t.seekOpponent(job) && game.Idle(job) {
		if !game.Agreed(job) && len(game.Debts(job)) > 0 { // an input is lost, so the report must ask for an audit in place of the check
			job.GivenUp = true
		}
		sharers := trust.SharersOfWrongRoots(job)
		escaped := slices.DeleteFunc(slices.Clone(job.Attempts), func(a *ledgerpb.Attempt) bool { return !unjudged(Held{a, job}) })
		t.credit(job)
		t.dropClaims(job)
		t.close(job)
		t.warnOf(job, sharers)
		for _, a := range escaped {
			t.find(trust.Unjudged, Held{a, job})
		}
	}
}

// deadEnd returns why a job can never be accepted, if that is so.
func (l *Ledger) deadEnd(job *ledgerpb.Job) string {
	if job.Cancelled {
		return "the job was cancelled"
	}
	if reason := legDeadEnd(job); reason != "" {
		return reason
	}
	if job.GivenUp {
		return "a worker that was given the job has not been heard, and no trusted worker could run it instead"
	}
	if replay := game.Unfinishable(job); replay != nil {
		return "two parties and a trusted replay could not finish it: " + replay.Error
	}
	if !game.Exhausted(job) || slices.ContainsFunc(job.Attempts, game.Questioned) {
		return ""
	}
	if l.Wants(job).Lacking() {
		reason := fmt.Sprintf("no result after %d attempts", len(job.Attempts))
		if game.Replayed(job) && !slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return !game.Trusted(a) && platform.Decides(a.Platform, job.Spec) }) {
			reason += ": the program's two builds differ, and no worker ran the native one"
		}
		return reason
	}
	return ""
}

func (t *tx) askForOutput(job *ledgerpb.Job, vouchers []*ledgerpb.Attempt) {
	if a := game.Deliverer(vouchers); a != nil {
		t.ask(a, game.Delivering, game.Delivery(job, a, t.rand))
	}
}

// HasOtherHolder reports whether the output that h is asked for could be had
// from another attempt, with nothing run again.
func (l *Ledger) HasOtherHolder(h Held) bool {
	return h.Purpose == game.Delivering && slices.ContainsFunc(l.gameOf(h.Job).Agreement(), game.Available)
}

// delivered ends a job with a's output or failure, if a is still among those who agree.
func (t *tx) delivered(job *ledgerpb.Job, a *ledgerpb.Attempt, f *pb.Finding) {
	result := game.Delivered(job, a, f)
	if Recalled(job) {
		t.redelivered(job, a, f)
	}
	vouchers := t.gameOf(job).Agreement()
	if job.Result != nil || !slices.Contains(vouchers, a) || t.fleet().MayErrAlike(job, vouchers) || t.fleet().AllMarked(job, vouchers) || t.judgeOverruled(job, vouchers) {
		return
	}
	if goesOn(job, f) {
		t.beginNextLeg(job, f)
	}
	if len(f.Output.GetInline()) > 0 {
		t.store.Set(outputs.key().job(IDOf(job)), f.Output.Inline)
	}
	if content.IsBlob(f.Output) {
		t.setLost(f.Output.Sha256, false) // an earlier job may have had the same output
		t.store.Set(producers.key().bytes(f.Output.Sha256).job(IDOf(job)), nil)
	}
	t.useBlob(f.Output, t.batches[job.Batch].Name)
	for _, voucher := range vouchers { // before the findings below, which may take a replay's trust and so change its party
		voucher.VouchedAs = voucher.Party
	}
	t.refuteOverruled(job, a)
	t.exposeFalseDrift(Held{a, job})
	job.OutputPath, job.LastState = f.OutputPath, f.LastState
	result.Interchangeable = ownersOf(game.Leavers(job, vouchers...))
	if result.Owners = ownersOf(vouchers); f.FailedStep != nil {
		result.Outcome, result.Reason = pb.Outcome_OUTCOME_UNRESOLVED, reasonForFailure(*result.FailedStep, vouchers)
	}
	t.end(job, result)
	t.confirm(job, vouchers)
	t.noteAccepted(job, vouchers)
}

// end gives a job its one outcome, and stops the work that nobody needs now.
func (t *tx) end(job *ledgerpb.Job, result *pb.Result) {
	if job.Result != nil {
		return
	}
	job.Result, result.EndedMs = result, t.nowMs
	game.DropObjections(job)
	t.callOff(job)
	b := t.batches[job.Batch]
	job.OutcomeStatement = t.log(outcomeStatement(b.Batch, job, t.legsUpTo, t.workerRecord))
	if IsEarlierLeg(job) {
		t.dirtyBatches.add(b)
		return
	}
	if result.FailedStep != nil || game.Unfinishable(job) != nil {
		t.countFailure(b, job)
	}
	switch result.Outcome {
	case pb.Outcome_OUTCOME_ACCEPTED:
		b.Accepted++
		b.UnreadBy = cmp.Or(b.UnreadBy, unreadBy(b.Batch, job))
	case pb.Outcome_OUTCOME_BOTH_WRONG:
		b.BothWrong++
	default:
		b.Unresolved++
	}
	t.tally(b)
	t.indexOutcome(b.Batch, job)
}

// callOff stops a job's runs and deliveries. Its disputes go on, and so do the runs
// that could show that an accepted result is wrong.
func (t *tx) callOff(job *ledgerpb.Job) {
	t.reconsider(job)
	t.stopNeedlessRuns(job)
}

func (t *tx) stopNeedlessRuns(job *ledgerpb.Job) {
	checks := t.stillChecked(job)
	for _, d := range job.Draws {
		d.Lapsed = d.Lapsed || game.Owed(d) && !slices.ContainsFunc(checks, func(c game.Debt) bool { return c.Draw == d })
	}
	for _, a := range job.Attempts {
		checking := slices.ContainsFunc(checks, func(c game.Debt) bool { return c.Attempt == a || game.Trusted(a) })
		if game.Granted(a) && !checking && !(job.WantsOpponent && game.Trusted(a)) && !t.stopEndless(Held{a, job}) {
			t.takeBack(Held{a, job}, cancelled)
		} else if a.Purpose == game.Delivering || a.Purpose == game.Opening {
			t.withdraw(a)
		}
	}
}

func ownersOf(attempts []*ledgerpb.Attempt) []string {
	names := make([]string, len(attempts))
	for i, a := range attempts {
		names[i] = a.Owner
	}
	slices.Sort(names)
	return slices.Compact(names)
}
