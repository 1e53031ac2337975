package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// cutOff has a job's check run to its end, with its root still on the way.
func (y *yard) cutOff(first, checker Player) (job *ledgerpb.Job, north *ledger.Worker, root *ledgerpb.LateRoot) {
	job = y.finish(y.open(&pb.BatchOptions{}, Spec(Lasting, 1, 400)), y.join("bonnie", "b", first))
	north = y.join("north", "n", checker)
	return job, north, y.undelivered(y.give(job, north))
}

func (y *yard) undelivered(h ledger.Held) *ledgerpb.LateRoot {
	c := y.Run(h).GetCommit()
	return &ledgerpb.LateRoot{Worker: h.Worker, Attempt: h.Id, Root: c.Root, Outline: c.Outline}
}

func TestALateTrueRootUndoesWhatABadTrustedWorkerConfirmed(t *testing.T) {
	for _, timedOut := range []bool{false, true} {
		y := unaudited(t) // the promises take trusted workers to be sound
		job, north, root := y.cutOff(colluder, truthful)
		if timedOut {
			y.do(TimeOut(root.Attempt))
		} else {
			y.do(&ledgerpb.Miss{Attempt: root.Attempt})
		}
		bad := y.give(job, y.join(game.Referee, "bad", colluder))
		y.Do(y.Run(bad))
		if y.Do(y.Answer(bad)); !game.Agreed(job) || !y.allClear() {
			t.Fatal(Describe(job))
		}
		if y.do(root); y.allClear() || y.Needs(y.job(1)).Runs != 1 {
			t.Fatal("no witness is sought:", Describe(y.job(1)))
		}
		y.again(1, north)
		if y.drain(y.join(game.Referee, "pool", truthful)); !y.job(1).Alarm || north.Faults > 0 {
			t.Error(Describe(y.job(1)))
		}
	}
}

func TestATrueRootThatIsLateButBeforeTheReplayKeepsALieOut(t *testing.T) {
	y := unaudited(t)
	job, north, root := y.cutOff(colluder, truthful)
	y.do(TimeOut(root.Attempt))
	y.do(root)
	if y.finish(job, y.join(game.Referee, "bad", colluder)); job.Result != nil {
		t.Fatal(Describe(job))
	}
	y.finish(job, north)
	y.drain(y.join("south", "s", truthful))
	if truth, _ := Replay(job.Spec); !bytes.Equal(job.Result.GetRoot(), truth) {
		t.Error(Describe(job))
	}
}

func TestAFalseLateRootBeforeTheReplayCostsNoOtherRun(t *testing.T) {
	for _, pooled := range []bool{true, false} {
		y := newYard(t)
		job, _, root := y.cutOff(truthful, liar)
		y.Do(Command(TimeOut(root.Attempt)), Command(root))
		trusted := y.join(map[bool]string{true: game.Referee, false: "lab"}[pooled], "w", truthful)
		y.measure(trusted, pb.Action_ACTION_TRUST)
		if y.finish(job, trusted); !slices.Equal(job.Result.GetOwners(), []string{"bonnie", game.Referee}) || len(job.Attempts) != 3 {
			t.Error(Describe(job))
		}
	}
}

func TestALateRootThatAgreesChangesNothing(t *testing.T) {
	y := newYard(t)
	job, north, root := y.cutOff(truthful, truthful)
	y.do(TimeOut(root.Attempt))
	y.finish(job, y.join(game.Referee, "pool", truthful))
	if y.do(root); !y.allClear() || len(north.ClosedRuns) > 0 {
		t.Error(Describe(y.job(1)))
	}
}

func TestAPartysFalseLateRootsCostAJobOneReplay(t *testing.T) {
	y := newYard(t)
	job, eve, first := y.cutOff(truthful, liar)
	y.do(TimeOut(first.Attempt))
	second := y.undelivered(y.give(job, eve))
	y.do(TimeOut(second.Attempt))
	siblings := y.undelivered(y.give(job, y.join("north", "sibling", Player{Kind: Lie, Step: 100})))
	y.do(TimeOut(siblings.Attempt))
	pool := y.join(game.Referee, "pool", truthful)
	y.finish(job, pool)
	y.do(first)
	if y.measure(eve, pb.Action_ACTION_DRAIN); !y.Needs(y.job(1)).Replay {
		t.Fatal("it cannot go on without the cheat:", Describe(y.job(1)))
	}
	y.again(1, pool)
	if y.Do(Command(first), Command(second), Command(siblings)); !y.allClear() || y.job(1).Recall != pb.Recall_RECALL_CONFIRMED || !pool.Trusted {
		t.Error(Describe(y.job(1)))
	}
}

