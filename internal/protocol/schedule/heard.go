package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// The ledger accepts nothing while a member of a pair is unheard. This file decides how long that member has to
// make the run itself, before a trusted worker does. Either is safe at any time, so it is all a matter of cost.

// fileDebts offers a job to those who owe it a root.
func (s *Scheduler) fileDebts(job *ledgerpb.Job, open bool) {
	var debts []game.Debt
	if open {
		debts = game.Unheard(job)
	}
	s.unheard.set(job, len(debts) > 0, s.now)
	for _, d := range debts {
		s.stir(s.party(d.Party))
		if a := d.Attempt; a == nil {
			s.party(d.Party).legacies.set(job, true, s.now)
		} else if game.Is(a, game.Closed) && a.Interchangeable {
			s.owner(a.Owner).legacies.set(job, true, s.now)
		} else if game.Is(a, game.Closed) {
			s.worker(a.Worker).legacies.set(job, true, s.now)
		}
	}
}

// grantToHeir plans a run that w or its party owes, and reports whether it did.
func (s *Scheduler) grantToHeir(w *worker) bool {
	for _, p := range []*pool{&w.legacies, &w.owner.legacies, &s.partyOf(w).legacies} {
		for i := 0; i < min(len(p.entries), maxSearch); i++ {
			filed := p.shuffleTo(s.rand, i)
			job, q := filed.job, s.queues[filed.job.Batch]
			if !s.unheard.has(job) || q == nil {
				p.set(job, false, 0)
				i--
			} else if s.fits(w, job) && s.ledger.MayInherit(job, w.Worker) && s.worthInheriting(q, job, w, filed.since) {
				for _, p := range []*pool{p, &s.unheard, &s.replays, &q.undrawn} {
					p.set(job, false, 0)
				}
				s.partyOf(w).inheritedAt = s.now
				s.grant(q, job, w, q.priority() >= s.line.topPriority, 0) // with the shortest deadline, or a staller would have a long one twice
				return true
			}
		}
	}
	return false
}

// worthInheriting reports whether w's run is likely to spare a replay, without holding up the batch.
func (s *Scheduler) worthInheriting(q *queue, job *ledgerpb.Job, w *worker, filedAt time.Duration) bool {
	// That a machine is leaving comes with its heartbeat, which the log can overtake. It would use up its own run's heirs meanwhile.
	// The log dates the loss by its last tick, which in a quiet cluster is long past.
	if n := len(job.Attempts); w.owner.Interchangeable && n > 0 && job.Attempts[n-1].Worker == w.Id && s.now-max(filedAt, s.at(job.Attempts[n-1].SinceMs)) < heartbeatLag {
		return false
	} else if !s.canReplay(job) {
		return barren(job, w) < barrenHeirsWithNoReplay
	} else if outOfHeirs(job, w) {
		return false
	}
	if w.owner.Interchangeable && w.slowness <= maxAllowedSlowness {
		// The loss says nothing of this machine.
		return !s.poorPlace(w, job, 2*(s.now-s.at(job.Attempts[len(job.Attempts)-1].SinceMs)), len(s.party(w.Party()).workers))
	}
	// Close to the end, another party's check is a surer run than that of a worker which has just lost this one.
	return s.inTime(w, job, s.backlog(q)) || ledger.Commitments(job) > 0 && s.replaysAreBehind()
}

// barren counts the latest heirs of w's member that have added nothing to its run.
func barren(job *ledgerpb.Job, w *worker) (heirs int) {
	signed := -1
	for _, a := range game.RecentAttempts(job) {
		switch sections := game.PrefixOf(a).Sections(); {
		case a.Worker != w.Id && !(a.Interchangeable && a.Owner == w.Owner):
		case signed < 0 || a.Interchangeable && sections > signed:
			heirs, signed = 0, sections
		default:
			heirs++
		}
	}
	return heirs
}

