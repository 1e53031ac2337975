package sim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var (
	// Plays whole nights. It is off because they take long; turn it on after a change to the scheduler, as CI does for some. The gain was not
	// measured. See journal/test-time.md.
	full      = flag.Bool("full", false, "also play the long scenarios")
	drawShare = flag.Float64("share", 0, "hold the draws of the large nights among this share of the weight")
	shrink    = flag.Int("shrink", 1, "divide the lab's jobs and its fleet by this")
)

func fullSize(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
}

// finish plays a night to its end, and logs its report.
func finish(t *testing.T, n *Night, limit time.Duration) Report {
	t.Helper()
	r, err := n.Finish(limit)
	t.Log(r)
	if err != nil {
		t.Error(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(lastJob(n))
		}
	})
	return r
}

// lastJob tells of the job whose run ended last, which is usually what held a night up.
func lastJob(n *Night) string {
	var last *ledgerpb.Job
	var lastMs int64
	for _, job := range ledger.ReadJobs(n.Store, ledger.ReadBatchByID(n.Store, n.batches[0].id), nil) {
		for _, a := range job.Attempts {
			if a.Root != nil && a.EndedMs > lastMs {
				last, lastMs = job, a.EndedMs
			}
		}
	}
	if last == nil {
		return "no run has ended"
	}
	story := "the last job was " + ledgertest.Describe(last)
	for _, a := range last.Attempts {
		story += fmt.Sprintf("; #%d from %.0f to %.0f s", a.Id, time.UnixMilli(a.GrantedMs).Sub(epoch).Seconds(), time.UnixMilli(a.EndedMs).Sub(epoch).Seconds())
	}
	for _, d := range last.Draws {
		story += fmt.Sprintf("; %s drawn at %d s for %d s", d.Party, d.SinceMs/1000, d.AllowedMs/1000)
	}
	return story
}

func wantUnharmed(t *testing.T, r Report, ratio float64) {
	t.Helper()
	for harm, done := range map[string]bool{
		"a wrong output has no alarm, beyond the colluders' odds": r.Fortunes().Outputs.Over(2 * r.HostileShare),
		"a convicted worker's wrong output was not recalled":      r.Unrecalled > 0,
		"a true output has an alarm":                              r.FalseAlarms > 0,
		"a job was given up":                                      r.Unresolved > 0,
		"an honest worker was not waited for":                     r.Ousted > 0,
		"the trusted side took more than 1%":                      r.TrustedShare()-r.OwedShare > 0.01,
		fmt.Sprintf("the ratio is over %.3f", ratio):              r.Ratio() > ratio,
	} {
		if done {
			t.Error(harm)
		}
	}
}

// realNight is the lab's: 40,000 runs of 15 minutes on 3,000 slots, of which 5% leave each
// hour. Another 2% are hostile, claim a thousand slots a machine, and share out the classic
// attacks among their owners.
func realNight(n *Night, invited int) {
	hostile := LabSlots / 50 / *shrink
	n.AddLabFleet(LabSlots / *shrink - hostile - invited)
	if invited > 0 {
		n.Invite("volunteers", invited)
		n.AddVolunteers("volunteers", invited)
	}
	n.Leave(n.Fleet, 0.05)
	addClassics(n, hostile)
}

func addClassics(n *Night, hostile int) {
	owners := 2 * len(gang.Classics)
	for i, attack := range gang.Classics {
		plot := attack.Inflated().Plot()
		for j := range 2 {
			if slots := (hostile + 2*i + j) / owners; slots > 0 {
				n.Add(Machine{Owner: fmt.Sprint(attack.Name, j), Slots: slots, Speed: meanSpeed, Behaviour: plot})
			}
		}
	}
}

func drawOptions() *pb.BatchOptions { return &pb.BatchOptions{DrawShare: *drawShare} }

func labBatch() Batch {
	return Batch{Name: "night", Jobs: LabJobs / *shrink, Run: LabRun, Options: drawOptions()}
}

