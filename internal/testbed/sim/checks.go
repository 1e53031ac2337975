package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The auditor checks the five promises at every entry. The checks here are those
// that need to see beyond the ledger.

// checkFree objects to a worker freeing a trace that it may yet be asked about.
func (w *Worker) checkFree(id workerside.ID) {
	freed := w.disk.traces[id]
	if _, held := w.log.ledger.Attempt(freed.Task.Attempt); !held || freed.stopped {
		return
	}
	for other, r := range w.disk.traces {
		if other != id && r.commitment != nil && r.Task.Attempt == freed.Task.Attempt {
			return
		}
	}
	w.fail(fmt.Errorf("%s freed the trace of attempt %d while its job was open", w.name, freed.Task.Attempt))
}

// checkTimeout counts the honest attempts that were timed out, or taken for silent, though
// their worker was up all along. In fair weather there must be none.
func (n *Night) checkTimeout(changes ledger.Changes) {
	for _, job := range changes.Jobs {
		for _, a := range job.Attempts {
			if !a.Silent && a.State != ledger.TimedOut || !n.honest(a.Worker) {
				continue
			}
			if n.weather.fair {
				n.fail(fmt.Errorf("attempt %d was timed out through no fault of its own, in %s", a.Id, ledgertest.Describe(job)))
			}
			if w := n.worker(a.Worker); w.up && a.Id >= w.upFrom && !n.log.ousted[a.Id] {
				n.tell("honest attempt %d is ousted", a.Id)
				n.log.ousted[a.Id] = true
			}
		}
	}
}

// noteOwedReplays marks the trusted replays that promise 2 required when they were granted.
func (n *Night) noteOwedReplays(changes ledger.Changes) {
	for _, job := range changes.Jobs {
		for _, a := range job.Attempts {
			if _, seen := n.log.owedReplays[a.Id]; !seen && a.Owner == game.Referee {
				n.log.owedReplays[a.Id] = ledgertest.OwedReplay(job) && (len(game.Unheard(job)) > 0 || a.Finishes != 0)
			}
		}
	}
}

// retestAfter is how often every worker takes its admission test again.
const retestAfter = 6 * time.Hour

// checkTests objects to an honest machine being kept busy with admission tests.
func (n *Night) checkTests(p *ledgerpb.Proposal) {
	tooMany := 100 + int(n.now/retestAfter)
	for _, c := range p.Commands {
		if id := c.GetTested().GetWorker(); id != 0 && n.honest(id) {
			if n.log.tests[id]++; n.log.tests[id] >= tooMany {
				n.fail(fmt.Errorf("worker %d is tested over and over", id))
			}
		}
	}
}

func (n *Night) worker(id uint32) *Worker { return n.named[n.Ledger().Worker(id).Name] }

func (n *Night) honest(id uint32) bool { return n.worker(id).home == nil && !n.worker(id).Hostile() }

func (n *Night) checkEnd() {
	if n.err != nil {
		return
	}
	defer n.failOnPanic()
	store := n.Store
	n.fail(n.auditor.Close(n.log.ledger, store))
	for _, node := range n.nodes {
		reloaded := ledger.Load(node.disk.store)
		for _, e := range n.log.entries[node.disk.applied:] {
			reloaded.Apply(node.disk.store, e.Entry)
		}
		if !node.disk.store.whole().Equal(store.whole()) {
			n.fail(fmt.Errorf("%s ended with another ledger", node.name))
		}
	}
	n.tally["entries"] = n.log.length
	for _, v := range ledger.ReadVerdicts(store, nil, nil) {
		n.tally[v.Ruling.Kind.String()]++
	}
	for _, b := range ledger.ReadBatches(store, nil) {
		for _, job := range ledger.ReadRecords(store, b, nil) {
			n.checkJob(b, job)
		}
	}
}

// checkJob objects to a job being given up without need, and counts what it saw.
func (n *Night) checkJob(b *ledgerpb.Batch, job *ledgerpb.Job) {
	root, _ := ledgertest.Replay(job.Spec)
	if job.Result.Outcome == pb.Outcome_OUTCOME_UNRESOLVED && !game.Agreed(job) && b.Stopped == "" && root != nil && (job.Spec.Leg == nil || !job.Alarm) {
		n.fail(fmt.Errorf("job %s was given up: %s", job.Name, ledgertest.Describe(job)))
	}
	// An honest run that was late must be heard.
	if wrong := job.Result.Root != nil && !bytes.Equal(root, job.Result.Root); wrong && b.Stopped == "" && !job.Alarm && job.Recall != pb.Recall_RECALL_REFUTED &&
		slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return a.Late && bytes.Equal(a.Root, root) && n.honest(a.Worker) }) {
		n.fail(fmt.Errorf("promise 2: a late honest root was not heard, in %s", ledgertest.Describe(job)))
	}
	n.tally[job.Result.Outcome.String()]++
	if job.StartFreed && job.Recall != pb.Recall_RECALL_UNSPECIFIED {
		n.tally["legs recalled whose starts are freed"]++
	}
	if game.IsEarlierLeg(job) && job.Alarm {
		n.tally["earlier legs with an alarm"]++
	}
	for _, d := range job.Disputes {
		n.tally[d.State.String()]++
	}
	for _, a := range job.Attempts {
		n.tally[a.State.String()]++
		if a.Owner == game.Referee && a.Finishes == 0 {
			n.tally["trusted replays"]++
		}
		if a.Span != nil {
			n.tally["spans in all"]++
		}
		if a.Refuted != nil {
			n.tally["refuted roots"]++
		}
	}
}
