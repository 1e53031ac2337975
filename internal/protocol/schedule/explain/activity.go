package explain

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/placement"
	"github.com/twinstep/twinstep/internal/protocol/view"
)

// This file tells a person what the leader has heard of the runs. It changes nothing.

// Heard is what a worker last said of an attempt.
type Heard struct {
	Step                    uint64
	Ran                     time.Duration
	Node                    uint32
	Running, Away, SetAside bool
}

// LastHeard returns nothing unless the worker holds the attempt.
func (s Status) LastHeard(worker uint32, attempt uint64) Heard {
	if worker > 0 && int(worker) <= len(s.Workers) {
		w := s.Workers[worker-1]
		if a := w.Attempt(attempt); a != nil {
			return Heard{Step: a.Step, Ran: a.Ran, Node: w.Node, Running: running(a, w), Away: a.Granted() && !w.Present, SetAside: a.SetAside && w.Present}
		}
	}
	return Heard{}
}

func running(a *estimate.Attempt, w *estimate.Worker) bool {
	return w.Present && a.Started && a.Granted()
}

// Activities returns what the fleet is doing for each batch that has started a job and has not ended.
func (s Status) Activities() map[uint32]view.Activity {
	all, owed := map[uint32]view.Activity{}, s.TrustedHoursOwed()
	var first []*estimate.Queue // only these count on slots that are idle
	for _, q := range slices.Concat(s.Line.All, s.Line.Met) {
		if b := q.Batch; b.Running && b.Started > 0 {
			if all[b.Id] = b.NewActivity(estimate.Scale(time.Hour, owed[b.Name])); len(first) < placement.FewBatches {
				first = append(first, q)
			}
		}
	}
	busy := map[*estimate.Queue]int{} // one worker's slots
	for _, w := range s.Active {
		for _, a := range w.Attempts {
			if activity, shown := all[a.Job.Batch]; shown && running(a, w) {
				activity.AddRun(&a.Job.Job, a.Step, a.Ran)
			} else if shown {
				activity.AddJob(&a.Job.Job)
			}
		}
		clear(busy)
		idle := w.UsableSlots()
		for _, a := range w.Queue {
			if idle <= 0 {
				break
			}
			busy[a.Job.Queue]++
			idle = max(idle-w.Width(a.Job), 0)
		}
		for _, q := range first {
			busy[q] += q.RunsIn(idle)
		}
		for q, runs := range busy {
			if activity, shown := all[q.Batch.Id]; shown && s.Working(w) && (w.Trusted || slices.ContainsFunc(q.Batch.Programs, w.Admitted)) {
				activity.AddSlots(&w.Worker, runs)
			}
		}
	}
	s.Looks += len(s.Active) + len(s.Line.All)
	return all
}
