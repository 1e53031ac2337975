package ledger_test

import (
	"bytes"
	"slices"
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

func TestTwoRunsOfTheModuleDoNotOutvoteTheNativeBuild(t *testing.T) {
	const module, native = "wasm", "linux/amd64"
	for _, c := range []struct {
		builds, granted []string
		accepted        bool
	}{
		{[]string{native, module}, []string{module, module}, false},
		{[]string{native, module}, []string{module, native}, true},
		{[]string{module}, []string{module, module}, true},
	} {
		y := newYard(t)
		spec := Spec(Lasting, 1, 400)
		spec.Bundle = &pb.Bundle{Platforms: c.builds}
		job := y.open(&pb.BatchOptions{}, spec)
		for i, owner := range []string{"north", "south"} {
			grant := y.Grant(ledger.IDOf(job), y.join(owner, "w", truthful).Id)
			grant.GetGrant().Platform = c.granted[i]
			y.Do(grant)
			y.finish(job)
		}
		if game.Agreed(job) != c.accepted || !c.accepted && !y.Needs(job).Replay {
			t.Errorf("%v: %s", c, Describe(job))
		}
	}
}

func TestWorkersThatWereSeenToDriftAlikeAreNotEnough(t *testing.T) {
	y := newYard(t)
	ada, bob := y.join("ada", "a", Player{Kind: Drift, Step: 200}), y.join("bob", "b", Player{Kind: Drift, Step: 200})
	pool := y.join(game.Referee, "pool", truthful)
	y.play(Lasting, ada, bob)
	y.Cast(y.Horizon(), earlyDrift(1))
	y.Cast(y.Horizon()+1, earlyDrift(1))
	y.play(Lasting, ada, bob, pool) // the delivery fails, and the replay's disputes show why
	if later := y.play(Lasting, ada, bob); later.Result != nil {
		t.Error("they are believed again:", Describe(later))
	}
	if y.drain(pool); !y.job(1).Alarm || y.Owner("ada").Suspended {
		t.Error("want an alarm, and no blame:", Describe(y.job(1)))
	}
}

// Nothing less can: see journal/drifting-alike.md.
func TestAReplayOfEveryJobStopsWorkersThatDriftAlikeForTheFirstTime(t *testing.T) {
	y := newYard(t)
	job := y.open(&pb.BatchOptions{TrustedShare: 1}, Spec(Lasting, 1, 400))
	y.finish(job, y.join("ada", "a", Player{Kind: Drift, Step: 200}))
	y.finish(job, y.join("bob", "b", Player{Kind: Drift, Step: 200}))
	y.drain(y.join(game.Referee, "pool", truthful), y.join("cy", "c", truthful))
	if root, _ := Replay(job.Spec); !bytes.Equal(job.Result.GetRoot(), root) {
		t.Error(Describe(job))
	}
}

func TestKnownBugAnHonestDriftPutsItsPartyInDoubt(t *testing.T) {
	known.Failing(t, "protocol-6", "an honest party is in doubt")
	m := newMill(t, 1)
	if m.expose("east", Drift); m.PartyOf("east").InDoubt() {
		t.Error("an honest party is in doubt")
	}
}

func TestKnownBugASilentLiarIsNeverNamedInAStepFunction(t *testing.T) {
	known.Failing(t, "known-27", "the liar has no verdict")
	m := newMill(t, 1)
	if job := m.work(m.join("eve", "e", Player{Kind: Mute, Step: 200}), 1); job.Attempts[0].Verdict == 0 {
		t.Error("the liar has no verdict:", Describe(job))
	}
}

func TestABadReplayThatFallsSilentOverrulesNobody(t *testing.T) {
	y := newYard(t)
	job := y.open(&pb.BatchOptions{TrustedShare: 1}, Spec(Lasting, 1, 400))
	y.finish(y.finish(job, y.join("north", "n", truthful)), y.join("south", "s", truthful))
	bad := y.give(job, y.join(game.Referee, "bad", Player{Kind: Flip, Step: 200}))
	y.Do(y.Run(bad))
	y.do(&ledgerpb.Silence{Attempt: bad.Id, Serial: bad.Serial})
	if y.drain(y.join(game.Referee, "pool", truthful)); !game.Agreed(job) || bad.Refuted == nil {
		t.Error(Describe(job))
	}
}

func TestAnOwnerThatHasMovedToAnotherPartyEscapesNoRecall(t *testing.T) {
	move := func(y *yard, owners ...string) {
		for _, owner := range owners {
			y.do(&ledgerpb.SetOwner{Name: owner, Party: new("site-" + owner)})
		}
	}
	p := newPlot(t, Lasting)
	move(p.yard, "bonnie", "clyde")
	if p.again(p.audit(1), p.pool); !game.Recalled(p.job(2)) {
		t.Error("after a suspension:", Describe(p.job(2)))
	}

	m := newMill(t, 2)
	lost := m.begin(m.join("eve", "loser", colluder))
	won := m.finish(m.begin(m.join("eve", "winner", colluder)), m.join("mal", "m", colluder))
	move(m.yard, "eve")
	if m.finish(lost, m.north); m.Job(ledger.IDOf(won)) == nil {
		t.Error("after a lost gamble:", Describe(won))
	}
	if m.do(&ledgerpb.SetOwner{Name: "eve", Party: new("fresh")}); !m.PartyOf("eve").InDoubt() {
		t.Error("a move has ended a doubt")
	}
}

// The accepted trace is wrong on the way, and ends right. A third cheat then makes the recall's run.
func TestOnePartysWordRaisesNoFalseAlarm(t *testing.T) {
	p := newPlot(t, Forgetful)
	p.catchBonnie()
	buck := p.join("buck", "third", Player{Kind: Fail, Step: 300})
	p.again(1, buck)
	if p.drain(p.north, p.pool); p.job(1).Alarm || p.job(1).Recall != pb.Recall_RECALL_REFUTED || buck.Faults != 1 {
		t.Error(Describe(p.job(1)))
	}
}

func TestKnownBugWithNoTrustedWorkerAnAlarmCanBeFalse(t *testing.T) {
	known.Failing(t, "known-34", "a right output has an alarm")
	p := newPlot(t, Forgetful)
	p.catchBonnie()
	p.measure(p.pool, pb.Action_ACTION_DRAIN)
	if job := p.again(1, p.join("buck", "third", Player{Kind: Fail, Step: 300})); job.Alarm {
		t.Error("a right output has an alarm:", Describe(job))
	}
}

func TestAnAlarmIsRaisedWithoutTheReplayThatCannotBeHad(t *testing.T) {
	for name, fail := range map[string]func(plot){
		"the pool is offline for two hours": func(p plot) {
			leader := schedule.New(p.Ledger, schedule.Timeouts{}, [32]byte{})
			for range 2 * time.Hour / schedule.MaxTick {
				if giveUps := slices.DeleteFunc(leader.Plan(p.Store, schedule.MaxTick, p.NowMs), func(c *ledgerpb.Command) bool { return c.GetGiveUp() == nil }); len(giveUps) > 0 {
					p.Do(giveUps...)
					return
				}
			}
		},
		"three replays fail": func(p plot) {
			for range 3 {
				p.Do(p.Grant(ledger.JobID{Batch: 1}, p.pool.Id))
				p.do(BlameProgram(p.Horizon() - 1))
			}
		},
	} {
		p := newPlot(t, Lasting)
		p.catchBonnie()
		if job := p.again(1, p.north); job.Alarm || !game.Recalled(job) {
			t.Fatal(Describe(job))
		}
		if fail(p); !p.job(1).Alarm {
			t.Error(name, Describe(p.job(1)))
		}
	}
	p := newPlot(t, Lasting)
	p.catchBonnie()
	if p.measure(p.pool, pb.Action_ACTION_DRAIN); !p.again(1, p.north).Alarm {
		t.Error("with no trusted worker:", Describe(p.job(1)))
	}
}

func TestWorkersThatHaveEachFailedAnAdmissionTestAreNotEnough(t *testing.T) {
	y := newYard(t)
	ada, bob, north := y.join("ada", "a", drifter), y.join("bob", "b", drifter), y.join("north", "n", truthful)
	for _, w := range []*ledger.Worker{ada, bob} {
		for _, passed := range []bool{false, true} {
			y.do(&ledgerpb.Tested{Worker: w.Id, Program: []byte("toy"), Passed: passed, AfterMs: w.Admissions[0].TestedMs})
		}
	}
	if job := y.play(Lasting, ada, bob); job.Result != nil || !y.Needs(job).Replay {
		t.Error(Describe(job))
	}
	if y.Cast(y.Horizon(), truthful); !game.Agreed(y.play(Lasting, ada, north)) {
		t.Error("beside a sound worker:", Describe(y.job(y.jobs)))
	}
}

func TestAConvictionRecallsAColludersLieFromLongAgo(t *testing.T) {
	m := newMill(t, 302)
	eve := m.join("eve", "e", truthful)
	m.Cast(m.Horizon(), colluder)
	won := m.finish(m.begin(eve), m.join("mal", "m", colluder))
	m.pass(25 * time.Hour)
	m.work(eve, 300)
	m.Cast(m.Horizon(), colluder)
	if m.work(eve, 1); !game.Recalled(ledger.ReadJob(m.Store, ledger.IDOf(won))) {
		t.Error(Describe(won))
	}
}

func TestASuspensionRecallsAColludersLieFromLongAgo(t *testing.T) {
	p := newPlot(t, Lasting)
	p.pass(25 * time.Hour)
	p.play(Lasting, p.bonnie, p.clyde)
	if p.again(p.audit(3), p.pool); !game.Recalled(p.job(1)) {
		t.Error(Describe(p.job(1)))
	}
}

func TestASilentLiarInAnExecutableHasItsOlderResultsRecalled(t *testing.T) {
	y := newYard(t)
	eve, north := y.join("eve", "e", truthful), y.join("north", "n", truthful)
	y.play(Lasting, eve, north)
	y.pass(25 * time.Hour)
	y.Cast(y.Horizon(), Player{Kind: Mute, Step: 20})
	job := y.finish(y.open(nil, AsExecutable(Spec(Lasting, 2, 70), nearBound, 70)), eve, north)
	if job.Attempts[0].Verdict != 0 || !game.Doubted(y.job(1)) {
		t.Error(Describe(job), Describe(y.job(1)))
	}
}

func TestASilentColludersOlderLieIsRecalled(t *testing.T) {
	wantOlderLieRecalled(t, Mute)
}

// A liar that feigns a drift cannot be told from an honest drifter.
func TestAFeignedDriftHidesNoOlderLie(t *testing.T) {
	wantOlderLieRecalled(t, Drift)
}

func wantOlderLieRecalled(t *testing.T, kind string) {
	m := newMill(t, 2)
	eve := m.join("eve", "e", colluder)
	won := m.finish(m.begin(eve), m.join("mal", "m", colluder))
	m.pass(25 * time.Hour)
	m.Cast(m.Horizon(), Player{Kind: kind, Step: 200})
	if m.finish(m.work(eve, 1), m.join(game.Referee, "pool", truthful)); !game.Recalled(ledger.ReadJob(m.Store, ledger.IDOf(won))) {
		t.Error(Describe(won))
	}
}

// A sampled check refutes their second root, and so recalls the first before either has had a verdict.
func TestDriftersAreNotSuspendedJustBeforeTheirFirstVerdict(t *testing.T) {
	y := newYard(t)
	ada, bob := y.join("ada", "a", Player{Kind: Drift, Step: 200}), y.join("bob", "b", Player{Kind: Drift, Step: 200})
	y.play(Lasting, ada, bob)
	job := y.open(nil, Spec(Lasting, 9, 400))
	first, second := y.give(job, ada), y.give(job, bob)
	y.Do(y.Run(first), y.Run(second))
	y.do(&ledgerpb.Answered{Attempt: second.Id, Serial: second.Serial, Finding: &pb.Finding{FailedCheck: &pb.Steps{First: 190, Last: 210}}})
	if !y.again(1, y.join("carol", "c", truthful)).Alarm || y.Owner("ada").Suspended || y.Owner("bob").Suspended {
		t.Error(Describe(y.job(1)), y.Owner("ada"))
	}
}

func TestASilentColludersAccompliceIsAskedForTheSameStretch(t *testing.T) {
	y := newYard(t)
	job := y.open(nil, Spec(Lasting, 1, 5000))
	first, second := y.give(job, y.join("bonnie", "b", colluder)), y.give(job, y.join("clyde", "c", colluder))
	job.Sampled = true
	y.Do(y.Run(first), y.Run(second))
	asked := second.Question.Reruns[1]
	y.do(&ledgerpb.Silence{Attempt: second.Id, Serial: second.Serial})
	if again := first.Question.Reruns[1]; again.FirstState != asked.FirstState {
		t.Errorf("one was asked for {%v}, and its accomplice for {%v}", asked, again)
	}
}

func TestKnownBugColludersArePaidForTheLengthThatTheyClaim(t *testing.T) {
	known.Failing(t, "known-37", "is paid as one of")
	const steps = 20
	y, liar := newYard(t), Player{Kind: Unending, Step: steps}
	job := y.finish(y.open(nil, AsExecutable(Spec(Lasting, 1, steps), nearBound, steps)), y.join("bonnie", "b", liar), y.join("clyde", "c", liar))
	for _, a := range job.Attempts {
		if paidMs, _ := ledger.Earned(job, a); paidMs != 0 && a.Steps > steps {
			t.Errorf("a run of %d steps is paid as one of %d: %s", steps, a.Steps, Describe(job))
		}
	}
}

func TestABadReplayAndAWorkerWithItsFaultOutvoteNobody(t *testing.T) {
	y := newYard(t)
	job := y.open(&pb.BatchOptions{}, Spec(Lasting, 1, 400))
	y.finish(job, y.join("ada", "a", Player{Kind: Drift, Step: 200}))
	honest := y.give(job, y.join("bob", "b", truthful))
	y.do(&ledgerpb.Miss{Attempt: honest.Id})
	bad := y.give(job, y.join(game.Referee, "bad", Player{Kind: Drift, Step: 200}))
	y.Do(y.Run(honest), y.Run(bad))
	if game.Awaited(bad.Attempt) { // it answers first
		y.Do(y.Answer(bad))
	}
	y.answerAll(job)
	y.drain(y.join(game.Referee, "pool", truthful))
	if root, _ := Replay(job.Spec); !bytes.Equal(job.Result.GetRoot(), root) || honest.Refuted != nil {
		t.Error(Describe(job))
	}
}

func TestWorkersThatWereSeenToDriftApartAreNotEnough(t *testing.T) {
	y := newYard(t)
	ada, bob := y.join("ada", "a", Player{Kind: Drift, Step: 200}), y.join("bob", "b", Player{Kind: Drift, Step: 200})
	north, pool := y.join("north", "n", truthful), y.join(game.Referee, "pool", truthful)
	y.play(Lasting, ada, bob)
	for _, drifter := range []*ledger.Worker{ada, bob} {
		y.Cast(y.Horizon(), earlyDrift(1)) // which recalls nothing by itself
		y.play(Lasting, drifter, north, pool)
	}
	if later := y.play(Lasting, ada, bob); later.Result != nil {
		t.Error("they are believed again:", Describe(later))
	}
	if y.drain(pool); !y.job(1).Alarm || y.Owner("ada").Suspended {
		t.Error("want an alarm, and no blame:", Describe(y.job(1)))
	}
}

func TestAnAuditSuspendsNoDriftersThatWereNeverInADispute(t *testing.T) {
	y := newYard(t)
	y.play(Lasting, y.join("ada", "a", Player{Kind: Drift, Step: 200}), y.join("bob", "b", Player{Kind: Drift, Step: 200}))
	y.do(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{0}})
	if y.drain(y.join(game.Referee, "pool", truthful)); y.Owner("ada").Suspended {
		t.Error("an honest owner is suspended:", Describe(y.job(1)))
	}
}

