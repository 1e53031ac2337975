package ledger_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var drifter = Player{Kind: Drift, Step: 200}

// A slope is a yard with three machines that drift alike. The operator trusts one of them.
type slope struct {
	*yard
	ada, bob, lab, north, pool *ledger.Worker
}

func newSlope(t *testing.T) slope {
	s := slope{yard: newYard(t)}
	s.ada, s.bob, s.lab = s.join("ada", "a", drifter), s.join("bob", "b", drifter), s.join("lab", "l", drifter)
	s.north, s.pool = s.join("north", "n", truthful), s.join(game.Referee, "pool", truthful)
	s.measure(s.lab, pb.Action_ACTION_TRUST)
	return s
}

// seeDrift gets a worker a drift verdict, at a step that exposes nobody.
func (s slope) seeDrift(w *ledger.Worker) {
	s.Cast(s.Horizon(), earlyDrift(1))
	if s.play(Lasting, w, s.north, s.pool); w.Drifts == 0 {
		s.t.Fatal(Describe(s.job(s.jobs)))
	}
}

func TestATrustedWorkerThatHasDriftedConfirmsNoOtherDrifters(t *testing.T) {
	for _, trustedFirst := range []bool{true, false} {
		s := newSlope(t)
		if !trustedFirst {
			s.measure(s.lab, pb.Action_ACTION_UNTRUST)
		}
		for _, w := range []*ledger.Worker{s.ada, s.bob, s.lab} {
			s.seeDrift(w)
		}
		s.measure(s.lab, pb.Action_ACTION_TRUST)
		job := s.Job(ledger.IDOf(s.play(Lasting, s.ada, s.bob)))
		if s.Do(s.Grant(ledger.IDOf(job), s.lab.Id)); s.finish(job).Result != nil || !s.Needs(job).Replay {
			t.Fatal("it must wait for another trusted worker:", Describe(job))
		}
		s.drain(s.pool, s.north)
		if root, _ := Replay(job.Spec); !bytes.Equal(job.Result.GetRoot(), root) {
			t.Error(Describe(job))
		}
	}
}

// failOnce has a worker give another root in one admission test, and pass the next.
func (y *yard) failOnce(w *ledger.Worker) {
	for _, passed := range []bool{false, true} {
		y.do(&ledgerpb.Tested{Worker: w.Id, Program: []byte("toy"), Passed: passed, AfterMs: w.Admission([]byte("toy")).GetTestedMs()})
	}
}

func TestATrustedWorkerThatHasFailedATestConfirmsNoOtherDrifters(t *testing.T) {
	for _, when := range []string{"before its replay", "during it", "after it"} {
		s := newSlope(t)
		s.failOnce(s.ada)
		s.failOnce(s.bob)
		job := s.finish(s.open(nil, Spec(Lasting, 99, 400)), s.ada, s.bob)
		if when == "before its replay" {
			s.failOnce(s.lab)
			s.Do(s.Grant(ledger.IDOf(job), s.lab.Id))
		} else {
			if replay := s.give(job, s.lab); when == "after it" {
				s.Do(s.Run(replay))
			}
			s.failOnce(s.lab)
		}
		if s.finish(job).Result != nil || !s.Needs(job).Replay {
			t.Error(when, Describe(job))
		}
	}
}

func TestAReplayThatIsUnderWayStopsCountingWhenItsWorkerIsSeenToDrift(t *testing.T) {
	for _, committed := range []bool{false, true} {
		s := newSlope(t)
		job := s.open(&pb.BatchOptions{TrustedShare: 1}, Spec(Lasting, 99, 400))
		s.finish(s.finish(job, s.ada), s.bob)
		if replay := s.give(job, s.lab); committed {
			s.Do(s.Run(replay))
		}
		if s.seeDrift(s.lab); s.finish(job).Result != nil || !s.Needs(job).Replay {
			t.Error(committed, Describe(job))
		}
	}
}

