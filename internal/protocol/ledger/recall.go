package ledger

import (
	"bytes"
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A recall opens an accepted job again, for one more run by another owner. exposure.go
// says when. The job's result never changes. If the new root is the accepted one, the
// recall is over. If it differs, the two are judged as in absence.go, and only the
// referee's refutation of the accepted root can lead to an alarm.

const (
	recallOpen      = pb.Recall_RECALL_OPEN
	recallConfirmed = pb.Recall_RECALL_CONFIRMED
	recallRefuted   = pb.Recall_RECALL_REFUTED
	recallUnchecked = pb.Recall_RECALL_UNCHECKED

	// After this many attempts, a recall is left to a trusted replay.
	maxAttemptsBeforeReplay = MaxAttempts * 3 / 4
	// Or after this many timeouts, each of which takes longer than the last.
	maxTimeoutsBeforeReplay = 6

	ownersToClearColluders = 3
)

// Recalled reports whether a job is accepted, and is being checked again.
func Recalled(job *ledgerpb.Job) bool { return job.Recall == recallOpen }

// recall has an accepted job checked again, unless that could show nothing new.
func (t *tx) recall(job *ledgerpb.Job) {
	if job.Result.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED || job.Audited != nil || job.Alarm || Recalled(job) ||
		overturned(job) || t.enough(job, t.recheckers(job)) || t.batchRecord(job.Batch).DroppedMs != 0 {
		return
	}
	t.reopen(job)
	job.Recall = recallOpen
	for _, a := range job.Attempts {
		if w := t.Worker(a.Worker); trusted(a) && !w.Trusted {
			a.Owner = w.Owner // or it would overrule the new run
		}
	}
	b := t.batches[job.Batch]
	b.OpenRecalls++
	b.Recalls++
	t.dirtyBatches.add(b)
}

// settleRecall is settle for a job that has been recalled.
func (t *tx) settleRecall(job *ledgerpb.Job) {
	if i := slices.IndexFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return t.replays(job, a) }); i >= 0 {
		t.refuteOverruled(job, job.Attempts[i])
	}
	switch recheckers := t.recheckers(job); {
	case recheckers != nil && overturned(job) && !slices.ContainsFunc(recheckers, (*ledgerpb.Attempt).GetSameOutput):
		t.askForOutput(job, recheckers) // a trace can go wrong and still end right
	case t.enough(job, recheckers) && overturned(job):
		t.endRecall(job, recallRefuted)
	case t.enough(job, recheckers):
		t.endRecall(job, recallConfirmed)
		for _, a := range recheckers {
			t.noteVoucher(job, a) // if it is exposed in its turn, the job is recalled again
		}
	case slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return trusted(a) && a.State == failed }):
		t.condemn(job, &pb.Alarm{Reason: "the program fails on a trusted replay"})
	case slices.ContainsFunc(job.Attempts, underWay) || busy(job):
	case len(job.Attempts) >= MaxAttempts, !overturned(job) && !challenged(job) && !t.restsOnColluders(job) && !t.anyRechecker(job, anyOwner):
		t.abandonRecall(job)
	}
}

// recheckers returns the attempts on whose word a recall may end, or nil. They hold
// the one root that stands, and no run is under way that could be the honest one.
func (l *Ledger) recheckers(job *ledgerpb.Job) (recheckers []*ledgerpb.Attempt) {
	if challenged(job) && !overturned(job) {
		return nil
	}
	for _, a := range job.Attempts {
		if stands(job, a) && opposed(job, a) {
			return nil
		}
		if l.replays(job, a) || !trusted(a) && l.vouches(job, a) && l.mayRecheck(job, a.Owner) {
			recheckers = append(recheckers, a)
		}
	}
	if slices.ContainsFunc(job.Attempts, underWay) && !slices.ContainsFunc(recheckers, trusted) {
		return nil
	}
	return recheckers
}

// enough reports whether these recheckers can clear a job's output. One owner's word
// will do, except for proven colluders' results: a wave of their lies is recalled all
// at once, and a few accomplices that have kept clean would be sure to draw some of it.
func (l *Ledger) enough(job *ledgerpb.Job, recheckers []*ledgerpb.Attempt) bool {
	if l.restsOnColluders(job) && !slices.ContainsFunc(recheckers, trusted) {
		return len(ownersOf(recheckers)) >= ownersToClearColluders
	}
	return len(recheckers) > 0
}

// replays reports whether a is a trusted replay that stands, by a worker that is still trusted.
func (l *Ledger) replays(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return trusted(a) && stands(job, a) && l.Worker(a.Worker).Trusted
}

// mayRecheck reports whether an owner's word can end the recall of a job. That of an
// owner in doubt cannot, unless all the others are in doubt too.
func (l *Ledger) mayRecheck(job *ledgerpb.Job, owner string) bool {
	return !vouchedFor(job, owner) && (beyondDoubt(l.owners[owner]) || !l.anyRechecker(job, beyondDoubt))
}

