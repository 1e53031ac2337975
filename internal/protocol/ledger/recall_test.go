package ledger_test

import (
	"fmt"
	"slices"
	"testing"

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
	p.north, p.pool = p.join("north", "n", truthful), p.join(ledger.Referee, "pool", truthful)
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

// catchBonnie has both results recalled.
func (p plot) catchBonnie() {
	if p.play(Lasting, p.bonnie, p.north); !ledger.Recalled(p.job(1)) || !ledger.Recalled(p.job(2)) {
		p.t.Fatal(Describe(p.job(1)))
	}
}

// audit begins an audit of the job of a batch, and returns the audit's id.
func (p plot) audit(batch uint32) uint32 {
	p.jobs++
	stage := Stage(fmt.Sprint("audit", p.jobs), nil, p.job(batch).Spec)
	stage.Batch.Audit, stage.Jobs[0].Audited = true, &ledgerpb.Audited{Batch: batch}
	p.do(stage)
	return p.jobs
}

func TestAnAuditsAlarmRecallsTheColludersOtherResultsAndCanBeRetried(t *testing.T) {
	p := newPlot(t, Lasting)
	audit := ledger.JobID{Batch: p.audit(1)}
	if p.Do(p.Grant(audit, 0)); !p.Needs(p.Job(audit)).Replay {
		t.Fatal("an audit needs no replay")
	}
	p.Do(p.Grant(audit, p.pool.Id))
	p.do(&ledgerpb.Revoke{Attempt: p.Horizon() - 1})
	if !p.Needs(p.Job(audit)).Replay {
		t.Fatal("an audit whose replay timed out needs no other")
	}
	p.again(audit.Batch, p.pool)
	first, second := ledger.ReadBatchByID(p.Store, 1), ledger.ReadBatchByID(p.Store, 2)
	if !p.job(1).Alarm || !ledger.Recalled(p.job(2)) || length(ledger.FindJobs(p.Store, first, pb.JobFilter_JOB_FILTER_NOT_ACCEPTED, nil)) != 1 {
		t.Fatal(Describe(p.job(1)), Describe(p.job(2)))
	}
	if length(ledger.ReadAlarms(p.Store, first, nil)) != 1 || length(ledger.ReadAlarms(p.Store, second, nil)) != 0 {
		t.Error("the alarm is not listed under its own batch alone")
	}
	if p.again(p.audit(1), p.pool); p.Owner("bonnie").WrongResults != 1 || p.Owner("bonnie").Credit >= 0 {
		t.Errorf("after a second audit of the same job, the owner is %v", p.Owner("bonnie"))
	}
}

func TestAnAuditRaisesNoAlarmOnAWrongTraceWithTheRightOutput(t *testing.T) {
	p := newPlot(t, Forgetful)
	if p.again(p.audit(1), p.pool); p.job(1).Alarm || ledger.ReadBatchByID(p.Store, 3).WrongTraces != 1 {
		t.Error(Describe(p.job(1)))
	}
}

func TestAnAlarmNamesOnlyThoseWhoVouchedForTheWrongRoot(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.again(1, p.north)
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
	if p.again(p.audit(1), p.pool); !job.Alarm || job.Attempts[2].Refuted != nil || p.Owner("north").Credit < 0 {
		t.Error(Describe(job))
	}
}

func TestATrustedReplayInARecallRefutesTheAcceptedRoot(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.Do(p.Grant(ledger.JobID{Batch: 1}, p.pool.Id))
	job := p.commit(p.Job(ledger.JobID{Batch: 1}))
	if job.Attempts[0].Refuted == nil || !p.finish(job).Alarm {
		t.Error(Describe(job))
	}
}

func TestARefutedOutputGetsItsAlarmEvenIfItsRecallIsCancelled(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.Do(p.Grant(ledger.JobID{Batch: 1}, p.north.Id))
	job := p.commit(p.Job(ledger.JobID{Batch: 1}))
	p.Do(p.Answer(ledger.Held{Attempt: job.Attempts[2], Job: job})) // as the witness
	if job.Alarm || job.Attempts[0].Refuted == nil {
		t.Fatal(Describe(job))
	}
	if p.do(&ledgerpb.Stop{Batch: 1, Recalls: true}); !ledger.Recalled(p.job(2)) {
		t.Fatal("the recall of another batch was cancelled")
	}
	p.do(&ledgerpb.Stop{Batch: 2, Recalls: true})
	if !job.Alarm || p.job(2).Alarm || ledger.Recalled(p.job(2)) {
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
	if !ledger.Recalled(job) || !p.finish(job).Alarm {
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
	if !ledger.Recalled(p.job(batch)) || !p.Barred(p.job(batch), "lab") {
		t.Fatal(p.job(batch).Recall, Describe(p.job(batch)))
	}
	if job := p.again(batch, p.north); !job.Alarm || job.Attempts[2].Refuted != nil {
		t.Error(Describe(job))
	}
}

func TestAResultThatATrustedReplayConfirmedIsNotRecalled(t *testing.T) {
	y := newYard(t)
	w, pool := y.join("cloud", "c", Player{Kind: Lie, Step: 200, Spares: 0.5}), y.join(ledger.Referee, "pool", truthful)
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

func TestAWorkersOwnResultsAreRecalledEvenWhileItsOwnerHasAnExcuse(t *testing.T) {
	m := newMill(t, 1040)
	m.work(m.join("cloud", "good", truthful), 1000)
	flaky := m.join("cloud", "flaky", Player{Kind: Flip, Step: 200, Spares: 0.8})
	for flaky.Faults == 0 {
		m.work(flaky, 1)
	}
	if flaky.Vouched == 0 {
		t.Fatal("it failed at once, which shows nothing")
	}
	m.wantRecalls(uint32(flaky.Vouched), "for one flaky machine")
}

func TestExcusesCannotBeSavedUpWithoutEnd(t *testing.T) {
	m := newMill(t, 3100)
	m.work(m.join("cloud", "good", truthful), 3050)
	if credit := m.Owner("cloud").Credit; credit != 3000 {
		t.Errorf("its credit is %d", credit)
	}
}

func TestOwnersThatShareAWrongRootHaveTheirResultsRecalledWhateverTheirCredit(t *testing.T) {
	m := newMill(t, 1010)
	m.work(m.join("cloud", "good", truthful), 1000)
	id := ledger.JobID{Batch: 1, Index: m.next}
	m.Do(m.Grant(id, m.join("cloud", "bad", colluder).Id))
	job := m.commit(m.Job(id))
	m.Do(m.Grant(id, m.join("east", "bad", colluder).Id))
	m.Do(m.Grant(id, m.join(ledger.Referee, "pool", truthful).Id))
	m.finish(m.finish(job), m.south)
	m.wantRecalls(256, "for a root that no hardware explains")
	if m.Owner("cloud").Credit >= 0 {
		t.Error("its owner is not in doubt")
	}
}

func TestWorkersThatSayTheProgramFailsRaiseNoAlarm(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	id := ledger.JobID{Batch: 1}
	for _, w := range []*ledger.Worker{p.north, p.join("south", "s", truthful)} {
		p.Do(p.Grant(id, w.Id))
		p.do(&ledgerpb.Fail{Attempt: p.Horizon() - 1, InProgram: true})
	}
	if job := p.job(1); job.Alarm || !ledger.Recalled(job) || !p.Needs(job).Replay {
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
		if job := p.job(batch); !ledger.Recalled(job) || !p.Needs(job).Replay {
			t.Fatal(Describe(job))
		}
		if job := p.again(batch, p.pool); ledger.Recalled(job) || job.Alarm != (batch != sound) {
			t.Error(Describe(job))
		}
	}
}

func TestAnOwnerThatWasResumedIsSuspendedAgainByItsNextWrongResult(t *testing.T) {
	p := newPlot(t, Lasting)
	p.again(p.audit(1), p.pool)
	p.do(&ledgerpb.SetOwner{Name: "clyde", Suspended: new(false)})
	if p.again(2, p.pool); !p.Owner("clyde").Suspended {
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
	if job := p.Job(id); job == nil || ledger.Recalled(job) || job.Alarm {
		t.Error(Describe(p.job(id.Batch)))
	}
	p.measure(p.bonnie, pb.Action_ACTION_REINSTATE)
}

// A verdict takes its attempt out of the game, but shows nothing about the root that it held.
func TestAnotherRootNeverConfirmsAResultWhoseHoldersAllHaveVerdicts(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	id := ledger.JobID{Batch: 1}
	for _, a := range p.Job(id).Attempts {
		a.Verdict, a.VerdictKind = 1, pb.VerdictKind_VERDICT_KIND_BAD_PROOF
	}
	// The auditor would object to those made-up verdicts.
	commands := func(c *ledgerpb.Command) {
		p.Apply(p.Store, ledger.Entry{Proposal: &ledgerpb.Proposal{Commands: []*ledgerpb.Command{c}}})
	}
	commands(p.Grant(id, p.north.Id))
	job := p.Job(id)
	if commands(p.Run(ledger.Held{Attempt: job.Attempts[2], Job: job})); !ledger.Recalled(job) {
		t.Error(Describe(job))
	}
}

func TestAnAcceptedJobThatFailsOnATrustedReplayGetsAnAlarm(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.Do(p.Grant(ledger.JobID{Batch: 1}, p.pool.Id))
	// The auditor knows that the toy does not fail, so this entry goes past it.
	fail := Command(&ledgerpb.Fail{Attempt: p.Horizon() - 1, InProgram: true})
	if p.Apply(p.Store, ledger.Entry{Proposal: &ledgerpb.Proposal{Commands: []*ledgerpb.Command{fail}}}); !p.job(1).Alarm {
		t.Error(Describe(p.job(1)))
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
	if p.Do(answer(wrong, 1), answer(disputed, 0), answer(disputed, 1)); !ledger.Recalled(p.job(wrong.Batch)) {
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
	if job := p.commit(p.Job(id)); !ledger.Recalled(job) {
		t.Error(Describe(job))
	}
}

func TestAFaultRecallsResultsEvenAtAStepThatAcceptanceChecks(t *testing.T) {
	p := newPlot(t, Lasting)
	if p.play(Lasting, p.join("bonnie", "clumsy", Player{Kind: Lie, Step: 1}), p.north); !ledger.Recalled(p.job(1)) {
		t.Error(Describe(p.job(1)))
	}
}

func TestAFailedCheckOfADrawnStretchRecallsWhatItsHoldersVouchedFor(t *testing.T) {
	p := newPlot(t, Lasting)
	id := ledger.JobID{Batch: p.play(Lasting, p.bonnie).Batch}
	p.Do(p.Grant(id, p.clyde.Id))
	a := p.commit(p.Job(id)).Attempts[1]
	p.do(&ledgerpb.Answered{Attempt: a.Id, Serial: a.Serial, Finding: &pb.Finding{FailedCheck: &pb.Steps{First: 190, Last: 210}}})
	if !ledger.Recalled(p.job(1)) || inMemory(ledger.Load(p.Store)) != inMemory(p.Ledger) {
		t.Error("the result is not recalled, or a restart forgets how far the recall went")
	}
}

func TestCancellingABatchEndsItsRecallsAndGivesItsOtherJobsNone(t *testing.T) {
	m := newMill(t, 10)
	m.expose("cloud", Lie)
	disputed, recalled := m.Job(ledger.JobID{Batch: 1}), m.work(m.join("cloud", "good", truthful), 1)
	if m.do(&ledgerpb.Stop{Batch: 1, Recalls: true}); ledger.Recalled(recalled) || disputed.Recall != pb.Recall_RECALL_UNSPECIFIED {
		t.Error(Describe(recalled), Describe(disputed))
	}
}
