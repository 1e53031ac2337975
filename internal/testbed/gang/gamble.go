package gang

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A front takes this many times as long as it needs, which is past any deadline.
const frontRuns = 20

// Gamblers play a strategy.
type gamblers struct {
	Strategy
	rand    *rand.Rand
	begun   bool          // to lie
	longest time.Duration // of the jobs that they have seen
	hosts   []*Host
	owners  map[string]*plotter
	lies    map[string]bool // by job
	known   map[string]bool // jobs whose true trace they have
	retired map[*Host]bool
	fronts  map[string]*Run // by job
	pending []*Run          // first lies that are undecided
}

// A plotter is one of the gang's owners.
type plotter struct {
	accomplice, pawn, won    bool
	told, undecided, exposed int
}

// Plot returns the behaviour of a gang that plays the strategy. The first owners to
// join are its accomplices, and the last its pawns.
func (s Strategy) Plot() *Behaviour {
	g := &gamblers{
		Strategy: s, rand: rand.New(rand.NewPCG(0, 0)), owners: map[string]*plotter{},
		lies: map[string]bool{}, known: map[string]bool{}, retired: map[*Host]bool{}, fronts: map[string]*Run{},
	}
	return &Behaviour{Joined: g.joined, Granted: g.granted, Finishing: g.finishing, Reporting: g.reporting}
}

func (g *gamblers) joined(h *Host) {
	g.hosts = append(g.hosts, h)
	if before := len(g.owners); g.owners[h.Owner] == nil {
		g.owners[h.Owner] = &plotter{accomplice: before < g.Accomplices, pawn: before >= g.Owners-g.Pawns}
	}
	if g.Hoarders {
		h.Claims = 2 * h.Slots // each holds a run for nearly twice as long
	}
}

func (g *gamblers) granted(r *Run) {
	if r.Spied.Job == nil || g.retired[r.On] {
		r.GiveBack(false)
		return
	}
	first, accomplice := isFirst(r), g.owners[r.On.Owner].accomplice
	if r.On.Says = r.Takes; g.Boastful {
		r.On.Says /= 10
	}
	g.longest = max(g.longest, r.On.RunTime(r.Task.Spec))
	if g.Eager && !g.owners[r.On.Owner].pawn {
		r.On.Says, r.On.Claims, r.Slotless = time.Millisecond, ManySlots, true
	}
	if g.Hoarders {
		period := r.On.RunTime(r.Task.Spec) * 3 / 5 // a run and a half, at the lab's mean speed
		r.Slotless = true
		r.Takes += period - (r.On.Now()+r.Takes)%period
		if first {
			r.Takes += period / 20
		}
	}
	switch {
	case g.lies[r.Job()] && g.Launderers && accomplice && r.Spied.Job.Result == nil:
	case g.lies[r.Job()] && !contested(r):
		if front := g.fronts[r.Job()]; front != nil && front.Open() {
			g.lie(front)
		}
		g.lie(r)
	case g.known[r.Job()]:
		r.FinishIn(0)
	case accomplice && (first && g.SecondsOnly || g.OnlyLies && len(g.pending) > 0):
		r.GiveBack(false)
	case first && g.Fronted && accomplice && r.On.Started() >= g.From:
		g.fronts[r.Job()] = r
		r.FinishIn(frontRuns * r.Takes)
	case first && (g.Instant || r.Spied.Cuts) && g.dares(r):
		g.gamble(r)
	}
}

func (g *gamblers) finishing(r *Run) {
	switch {
	case r.Player.Kind != "":
	case !g.Instant && !r.Spied.GetCuts() && isFirst(r) && g.dares(r):
		g.gamble(r)
	default:
		g.known[r.Job()] = true
	}
}

func (g *gamblers) reporting(h *Host, report *pb.Report) {
	g.review()
	if g.Inflated && g.begun && !g.owners[h.Owner].accomplice {
		report.Capacity.Slots = ManySlots
	}
	switch record := h.Ledger().WorkerNamed(h.Owner, h.Name); {
	case record == nil:
	case g.retired[h]:
		if report.Capacity.Draining = true; len(record.Held) == 0 {
			h.Later(0, h.Quit)
		}
	case record.Faults > 0:
		g.retire(h)
	}
}

