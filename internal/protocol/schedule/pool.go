package schedule

import (
	"math/rand/v2"
	"time"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A pool is a set of jobs that wait for a worker.
type pool struct {
	entries []waiting
	at      map[*ledgerpb.Job]int
}

type waiting struct {
	job   *ledgerpb.Job
	since time.Duration
}

func (p *pool) has(job *ledgerpb.Job) bool {
	_, has := p.at[job]
	return has
}

// waited returns how long a job has been in the pool, or zero if it is not.
func (p *pool) waited(job *ledgerpb.Job, now time.Duration) time.Duration {
	if i, has := p.at[job]; has {
		return now - p.entries[i].since
	}
	return 0
}

// set puts a job in the pool or takes it out.
func (p *pool) set(job *ledgerpb.Job, in bool, now time.Duration) {
	i, has := p.at[job]
	switch {
	case in && !has:
		if p.at == nil {
			p.at = map[*ledgerpb.Job]int{}
		}
		p.at[job] = len(p.entries)
		p.entries = append(p.entries, waiting{job, now})
	case has && !in:
		last := len(p.entries) - 1
		p.entries[i] = p.entries[last]
		p.at[p.entries[i].job] = i
		p.entries[last] = waiting{}
		p.entries = p.entries[:last]
		delete(p.at, job)
	}
}

// pick returns a job that suits, chosen at random, or nil. The search is
// bounded, so in a large pool it may miss.
func (p *pool) pick(r *rand.Rand, suits func(waiting) bool) *ledgerpb.Job {
	for i := range min(len(p.entries), maxSearch) {
		if e := p.shuffleTo(r, i); suits(e) {
			return e.job
		}
	}
	return nil
}

// shuffleTo moves a random one of the entries from i on to place i, and returns it.
func (p *pool) shuffleTo(r *rand.Rand, i int) waiting {
	j := i + r.IntN(len(p.entries)-i)
	p.entries[i], p.entries[j] = p.entries[j], p.entries[i]
	p.at[p.entries[i].job], p.at[p.entries[j].job] = i, j
	return p.entries[i]
}