// outOfHeirs reports whether w's member has had its chances. A hostile one could otherwise use up a job's attempts.
func outOfHeirs(job *ledgerpb.Job, w *worker) bool {
	if w.owner.Interchangeable {
		most := barrenInterchangeableHeirs
		// An heir must first redo the steps since the last checkpoint, and may be lost before it is past them.
		if last := job.Attempts[max(len(job.Attempts)-barrenInterchangeableHeirs, 0):]; slices.ContainsFunc(last, func(a *ledgerpb.Attempt) bool { return a.Inherits != 0 && a.Prefix != nil }) {
			most *= 2
		}
		return barren(job, w) >= most || len(game.RecentAttempts(job)) >= game.MaxAttempts/2
	}
	return barren(job, w) >= barrenHeirs
}

// awaitsHeir reports whether an interchangeable owner is expected to take up a run. Nobody is drawn meanwhile, since a
// draw for the leaver's prefix would not count for the heir's root.
func (s *Scheduler) awaitsHeir(job *ledgerpb.Job) bool {
	return s.unheard.has(job) && slices.ContainsFunc(game.Unheard(job), func(d game.Debt) bool { return movable(d) && !s.outOfPatienceWith(job, d) })
}

// keepsSlotsForHeirs reports whether a small owner is about to need heirs. A machine's replacement would otherwise
// fill up with new runs just before, and the heirs would wait for those to end.
func (s *Scheduler) keepsSlotsForHeirs(o *owner) bool {
	w := o.leaver
	return o.Interchangeable && w != nil && !w.present && len(w.queue)*placesPerPassedJob > o.offered && s.now-w.leftAt < absentAfter && s.usualRun(w.queue[0].Job) >= longRun
}

func movable(d game.Debt) bool {
	return d.Attempt.GetInterchangeable() && game.Is(d.Attempt, game.Closed)
}

func (s *Scheduler) replaysAreBehind() bool {
	return s.trustedSlots > 0 && s.owedReplays > s.trustedSlots
}

// costsReplays reports whether an owner has lately cost more replays than it has had results, while the trusted workers
// are behind. It then starts only jobs that nobody else will, and its party ranks last if it has no other owner. That ends when they catch up.
func (s *Scheduler) costsReplays(o *owner) bool {
	return o.unheard+o.replayed > max(o.confirmed, leastLoad) && s.replaysAreBehind()
}

// longestRun returns how long a job's run is thought to take, or has taken.
func (s *Scheduler) longestRun(job *ledgerpb.Job) time.Duration {
	run := s.timing(job).expected(job)
	for _, a := range job.Attempts {
		run = max(run, time.Duration(a.RunUs)*time.Microsecond)
	}
	return run
}

// outOfPatience reports whether one of a job's debts should be left to a trusted replay. It may still be paid
// for as long as the job waits for that.
func (s *Scheduler) outOfPatience(job *ledgerpb.Job) bool {
	return s.outOfPatienceWith(job, game.Unheard(job)...)
}

func (s *Scheduler) outOfPatienceWith(job *ledgerpb.Job, debts ...game.Debt) bool {
	q := s.queues[job.Batch]
	if q == nil || s.now < rollCall {
		return false
	}
	run := s.longestRun(job)
	// A debtor that is there gets the time to free a slot, if the batch can spare that.
	grace := s.graceForAbsence(q)
	ample := max(grace, min(absentAfter+run, s.backlog(q)/2))
	return slices.ContainsFunc(debts, func(d game.Debt) bool {
		a := d.Attempt
		switch {
		case d.Draw != nil && !s.partyCanRun(d.Party, job):
			return s.now-s.at(d.Draw.SinceMs) > grace
		case d.Draw != nil:
			p := s.party(d.Party)
			if q.priority() < s.line.topPriority && slices.ContainsFunc(p.workers, func(w *worker) bool { return w.urgent > 0 }) {
				p.excusedUntil = s.now + absentAfter
			}
			// A wrong estimate of a batch's runs makes many draws lapse together, and an honest party has to work through them.
			return s.now >= p.excusedUntil && s.now-max(s.at(d.Draw.SinceMs+d.Draw.AllowedMs), p.inheritedAt) > ample
		case a == nil, a.State == ledger.Committed:
			return true
		}
		w, waited := s.worker(a.Worker), s.now-s.at(a.SinceMs)
		switch {
		case a.State == ledger.Granted:
			late := w.attempt(a.Id)
			if !w.present || late == nil {
				return !w.present
			}
			return s.crawls(late) || waited > max(scale(run, aboutAsFast), min(2*max(run, milliseconds(a.AllowedMs)), s.backlog(q)/2)) && !s.onlyLong(late, run)
		case outOfHeirs(job, w):
			return true
		case a.Interchangeable: // its owner may have to start a new machine
			return waited > max(ample, run/4, min(run, replacedWithin))
		case a.Opener != 0 || a.Late && a.State != ledger.TimedOut && game.Partial(a): // it has been waited for already
			return true
		case a.KeyChanges != w.KeyChanges || !s.ledger.MayWork(w.Worker):
			return true
		case !s.working(w):
			return waited > grace
		}
		return waited > ample
	})
}