func TestWhatATrustedWorkerConfirmedIsReplayedOnceItIsSeenToDrift(t *testing.T) {
	s := newSlope(t)
	s.play(Lasting, s.ada, s.lab) // it vouched
	s.play(Lasting, s.ada, s.bob)
	s.again(s.audit(2), s.lab) // it made an audit
	s.pass(25 * time.Hour)
	s.seeDrift(s.lab)
	for batch := range uint32(2) {
		if job := s.job(batch + 1); !game.Recalled(job) || !s.Needs(job).Replay {
			t.Error(Describe(job))
		}
	}
	if s.drain(s.pool); !s.job(1).Alarm || !s.job(2).Alarm {
		t.Error(Describe(s.job(1)), Describe(s.job(2)))
	}
}

func TestATrustedWorkerThatHasDriftedStillReplaysExecutables(t *testing.T) {
	s := newSlope(t)
	run := func(seed uint16) *ledgerpb.Job {
		return s.finish(s.open(nil, AsExecutable(Spec(Lasting, seed, 70), nearBound, 70)), s.north, s.lab)
	}
	before := run(1)
	s.seeDrift(s.lab)
	if after := run(2); s.job(before.Batch).Recall != 0 || !game.Agreed(after) || after.Attempts[1].Owner != game.Referee {
		t.Error(Describe(before), Describe(after))
	}
}

// convictAndReinstate puts a fault on a worker's record that is no accident.
func (y *yard) convictAndReinstate(w *ledger.Worker) {
	y.Cast(y.Horizon(), Player{Kind: Lie, Step: 200})
	y.play(Lasting, w, y.join("witness", w.Name, truthful), y.join("second-witness", w.Name, truthful))
	y.want(w, "convicted")
	y.measure(w, pb.Action_ACTION_REINSTATE)
}

func TestADriftersOwnerIsNotSuspendedForItsPartnersFault(t *testing.T) {
	s := newSlope(t)
	s.play(Lasting, s.ada, s.bob)
	s.convictAndReinstate(s.ada)
	if !s.replayForAlarm(s.again(1, s.north), s.pool).Alarm || s.Owner("bob").Suspended {
		t.Error(Describe(s.job(1)), s.Owner("bob"))
	}
}

func TestADrifterWithAFaultIsNotSuspendedOnceEitherHasBeenSeenToDrift(t *testing.T) {
	s := newSlope(t)
	s.play(Lasting, s.ada, s.bob)
	s.seeDrift(s.bob)
	s.convictAndReinstate(s.ada)
	if !s.replayForAlarm(s.again(1, s.north), s.pool).Alarm || s.Owner("ada").Suspended {
		t.Error(Describe(s.job(1)), s.Owner("ada"))
	}
}

func TestADrifterThatFlipsABitFirstIsNotSuspended(t *testing.T) {
	wantDrifterSpared(t, 200)
}

// The digest of a stretch's last state is under the root, so the worker need not make that state again.
func TestADrifterThatFlipsABitInTheLastStateOfAStretchIsNotSuspended(t *testing.T) {
	wantDrifterSpared(t, 205)
}

// To the ledger, a step function that gives every worker other states than the referee looks like a shared lie.
func TestAHostileStepFunctionSuspendsNoOwnerOfAMachineWithAnEarlierFault(t *testing.T) {
	y := newYard(t)
	framed := Player{Kind: Lie, Step: 200, Seed: 7}
	ada, bob, pool := y.join("ada", "a", framed), y.join("bob", "b", framed), y.join(game.Referee, "pool", truthful)
	y.convictAndReinstate(ada)
	job := y.play(Lasting, bob, ada)
	if y.audit(job.Batch); !y.again(job.Batch, pool).Alarm || y.Owner("bob").Suspended {
		t.Fatal("the case was not reached:", Describe(y.job(job.Batch)))
	}
	if y.Owner("ada").Suspended {
		t.Error("an honest owner is suspended:", Describe(y.job(job.Batch)))
	}
}

