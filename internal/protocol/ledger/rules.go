package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// Referee is the owner of every trusted replay.
	Referee = roster.Referee

	// MaxAttempts is where a job that keeps losing its workers is given up.
	MaxAttempts = 64
	// One party may fail a job this many times, so that it cannot use up all of the job's attempts alone.
	maxFailuresOfOneParty = MaxAttempts / 2
	// A draw whose party never starts uses up no attempt, so draws have a limit of their own.
	maxDraws = 2 * MaxAttempts
	// So that one party cannot use those up either, it rests from a job once more than this many have lapsed.
	lapsesBeforeRest = 4
	// Once this many runs of a job have given one refuted root, their parties rest from it. The rest doubles with each
	// further run, up to a limit, so that the job still ends if nobody else comes.
	repeatsBeforeRest          = 4
	firstRestMs, restDoublings = 60_000, 4
)

// settle applies every rule that a job's attempts allow. It looks only at the current state of the job, so the
// order of the events that led there cannot matter.
func (t *tx) settle(job *ledgerpb.Job) {
	if t.jobs[IDOf(job)] == nil {
		return
	}
	if job.Result == nil {
		if reason := t.deadEnd(job); reason != "" {
			t.end(job, &pb.Result{Outcome: pb.Outcome_OUTCOME_UNRESOLVED, Reason: reason})
			return
		}
		if vouchers := t.agreement(job); t.mayErrAlike(job, vouchers) {
			job.NeedsReplay = true
		} else if vouchers != nil && !t.judgeOverruled(job, vouchers) {
			t.askForOutput(job, vouchers)
		}
	}
	if Recalled(job) {
		t.settleRecall(job)
	}
	// Disputes go on after acceptance, to name those who were only refuted.
	if job.Result == nil || Agreed(job) {
		t.openDisputes(job)
	} else {
		t.settleUnended(job)
	}
	if Undecided(job) {
		t.judgeInAbsence(job)
	} else if !t.hearLateRoots(job) && idle(job) && len(t.stillChecked(job)) == 0 && !t.seekOpponent(job) {
		if !Agreed(job) && len(Debts(job)) > 0 { // an input is lost, so the report must ask for an audit in place of the check
			job.GivenUp = true
		}
		sharers := sharersOfWrongRoots(job)
		escaped := slices.DeleteFunc(slices.Clone(job.Attempts), func(a *ledgerpb.Attempt) bool { return !unjudged(Held{a, job}) })
		t.credit(job)
		t.close(job)
		t.warnOf(job, sharers)
		t.recallOfUnjudged(escaped...)
	}
}

// idle reports whether nobody has a run to make for a job, or an answer to give.
func idle(job *ledgerpb.Job) bool {
	return !slices.ContainsFunc(job.Attempts, questioned) && !slices.ContainsFunc(job.Attempts, granted) && !slices.ContainsFunc(job.Draws, Owed)
}

// stands reports whether an attempt has committed a root and is not refuted.
// Only a ruling on it, steps that the referee re-ran, or a trusted replay refutes it:
// never silence, and never a majority.
func stands(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	if !committed(a) || refuted(a) {
		return false
	}
	return trusted(a) || !slices.ContainsFunc(job.Attempts, func(replay *ledgerpb.Attempt) bool {
		// A replay may have flipped a bit. If it cannot be questioned, the other root is the witness against it.
		return trusted(replay) && stands(job, replay) && differ(a, replay) && (!replay.Silent || holdsAccepted(job, replay))
	})
}

// vouches reports whether an attempt counts in favour of its root. A convicted
// worker's attempt does not, though it still blocks every other root.
func (l *Ledger) vouches(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	w := l.Worker(a.Worker)
	return stands(job, a) && !w.Barred() && !l.ShutOut(job, w) && !disowned(w.Worker, a)
}

