package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A plot is a yard in which two colluders have had two wrong results accepted.
type plot struct {
	*yard
	bonnie, clyde, north, pool *ledger.Worker
}

var colluder = Player{Kind: Lie, Step: 200}

func newPlot(t *testing.T, nature Nature) plot {
	p := plot{yard: newYard(t)}
	p.bonnie, p.clyde = p.join("bonnie", "b", colluder), p.join("clyde", "c", colluder)
	p.north, p.pool = p.join("north", "n", truthful), p.join(game.Referee, "pool", truthful)
	p.play(nature, p.bonnie, p.clyde)
	p.play(nature, p.bonnie, p.clyde)
	return p
}

// play has the workers run a new job, one after the other. It is long enough to hide a lie in.
func (y *yard) play(nature Nature, workers ...*ledger.Worker) *ledgerpb.Job {
	y.jobs++
	y.do(Stage(fmt.Sprint("batch", y.jobs), nil, Spec(nature, uint16(y.jobs), 400)))
	return y.again(y.jobs, workers...)
}

// again has the workers run the job of a batch, one after the other.
func (y *yard) again(batch uint32, workers ...*ledger.Worker) *ledgerpb.Job {
	id := ledger.JobID{Batch: batch}
	for _, w := range workers {
		y.Do(y.Grant(id, w.Id))
		y.finish(y.Job(id))
	}
	return ledger.ReadJob(y.Store, id)
}

func (y *yard) job(batch uint32) *ledgerpb.Job {
	return ledger.ReadJob(y.Store, ledger.JobID{Batch: batch})
}

// replayForAlarm makes the trusted replay that an alarm waits for. A party must have refuted the job's root, and given another output.
func (y *yard) replayForAlarm(job *ledgerpb.Job, pool *ledger.Worker) *ledgerpb.Job {
	y.t.Helper()
	if job.OverturnedMs == 0 || !slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return a.Output == ledgerpb.Output_OUTPUT_OTHER }) || !y.Needs(job).Replay {
		y.t.Fatal("no alarm waits for a replay:", Describe(job))
	}
	return y.again(job.Batch, pool)
}

// catchBonnie has both results recalled.
func (p plot) catchBonnie() {
	if p.play(Lasting, p.bonnie, p.north); !game.Recalled(p.job(1)) || !game.Recalled(p.job(2)) {
		p.t.Fatal(Describe(p.job(1)))
	}
}

// audit begins an audit of the job of a batch, and returns the batch.
func (y *yard) audit(batch uint32) uint32 {
	y.do(&ledgerpb.Audit{Batch: batch, Jobs: []uint32{0}})
	return batch
}

func TestAnAuditsAlarmRecallsTheColludersOtherResultsAndCanBeRetried(t *testing.T) {
	p := newPlot(t, Lasting)
	audit := ledger.JobID{Batch: p.audit(1)}
	if !p.Needs(p.Job(audit)).Replay {
		t.Fatal("an audit needs no replay")
	}
	p.Do(p.Grant(audit, p.pool.Id))
	p.do(TimeOut(p.Horizon() - 1))
	if !p.Needs(p.Job(audit)).Replay {
		t.Fatal("an audit whose replay timed out needs no other")
	}
	p.again(audit.Batch, p.pool)
	first, second := ledger.ReadBatchByID(p.Store, 1), ledger.ReadBatchByID(p.Store, 2)
	if !p.job(1).Alarm || !game.Recalled(p.job(2)) || length(ledger.FindJobs(p.Store, first, pb.JobFilter_JOB_FILTER_NOT_ACCEPTED, nil)) != 1 {
		t.Fatal(Describe(p.job(1)), Describe(p.job(2)))
	}
	if length(ledger.ReadAlarms(p.Store, first, nil)) != 1 || length(ledger.ReadAlarms(p.Store, second, nil)) != 0 {
		t.Error("the alarm is not listed under its own batch alone")
	}
	if p.audit(1); game.Recalled(p.job(1)) || p.Owner("bonnie").WrongResults != 1 || !p.PartyOf("bonnie").InDoubt() {
		t.Errorf("after a second audit of the same job, the owner is %v", p.Owner("bonnie"))
	}
}