func wantDrifterSpared(t *testing.T, flipAt int) {
	s := newSlope(t)
	s.play(Lasting, s.ada, s.bob)
	s.Cast(s.Horizon(), Player{Kind: Flip, Step: flipAt})
	s.play(Lasting, s.ada, s.north, s.join("south", "s", truthful))
	if s.want(s.ada, "convicted"); !s.replayForAlarm(s.again(1, s.north), s.pool).Alarm || s.Owner("ada").Suspended {
		t.Error(Describe(s.job(1)))
	}
}

func TestOwnersThatAreSparedGetNoMoreAcceptedTogetherWithoutAReplay(t *testing.T) {
	p := newPlot(t, Lasting)
	p.again(p.audit(1), p.pool)
	fresh := []*ledger.Worker{p.join("bonnie", "fresh", colluder), p.join("clyde", "fresh", colluder)}
	job := p.play(Lasting, fresh...)
	if job.Result != nil {
		t.Fatal(Describe(job))
	}
	if p.again(job.Batch, p.pool); fresh[0].Faults+fresh[1].Faults != 2 {
		t.Error(Describe(p.job(job.Batch)))
	}
}

func TestOwnersAreSuspendedOnceAVerdictShowsThatTheirRootWasNoDrift(t *testing.T) {
	m := newMill(t, 2)
	m.expose("eve", Lie)
	job := m.finish(m.begin(m.join("eve", "e", colluder)), m.join("mal", "m", colluder)) // it is recalled at once, so the traces are kept
	if m.finish(job, m.south); !job.Alarm || !m.Owner("eve").Suspended || !m.Owner("mal").Suspended || !m.PartyOf("mal").InDoubt() {
		t.Error(Describe(job))
	}
	m.want(m.WorkerNamed("eve", "e"), "convicted")
	m.want(m.WorkerNamed("mal", "m"), "convicted")
}

func TestALaterVerdictDoesNotSuspendAnOwnerThatTheOperatorHasResumed(t *testing.T) {
	m := newMill(t, 2)
	m.expose("eve", Lie)
	job := m.finish(m.begin(m.join("eve", "e", colluder)), m.join("mal", "m", colluder))
	m.give(job, m.south)
	for m.commit(job); m.Owner("mal").SparedAt == 0; {
		m.Do(m.Answer(ledger.Held{Attempt: job.Attempts[slices.IndexFunc(job.Attempts, game.Awaited)], Job: job}))
	}
	m.want(m.WorkerNamed("mal", "m"), "doubted")
	m.do(&ledgerpb.SetOwner{Name: "mal", Suspended: new(false)})
	if m.finish(job); m.Owner("mal").Suspended || !m.Owner("eve").Suspended {
		t.Error(Describe(job))
	}
	m.want(m.WorkerNamed("mal", "m"), "convicted")
}

func TestAnAuditOfAnExecutableSuspendsBothOwners(t *testing.T) {
	y, cheat := newYard(t), Player{Kind: Lie, Step: 20}
	a, b := y.join("bonnie", "b", cheat), y.join("clyde", "c", cheat)
	y.finish(y.open(nil, AsExecutable(Spec(Lasting, 2, 70), nearBound, 70)), a, b)
	if job := y.auditWithNoVerdict(1, y.join(game.Referee, "pool", truthful)); !job.Alarm || y.MayWork(a) || y.MayWork(b) || a.Faults+b.Faults > 0 {
		t.Error(Describe(job))
	}
}

func TestAnOwnerThatIsSparedClearsNoRecall(t *testing.T) {
	for _, before := range []bool{false, true} { // whether it has confirmed the result before it is found out
		p := newPlot(t, Lasting)
		hidden := p.play(Lasting, p.join("ada", "a", colluder), p.join("cyd", "c", colluder)).Batch
		p.play(Lasting, p.WorkerNamed("ada", "a"), p.north, p.pool)
		confirm := func() { p.again(hidden, p.join("clyde", "other", colluder)) }
		if before {
			confirm()
		}
		if p.again(p.audit(1), p.pool); !before {
			confirm()
		}
		if job := p.job(hidden); len(job.Attempts) != 3 || !game.Recalled(job) || !p.replayForAlarm(p.again(hidden, p.north), p.pool).Alarm {
			t.Error(before, Describe(p.job(hidden)))
		}
	}
}
