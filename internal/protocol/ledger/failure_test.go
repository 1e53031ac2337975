package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAFailureEndsAJobOnTheWordOfTwoPartiesAndCountsAsTheirWork(t *testing.T) {
	y := newYard(t)
	north, south := y.join("north", "n", truthful), y.join("south", "s", truthful)
	if job := y.play(Failing, north, y.join("north", "second", truthful)); job.Result != nil || job.Attempts[0].Failure == "" {
		t.Fatalf("on one party's word: %s", Describe(job))
	}
	job := y.again(1, south)
	if r := job.Result; r.GetOutcome() != pb.Outcome_OUTCOME_UNRESOLVED || r.Reason != "the program failed at step 399: the toy broke" {
		t.Fatal(Describe(job))
	}
	if confirmedMs, _ := ledger.Earned(job, job.Attempts[0]); confirmedMs == 0 || north.SuspicionMilli > 0 || ledger.ReadBatchByID(y.Store, 1).Failed != 1 {
		t.Errorf("north is %v after %v", north.Worker, job)
	}
}

func TestAReasonThatOnlyOneWorkerGivesIsShownAsItsWord(t *testing.T) {
	y := newYard(t)
	job := y.Job(ledger.IDOf(y.play(Failing, y.join("north", "n", truthful))))
	y.Do(y.Grant(ledger.IDOf(job), y.join("rogue", "r", truthful).Id))
	commit := y.Run(ledger.Held{Attempt: job.Attempts[1], Job: job})
	commit.GetCommit().Failure = "ring this number"
	y.Do(commit)
	if y.finish(job); !strings.HasSuffix(job.Result.GetReason(), `north says "the toy broke"; rogue says "ring this number"`) {
		t.Error(Describe(job))
	}
}

func TestColludersFalseFailureIsRecalledAndGetsAnAlarm(t *testing.T) {
	y := newYard(t)
	plotter := Player{Kind: Fail, Step: 200}
	bonnie, north := y.join("bonnie", "b", plotter), y.join("north", "n", truthful)
	if job := y.play(Lasting, bonnie, y.join("clyde", "c", plotter)); job.Result.GetFailedStep() != 200 {
		t.Fatal(Describe(job))
	}
	if y.play(Lasting, bonnie, north); bonnie.Faults != 1 || !game.Recalled(y.job(1)) {
		t.Fatal(Describe(y.job(1)))
	}
	if job := y.again(1, north); !job.Alarm || !bonnie.Doubted() || y.Owner("clyde").WrongResults != 1 {
		t.Error(Describe(job))
	}
}

func TestAnAcceptedJobThatFailsOnATrustedReplayGetsAnAlarm(t *testing.T) {
	p := newPlot(t, Lasting)
	job := p.Job(ledger.JobID{Batch: p.audit(1)})
	p.Do(p.Grant(ledger.IDOf(job), p.pool.Id))
	replay := job.Attempts[2]
	// The auditor and the referee know that the toy does not fail, so these entries go past them.
	do := func(c *ledgerpb.Command) {
		p.Apply(p.Store, ledger.Entry{NowMs: p.NowMs, Proposal: &ledgerpb.Proposal{Commands: []*ledgerpb.Command{c}}})
	}
	p.Cast(replay.Id, Player{Kind: Fail, Step: 300})
	do(p.Run(ledger.Held{Attempt: replay, Job: job}))
	do(p.Answer(ledger.Held{Attempt: replay, Job: job})) // as the witness
	do(Command(&ledgerpb.Answered{Attempt: replay.Id, Serial: replay.Serial, Finding: &pb.Finding{FailedStep: new(uint64(300))}}))
	if !p.job(1).Alarm {
		t.Error(Describe(p.job(1)))
	}
}

// blame has each worker give a new job back, and say that the job is the cause.
func (y *yard) blame(workers ...*ledger.Worker) *ledgerpb.Job {
	job := y.start()
	for _, w := range workers {
		y.Do(y.Grant(ledger.IDOf(job), w.Id))
		y.do(BlameProgram(y.Horizon() - 1))
	}
	return job
}

