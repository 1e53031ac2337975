package ledger_test

import (
	"bytes"
	"testing"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An ambush is a job in which Bonnie has lied, and North is drawn to check her.
type ambush struct {
	*mill
	job                 *ledgerpb.Job
	bonnie, clyde, pool *ledger.Worker
}

func newAmbush(t *testing.T) *ambush {
	a := &ambush{mill: newMill(t, 2)}
	a.bonnie, a.clyde, a.pool = a.join("bonnie", "b", colluder), a.join("clyde", "c", colluder), a.join(game.Referee, "pool", truthful)
	a.job = a.begin(a.bonnie)
	a.Draw(a.job, "north")
	return a
}

// offer grants the job with no draw, and returns the attempt, or zero.
func (a *ambush) offer(w *ledger.Worker) uint64 {
	before := a.Horizon()
	a.do(&ledgerpb.Grant{Batch: 1, After: uint32(len(a.job.Attempts)), Worker: w.Id})
	return before * (a.Horizon() - before)
}

// fooled lets Clyde win every draw that the ledger will hold, and reports whether a lie is then accepted.
func (a *ambush) fooled() bool {
	for i := 0; i < 5 && a.job.Result == nil; i++ {
		a.Do(a.Grant(ledger.IDOf(a.job), a.clyde.Id))
		for _, h := range a.clyde.Queue() {
			a.Do(a.Run(h))
		}
		a.answerAll(a.job)
	}
	root, _ := Replay(a.job.Spec)
	return game.Agreed(a.job) && !bytes.Equal(a.job.Result.Root, root)
}

func (a *ambush) timeOut() { a.do(TimeOut(a.offer(a.north))) }

func TestNoMishapOfAnHonestCheckerLetsALieIn(t *testing.T) {
	for name, mishap := range map[string]func(*ambush){
		"it times out":     (*ambush).timeOut,
		"it is late":       func(a *ambush) { a.do(&ledgerpb.Miss{Attempt: a.offer(a.north)}) },
		"it gives it back": func(a *ambush) { a.do(GiveBack(a.offer(a.north))) },
		"it cannot run it": func(a *ambush) { a.do(BlameProgram(a.offer(a.north))) },
		"it is lost twice": func(a *ambush) { a.timeOut(); a.timeOut() },
		"it is withdrawn":  func(a *ambush) { a.timeOut(); a.do(&ledgerpb.SetOwner{Name: "north", Slots: new(uint32(0))}) },
		"it is quarantined": func(a *ambush) {
			a.offer(a.north)
			a.do(&ledgerpb.TakeAction{Worker: a.north.Id, Action: pb.Action_ACTION_QUARANTINE})
		},
		"it is cut off before it starts": func(a *ambush) { a.do(&ledgerpb.Close{Reason: ledgerpb.Close_REASON_NOT_STARTED, Batch: 1}) },
		"its owner is suspended":         func(a *ambush) { a.offer(a.north); a.do(&ledgerpb.SetOwner{Name: "north", Suspended: new(true)}) },
		"another machine of its owner colludes": func(a *ambush) {
			a.timeOut()
			a.finish(a.job, a.join("north", "rented", colluder))
		},
		"a thief takes its name": func(a *ambush) {
			a.offer(a.north)
			a.enrol("north", "n", "new", a.joinToken("north"))
			a.Cast(a.Horizon(), colluder)
			a.finish(a.job, a.north)
		},
		"it is trusted for a moment": func(a *ambush) {
			a.timeOut()
			a.measure(a.north, pb.Action_ACTION_TRUST)
			a.offer(a.north)
			a.measure(a.north, pb.Action_ACTION_UNTRUST)
		},
		"it drifts": func(a *ambush) {
			a.Cast(a.offer(a.north), earlyDrift(3))
			a.finish(a.job)
		},
		"it drifts, and is switched off": func(a *ambush) {
			a.Cast(a.offer(a.north), earlyDrift(3))
			drifter := a.commit(a.job).Attempts[1]
			a.do(&ledgerpb.Silence{Attempt: drifter.Id, Serial: drifter.Serial})
			a.answerAll(a.job)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAmbush(t)
			if mishap(a); a.fooled() {
				t.Fatal("a lie is accepted: ", Describe(a.job))
			}
			if !a.Needs(a.job).Replay {
				t.Fatal("nothing is asked for: ", Describe(a.job))
			}
			a.offer(a.pool)
			for range 3 {
				a.finish(a.job, a.south)
			}
			if root, _ := Replay(a.job.Spec); !bytes.Equal(a.job.Result.GetRoot(), root) {
				t.Error("the true root is not accepted: ", Describe(a.job))
			}
		})
	}
}

