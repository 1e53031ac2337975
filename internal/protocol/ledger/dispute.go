package ledger

import (
	"cmp"
	"fmt"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/reputation"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// MaxAsks is how many of its questions a worker is sent at a time, oldest attempt first.
const MaxAsks = 256

func (t *tx) ask(a *ledgerpb.Attempt, purpose ledgerpb.Purpose, q *pb.Question) {
	t.withdraw(a)
	game.Ask(a, purpose, q)
	a.SinceMs = t.ClockMs()
}

func (t *tx) withdraw(a *ledgerpb.Attempt) {
	for _, state := range evidenceContent(a.Finding.GetRuling()) {
		t.releaseBlob(state)
	}
	if a.Purpose == game.Naming {
		t.countDisputes(t.attempts[a.Id].Job, -1)
	}
	game.Withdraw(a)
	t.told.add(a.Worker)
}

// awaited returns an attempt only if it still owes an answer to this question. So a late or repeated answer does
// nothing.
func (t *tx) awaited(id uint64, serial uint32) (Held, bool) {
	h, ok := t.attempts[id]
	return h, ok && game.Awaited(h.Attempt) && h.Serial == serial
}

func (t *tx) openDisputes(job *ledgerpb.Job) {
	for _, a := range job.Attempts {
		if game.Obstructs(job, a) {
			t.breakOff(Held{a, job}, pb.DisputeState_DISPUTE_STATE_ABANDONED)
		}
	}
	for a, b := range t.gameOf(job).Pairs() {
		d := &pb.Dispute{Left: a.Id, Right: b.Id, State: pb.DisputeState_DISPUTE_STATE_OPEN}
		job.Disputes = append(job.Disputes, d)
		t.countDisputes(job, +1)
		t.indexDispute(job)
		t.playRound(d, t.gameOf(job).Opening(a, b))
	}
}

func (t *tx) playRound(d *pb.Dispute, q *pb.Question) {
	d.Rounds = append(d.Rounds, &pb.Round{FirstState: q.FirstState, LastState: q.LastState, AskedMs: t.nowMs})
	t.ask(t.attempts[d.Left].Attempt, game.Disputing, q)
	t.ask(t.attempts[d.Right].Attempt, game.Disputing, q)
}

func (t *tx) answered(c *ledgerpb.Answered) {
	h, ok := t.awaited(c.Attempt, c.Serial)
	if !ok {
		return
	}
	if t.reconsider(h.Job); judgedByOutput(h.Job) {
		t.answeredOlder(h, c.Finding)
		return
	}
	h.Job.Unsure = cmp.Or(h.Job.Unsure, c.Finding.GetUnsure())
	switch f := c.Finding; {
	case f.GetRuling().GetKind() == pb.VerdictKind_VERDICT_KIND_BAD_PROOF:
		t.badProof(h, f.Ruling)
	case h.Purpose == game.DeliveringEarly && f.GetFailedCheck() == nil:
		t.answeredEarly(h, f)
	case f.GetFailure() != "":
		t.stopAsking(h) // the worker did answer, so it earns no suspicion
		t.noteUnanswerable(h, "the referee could not judge its answer: "+f.Failure)
	case f.GetExcuse() != "":
		t.fallSilent(h)
		t.noteUnanswerable(h, "it could not answer the referee: "+f.Excuse)
	case f == nil || f.Unavailable || h.Purpose == game.Opening && f.Opened == nil:
		t.fallSilent(h)
	case h.Purpose == game.Opening:
		t.opened(h, f.Opened)
	case h.Purpose == game.Disputing:
		t.weigh(h, f)
	case h.Purpose == game.Witnessing:
		t.witnessed(h, f.Summary)
	case h.Purpose == game.Naming:
		t.named(h, f.Ruling)
	case h.Purpose == game.SpotCheck:
		t.withdraw(h.Attempt)
		if f.FailedCheck != nil {
			t.suspect(h.Worker, reputation.ForGarbage)
		}
	case f.FailedCheck != nil:
		// The check shows that the root itself is wrong, whoever holds it.
		t.withdraw(h.Attempt)
		for _, a := range h.Job.Attempts {
			if game.CommitmentOf(h.Attempt).HeldBy(a) && a.Refuted == nil {
				t.refute(Held{a, h.Job}, f.FailedCheck)
			}
		}
	case f.Output != nil || f.FailedStep != nil:
		t.withdraw(h.Attempt)
		t.delivered(h.Job, h.Attempt, f)
	default:
		t.fallSilent(h)
	}
}

func (t *tx) silence(c *ledgerpb.Silence) {
	if h, ok := t.awaited(c.Attempt, c.Serial); ok && h.Purpose == game.DeliveringEarly {
		t.answeredEarly(h, nil)
		t.reconsider(h.Job)
	} else if ok && c.Unjudged {
		t.stopAsking(h) // but its worker did answer, so it earns no suspicion
		t.reconsider(h.Job)
	} else if ok {
		t.reconsider(h.Job)
		t.fallSilent(h)
	}
}

// bypass lets a job go on without a late answer, while the question stays open. The worker is not penalised, so the
// leader may do this early. It is logged so that the next leader does not begin the wait again.
func (t *tx) bypass(c *ledgerpb.Bypass) {
	if h, ok := t.awaited(c.Attempt, c.Serial); ok {
		game.Bypass(h.Attempt)
		t.reconsider(h.Job)
	}
}

func (t *tx) fallSilent(h Held) {
	t.suspectOfOutage(h.Attempt, reputation.ForTimeout)
	t.stopAsking(h)
}

func (t *tx) stopAsking(h Held) {
	t.breakOff(h, pb.DisputeState_DISPUTE_STATE_ABANDONED)
	game.Silence(h.Attempt)
}

func (t *tx) badProof(h Held, ruling *pb.Ruling) {
	rounds := 1
	if d := game.DisputeOf(h.Job, h.Attempt); d != nil {
		rounds = len(d.Rounds)
	}
	t.breakOff(h, pb.DisputeState_DISPUTE_STATE_RULED)
	if h.Verdict != 0 {
		t.suspect(h.Worker, reputation.ForGarbage) // in the spot check that follows a verdict
		return
	}
	t.rule(h, ruling, rounds)
}

// weigh keeps one side's finding and, once both are in, ends the round.
func (t *tx) weigh(h Held, f *pb.Finding) {
	game.Answer(h.Attempt, f)
	t.told.add(h.Worker)
	for _, state := range evidenceContent(f.Ruling) {
		t.useBlob(state, t.batches[h.Job.Batch].Name)
	}
	d := game.DisputeOf(h.Job, h.Attempt)
	left, right := t.attempts[d.Left], t.attempts[d.Right]
	if left.Finding == nil || right.Finding == nil {
		return
	}
	next, onLeft, onRight := referee.Compare(h.Job.Spec, h.Question, left.Finding, right.Finding)
	if next != nil {
		t.playRound(d, next)
		return
	}
	if onLeft == nil && onRight == nil {
		// One side has evaded the question, and the answers do not show which. judgeInAbsence decides from their
		// outlines.
		t.breakOff(h, pb.DisputeState_DISPUTE_STATE_ABANDONED)
		return
	}
	t.breakOff(h, pb.DisputeState_DISPUTE_STATE_RULED)
	t.rule(left, onLeft, len(d.Rounds))
	t.rule(right, onRight, len(d.Rounds))
	if game.BothWrong(h.Job, left.Attempt, right.Attempt) {
		t.end(h.Job, &pb.Result{
			Outcome: pb.Outcome_OUTCOME_BOTH_WRONG,
			Reason:  fmt.Sprintf("both workers were wrong at step %d", trace.InWholeRun(h.Job.Spec, onLeft.Step)),
		})
	}
}

// breakOff withdraws an attempt's question, and ends its dispute if it has one.
func (t *tx) breakOff(h Held, state pb.DisputeState) {
	d := game.DisputeOf(h.Job, h.Attempt)
	if d == nil {
		t.withdraw(h.Attempt)
		return
	}
	d.State = state
	t.countDisputes(h.Job, -1)
	for _, id := range []uint64{d.Left, d.Right} {
		if side := t.attempts[id]; id == h.Id || side.Purpose == game.Disputing { // a witness goes on
			t.withdraw(side.Attempt)
		}
	}
}

// rule issues the verdict on an attempt, if there is a ruling. It refutes that
// attempt alone: a cheat that holds the true root can lose on purpose.
func (t *tx) rule(h Held, ruling *pb.Ruling, rounds int) {
	if ruling == nil || h.StopAfter != 0 && ruling.Step > h.StopAfter { // it may have failed there because it was told to
		return
	}
	t.counters.Verdict++
	h.Verdict, h.VerdictKind = t.counters.Verdict, ruling.Kind
	t.indexVerdict(h)
	w := t.Worker(h.Worker)
	if isFault(ruling) {
		put(t.store, evidence.key().u64(h.Verdict), ruling.Evidence)
		for _, state := range evidenceContent(ruling) {
			t.useBlob(state, t.batches[h.Job.Batch].Name)
		}
		t.keepEvidence(h, ruling.Evidence)
		t.findFault(h)
	} else {
		if q := referee.SpotCheck(h.Job.Spec, ruling.Step, t.rand.Uint64()); q != nil {
			t.ask(h.Attempt, game.SpotCheck, q)
		}
		t.findDrift(h, ruling)
	}
	put(t.store, verdicts.key().u32(h.Job.Batch).u64(h.Verdict), &pb.Verdict{
		Id: h.Verdict, Batch: t.batches[h.Job.Batch].Name, Job: h.Job.Name, Attempt: h.Id,
		Worker: w.Name, Owner: w.Owner, Rounds: uint32(rounds), IssuedMs: t.nowMs,
		Ruling: &pb.Ruling{
			Kind: ruling.Kind, Step: trace.InWholeRun(h.Job.Spec, ruling.Step), Before: ruling.Before, Claimed: ruling.Claimed, Correct: ruling.Correct, Place: ruling.Place,
			InAbsence: ruling.InAbsence,
		},
	})
}

func (t *tx) countDisputes(job *ledgerpb.Job, change int) {
	b := t.batches[job.Batch]
	b.OpenDisputes = uint32(int(b.OpenDisputes) + change)
	t.dirtyBatches.add(b)
}

func isFault(r *pb.Ruling) bool { return r != nil && r.Kind != pb.VerdictKind_VERDICT_KIND_DRIFT }

// evidenceContent returns what a ruling's evidence needs, besides the job's input and program.
func evidenceContent(r *pb.Ruling) []*pb.Content {
	return append([]*pb.Content{r.GetEvidence().GetChunks()}, r.GetEvidence().GetAnswer().GetStates()...)
}
