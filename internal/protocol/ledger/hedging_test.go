package ledger_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// In these tests, colluders use spare attempts at a job to take the risk out of a lie.
// See journal/runs/second-attack.md.

// earlyDrift commits a root that costs nothing to lose, since drift in the first stretch exposes nobody.
func earlyDrift(step int) Player { return Player{Kind: Drift, Step: step} }

// give grants a job to a worker, after a draw if it needs one.
func (y *yard) give(job *ledgerpb.Job, w *ledger.Worker) ledger.Held {
	y.t.Helper()
	next := y.Horizon()
	y.Do(y.Grant(ledger.IDOf(job), w.Id))
	h, granted := y.Attempt(next)
	if !granted {
		y.t.Fatalf("%s was refused %s", w.Name, Describe(job))
	}
	return h
}

// open submits a batch of one job, and starts that job.
func (y *yard) open(options *pb.BatchOptions, spec *pb.Spec) *ledgerpb.Job {
	y.jobs++
	y.do(Stage(fmt.Sprint("batch", y.jobs), options, spec))
	y.Do(y.Grant(ledger.JobID{Batch: y.jobs}, 0))
	return y.Job(ledger.JobID{Batch: y.jobs})
}

// answerAll has everyone answer, and nobody run.
func (y *yard) answerAll(job *ledgerpb.Job) {
	for i := 0; i < len(job.Attempts); i++ {
		if a := job.Attempts[i]; game.Awaited(a) {
			y.Do(y.Answer(ledger.Held{Attempt: a, Job: job}))
			i = -1
		}
	}
}

// The liar sees that an honest party has won the draw. Before that party commits, an accomplice
// disputes one of the liar's true steps, and both open a made-up state from which that step looks like drift.
func TestALiarCannotLeaveALostGambleByAStagedDrift(t *testing.T) {
	const step = 10
	y := newYard(t)
	eve, mal := y.join("eve", "e", colluder), y.join("mal", "m", earlyDrift(step))
	north, pool := y.join("north", "n", truthful), y.join(game.Referee, "pool", truthful)
	spec := Spec(Lasting, 1, 400)
	spec.Layout = &pb.Layout{StretchStates: 16, FingerprintBytes: 1} // so that a short search can forge them
	job := y.open(&pb.BatchOptions{}, spec)

	spare := y.give(job, mal)
	y.do(&ledgerpb.Miss{Attempt: spare.Id})
	lie := y.give(job, eve)
	y.Do(y.Run(lie))
	y.give(job, north)

	y.Do(y.Run(spare))
	for lie.Question.Kind != pb.QuestionKind_QUESTION_KIND_STEP {
		y.Do(y.Answer(spare), y.Answer(lie))
	}
	state := stateThatMakesDrift(spec, step)
	y.Auditor.Confess(lie.Id, Deed{Kind: Drift, Step: step})
	y.Auditor.Confess(spare.Id, Deed{Kind: Lie, Step: step})
	y.Do(openInstead(t, spare, earlyDrift(step), state), openInstead(t, lie, colluder, state))
	if lie.VerdictKind != pb.VerdictKind_VERDICT_KIND_DRIFT {
		t.Fatalf("the drift was not staged: %s", Describe(job))
	}

	if y.finish(y.finish(job), pool); job.Result == nil || !y.PartyOf("eve").InDoubt() {
		t.Errorf("the liar's party is not in doubt after %s", Describe(job))
	}
}

// The job may never be accepted, so the exposure cannot wait for that.
func TestADriftThatADeliveryCouldMissExposesItsWorkerAtTheVerdict(t *testing.T) {
	y := newYard(t)
	job := y.play(Lasting, y.join("eve", "e", Player{Kind: Drift, Step: 200}), y.join("north", "n", truthful))
	if a := job.Attempts[0]; job.Result != nil || a.VerdictKind != pb.VerdictKind_VERDICT_KIND_DRIFT || !a.Exposed {
		t.Error(Describe(job))
	}
}

// stateThatMakesDrift returns a false state with the fingerprint of the one before a step. From it,
// the true sums are not the referee's, but are plausible, and lead to the true fingerprint.
func stateThatMakesDrift(spec *pb.Spec, step int) []byte {
	g, _ := trace.LayoutOf(spec)
	m, _ := Toy{}.Start(program.Job{Input: spec.Input.Inline})
	mark := func() []byte { return g.AppendFingerprint(nil, m.Fingerprint()) }
	for range step - 1 {
		m.Step()
	}
	before := mark()
	m.Step()
	after, sums := mark(), bytes.Clone(m.Sums())

	state := make([]byte, spec.StateBytes)
	from := func() { copy(m.Memory(), state) }
	for left := uint32(1); m.Sums()[0]+1 != sums[0]; left++ { // the first half of a state decides its sums
		binary.BigEndian.PutUint32(state, left)
		from()
		m.Step()
	}
	for value := uint64(0); ; value++ {
		binary.BigEndian.PutUint64(state[len(state)/2:], value)
		if from(); bytes.Equal(mark(), before) {
			if m.StepWith(sums); bytes.Equal(mark(), after) {
				return state
			}
		}
	}
}

