package view

import (
	"cmp"
	"iter"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/draw"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A Ledger is where the scheduler finds what no update tells it.
type Ledger interface {
	// Unstarted is the function of that name, on a store that is as new as the last update.
	Unstarted(JobID) *Job
	// Ask holds up the log while f runs, except between its questions. So f should ask many at once, and do little else.
	Ask(f func(*Rules))
}

// Rules answer by the ledger as it is now, which may be newer than any view. They would otherwise have to be written twice.
type Rules struct {
	source *Source
	ledger *ledger.Ledger
	store  ledger.Reader
	pause  func()
}

// Rules returns some that may be used while no entry is applied. They call pause between questions.
func (s *Source) Rules(store ledger.Reader, pause func()) *Rules {
	return &Rules{s, s.ledger, store, pause}
}

// A Ranking is the parties that a command would list for its draws, the best first.
type Ranking struct {
	Names []string

	ranks   *ledger.Ranking
	parties int // that there were then. A new one changes their places.
}

// Shortlist reports whether a draw would be held for an attempt, or for none if that is zero. It returns the
// worst-ranked party that could be drawn, or "" if that is the referee.
func (r *Rules) Shortlist(job *Job, checked uint64, ranking *Ranking) (last string, ok bool) {
	r.pause()
	l, record := r.ledger, job.Key.record
	if ranking.ranks == nil || ranking.parties != len(l.Parties()) {
		ranking.ranks, ranking.parties = l.Ranks(ranking.Names), len(l.Parties())
	}
	list, ok := l.Shortlist(record, game.WithID(record.Attempts, checked), ranking.ranks)
	if list.Weight() == 0 || list.Last() == draw.StandIn {
		return "", ok
	}
	return l.Parties()[list.Last()].Name, ok
}

// Deal returns the odds of a deal. It reports false if one of the jobs can no longer be dealt.
func (r *Rules) Deal(jobs []*Job, tickets []string) (draw.Deal, bool) {
	r.pause()
	records := make([]*ledgerpb.Job, len(jobs))
	for i, job := range jobs {
		if records[i] = job.Key.record; !r.ledger.Dealable(records[i]) {
			return draw.Deal{}, false
		}
	}
	return r.ledger.DealOf(records, tickets), true
}

// Weights yields each party's weight in a draw that checks a root by the first party, or that checks none if that is "".
func (r *Rules) Weights(job *Job, first string) iter.Seq2[string, uint64] {
	var checked *ledgerpb.Attempt
	if r.pause(); first != "" {
		checked = &ledgerpb.Attempt{Party: first}
	}
	return func(yield func(string, uint64) bool) {
		for i, weight := range r.ledger.Weights(job.Key.record, checked) {
			if !yield(r.ledger.Parties()[i].Name, weight) {
				return
			}
		}
	}
}

// Rests reports whether a party rests from a job, for having given the same wrong result again and again.
func (r *Rules) Rests(job *Job, party string) bool {
	r.pause()
	return game.RestsAfterRepeats(job.Key.record, party, r.ledger.ClockMs())
}

// HasBarredWorker reports whether a party has one.
func (r *Rules) HasBarredWorker(party string) bool {
	r.pause()
	return r.ledger.AnyMember(r.ledger.Party(party), (*roster.Member).Barred)
}

// Parked reports whether a job needs a blob that is lost.
func (r *Rules) Parked(job *Job) bool { return r.ledger.Parked(job.Spec) }

// CheckedEnough reports whether a run that has signed an outline has checked all that its job is owed.
func (r *Rules) CheckedEnough(job *Job, attempt uint64, signed []byte) bool {
	r.pause()
	a := game.WithID(job.Key.record.Attempts, attempt)
	return a != nil && game.HasCheckedEnough(job.Key.record, a, signed)
}

// Contradicts reports whether an outline differs from the root of an attempt.
func (r *Rules) Contradicts(job *Job, attempt uint64, signed []byte) bool {
	r.pause()
	a := game.WithID(job.Key.record.Attempts, attempt)
	return a != nil && ledger.ReadContradicts(r.store, job.Key.record, a, signed)
}

// MayRecallMore reports whether a part of a backlog of recalls is due.
func (r *Rules) MayRecallMore() bool { return r.ledger.MayRecallMore(r.store) }

// Fades returns how often suspicion has faded.
func (r *Rules) Fades() uint64 { return r.ledger.Fades() }

// GivenUp yields each job that waits for a trusted worker that can run it, and whether that is for a recall. Otherwise a liar in it lacks an opponent.
func (r *Rules) GivenUp() iter.Seq2[*Job, bool] {
	return func(yield func(*Job, bool) bool) {
		for _, id := range ledger.ReadGivenUp(r.store) {
			r.pause()
			if record := cmp.Or(r.ledger.Job(id), ledger.ReadJob(r.store, id)); record != nil {
				job := &Job{Key: Key{record}, JobID: id, Name: record.Name, Spec: record.Spec, RunMs: record.RunMs, Parked: r.ledger.Parked(record.Spec)}
				if !yield(job, record.Obstacle == game.GivenUp && game.Agreed(record)) {
					return
				}
			}
		}
	}
}

// A Stillness is a job, and how far it has got.
type Stillness struct {
	Key                    Key
	attempts, draws, roots int
}

// StillJobs yields the open jobs that have no run, are owed no answer, and are neither parked nor paused.
func (r *Rules) StillJobs() iter.Seq2[JobID, Stillness] {
	active := func(a *ledgerpb.Attempt) bool { return game.Granted(a) || game.Awaited(a) }
	return func(yield func(JobID, Stillness) bool) {
		for _, id := range r.ledger.OpenJobs() {
			r.pause()
			job := r.ledger.Job(id)
			if job == nil || slices.ContainsFunc(job.Attempts, active) || r.ledger.Parked(job.Spec) || r.ledger.GameOf(job).HeldBack() {
				continue
			}
			if !yield(id, Stillness{Key{job}, len(job.Attempts), len(job.Draws), ledger.Commitments(job)}) {
				return
			}
		}
	}
}

// Renew has a job viewed again, if what it wants or who may run it has changed with no entry that names it. That
// depends on its workers' standing too, and a draw that the ledger refuses would otherwise be asked for again for ever.
func (r *Rules) Renew(job *Job) {
	now := ofJob(r.ledger, job.Key.record)
	if !slices.Equal(now.Wants, job.Wants) || !slices.Equal(now.Checkable, job.Checkable) || !slices.Equal(now.barred, job.barred) {
		r.source.jobs.add(job.Key.record)
	}
}
