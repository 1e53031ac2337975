package night_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/night"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var (
	seed = flag.Uint64("seed", 1, "the seed of each night")
	full = flag.Bool("full", false, "also play the long scenarios")
)

func fullSize(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
}

// finish plays a night to its end, and logs its report.
func finish(t *testing.T, n *night.Night, limit time.Duration) night.Report {
	t.Helper()
	r, err := n.Finish(limit)
	t.Log(r)
	if err != nil {
		t.Error(err)
	}
	return r
}

func wantUnharmed(t *testing.T, r night.Report, ratio float64) {
	t.Helper()
	if r.WrongUnflagged > 0 || r.FalseAlarms > 0 || r.Unresolved > 0 || r.Ousted > 0 || r.TrustedShare() > 0.01 || r.Ratio() > ratio {
		t.Errorf("want no wrong output without an alarm, no false alarm, no job unresolved, nobody ousted, "+
			"a trusted share of at most 1%% and a ratio of at most %.3f", ratio)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	play := func() night.Report {
		n := night.New(*seed)
		n.Leave(n.AddLabFleet(100), 0.5)
		n.AddMany(2, night.Machine{Hostile: true, Behaviour: night.Liars()})
		n.Submit(night.Batch{Name: "a", Jobs: 300, Run: time.Minute})
		n.After(time.Minute, func() { n.ChangeLeader(time.Second) })
		return finish(t, n, time.Hour)
	}
	if first, second := play(), play(); first != second {
		t.Error("the two nights differ")
	}
}

func TestTheReportCountsWhatColludersGetAwayWith(t *testing.T) {
	n := night.New(*seed)
	n.AddTrusted(1)
	n.AddMany(2, night.Machine{Hostile: true, Behaviour: night.Liars()})
	n.Submit(night.Batch{Name: "a", Jobs: 3, Run: time.Minute})
	if r := finish(t, n, time.Hour); r.WrongUnflagged != 3 || r.ExposedLies != 0 || r.CheckShare == 0 {
		t.Error("want three wrong outputs from a fleet of nothing but colluders")
	}
}

func TestTheRealNight(t *testing.T) {
	fullSize(t)
	for _, declared := range []bool{true, false} {
		t.Run(fmt.Sprint("declared=", declared), func(t *testing.T) {
			t.Parallel()
			wantUnharmed(t, finish(t, night.RealNight(*seed, declared), 16*time.Hour), 1.15)
		})
	}
}

// Blind pairing has a job's two runs follow each other. That costs a large batch little,
// and a batch that is smaller than the fleet one more run time.
func TestBlindPairingCostsAtMostOneMoreRun(t *testing.T) {
	fullSize(t)
	for name, b := range map[string]night.Batch{
		"large":  {Jobs: 4000, Run: 5 * time.Minute},
		"small":  {Jobs: 20, Run: 5 * time.Minute},
		"medium": {Jobs: 400, Run: 5 * time.Minute},
		"long":   {Jobs: 20, Run: 48 * time.Hour},
		"brief":  {Jobs: 20_000, Run: 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play := func(bothAtOnce bool) time.Duration {
				n := night.New(*seed)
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

func TestAServerRecoversFromAnOutage(t *testing.T) {
	t.Parallel()
	n := night.New(*seed)
	n.AddTrusted(8)
	servers := n.AddMany(4, night.Machine{Slots: 32})
	server, twin := servers[0], servers[1]
	// Uneven runs put its slots out of step, so that they time out one by one.
	n.Submit(night.Batch{Name: "night", Jobs: 4000, RunOf: func(int) time.Duration {
		return 10*time.Minute + time.Duration(n.Rand.Int64N(int64(10*time.Minute)))
	}})
	n.Pass(2*time.Hour + 5*time.Minute)
	server.Down()
	n.Pass(20 * time.Minute)
	server.Up()
	server.Finished, twin.Finished = 0, 0
	n.Pass(8 * time.Hour)
	t.Logf("in 8 hours it made %d runs, and its twin %d", server.Finished, twin.Finished)
	if server.Finished < twin.Finished*9/10 {
		t.Error("want 90% of the twin's")
	}
}

func TestPreparingForEverHoldsUpNoBatch(t *testing.T) {
	t.Parallel()
	n := night.New(*seed)
	n.AddTrusted(8)
	n.AddMany(10, night.Machine{})
	n.Add(night.Machine{Hostile: true, Behaviour: night.Preparing()})
	n.Submit(night.Batch{Name: "a", Jobs: 50, Run: time.Minute})
	wantUnharmed(t, finish(t, n, 24*time.Hour), 1.25)
}

// This is `twinstep drill attack`, modelled.
func TestTwoHostileOwnersAmongFortyMachines(t *testing.T) {
	fullSize(t)
	t.Parallel()
	play := func(t *testing.T, addHostile func(*night.Night)) night.Report {
		n := night.New(*seed)
		n.AddTrusted(3)
		n.AddMany(40, night.Machine{})
		addHostile(n)
		n.Submit(night.Batch{Name: "a", Jobs: 540, Run: 10 * time.Second})
		return finish(t, n, 30*time.Minute)
	}
	calm := play(t, func(*night.Night) {})
	wantUnharmed(t, calm, 1.15)
	for _, attack := range night.Attacks {
		for _, claims := range []int{1, 1024} {
			for _, fresh := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/slots=%d/fresh=%v", attack.Name, claims, fresh), func(t *testing.T) {
					t.Parallel()
					r := play(t, func(n *night.Night) {
						for _, w := range n.AddMany(2, night.Machine{Claims: claims, Hostile: true, Behaviour: attack.Plot()}) {
							if fresh {
								w.RenameEvery(15 * time.Second)
							}
						}
					})
					wantUnharmed(t, r, 1.25*calm.Ratio())
				})
			}
		}
	}
}
