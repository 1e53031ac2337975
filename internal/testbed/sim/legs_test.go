package sim

import (
	"flag"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var (
	legTime = flag.Duration("leg", 90*time.Minute, "the length of a leg in the runs of days, or 0 for none")
	// A simulated day of 100 slots takes half a minute. Haste is unkind to the scheduler, whose timeouts stay as they are.
	haste       = flag.Float64("haste", 1, "make the runs of days, their legs, their states and their machines' lives this many times smaller")
	runsPerSlot = flag.Float64("runs-per-slot", 2, "how many runs of days there are for each slot")
)

func TestThePromisesHoldForRunsInLegs(t *testing.T) {
	long.Test(t)
	runSeeds(t, "ForRunsInLegs", RunInLegs, *seeds/6)
}

func TestThePromisesHoldThroughASiegeOfRunsInLegs(t *testing.T) {
	runSeeds(t, "SiegeOfRunsInLegs", SiegeInLegs, *sieges/6)
}

// runsOfDays has five-day runs with 1 GB of state on 3,000 volunteers' machines, of which 1% are replaced each hour,
// and 29 trusted slots. 2% of the slots are hostile.
func runsOfDays(n *Night) {
	const leavePerHour, run, steps = 0.01, 5 * 24 * time.Hour, 80 * 255
	slots, share := LabSlots / *shrink, 1/float64(*shrink)
	n.Connect(Network{NodeMbit: 10_000 * share, LabMbit: 1000 * share})
	n.Add(Machine{Owner: game.Referee, Slots: int(math.Ceil(29 * share)), Speed: meanSpeed})
	for i := range slots - slots/50 {
		m := n.LabMachine(1)
		if m.Owner = fmt.Sprint("owner", i/20); i%2 == 0 {
			m.Owner = fmt.Sprint("centre", n.Rand.IntN(5))
		}
		rent(n, m, volunteerLink, leavePerHour**haste, new([]func()))
	}
	addClassics(n, slots/50)
	n.DeclareAll()
	n.Submit(Batch{
		Name: "days", Jobs: int(*runsPerSlot * float64(slots)), Run: time.Duration(meanSpeed * float64(run) / *haste), Steps: steps, Executable: true, Jail: jailShare,
		Options: &pb.BatchOptions{LegSteps: uint64(steps * legTime.Hours() / run.Hours())},
		SizesOf: func(int) (int64, int64) { return int64(1000 * megabyte / *haste), int64(10 * megabyte / *haste) },
	})
}

func TestRunsOfDaysMeetTheirTarget(t *testing.T) {
	if !*targetNights {
		t.Skip("needs -targets")
	}
	n := New(*seed)
	n.RoutineReports = 15 * time.Second
	runsOfDays(n)
	account := watch(t, n, "days", time.Duration(float64(24*time.Hour) / *haste))
	defer func() { t.Log(account) }()
	r := finish(t, n, time.Duration(3**runsPerSlot*10*24*float64(time.Hour) / *haste))
	if wantRight(t, r); r.Ratio() > 1.08 {
		t.Error("the ratio is over 1.08")
	}
}

// Each leg is a gamble of its own, and must be no better a one than a job is.
func TestEveryAttackOnRunsInLegs(t *testing.T) {
	const legs = 4
	against(t, gang.Attacks, func(n *Night, attack gang.Attack) {
		if n.AddLabFleet(smallSlots * 9 / 10); attack.Plot != nil {
			n.AddGang(smallSlots/10, attack)
		}
		n.DeclareAll()
		b := smallNight()
		b.Jobs, b.Run, b.Steps, b.Options.LegSteps = b.Jobs/legs, b.Run*legs, defaultSteps*legs, defaultSteps
		n.Submit(b)
	}, func(t *testing.T, _ *Night, r Report) { wantBound(t, r) })
}

func TestLegsAreAdvisedOnlyForLongRunsThatHaveNone(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	n.AddMany(6, Machine{})
	n.Submit(Batch{Name: "night", Jobs: 1, Run: 3 * time.Hour})
	n.Submit(Batch{Name: "days", Jobs: 1, Run: 100 * time.Hour})
	n.Submit(Batch{Name: "in legs", Jobs: 1, Run: 100 * time.Hour, Options: &pb.BatchOptions{LegSteps: 512}})
	n.Pass(time.Hour)
	if hours := n.Scheduler().WouldGainByLegs(); len(hours) != 1 || hours["days"] < 80 || hours["days"] > 120 {
		t.Errorf("they are advised for %v", hours)
	}
}

// legBugs are the mistakes that legs invite. See journal/legs.md.
var legBugs = []plantedBug{
	{"leave a leg's outlines behind when it moves", "ledger/legs.go", "{outlineKey, claimsKey}", "{claimsKey}"},
	{"pass an alarm to no later leg", "game/legs.go", "IsEarlierLeg(leg.Job) && !leg.Job.Alarm;", "IsEarlierLeg(leg.Job) && leg.Job == t.Job;"},
	{"take the pay of those who went on from a wrong leg", "game/legs.go", "leg.Job.Alarm = true", "leg.overturn()\nleg.Job.Alarm = true"},
	{"go on after a wrong leg", "game/settle.go", "case job.Alarm && job.Spec.Leg != nil:", "case false:"},
	{"work a doubt off with every leg", "ledger/vouchers.go", "!game.IsEarlierLeg(job) {", "true {"},
	{"run a leg whose start is freed", "game/wants.go", "if g.Job.StartFreed && remedy.Kind != Block {", "if false {"},
	{"keep every start that was once spaced", "game/legs.go", "next.thinStarts()", ""},
	{"compute a start that nobody waits for", "game/starts.go", "case wanted == ReviewedFor(before.Job, ForNextLeg):", "case !wanted || ReviewedFor(before.Job, ForNextLeg):"},
	{"take any output for a start that was freed", "game/recheck.go", "if sameBytes(again,", "if ReviewedFor(job, ForNextLeg) || sameBytes(again,"},
}
