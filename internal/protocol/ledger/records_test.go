package ledger_test

import (
	"fmt"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func length[K, V any](items func(func(K, V) bool)) (n int) {
	for range items {
		n++
	}
	return n
}

func TestARevokedTokenStaysRevokedThroughARestart(t *testing.T) {
	y := newYard(t)
	w := y.join("north", "n", truthful)
	if ledger.Load(y.Store).TokenByID(w.Token) == nil {
		t.Error("a restart loses a new token")
	}
	y.do(&ledgerpb.RevokeTokens{Id: w.Token})
	if restarted := ledger.Load(y.Store); !restarted.Worker(w.Id).Revoked() {
		t.Error("its worker is believed again")
	}
}

func TestABatchCountsItsOwnDisputesAndVerdicts(t *testing.T) {
	y := newYard(t)
	north := y.join("north", "n", truthful)
	for _, name := range []string{"first", "second"} {
		job := y.commit(y.start(north, y.join("rogue", name, liar)))
		b := y.Batch(job.Batch)
		if b.OpenDisputes != 1 {
			t.Fatalf("in a dispute, the batch is %v", b.Batch)
		}
		if y.finish(job); b.OpenDisputes != 0 || length(ledger.ReadVerdicts(y.Store, b.Batch, nil)) != 1 {
			t.Fatalf("after it, the batch is %v", b.Batch)
		}
	}
}

func TestABatchsAgeOnlyGrowsAndOnlyWhileItRuns(t *testing.T) {
	y := newYard(t)
	y.commit(y.start(y.join("north", "n", truthful), y.join("rogue", "r", liar))) // whose dispute keeps the batch in memory
	y.do(&ledgerpb.Age{Batch: 1, AgeMs: 5000})
	y.do(&ledgerpb.Age{Batch: 1, AgeMs: 4000})
	y.do(&ledgerpb.Stop{Batch: 1})
	y.do(&ledgerpb.Age{Batch: 1, AgeMs: 6000})
	y.do(&ledgerpb.Age{Batch: 2, AgeMs: 6000})
	if b := ledger.ReadBatchByID(y.Store, 1); b.AgeMs != 5000 {
		t.Errorf("got %v", b)
	}
}

func TestCommandsThatDoNotFitChangeNothing(t *testing.T) {
	y := newYard(t)
	north, south, east := y.join("north", "n", truthful), y.join("south", "s", truthful), y.join("east", "e", truthful)
	pool := y.join(game.Referee, "pool", truthful)
	running, other := y.start(north), y.start(north)
	// This job is accepted, and stays open for the dispute that names its liar.
	accepted := y.commit(y.start(y.join("rogue", "r", liar), south))
	y.Do(y.Grant(ledger.IDOf(accepted), pool.Id))
	for range 2 { // as the witness, and with the output
		y.Do(y.Answer(ledger.Held{Attempt: y.commit(accepted).Attempts[2], Job: accepted}))
	}
	if accepted.Result == nil || y.Job(ledger.IDOf(accepted)) == nil {
		t.Fatal(Describe(accepted))
	}
	tooMany := Stage("too many", nil, Spec(Lasting, 0, 5), Spec(Lasting, 1, 5))
	tooMany.Batch.Jobs = 1
	y.do(&ledgerpb.Stage{Batch: tooMany.Batch})

	for what, c := range map[string]*ledgerpb.Command{
		"a grant past the last job": Command(&ledgerpb.Grant{Batch: running.Batch, Index: 1, Worker: east.Id}),
		"a miss of no attempt":      Command(&ledgerpb.Miss{Attempt: 99}),
		"a lapse of no draw":        Command(&ledgerpb.Close{Reason: ledgerpb.Close_REASON_NOT_STARTED, Batch: running.Batch, Draw: 3}),
		"a draw to check another job's attempt": Command(&ledgerpb.HoldDraws{
			Ranking: []string{"east", "south", "rogue"}, Jobs: []*ledgerpb.DrawFor{{Batch: running.Batch, Checks: other.Attempts[0].Id}},
		}),
		"a stop of a batch that has ended": Command(&ledgerpb.Stop{Batch: accepted.Batch}),
		"more jobs than the batch has":     Command(tooMany),
	} {
		before := inMemory(y.Ledger)
		if y.Do(c); inMemory(y.Ledger) != before {
			t.Errorf("%s changed the ledger", what)
		}
	}
}

func TestAJobThatHasEndedGetsNoMoreAttempts(t *testing.T) {
	y := newYard(t)
	north, rogue, pool := y.join("north", "n", truthful), y.join("rogue", "r", liar), y.join(game.Referee, "pool", truthful)
	second := y.join(game.Referee, "second", truthful)
	y.do(Stage("night", &pb.BatchOptions{BothAtOnce: true}, Spec(Lasting, 0, 20), Spec(Lasting, 1, 20)))
	id := ledger.JobID{Batch: 1}
	for _, w := range []*ledger.Worker{north, rogue, pool} {
		y.Do(y.Grant(id, w.Id))
	}
	job := y.Job(id)
	for _, a := range job.Attempts[:2] {
		y.Do(y.Run(ledger.Held{Attempt: a, Job: job}))
	}
	replay := ledger.Held{Attempt: job.Attempts[2], Job: job}
	y.Do(y.Run(replay))
	y.Do(y.Answer(replay)) // as the witness
	y.Do(y.Answer(replay))
	if y.Do(y.Grant(id, second.Id)); job.Result == nil || y.Job(id) == nil || len(job.Attempts) != 3 {
		t.Error(Describe(job))
	}
}

func TestTwoLiarsCannotThrowAwayTheJobOfAnEarlierRunThatIsStillGoing(t *testing.T) {
	y := newYard(t)
	first, second := y.join("bonnie", "b", Player{Kind: Lie, Step: 5, Seed: 1}), y.join("clyde", "c", Player{Kind: Lie, Step: 5, Seed: 2})
	job := y.start(y.join("north", "n", truthful), first)
	y.do(&ledgerpb.Miss{Attempt: job.Attempts[0].Id})
	y.do(&ledgerpb.Grant{Batch: job.Batch, After: 2, Worker: second.Id})
	for _, a := range job.Attempts[1:] {
		y.Do(y.Run(ledger.Held{Attempt: a, Job: job}))
	}
	for game.Awaited(job.Attempts[1]) {
		y.Do(y.Answer(ledger.Held{Attempt: job.Attempts[1], Job: job}), y.Answer(ledger.Held{Attempt: job.Attempts[2], Job: job}))
	}
	if first.Faults+second.Faults != 2 || job.Result != nil {
		t.Error(Describe(job))
	}
}

func TestStoppingABatchTouchesNoOther(t *testing.T) {
	y := newYard(t)
	north := y.join("north", "n", truthful)
	stopped, other := y.start(north), y.start(north)
	if y.do(&ledgerpb.Stop{Batch: stopped.Batch}); stopped.Result == nil || other.Result != nil {
		t.Error(Describe(stopped), Describe(other))
	}
}

func TestATrustedWorkerSpeaksForTheRefereeUntilItIsQuarantined(t *testing.T) {
	y := newYard(t)
	w := y.join("lab", "l", liar)
	y.measure(w, pb.Action_ACTION_TRUST)
	job := y.commit(y.start(w))
	if job.Attempts[0].Owner != game.Referee {
		t.Fatal(Describe(job))
	}
	if y.measure(w, pb.Action_ACTION_QUARANTINE); w.Trusted || job.Attempts[0].Owner != "lab" {
		t.Errorf("its root would still overrule every other: %s", Describe(job))
	}
}

func TestAWorkerIsAdmittedOnlyWhileItsLatestTestsPass(t *testing.T) {
	y := newYard(t)
	w, toy := y.join("north", "n", truthful), []byte("toy")
	if w.Admitted([]byte("untried")) || !y.join(game.Referee, "pool", truthful).Admitted([]byte("untried")) {
		t.Error("only the coordinators' own pool needs no test")
	}
	for _, passed := range []bool{false, true} {
		test := &ledgerpb.Tested{Worker: w.Id, Program: toy, AfterMs: w.Admission(toy).TestedMs, Passed: passed}
		y.do(test)
		if y.do(test); w.Admitted(toy) != passed {
			t.Errorf("after a test that passed: %t, it is %v", passed, w.Worker)
		}
	}
}

// A thief with the join token could otherwise sign a bad proof for an honest root.
func TestANewKeyIsNeverAskedAboutARootThatTheOldOneCommitted(t *testing.T) {
	y := newYard(t)
	w := y.join("north", "n", truthful)
	job := y.commit(y.start(w))
	y.enrol("north", "n", "a thief's key", w.Token)
	y.Do(y.Grant(ledger.IDOf(job), y.join("rogue", "r", liar).Id))
	if y.commit(job); game.Awaited(job.Attempts[0]) {
		t.Error(Describe(job))
	}
}

func TestAFailedCheckRefutesOnlyTheRootThatWasChecked(t *testing.T) {
	y := newYard(t)
	early := Player{Kind: Lie, Step: 1}
	job := y.commit(y.start(y.join("bonnie", "b", early), y.join("clyde", "c", early)))
	delivery := y.Answer(ledger.Held{Attempt: job.Attempts[1], Job: job})
	y.Do(y.Grant(ledger.IDOf(job), y.join(game.Referee, "pool", truthful).Id))
	y.commit(job)
	if y.Do(delivery); job.Attempts[0].Refuted == nil || job.Attempts[2].Refuted != nil {
		t.Error(Describe(job))
	}
}

func TestTheReceiptLogGoesOnFromARestartAtAnySize(t *testing.T) {
	y := newYard(t)
	var want []tlog.Hash
	wanted := tlog.HashReaderFunc(func(indexes []int64) (found []tlog.Hash, _ error) {
		for _, index := range indexes {
			found = append(found, want[index])
		}
		return found, nil
	})
	for n := range int64(200) {
		y.Ledger = ledger.Load(y.Store)
		y.do(Stage(fmt.Sprint("night-", n), nil, Spec(Lasting, 0, 5)))
		y.do(&ledgerpb.Stop{Batch: uint32(n + 1)})
		b := ledger.ReadBatchByID(y.Store, uint32(n+1))
		s, _ := ledger.ReadStatement(y.Store, b, ledger.ReadJob(y.Store, ledger.JobID{Batch: b.Id}))
		added, _ := tlog.StoredHashes(n, s.Encode(), wanted)
		want = append(want, added...)

		root, _ := tlog.TreeHash(ledger.ReadLog(y.Store))
		if wantRoot, _ := tlog.TreeHash(n+1, wanted); root != wantRoot {
			t.Fatalf("the root is wrong after %d statements", n+1)
		}
	}
}
