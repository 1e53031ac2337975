package ledger

import (
	"iter"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A recall opens an accepted job again, for more runs. The job's result never changes.
// A recall has one or more of three reasons, and ends when none is left.
//
//	doubted  somebody who vouched was wrong elsewhere  ends on a third party's word
//	audited  a person asked for a check                ends on a trusted replay
//	lost     no node has the output any more           ends when anybody delivers it
//
// Package trust decides what is doubted, recheck.go whose word counts, and lost.go what is lost.

const (
	// The job takes attempts, or waits for some.
	recallOpen = pb.Recall_RECALL_OPEN
	// No attempt could help at present. The job closes, so that no worker has to keep its
	// trace, and it opens again by itself. Meanwhile its batch is not whole.
	recallBlocked = pb.Recall_RECALL_BLOCKED

	// These say how the latest recall ended.
	recallConfirmed = pb.Recall_RECALL_CONFIRMED
	recallRefuted   = pb.Recall_RECALL_REFUTED
)

// Recalled reports whether a job is accepted, and is being run again.
func Recalled(job *ledgerpb.Job) bool { return game.Recalled(job) }

// Undecided reports whether a job takes runs, because it has no outcome or is recalled.
func Undecided(job *ledgerpb.Job) bool { return game.Undecided(job) }

func recallPending(job *ledgerpb.Job) bool { return Recalled(job) || job.Recall == recallBlocked }

// recall has an accepted job checked by a third party, unless that could show nothing new.
func (t *tx) recall(job *ledgerpb.Job) {
	if job.Yields {
		job.Yields = false
		t.reopen(job)
	}
	// A job whose inputs are gone can never be cleared, so its recall waits for the operator.
	gone := game.Agreed(job) && !job.Alarm && !t.recallable(job) && t.fleet().NeedsVouching(job) && !game.Overturned(job)
	// A job may inherit an alarm while it is audited. If its replay then differs, only this lets the audit end.
	if (t.recallable(job) || gone || job.Audited && Recalled(job)) && !job.Doubted && !t.clearedAlready(job) {
		job.Doubted, job.InputsGone = true, gone
		countAfresh(job)
		t.openRecall(job)
	}
}

// audit has accepted jobs replayed on trusted workers. A job that has had a trusted replay is not replayed again.
func (t *tx) audit(c *ledgerpb.Audit) {
	for _, index := range c.Jobs {
		job := t.findJob(JobID{c.Batch, index})
		if !t.recallable(job) || slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return t.replays(job, a) && !game.FailedAsWitness(job, a) }) {
			continue
		}
		if !job.Audited || !c.Unasked && (job.Recall == recallBlocked || job.AuditUnasked) {
			job.Audited, job.AuditUnasked = true, c.Unasked
			countAfresh(job)
			t.openRecall(job)
		}
	}
}

// countAfresh gives a new reason for a recall its own attempts. What kept earlier runs from ending may have passed.
func countAfresh(job *ledgerpb.Job) {
	job.GivenUp, job.Unrepeated = false, false
	job.AttemptsBeforeRecall, job.DrawsBeforeRecall = uint32(len(job.Attempts)), uint32(len(job.Draws))
}

func (t *tx) recallable(job *ledgerpb.Job) bool {
	return game.Agreed(job) && !job.Alarm && Checkable(t.store, job)
}

func (t *tx) openRecall(job *ledgerpb.Job) {
	t.reopen(job)
	t.borrowInputs(job)
	for _, a := range job.Attempts {
		if w := t.Worker(a.Worker); game.Trusted(a) && !trust.StillReplay(w.Worker, job, a) {
			w.demote(a)
		}
	}
	job.NeedsReplay = job.NeedsReplay || t.fleet().BadlyFinished(job)
	t.updateParties(job)
	if !recallPending(job) {
		t.batches[job.Batch].Recalls++
	}
	t.setRecall(job, recallOpen)
}

// settleRecall is settle for a job whose recall is open.
func (t *tx) settleRecall(job *ledgerpb.Job) {
	job.Doubted = job.Doubted && !t.believedAgain(job)
	t.recheck(job)
	if job.OpponentFrom != 0 && job.AuditUnasked && (job.Doubted || t.outputLost(job)) {
		t.forgetSearch(job) // a liar's verdict must not hold up a check, so it comes afterwards
	}
	if SeeksOpponent(job) && len(game.RecentAttempts(job)) == 0 && !t.lacksOpponent(job) {
		t.forgetSearch(job) // the liar has been convicted elsewhere, so any witness will do
	}
	t.askForLostOutput(job)
	if job.AuditUnasked && t.remedy(job).Kind != game.Replay {
		job.Audited, job.AuditUnasked = false, false // it has raised no doubt, so it must not block the batch
	}
	inProgress := game.ExpectedRuns(job) > 0 || game.Busy(job)
	switch {
	case !t.hasReason(job):
		t.endRecall(job)
	case t.remedy(job).Kind != game.Block || inProgress && !t.Parked(job.Spec):
		t.setRecall(job, recallOpen)
	case game.Contradicted(job) && job.Doubted:
		t.condemn(job, anotherOutput)
	case game.Overturned(job) && job.Doubted:
		// The output may still be right, but no run that stands supports it.
		t.condemn(job, "the referee refuted its root, and no other run was finished")
	default:
		state := recallBlocked
		if t.stopNeedlessRuns(job); t.remedy(job).Kind != game.Block { // a late replay is a debt only until it is called off
			state = recallOpen
		}
		t.setRecall(job, state)
	}
}

