package schedule

import (
	"maps"
	"slices"
	"sort"
	"time"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
)

// A draw decides which owners get some jobs that have had an attempt already.
//
// If such a job went to whichever worker asked next, a liar's accomplice could arrange
// to be that worker. So the jobs are fixed first. Then tickets go to owners by lot, in
// proportion to their weights, and each ticket is good for one of those jobs at random.
// An accomplice's chance is its weight, whether it idles, hurries or gives jobs back.
type draw struct {
	pool
	tickets map[*owner]int
	heldAt  time.Duration
	lenient bool // no owner could finish its jobs in time, so slow ones may try
}

// A lottery picks owners in proportion to their weights.
type lottery struct {
	owners []*owner
	upTo   []float64 // the sum of the weights so far
}

func (l *lottery) fill(owners []*owner, include func(*owner) bool) {
	l.owners, l.upTo = l.owners[:0], l.upTo[:0]
	for _, o := range owners {
		if o.weight > 0 && include(o) {
			l.owners, l.upTo = append(l.owners, o), append(l.upTo, l.total()+o.weight)
		}
	}
}

func (l *lottery) total() float64 {
	if len(l.upTo) == 0 {
		return 0
	}
	return l.upTo[len(l.upTo)-1]
}

// at returns the owner at a share, from 0 to 1, of the total weight, and how far into
// its own weight that is, from 0 to 1.
func (l *lottery) at(share float64) (*owner, float64) {
	point := share * l.total()
	i := min(sort.SearchFloat64s(l.upTo, point), len(l.owners)-1)
	return l.owners[i], 1 - (l.upTo[i]-point)/l.owners[i].weight
}

// holdDraw holds a draw for all of a batch's jobs that await one.
func (s *Scheduler) holdDraw(q *queue, among *lottery) {
	if len(q.undrawn.entries) == 0 {
		return
	}
	d := &draw{pool: q.undrawn, tickets: map[*owner]int{}, heldAt: s.now}
	q.undrawn, q.draws = pool{}, append(q.draws, d)
	for _, e := range d.entries {
		q.drawOf[e.job] = d
	}
	s.issue(q, d, among, len(d.entries)/jobsPerExtraTicket)
}

// issue hands out tickets until a draw has one for each job, and so many extra. They are
// spaced evenly from a random start, so each owner gets its share to within one ticket.
func (s *Scheduler) issue(q *queue, d *draw, among *lottery, extra int) {
	lacking := len(d.entries)
	for _, n := range d.tickets {
		lacking -= n
	}
	if lacking <= 0 || len(among.owners) == 0 {
		return
	}
	// An owner that looks fast may not be using its tickets.
	d.lenient = d.lenient || s.waitedARun(q, d.entries[0].since+s.timeouts.Progress)
	barred := s.countBarred(d)
	if len(among.owners) <= maxQueued && !slices.ContainsFunc(among.owners, func(o *owner) bool { return d.tickets[o] < len(d.entries)-barred[o.Name] }) {
		return // nobody may run them
	}
	// An owner's tickets are in proportion to the jobs that it may have. Otherwise an
	// accomplice could fill a draw with its own jobs, and spend its tickets on the rest.
	// So part of each weight is blank, and the spacing makes up for that.
	jobs, blank := float64(len(d.entries)), 0.0
	for _, name := range slices.Sorted(maps.Keys(barred)) {
		if o := s.named[name]; o != nil && jobs > 1 {
			blank += o.weight / s.lottery.total() * float64(barred[name]) / jobs
		}
	}
	for tries := 0; lacking > 0 && tries < maxQueued; tries, extra = tries+1, 0 {
		spacing := max(1-blank, 0.5) / float64(lacking+extra)
		for share := s.rand.Float64() * spacing; share < 1; share += spacing {
			o, within := among.at(share)
			allowed := len(d.entries) - barred[o.Name]
			if within*jobs >= float64(allowed) || d.tickets[o] >= allowed || !s.mayUse(q, d, o) {
				continue
			}
			if d.tickets[o]++; d.tickets[o] == 1 {
				q.tickets[o] = append(q.tickets[o], d)
			}
			lacking--
		}
		if lacking > 0 && !d.lenient && tries >= maxQueued/2 && s.waitedARun(q, d.entries[0].since) {
			d.lenient = true
		}
	}
}

// countBarred returns how many of a draw's jobs each owner may not run.
func (s *Scheduler) countBarred(d *draw) map[string]int {
	barred := map[string]int{}
	for _, e := range d.entries {
		for i, a := range e.job.Attempts {
			first := slices.IndexFunc(e.job.Attempts, func(b *ledgerpb.Attempt) bool { return b.Owner == a.Owner })
			var only uint32
			if o := s.named[a.Owner]; o != nil && o.online == 1 {
				only = o.best.Id
			}
			if i == first && !s.mayHave(e, a.Owner, only) {
				barred[a.Owner]++
			}
		}
	}
	return barred
}

