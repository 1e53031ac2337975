package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// How long a job holds out for an owner, and then a worker, that is new to it.
const (
	sameOwnerAfter  = 300 * time.Millisecond
	sameWorkerAfter = 3 * time.Second
	// Workers that stall are always idle, and would always be first in line.
	// So each strike against one adds this.
	strikeWait = 2 * sameWorkerAfter
)

// A job of a millisecond costs less than the messages about it, and a large fleet
// can finish such jobs faster than any log can take them. So they are handed out
// in helpings that share their messages, and only so many are under way: more
// would just queue at the nodes.
const (
	helping          = 100 * time.Millisecond
	maxHelping       = 16
	maxBriefUnderway = 8192
)

// feed grants attempts to the workers that want them: in random order, idle
// slots first, a helping each in turn.
func (d *Scheduler) feed(store ledger.Reader, queues []*queue) {
	queues = d.rank(queues)
	for _, idleOnly := range []bool{true, false} {
		for n := len(d.hungry); n > 0; {
			n = d.turn(store, queues, n, idleOnly)
		}
	}
	for _, q := range queues {
		q.starting = 0 // the ledger counts them from here on
	}
}

// turn offers a helping to each of the first n hungry workers. It moves those
// that got one to the front, and returns how many they are. It shuffles as it
// goes, so that it costs little when the work runs out before the workers do.
func (d *Scheduler) turn(store ledger.Reader, queues []*queue, n int, idleOnly bool) (served int) {
	swap := func(i, j int) { d.hungry[i], d.hungry[j] = d.hungry[j], d.hungry[i] }
	for i := 0; i < n; {
		if d.full() || len(d.replays.entries) == 0 && !slices.ContainsFunc(queues, (*queue).supplied) {
			return 0
		}
		swap(i, i+d.rand.IntN(n-i))
		m := d.hungry[i]
		if m.listed = d.wants(m); !m.listed {
			n--
			swap(i, n)
			swap(n, len(d.hungry)-1)
			d.hungry = d.hungry[:len(d.hungry)-1]
			continue
		}
		if (!idleOnly || m.queued < m.slots) && d.serveHelping(store, queues, m) {
			swap(i, served)
			served++
		}
		i++
	}
	return served
}

// serveHelping plans one grant for m, or several if they are brief. It reports
// whether there may be more.
func (d *Scheduler) serveHelping(store ledger.Reader, queues []*queue, m *machine) bool {
	for cover, queued := m.cover, m.queued; m.cover-cover < helping && m.queued-queued < maxHelping && d.wants(m); {
		if !d.serve(store, queues, m) {
			return false
		}
	}
	return true
}

// serve plans one grant for m, from the first queue that has one for it.
func (d *Scheduler) serve(store ledger.Reader, queues []*queue, m *machine) bool {
	w := d.ledger.Worker(m.id)
	if w.Trusted {
		return d.serveTrusted(store, queues, m, w)
	}
	// If a few of an owner's workers find nothing, so will its thousand others.
	const enoughMisses = 8
	for i, q := range queues {
		if q.batch.Audit || !d.takes(m, d.young(q)) || q.misses[w.Owner] >= enoughMisses || !slices.ContainsFunc(q.batch.Programs, w.Admitted) {
			continue
		}
		o := d.offer(store, q, m, w)
		if o.job == nil {
			q.misses[w.Owner]++
			continue
		}
		// Start-time fair queueing: a batch saves up no credit while it is idle.
		d.virtual = max(d.virtual, q.service)
		run := d.grant(o, m)
		q.service, q.brief = d.virtual+run, run < helping
		for ; i+1 < len(queues) && d.compare(queues[i], queues[i+1]) > 0; i++ {
			queues[i], queues[i+1] = queues[i+1], queues[i]
		}
		return true
	}
	return false
}

// serveTrusted plans a replay for m. An audit gets only the time that is left
// over, and its jobs open only as there is room to run them.
func (d *Scheduler) serveTrusted(store ledger.Reader, queues []*queue, m *machine, w *ledger.Worker) bool {
	if job := d.replays.take(d.rand, d.suits(m, w)); job != nil {
		d.grant(offer{job: job, urgent: job.Audited == nil}, m)
		return true
	}
	for _, q := range queues {
		if o := d.relieve(q, m, w); o.job != nil {
			d.grant(o, m)
			return true
		}
	}
	const enoughWaiting = 64
	for _, q := range queues {
		if !q.batch.Audit || len(d.replays.entries) >= enoughWaiting {
			continue
		}
		if job := d.start(store, q, m, w); job != nil {
			d.grant(offer{job: job}, m)
			return true
		}
	}
	return false
}

