package ledger_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/known"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A standoff is a job that was accepted while its faulty machine was late. Every honest trace has since been lost.
type standoff struct {
	*yard
	ram, pool *ledger.Worker
}

func newStandoff(t *testing.T) standoff { return standoffIn(t, Spec(Lasting, 1, 400)) }

func standoffIn(t *testing.T, spec *pb.Spec) standoff {
	s := standoff{yard: newYard(t)}
	s.ram, s.pool = s.join("cloud", "ram", Player{Kind: Flip, Step: 200}), s.join(game.Referee, "pool", truthful)
	job := s.open(nil, spec)
	late, first := s.give(job, s.ram), s.give(job, s.join("north", "n", truthful))
	s.commit(job)
	s.do(&ledgerpb.Bypass{Attempt: late.Id, Serial: late.Serial})
	s.Do(s.Answer(first)) // as the witness
	holders := []ledger.Held{first, s.give(job, s.pool)}
	for s.commit(job); job.Result == nil; {
		s.Do(s.Answer(holders[len(holders)-1]))
	}
	for _, h := range holders {
		s.do(&ledgerpb.Silence{Attempt: h.Id, Serial: h.Serial})
	}
	if late.Silent || late.Verdict != 0 || !holders[len(holders)-1].Silent {
		t.Fatal(Describe(job))
	}
	return s
}

func (s standoff) lead(d time.Duration, online ...*ledger.Worker) {
	s.yard.lead(schedule.New(s.Ledger, schedule.DefaultTimeouts, [32]byte{}), d, online...)
}

func TestAFaultyMachineIsNamedThoughEveryHonestTraceIsLost(t *testing.T) {
	s := newStandoff(t)
	if s.lead(time.Minute, s.ram, s.pool); s.ram.Faults != 1 || s.Job(monday) != nil || !s.allClear() {
		t.Error(Describe(s.job(1)))
	}
}

func TestAJobWaitsForALiarsOpponentOnlyForAWhile(t *testing.T) {
	s := newStandoff(t)
	if s.lead(20*time.Minute, s.ram); s.ram.Faults != 0 || s.Job(monday) != nil || s.holdsAny() {
		t.Error(Describe(s.job(1)))
	}
}

func TestALiarGetsOnlyOneNewOpponent(t *testing.T) {
	s := newStandoff(t)
	replay := s.give(s.Job(monday), s.pool)
	s.Do(s.Run(replay))
	if s.do(&ledgerpb.Silence{Attempt: replay.Id, Serial: replay.Serial}); s.Job(monday) != nil || s.holdsAny() {
		t.Error(Describe(s.job(1)))
	}
}

func TestAnOpponentThatFlipsABitRefutesNoTrueResult(t *testing.T) {
	s := newStandoff(t)
	s.Cast(s.Horizon(), Player{Kind: Flip, Step: 100})
	if s.lead(20*time.Minute, s.ram, s.pool); s.pool.Faults != 1 || !game.Doubted(s.job(1)) { // the result rests on its earlier replay
		t.Error(Describe(s.job(1)))
	}
	if s.lead(20*time.Minute, s.ram, s.join(game.Referee, "second", truthful)); s.job(1).Alarm || s.job(1).OverturnedMs != 0 || s.Job(monday) != nil {
		t.Error(Describe(s.job(1)))
	}
}

func (s standoff) holdsAny() bool {
	for range ledger.ReadPendingRecalls(s.Store, 0) {
		return true
	}
	return false
}

func TestALiarInARecallIsNamedThoughItsOpponentIsLost(t *testing.T) {
	y := newYard(t)
	flaky, north, pool := y.join("cloud", "flaky", truthful), y.join("north", "n", truthful), y.join(game.Referee, "pool", truthful)
	y.play(Lasting, flaky, north)
	y.Cast(y.Horizon(), Player{Kind: Flip, Step: 200})
	y.play(Lasting, flaky, north)
	eve := y.join("eve", "e", colluder)
	job := y.Job(monday)
	lie := y.give(job, eve)
	y.Do(y.Run(lie))
	y.Do(y.Answer(lie)) // as the witness against the accepted root, which refutes its own
	replay := y.give(job, pool)
	y.Do(y.Run(replay))
	y.do(&ledgerpb.Silence{Attempt: replay.Id, Serial: replay.Serial})
	if y.drain(pool); eve.Faults != 1 || y.job(1).Recall != pb.Recall_RECALL_CONFIRMED {
		t.Error(Describe(y.job(1)))
	}
}

func TestKnownBugALiarIsNotNamedIfItsOpponentsAreLostAndNoReplayCanBeHad(t *testing.T) {
	known.Failing(t, "checker5-1", "the liar has no verdict")
	s := newStandoff(t)
	if s.lead(20*time.Minute, s.ram, s.join("south", "s", truthful)); s.ram.Faults == 0 {
		t.Error("the liar has no verdict:", Describe(s.job(1)))
	}
}

func TestARecallDoesNotWaitForALiarsOpponent(t *testing.T) {
	s := standoffIn(t, AsExecutable(Spec(Lasting, 1, 400), 400, 400))
	south := s.join("south", "s", truthful)
	s.measure(s.pool, pb.Action_ACTION_QUARANTINE) // so that its replay no longer clears the job
	s.Cast(s.Horizon(), Player{Kind: Flip, Step: 200})
	s.play(Lasting, s.WorkerNamed("north", "n"), south)
	if need := s.Needs(s.Job(monday)); need.Runs != 1 || s.again(1, south).Recall != pb.Recall_RECALL_CONFIRMED || s.ram.Faults != 1 {
		t.Error(need, Describe(s.job(1)))
	}
}
