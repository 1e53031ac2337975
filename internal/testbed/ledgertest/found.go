package ledgertest

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Once a machine is found out, no output that rests on a step which it took before passes as sound, until another
// run has borne it out. Any of those steps could have been wrong, so it does not matter whether the output happens to be true.

// A trail is the auditor's own record of whose steps each result rests on, and of who has been found out.
type trail struct {
	leavers map[uint64]uint64         // by heir, the attempt from whose checkpoint it has really gone on
	rests   map[uint32][]ledger.JobID // by worker
	noted   map[uint64]bool           // the attempts that are in rests
	shown   map[uint64]bool           // the attempts that have had a machine found out
	foundAt map[uint32]uint64         // by worker, the first attempt after it was last found out
	horizon uint64                    // the ledger's, before the entry
}

func newTrail() trail {
	return trail{
		leavers: map[uint64]uint64{}, rests: map[uint32][]ledger.JobID{},
		noted: map[uint64]bool{}, shown: map[uint64]bool{}, foundAt: map[uint32]uint64{},
	}
}

func (t trail) clone() trail {
	t.leavers, t.rests, t.noted, t.shown, t.foundAt = maps.Clone(t.leavers), maps.Clone(t.rests), maps.Clone(t.noted), maps.Clone(t.shown), maps.Clone(t.foundAt)
	for w, jobs := range t.rests {
		t.rests[w] = slices.Clip(jobs)
	}
	return t
}

// Inherit takes an honest player's word that it has gone on from another attempt's checkpoint.
func (au *Auditor) Inherit(heir, leaver uint64) { au.leavers[heir] = leaver }

// behind returns an attempt, and the others whose machines have taken steps of its run.
func (au *Auditor) behind(job *ledgerpb.Job, a *ledgerpb.Attempt) []*ledgerpb.Attempt {
	all := []*ledgerpb.Attempt{a}
	for _, b := range job.Attempts {
		if b.Id == au.leavers[a.Id] || b.Finishes == a.Id && b.State == pb.AttemptState_ATTEMPT_STATE_FINISHED {
			all = append(all, au.behind(job, b)...)
		}
	}
	return all
}

// showsUp returns the worker that an attempt has had found out, or 0. With no verdict, a wrong step where every
// delivery looks may be a harmless drift, and a step function may have framed the referee's own worker.
func (au *Auditor) showsUp(l *ledger.Ledger, job *ledgerpb.Job, a *ledgerpb.Attempt) uint32 {
	switch {
	case atFault(job, a.Id):
		return a.Worker
	case a.Refuted == nil, a.Verdict != 0, job.Result.GetRoot() == nil, job.Unsure != "", au.leavers[a.Id] != 0, !referee.MayMiss(job.Spec, a.Refuted):
	case a.FinishedBy != 0 && !au.Deed(a.FinishedBy).Honest():
		return au.behind(job, a)[1].Worker
	case l.Worker(a.Worker).Owner != game.Referee || program.KindOf(job.Spec) == program.Executable:
		return a.Worker
	}
	return 0
}

// checkFoundOut looks at the results that an entry has changed, and at all those of a machine that it has found out.
func (au *Auditor) checkFoundOut(l *ledger.Ledger, store ledger.Reader, changed []*ledgerpb.Job) error {
	jobs := slices.Clone(changed)
	for _, job := range changed {
		for _, a := range job.Attempts {
			if w := au.showsUp(l, job, a); w != 0 && !au.shown[a.Id] {
				au.shown[a.Id], au.foundAt[w] = true, au.horizon
				for _, id := range au.rests[w] {
					jobs = append(jobs, ledger.ReadJob(store, id))
				}
				au.rests[w] = nil
			}
			if holdsResult(job, a) && !au.noted[a.Id] {
				au.noted[a.Id] = true
				for _, b := range au.behind(job, a) {
					au.rests[b.Worker] = append(au.rests[b.Worker], ledger.IDOf(job))
				}
			}
		}
	}
	au.horizon = l.Horizon()
	for _, job := range jobs {
		if err := au.checkRestsOn(store, job); err != nil {
			return err
		}
	}
	return nil
}

func holdsResult(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return a.Root != nil && (bytes.Equal(a.Root, job.Result.GetRoot()) ||
		slices.ContainsFunc(job.Attempts, func(b *ledgerpb.Attempt) bool { return game.RepeatedOutput(b) && bytes.Equal(a.Root, b.Root) }))
}

func (au *Auditor) checkRestsOn(store ledger.Reader, job *ledgerpb.Job) error {
	var tainted *ledgerpb.Attempt
	for _, a := range job.Attempts {
		if !holdsResult(job, a) {
			continue
		}
		found := slices.ContainsFunc(au.behind(job, a), func(b *ledgerpb.Attempt) bool { return b.Id < au.foundAt[b.Worker] })
		switch {
		case found && a.VouchedAs != "":
			tainted = a
		case !found && (a.VouchedAs == "" || a.VouchedAs == game.Referee): // a later run, or a trusted one
			return nil
		}
	}
	if tainted == nil || !passesAsSound(store, job) {
		return nil
	}
	return fmt.Errorf("a machine behind attempt %d is found out, and its output passes as sound, in %s", tainted.Id, Describe(job))
}

// passesAsSound lets off a result that cannot be run again, once the operator has vouched for one of its machines.
func passesAsSound(store ledger.Reader, job *ledgerpb.Job) bool {
	if job.Alarm || job.Recall == pb.Recall_RECALL_OPEN || job.Recall == pb.Recall_RECALL_BLOCKED {
		return false
	}
	vouched := func(a *ledgerpb.Attempt) bool { return a.Id < ledger.ReadWorker(store, a.Worker).VouchedBefore }
	if !ledger.Checkable(store, job) && slices.ContainsFunc(job.Attempts, vouched) {
		return false
	}
	b := ledger.ReadBatchByID(store, job.Batch)
	waits, _ := ledger.ReadBacklog(store, b)
	return !((waits || b.Accepted == 0) && ledger.InBacklog(store)(job))
}
