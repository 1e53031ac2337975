package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// grace is how long the jobs may take once the faults have stopped. It allows
	// for a few waits on a program that has never been timed.
	grace = 30 * time.Minute
	// maxEntries is dozens of times what a night takes.
	maxEntries = 5000
)

// A Tally counts what happened in a night, by name, to show what it exercised.
type Tally map[string]int

// Run simulates a night of faults, and returns the first thing that went wrong. If
// story is not nil, it tells what happens as it goes.
//
// Each seed draws its own fleet, and its own few kinds of fault, since faults that all
// strike at once hide each other. The faults stop after a while, and then every job must end.
func Run(seed uint64, story io.Writer) (Tally, error) {
	return simulate(seed, story, (*draft).populate)
}

// Siege is [Run] for a night with machines of many slots, runs of a second to a day,
// and a gang that makes any one of the attacks. Faults strike throughout.
func Siege(seed uint64, story io.Writer) (Tally, error) {
	return simulate(seed, story, (*draft).besiege)
}

// SiegeOfExecutables is [Siege] for jobs that run to their exit. Where the fleet has slots to spare, they have hints.
func SiegeOfExecutables(seed uint64, story io.Writer) (Tally, error) {
	return simulate(seed, story, func(n *draft) {
		n.toExit = true
		n.besiege()
	})
}

// RunExecutables is [Run] for jobs that run to their exit. Their bounds and their trials say little of their lengths.
func RunExecutables(seed uint64, story io.Writer) (Tally, error) {
	return simulate(seed, story, func(n *draft) {
		n.toExit = true
		n.populate()
	})
}

// RunInLabs is [Run] for native step functions that labs submit, so that a conviction reaches only one lab. One
// batch comes after the faults, when the others may have ended.
func RunInLabs(seed uint64, story io.Writer) (Tally, error) {
	return simulate(seed, story, func(n *draft) {
		n.inLabs = true
		n.populate()
		n.unsubmitted++
		n.After(n.weather.lasts, func() {
			n.unsubmitted--
			n.order("last", 6)
		})
	})
}

// RunWithFrozenDisputes is [Run] for a night in which both sides of a dispute are paused as soon as it opens. A third
// run can then agree with one of them while the other's root stands. By chance alone, that seldom comes about.
func RunWithFrozenDisputes(seed uint64, story io.Writer) (Tally, error) {
	return simulate(seed, story, func(n *draft) {
		n.populate()
		n.weather.fair = false
		frozen := map[uint64]bool{}
		for at := time.Duration(0); at < n.weather.lasts; at += 20 * time.Millisecond {
			n.After(at, func() { n.freezeDisputes(frozen) })
		}
	})
}

// RunWithLeavers is [Run] for a night of longer runs, in which cheats and honest machines leave in mid-run, and come back
// much later. Some owners are interchangeable.
func RunWithLeavers(seed uint64, story io.Writer) (Tally, error) {
	return simulate(seed, story, func(n *draft) {
		n.toExit, n.leastStepTime = seed%2 == 0, 60*time.Millisecond
		n.grace *= 2 // the runs are longer, and so are the waits for answers
		n.populate()
		n.weather.fair = false
		for _, w := range n.Fleet {
			if w.Shares = n.chance(0.7); n.chance(0.2) {
				n.After(time.Second, func() { n.Interchange(w.Owner) })
			}
			n.After(n.upTo(40*time.Second), func() {
				if w.up && len(w.runs) > 0 {
					w.crash(1, n.chance(0.7))
					n.After(time.Minute, w.Up)
				}
			})
		}
	})
}

func (n *draft) freezeDisputes(frozen map[uint64]bool) {
	for _, id := range n.Ledger().OpenJobs() {
		for _, a := range n.Ledger().Job(id).Attempts {
			if a.Purpose == ledgerpb.Purpose_PURPOSE_DISPUTE && a.Owner != game.Referee && !frozen[a.Id] {
				frozen[a.Id] = true
				n.tally["sides of disputes paused"]++
				n.worker(a.Worker).pause(n.upTo(20 * time.Second))
			}
		}
	}
}

// A draft is a night that is drawn from its seed.
type draft struct {
	*Night
	stepTime      time.Duration // at speed 1
	leastStepTime time.Duration
	unsubmitted   int    // batches
	toExit        bool   // its jobs are those of an executable
	inLabs        bool   // they are those of labs' native step functions
	mostLegs      uint64 // they run in legs, unless this is 0
	// The night must end within these.
	grace      time.Duration
	maxEntries int
}

func simulate(seed uint64, story io.Writer, populate func(*draft)) (Tally, error) {
	n := &draft{Night: newNight(seed, story), grace: grace, maxEntries: maxEntries}
	populate(n)
	n.log.elect()
	switch ended := n.Until(n.weather.lasts+n.grace, func() bool { return n.tooLong() || n.over() }); {
	case n.err != nil:
	case !ended:
		n.fail(fmt.Errorf("the night outlasted its faults, and waits for %q: %v", n.waits(), n.auditor.Close(n.Ledger(), n.Store)))
	case n.tooLong():
		n.fail(fmt.Errorf("the log grows, and the night does not end: %v", n.auditor.Close(n.Ledger(), n.Store)))
	}
	n.checkEnd()
	n.tellHistory()
	return n.tally, n.err
}

