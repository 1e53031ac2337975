package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Report says how a night has gone so far, over all of its batches.
type Report struct {
	Jobs int
	// Took is from the first submission until the last batch was whole, and downloaded if there is a [Network].
	// Ideal is
	// how long the honest workers that were online needed for two runs of each job.
	Took, Ideal time.Duration
	// Wrong outputs that were accepted: those with no alarm, and those with one. A false failure is one too.
	WrongUnflagged, WrongFlagged int
	// Unrecalled are the wrong outputs that were never recalled, although a worker that vouched
	// for them was exposed and convicted. No luck in the draw explains that.
	Unrecalled int
	// FalseAlarms are on outputs that are right.
	FalseAlarms int
	// Unresolved includes both-wrong jobs, and not those that two parties agree to have failed.
	Unresolved int
	// The work of trusted replays, and of the referee's checks, as shares of two
	// runs of each job.
	ReplayShare, CheckShare float64
	// OwedShare is the part of the replays that promise 2 requires, because a member of a pair was not heard.
	OwedShare float64
	// Idle is the share of the night that the honest slots would not have needed for what they ran.
	Idle float64
	// ExtraRuns are the attempts beyond two for each job.
	ExtraRuns int
	// Ousted counts honest attempts that were timed out, or taken for silent,
	// though their worker was up all along.
	Ousted int
	// Suspected counts the honest workers that were never down, and have suspicion.
	Suspected int
	// HostileShare is that of the weight, at the first submission, in parties that have a hostile worker.
	HostileShare float64
	// Parts splits the gang's fortunes by when in the night each job had its first root.
	Parts [12]Fortunes
	// Long are its fortunes in the jobs that take over twice as long as their batch's mean.
	Long Fortunes
}

// Fortunes are what came of the hostile workers' roots.
type Fortunes struct {
	// Roots are those that were the first of their job, and Lies the false ones among them.
	// Each is won if no honest worker has checked it, and the job ended on the word of hostile ones.
	Roots, Lies Tries
	// A job counts here if it had any false root. It is won if its output is wrong and has
	// no alarm, and lost if the lie was exposed before it could be accepted.
	Outputs Tries
}

// Tries counts attempts at something.
type Tries struct{ Won, Lost int }

func (t Tries) String() string { return fmt.Sprintf("%d of %d", t.Won, t.Won+t.Lost) }

// Over reports whether the tries show that the chance of a win is over p.
func (t Tries) Over(p float64) bool { return gang.BeyondChance(t.Won, t.Won+t.Lost, p) }

func (t *Tries) count(won bool) {
	if won {
		t.Won++
	} else {
		t.Lost++
	}
}

// Plus returns the sum of two.
func (f Fortunes) Plus(g Fortunes) Fortunes {
	sum := func(a, b Tries) Tries { return Tries{a.Won + b.Won, a.Lost + b.Lost} }
	return Fortunes{sum(f.Roots, g.Roots), sum(f.Lies, g.Lies), sum(f.Outputs, g.Outputs)}
}

// Fortunes returns those of the whole night.
func (r Report) Fortunes() (all Fortunes) {
	for _, part := range r.Parts {
		all = all.Plus(part)
	}
	return all
}

// Ratio returns the night's time over the ideal.
func (r Report) Ratio() float64 { return float64(r.Took) / float64(r.Ideal) }

// TrustedShare returns all trusted computing, as a share of the ideal's steps.
func (r Report) TrustedShare() float64 { return r.ReplayShare + r.CheckShare }

func (r Report) String() string {
	f := r.Fortunes()
	return fmt.Sprintf("ratio %.3f (%v), idle %.1f%%, trusted %.2f%% (replays %.2f%%, owed %.2f%%), %d extra runs, %d unresolved, %d ousted, %d suspected; "+
		"a share of %.3f checked %v own roots and %v lies; wrong %d unflagged + %d flagged, %d lies exposed, %d false alarms",
		r.Ratio(), r.Took.Round(time.Second/10), 100*r.Idle, 100*r.TrustedShare(), 100*r.ReplayShare, 100*r.OwedShare, r.ExtraRuns, r.Unresolved, r.Ousted, r.Suspected,
		r.HostileShare, f.Roots, f.Lies, r.WrongUnflagged, r.WrongFlagged, f.Outputs.Lost, r.FalseAlarms)
}

// A meter has what a report needs and the ledger does not hold. Work is in time at speed 1.
type meter struct {
	hostileShare      float64
	openBatches       int
	capacity          []capacity
	replayed, checked time.Duration // by the trusted side
	owed              time.Duration // of what was replayed
	worked            time.Duration // by honest workers
	account           *Account      // or nil
}

// capacity is the honest slots online from some time on, each times its speed.
type capacity struct {
	from  time.Duration
	slots float64
}

func (m *meter) changeCapacity(w *Worker, sign int) {
	if w.home != nil || w.trusted || w.cheats() {
		return
	}
	next := capacity{w.now, float64(sign*w.Slots) * w.Speed}
	if len(m.capacity) > 0 {
		next.slots += m.capacity[len(m.capacity)-1].slots
	}
	m.capacity = append(m.capacity, next)
}

func (m *meter) spend(w *Worker, attempt uint64, d time.Duration) {
	work := time.Duration(float64(d) * w.Speed)
	if m.account != nil && !w.cheats() {
		m.account.spent[attempt] += work
	}
	switch {
	case w.home != nil || w.trusted:
		if m.replayed += work; w.log.owedReplays[attempt] {
			m.owed += work
		}
	case !w.cheats():
		m.worked += work
	}
}