// An offer is a job for a worker, with the terms of its Grant.
type offer struct {
	job    *ledgerpb.Job // nil if there is none
	urgent bool
}

// offer returns the job of q that m should run next.
func (d *Scheduler) offer(store ledger.Reader, q *queue, m *machine, w *ledger.Worker) offer {
	suits := d.suits(m, w)
	job := q.repairs.take(d.rand, suits)
	if job != nil {
		return offer{job: job, urgent: true}
	}
	// The pool is kept stocked: with only the latest job in it, two colluders
	// could pair up by asking one after the other.
	stock := len(q.halves.entries) + int(q.starting)
	if stock < max(4, d.slots/2) {
		job = d.start(store, q, m, w)
	}
	if job == nil {
		job = q.halves.take(d.rand, suits)
	}
	if job == nil && stock < 8*d.slots+64 {
		job = d.start(store, q, m, w)
	}
	if job == nil {
		return d.relieve(q, m, w)
	}
	return offer{job: job, urgent: q.urgent}
}

// start returns the batch's next job, if m can run it. One that m cannot run is
// started for others to draw, lest it hold up those behind it.
func (d *Scheduler) start(store ledger.Reader, q *queue, m *machine, w *ledger.Worker) *ledgerpb.Job {
	if !q.mayStart() {
		return nil
	}
	job := ledger.ReadJob(store, ledger.JobID{Batch: q.batch.Id, Index: q.batch.Started + q.starting})
	q.starting++
	if !m.fitsFirst(w, job.Spec) {
		d.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Grant{Grant: &ledgerpb.Grant{Batch: job.Batch, Index: job.Index}}})
		return nil
	}
	return job
}

// suits returns a test of whether m may take a waiting job yet.
func (d *Scheduler) suits(m *machine, w *ledger.Worker) func(waiting) bool {
	return func(e waiting) bool {
		if len(e.job.Attempts) == 0 && !m.fitsFirst(w, e.job.Spec) {
			return false
		}
		waited := d.now - e.since - time.Duration(strikes(e.job, w))*strikeWait
		switch d.ledger.Kinship(e.job, w) {
		case ledger.Stranger:
		case ledger.SameOwner:
			return waited >= sameOwnerAfter && m.fits(w, e.job.Spec)
		case ledger.SameWorker:
			return waited >= sameWorkerAfter && m.fits(w, e.job.Spec)
		default:
			return false
		}
		return waited >= 0 && m.fits(w, e.job.Spec)
	}
}

// strikes says how far back in line w is for a job whose attempts have come to
// nothing. Those that have had their turn go behind the rest, the latest last.
func strikes(job *ledgerpb.Job, w *ledger.Worker) (n int) {
	setbacks := 0
	for _, a := range job.Attempts {
		if !timedOut(a) && a.Refuted == nil && a.Verdict == 0 {
			continue
		}
		if setbacks++; a.Worker == w.Id {
			n = setbacks
		}
	}
	if setbacks > 0 && w.Suspect() {
		n++
	}
	return n
}

// grant plans an attempt and returns its expected run time. The job and the
// worker are looked at again in the next plan, in case the ledger says no.
func (d *Scheduler) grant(o offer, m *machine) time.Duration {
	job := o.job
	d.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Grant{Grant: &ledgerpb.Grant{
		Batch: job.Batch, Index: job.Index, After: uint32(len(job.Attempts)), Worker: m.id, Urgent: o.urgent,
		Platform: platform.Choose(m.capacity.GetPlatforms(), job.Spec),
	}}})
	if d.ledger.Job(ledger.IDOf(job)) != nil {
		d.staleJobs = append(d.staleJobs, job)
	}
	d.markStale(m)
	run := d.runTime(m, job.Spec)
	w := d.ledger.Worker(m.id)
	if m.queued < m.slots && !w.Suspect() && !w.Trusted {
		d.rushedAt = d.now // a slot is idle until this is logged
	}
	d.queued++
	m.add(run, o.urgent, false)
	if resources.Limited(m.capacity) {
		m.used = m.used.Plus(resources.ToRun(job.Spec))
	}
	if w.Suspect() {
		m.restUntil = d.now + run + rest(w, run)
	}
	return run
}