func TestAFaultyTrustedWorkerCannotConfirmItselfAgainstALateRoot(t *testing.T) {
	for _, c := range []struct{ finishes, early bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		y := unaudited(t)
		y.Keyed = true
		l := &loss{yard: y}
		cheat, north, bad := l.seat("bonnie", colluder), l.seat("north", truthful), l.seat("lab", colluder)
		y.measure(bad, pb.Action_ACTION_TRUST)
		job := y.finish(y.open(&pb.BatchOptions{}, Spec(Lasting, 1, 400)), cheat)
		check := y.give(job, north)
		root := y.undelivered(check)
		if c.finishes {
			y.do(y.Leave(check, earlySections))
			y.do(&ledgerpb.Open{Batch: 1})
			y.finish(job)
		} else {
			y.do(TimeOut(check.Id))
		}
		if y.measure(north, pb.Action_ACTION_DRAIN); c.early { // it sends its root, and leaves for good
			y.do(root)
		}
		grant := y.Grant(theJob, bad.Id)
		if c.finishes {
			grant.GetGrant().Finishes = check.Id
		}
		y.Do(grant)
		if y.finish(job); !c.early {
			if !game.Agreed(job) || c.finishes != (check.FinishedBy != 0) {
				t.Fatal(c, Describe(job))
			}
			y.do(root)
		}
		for range 3 {
			if job := y.Job(theJob); job != nil {
				y.finish(job, bad)
			}
		}
		if game.Agreed(y.job(1)) && !y.job(1).Alarm && y.allClear() || bad.Trusted {
			t.Errorf("%+v: the lie has passed, or its second maker is still trusted: %s", c, Describe(y.job(1)))
		}
	}
}

func TestALateRootThatItsOutlineDoesNotFitIsIgnored(t *testing.T) {
	y := newYard(t)
	job, _, root := y.cutOff(truthful, liar)
	y.do(TimeOut(root.Attempt))
	y.finish(job, y.join(game.Referee, "pool", truthful))
	root.Outline = root.Outline[1:]
	if y.do(root); !y.allClear() {
		t.Error(Describe(y.job(1)))
	}
}

func TestAFalseLateRootDoesNotKeepATrueOneFromBeingHeard(t *testing.T) {
	y := unaudited(t)
	job, _, falseRoot := y.cutOff(colluder, Player{Kind: Lie, Step: 100})
	y.do(TimeOut(falseRoot.Attempt))
	trueRoot := y.undelivered(y.give(job, y.join("south", "s", truthful)))
	y.do(TimeOut(trueRoot.Attempt))
	bad := y.join(game.Referee, "bad", colluder)
	y.finish(job, bad)
	y.do(falseRoot)
	if y.again(1, bad); !y.allClear() {
		t.Fatal(Describe(y.job(1)))
	}
	y.do(trueRoot)
	if job := y.again(1, bad); !game.Overturned(job) {
		t.Error(Describe(job))
	}
}

func TestALateRootOfARecallsRunIsHeard(t *testing.T) {
	y := unaudited(t)
	clyde := y.join("clyde", "c", colluder)
	y.play(Lasting, y.join("bonnie", "b", colluder), clyde)
	y.play(Lasting, clyde, y.join("witness", "w", truthful))
	root := y.undelivered(y.give(y.Job(theJob), y.join("north", "n", truthful)))
	y.do(TimeOut(root.Attempt))
	bad := y.join(game.Referee, "bad", colluder)
	if job := y.again(1, bad); job.Recall != pb.Recall_RECALL_CONFIRMED {
		t.Fatal(Describe(job))
	}
	y.do(root)
	if job := y.again(1, bad); !game.Overturned(job) {
		t.Error(Describe(job))
	}
}

func TestALeaverCannotHaveItsHeirsResultHeld(t *testing.T) {
	y := newYard(t)
	job := y.finish(y.open(&pb.BatchOptions{}, Spec(Lasting, 1, 400)), y.join("ada", "a", truthful))
	leaver, heir := y.join("cloud", "leaver", liar), y.join("cloud", "heir", truthful)
	y.do(&ledgerpb.SetOwner{Name: "cloud", Interchangeable: new(true)})
	root := y.undelivered(y.give(job, leaver))
	y.do(TimeOut(root.Attempt))
	y.finish(job, heir)
	if y.do(root); !game.Agreed(job) || !y.allClear() {
		t.Error(Describe(y.job(1)))
	}
}
