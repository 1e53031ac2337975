package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// pass moves the wall clock and the cluster's clock alike.
func (y *yard) pass(d time.Duration) {
	y.NowMs += d.Milliseconds()
	y.do(&ledgerpb.Tick{ClockMs: y.ClockMs() + d.Milliseconds()})
}

// drain has these workers make every run that the ledger wants, and has everyone answer.
func (y *yard) drain(workers ...*ledger.Worker) {
	for range 20 {
		for _, id := range y.OpenJobs() {
			for _, w := range workers {
				job := y.Job(id)
				if job == nil {
					break
				}
				owes := slices.ContainsFunc(job.Draws, func(d *ledgerpb.Draw) bool { return game.Owed(d) && d.Party == w.Party() })
				if need := y.Needs(job); owes || w.Trusted && need.Replay || !w.Trusted && need.Runs > 0 {
					y.finish(job, w)
				} else {
					y.finish(job)
				}
			}
		}
	}
}

// Eve lies in four jobs. North is drawn for one of them, and her accomplice for the others.
func TestALostGambleRecallsTheWonOnesWhateverTheClocksSay(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		check                 time.Duration // how long North takes
		leapBefore, leapAfter time.Duration // of the wall clock alone, around the three wins
		oneMachine, winsFirst bool
	}{
		"a check of 25 hours":                 {check: 25 * time.Hour},
		"a check of 25 hours, on one machine": {check: 25 * time.Hour, oneMachine: true, winsFirst: true},
		"a leader 30 s behind":                {leapBefore: -30 * time.Second, leapAfter: 31 * time.Second},
		"a leader two days behind":            {leapBefore: -2 * day, leapAfter: 2 * day, oneMachine: true},
		"a leader two days ahead":             {leapAfter: 2 * day, oneMachine: true, winsFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMill(t, 4)
			m.pass(4 * day)
			loser, winner, mal := m.join("eve", "e1", colluder), m.join("eve", "e2", colluder), m.join("mal", "m", colluder)
			if c.oneMachine {
				winner = loser
			}
			lose := func() { m.Do(m.Grant(ledger.IDOf(m.begin(loser)), m.north.Id)) }
			if !c.winsFirst {
				lose()
			}
			m.NowMs += c.leapBefore.Milliseconds()
			for range 3 {
				m.finish(m.begin(winner), mal)
			}
			if m.NowMs += c.leapAfter.Milliseconds(); c.winsFirst {
				lose()
			}
			m.pass(c.check)
			m.drain(m.north, m.south, m.join(game.Referee, "pool", truthful))
			if b := ledger.ReadBatch(m.Store, "night"); b.Alarms != 3 {
				t.Errorf("3 outputs are wrong, and %d have an alarm, after %d recalls", b.Alarms, b.Recalls)
			}
		})
	}
}

func TestADropKeepsInputsWhileACheckOfTheirTimeGoesOn(t *testing.T) {
	p := newPlot(t, Lasting)
	gamble := p.play(Lasting, p.bonnie)
	p.Do(p.Grant(ledger.IDOf(gamble), p.north.Id))
	p.pass(25 * time.Hour)
	for range 3 {
		p.do(&ledgerpb.Drop{Batch: 1})
	}
	if ledger.ReadBatchByID(p.Store, 1).PrunedInputs > 0 {
		t.Fatal("the inputs have gone before a check that could recall their results")
	}
	if p.drain(p.north, p.pool); !p.job(1).Alarm || ledger.NextDrop(p.Store, p.NowMs) != 1 {
		t.Error(Describe(p.job(1)))
	}
}

func TestOneBadReplayRefutesNoTrueResult(t *testing.T) {
	for _, kind := range []string{Flip, Drift} {
		t.Run(kind, func(t *testing.T) {
			y := newYard(t)
			pool := y.join(game.Referee, "pool", truthful)
			y.play(Lasting, y.join("north", "n", truthful), y.join("south", "s", truthful))
			y.Cast(y.Horizon(), Player{Kind: kind, Step: 200})
			y.again(y.audit(1), pool)
			if y.drain(pool); y.job(1).Alarm || y.job(1).Recall != pb.Recall_RECALL_CONFIRMED || y.Owner("north").Suspended {
				t.Error(Describe(y.job(1)))
			}
		})
	}
}

func TestMachinesThatAreKnownToDriftAreNotSuspendedForASharedRoot(t *testing.T) {
	y := newYard(t)
	drifter := Player{Kind: Drift, Step: 200}
	ada, bob, carol := y.join("ada", "a", drifter), y.join("bob", "b", drifter), y.join("carol", "c", truthful)
	y.play(Lasting, ada, bob)
	y.play(Lasting, ada, bob)
	y.play(Lasting, ada, carol)
	y.drain(carol, y.join(game.Referee, "pool", truthful))
	if y.Owner("ada").Suspended || y.Owner("bob").Suspended || ada.Faults+bob.Faults > 0 {
		t.Errorf("honest owners are blamed: {%v} {%v}", y.Owner("ada"), y.Owner("bob"))
	}
	if !y.job(1).Alarm || !y.job(2).Alarm {
		t.Error("a wrong output has no alarm:", Describe(y.job(1)), Describe(y.job(2)))
	}
}

func TestEachMachineThatHeldAWrongResultHasItsOlderOnesRecalled(t *testing.T) {
	p := newPlot(t, Lasting)
	p.pass(25 * time.Hour)
	p.do(Stage("wed", nil, AsExecutable(Spec(Lasting, 3, 400), 400, 400)))
	p.do(Stage("thu", nil, AsExecutable(Spec(Lasting, 4, 400), 400, 400)))
	p.again(3, p.bonnie, p.clyde)
	p.again(4, p.join("bonnie", "b2", colluder), p.join("clyde", "c2", colluder))
	if p.again(p.audit(4), p.pool); game.Recalled(p.job(1)) || !game.Recalled(p.job(3)) {
		t.Fatal(Describe(p.job(1)), Describe(p.job(3)))
	}
	if p.again(p.audit(3), p.pool); !game.Recalled(p.job(1)) {
		t.Error(Describe(p.job(1)))
	}
}
