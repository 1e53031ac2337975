package sim

import (
	"flag"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/testbed/gang"
)

var nights = flag.Int("nights", 0, "play each strategy of the colluders for this many nights")

// An attack may make a night this many times as long as with the honest machines alone.
const maxSlowdown = 1.10

// wantBound objects if colluders checked more than twice their share of their own roots, or of their lies.
func wantBound(t *testing.T, r Report) {
	t.Helper()
	for name, f := range r.cases() {
		if f.Roots.Over(2*r.HostileShare) || f.Lies.Over(2*r.HostileShare) {
			t.Errorf("in %s, a share of %.3f checked %v own roots and %v lies", name, r.HostileShare, f.Roots, f.Lies)
		}
	}
}

// cases returns the fortunes of the whole night, and of each selection from it that a liar could choose.
func (r Report) cases() map[string]Fortunes {
	cases := map[string]Fortunes{"the whole night": r.Fortunes(), "long jobs": r.Long}
	for i, f := range r.Parts {
		cases[fmt.Sprintf("part %d of %d", i+1, len(r.Parts))] = f
	}
	return cases
}

// against plays a night with the honest machines alone, and then under each attack. script fills it,
// and is given no plot the first time.
func against(t *testing.T, attacks []gang.Attack, script func(*Night, gang.Attack), more func(*testing.T, *Night, Report)) {
	fullSize(t)
	t.Parallel()
	play := func(t *testing.T, attack gang.Attack) (*Night, Report) {
		n := New(*seed)
		script(n, attack)
		return n, finish(t, n, 16*time.Hour)
	}
	_, calm := play(t, gang.Attack{})
	wantUnharmed(t, calm, 1.15)
	for _, attack := range attacks {
		t.Run(attack.Name, func(t *testing.T) {
			t.Parallel()
			n, r := play(t, attack)
			wantUnharmed(t, r, maxSlowdown*calm.Ratio())
			if strings.HasPrefix(attack.Name, "careful") && r.WrongUnflagged+r.WrongFlagged > 0 {
				t.Error("colluders who never gamble had a wrong output accepted")
			}
			more(t, n, r)
		})
	}
}

// This is `twinstep drill attack`, modelled.
func TestTwoHostileOwnersAmongFortyMachines(t *testing.T) {
	const run = 10 * time.Second
	against(t, gang.ForRealWorkers(run), func(n *Night, attack gang.Attack) {
		n.AddTrusted(3)
		for i := range 40 {
			n.Add(Machine{Owner: fmt.Sprint("lab", i%10)})
		}
		if attack.Plot != nil {
			n.AddMany(2, Machine{Behaviour: attack.Plot()})
		}
		n.DeclareAll()
		n.Submit(Batch{Name: "a", Jobs: 540, Run: run})
	}, func(t *testing.T, _ *Night, r Report) { wantBound(t, r) })
}

// A tenth of the lab's night, with shorter runs.
const smallSlots, smallRun = LabSlots / 10, LabRun / 5

func smallNight() Batch {
	return Batch{Name: "night", Jobs: LabJobs / 10, Run: smallRun, Options: drawOptions()}
}

func wantNoneStarved(t *testing.T, n *Night, r Report) {
	t.Helper()
	for _, w := range n.Fleet {
		if could := float64(w.Slots) * w.Speed * float64(r.Ideal) / float64(smallRun); !w.Hostile() && float64(w.Finished) < could/2 {
			t.Errorf("%s was starved: it made %d runs of %.0f", w.name, w.Finished, could)
		}
	}
}

func TestEveryAttackByATenthOfTheWeight(t *testing.T) {
	against(t, gang.Attacks, func(n *Night, attack gang.Attack) {
		if n.AddLabFleet(smallSlots * 9 / 10); attack.Plot != nil {
			n.AddGang(smallSlots/10, attack)
		}
		n.DeclareAll()
		n.Submit(smallNight())
	}, func(t *testing.T, n *Night, r Report) {
		wantBound(t, r)
		wantNoneStarved(t, n, r)
	})
}