// agreement returns the attempts on whose word a job may be accepted, or nil. At least two must agree, and no other
// root may stand. Without the second condition, two colluders could outvote an honest worker.
func (l *Ledger) agreement(job *ledgerpb.Job) []*ledgerpb.Attempt {
	var first *ledgerpb.Attempt
	var vouchers []*ledgerpb.Attempt
	for _, a := range job.Attempts {
		if !stands(job, a) {
			continue
		}
		if first == nil {
			first = a
		} else if differ(first, a) {
			return nil
		}
		if l.vouches(job, a) {
			vouchers = append(vouchers, a)
		}
	}
	if l.checksLacking(job, vouchers) > 0 || awaitsReplay(job) {
		return nil
	}
	// A root that is still owed may be the one honest worker's.
	if (expectedRuns(job) > 0 || len(Debts(job)) > 0) && !slices.ContainsFunc(vouchers, trusted) {
		return nil
	}
	return vouchers
}

// awaitsReplay reports whether only a trusted replay can move a job on.
func awaitsReplay(job *ledgerpb.Job) bool { return job.NeedsReplay && !replayed(job) }

// replayed reports whether a trusted replay of a job stands.
func replayed(job *ledgerpb.Job) bool {
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return trusted(a) && stands(job, a) })
}

// opposed reports whether a root other than a's stands.
func opposed(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return slices.ContainsFunc(job.Attempts, func(b *ledgerpb.Attempt) bool { return differ(a, b) && stands(job, b) })
}

// deadEnd returns why a job can never be accepted, if that is so.
func (l *Ledger) deadEnd(job *ledgerpb.Job) string {
	if job.Cancelled {
		return "the job was cancelled"
	}
	if job.GivenUp {
		return "a worker that was given the job has not been heard, and no trusted worker could run it instead"
	}
	if replay := unfinishable(job); replay != nil {
		return "two parties and a trusted replay could not finish it: " + replay.Error
	}
	if !Exhausted(job) || slices.ContainsFunc(job.Attempts, questioned) {
		return ""
	}
	if need := l.Needs(job); need.Runs > 0 || need.Replay {
		reason := fmt.Sprintf("no result after %d attempts", len(job.Attempts))
		if replayed(job) && !slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return !trusted(a) && platform.Decides(a.Platform, job.Spec) }) {
			reason += ": the program's two builds differ, and no worker ran the native one"
		}
		return reason
	}
	return ""
}

// Exhausted reports whether a job has had all the attempts, or all the draws, that it may.
func Exhausted(job *ledgerpb.Job) bool {
	return len(RecentAttempts(job)) >= MaxAttempts || recentDraws(job) >= maxDraws
}

// RecentAttempts returns those that count toward a job's limits. Each new reason for a recall starts the count again.
func RecentAttempts(job *ledgerpb.Job) []*ledgerpb.Attempt {
	return job.Attempts[job.AttemptsBeforeRecall:]
}

func recentDraws(job *ledgerpb.Job) int { return len(job.Draws) - int(job.DrawsBeforeRecall) }

// askForOutput asks one of the vouchers for the output, unless one has been asked already. If one of them is a
// trusted replay, it is asked even while an untrusted worker still owes the output.
func (t *tx) askForOutput(job *ledgerpb.Job, vouchers []*ledgerpb.Attempt) {
	vouchers = slices.DeleteFunc(vouchers, unresponsive)
	if i := slices.IndexFunc(vouchers, func(a *ledgerpb.Attempt) bool {
		return trusted(a) && (available(a) || a.Purpose == delivery)
	}); i >= 0 {
		vouchers = vouchers[i : i+1]
	}
	var latest *ledgerpb.Attempt // the likeliest to be online
	for _, a := range vouchers {
		if a.Purpose == delivery {
			return
		}
		if available(a) && (latest == nil || a.EndedMs >= latest.EndedMs) {
			latest = a
		}
	}
	if latest != nil {
		// A job stays in the sample, or colluders could leave it by not answering the first time.
		steps := Steps(job, latest)
		job.Sampled = t.rand.IntN(referee.SampleOneIn(job.Spec, steps)) == 0 || job.Sampled
		t.ask(latest, delivery, referee.Delivery(job.Spec, steps, job.Sampled, t.drawStretch(job, latest)))
	}
}