// checkDebts finds the jobs whose wait is over, and counts the runs that each owner has lost and still owes.
func (s *Scheduler) checkDebts() {
	s.trusted, s.trustedSlots = s.trusted[:0], 0
	for w := range each(s, s.active) {
		if w.Trusted && s.working(w) {
			s.trusted, s.trustedSlots = append(s.trusted, w), s.trustedSlots+w.slots
		}
	}
	for _, o := range s.owners {
		o.unheard = 0
	}
	for _, p := range s.parties {
		p.newcomers.unheard, p.unheard = 0, 0
	}
	s.owedReplays = 0
	for i, e := range s.unheard.entries {
		if s.pause(); s.awaitsWorkers(e.job) {
			s.unheard.entries[i].since = s.now
			continue
		}
		for _, d := range game.Unheard(e.job) {
			if a := d.Attempt; forfeited(a) && a.State != ledger.Granted {
				s.party(d.Party).unheard++
				for _, b := range s.worker(a.Worker).budgets {
					b.unheard += s.timing(e.job).load(e.job)
				}
			}
		}
		if !s.replays.has(e.job) {
			s.fileNeeds(e.job, s.ledger.Needs(e.job))
		}
		if !s.replays.has(e.job) || s.canReplay(e.job) {
			s.unheard.entries[i].since = s.now
			// No replay is asked for before a job has a root, so trusted workers could not catch up on it.
			s.owedReplays += min(ledger.Commitments(e.job), 1) * int(cores(e.job))
		} else if s.now-e.since > s.boundOnDebt(e.job)/2 && s.debtorsAreBusy(e.job) {
			s.unheard.entries[i].since = s.now
		} else if s.now-e.since > s.boundOnDebt(e.job) && !s.full() {
			s.unheard.entries[i].since = s.now
			giveUp := &ledgerpb.GiveUp{Batch: e.job.Batch, Index: e.job.Index, Leg: e.job.Spec.Leg.GetNumber(), After: uint32(len(e.job.Attempts))}
			s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_GiveUp{GiveUp: giveUp}})
		}
	}
}

// checkAccused puts off the replays that are only for a liar's sake, if no trusted worker has taken them in time.
// It also has a recall blocked that lacks a third party, if no trusted worker can run it.
func (s *Scheduler) checkAccused() {
	for _, e := range s.accused.entries {
		wait := timeToReturn
		if recall := !ledger.SeeksOpponent(e.job); recall && s.canReplay(e.job) {
			continue
		} else if recall || program.KindOf(e.job.Spec) == program.Executable && !s.canReplay(e.job) {
			wait = absentAfter // or any liar could hold up its batch by keeping silent
		}
		if s.now-e.since > wait && s.audits.has(e.job) && !s.full() {
			giveUp := &ledgerpb.GiveUp{Batch: e.job.Batch, Index: e.job.Index, Leg: e.job.Spec.Leg.GetNumber(), After: uint32(len(e.job.Attempts))}
			s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_GiveUp{GiveUp: giveUp}})
		}
	}
}