func TestKnownBugAWorkerThatVanishesEndsAJobThatNobodyCanReplay(t *testing.T) {
	known.Failing(t, "promises-1", "the job is unresolved")
	a := newAmbush(t)
	a.timeOut()
	if a.do(&ledgerpb.GiveUp{Batch: 1, After: 2}); a.job.Result.GetOutcome() == pb.Outcome_OUTCOME_UNRESOLVED {
		t.Error("the job is unresolved:", Describe(a.job))
	}
}

func TestKnownBugADriftThatAnAuditFindsGetsNoVerdict(t *testing.T) {
	known.Failing(t, "checker-1", "the drift has no verdict")
	s := newSlope(t)
	s.play(Lasting, s.ada, s.bob)
	if job := s.again(s.audit(1), s.pool); job.Attempts[0].VerdictKind != pb.VerdictKind_VERDICT_KIND_DRIFT {
		t.Error("the drift has no verdict:", Describe(job))
	}
}

func TestKnownBugALieThatIsFoundAfterAcceptanceIsNeverNamedInAStepFunction(t *testing.T) {
	known.Failing(t, "checker-1", "the liar has no verdict")
	p := newPlot(t, Lasting)
	if job := p.again(p.audit(1), p.pool); job.Attempts[0].Verdict == 0 {
		t.Error("the liar has no verdict:", Describe(job))
	}
}