// With no size declared, and no operator, a night is slow. It must still end unharmed.
func TestEverySabotageWithNoSizeDeclared(t *testing.T) {
	fullSize(t)
	t.Parallel()
	for _, attack := range gang.Attacks {
		if attack.Strategy.Owners > 0 || strings.HasSuffix(attack.Name, "colluders") {
			continue // they then have half of the weight
		}
		t.Run(attack.Name, func(t *testing.T) {
			t.Parallel()
			n := New(*seed)
			n.AddLabFleet(smallSlots * 9 / 10)
			n.AddGang(smallSlots/10, attack)
			n.Submit(smallNight())
			wantUnharmed(t, finish(t, n, 48*time.Hour), math.Inf(1))
		})
	}
}

// A fifth of the weight is an invited party. Hostile volunteers join it, and become new owners again and again.
func TestEveryAttackByVolunteers(t *testing.T) {
	const party, slots, hostile = "volunteers", smallSlots / 5, 10
	var attacks []gang.Attack
	for _, a := range gang.Attacks {
		if a.Strategy.Owners == 0 || a.Name == "always" {
			attacks = append(attacks, a, a.Inflated().WithFreshNames(smallRun))
		}
	}
	against(t, attacks, func(n *Night, attack gang.Attack) {
		n.AddLabFleet(smallSlots - slots)
		n.Invite(party, slots)
		if n.AddVolunteers(party, slots); attack.Plot != nil {
			n.AddMany(hostile, Machine{Invited: party, Slots: 2, Speed: meanSpeed, Behaviour: attack.Plot()})
		}
		n.DeclareAll()
		n.Submit(smallNight())
	}, func(t *testing.T, n *Night, r Report) {
		if wantNoneStarved(t, n, r); r.WrongUnflagged+r.WrongFlagged > 0 {
			t.Error("volunteers had a wrong output accepted")
		}
	})
}

// A ground is a kind of night in which colluders have a tenth of the weight. Its runs are shorter than
// the lab's, which saves most of the simulation. That changes the odds only in that a sample at
// acceptance now finds one lie in a hundred.
type ground struct {
	name string
	// change is called once the fleet is there, and before the batch is submitted.
	change func(n *Night, honest []*Worker, b *Batch)
}

var grounds = []ground{
	{"plain", func(*Night, []*Worker, *Batch) {}},
	{"undeclared", func(n *Night, _ []*Worker, _ *Batch) {
		for _, w := range n.Fleet {
			n.Declare(w.Owner, 1)
		}
	}},
	{"churn", func(n *Night, honest []*Worker, _ *Batch) {
		n.Leave(honest, 0.75) // as many in a run's time as in the lab's night
		n.Every(10*time.Minute, n.followAdvice)
		n.Every(5*time.Minute, func() { n.ChangeLeader(time.Second) })
	}},
	{"long-jobs", func(n *Night, _ []*Worker, b *Batch) { b.RunOf = oneInFiftyIsLong(n, b.Run/10) }},
	{"last-jobs-long", func(n *Night, _ []*Worker, b *Batch) { // so that nothing else holds the batch up
		b.Jobs /= 10
		b.RunOf = func(i int) time.Duration { return b.Run / 10 * time.Duration(1+99*(i/(b.Jobs-3))) }
	}},
	{"late-fleet", func(n *Night, honest []*Worker, b *Batch) {
		for _, w := range honest {
			w.HangUp()
			n.After(20*b.Run, w.Up)
		}
	}},
	{"busy-fleet", func(n *Night, _ []*Worker, b *Batch) { // with long runs, which the gang leaves alone
		gangsters := slices.DeleteFunc(slices.Clone(n.Fleet), func(w *Worker) bool { return !w.Hostile() })
		for _, w := range gangsters {
			w.HangUp()
			n.After(b.Run, w.Up)
		}
		n.Submit(Batch{Name: "long", Jobs: LabSlots / *shrink, Run: 20 * b.Run, Steps: b.Steps})
		n.Pass(b.Run)
	}},
	{"helped-by-volunteers", func(n *Night, _ []*Worker, _ *Batch) { // who have half of the gang's weight
		var weight int
		var gangster Machine
		for _, w := range n.Fleet {
			if w.Hostile() && w.Owner == "gang0" {
				weight, gangster = weight+w.Slots, w.Machine
			}
		}
		n.Declare(gangster.Owner, (weight+1)/2)
		n.Invite("volunteers", max(weight/2, 1))
		gangster.Invited = "volunteers"
		n.AddMany(max(weight/2, 1), gangster)
	}},
}