func (n *draft) tooLong() bool { return n.log.length-n.log.ticks >= n.maxEntries }

// over reports whether every job has closed, and the fleet has let go of it.
func (n *draft) over() bool {
	return n.unsubmitted == 0 && n.log.idle && !slices.ContainsFunc(n.Fleet, func(w *Worker) bool { return len(w.disk.traces) > 0 && w.up })
}

// populate draws the night: its weather, cluster, fleet and batches.
func (n *draft) populate() {
	n.forecast(pick(n, 3*time.Second, 8*time.Second, 20*time.Second))
	n.stepTime = max(n.leastStepTime, pick(n, 300*time.Microsecond, 2*time.Millisecond, 2*time.Millisecond, 15*time.Millisecond))
	n.addNodes()
	ousting := n.recruit()
	for i := range pick(n, 1, 1, 2) {
		jobs := 1 + n.rand.IntN(6)
		if i == 0 && ousting {
			jobs = 45 // enough for their claims to become what is usual
		}
		n.order(fmt.Sprintf("%c", 'a'+i), jobs)
	}
}

func (n *draft) addNodes() {
	for range pick(n, 1, 2, 3, 3) {
		node := n.addNode()
		node.disk = nodeDisk{}.clone()
		node.start()
		n.Add(n.anyMachine(game.Referee))
	}
}

func (n *draft) anyMachine(owner string) Machine {
	return Machine{Owner: owner, Slots: pick(n, 1, 1, 2, 4), Speed: 1 / pick[float64](n, 1, 1, 1, 2, 5)}
}

// recruit gathers two honest owners, without whom no job need end, and a few
// gangs. The members of a gang tell the same lie under different owners.
func (n *draft) recruit() (ousting bool) {
	owners := []string{"ada", "bob", "cy", "dee", "eve"}
	for i := range pick(n, 2, 2, 3, 4) {
		n.Add(n.anyMachine(owners[i%pick(n, 2, 5)]))
	}
	for range pick(n, 0, 1, 1, 2, 2, 3) {
		p := ledgertest.Player{
			Kind: pick(n, ledgertest.Kinds...), Step: pick(n, -1, -1, -1, 0, 1),
			Seed: n.rand.Uint64N(2), Spares: pick(n, 0, 0, 0.5),
		}
		var plot *gang.Behaviour
		if n.chance(0.2) {
			name := pick(n, "stalling", "dithering", "filibustering", "ambushing", "ambushing", "ousting", "ousting")
			n.tell("a gang is %s", name)
			p, plot, ousting = ledgertest.Player{}, gang.Named(name).Plot(), ousting || name == "ousting"
		}
		for range pick(n, 1, 2, 2, 3) {
			m := n.anyMachine(pick(n, owners...))
			m.Player, m.Behaviour = p, plot
			n.Add(m)
			if p.Kind == ledgertest.Mute && n.chance(0.5) {
				p.Kind = ledgertest.Lie // the same root, with a voice
			}
		}
	}
	return ousting
}

func (n *draft) besiege() {
	const steps = 200
	// A simulated second costs the same however long the runs are, so long ones are rare.
	run := pick(n, time.Second, 10*time.Second, 10*time.Second, 2*time.Minute)
	jobs := 4 + n.rand.IntN(30)
	if n.chance(0.02) {
		run, jobs = 15*time.Minute, 8
	}
	if n.chance(0.001) {
		run, jobs = 24*time.Hour, 2
	}
	n.tally[fmt.Sprint("nights with runs of ", run)]++
	n.forecast(run * time.Duration(2+n.rand.IntN(4)))
	// Each hostile attempt may cost its job a deadline, and each is twice the last.
	n.stepTime, n.grace, n.maxEntries = run/steps, n.grace+200*run, 10*n.maxEntries

	n.addNodes()
	for i := range pick(n, 2, 3, 5) {
		n.Add(Machine{Owner: fmt.Sprint("lab-", i), Slots: pick(n, 2, 8, 32), Speed: pick(n, 1, 1, 0.5)})
	}
	attack := pick(n, pick(n, gang.Classics, gang.Attacks)...)
	m := Machine{Slots: pick(n, 2, 8, gang.ManySlots), Behaviour: attack.Plot()}
	n.tell("the gang is %s", attack.Name)
	n.tally["gangs that are "+attack.Name]++
	renames := pick(n, 0, 0, 3)
	for i := range pick(n, 2, 2, 4) {
		m.Owner = fmt.Sprint("hostile-", i)
		n.Add(m)
		for range renames {
			n.After(n.upTo(n.weather.lasts), func() { n.renameOneOf(fmt.Sprint("hostile-", i)) })
		}
	}

	if n.chance(0.5) { // the gang then has far less of the weight than of the slots that it claims
		n.tally["nights with the labs' sizes declared"]++
		for _, w := range n.Fleet {
			if !w.Hostile() {
				n.insist(ledgertest.Command(&ledgerpb.SetOwner{Name: w.Owner, Slots: new(uint32(w.Slots))}), func() {})
			}
		}
	}

	specs := make([]*pb.Spec, jobs)
	for i := range specs {
		specs[i] = ledgertest.Spec(ledgertest.Lasting, uint16(i), steps)
		specs[i].Layout = &pb.Layout{StretchStates: 8, FingerprintBytes: 8}
		if n.toExit {
			ledgertest.AsExecutable(specs[i], trace.DefaultBound, steps)
		}
	}
	n.submitSoon(ledgertest.Stage("a", &pb.BatchOptions{}, specs...))
}