// obeyStatus has an operator do what `status` says, once a minute, and nothing else. The
// advice must not favour the hostile owners, who claim by far the most slots.
func obeyStatus(t *testing.T, n *Night) {
	n.Every(time.Minute, func() {
		n.followAdvice()
		for _, owner := range n.declareAsAdvised() {
			t.Logf("at %v, %s is declared", n.Now(), owner)
			if slices.ContainsFunc(n.Fleet, func(w *Worker) bool { return w.Owner == owner && w.Hostile() }) {
				t.Errorf("the operator is asked to give %s more weight", owner)
			}
		}
	})
}

// A scenario is a night, and what is wanted of it.
type scenario struct {
	name string
	long bool
	play func(*testing.T, *Night)
}

var scenarios = []scenario{
	{"night", true, func(t *testing.T, n *Night) {
		realNight(n, 0)
		n.DeclareAll()
		n.Submit(labBatch())
		wantUnharmed(t, finish(t, n, 16*time.Hour), 1.10)
	}},
	{"executable-night", true, func(t *testing.T, n *Night) {
		realNight(n, 0)
		n.DeclareAll()
		batch := labBatch()
		batch.Executable = true
		n.Submit(batch)
		wantUnharmed(t, finish(t, n, 16*time.Hour), 1.10)
	}},
	// With no size declared, the large owners count for too little to keep the night's pace. What
	// must hold is that no harm comes of it, and that it is enough to do what `status` says.
	{"undeclared-night", true, func(t *testing.T, n *Night) {
		realNight(n, 0)
		n.Submit(labBatch())
		obeyStatus(t, n)
		wantUnharmed(t, finish(t, n, 16*time.Hour), 1.15)
	}},
	// Nobody looks until the morning. By then so many owners have left that the night is nearly at a stand.
	{"neglected-night", true, func(t *testing.T, n *Night) {
		realNight(n, 0)
		n.Submit(labBatch())
		if n.Pass(12 * time.Hour); n.Took("night") == Forever && !strings.Contains(fmt.Sprint(n.waits()), "`twinstep owner add") {
			// There is nothing to tell only if the night is just then ending by itself.
			told := n.waits()
			if n.Pass(time.Minute); n.Took("night") == Forever {
				t.Errorf("the operator is told %q", told)
			}
		}
		obeyStatus(t, n)
		wantUnharmed(t, finish(t, n, 16*time.Hour), math.Inf(1))
	}},
	// If the operator declares nothing, the night is slow, but it must end unharmed. No machine leaves here.
	{"never-declared-night", true, func(t *testing.T, n *Night) {
		hostile := LabSlots / 50 / *shrink
		n.AddLabFleet(LabSlots / *shrink - hostile)
		addClassics(n, hostile)
		n.Submit(labBatch())
		wantUnharmed(t, finish(t, n, 48*time.Hour), math.Inf(1))
	}},
	// The same with departures. Once half of the owners have left, the referee stands in for them, so its share has no limit.
	{"deserted-night", true, func(t *testing.T, n *Night) {
		realNight(n, 0)
		n.Submit(labBatch())
		r := finish(t, n, 72*time.Hour)
		r.ReplayShare, r.OwedShare = 0, 0
		wantUnharmed(t, r, math.Inf(1))
	}},
	{"invited-night", true, func(t *testing.T, n *Night) {
		realNight(n, LabSlots*4/10 / *shrink)
		n.DeclareAll()
		n.Submit(labBatch())
		wantUnharmed(t, finish(t, n, 16*time.Hour), 1.10)
	}},
	{"vanishing-third", true, func(t *testing.T, n *Night) {
		n.AddLabFleet(LabSlots * 2 / 3 / *shrink)
		third := n.AddMany(LabSlots/3/20 / *shrink, Machine{Owner: "third", Slots: 20, Speed: meanSpeed})
		n.DeclareAll()
		n.Submit(labBatch())
		n.Until(8*time.Hour, func() bool { return n.Started() >= 0.5 })
		for _, w := range third {
			w.Down()
		}
		wantUnharmed(t, finish(t, n, 16*time.Hour), math.Inf(1))
	}},
	{"bad-hardware", true, badHardware},
	{"twelve-equal-parties", false, func(t *testing.T, n *Night) {
		n.AddTrusted(3)
		n.AddMany(12, Machine{Slots: 2})
		n.DeclareAll()
		n.Submit(Batch{Name: "a", Jobs: 96, Run: time.Minute, Options: drawOptions()})
		wantUnharmed(t, finish(t, n, time.Hour), 1.20)
	}},
	{"first-job-crashes", true, func(t *testing.T, n *Night) {
		unusualRuns(t, n, Batch{Crashes: func(i int) bool { return i == 0 }, RunOf: func(i int) time.Duration {
			return max(5*time.Millisecond, time.Duration(min(i, 1))*15*time.Minute)
		}})
	}},
	{"hundredfold-runs", true, func(t *testing.T, n *Night) {
		unusualRuns(t, n, Batch{RunOf: func(int) time.Duration {
			return time.Duration(float64(10*time.Second) * math.Pow(100, n.Rand.Float64()))
		}})
	}},
	{"misjudged-runs", false, func(t *testing.T, n *Night) { // the referee's samples take a thousandth of the time of a real run
		n.Add(Machine{Owner: game.Referee, Slots: 3, Speed: 1000})
		for i := range 40 {
			n.Add(Machine{Owner: fmt.Sprint("lab", i%10)})
		}
		n.DeclareAll()
		n.Submit(Batch{Name: "a", Jobs: 540, Run: 4 * time.Second})
		wantUnharmed(t, finish(t, n, 10*time.Minute), 1.15)
	}},
	{"short-batch-behind", false, func(t *testing.T, n *Night) {
		n.AddTrusted(3)
		for i := range 24 {
			n.Add(Machine{Owner: fmt.Sprint("lab", i%8), Speed: 1 + n.Rand.Float64()})
		}
		n.AddMany(3, Machine{Speed: 0.05})
		n.AddMany(3, Machine{Behaviour: gang.Named("stalling").Plot()})
		n.DeclareAll()
		n.Submit(Batch{Name: "large", Jobs: 4000, Run: time.Second / 2, Steps: 255})
		n.Pass(20 * time.Second)
		n.Submit(Batch{Name: "short", Jobs: 50, Run: time.Second / 4, Steps: 255})
		n.Until(time.Minute, func() bool { return n.Took("short") < Forever })
		if t.Logf("the short batch took %v", n.Took("short")); n.Took("short") > 17*time.Second {
			t.Error("want at most 17 s")
		}
	}},
	{"restless-leaders", false, func(t *testing.T, n *Night) {
		n.AddTrusted(1)
		fleet := n.AddMany(6, Machine{})
		n.DeclareAll()
		n.Submit(Batch{Name: "a", Jobs: 12, Run: 10 * time.Second})
		n.Every(8*time.Second, func() { n.ChangeLeader(time.Second) })
		n.Until(time.Minute, func() bool { return len(fleet[0].runs) > 0 })
		fleet[0].Down()
		wantUnharmed(t, finish(t, n, 30*time.Minute), math.Inf(1))
	}},
	{"election-in-a-long-step", false, func(t *testing.T, n *Night) { // which the new leader needs two of, to time the batch
		n.AddTrusted(1)
		n.AddMany(10, Machine{}) // most of which have no run to tell it of
		n.Submit(Batch{Name: "a", Jobs: 3, Run: time.Hour, Steps: 100})
		n.Every(25*time.Minute, func() { n.ChangeLeader(time.Second) })
		if r := finish(t, n, 5*time.Hour); r.Ousted > 0 {
			t.Error("an honest run was taken back")
		}
	}},
	{"server-outage", true, func(t *testing.T, n *Night) {
		n.AddTrusted(8)
		servers := n.AddMany(4, Machine{Slots: 32})
		server, twin := servers[0], servers[1]
		// Uneven runs put its slots out of step, so that they time out one by one.
		n.Submit(Batch{Name: "night", Jobs: 4000, RunOf: func(int) time.Duration {
			return 10*time.Minute + time.Duration(n.Rand.Int64N(int64(10*time.Minute)))
		}})
		n.Pass(2*time.Hour + 5*time.Minute)
		server.Down()
		n.Pass(20 * time.Minute)
		server.Up()
		server.Finished, twin.Finished = 0, 0
		n.Pass(8 * time.Hour)
		if t.Logf("in 8 hours it made %d runs, and its twin %d", server.Finished, twin.Finished); server.Finished < twin.Finished*9/10 {
			t.Error("want 90% of the twin's")
		}
	}},
	{"preparing-for-ever", false, func(t *testing.T, n *Night) {
		n.AddTrusted(8)
		n.AddMany(10, Machine{})
		n.Add(Machine{Behaviour: gang.Named("preparing").Plot()})
		n.Submit(Batch{Name: "a", Jobs: 50, Run: time.Minute})
		wantUnharmed(t, finish(t, n, 24*time.Hour), 1.25)
	}},
	{"colluders-beside-a-late-run", false, func(t *testing.T, n *Night) { // which a night of faults hardly ever has
		n.AddTrusted(1)
		n.Add(Machine{Speed: 0.1})
		n.AddMany(3, Machine{Behaviour: &gang.Behaviour{Granted: (*gang.Run).Lie}})
		n.Submit(Batch{Name: "a", Jobs: 12, Run: time.Minute})
		n.Pass(30 * time.Minute)
		n.AddMany(3, Machine{})
		n.Pass(time.Hour) // for the recalls, which may begin after the batch was whole
		if r := finish(t, n, 0); r.WrongFlagged == 0 || r.WrongUnflagged > 0 {
			t.Error("want some wrong outputs, each with an alarm")
		}
	}},
	{"only-colluders", false, func(t *testing.T, n *Night) {
		n.AddTrusted(1)
		n.AddMany(2, Machine{Behaviour: gang.Named("lying-colluders").Plot()})
		n.Submit(Batch{Name: "a", Jobs: 3, Run: time.Minute})
		all := Tries{Won: 3}
		if r := finish(t, n, time.Hour); r.WrongUnflagged != 3 || r.CheckShare == 0 || r.Fortunes() != (Fortunes{all, all, all}) {
			t.Error("want the report to count three wrong outputs")
		}
	}},
}