func TestAnAuditRaisesNoAlarmOnAWrongTraceWithTheRightOutput(t *testing.T) {
	p := newPlot(t, Forgetful)
	if p.again(p.audit(1), p.pool); p.job(1).Alarm || p.job(1).Recall != pb.Recall_RECALL_REFUTED {
		t.Error(Describe(p.job(1)))
	}
}

func TestAnAlarmNamesOnlyThoseWhoVouchedForTheWrongRoot(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.replayForAlarm(p.again(1, p.north), p.pool)
	for _, alarm := range ledger.ReadAlarms(p.Store, nil, nil) {
		if !slices.Equal(alarm.Workers, []string{"bonnie/b", "clyde/c"}) {
			t.Errorf("got %v", alarm)
		}
	}
	if !p.job(1).Alarm || p.Owner("north").Suspended {
		t.Error(Describe(p.job(1)))
	}
}

func TestAnAuditDuringARecallBlamesNoHonestRechecker(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.Do(p.Grant(ledger.JobID{Batch: 1}, p.north.Id))
	job := p.commit(p.Job(ledger.JobID{Batch: 1}))
	if p.again(p.audit(1), p.pool); !job.Alarm || job.Attempts[2].Refuted != nil || p.PartyOf("north").InDoubt() {
		t.Error(Describe(job))
	}
}

func TestATrustedReplayInARecallRefutesTheAcceptedRoot(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.Do(p.Grant(ledger.JobID{Batch: 1}, p.pool.Id))
	job := p.commit(p.Job(ledger.JobID{Batch: 1}))
	if job.Attempts[0].Refuted != nil {
		t.Fatal("one run has refuted it, before the referee has computed a step:", Describe(job))
	}
	if !p.finish(job).Alarm || job.Attempts[0].Refuted == nil {
		t.Error(Describe(job))
	}
}

func TestARefutedOutputGetsItsAlarmEvenIfItsBatchIsCancelled(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.Do(p.Grant(ledger.JobID{Batch: 1}, p.north.Id))
	job := p.commit(p.Job(ledger.JobID{Batch: 1}))
	p.Do(p.Answer(ledger.Held{Attempt: job.Attempts[2], Job: job})) // as the witness
	if job.Alarm || job.Attempts[0].Refuted == nil {
		t.Fatal(Describe(job))
	}
	p.do(&ledgerpb.Stop{Batch: 1, Recalls: true})
	p.do(&ledgerpb.Stop{Batch: 2, Recalls: true})
	if !p.replayForAlarm(p.finish(job), p.pool).Alarm || p.job(2).Alarm || !game.Recalled(p.job(2)) {
		t.Error(Describe(job), Describe(p.job(2)))
	}
}

func TestAnAccompliceCannotEndARecallWhileAnHonestRunIsUnderWay(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	id := ledger.JobID{Batch: 1}
	p.Do(p.Grant(id, p.join("dave", "d", colluder).Id))
	p.Do(p.Grant(id, p.pool.Id))
	job := p.Job(id)
	p.Do(p.Run(ledger.Held{Attempt: job.Attempts[2], Job: job}))
	if !game.Recalled(job) || !p.finish(job).Alarm {
		t.Error(Describe(job))
	}
}

func TestAWorkerThatIsNoLongerTrustedNeitherConfirmsItsOwnResultNorOverrulesAnother(t *testing.T) {
	p := newPlot(t, Lasting)
	mole := p.join("lab", "mole", colluder)
	p.measure(mole, pb.Action_ACTION_TRUST)
	batch := p.play(Lasting, p.bonnie, mole).Batch
	p.measure(mole, pb.Action_ACTION_UNTRUST)
	p.catchBonnie()
	if !game.Recalled(p.job(batch)) || !p.GameOf(p.job(batch)).Barred("lab") {
		t.Fatal(p.job(batch).Recall, Describe(p.job(batch)))
	}
	if job := p.replayForAlarm(p.again(batch, p.north), p.pool); !job.Alarm || job.Attempts[2].Refuted != nil {
		t.Error(Describe(job))
	}
}