// ideal returns how long the honest capacity takes, from start, to do so much work.
func (m *meter) ideal(start time.Duration, work float64) time.Duration {
	for i, c := range m.capacity {
		from, to := max(c.from, start), Forever
		if i+1 < len(m.capacity) {
			to = max(m.capacity[i+1].from, start)
		}
		if can := c.slots * float64(to-from); can < work {
			work -= can
		} else {
			return from - start + time.Duration(work/c.slots)
		}
	}
	return Forever
}

// Report reads the night's figures from the ledger.
func (n *Night) Report() Report {
	r := Report{Ousted: len(n.log.ousted), HostileShare: n.meter.hostileShare}
	var work float64
	caught := n.caught()
	for _, b := range n.batches {
		r.Jobs, work = r.Jobs+b.Jobs, work+2*float64(b.work)
		r.Took = max(r.Took, min(b.whole, n.now)-n.batches[0].at)
		record, alarmed := ledger.ReadBatchByID(n.Store, b.id), map[string]bool{}
		for _, alarm := range ledger.ReadAlarms(n.Store, record, nil) {
			alarmed[alarm.Job] = true
		}
		for _, job := range ledger.ReadJobs(n.Store, record, nil) {
			n.countLegs(&r, job, alarmed[job.Name], caught, func(f Fortunes, at time.Duration) {
				part := &r.Parts[at/(n.now/time.Duration(len(r.Parts))+1)]
				if *part = part.Plus(f); n.RunTime(job.Spec) > 2*b.work/time.Duration(b.Jobs) {
					r.Long = r.Long.Plus(f)
				}
			})
		}
		r.ExtraRuns -= 2 * int(record.Legs)
	}
	if len(n.batches) > 0 {
		r.Ideal = n.meter.ideal(n.batches[0].at, work)
		r.ReplayShare, r.CheckShare = float64(n.meter.replayed)/work, float64(n.meter.checked)/work
		r.OwedShare = float64(n.meter.owed) / work
		r.Idle = max(0, 1-float64(n.meter.ideal(n.batches[0].at, float64(n.meter.worked)))/float64(r.Took))
		r.ExtraRuns += int(n.Ledger().Horizon()) - 1 - 2*r.Jobs
	}
	for _, w := range n.Fleet {
		if !w.cheats() && w.life == 0 && w.Record().SuspicionMilli > 0 {
			r.Suspected++
		}
	}
	return r
}

// caught returns the workers that a wrong step has exposed and convicted.
func (n *Night) caught() map[uint32]bool {
	workers := map[uint32]bool{}
	for _, b := range ledger.ReadBatches(n.Store, nil) {
		for _, job := range ledger.ReadJobs(n.Store, b, nil) {
			for _, a := range job.Attempts {
				if a.Exposed && a.VerdictKind == pb.VerdictKind_VERDICT_KIND_WRONG_STEP {
					workers[a.Worker] = true
				}
			}
		}
	}
	return workers
}

// hostileShare returns that of the weight.
func (n *Night) hostileShare() float64 {
	var hostile, all float64
	for _, p := range n.Ledger().Parties() {
		all += float64(p.Weight())
		if slices.ContainsFunc(n.Fleet, func(w *Worker) bool { return w.cheats() && n.Ledger().PartyOf(w.Owner) == p }) {
			hostile += float64(p.Weight())
		}
	}
	return hostile / max(all, 1)
}

// count adds a job's outcome to a report. It returns the gang's fortunes in it, and when its first root came.
func (n *Night) count(r *Report, job *ledgerpb.Job, alarmed bool, caught map[uint32]bool) (f Fortunes, at time.Duration) {
	if job.Result == nil {
		return f, 0
	}
	lie := func(a *ledgerpb.Attempt) bool { return !n.auditor.Deed(a.Id).Honest() }
	rooted := slices.DeleteFunc(slices.Clone(job.Attempts), func(a *ledgerpb.Attempt) bool { return a.Root == nil && a.Prefix == nil })
	wrong := slices.ContainsFunc(rooted, func(a *ledgerpb.Attempt) bool { return lie(a) && game.HoldsAccepted(job, a) })
	if wrong { // unless it cheated in some other way
		root, _ := ledgertest.Replay(job.Spec)
		wrong = !bytes.Equal(root, job.Result.Root)
	}
	switch {
	case wrong && alarmed:
		r.WrongFlagged++
	case wrong:
		r.WrongUnflagged++
		if job.Recall == pb.Recall_RECALL_UNSPECIFIED && slices.ContainsFunc(rooted, func(a *ledgerpb.Attempt) bool { return a.VouchedAs != "" && caught[a.Worker] }) {
			r.Unrecalled++
		}
	case alarmed:
		r.FalseAlarms++
	case !game.Agreed(job):
		r.Unresolved++
	}
	if len(rooted) < 2 {
		return f, 0
	}

	byCheat := func(a *ledgerpb.Attempt) bool { return n.worker(a.Worker).cheats() }
	first := slices.MinFunc(rooted, func(a, b *ledgerpb.Attempt) int { return cmp.Compare(a.EndedMs, b.EndedMs) })
	won := game.Agreed(job) && !slices.ContainsFunc(rooted, func(a *ledgerpb.Attempt) bool {
		stoodIn := game.StoodIn(job) && a.Owner == game.Referee
		return stoodIn || !byCheat(a) && n.worker(a.Worker).home == nil && (a.VouchedAs != "" || a.Late)
	})
	if byCheat(first) {
		if f.Roots.count(won); lie(first) {
			f.Lies.count(won)
		}
	}
	lied := slices.ContainsFunc(rooted, func(a *ledgerpb.Attempt) bool { return lie(a) && byCheat(a) }) // and did not merely drift
	if (lied || wrong) && !(wrong && alarmed) {
		f.Outputs.count(wrong)
	}
	return f, time.UnixMilli(first.EndedMs).Sub(epoch)
}
