package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// Referee is the owner of every trusted replay.
	Referee = "referee"

	// MaxAttempts is where a job that keeps losing its workers is given up.
	MaxAttempts = 64
	// So no owner can do that alone.
	maxAttemptsOfOneOwner = MaxAttempts / 2

	// One delivery in this many also has a stretch drawn at random re-run.
	sampleOneIn = 16
)

// settle takes every step that a job's attempts allow. It looks only at how
// things stand, so the order in which they came about cannot matter.
func (t *tx) settle(job *ledgerpb.Job) {
	if t.jobs[IDOf(job)] == nil {
		return
	}
	if job.Result == nil {
		if reason := t.deadEnd(job); reason != "" {
			t.end(job, &pb.Result{Outcome: pb.Outcome_OUTCOME_UNRESOLVED, Reason: reason})
			return
		}
		if vouchers := t.agreement(job); vouchers != nil {
			t.askForOutput(job, vouchers)
		}
	}
	if Recalled(job) {
		t.settleRecall(job)
	}
	// Disputes go on after acceptance, to name those who were only refuted.
	if job.Result == nil || job.Result.Outcome == pb.Outcome_OUTCOME_ACCEPTED {
		t.openDisputes(job)
	}
	if job.Result == nil || Recalled(job) {
		t.judgeInAbsence(job)
	} else if !slices.ContainsFunc(job.Attempts, questioned) {
		sharers := sharersOfWrongRoots(job)
		t.credit(job)
		t.close(job)
		t.warnOf(sharers)
	}
}

// stands reports whether an attempt has committed a root and is not refuted.
// Only a ruling on it, steps that the referee re-ran, or a trusted replay refutes it:
// never silence, and never a majority.
func stands(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	if !committed(a) || refuted(a) {
		return false
	}
	return trusted(a) || !slices.ContainsFunc(job.Attempts, func(replay *ledgerpb.Attempt) bool {
		return trusted(replay) && stands(job, replay) && differ(a, replay)
	})
}

// vouches reports whether an attempt counts in favour of its root. A spare does not,
// and nor does a convicted worker's attempt, though both still block every other root.
func (l *Ledger) vouches(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return stands(job, a) && !Spare(job, a) && l.believed(l.Worker(a.Worker))
}

// agreement returns the attempts on whose word a job may be accepted, or nil.
// It takes two owners, and that no other root stands: otherwise two colluders
// would outvote an honest worker.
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
	if job.Audited != nil { // an audit wants the referee's word alone
		if !slices.ContainsFunc(vouchers, trusted) {
			return nil
		}
		return vouchers
	}
	if len(vouchers) < 2 || len(ownersOf(vouchers)) < 2 || awaitsReplay(job) {
		return nil
	}
	// A run that is still under way may be the one honest worker's, however slow.
	if slices.ContainsFunc(job.Attempts, underWay) && !slices.ContainsFunc(vouchers, trusted) {
		return nil
	}
	return vouchers
}

// awaitsReplay reports whether only a trusted replay can move a job on: it was
// drawn for one, or two attempts say that its program fails. If one were enough, a
// worker could send a whole night to the few trusted ones.
func awaitsReplay(job *ledgerpb.Job) bool {
	return !replayed(job) && (job.Drawn || count(job.Attempts, func(a *ledgerpb.Attempt) bool { return a.State == failed }) >= 2)
}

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
	for _, a := range job.Attempts {
		if trusted(a) && a.State == failed {
			return "on a trusted replay, " + a.Error
		}
	}
	if len(job.Attempts) < MaxAttempts || slices.ContainsFunc(job.Attempts, questioned) {
		return ""
	}
	if need := l.Needs(job); need.Runs > 0 || need.Replay {
		return fmt.Sprintf("no result after %d attempts", MaxAttempts)
	}
	return ""
}

// askForOutput has one of the vouchers deliver, unless one is at it. A trusted
// replay does not wait for a worker.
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
		t.ask(latest, delivery, referee.Delivery(job.Spec, t.rand.IntN(sampleOneIn) == 0, t.rand.Uint64()))
	}
}

// delivered accepts a's output if a is still among those who agree.
func (t *tx) delivered(job *ledgerpb.Job, a *ledgerpb.Attempt, f *pb.Finding) {
	output, files := f.Output, f.Files
	if Recalled(job) {
		t.redelivered(job, a, &pb.Result{Output: output, Files: files})
	}
	vouchers := t.agreement(job)
	if job.Result != nil || !slices.Contains(vouchers, a) {
		return
	}
	if len(output.Inline) > 0 {
		t.store.Set(outputs.key().job(IDOf(job)), output.Inline)
	}
	t.useBlob(output, t.batches[job.Batch].Name)
	t.refuteOverruled(job, a)
	job.OutputPath = f.OutputPath
	for _, voucher := range vouchers {
		voucher.VouchedAs = voucher.Owner
	}
	t.end(job, &pb.Result{
		Outcome: pb.Outcome_OUTCOME_ACCEPTED,
		Output:  &pb.Content{Sha256: output.Sha256, Size: output.Size},
		Files:   files,
		Root:    a.Root,
		Owners:  ownersOf(vouchers),
	})
	t.confirm(job, vouchers)
	if job.Audited != nil {
		t.compareWithAudited(Held{a, job})
	} else {
		t.indexVouchers(job)
		t.noteAccepted(job, vouchers)
	}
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
	b.Failed += uint32(count(job.Attempts, func(a *ledgerpb.Attempt) bool { return trusted(a) && a.State == failed }))
	switch result.Outcome {
	case pb.Outcome_OUTCOME_ACCEPTED:
		b.Accepted++
	case pb.Outcome_OUTCOME_BOTH_WRONG:
		b.BothWrong++
	default:
		b.Unresolved++
	}
	t.tally(b)
	t.indexOutcome(b.Batch, job)
	t.stopIfHopeless(b)
}

// callOff stops a job's runs and deliveries. Its disputes go on.
func (t *tx) callOff(job *ledgerpb.Job) {
	t.reconsider(job)
	for _, a := range job.Attempts {
		if underWay(a) {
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
