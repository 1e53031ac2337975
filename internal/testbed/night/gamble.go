package night

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A Strategy is how a gang gambles against blind pairing. A first attempt lies, in
// the hope that the job's next attempt falls to an accomplice, who repeats the lie.
// So does an accomplice that is given the job again in a recall.
//
// The gang reads the ledger, which real workers cannot. So it always knows whether
// an attempt is a job's first, and what became of a lie.
type Strategy struct {
	Owners int
	// So many of the owners are pawns. A pawn has one machine, and gambles once: if it
	// wins it is never exposed, and if it loses the gang has lost little.
	Pawns int
	// Slow gangs have their capacity as many slots of speed 1, and others at the lab's mean speed.
	Slow bool
	// So many of the owners never lie first. With SecondsOnly, they also give back
	// every first attempt, to stay idle for the others' jobs.
	Accomplices int
	SecondsOnly bool
	// Launderers are accomplices that repeat a lie only in a recall. They are never
	// party to a result that gets an alarm, so nothing casts doubt on their word.
	Launderers bool

	// It starts to lie once this share of the batch has started.
	From float64
	// Each owner has at most so many lies undecided, and stops after so many were
	// exposed. Zero means no limit.
	AtOnce, Exposures int
	// Rate is the chance of a lie where those limits allow one. Zero means always.
	Rate float64
	// With Excused, an owner lies only while it has the credit to be exposed, and only
	// once its last lie is too old for a recall of its latest results to reach.
	Excused bool
	// A Prudent owner never lies while it is in doubt, and stops for good once a lie that
	// it vouched for is accepted, so that no later exposure recalls that one.
	Prudent bool
	// Each owner begins with so many lies that it means to lose, on a fresh record,
	// to use up whatever a recall may cost.
	Sacrifices int

	// Instant lies take no time and no slot. Otherwise they keep the honest pace.
	Instant bool
	// Undefended lies answer nothing but the request for their output.
	Undefended bool
	// Drift passes the lie off as a sum in another order, in the middle of the run.
	Drift bool
	// With OneLiePerName, a worker that has lied enrols anew once that is decided.
	OneLiePerName bool
	// Boastful workers claim to be ten times as fast as they are, and Inflated liars to
	// have 1,024 slots from the first lie on.
	Boastful, Inflated bool
	// A Hurrying accomplice gives a run back after each lie, to be ready for that job.
	Hurrying bool
	// Hoarders sit on their finished runs, and commit them in waves. First attempts follow
	// just after a wave, when the gang's confirmed work is at its peak.
	Hoarders bool
}

// A gang plays a strategy.
type gang struct {
	Strategy
	night   *Night
	begun   bool // to lie
	owners  map[string]*plotter
	lies    map[string]bool // by the digest of the job's input
	known   map[string]bool // jobs whose true trace it has
	retired map[*Worker]bool
	pending []*Run // first lies that are undecided
}

// A plotter is one of the gang's owners.
type plotter struct {
	accomplice, pawn, won    bool
	told, undecided, exposed int
	runsSinceLie             int
}

// AddGang adds colluders with the capacity of so many slots of the lab's mean speed.
func (n *Night) AddGang(slots int, s Strategy) {
	const slotsEach = 2
	g := &gang{Strategy: s, night: n, owners: map[string]*plotter{}, lies: map[string]bool{}, known: map[string]bool{}, retired: map[*Worker]bool{}}
	speed := meanSpeed
	if s.Slow {
		slots, speed = int(float64(slots)*meanSpeed), 1
	}
	for i := range slots / slotsEach {
		owner := i % (s.Owners - s.Pawns)
		if i < s.Pawns {
			owner = s.Owners - 1 - i
		}
		m := Machine{Owner: fmt.Sprint("gang", owner), Slots: slotsEach, Hostile: true}
		m.Speed = speed * (0.9 + n.Rand.Float64()/5) // or all would finish their runs in step
		m.Behaviour = Behaviour{Granted: g.granted, Finishing: g.finishing, Reporting: g.reporting}
		g.owners[m.Owner] = &plotter{accomplice: owner < s.Accomplices, pawn: i < s.Pawns}
		if s.Hoarders {
			m.Claims = 2 * slotsEach // each holds a run for nearly twice as long
		}
		n.Add(m)
	}
	n.Every(time.Second, g.review)
}

func (g *gang) granted(r *Run) {
	job, first := r.Job.Spec.Input.Sha256, isFirst(r)
	if g.Boastful {
		r.Says = r.Takes / 10
	}
	if g.Hoarders {
		period := g.night.RunTime(r.Job.Spec) * 3 / 5 // a run and a half, at the lab's mean speed
		r.Says, r.Slotless = cmp.Or(r.Says, r.Takes), true
		r.Takes += period - (g.night.Now+r.Takes)%period
		if first {
			r.Takes += period / 20
		}
	}
	switch {
	case g.lies[string(job)] && g.Launderers && g.owners[r.On.Owner].accomplice && r.Job.Result == nil:
	case g.lies[string(job)] && !contested(r):
		g.lie(r)
	case g.known[string(job)]:
		r.Takes, r.Slotless = 0, true
	case first && g.SecondsOnly && g.owners[r.On.Owner].accomplice:
		r.GiveBack(false)
	case first && g.Instant && g.dares(r):
		g.gamble(r)
	}
}