// badHardware has no attacker, but any run on any machine may flip a bit. Each flip convicts a machine
// until the operator reinstates it, has its results run again, and may put its party in doubt.
// The report takes all of these machines for hostile, so the night is compared with one that has no flips.
//
// One night has up to 25 flips, by chance, and may have none. So the seeds 1 to 10 are played, and their mean and their worst slowdown may not
// pass those of release 88c8937c. See journal/who-took-the-steps.md.
func badHardware(t *testing.T, _ *Night) {
	const flipsPerRun, mostOnAverage, mostOfAny, mostPerFlip, leastFlips = 0.001, 1.456, 1.797, 0.05, 60
	// How long each seed's night takes with no flips. Only the first is played again, to show that these still hold.
	soundSeconds := [...]float64{4369, 5266, 5216, 4924, 5320, 4874, 5023, 5234, 5147, 4428}
	play := func(n *Night, kind string) Report {
		for i, w := range n.AddLabFleet(smallSlots) {
			w.Down() // a machine takes its player when it starts
			w.Player = ledgertest.Player{Kind: kind, Step: -1, Seed: uint64(i), Spares: 1 - flipsPerRun}
			w.Up()
		}
		n.DeclareAll()
		n.Submit(smallNight())
		n.Every(5*time.Minute, func() {
			for _, w := range n.Ledger().Workers() {
				if w.Barred() {
					n.Do(&ledgerpb.TakeAction{Worker: w.Id, Action: pb.Action_ACTION_REINSTATE, Faults: w.Faults})
				}
			}
		})
		return finish(t, n, 16*time.Hour)
	}
	var faulty [len(soundSeconds)]Report
	var playing sync.WaitGroup
	for i := range faulty {
		playing.Go(func() { faulty[i] = play(New(uint64(1+i)), ledgertest.Flip) })
	}
	if took := play(New(1), ledgertest.Honest).Took.Seconds(); math.Abs(took/soundSeconds[0]-1) > 0.02 {
		t.Errorf("a night with no flips now takes %.0f s, so soundSeconds must be measured again", took)
	}
	playing.Wait()
	var added, worst, flips float64
	for i, r := range faulty {
		if wantUnharmed(t, r, math.Inf(1)); r.WrongUnflagged+r.WrongFlagged > 0 {
			t.Error("want no flip accepted")
		}
		slowdown := r.Took.Seconds() / soundSeconds[i]
		t.Logf("seed %d: %d flips made the night %.3f times as long", 1+i, r.Fortunes().Outputs.Lost, slowdown)
		added, worst, flips = added+slowdown-1, max(worst, slowdown), flips+float64(r.Fortunes().Outputs.Lost)
	}
	if flips < leastFlips {
		t.Errorf("the ten nights had only %v flips", flips)
	}
	mean := 1 + added/float64(len(faulty))
	if t.Logf("the mean is %.3f, the worst is %.3f, and a flip adds %.3f", mean, worst, added/flips); mean > mostOnAverage || worst > mostOfAny || added/flips > mostPerFlip {
		t.Errorf("want at most %v, %v and %v", mostOnAverage, mostOfAny, mostPerFlip)
	}
}