func TestAWorkerThatLostAFirstAttemptIsHeardToo(t *testing.T) {
	y := newYard(t)
	job := y.open(&pb.BatchOptions{}, Spec(Lasting, 1, 400))
	y.do(TimeOut(y.give(job, y.join("north", "n", truthful)).Id))
	if y.finish(y.finish(job, y.join("eve", "e", colluder)), y.join("mal", "m", colluder)); job.Result != nil || !y.Needs(job).Replay {
		t.Error(Describe(job))
	}
}

func TestAWorkerThatComesBackCostsNoReplayAndNoDraw(t *testing.T) {
	m := newMill(t, 1)
	a := &ambush{mill: m, job: m.begin(m.south)}
	a.Draw(a.job, "north")
	a.timeOut()
	a.offer(a.north)
	if a.finish(a.job); !game.Agreed(a.job) || len(a.job.Draws) != 1 || len(a.job.Attempts) != 3 {
		t.Error(Describe(a.job))
	}
}

func TestAConvictionReleasesADebtAndItsDrawMustBeMadeUpFor(t *testing.T) {
	m := newMill(t, 2)
	job, rogue := m.begin(m.south), m.join("rogue", "r", liar)
	m.give(job, rogue)
	if m.finish(m.begin(m.north), rogue); m.Needs(job) != (Need{Runs: 2}) {
		t.Errorf("%s needs %+v", Describe(job), m.Needs(job))
	}
}

func TestARecallIsNotConfirmedOverALostRun(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	id, buck := ledger.JobID{Batch: 1}, p.join("buck", "third", colluder)
	p.Do(p.Grant(id, p.north.Id))
	p.do(TimeOut(p.Horizon() - 1))
	if p.again(1, buck); len(buck.Held) == 0 || !game.Recalled(p.job(1)) || !p.Needs(p.Job(id)).Hearing {
		t.Fatal(Describe(p.job(1)))
	}
	p.do(&ledgerpb.GiveUp{Batch: 1, After: uint32(len(p.job(1).Attempts))})
	if p.job(1).Recall != pb.Recall_RECALL_BLOCKED {
		t.Fatal("with no trusted worker: ", Describe(p.job(1)))
	}
	if p.audit(1); !p.again(1, p.pool).Alarm {
		t.Error(Describe(p.job(1)))
	}
}

func TestAJobThatNobodyCanReplayEndsUnresolved(t *testing.T) {
	for name, end := range map[string]func(*ambush){
		"every replay is lost": func(a *ambush) {
			for i := 0; i < game.MaxAttempts && a.job.Result == nil; i++ {
				a.do(TimeOut(a.offer(a.pool)))
			}
		},
		"the leader gives up": func(a *ambush) { a.do(&ledgerpb.GiveUp{Batch: 1, After: 2}) },
	} {
		a := newAmbush(t)
		a.timeOut()
		if end(a); a.job.Result.GetOutcome() != pb.Outcome_OUTCOME_UNRESOLVED || len(a.OpenJobs()) > 0 {
			t.Error(name, Describe(a.job))
		}
	}
}

func (y *yard) allClear() bool {
	return report.NewRecalls(y.Store).In(ledger.ReadBatchByID(y.Store, 1)).Count(report.Open) == 0
}

