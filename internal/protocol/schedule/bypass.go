package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Timeouts are long, because they bring suspicion. The end of a batch does not
// wait for them: a job goes round an obstacle once it has waited about as long as
// that takes. It takes the cheapest way, which is the output's other holder, then
// one more run, and last a trusted replay.

const (
	// A mute cheat costs a replay for each lie until its first timeout. So a worker
	// that is late in as many disputes as would make it suspect gets no more work.
	maxLateRounds = ledger.SuspectMilli / 1000
	// A worker that is away for longer than a reboot is not waited for.
	awayForGood = 5 * time.Minute
	// Most workers find a new leader, or another node, within this time.
	mostFindUs = 5 * time.Second

	// Many obstacles at once mean congestion, which going round them would add to.
	maxDetours = 8
	// The rest of a job's attempts are left for real trouble.
	maxAttemptsToBypass = ledger.MaxAttempts / 2
)

// lateness returns how late an answer is, which may be less than zero. rebuilding
// is the time that its worker needs to make it.
func (d *Scheduler) lateness(m *machine, h ledger.Held, w *watch, rebuilding time.Duration) time.Duration {
	late := d.now - w.began - d.timeouts.lateRound()
	if h.Purpose == ledgerpb.Purpose_PURPOSE_DELIVERY {
		late = d.now - w.since - d.timeouts.hiccup() // one that is on its way is worth waiting for
	}
	if m.present {
		late -= rebuilding + 2*duration(d.lag.value)
	}
	return late
}

// checkLateAnswer counts a late answer, and bypasses it if it holds up the end of a batch.
func (d *Scheduler) checkLateAnswer(m *machine, h ledger.Held, late time.Duration) {
	if h.Purpose == ledgerpb.Purpose_PURPOSE_DISPUTE {
		m.lateRounds++
	}
	if h.Bypassed || h.Job.Result != nil || h.Purpose == ledgerpb.Purpose_PURPOSE_SPOT_CHECK || !d.queues[h.Job.Batch].ending() {
		return
	}
	if d.ledger.HasOtherHolder(h) || d.mayRepeat(m, h, late, time.Duration(h.RunUs)*time.Microsecond) {
		d.bypass(h)
	}
}

// checkReplay takes back a replay whose worker has gone, so that another can make it.
func (d *Scheduler) checkReplay(m *machine, h ledger.Held) {
	if m.present || h.Owner != ledger.Referee {
		return
	}
	run, _ := d.typicalRun(h.Job.Spec)
	if d.mayRepeat(m, h, d.now-m.heardAt-d.timeouts.lateRound(), cmp.Or(run, awayForGood)) {
		d.bypass(h)
	}
}

// mayRepeat reports whether a job has waited long enough for m to be worth another
// run. If so, it counts that among the sweep's detours.
func (d *Scheduler) mayRepeat(m *machine, h ledger.Held, waited, run time.Duration) bool {
	if !m.present {
		if lostAt := m.excusedUntil - findingUs; d.now-lostAt < mostFindUs {
			return false
		}
		run = min(run, awayForGood)
	}
	if waited < run || d.detours >= maxDetours || len(h.Job.Attempts) >= maxAttemptsToBypass {
		return false
	}
	d.detours++
	return true
}

func (d *Scheduler) bypass(h ledger.Held) {
	if !d.full() {
		d.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Bypass{Bypass: &ledgerpb.Bypass{Attempt: h.Id, Serial: h.Serial}}})
	}
}

// standIn has a trusted worker make the run that a stranded job lacks. It looks
// at a few waiting jobs, since each look may take in the whole fleet.
func (d *Scheduler) standIn(queues []*queue) {
	var pools []*pool
	for _, q := range queues {
		if q.ending() || q.batch.Stopped != "" {
			pools = append(pools, &q.repairs, &q.halves)
		}
	}
	pools = slices.DeleteFunc(pools, func(p *pool) bool { return len(p.entries) == 0 })
	const looks = 2
	for i := 0; i < looks && len(pools) > 0 && d.detours < maxDetours; i++ {
		p := pools[d.rand.IntN(len(pools))]
		e := p.entries[d.rand.IntN(len(p.entries))]
		if run, known := d.typicalRun(e.job.Spec); known && d.now-e.since >= run && d.now >= rollCall && d.stranded(e.job) {
			d.replays.set(e.job, true, d.now)
		}
	}
}

// stranded reports whether no worker in good standing may run a job, and that is
// only because of those it has bypassed, or of suspicion. Lifting the suspicion
// instead would let stallers lift their own. A lack of owners strands nothing: the
// lab is told of it, rather than have the coordinators run its batch.
func (d *Scheduler) stranded(job *ledgerpb.Job) bool {
	stranded, replayable := ledger.Recalled(job) || slices.ContainsFunc(job.Attempts, (*ledgerpb.Attempt).GetBypassed), false
	for _, m := range d.machines {
		w := d.ledger.Worker(m.id)
		if !d.working(m) || !m.mayRun(w, job.Spec) || !m.couldFit(job) {
			continue
		}
		switch kinship := d.ledger.Kinship(job, w); {
		case kinship == ledger.Barred:
		case w.Trusted:
			replayable = true
		case w.Suspect():
			stranded = true
		case kinship != ledger.SameWorker:
			return false
		}
	}
	return stranded && replayable
}