// unusualRuns plays 500 jobs on 100 honest machines, of which none may come under suspicion.
func unusualRuns(t *testing.T, n *Night, b Batch) {
	n.AddTrusted(4)
	n.AddMany(100, Machine{})
	n.DeclareAll()
	b.Name, b.Jobs = "a", 500
	n.Submit(b)
	if r := finish(t, n, 24*time.Hour); r.Suspected > 0 || r.Unresolved > 0 {
		t.Error("want no worker suspected, and no job given up")
	}
}

func TestScenario(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			if s.long {
				fullSize(t)
			}
			t.Parallel()
			s.play(t, New(*seed))
		})
	}
}

func TestAScriptReplaysExactly(t *testing.T) {
	long.Test(t)
	play := func() Report {
		n := New(*seed)
		n.Leave(n.AddLabFleet(100), 0.5)
		n.AddMany(2, Machine{Behaviour: gang.Named("lying-colluders").Plot()})
		n.Submit(Batch{Name: "a", Jobs: 300, Run: time.Minute})
		n.Every(10*time.Minute, n.followAdvice)
		n.After(time.Minute, func() { n.ChangeLeader(time.Second) })
		return finish(t, n, time.Hour)
	}
	if first, second := play(), play(); first != second {
		t.Error("the two nights differ")
	}
}

// Blind pairing has a job's two runs follow each other. That costs a large batch little,
// and a batch that is smaller than the fleet one more run time.
func TestBlindPairingCostsAtMostOneMoreRun(t *testing.T) {
	fullSize(t)
	for name, b := range map[string]Batch{
		"large":  {Jobs: 4000, Run: 5 * time.Minute},
		"small":  {Jobs: 20, Run: 5 * time.Minute},
		"medium": {Jobs: 400, Run: 5 * time.Minute},
		"long":   {Jobs: 20, Run: 48 * time.Hour},
		"brief":  {Jobs: 20_000, Run: 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play := func(bothAtOnce bool) time.Duration {
				n := New(*seed)
				n.AddLabFleet(300)
				n.DeclareAll()
				b.Name, b.Options = name, &pb.BatchOptions{BothAtOnce: bothAtOnce}
				n.Submit(b)
				return finish(t, n, 200*time.Hour).Took
			}
			// b.Run is the time on the slowest machine.
			if blind, both := play(false), play(true); blind > both+b.Run+both/20+time.Second {
				t.Errorf("it took %v blind, and %v with both attempts at once", blind, both)
			}
		})
	}
}