func TestJobsThatNoMachineCanFinishEndAfterThreeAttemptsWithNoSuspicion(t *testing.T) {
	y := newYard(t)
	north, south, pool := y.join("north", "n", truthful), y.join("south", "s", truthful), y.join(game.Referee, "pool", truthful)
	for range 20 {
		if job := y.play(Endless, north, south, pool); !strings.HasSuffix(job.Result.GetReason(), "the toy hung") {
			t.Fatal(Describe(job))
		}
	}
	if north.SuspicionMilli+south.SuspicionMilli > 0 {
		t.Errorf("they are %v and %v", north.Worker, south.Worker)
	}
}

func TestGivingBackEndsNoJobAndBringsFewReplays(t *testing.T) {
	y := newYard(t)
	eve, mal, pool := y.join("eve", "e", truthful), y.join("mal", "m", truthful), y.join(game.Referee, "pool", truthful)
	for _, job := range []*ledgerpb.Job{y.blame(eve, y.join("eve", "second", truthful), eve), y.blame(eve, pool)} {
		if job.Result != nil || y.Needs(job).Replay {
			t.Errorf("on one party's word: %s", Describe(job))
		}
	}
	replays := 0
	for range 50 {
		if job := y.blame(eve, mal); y.Needs(job).Replay {
			replays++
			y.finish(y.finish(job, pool), y.join("north", "n", truthful))
		} else if job.Result != nil {
			t.Fatal(Describe(job))
		}
	}
	if replays != 4 {
		t.Errorf("two parties brought about %d needless replays", replays)
	}
}

// excuse has each question about a job answered with the claim that the program failed on it.
func (y *yard) excuse(job *ledgerpb.Job) {
	for i := slices.IndexFunc(job.Attempts, game.Awaited); i >= 0; i = slices.IndexFunc(job.Attempts, game.Awaited) {
		a := job.Attempts[i]
		y.do(&ledgerpb.Answered{Attempt: a.Id, Serial: a.Serial, Finding: &pb.Finding{Unavailable: true, Excuse: "it panicked"}})
	}
}

// Hidden state makes every machine seem to tell the same lie. Colluders do that too, but a trusted replay does not join them.
func TestARootThatIsRefutedOnEveryMachineEndsTheJobAndSmearsNobody(t *testing.T) {
	hidden := Player{Kind: Lie, Step: 20}
	for _, replay := range []Player{hidden, truthful} {
		y := newYard(t)
		north, south, east, pool := y.join("north", "n", hidden), y.join("south", "s", hidden), y.join("east", "e", hidden), y.join(game.Referee, "pool", replay)
		spec := Spec(Lasting, 1, 20)
		spec.Bundle = &pb.Bundle{Platforms: []string{Platform}}
		y.do(Stage("night", nil, spec))
		id := ledger.JobID{Batch: 1}
		y.Do(y.Grant(id, 0))
		job := y.finish(y.finish(y.Job(id), north, south), east)
		if job.Result != nil || !game.NeedsReplay(job) {
			t.Fatal(Describe(job))
		}
		y.finish(job, pool)
		if ended := strings.Contains(job.Result.GetReason(), "a static or a SAVE"); ended != (replay == hidden) || ended && y.Owner("north").SharedWrongRoots > 0 {
			t.Errorf("%v, after %s", job.Result, Describe(job))
		}
	}
}

func TestAnExcuseForNotAnsweringHoldsOnlyIfATrustedReplayNeedsItToo(t *testing.T) {
	for _, replayFails := range []bool{false, true} {
		y := newYard(t)
		north, south, pool := y.join("north", "n", truthful), y.join("south", "s", truthful), y.join(game.Referee, "pool", truthful)
		job := y.start(north, south)
		y.commit(job)
		if y.excuse(job); job.Result != nil || !y.Needs(job).Replay {
			t.Fatal(Describe(job))
		}
		y.Do(y.Grant(ledger.IDOf(job), pool.Id))
		if y.commit(job); replayFails {
			y.excuse(job)
		}
		y.finish(job)
		if job.Result == nil || strings.HasSuffix(job.Result.Reason, "it panicked") != replayFails || (north.SuspicionMilli+south.SuspicionMilli == 0) != replayFails {
			t.Errorf("the workers are %v and %v, after %s", north.Worker, south.Worker, Describe(job))
		}
	}
}
