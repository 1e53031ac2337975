package patience

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/view"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// The ledger accepts nothing while a member of a pair is unheard. This file decides how long that member has to
// make the run itself, before a trusted worker does. Either is safe at any time, so it is all a matter of cost.

// Barren counts the latest heirs of w's member that have added nothing to its run.
func Barren(job *estimate.Job, w *estimate.Worker) (heirs int) {
	signed := -1
	for _, a := range job.Recent() {
		switch sections := a.Sections; {
		case a.WorkerID != w.Id && !(a.Interchangeable && a.Owner == w.OwnerName):
		case signed < 0 || a.Interchangeable && sections > signed:
			heirs, signed = 0, sections
		default:
			heirs++
		}
	}
	return heirs
}

// OutOfHeirs reports whether w's member has had its chances. A hostile one could otherwise use up a job's attempts.
func OutOfHeirs(job *estimate.Job, w *estimate.Worker) bool {
	if w.Owner.Interchangeable {
		most := barrenInterchangeableHeirs
		// An heir must first redo the steps since the last checkpoint, and may be lost before it is past them.
		if last := job.Attempts[max(len(job.Attempts)-barrenInterchangeableHeirs, 0):]; slices.ContainsFunc(last, func(a *estimate.Attempt) bool { return a.Inherits && a.Sections > 0 }) {
			most *= 2
		}
		return Barren(job, w) >= most || job.RecentAttempts >= view.MaxAttempts/2
	}
	return Barren(job, w) >= barrenHeirs
}

// AwaitsHeir reports whether an interchangeable owner is expected to take up a run. Nobody is drawn meanwhile, since a
// draw for the leaver's prefix would not count for the heir's root.
func (s *Supervisor) AwaitsHeir(job *estimate.Job) bool {
	return job.IsUnheard && slices.ContainsFunc(job.Unheard, func(d view.Debt) bool { return movable(job.Attempt(d.Attempt)) && !s.outOfPatienceWith(job, d) })
}

func movable(a *estimate.Attempt) bool { return a != nil && a.Interchangeable && a.Is(view.Closed) }

// outOfPatience reports whether one of a job's debts should be left to a trusted replay. It may still be paid
// for as long as the job waits for that.
func (s *Supervisor) outOfPatience(job *estimate.Job) bool {
	return s.outOfPatienceWith(job, job.Unheard...)
}

func (s *Supervisor) outOfPatienceWith(job *estimate.Job, debts ...view.Debt) bool {
	q := job.LiveQueue()
	if q == nil || s.Now < RollCall {
		return false
	}
	run := s.LongestRun(job)
	// A debtor that is there gets the time to free a slot, if the batch can spare that.
	grace := s.graceForAbsence(q)
	ample := max(grace, min(estimate.AbsentAfter+run, s.Backlog(q)/2))
	return slices.ContainsFunc(debts, func(d view.Debt) bool {
		a := job.Attempt(d.Attempt)
		switch {
		case d.Draw >= 0 && !s.partyCanRun(d.Party, job):
			return s.Now-s.At(job.Draws[d.Draw].SinceMs) > grace
		case d.Draw >= 0:
			p := s.Party(d.Party)
			if s.IsOutranked(q) && slices.ContainsFunc(p.Workers, func(w *estimate.Worker) bool { return w.Urgent > 0 }) {
				p.ExcusedUntil = s.Now + estimate.AbsentAfter
			}
			// A wrong estimate of a batch's runs makes many draws lapse together, and an honest party has to work through them.
			return s.Now >= p.ExcusedUntil && s.Now-max(s.At(job.Draws[d.Draw].SinceMs+job.Draws[d.Draw].AllowedMs), p.InheritedAt) > ample
		case a == nil, a.Committed:
			return true
		}
		w, waited := a.Worker, s.Now-s.At(a.SinceMs)
		switch {
		case a.Granted():
			return !w.Present || s.crawls(a) || waited > max(estimate.Scale(run, estimate.AboutAsFast), min(2*max(run, estimate.Milliseconds(a.AllowedMs)), s.Backlog(q)/2)) && !s.onlyLong(a, run)
		case OutOfHeirs(job, w):
			return true
		case a.Interchangeable: // its owner may have to start a new machine
			return waited > max(ample, run/4, min(run, replacedWithin))
		case a.HasOpener || a.WasLate && !a.TimedOut && a.Partial: // it has been waited for already
			return true
		case a.KeyChanges != w.KeyChanges || !w.MayWork:
			return true
		case !s.Working(w):
			return waited > grace
		}
		return waited > ample
	})
}

// CheckDebts finds the jobs whose wait is over, and counts the runs that each owner has lost and still owes.
func (s *Supervisor) CheckDebts() {
	for _, o := range s.Owners {
		o.Unheard = 0
	}
	for _, p := range s.Parties {
		p.Newcomers.Unheard, p.Unheard = 0, 0
	}
	s.OwedReplays = 0
	for _, e := range s.Troubled.Entries {
		if !e.Job.IsUnheard {
			continue
		} else if s.awaitsWorkers(e.Job) {
			e.Job.UnheardAt = s.Now
			continue
		}
		for _, d := range e.Job.Unheard {
			if a := e.Job.Attempt(d.Attempt); Forfeited(a) && !a.Granted() {
				s.Party(d.Party).Unheard++
				for _, b := range a.Worker.Budgets {
					b.Unheard += s.Timing(e.Job).Load(e.Job)
				}
			}
		}
		if !s.Replays.Has(e.Job) {
			s.fileWants(e.Job)
		}
		if !s.Replays.Has(e.Job) || s.CanReplay(e.Job) {
			e.Job.UnheardAt = s.Now
			// No replay is asked for before a job has a root, so trusted workers could not catch up on it.
			s.OwedReplays += min(e.Job.Roots, 1) * int(estimate.Cores(e.Job))
		} else if s.Now-e.Job.UnheardAt > s.boundOnDebt(e.Job)/2 && s.debtorsAreBusy(e.Job) {
			e.Job.UnheardAt = s.Now
		} else if s.Now-e.Job.UnheardAt > s.boundOnDebt(e.Job) && !s.Full() {
			e.Job.UnheardAt = s.Now
			s.giveUp(e.Job)
		}
	}
}