func TestAResultThatATrustedReplayConfirmedIsNotRecalled(t *testing.T) {
	y := newYard(t)
	w, pool := y.join("cloud", "c", Player{Kind: Lie, Step: 200, Spares: 0.5}), y.join(game.Referee, "pool", truthful)
	var confirmed []uint32
	for w.Faults == 0 || len(confirmed) == 0 {
		y.measure(w, pb.Action_ACTION_REINSTATE)
		before := w.Faults
		if job := y.play(Lasting, w, pool); w.Faults == before {
			confirmed = append(confirmed, job.Batch)
		}
	}
	for _, batch := range confirmed {
		if y.job(batch).Recall != pb.Recall_RECALL_UNSPECIFIED {
			t.Error(Describe(y.job(batch)))
		}
	}
}

func TestWorkersThatSayTheProgramFailsRaiseNoAlarm(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	id := ledger.JobID{Batch: 1}
	for _, w := range []*ledger.Worker{p.north, p.join("south", "s", truthful)} {
		p.Do(p.Grant(id, w.Id))
		p.do(BlameProgram(p.Horizon() - 1))
	}
	if job := p.job(1); job.Alarm || !game.Recalled(job) || !p.Needs(job).Replay {
		t.Error(Describe(job))
	}
}

func TestWithNoOtherOwnerATrustedReplayChecksProvenColludersResults(t *testing.T) {
	p := newPlot(t, Lasting)
	for _, w := range []*ledger.Worker{p.bonnie, p.clyde} {
		p.join(w.Owner, w.Name+"-honest", truthful)
	}
	sound := p.play(Lasting, p.WorkerNamed("bonnie", "b-honest"), p.WorkerNamed("clyde", "c-honest")).Batch
	p.measure(p.north, pb.Action_ACTION_DRAIN)
	p.again(p.audit(1), p.pool)
	for _, batch := range []uint32{2, sound} {
		if job := p.job(batch); !game.Recalled(job) || !p.Needs(job).Replay {
			t.Fatal(Describe(job))
		}
		if job := p.again(batch, p.pool); game.Recalled(job) || job.Alarm != (batch != sound) {
			t.Error(Describe(job))
		}
	}
}

func TestAnOwnerThatWasResumedIsDoubtedAgainByItsNextWrongResult(t *testing.T) {
	p := newPlot(t, Lasting)
	p.convictAndReinstate(p.clyde)
	if p.again(p.audit(1), p.pool); !p.clyde.Doubted() {
		t.Fatalf("it is %v", p.Owner("clyde"))
	}
	p.do(&ledgerpb.SetOwner{Name: "clyde", Suspended: new(false)})
	if p.again(2, p.pool); !p.clyde.Doubted() {
		t.Errorf("it is %v", p.Owner("clyde"))
	}
}

// The yard checks that a restart finds the batch's count as it is in memory.
func TestARecallCanEndWhileItsJobStaysOpen(t *testing.T) {
	p := newPlot(t, Lasting)
	id := ledger.JobID{Batch: p.play(Lasting, p.join("bonnie", "honest", truthful), p.north).Batch}
	south := p.join("south", "s", liar)
	p.catchBonnie()
	for _, w := range []*ledger.Worker{south, p.pool} {
		p.Do(p.Grant(id, w.Id))
		p.commit(p.Job(id))
	}
	if job := p.Job(id); job == nil || game.Recalled(job) || job.Alarm {
		t.Error(Describe(p.job(id.Batch)))
	}
	p.measure(p.bonnie, pb.Action_ACTION_REINSTATE)
}

// A verdict takes its attempt out of the game, but shows nothing about the root that it held.
func TestAnotherRootNeverConfirmsAResultWhoseHoldersAllHaveVerdicts(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	id := ledger.JobID{Batch: 1}
	grant := p.Grant(id, p.north.Id)
	for _, a := range p.Job(id).Attempts {
		a.Verdict, a.VerdictKind = 1, pb.VerdictKind_VERDICT_KIND_BAD_PROOF
	}
	// The auditor would object to those made-up verdicts.
	commands := func(c *ledgerpb.Command) {
		p.Apply(p.Store, ledger.Entry{Proposal: &ledgerpb.Proposal{Commands: []*ledgerpb.Command{c}}})
	}
	commands(grant)
	job := p.Job(id)
	if commands(p.Run(ledger.Held{Attempt: job.Attempts[2], Job: job})); !game.Recalled(job) {
		t.Error(Describe(job))
	}
}