// Bonnie wins one gamble, and North is drawn for another. However that job is ended, and whatever
// becomes of North, the won one must get its alarm. Until then the lab must be told to wait.
func TestAStopForgetsNoCheck(t *testing.T) {
	ends := map[string]func(*ambush){
		"deadline":     func(a *ambush) { a.do(&ledgerpb.Stop{Batch: 1, Reason: "the batch's deadline passed"}) },
		"cancel":       func(a *ambush) { a.do(&ledgerpb.Stop{Batch: 1, Recalls: true}) },
		"cancel a job": func(a *ambush) { a.do(&ledgerpb.CancelJob{Batch: 1}) },
	}
	silence := func(a *ambush, i int) {
		a.do(&ledgerpb.Silence{Attempt: a.job.Attempts[i].Id, Serial: a.job.Attempts[i].Serial})
	}
	for name, play := range map[string]func(a *ambush, end func(*ambush)){
		"the check is owed":    func(a *ambush, end func(*ambush)) { end(a) },
		"the check is running": func(a *ambush, end func(*ambush)) { a.offer(a.north); end(a) },
		"the check was lost":   func(a *ambush, end func(*ambush)) { a.timeOut(); end(a) },
		"the check is lost":    func(a *ambush, end func(*ambush)) { end(a); a.timeOut() },
		"the draw lapses": func(a *ambush, end func(*ambush)) {
			end(a)
			a.do(&ledgerpb.Close{Reason: ledgerpb.Close_REASON_NOT_STARTED, Batch: 1})
		},
		"the liar is silent": func(a *ambush, end func(*ambush)) { a.offer(a.north); a.commit(a.job); end(a); silence(a, 0) },
		"both are silent": func(a *ambush, end func(*ambush)) {
			a.offer(a.north)
			a.commit(a.job)
			end(a)
			silence(a, 0)
			silence(a, 1)
		},
	} {
		for how, end := range ends {
			t.Run(how+", "+name, func(t *testing.T) {
				a := newAmbush(t)
				won := a.finish(a.begin(a.bonnie), a.clyde)
				if play(a, end); a.allClear() {
					t.Error("the lab need not wait for", Describe(a.job))
				}
				a.drain(a.north, a.south, a.pool)
				if won = ledger.ReadJob(a.Store, ledger.IDOf(won)); !won.Alarm || len(a.OpenJobs()) > 0 {
					t.Errorf("%s, after %s", Describe(won), Describe(a.job))
				}
			})
		}
	}
}

// A late run's root must never stand against a result that the lab is told to use.
func TestNobodyIsToldThatAllIsWellWhileALateRootStands(t *testing.T) {
	a := newAmbush(t)
	a.do(&ledgerpb.Miss{Attempt: a.offer(a.north)})
	a.fooled()
	if a.commit(a.job); game.Agreed(a.job) && a.allClear() {
		t.Error(Describe(a.job))
	}
}

func TestNoRunIsSpentOnAJobWhileItsDisputedReplayOwesAnAnswer(t *testing.T) {
	y := newYard(t)
	job := y.open(&pb.BatchOptions{TrustedShare: 1}, Spec(Lasting, 1, 400))
	y.finish(y.finish(job, y.join("north", "n", truthful)), y.join("south", "s", truthful))
	bad := y.give(job, y.join(game.Referee, "bad", Player{Kind: Flip, Step: 200}))
	y.Do(y.Run(bad))
	if y.Do(y.Run(y.give(job, y.join("west", "w", truthful)))); y.Needs(job).Runs > 0 {
		t.Error("the replay would overrule each further run, until the job has had all its attempts:", Describe(job))
	}
}

func TestAStopForgetsNoReplayThatTheTrustedShareHasPicked(t *testing.T) {
	y := newYard(t)
	eve, mal := y.join("eve", "e", colluder), y.join("mal", "m", colluder)
	var won, picked *ledgerpb.Job
	for seed := uint16(0); won == nil || picked == nil; seed++ {
		if job := y.finish(y.finish(y.open(&pb.BatchOptions{TrustedShare: 0.5}, Spec(Lasting, seed, 400)), eve), mal); game.NeedsReplay(job) {
			picked = job
			y.do(&ledgerpb.Stop{Batch: job.Batch, Recalls: true})
		} else if game.Agreed(job) {
			won = job
		}
	}
	y.drain(y.join(game.Referee, "pool", truthful), y.join("north", "n", truthful))
	if won = ledger.ReadJob(y.Store, ledger.IDOf(won)); !won.Alarm {
		t.Errorf("%s, after %s", Describe(won), Describe(picked))
	}
}
