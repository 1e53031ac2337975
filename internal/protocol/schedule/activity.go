package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/throughput"
)

// This file tells a person what the leader has heard of the runs. It changes nothing.

// Claim returns how far an attempt says that it is, and its worker's node, if it is running.
func (s *Scheduler) Claim(attempt uint64) (_ throughput.Claim, node uint32, running bool) {
	h, ok := s.ledger.Attempt(attempt)
	if !ok || int(h.Worker) > len(s.workers) {
		return throughput.Claim{}, 0, false
	}
	w := s.worker(h.Worker)
	if a := w.attempt(attempt); a != nil && a.running(w) {
		return a.claim(), w.node, true
	}
	return throughput.Claim{}, 0, false
}

func (a *attempt) running(w *worker) bool { return w.present && a.started && a.State == ledger.Granted }

func (a *attempt) claim() throughput.Claim {
	return throughput.Claim{Job: a.Job, Step: a.step, Ran: a.ran}
}

// Activities returns what the fleet is doing for each batch that has started a job and has not ended.
func (s *Scheduler) Activities() map[uint32]*throughput.Activity {
	all, owed := map[uint32]*throughput.Activity{}, s.TrustedHoursOwed()
	var first []uint32 // only these count on slots that are idle, or trusted
	for _, b := range s.ledger.Batches() {
		if ledger.Running(b.Batch) && b.Started > 0 {
			if len(first) < fewBatches {
				first = append(first, b.Id)
			}
			all[b.Id] = throughput.NewActivity(b.Batch)
			all[b.Id].TrustedOwed = scale(time.Hour, owed[b.Name])
		}
	}
	busy := map[uint32]int{} // one worker's slots, by batch
	for w := range each(s, s.active) {
		idle := w.usableSlots()
		for _, a := range w.attempts {
			if activity := all[a.Job.Batch]; activity != nil && a.running(w) {
				activity.AddRun(a.claim())
			} else if activity != nil {
				activity.AddJob(a.Job)
			}
		}
		clear(busy)
		for _, a := range w.queue {
			if idle <= 0 {
				break
			}
			busy[a.Job.Batch]++
			idle = max(idle-w.width(a.Job), 0)
		}
		for _, id := range first {
			busy[id] += s.queues[id].runsIn(idle)
		}
		for id, runs := range busy {
			if activity := all[id]; activity == nil {
				continue
			} else if s.working(w) && !w.Trusted && slices.ContainsFunc(activity.Batch.Programs, w.Admitted) {
				activity.AddSlots(w.Party(), runs)
			} else if s.working(w) && w.Trusted {
				activity.TrustedSlots += runs
			}
		}
	}
	return all
}
