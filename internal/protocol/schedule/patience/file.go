package patience

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/view"
)

// A job says what it wants. This file decides which of that is due, and puts the job in the lanes that placement takes it from.

// File is for a job that has changed.
func (s *Supervisor) File(job *estimate.Job) {
	job.Stale = false
	unheard, accused := len(job.Unheard) > 0, job.OnlyAccuses || job.LacksThirdParty
	if unheard && !job.IsUnheard {
		job.UnheardAt = s.Now
	}
	if accused && !job.Accused {
		job.AccusedAt = s.Now
	}
	s.SetUnheard(job, unheard)
	job.Accused = accused
	job.Mishap = job.Open && hadMishap(job)
	var watch *estimate.Lane
	if job.IsUnheard || job.Accused || job.Mishap {
		watch = &s.Troubled
	}
	job.Enter(estimate.ForWatch, watch, s.Now)
	s.fileHeirs(job)
	s.Hurried.Drop(job)
	s.fileWants(job)
}

func (s *Supervisor) SetUnheard(job *estimate.Job, unheard bool) {
	if unheard != job.IsUnheard && unheard {
		s.Unheard++
	} else if unheard != job.IsUnheard {
		s.Unheard--
	}
	job.IsUnheard = unheard
}

// fileHeirs offers a job to those who owe it a root.
func (s *Supervisor) fileHeirs(job *estimate.Job) {
	for _, d := range job.Unheard {
		s.Stir(s.Party(d.Party))
	}
	for _, h := range job.Heirs {
		switch {
		case h.Worker != 0:
			s.Workers[h.Worker-1].Legacies.Add(job, s.Now)
		case h.Owner != "":
			s.Owner(h.Owner).Legacies.Add(job, s.Now)
		default:
			s.Party(h.Party).Legacies.Add(job, s.Now)
		}
	}
}

// fileWants is also for a job that has not changed, but whose wait for a member may be over.
func (s *Supervisor) fileWants(job *estimate.Job) {
	switch class := job.Wants.Replay().Class; {
	case class == view.Spare:
		job.Enter(estimate.ForReplay, &s.Audits, s.Now)
	case class > view.Patient || class == view.Patient && s.turnToTrusted(job):
		job.Enter(estimate.ForReplay, &s.Replays, s.Now)
	case !s.Hurried.Has(job):
		job.Enter(estimate.ForReplay, nil, 0)
	}
	q, lacks := job.Queue, job.Wants.Runs() > 0 || s.DrawsEarly(job)
	job.Let = job.Let && lacks && job.Yields
	var l *estimate.Lane
	switch {
	case !lacks:
	case job.Yields && !job.Let && job.Gamble:
		l = &s.Old.Gambles
	case job.Yields && !job.Let:
		l = &s.Old.Others
	// Even a run that checks nothing is drawn once the job has lost one. Otherwise those
	// who give jobs back, and so are always idle, could use up all of a job's attempts.
	case len(job.Attempts) == 0 || len(job.Attempts) == 1 && q.Batch.BothAtOnce:
		l, s.WorkForAll = &q.Untried, s.WorkForAll || !q.Untried.Has(job)
	case !s.AwaitsHeir(job) && !s.awaitsLateRun(job):
		if l = &q.Undrawn; !q.InUndrawn {
			q.InUndrawn, s.Line.Undrawn = true, append(s.Line.Undrawn, q)
		}
	}
	job.Enter(estimate.ForRun, l, s.Now)
	if passed := lacks && len(job.Attempts) == 0; passed && !job.Passed {
		job.Passed, q.Passed = true, q.Passed+1
	} else if !passed && job.Passed {
		job.Passed, q.Passed = false, q.Passed-1
	}
	for _, d := range job.Draws {
		if !d.Owed {
			q.Unfile(d)
		} else if !d.Filed {
			s.fileDebt(q, job, d)
		}
	}
}

func (s *Supervisor) fileDebt(q *estimate.Queue, job *estimate.Job, d *estimate.Drawn) {
	if d.Filed, q.Filed = true, q.Filed+1; q.Owed[d.Party] == nil {
		q.Owed[d.Party] = &estimate.Owed{Queue: q, AbleAt: s.Now}
	}
	p, o := s.Party(d.Party), q.Owed[d.Party]
	if s.Stir(p); !o.Listed && s.IsUrgent(q) {
		p.Owed[0] = append(p.Owed[0], o)
	} else if !o.Listed {
		p.Owed[1] = append(p.Owed[1], o)
	}
	if o.Listed = true; s.IsBehind(job) {
		o.Debts = slices.Insert(o.Debts, 0, estimate.Debt{Drawn: d, Job: job, Ahead: true, Overtaken: p.Overtaken})
	} else {
		o.Debts = append(o.Debts, estimate.Debt{Drawn: d, Job: job, Overtaken: p.Overtaken})
	}
}