func TestTrustedReplaysThatGiveNoRootBlockARecallAndRaiseNoAlarm(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.audit(1)
	p.measure(p.north, pb.Action_ACTION_QUARANTINE) // or the third party could make the run
	for _, want := range []pb.Recall{pb.Recall_RECALL_OPEN, pb.Recall_RECALL_OPEN, pb.Recall_RECALL_BLOCKED} {
		p.Do(p.Grant(ledger.JobID{Batch: 1}, p.pool.Id))
		if p.do(BlameProgram(p.Horizon() - 1)); p.job(1).Alarm || p.job(1).Recall != want {
			t.Fatal(Describe(p.job(1)))
		}
	}
	if p.measure(p.north, pb.Action_ACTION_REINSTATE); p.Job(ledger.JobID{Batch: 1}) == nil || p.Needs(p.job(1)) != (Need{Runs: 1}) {
		t.Errorf("want a run by the third party, and no further replay: %s", Describe(p.job(1)))
	}
}

func TestAReplayInARecallLosesItsWeightWithItsWorkersTrust(t *testing.T) {
	p := newPlot(t, Lasting)
	mole := p.join("lab", "mole", Player{Kind: Lie, Step: 300, Seed: 9})
	p.measure(mole, pb.Action_ACTION_TRUST)
	p.catchBonnie()
	for batch := range uint32(2) {
		p.Do(p.Grant(ledger.JobID{Batch: batch + 1}, mole.Id))
	}
	committed, running := p.commit(p.Job(ledger.JobID{Batch: 1})).Attempts[2], p.Job(ledger.JobID{Batch: 2}).Attempts[2]
	if p.measure(mole, pb.Action_ACTION_UNTRUST); committed.Owner != "lab" || running.State == ledger.Granted {
		t.Errorf("its attempts are %v and %v", committed, running)
	}
}

func TestAResultIsRecalledEvenInTheEntryThatAcceptsIt(t *testing.T) {
	p := newPlot(t, Lasting)
	open := func(second *ledger.Worker) *ledgerpb.Job {
		id := ledger.JobID{Batch: p.play(Lasting, p.bonnie).Batch}
		p.Do(p.Grant(id, second.Id))
		return p.commit(p.Job(id))
	}
	wrong, disputed := open(p.clyde), open(p.north)
	answer := func(job *ledgerpb.Job, i int) *ledgerpb.Command {
		return p.Answer(ledger.Held{Attempt: job.Attempts[i], Job: job})
	}
	for disputed.Attempts[0].Question.Kind != pb.QuestionKind_QUESTION_KIND_STEP {
		p.Do(answer(disputed, 0), answer(disputed, 1))
	}
	if p.Do(answer(wrong, 1), answer(disputed, 0), answer(disputed, 1)); !game.Recalled(p.job(wrong.Batch)) {
		t.Error(Describe(p.job(wrong.Batch)))
	}
}

func TestOwnersWithDifferentRootsDoNotAddUpToClearAResult(t *testing.T) {
	p := newPlot(t, Forgetful)
	p.catchBonnie()
	id := ledger.JobID{Batch: 1}
	p.again(1, p.north)
	p.Do(p.Grant(id, p.join("south", "s", truthful).Id))
	p.finish(p.Job(id))
	p.Do(p.Grant(id, p.join("east", "e", Player{Kind: Lie, Step: 300, Seed: 9}).Id))
	if job := p.commit(p.Job(id)); !game.Recalled(job) {
		t.Error(Describe(job))
	}
}

func TestAFaultRecallsResultsEvenAtAStepThatAcceptanceChecks(t *testing.T) {
	p := newPlot(t, Lasting)
	if p.play(Lasting, p.join("bonnie", "clumsy", Player{Kind: Lie, Step: 1}), p.north); !game.Recalled(p.job(1)) {
		t.Error(Describe(p.job(1)))
	}
}