func (l *Ledger) remedy(job *ledgerpb.Job) game.Want { return l.gameOf(job).Remedy() }

// believedAgain reports whether the operator has answered the doubts on which a recall that cannot be run rests.
func (l *Ledger) believedAgain(job *ledgerpb.Job) bool {
	return job.InputsGone && !l.fleet().NeedsVouching(job)
}

func (l *Ledger) hasReason(job *ledgerpb.Job) bool {
	return job.Doubted || job.Audited || l.outputLost(job)
}

func (t *tx) endRecall(job *ledgerpb.Job) {
	job.Yields = false
	t.callOff(job)
	switch {
	case job.OverturnedMs != 0:
		t.setRecall(job, recallRefuted)
	case t.cleared(job, t.recheckers(job)):
		t.setRecall(job, recallConfirmed)
	default: // an audit was cancelled, or one of the first two parties has restored the output
		t.setRecall(job, pb.Recall_RECALL_UNSPECIFIED)
	}
}

// setRecall is the only place where the state of a recall changes.
func (t *tx) setRecall(job *ledgerpb.Job, state pb.Recall) {
	b := t.batches[job.Batch]
	t.dirtyBatches.add(b)
	if Recalled(job) {
		b.OpenRecalls--
	}
	if job.Recall = state; Recalled(job) {
		b.OpenRecalls++
	} else {
		t.callOff(job)
	}
	if k := pendingRecalls.key().job(IDOf(job)); recallPending(job) {
		t.restOn(job)
		put(t.store, k, &ledgerpb.PendingRecall{
			Blocked: !Recalled(job), Checking: job.Doubted || job.Audited, Replay: t.remedy(job).Kind == game.Replay, OnlyAudited: job.Audited && !job.Doubted,
			InputsGone: job.InputsGone, GivenUp: job.GivenUp, Unrepeated: job.Unrepeated, Yields: t.Yields(job),
			LegOf: job.LegOf, AwaitsStart: t.awaitsStart(job),
		})
	} else {
		t.store.Delete(k)
	}
	t.askForStart(job)
}

// cancelAudits gives up the checks of a batch's results that were only asked for. Nobody can give
// up a recall that has another reason. A result that an exposed liar vouched for would then pass for
// a good one, in its own batch and in all that were built on it, and other jobs may wait for a lost output.
func (t *tx) cancelAudits(batch uint32) {
	for _, id := range readJobIDs(t.store, pendingRecalls.key().u32(batch)) {
		if job := t.findJob(id); job.Audited && !SeeksOpponent(job) {
			job.Audited, job.OpponentFrom = false, 0 // it may have taken the place of that search
			if t.openRecall(job); !t.hasReason(job) {
				t.endRecall(job)
			}
		}
	}
}

// ReadPendingRecalls yields the recalls that are open or blocked, in one batch or, if
// that is zero, in all.
func ReadPendingRecalls(r Reader, batch uint32) iter.Seq2[JobID, *ledgerpb.PendingRecall] {
	prefix := pendingRecalls.within(batch)
	return func(yield func(JobID, *ledgerpb.PendingRecall) bool) {
		for k, data := range r.Scan(prefix, prefix.end()) {
			if !yield(lastJobID(k), decode[ledgerpb.PendingRecall](k, data)) {
				return
			}
		}
	}
}

// findJob returns a job as it stands in the middle of an entry, open or not, or nil.
func (t *tx) findJob(id JobID) *ledgerpb.Job {
	if job := t.jobs[id]; job != nil {
		return job
	}
	if job := t.closed[id]; job != nil {
		return job // the store does not have its latest changes yet
	}
	return ReadJob(t.store, id)
}

// reopen brings a job that findJob returned back into memory, with its batch, so that
// they can be changed. The job closes again by itself unless it is recalled.
func (t *tx) reopen(job *ledgerpb.Job) {
	if t.batches[job.Batch] == nil {
		t.enliven(t.batchRecord(job.Batch))
		t.toldBatches.add(job.Batch)
		t.store.Set(liveBatches.key().u32(job.Batch), nil)
	}
	if t.jobs[IDOf(job)] == nil {
		t.store.Set(openJobs.key().job(IDOf(job)), nil)
		t.open(job)
	}
	t.reconsider(job)
}