// vouchedFor reports whether a job was accepted on the word of one of an owner's workers.
func vouchedFor(job *ledgerpb.Job, owner string) bool {
	return slices.Contains(job.Result.Owners, owner) || slices.Contains(job.TrustedOwners, owner)
}

// anyRechecker reports whether an owner that did not vouch for a job, and that passes
// a test, has a worker that may be given work.
func (l *Ledger) anyRechecker(job *ledgerpb.Job, test func(*ledgerpb.Owner) bool) bool {
	return slices.ContainsFunc(l.workers, func(w *Worker) bool {
		return !w.Trusted && test(w.owner) && !vouchedFor(job, w.Owner) && l.MayWork(w)
	})
}

func anyOwner(*ledgerpb.Owner) bool { return true }

// barredFromRecall reports whether a run of a recalled job by this owner would be of no use.
func (l *Ledger) barredFromRecall(job *ledgerpb.Job, owner string) bool {
	return Recalled(job) && owner != Referee && !l.mayRecheck(job, owner)
}

// recallNeeds is Needs for a job that has its result.
func (l *Ledger) recallNeeds(job *ledgerpb.Job) Need {
	switch {
	case !Recalled(job) || slices.ContainsFunc(job.Attempts, underWay) || busy(job):
		return Need{}
	case awaitsReplay(job) || len(job.Attempts) >= maxAttemptsBeforeReplay || !l.anyRechecker(job, anyOwner),
		count(job.Attempts, func(a *ledgerpb.Attempt) bool { return a.State == TimedOut }) >= maxTimeoutsBeforeReplay:
		return Need{Replay: true}
	}
	return Need{Runs: 1}
}

// busy reports whether a root that stands owes an answer that is not yet late.
func busy(job *ledgerpb.Job) bool {
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return Awaited(a) && !a.Bypassed && stands(job, a) })
}

// holdsAccepted reports whether a committed the root with which its job was accepted.
func holdsAccepted(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return committed(a) && bytes.Equal(a.Root, job.Result.GetRoot())
}

// challenged reports whether a root other than the accepted one stands.
func challenged(job *ledgerpb.Job) bool {
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return stands(job, a) && !holdsAccepted(job, a) })
}

// overturned reports whether the referee has refuted a job's accepted root. A verdict
// on its holder does not, since a cheat that holds the true root can lose on purpose.
func overturned(job *ledgerpb.Job) bool {
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return holdsAccepted(job, a) && a.Refuted != nil })
}

// redelivered compares an overturned result with the output of the root that won.
func (t *tx) redelivered(job *ledgerpb.Job, a *ledgerpb.Attempt, again *pb.Result) {
	switch {
	case !overturned(job) || !slices.Contains(t.recheckers(job), a):
	case sameOutput(again, job.Result):
		a.SameOutput = true
	default:
		t.condemn(job, &pb.Alarm{Reason: "the referee refuted its root, and another run gave another output"})
	}
}

// abandonRecall gives up on a recall. An output whose root is refuted is never left
// without an alarm, although it may be right.
func (t *tx) abandonRecall(job *ledgerpb.Job) {
	if overturned(job) {
		t.condemn(job, &pb.Alarm{Reason: "the referee refuted its root, and no other run was finished"})
	} else {
		t.endRecall(job, recallUnchecked)
	}
}

// cancelRecalls abandons the open recalls of a batch, which may be nil.
func (t *tx) cancelRecalls(b *Batch) {
	if b == nil || b.OpenRecalls == 0 {
		return
	}
	for _, id := range t.OpenJobs() {
		if job := t.jobs[id]; id.Batch == b.Id && Recalled(job) {
			t.abandonRecall(job)
		}
	}
}

func (t *tx) endRecall(job *ledgerpb.Job, how pb.Recall) {
	if how != recallUnchecked {
		t.confirm(job, t.recheckers(job))
	}
	job.Recall = how
	b := t.batches[job.Batch]
	b.OpenRecalls--
	t.dirtyBatches.add(b)
	t.callOff(job)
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

func (t *tx) batchRecord(id uint32) *ledgerpb.Batch {
	if b := t.batches[id]; b != nil {
		return b.Batch
	}
	return ReadBatchByID(t.store, id)
}

// reopen brings a job that findJob returned back into memory, with its batch, so that
// they can be changed. The job closes again by itself unless it is recalled.
func (t *tx) reopen(job *ledgerpb.Job) {
	if t.batches[job.Batch] == nil {
		t.batches[job.Batch] = &Batch{Batch: t.batchRecord(job.Batch)}
		t.store.Set(liveBatches.key().u32(job.Batch), nil)
	}
	if t.jobs[IDOf(job)] == nil {
		t.store.Set(openJobs.key().job(IDOf(job)), nil)
		t.open(job)
	}
	t.reconsider(job)
}