func TestAFailedCheckOfADrawnStretchRecallsWhatItsHoldersVouchedFor(t *testing.T) {
	p := newPlot(t, Lasting)
	id := ledger.JobID{Batch: p.play(Lasting, p.bonnie).Batch}
	p.Do(p.Grant(id, p.clyde.Id))
	a := p.commit(p.Job(id)).Attempts[1]
	p.do(&ledgerpb.Answered{Attempt: a.Id, Serial: a.Serial, Finding: &pb.Finding{FailedCheck: &pb.Steps{First: 190, Last: 210}}})
	if !game.Recalled(p.job(1)) || inMemory(ledger.Load(p.Store)) != inMemory(p.Ledger) {
		t.Error("the result is not recalled, or a restart forgets how far the recall went")
	}
}

func TestACancelGivesUpOnlyTheAuditsOfItsOwnBatchAndNoDoubt(t *testing.T) {
	p := newPlot(t, Lasting)
	p.audit(1)
	p.audit(2)
	if p.do(&ledgerpb.Stop{Batch: 1, Recalls: true}); game.Recalled(p.job(1)) || !game.Recalled(p.job(2)) {
		t.Fatal(Describe(p.job(1)), Describe(p.job(2)))
	}
	p.catchBonnie()
	if p.do(&ledgerpb.Stop{Batch: 2, Recalls: true}); !game.Recalled(p.job(2)) {
		t.Error("a doubt went with the audit:", Describe(p.job(2)))
	}
}

func TestCancellingABatchLeavesItsRecallsOpenAndGivesItsOtherJobsNone(t *testing.T) {
	m := newMill(t, 10)
	m.expose("cloud", Lie)
	disputed, recalled := m.Job(ledger.JobID{Batch: 1}), m.work(m.join("cloud", "good", truthful), 1)
	if m.do(&ledgerpb.Stop{Batch: 1, Recalls: true}); !game.Recalled(recalled) || disputed.Recall != pb.Recall_RECALL_UNSPECIFIED {
		t.Error(Describe(recalled), Describe(disputed))
	}
}

func TestABlockedRecallOpensWhicheverWayAThirdPartyComes(t *testing.T) {
	for way, comeAndGo := range map[string]func(p plot, come bool){
		"reinstated": func(p plot, come bool) {
			p.measure(p.north, map[bool]pb.Action{true: pb.Action_ACTION_REINSTATE, false: pb.Action_ACTION_DRAIN}[come])
		},
		"resumed": func(p plot, come bool) { p.do(&ledgerpb.SetOwner{Name: "north", Suspended: new(!come)}) },
		"moved": func(p plot, come bool) {
			p.do(&ledgerpb.SetOwner{Name: "north", Party: new(map[bool]string{true: "north", false: "clyde"}[come])})
		},
		"back after its removal": func(p plot, come bool) {
			if p.do(&ledgerpb.Remove{Workers: []uint32{p.north.Id}}); come {
				p.do(&ledgerpb.Arrive{Worker: p.north.Id})
			}
		},
	} {
		p := newPlot(t, Lasting)
		p.catchBonnie()
		p.measure(p.pool, pb.Action_ACTION_DRAIN)
		if comeAndGo(p, false); p.job(1).Recall != pb.Recall_RECALL_BLOCKED || p.Batch(1) != nil || len(p.clyde.Held) > 0 {
			t.Errorf("before it is %s: %s", way, Describe(p.job(1)))
		}
		comeAndGo(p, true)
		runs := p.Needs(p.job(1)).Runs
		if p.measure(p.pool, pb.Action_ACTION_REINSTATE); runs != 1 || !p.replayForAlarm(p.again(1, p.north), p.pool).Alarm {
			t.Errorf("once it is %s: %s", way, Describe(p.job(1)))
		}
	}
}

func TestAnIdleTrustedWorkerTakesThePlaceOfAMissingThirdParty(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.measure(p.north, pb.Action_ACTION_DRAIN)
	for _, step := range []struct {
		command proto.Message
		open    bool
	}{
		{&ledgerpb.TakeAction{Worker: p.pool.Id, Action: pb.Action_ACTION_DRAIN}, false},
		{&ledgerpb.TakeAction{Worker: p.pool.Id, Action: pb.Action_ACTION_REINSTATE}, true},
		{&ledgerpb.GiveUp{Batch: 1, After: 2}, false},
		{&ledgerpb.GiveUp{Batch: 1, TakeBack: true}, true},
	} {
		if p.do(step.command); game.Recalled(p.job(1)) != step.open || p.Needs(p.job(1)) != (Need{Replay: step.open, Background: step.open}) {
			t.Fatalf("after %v it needs %+v: %s", step.command, p.Needs(p.job(1)), Describe(p.job(1)))
		}
	}
	if job := p.again(1, p.pool); !job.Alarm {
		t.Error(Describe(job))
	}
}

