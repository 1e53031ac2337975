package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The auditor checks the five promises at every entry. The checks here are those
// that need to see beyond the ledger.

// over reports whether every job has closed, and the fleet has let go of it.
func (w *world) over() bool {
	return w.unsubmitted == 0 && w.log.idle && !slices.ContainsFunc(w.workers, func(worker *worker) bool {
		return len(worker.disk.traces) > 0 && worker.up
	})
}

// checkFree objects to a worker freeing a trace that it may yet be asked about.
func (w *worker) checkFree(id workerside.ID) {
	freed := w.disk.traces[id]
	if _, held := w.log.ledger.Attempt(freed.task.Attempt); !held || freed.stopped {
		return
	}
	for other, r := range w.disk.traces {
		if other != id && r.commitment != nil && r.task.Attempt == freed.task.Attempt {
			return
		}
	}
	w.fail(fmt.Errorf("%s freed the trace of attempt %d while its job was open", w.name, freed.task.Attempt))
}

// checkTimeout objects to an honest worker being timed out in fair weather.
func (w *world) checkTimeout(changes ledger.Changes) {
	if !w.weather.fair {
		return
	}
	for _, job := range changes.Jobs {
		for _, a := range job.Attempts {
			if (a.Silent || a.State == pb.AttemptState_ATTEMPT_STATE_TIMED_OUT) && w.honest(a.Worker) {
				w.fail(fmt.Errorf("attempt %d was timed out through no fault of its own, in %s", a.Id, ledgertest.Describe(job)))
			}
		}
	}
}

// checkPairs extends promise 2 to an honest worker that has yet to commit. It
// counts from its grant until it gives the attempt back, lets its lease lapse,
// loses its key, or is put aside by the operator.
func (w *world) checkPairs(e ledger.Entry, changes ledger.Changes) {
	putAside := slices.ContainsFunc(e.Proposal.Commands, func(c *ledgerpb.Command) bool {
		return c.GetTakeAction() != nil || c.GetSetOwner() != nil || c.GetEnrol() != nil
	})
	for _, job := range changes.Jobs {
		if id := ledger.IDOf(job); job.Result != nil && w.log.acceptedBefore[id] == 0 {
			w.log.acceptedBefore[id] = w.log.ledger.Horizon()
		}
		for _, a := range job.Attempts {
			if a.State == ledger.Granted {
				w.log.paired[a.Id] = w.honest(a.Worker)
			} else if a.State != pb.AttemptState_ATTEMPT_STATE_CANCELLED || a.Error != "" || putAside && a.EndedMs == e.NowMs {
				delete(w.log.paired, a.Id)
			}
			if job.Result.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED || !w.log.paired[a.Id] {
				continue
			}
			// A run for a recall is too late to stop the acceptance. It must stop the confirmation.
			if a.Id >= w.log.acceptedBefore[ledger.IDOf(job)] && job.Recall != pb.Recall_RECALL_CONFIRMED {
				continue
			}
			if root, _ := ledgertest.Replay(job.Spec); !bytes.Equal(root, job.Result.Root) {
				w.fail(fmt.Errorf("promise 2: a wrong result was accepted without honest attempt %d, in %s", a.Id, ledgertest.Describe(job)))
			}
		}
	}
}

// retestAfter is how often every worker takes its admission test again.
const retestAfter = 6 * time.Hour

// checkTests objects to an honest machine being kept busy with admission tests.
func (w *world) checkTests(p *ledgerpb.Proposal) {
	tooMany := 100 + int(w.now/retestAfter)
	for _, c := range p.Commands {
		if id := c.GetTested().GetWorker(); id != 0 && w.honest(id) {
			if w.log.tests[id]++; w.log.tests[id] >= tooMany {
				w.fail(fmt.Errorf("worker %d is tested over and over", id))
			}
		}
	}
}

func (w *world) honest(worker uint32) bool {
	return strings.HasPrefix(w.log.ledger.Worker(worker).Name, ledgertest.Honest)
}

func (w *world) checkEnd() {
	if w.err != nil {
		return
	}
	store := w.log.store
	w.fail(w.auditor.Close(w.log.ledger, store))
	for _, n := range w.nodes {
		reloaded := ledger.Load(n.disk.store)
		for _, e := range w.log.entries[n.disk.applied:] {
			reloaded.Apply(n.disk.store, e.Entry)
		}
		if !n.disk.store.Equal(store) {
			w.fail(fmt.Errorf("%s ended with another ledger", n.name))
		}
	}
	w.tally["entries"] = len(w.log.entries)
	for _, v := range ledger.ReadVerdicts(store, nil, nil) {
		w.tally[v.Ruling.Kind.String()]++
	}
	for _, b := range ledger.ReadBatches(store, nil) {
		for _, job := range ledger.ReadJobs(store, b, nil) {
			w.checkJob(b, job)
		}
	}
}

// checkJob objects to a job being given up without need, and counts what it saw.
func (w *world) checkJob(b *ledgerpb.Batch, job *ledgerpb.Job) {
	root, _ := ledgertest.Replay(job.Spec)
	if job.Result.Outcome == pb.Outcome_OUTCOME_UNRESOLVED && b.Stopped == "" && root != nil {
		w.fail(fmt.Errorf("job %s was given up: %s", job.Name, job.Result.Reason))
	}
	w.tally[job.Result.Outcome.String()]++
	for _, d := range job.Disputes {
		w.tally[d.State.String()]++
	}
	for _, a := range job.Attempts {
		w.tally[a.State.String()]++
		if a.Owner == ledger.Referee {
			w.tally["trusted replays"]++
		}
		if a.Refuted != nil {
			w.tally["refuted roots"]++
		}
	}
}