// drawStretch returns the number that chooses the stretch of a sampled delivery. A root gets only one, or a colluder
// could keep silent about a stretch that would expose it, and leave another to its accomplice.
func (t *tx) drawStretch(job *ledgerpb.Job, a *ledgerpb.Attempt) uint64 {
	draw := t.rand.Uint64()
	for _, other := range job.Attempts {
		if other.StretchDraw != nil && !differ(a, other) {
			return *other.StretchDraw
		}
	}
	if job.Sampled {
		a.StretchDraw = &draw
	}
	return draw
}

// delivered ends a job with a's output or failure, if a is still among those who agree.
func (t *tx) delivered(job *ledgerpb.Job, a *ledgerpb.Attempt, f *pb.Finding) {
	result := &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Files: f.Files, FailedStep: f.FailedStep, Root: a.Root, Steps: a.Steps}
	if f.Output != nil {
		result.Output = &pb.Content{Sha256: f.Output.Sha256, Size: f.Output.Size}
	}
	if Recalled(job) {
		t.redelivered(job, a, result)
	}
	vouchers := t.agreement(job)
	if job.Result != nil || !slices.Contains(vouchers, a) || t.mayErrAlike(job, vouchers) || t.judgeOverruled(job, vouchers) {
		return
	}
	if len(f.Output.GetInline()) > 0 {
		t.store.Set(outputs.key().job(IDOf(job)), f.Output.Inline)
	}
	if content.IsBlob(f.Output) {
		t.setLost(f.Output.Sha256, false) // an earlier job may have had the same output
		t.store.Set(producers.key().bytes(f.Output.Sha256).job(IDOf(job)), nil)
	}
	t.useBlob(f.Output, t.batches[job.Batch].Name)
	t.refuteOverruled(job, a)
	t.exposeFalseDrift(Held{a, job})
	job.OutputPath, job.LastState = f.OutputPath, f.LastState
	for _, voucher := range vouchers {
		voucher.VouchedAs = voucher.Party
	}
	if result.Owners = ownersOf(vouchers); f.FailedStep != nil {
		result.Outcome, result.Reason = pb.Outcome_OUTCOME_UNRESOLVED, reasonForFailure(*f.FailedStep, vouchers)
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
	t.callOff(job)
	b := t.batches[job.Batch]
	job.OutcomeStatement = t.log(outcomeStatement(b.Batch, job, t.workerRecord))
	if result.FailedStep != nil || unfinishable(job) != nil {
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
	keepLate, checks := t.wantsLateRuns(job), t.stillChecked(job)
	for _, d := range job.Draws {
		d.Lapsed = d.Lapsed || Owed(d) && !slices.ContainsFunc(checks, func(c Debt) bool { return c.Draw == d })
	}
	for _, a := range job.Attempts {
		checking := slices.ContainsFunc(checks, func(c Debt) bool { return c.Attempt == a || trusted(a) })
		if granted(a) && !(a.Late && keepLate) && !checking {
			t.takeBack(Held{a, job}, cancelled)
		} else if a.Purpose == delivery {
			t.withdraw(a)
		}
	}
}

func trusted(a *ledgerpb.Attempt) bool { return a.Owner == Referee }

func differ(a, b *ledgerpb.Attempt) bool { return !bytes.Equal(a.Root, b.Root) }

func ownersOf(attempts []*ledgerpb.Attempt) []string {
	names := make([]string, len(attempts))
	for i, a := range attempts {
		names[i] = a.Owner
	}
	slices.Sort(names)
	return slices.Compact(names)
}