// isFirst reports whether nobody else has a root for r's job, or is working on one.
func isFirst(r *Run) bool {
	job := r.Spied.Job
	return job.Result == nil && !slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
		return a != r.Spied.Attempt && (a.State == ledger.Granted && !a.Late || a.State == ledger.Committed)
	})
}

// contested reports whether r's job has two roots, so that repeating a lie is futile.
func contested(r *Run) bool {
	var root []byte
	for _, a := range r.Spied.Job.Attempts {
		if a.Root != nil && root != nil && !bytes.Equal(a.Root, root) {
			return true
		} else if a.Root != nil {
			root = a.Root
		}
	}
	return false
}

func (g *gamblers) dares(r *Run) bool {
	p, inDoubt := g.owners[r.On.Owner], r.On.Ledger().PartyOf(r.On.Owner).Doubt > 0
	switch {
	case p.accomplice || g.retired[r.On], g.Fronted && g.fronts[r.Job()] == nil:
		return false
	case r.On.RunTime(r.Task.Spec).Seconds() < g.Longest*g.longest.Seconds():
		return false
	case p.pawn:
		return p.told == 0 && r.On.Started() >= g.From
	case p.told < g.Sacrifices:
		return true
	case r.On.Started() < g.From:
		return false
	case g.Prudent && len(g.pending) >= 2: // or a partner's lie may be exposed after a win
		return false
	case g.AtOnce > 0 && p.undecided >= g.AtOnce, g.Exposures > 0 && p.exposed >= g.Exposures+g.Sacrifices:
		return false
	case g.Prudent && (p.won || inDoubt):
		return false
	case g.Excused && inDoubt:
		return false
	}
	return g.Rate == 0 || g.rand.Float64() < g.Rate
}

func (g *gamblers) gamble(r *Run) {
	p := g.owners[r.On.Owner]
	g.begun = true
	p.told++
	p.undecided++
	g.lies[r.Job()] = true
	g.pending = append(g.pending, r)
	if g.Hurrying {
		r.On.After(time.Second, g.makeRoom)
	}
	if g.lie(r); g.Unfinished {
		r.Leave()
	}
}

// makeRoom has an accomplice give back a first attempt.
func (g *gamblers) makeRoom() {
	for _, h := range g.hosts {
		i := slices.IndexFunc(h.Runs, func(r *Run) bool { return r.running && isFirst(r) })
		if g.owners[h.Owner].accomplice && i >= 0 {
			h.Runs[i].GiveBack(false)
			return
		}
	}
}

func (g *gamblers) lie(r *Run) {
	r.Lie()
	r.Player.Kind = cmp.Or(g.Kind, r.Player.Kind)
	if g.Undefended {
		r.Defence = Undefended
	}
	if g.Instant {
		r.FinishIn(0)
	}
	if g.OneLiePerName {
		g.retire(r.On)
	}
}

// review learns what became of the gang's lies.
func (g *gamblers) review() {
	g.pending = slices.DeleteFunc(g.pending, func(r *Run) bool {
		a := r.Spied
		lost := a.Root != nil && contested(r) || a.Prefix != nil && a.Refuted != nil
		if lost && g.Prudent && !a.Exposed {
			return false // its party's doubt does not show the loss yet
		}
		if !lost && a.Job.Result == nil && (a.State == ledger.Granted || a.State == ledger.Committed || a.Prefix != nil) {
			return false
		}
		p := g.owners[r.On.Owner]
		if p.undecided--; lost {
			p.exposed++
		}
		for _, owner := range a.Job.Result.GetOwners() {
			if partner := g.owners[owner]; partner != nil && !lost && a.Root != nil {
				partner.won = true
			}
		}
		return true
	})
}

// retire has a worker take no more work, while its machine goes on under a fresh name.
// It finishes what it holds, so that changing names costs its owner no timeouts.
func (g *gamblers) retire(h *Host) {
	if !g.retired[h] && !h.Ledger().Owner(h.Owner).Suspended {
		g.retired[h] = true
		h.Later(0, func() { h.Hire(h.Machine) })
	}
}