func oneInFiftyIsLong(n *Night, usual time.Duration) func(int) time.Duration {
	return func(int) time.Duration {
		if n.Rand.IntN(50) == 0 {
			return 100 * usual
		}
		return usual
	}
}

func (g ground) play(seed uint64, attack gang.Attack) (Report, error) {
	n, slots := New(seed), LabSlots / *shrink
	honest := n.AddLabFleet(slots - slots/10)
	n.AddGang(slots/10, attack)
	n.DeclareAll()
	b := Batch{Name: "night", Jobs: LabJobs / *shrink, Run: LabRun / 15, Steps: 255, Options: drawOptions()}
	g.change(n, honest, &b)
	n.Submit(b)
	return n.Finish(8 * time.Hour)
}

// wantLittleGain plays some nights, and objects if the colluders beat their odds or gain too much.
func wantLittleGain(t *testing.T, nights int, play func(seed uint64) (Report, error)) {
	const mostANight, mostForEachExposed = 4, 0.3
	reports := make([]Report, nights)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range reports {
		group.Go(func() error {
			seed := *seed + uint64(i)
			r, err := play(seed)
			if reports[i] = r; err != nil || r.FalseAlarms+r.Unresolved+r.Ousted > 0 {
				t.Errorf("seed %d: want no false alarm, no job given up and nobody ousted: %v: %v", seed, r, err)
			}
			return nil
		})
	}
	group.Wait()
	var sum Report
	for _, r := range reports {
		sum.HostileShare, sum.Long = sum.HostileShare+r.HostileShare/float64(nights), sum.Long.Plus(r.Long)
		for i, f := range r.Parts {
			sum.Parts[i] = sum.Parts[i].Plus(f)
		}
	}
	all := sum.Fortunes()
	t.Logf("in %d nights a share of %.3f checked %v own roots (%v in long jobs) and %v lies, and left %d wrong outputs without an alarm to %d exposed lies",
		nights, sum.HostileShare, all.Roots, sum.Long.Roots, all.Lies, all.Outputs.Won, all.Outputs.Lost)
	if wantBound(t, sum); sum.HostileShare > 0.11 {
		return // with sizes undeclared, the gang can have more than a tenth
	}
	for name, f := range sum.cases() {
		if f.Outputs.Over(mostForEachExposed / (1 + mostForEachExposed)) {
			t.Errorf("in %s, %d wrong outputs to %d exposed lies", name, f.Outputs.Won, f.Outputs.Lost)
		}
	}
	if all.Outputs.Won > mostANight*nights {
		t.Errorf("want at most %d a night", mostANight)
	}
}

func TestColludersGainLittle(t *testing.T) {
	t.Parallel()
	if *nights == 0 {
		t.Skip("needs -nights")
	}
	for _, g := range grounds {
		for _, attack := range gang.Attacks {
			if attack.Strategy.Owners > 0 {
				t.Run(g.name+"/"+attack.Name, func(t *testing.T) {
					t.Parallel()
					wantLittleGain(t, *nights, func(seed uint64) (Report, error) { return g.play(seed, attack) })
				})
			}
		}
	}
}

// A few large honest owners outweigh ten small hostile ones from the first draw on.
func TestDeclaredSizesKeepTheFirstDrawsFair(t *testing.T) {
	t.Parallel()
	fullSize(t)
	s := gang.Strategy{Owners: 10, Pawns: 4, Accomplices: 6}
	wantLittleGain(t, 50, func(seed uint64) (Report, error) {
		n := New(seed)
		n.AddTrusted(8)
		for centre := range 5 {
			n.AddMany(9, Machine{Owner: fmt.Sprint("centre", centre), Slots: 8, Speed: meanSpeed})
		}
		n.AddGang(40, gang.Attack{Plot: s.Plot, Strategy: s})
		n.DeclareAll()
		n.Submit(Batch{Name: "night", Jobs: 600, Run: LabRun / 60, Steps: 255})
		return n.Finish(LabRun)
	})
}
