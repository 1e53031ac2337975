package schedule

import (
	"math/rand/v2"
	"time"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A pool is a set of jobs that wait for a worker, drawn from at random so that
// no worker can know whose partner it will be.
type pool struct {
	entries []waiting
	at      map[*ledgerpb.Job]int
}

type waiting struct {
	job   *ledgerpb.Job
	since time.Duration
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

// take removes and returns a job that suits, or nil. Choosing the oldest of a
// few keeps any from waiting long. The search is bounded, so in a large pool it
// may miss: the next plan looks elsewhere.
func (p *pool) take(r *rand.Rand, suits func(waiting) bool) *ledgerpb.Job {
	const draws, search = 3, 64
	n := len(p.entries)
	if n == 0 {
		return nil
	}
	var best waiting
	for range draws {
		if e := p.entries[r.IntN(n)]; (best.job == nil || e.since < best.since) && suits(e) {
			best = e
		}
	}
	for i, from := 0, r.IntN(n); best.job == nil && i < min(n, search); i++ {
		if e := p.entries[(from+i)%n]; suits(e) {
			best = e
		}
	}
	p.set(best.job, false, 0)
	return best.job
}