func (s *Supervisor) giveUp(job *estimate.Job) {
	giveUp := &ledgerpb.GiveUp{Batch: job.Batch, Index: job.Index, Leg: job.Spec.Leg.GetNumber(), After: uint32(len(job.Attempts))}
	s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_GiveUp{GiveUp: giveUp}})
}

// checkAccused puts off a replay that is only for a liar's sake, if no trusted worker has taken it in time.
// It also has a recall blocked that lacks a third party, if no trusted worker can run it.
func (s *Supervisor) checkAccused(job *estimate.Job) {
	wait := timeToReturn
	if recall := !job.OnlyAccuses; recall && s.CanReplay(job) {
		return
	} else if recall || job.Executable && !s.CanReplay(job) {
		wait = estimate.AbsentAfter // or any liar could hold up its batch by keeping silent
	}
	if s.Now-job.AccusedAt > wait && s.Audits.Has(job) && !s.Full() {
		s.giveUp(job)
	}
}

// ReviewGivenUp takes up each job that was given up, if a trusted worker that is online could now run it.
func (s *Supervisor) ReviewGivenUp(rules *view.Rules) {
	ended := s.NewQueue(view.Batch{})
	ended.Closed = true
	for v, recall := range rules.GivenUp() {
		if job := estimate.NewJob(cmp.Or(s.Queues[v.Batch], ended), v); !s.Full() && (recall && s.CanReplay(job) || !recall && s.mayOppose(job)) {
			takeBack := &ledgerpb.GiveUp{Batch: v.Batch, Index: v.Index, TakeBack: true}
			s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_GiveUp{GiveUp: takeBack}})
		}
	}
}

// mayOppose reports whether no replay is waiting, and a trusted worker could run a job that has closed.
// It need not be admitted yet, since it is tested only on the programs of batches that have work.
func (s *Supervisor) mayOppose(job *estimate.Job) bool {
	return len(s.Replays.Entries)+len(s.Audits.Entries) == 0 && !job.Parked && slices.ContainsFunc(s.Trusted, func(w *estimate.Worker) bool {
		untested := w.FitToCheck(w.Capacity, job.Spec) == fit.Unadmitted && w.TrustedWith(job.Spec)
		return w.Trusted && s.Working(w) && (untested || s.CanRun(w, job))
	})
}

// debtorsAreBusy reports whether all who owe a job a root are still making runs that they had before. An honest
// worker cannot pay until those end, however long they are. A staller gains only the time that it has for them.
func (s *Supervisor) debtorsAreBusy(job *estimate.Job) bool {
	busy := func(w *estimate.Worker, earlier func(*estimate.Attempt) bool) bool {
		return s.Working(w) && slices.ContainsFunc(w.Queue, func(a *estimate.Attempt) bool { return a.Started && a.Job != job && earlier(a) }) &&
			!slices.ContainsFunc(w.Queue, func(a *estimate.Attempt) bool { return a.Started && a.Job == job })
	}
	return !slices.ContainsFunc(job.Unheard, func(d view.Debt) bool {
		if owing := job.Attempt(d.Attempt); owing != nil {
			return !busy(owing.Worker, func(a *estimate.Attempt) bool { return a.Id < owing.Id })
		}
		return d.Draw < 0 || !slices.ContainsFunc(s.Party(d.Party).Workers, func(w *estimate.Worker) bool {
			return busy(w, func(a *estimate.Attempt) bool {
				return a.Began <= s.At(job.Draws[d.Draw].SinceMs+job.Draws[d.Draw].AllowedMs)
			})
		})
	})
}

// awaitsWorkers reports whether a job has long waited for something other than a trusted worker. Its debts then
// count against nobody. They may last for ever, or only the owners that they would hold back may be able to end them.
func (s *Supervisor) awaitsWorkers(job *estimate.Job) bool {
	return job.LiveQueue() != nil && !s.Replays.Has(job) && s.Stranded(job) && job.Wants.Replay().Class != view.Patient
}

// boundOnDebt returns how long a job waits for a root while no trusted worker can run it.
func (s *Supervisor) boundOnDebt(job *estimate.Job) time.Duration {
	runs := float64(LongGrace)
	if slices.ContainsFunc(job.Attempts, func(a *estimate.Attempt) bool { return a.Granted() }) {
		runs = giveUpAfterDeadlines
	}
	return max(leastBoundOnDebt, estimate.Scale(s.LongestRun(job), runs))
}

// Forfeited reports whether a debt is its worker's doing. A drift is not, and nor is a run that the cluster
// called off. A draw that lapsed has no attempt, and is not either: its party may be honest and busy.
func Forfeited(a *estimate.Attempt) bool {
	return a != nil && (a.WasLate || a.TimedOut || a.GaveBack || a.Refuted) && !a.Judged
}
