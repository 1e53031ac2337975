package estimate

import (
	"math/rand/v2"
	"time"
)

// A Lane is an index of the jobs that wait for the same thing. A job is in at most one of each kind.
type Lane struct {
	Kind    laneKind
	Entries []Waiting
}

type laneKind uint8

const (
	ForRun    laneKind = iota // by an untrusted worker
	ForReplay                 // by a trusted one
	ForWatch                  // the leader's patience may run out
	laneKinds
)

// A place is where a job stands in a lane.
type place struct {
	Lane *Lane
	At   int
}

type Waiting struct {
	Job   *Job
	Since time.Duration
}

func (l *Lane) Has(job *Job) bool { return job.Places[l.Kind].Lane == l }

// Waited returns how long a job has been in its lane of some kind, or zero if it is in none.
func (job *Job) Waited(kind laneKind, now time.Duration) time.Duration {
	if p := job.Places[kind]; p.Lane != nil {
		return now - p.Lane.Entries[p.At].Since
	}
	return 0
}

// Enter puts a job in a lane, or in none of this kind if that is nil. One that is there already keeps its time.
func (job *Job) Enter(kind laneKind, l *Lane, now time.Duration) {
	p := &job.Places[kind]
	if p.Lane == l {
		return
	}
	if old := p.Lane; old != nil {
		last := len(old.Entries) - 1
		old.Entries[p.At] = old.Entries[last]
		old.Entries[p.At].Job.Places[kind].At = p.At
		old.Entries[last] = Waiting{}
		old.Entries = old.Entries[:last]
	}
	if p.Lane = l; l != nil {
		p.At, l.Entries = len(l.Entries), append(l.Entries, Waiting{job, now})
	}
}

// Drop takes a job out of a lane, if it is in that one. The job may be nil.
func (l *Lane) Drop(job *Job) {
	if job != nil && l.Has(job) {
		job.Enter(l.Kind, nil, 0)
	}
}

// Pick returns a job that suits, chosen at random, or nil. The search is
// bounded, so in a long lane it may miss.
func (l *Lane) Pick(r *rand.Rand, suits func(Waiting) bool) *Job {
	for i := range min(len(l.Entries), MaxSearch) {
		if e := l.ShuffleTo(r, i); suits(e) {
			return e.Job
		}
	}
	return nil
}

// ShuffleTo moves a random one of the entries from i on to place i, and returns it.
func (l *Lane) ShuffleTo(r *rand.Rand, i int) Waiting {
	j := i + r.IntN(len(l.Entries)-i)
	l.Entries[i], l.Entries[j] = l.Entries[j], l.Entries[i]
	l.Entries[i].Job.Places[l.Kind].At, l.Entries[j].Job.Places[l.Kind].At = i, j
	return l.Entries[i]
}
