package ledger

import (
	"bytes"
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"

	"github.com/twinstep/twinstep/internal/protocol/reputation"
)

// A worker's drift rate is a moving average over about this many runs. Past
// one half it is benched, until it has passed this many tests in a row.
const (
	driftWindow       = 16
	passesAfterBench  = 3
	benchedDriftMilli = 500
)

// Admitted reports whether a worker's runs of a program count. The pool on the
// coordinators is what the others are tested against.
func (w *Worker) Admitted(program []byte) bool {
	a := w.Admission(program)
	return w.Owner == Referee || a != nil && a.PassesNeeded == 0
}

// Admission returns a worker's record for a program, or nil if it has never
// been tested on it.
func (w *Worker) Admission(program []byte) *pb.Admission {
	for _, a := range w.Admissions {
		if bytes.Equal(a.Program, program) {
			return a
		}
	}
	return nil
}

// Benched reports whether a worker is kept from a program because it drifts.
func (w *Worker) Benched() bool {
	return slices.ContainsFunc(w.Admissions, func(a *pb.Admission) bool { return a.PassesNeeded > 0 })
}

// Suspect reports whether a worker has earned enough suspicion to get less work.
func (w *Worker) Suspect() bool { return w.Suspicion() >= reputation.Suspect }

// Suspicion returns a worker's own suspicion plus its probation, in thousandths.
func (w *Worker) Suspicion() uint32 {
	if !w.Newcomer {
		return w.SuspicionMilli
	}
	return w.SuspicionMilli + reputation.Probation(w.owner.Convictions, w.owner.Proven, w.Vouched)
}

func (t *tx) tested(c *ledgerpb.Tested) {
	w := t.Worker(c.Worker)
	if w == nil || w.Admission(c.Program).GetTestedMs() != c.AfterMs {
		return
	}
	a := w.Admission(c.Program)
	if a == nil {
		a = &pb.Admission{Program: c.Program, PassesNeeded: 1}
		w.Admissions = append(w.Admissions, a)
	}
	a.TestedMs = max(t.nowMs, a.TestedMs+1)
	switch {
	case !c.Passed:
		// One failure is bad luck. After more, one pass would be too.
		a.Failures++
		a.PassesNeeded = max(a.PassesNeeded, min(a.Failures, passesAfterBench))
	case a.PassesNeeded == 1:
		a.PassesNeeded, a.Failures, a.DriftMilli = 0, 0, a.DriftMilli/2
	case a.PassesNeeded > 1:
		// The wait between tests grows only for a worker that fails most of them.
		a.PassesNeeded--
		a.Failures -= min(a.Failures, 1)
	}
	t.dirtyWorkers.add(w)
}

func (t *tx) suspect(worker uint32, amount uint32) {
	w := t.Worker(worker)
	w.SuspicionMilli = reputation.Raise(w.SuspicionMilli, amount)
	t.dirtyWorkers.add(w)
}

// suspectOfOutage is suspect for a timeout or a give-back. One outage fails all the
// attempts that a worker holds, and only the first of them counts.
func (t *tx) suspectOfOutage(a *ledgerpb.Attempt, amount uint32) {
	if w := t.Worker(a.Worker); a.Id >= w.OutageHorizon {
		w.OutageHorizon = t.Horizon()
		t.suspect(w.Id, amount)
	}
}

// Fades returns how often suspicion has faded with time.
func (l *Ledger) Fades() uint64 { return l.counters.Fades }

func (t *tx) fade(c *ledgerpb.Fade) {
	if c.After != t.counters.Fades {
		return
	}
	t.counters.Fades++
	for _, w := range t.workers {
		if w.SuspicionMilli > 0 {
			w.SuspicionMilli = reputation.Fade(w.SuspicionMilli)
			t.dirtyWorkers.add(w)
		}
	}
}

// RecordOf returns an owner's record, as the leader last logged it.
func RecordOf(owner *ledgerpb.Owner) reputation.Record {
	return reputation.Record{Confirmed: owner.Confirmed, Lost: owner.Lost}
}

func (t *tx) rate(c *ledgerpb.Rate) {
	if owner := t.owners[c.Owner]; owner != nil {
		owner.Confirmed, owner.Lost = c.Confirmed, c.Lost
		t.dirtyOwners.add(owner)
	}
}

func (t *tx) noteDrift(w *Worker, program []byte) {
	w.Drifts++
	if a := w.Admission(program); a != nil {
		a.DriftMilli += (1000 - a.DriftMilli) / driftWindow
		if a.DriftMilli > benchedDriftMilli {
			a.PassesNeeded = passesAfterBench
		}
	}
	t.dirtyWorkers.add(w)
}

func (t *tx) convict(w *Worker) {
	if w.Faults++; w.Hold != pb.Hold_HOLD_CONVICTED {
		if !t.recentlyConvicted(w.owner) {
			w.owner.Convictions = 0
		}
		w.owner.Convictions++
		w.owner.ConvictedMs = t.nowMs
		t.dirtyOwners.add(w.owner)
		t.detain(w, pb.Hold_HOLD_CONVICTED)
		t.review(w)
	}
	t.dirtyWorkers.add(w)
}

func (t *tx) recentlyConvicted(owner *ledgerpb.Owner) bool {
	return owner.Convictions > 0 && t.nowMs-owner.ConvictedMs < reputation.ConvictionMemory.Milliseconds()
}

// pardon gives a worker a fresh start. Its faults and its drift stay on record.
func (t *tx) pardon(w *Worker) {
	if w.Hold == pb.Hold_HOLD_CONVICTED && w.owner.Convictions > 0 {
		w.owner.Convictions--
		t.dirtyOwners.add(w.owner)
	}
	w.Hold, w.SuspicionMilli, w.Newcomer = pb.Hold_HOLD_UNSPECIFIED, 0, false
}

// credit updates the standing of those who worked on a job, as it closes.
func (t *tx) credit(job *ledgerpb.Job) {
	accepted := job.Result.Outcome == pb.Outcome_OUTCOME_ACCEPTED
	for _, a := range job.Attempts {
		switch w := t.Worker(a.Worker); {
		case a.Released:
		case !accepted && a.State == failed: // nothing shows that the program did not
			w.SuspicionMilli -= min(w.SuspicionMilli, reputation.ForGivingBack)
			t.dirtyWorkers.add(w)
		case !accepted:
		case refuted(a):
		case a.State == failed:
			t.suspect(a.Worker, reputation.ForLostRoot)
		case committed(a) && !a.Silent:
			if w.Vouched++; w.Vouched == 1 {
				w.owner.Proven++
				t.dirtyOwners.add(w.owner)
			}
			w.SuspicionMilli = reputation.Fade(w.SuspicionMilli)
			if admission := w.Admission(job.Spec.Program); admission != nil {
				admission.DriftMilli = admission.DriftMilli * (driftWindow - 1) / driftWindow
			}
			t.dirtyWorkers.add(w)
		}
	}
}