func (g *gang) finishing(r *Run) {
	switch job := string(r.Job.Spec.Input.Sha256); {
	case r.Player.Kind != "":
	case !g.Instant && isFirst(r) && g.dares(r):
		g.gamble(r)
	default:
		g.known[job] = true
		g.owners[r.On.Owner].runsSinceLie++
	}
}

func (g *gang) reporting(w *Worker, p *ledgerpb.Heartbeat) {
	if g.Inflated && g.begun && !g.owners[w.Owner].accomplice {
		p.Capacity.Slots = 1024
	}
	for i := 0; g.Boastful && i < len(p.Progress); i++ {
		p.Progress[i].RunUs /= 10
	}
}

// isFirst reports whether nobody else has a root for r's job, or is working on one.
func isFirst(r *Run) bool {
	return r.Job.Audited == nil && r.Job.Result == nil && !slices.ContainsFunc(r.Job.Attempts, func(a *ledgerpb.Attempt) bool {
		return a != r.Attempt && (a.State == ledger.Granted || a.State == ledger.Committed)
	})
}

// contested reports whether r's job has two roots, so that repeating a lie is futile.
func contested(r *Run) bool {
	var root []byte
	for _, a := range r.Job.Attempts {
		if a.Root != nil && root != nil && !bytes.Equal(a.Root, root) {
			return true
		} else if a.Root != nil {
			root = a.Root
		}
	}
	return false
}

func (g *gang) dares(r *Run) bool {
	p, b := g.owners[r.On.Owner], g.night.Ledger.Batch(r.Job.Batch)
	switch {
	case p.accomplice || b == nil || g.retired[r.On]:
		return false
	case p.pawn:
		return p.told == 0 && float64(b.Started) >= g.From*float64(b.Jobs)
	case p.told < g.Sacrifices:
		return true
	case float64(b.Started) < g.From*float64(b.Jobs):
		return false
	case g.Prudent && len(g.pending) >= 2: // or a partner's lie may be exposed after a win
		return false
	case g.AtOnce > 0 && p.undecided >= g.AtOnce, g.Exposures > 0 && p.exposed >= g.Exposures+g.Sacrifices:
		return false
	case g.Prudent && (p.won || g.night.Owner(r.On.Owner).Credit < 0):
		return false
	case g.Excused && (g.night.Owner(r.On.Owner).Credit < 1000 || p.runsSinceLie < 300):
		return false
	case g.OneLiePerName && slices.ContainsFunc(r.On.Runs, func(other *Run) bool { return other.Player.Kind != "" }):
		return false
	}
	return g.Rate == 0 || g.night.Rand.Float64() < g.Rate
}

func (g *gang) gamble(r *Run) {
	p := g.owners[r.On.Owner]
	g.begun = true
	p.told++
	p.runsSinceLie = 0
	p.undecided++
	g.lies[string(r.Job.Spec.Input.Sha256)] = true
	g.pending = append(g.pending, r)
	if g.Hurrying {
		g.night.After(time.Second, g.makeRoom)
	}
	g.lie(r)
}

// makeRoom has an accomplice give back a first attempt.
func (g *gang) makeRoom() {
	for _, w := range g.night.Fleet {
		i := slices.IndexFunc(w.Runs, func(r *Run) bool { return r.running && isFirst(r) })
		if p := g.owners[w.Owner]; p != nil && p.accomplice && i >= 0 {
			w.Runs[i].GiveBack(false)
			return
		}
	}
}

func (g *gang) lie(r *Run) {
	r.Player, r.Undefended = Lie, g.Undefended
	if g.Drift {
		r.Player.Kind = ledgertest.Drift
	}
	if g.Instant {
		r.Says, r.Takes, r.Slotless = cmp.Or(r.Says, r.Takes), 0, true
	}
}

// review learns what became of the gang's lies, and replaces the names that they cost.
func (g *gang) review() {
	g.pending = slices.DeleteFunc(g.pending, func(r *Run) bool {
		lost := r.Root != nil && contested(r)
		if lost && g.Prudent && !r.Exposed {
			return false // its owner's credit does not show the loss yet
		}
		if !lost && r.Job.Result == nil && (r.State == ledger.Granted || r.State == ledger.Committed) {
			return false
		}
		p := g.owners[r.On.Owner]
		if p.undecided--; lost {
			p.exposed++
		}
		for _, owner := range r.Job.Result.GetOwners() {
			if partner := g.owners[owner]; partner != nil && !lost && r.Root != nil {
				partner.won = true
			}
		}
		if g.OneLiePerName && r.On.up && !g.retired[r.On] && !r.On.suspended() {
			g.retire(r.On)
		}
		return true
	})
	for _, w := range g.night.Fleet {
		if w.up && g.owners[w.Owner] != nil && w.Record.Faults > 0 && !g.retired[w] {
			w.Rename()
		}
	}
}

// retire has a worker take no more work, while its machine goes on under a fresh name.
// It finishes what it holds, so that changing names costs its owner no timeouts.
func (g *gang) retire(w *Worker) {
	g.night.Add(w.Machine)
	w.Granted = func(r *Run) { r.GiveBack(false) }
	w.Reporting = func(w *Worker, p *ledgerpb.Heartbeat) {
		if p.Capacity.Draining = true; len(w.Runs) == 0 {
			w.HangUp()
		}
	}
	g.retired[w] = true
}