// reviewGivenUp takes up each job that was given up, if a trusted worker that is online could now run it.
func (s *Scheduler) reviewGivenUp(store ledger.Reader) {
	for _, id := range ledger.ReadGivenUp(store) {
		job := cmp.Or(s.ledger.Job(id), ledger.ReadJob(store, id))
		if recall := job.GivenUp && game.Agreed(job); !s.full() && (recall && s.canReplay(job) || !recall && s.mayOppose(job)) {
			takeBack := &ledgerpb.GiveUp{Batch: id.Batch, Index: id.Index, TakeBack: true}
			s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_GiveUp{GiveUp: takeBack}})
		}
	}
}

// mayOppose reports whether no replay is waiting, and a trusted worker could run a job that has closed.
// It need not be admitted yet, since it is tested only on the programs of batches that have work.
func (s *Scheduler) mayOppose(job *ledgerpb.Job) bool {
	return len(s.replays.entries)+len(s.audits.entries) == 0 && !s.ledger.Parked(job.Spec) && slices.ContainsFunc(s.trusted, func(w *worker) bool {
		untested := fit.ToCheck(w.Worker, w.capacity, job.Spec) == fit.Unadmitted && trust.With(w.Worker.Worker, job.Spec)
		return w.Trusted && s.working(w) && (untested || s.canRun(w, job))
	})
}

// debtorsAreBusy reports whether all who owe a job a root are still making runs that they had before. An honest
// worker cannot pay until those end, however long they are. A staller gains only the time that it has for them.
func (s *Scheduler) debtorsAreBusy(job *ledgerpb.Job) bool {
	busy := func(w *worker, earlier func(*attempt) bool) bool {
		return s.working(w) && slices.ContainsFunc(w.queue, func(a *attempt) bool { return a.started && a.Job != job && earlier(a) }) &&
			!slices.ContainsFunc(w.queue, func(a *attempt) bool { return a.started && a.Job == job })
	}
	return !slices.ContainsFunc(game.Unheard(job), func(d game.Debt) bool {
		if d.Attempt != nil {
			return !busy(s.worker(d.Attempt.Worker), func(a *attempt) bool { return a.Id < d.Attempt.Id })
		}
		return d.Draw == nil || !slices.ContainsFunc(s.party(d.Party).workers, func(w *worker) bool {
			return busy(w, func(a *attempt) bool { return a.began <= s.at(d.Draw.SinceMs+d.Draw.AllowedMs) })
		})
	})
}

// awaitsWorkers reports whether a job has long waited for something other than a trusted worker. Its debts then
// count against nobody. They may last for ever, or only the owners that they would hold back may be able to end them.
func (s *Scheduler) awaitsWorkers(job *ledgerpb.Job) bool {
	return s.queues[job.Batch] != nil && !s.replays.has(job) && s.stranded(job) && !s.ledger.Needs(job).Hearing
}

// boundOnDebt returns how long a job waits for a root while no trusted worker can run it.
func (s *Scheduler) boundOnDebt(job *ledgerpb.Job) time.Duration {
	runs := float64(longGrace)
	if slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return a.State == ledger.Granted }) {
		runs = giveUpAfterDeadlines
	}
	return max(leastBoundOnDebt, scale(s.longestRun(job), runs))
}

// forfeited reports whether a debt is its worker's doing. A drift is not, and nor is a run that the cluster
// called off. A draw that lapsed has no attempt, and is not either: its party may be honest and busy.
func forfeited(a *ledgerpb.Attempt) bool {
	return a != nil && (a.Late || a.State == ledger.TimedOut || a.Error != "" || a.Refuted != nil) && a.Verdict == 0
}

// chargeForReplay is called when a job is granted to a trusted worker.
func (s *Scheduler) chargeForReplay(job *ledgerpb.Job) {
	unsigned := 1 - signedShare(job, s.toFinish(job).GetPrefix()) // if the finish fails, the replay is charged too
	for _, d := range game.Unheard(job) {
		if forfeited(d.Attempt) {
			for _, b := range s.worker(d.Attempt.Worker).budgets {
				b.replayed += unsigned * s.timing(job).load(job)
			}
		}
	}
}
