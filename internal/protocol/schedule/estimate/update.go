package estimate

import (
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/view"
)

// Update takes in new views. It is the only way in which the ledger changes what the scheduler knows.
func (s *State) Update(u view.Update) {
	for _, v := range u.Parties {
		p := s.Party(v.Name)
		if !p.enrolled {
			at, _ := slices.BinarySearchFunc(s.Roll, v.Name, func(p *Party, name string) int { return cmp.Compare(p.Name, name) })
			s.Roll, p.enrolled = slices.Insert(s.Roll, at, p), true
		}
		p.Party = v
	}
	for _, v := range u.Owners {
		s.Owner(v.Name).Owner = v
	}
	for _, v := range u.Workers {
		if int(v.Id) > len(s.Workers) {
			s.Workers = append(s.Workers, &Worker{Owner: s.Owner(v.OwnerName), Slots: 1, Slowness: 1, ExcusedUntil: AbsentAfter, Alarm: -1})
		}
		w := s.Workers[v.Id-1]
		if w.Worker == v {
			continue
		}
		if w.Worker = v; w.Party == nil || w.Party.Name != v.PartyName {
			w.Party = s.Party(v.PartyName)
		}
		s.MarkStale(w)
		s.Stir(w.Party)
	}
	for i := range u.Batches {
		s.updateBatch(&u.Batches[i])
	}
	for _, v := range u.Jobs {
		s.updateJob(v)
	}
}

func (s *State) updateBatch(v *view.Batch) {
	q := s.Queues[v.Id]
	if delete(s.Unstaged, v.Id); v.Live && !v.Staged {
		s.Unstaged[v.Id] = v.SubmittedMs
		return
	}
	switch {
	case q == nil && v.Live:
		q = s.NewQueue(*v)
		s.Queues[v.Id], s.Line.Met = q, append(s.Line.Met, q)
	case v.Live:
		*q.Batch = *v
	case q != nil:
		q.Closed, q.Batch.Running, q.Batch.Starting, q.Batch.Working, q.Batch.NeedsStaging = true, false, false, false, false
		delete(s.Queues, v.Id)
	}
}

func (s *State) updateJob(v *view.Job) {
	job := s.Jobs[v.Key]
	if job == nil {
		q := s.Queues[v.Batch]
		if !v.Open || q == nil { // it has closed by now
			return
		}
		job = NewJob(q, v)
		s.Jobs[v.Key], q.Open[v.Index] = job, job
	}
	if (!v.Open || v.Index != job.Index) && job.Queue.Open[job.Index] == job {
		delete(job.Queue.Open, job.Index)
	}
	if job.Parked != v.Parked {
		job.timing = nil // it may now be timed
	}
	wasPlain := s.isPlain(job)
	job.Job = *v
	job.Job.Attempts, job.Job.Draws = nil, nil
	if !v.Open {
		delete(s.Jobs, v.Key)
	}
	if len(job.Attempts) > 0 && (len(v.Attempts) == 0 || v.Attempts[0].Id != job.Attempts[0].Id) { // an upgrade has begun it afresh
		for _, a := range job.Attempts {
			a.Held, a.settled = false, true
			s.updateAttempt(a)
		}
		for _, d := range job.Draws {
			d.Owed = false
			job.Queue.Unfile(d)
		}
		job.Attempts, job.Draws = nil, nil
	}
	var changed []*Attempt
	for i := range v.Attempts {
		if i == len(job.Attempts) {
			job.Attempts = append(job.Attempts, job.newAttempt(s.Workers[v.Attempts[i].WorkerID-1]))
		}
		if a := job.Attempts[i]; a.Attempt != v.Attempts[i] {
			a.Attempt, changed = v.Attempts[i], append(changed, a)
		}
	}
	if !wasPlain || !s.isPlain(job) {
		changed = job.Attempts
	}
	for i, d := range v.Draws {
		if i == len(job.Draws) {
			job.Draws = append(job.Draws, &Drawn{})
		}
		job.Draws[i].Draw = d
	}
	for _, a := range changed {
		s.updateAttempt(a)
	}
	s.Refile(job)
}

// isPlain reports whether a job takes the usual course. Its workers then need a refresh only when their own attempts change.
func (s *State) isPlain(job *Job) bool {
	return len(job.Attempts) <= 2 && !job.Ended && !job.Disputed && !job.NeedsReplay && len(job.Unheard) == 0 && !s.Stranded(job) &&
		!slices.ContainsFunc(job.Attempts, func(a *Attempt) bool { return a.Granted() && (a.WasLate || len(job.Attempts) > job.Roots+1) })
}

// updateAttempt gives an attempt to its worker or takes it away, and learns what it can from its end.
func (s *State) updateAttempt(a *Attempt) {
	w := a.Worker
	if !a.held && !a.Held {
		return
	}
	s.Stir(w.Party)
	if s.MarkStale(w); !a.held {
		a.held, a.Timing, a.Began, a.Since, a.queuedFor, a.settled = true, s.Timing(a.Job), s.Now, s.Now, 2*Lead, a.FoundWrong()
		s.noteFirstGrant(w)
		s.chargeInAdvance(a)
		a.Download.Staged = a.Id >= s.firstGrant && slices.Contains(w.Capacity.GetStaged(), a.Job.Batch)
		if a.Id < s.firstGrant && a.Granted() {
			a.Began = s.At(a.SinceMs)
		}
		at, _ := w.placeOf(a.Id)
		w.Attempts = slices.Insert(w.Attempts, at, a)
	}
	s.chargeInFull(a)
	if a.WeighedTo = 0; a.Committed && !a.timed {
		if a.timed, w.finished, w.AdvancedAt = true, true, s.Now; !a.Failed && a.Finishes == 0 {
			p := w.Pace(a.Timing)
			if a.executable && !a.Inherits {
				a.Timing.learn(a)
			}
			p.finish(a, Scale(max(a.Run, s.SeenRunning(a)), 1/a.Turns()))
			a.Timing.Trials[w.PartyName].finish(p.finished())
			a.Timing.slowestFinished = max(a.Timing.slowestFinished, p.finished())
		}
	}
	if !a.Held || a.FoundWrong() {
		s.settle(w, a)
	}
	if !a.Held {
		at, _ := w.placeOf(a.Id)
		a.held, w.Attempts = false, slices.Delete(w.Attempts, at, at+1)
	}
}

// Refile has the next plan look at what a job wants.
func (s *State) Refile(job *Job) {
	if !job.Stale {
		job.Stale, s.StaleJobs = true, append(s.StaleJobs, job)
	}
}