func TestARecallThatHasUsedUpItsAttemptsIsBlockedAndNotGivenUp(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	for id := (ledger.JobID{Batch: 1}); p.Job(id) != nil; {
		p.Do(p.Grant(id, p.pool.Id))
		p.do(TimeOut(p.Horizon() - 1))
	}
	if p.job(1).Recall != pb.Recall_RECALL_BLOCKED {
		t.Fatal(Describe(p.job(1)))
	}
	if p.do(&ledgerpb.Stop{Batch: 1, Recalls: true}); p.job(1).Recall != pb.Recall_RECALL_BLOCKED {
		t.Error(Describe(p.job(1)))
	}
}

func TestWithTooFewPartiesToClearColludersTheRestIsLeftToATrustedReplay(t *testing.T) {
	p := newPlot(t, Forgetful)
	p.catchBonnie()
	if job := p.again(1, p.north); p.Needs(job) != (Need{Replay: true}) {
		t.Error(Describe(job), p.Needs(job))
	}
}

func TestAnAuditSettlesABlockedRecall(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.measure(p.north, pb.Action_ACTION_DRAIN)
	if p.audit(1); p.Needs(p.job(1)) != (Need{Replay: true}) || !p.again(1, p.pool).Alarm {
		t.Error(Describe(p.job(1)))
	}
}

func TestARecallEndsWhenALateRunHasDeliveredTheSameOutput(t *testing.T) {
	y := newYard(t)
	north, south, pool := y.join("north", "n", truthful), y.join("south", "s", truthful), y.join(game.Referee, "pool", truthful)
	bonnie, clyde := y.join("bonnie", "b", colluder), y.join("clyde", "c", colluder)
	y.play(Forgetful, bonnie, clyde)
	y.play(Lasting, bonnie, south)
	id := ledger.JobID{Batch: 1}
	y.do(&ledgerpb.Miss{Attempt: y.give(y.Job(id), north).Id})
	y.finish(y.Job(id)) // North refutes the root, and has the same output.
	if job := y.again(1, south, pool); job.Recall != pb.Recall_RECALL_REFUTED || job.Alarm {
		t.Error(Describe(job))
	}
}

// Each enrolment may unblock a recall, and any volunteer can enrol.
func BenchmarkEnrolmentBesideBlockedRecalls(b *testing.B) {
	y := &yard{Table: NewTable(func(err error) { b.Fatal(err) })}
	north := y.Worker(y.Seat("north", "n", truthful))
	flaky := y.Worker(y.Seat("cloud", "flaky", truthful))
	enrol := func(i int) *ledgerpb.Command { return Command(&ledgerpb.Enrol{Owner: "cloud", Name: fmt.Sprint(i)}) }
	var crowd []*ledgerpb.Command
	for i := range 30_000 {
		crowd = append(crowd, enrol(i))
	}
	for i := range 257 {
		if y.jobs++; i == 256 {
			y.Cast(y.Horizon(), colluder)
			y.Do(crowd...)
		}
		y.Do(Command(Stage(fmt.Sprint("batch", y.jobs), nil, Spec(Lasting, uint16(i), 400))))
		y.again(y.jobs, flaky, north)
	}
	for i := len(crowd); b.Loop(); i++ {
		y.Do(enrol(i))
	}
}

func TestAThirdPartyThatNeverStartsCannotKeepARecallOpen(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	job := p.Job(ledger.JobID{Batch: 1})
	for !p.Needs(job).Replay {
		if p.Draw(job, "north").Jobs == nil {
			t.Fatalf("after %d draws there can be no more, and it needs %+v", len(job.Draws), p.Needs(job))
		}
		p.do(&ledgerpb.Close{Reason: ledgerpb.Close_REASON_NOT_STARTED, Batch: 1, Draw: uint32(len(job.Draws) - 1)})
	}
}