func (n *draft) renameOneOf(owner string) {
	if i := slices.IndexFunc(n.Fleet, func(w *Worker) bool { return w.Owner == owner && w.up }); i >= 0 {
		n.Fleet[i].host.Rename()
	}
}

// order has the lab submit a batch, some time in the night.
func (n *draft) order(name string, jobs int) {
	specs := make([]*pb.Spec, jobs)
	var trial uint64
	if n.toExit {
		trial = pick[uint64](n, 0, 1, 40, 400)
	}
	for i := range specs {
		nature := pick(n, ledgertest.Lasting, ledgertest.Lasting, ledgertest.Forgetful)
		if n.chance(0.03) {
			nature = []ledgertest.Nature{ledgertest.Failing, ledgertest.Endless}[i%2]
		}
		specs[i] = ledgertest.Spec(nature, uint16(n.rand.Uint32()), 1+n.rand.Uint64N(pick[uint64](n, 40, 400)))
		// Short stretches let a lie hide between those that are re-run.
		specs[i].Layout = pick(n, nil, &pb.Layout{StretchStates: 2, FingerprintBytes: 8}, &pb.Layout{StretchStates: 7}, &pb.Layout{StretchStates: 16, FingerprintBytes: 8})
		if n.toExit {
			steps := specs[i].Steps
			ledgertest.AsExecutable(specs[i], pick(n, steps, steps/2+1, trace.DefaultBound, trace.DefaultBound, 1<<40), trial)
		}
	}
	options := &pb.BatchOptions{Priority: pick[int32](n, 0, 0, 1), TrustedShare: pick(n, 0, 0, 0, 0.3)}
	if n.chance(0.05) {
		options.DeadlineAfterMs = 1 + n.rand.Int64N(10_000)
	}
	if n.inLabs {
		name = pick(n, "ice:", "ice:", "ocean:") + name
		for _, spec := range specs {
			spec.Bundle = &pb.Bundle{Platforms: []string{ledgertest.Platform}}
		}
	}
	n.submitSoon(ledgertest.Stage(name, options, specs...))
}

func (n *draft) submitSoon(whole *ledgerpb.Stage) {
	if n.mostLegs > 0 {
		n.cutIntoLegs(whole)
	}
	for _, j := range whole.Jobs {
		n.runTimes[string(j.Spec.Input.Sha256)] = n.stepTime * time.Duration(ledgertest.Length(j.Spec))
	}
	n.setTest(whole.Jobs[0].Spec)
	n.unsubmitted++
	n.After(n.upTo(n.weather.lasts/2), func() { n.submit(whole) })
}

// submit stages a batch in two parts, and now and then cancels it.
func (n *draft) submit(whole *ledgerpb.Stage) {
	cut := n.rand.IntN(len(whole.Jobs))
	first := &ledgerpb.Stage{Batch: whole.Batch, Jobs: whole.Jobs[:cut]}
	second := &ledgerpb.Stage{Batch: whole.Batch, First: uint32(cut), Jobs: whole.Jobs[cut:]}
	n.insist(ledgertest.Command(first), func() {
		n.insist(ledgertest.Command(second), func() {
			b := ledger.ReadBatch(n.Store, whole.Batch.Name)
			if b == nil { // a leader whose clock is far ahead took it for abandoned
				n.submit(whole)
				return
			}
			n.unsubmitted--
			if n.chance(0.05) {
				stop := ledgertest.Command(&ledgerpb.Stop{Batch: b.Id, Reason: "cancelled"})
				n.After(n.upTo(5*time.Second), func() { n.insist(stop, func() {}) })
			}
		})
	})
}

// insist has the lab try one node after another until one confirms a command.
func (n *draft) insist(command *ledgerpb.Command, done func()) {
	waiting := true
	if node := pick(n, n.nodes...); node.up {
		n.log.propose(node, 0, []*ledgerpb.Command{command}, func(ok bool) {
			if ok && waiting {
				waiting = false
				done()
			}
		})
	}
	n.After(time.Second, func() {
		if waiting {
			waiting = false
			n.insist(command, done)
		}
	})
}