// mayUse reports whether an owner has a worker that could finish a draw's jobs in time.
func (s *Scheduler) mayUse(q *queue, d *draw, o *owner) bool {
	job := d.entries[0].job
	return o.best != nil && o.window() > 0 && (d.lenient || o.best.Admitted(job.Spec.Program) && s.inTime(o.best, job, s.backlog(q)))
}

// spendTicket returns a job for w from the oldest draw in which its owner has a ticket, or nil.
func (s *Scheduler) spendTicket(q *queue, w *worker, backlog time.Duration) *ledgerpb.Job {
	o := w.owner
	for ; len(q.tickets[o]) > 0; q.tickets[o] = q.tickets[o][1:] {
		d := q.tickets[o][0]
		if len(d.entries) == 0 || d.tickets[o] == 0 {
			continue
		}
		if s.leaveToBest(w, d, backlog) {
			return nil
		}
		for ; d.tickets[o] > 0; d.tickets[o]-- {
			// The job is picked before w's claims are looked at. Otherwise an accomplice
			// could claim to have room for nothing but the job that it wants.
			if job := d.pick(s.rand, func(e waiting) bool { return s.mayHave(e, o.Name, w.Id) }); job != nil && s.fits(w, job) {
				d.tickets[o]--
				q.withdraw(job)
				return job
			}
		}
	}
	delete(q.tickets, o)
	return nil
}

// leaveToBest reports whether w should leave a draw's tickets to its owner's best worker,
// because that one suits the jobs and w does not.
func (s *Scheduler) leaveToBest(w *worker, d *draw, backlog time.Duration) bool {
	best := w.owner.best
	if best == nil || best == w {
		return false
	}
	i := slices.IndexFunc(d.entries[:min(len(d.entries), maxQueued)], func(e waiting) bool { return s.mayHave(e, w.Owner, best.Id) })
	if i < 0 || !s.fits(best, d.entries[i].job) {
		return false
	}
	e := d.entries[i]
	return !s.fits(w, e.job) || !s.mayHave(e, w.Owner, w.Id) || !d.lenient && !s.inTime(w, e.job, backlog)
}

// reviewDraws replaces the tickets that cannot be used. It runs after the fleet has been
// fed, when a worker with a free slot has nothing that it may run.
//
// Drawing again gives an accomplice a second chance, so a job that has its ticket waits
// for it, unless most of the fleet is idle or the wait has outlasted a lease.
func (s *Scheduler) reviewDraws(queues []*queue) {
	for _, o := range s.owners {
		o.idle = false
	}
	for _, w := range s.hungry {
		w.owner.idle = w.owner.idle || !w.Trusted && w.queued < w.slots && s.wants(w, false)
	}
	for _, q := range queues {
		q.draws = slices.DeleteFunc(q.draws, func(d *draw) bool { return len(d.entries) == 0 })
		for _, d := range q.draws {
			for o, n := range d.tickets {
				if n == 0 || !s.mayUse(q, d, o) {
					delete(d.tickets, o)
				} else {
					o.idle = false
				}
			}
		}
	}
	var idle lottery
	idle.fill(s.owners, func(o *owner) bool { return o.idle })
	fleetIsIdle := idle.total() >= idleShare*s.lottery.total()
	for _, q := range queues {
		for _, d := range q.draws {
			job := d.entries[0].job
			if l := s.lease(s.timing(job), job.Spec, 0); fleetIsIdle || s.now-d.heldAt > l.allowed+l.slack {
				q.dissolve(d)
			} else {
				s.issue(q, d, &s.lottery, 0)
			}
		}
		if fleetIsIdle {
			s.offerSpares(q)
			s.holdDraw(q, &idle)
		}
		s.replayStuckRecalls(q)
	}
}

// replayStuckRecalls leaves a batch's recalls to trusted workers if nobody takes them. A
// recall bars both of a job's owners, and a small fleet may have no third that works.
func (s *Scheduler) replayStuckRecalls(q *queue) {
	for _, d := range q.draws {
		for _, e := range d.entries[:min(len(d.entries), maxQueued)] {
			if ledger.Recalled(e.job) && q.covers[e.job] == nil && s.waitedARun(q, e.since+s.timeouts.Progress) && s.queued < s.slots {
				s.replays.set(e.job, true, s.now)
			}
		}
	}
}

// dissolve sends a draw's jobs back to await another.
func (q *queue) dissolve(d *draw) {
	for _, e := range d.entries {
		delete(q.drawOf, e.job)
		q.undrawn.set(e.job, true, e.since)
	}
	d.pool = pool{}
}