// openInstead answers the question about a step with a state of the player's choice, and has the referee judge that.
func openInstead(t *testing.T, h ledger.Held, p Player, state []byte) *ledgerpb.Command {
	prover, job, file := p.Prover(func(uint64, Deed) {}), JobOf(h.Task()), new(trace.MemoryFile)
	prover.Run(t.Context(), job, file, nil)
	answer, _, _ := prover.Reply(t.Context(), job, h.Ask(), file)
	var statement pb.Statement
	proto.Unmarshal(answer.Statement, &statement)
	statement.Digests = nil
	answer.Statement, _ = proto.Marshal(&statement)
	answer.States = []*pb.Content{content.Of(state)}
	finding, _, err := referee.Examine(t.Context(), Toy{}, referee.Case{Job: job, Ask: h.Ask(), Answer: answer})
	if err != nil {
		t.Fatal(err)
	}
	return Command(&ledgerpb.Answered{Attempt: h.Id, Serial: h.Serial, Finding: finding})
}

// An accomplice wins a draw before anybody has lied, and keeps its run going until the lie is recalled.
func TestADrawForAnotherRootCannotBeSavedUpToEndARecall(t *testing.T) {
	y := newYard(t)
	eve, north := y.join("eve", "e", colluder), y.join("north", "n", truthful)
	pawn, sleeper, mal := y.join("pawn", "p", earlyDrift(3)), y.join("sleeper", "s", colluder), y.join("mal", "m", colluder)
	y.play(Lasting, y.join("eve", "caught", colluder), north)
	job := y.open(&pb.BatchOptions{}, Spec(Lasting, 2, 400))

	y.Do(y.Run(y.give(job, pawn)))
	saved := y.give(job, sleeper)
	y.do(&ledgerpb.Miss{Attempt: saved.Id})
	first, second := y.give(job, eve), y.give(job, mal)
	y.Do(y.Run(first), y.Run(second))
	y.answerAll(job)
	y.Draw(job, "mal")
	if y.answerAll(job); job.Result != nil {
		t.Fatalf("it is accepted while the run is saved up: %s", Describe(job))
	}

	y.Do(y.Run(saved))
	y.drain(north, y.join(game.Referee, "pool", truthful))
	if root, _ := Replay(job.Spec); !bytes.Equal(job.Result.GetRoot(), root) {
		t.Errorf("want the true root: %s", Describe(job))
	}
}

// A job that waits for a trusted replay gets no more runs. So two roots that cost nothing would tell
// colluders whether it was picked, if that was decided only once.
func TestColludersCannotLearnThatALieWillEscapeTheTrustedShare(t *testing.T) {
	const jobs, share = 80, 0.5
	y := newYard(t)
	pawns := []*ledger.Worker{y.join("one", "w", earlyDrift(3)), y.join("two", "w", earlyDrift(4))}
	eve, mal := y.join("eve", "e", colluder), y.join("mal", "m", colluder)
	lies, picked := 0, 0
	for i := range jobs {
		job := y.open(&pb.BatchOptions{TrustedShare: share}, Spec(Lasting, uint16(i), 400))
		if y.finish(y.finish(job, pawns[0]), pawns[1]); game.NeedsReplay(job) {
			continue
		}
		y.finish(job, eve)
		y.Do(y.Run(y.give(job, mal)))
		if lies++; game.NeedsReplay(job) {
			picked++
		}
	}
	if float64(picked) < float64(lies)*share/2 || lies < jobs/4 {
		t.Errorf("%d of %d lies are picked for a trusted replay", picked, lies)
	}
}

// A trusted replay needs one more party to agree. Liars who rank first must not use up the job's attempts meanwhile.
func TestARootThatAReplayOverrulesCountsAsItsPartysFailure(t *testing.T) {
	y := newYard(t)
	eve, north, pool := y.join("eve", "e", colluder), y.join("north", "n", truthful), y.join(game.Referee, "pool", truthful)
	job := y.open(&pb.BatchOptions{}, Spec(Lasting, 1, 400))
	y.do(TimeOut(y.give(job, north).Id))
	replay := y.give(job, pool)
	y.Do(y.Run(replay))
	for range 2 {
		y.Do(y.Run(y.give(job, eve)))
	}
	if list, _ := y.Shortlist(job, replay.Attempt, y.Ranks([]string{"eve", "north"})); y.Parties()[list.Pick(0)].Name != "north" {
		t.Errorf("the liar still goes first in %s", Describe(job))
	}
}
