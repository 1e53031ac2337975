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
	return &ledgerpb.LateRoot{Worker: h.Worker, Attempt: h.Id, Root: y.Run(h).GetCommit().Root}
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
		bad := y.give(job, y.join(ledger.Referee, "bad", colluder))
		y.Do(y.Run(bad))
		if y.Do(y.Answer(bad)); !game.Agreed(job) || !y.allClear() {
			t.Fatal(Describe(job))
		}
		if y.do(root); y.allClear() || !y.Needs(y.job(1)).Hearing || !y.MayInherit(y.job(1), north) {
			t.Fatal("the late worker is not heard again:", Describe(y.job(1)))
		}
		y.again(1, north)
		if y.drain(y.join(ledger.Referee, "pool", truthful)); !y.job(1).Alarm || north.Faults > 0 {
			t.Error(Describe(y.job(1)))
		}
	}
}

func TestATrueRootThatIsLateButBeforeTheReplayKeepsALieOut(t *testing.T) {
	y := unaudited(t)
	job, north, root := y.cutOff(colluder, truthful)
	y.do(TimeOut(root.Attempt))
	y.do(root)
	if y.finish(job, y.join(ledger.Referee, "bad", colluder)); job.Result != nil {
		t.Fatal(Describe(job))
	}
	y.finish(job, north)
	y.drain(y.join("south", "s", truthful))
	if truth, _ := Replay(job.Spec); !bytes.Equal(job.Result.GetRoot(), truth) {
		t.Error(Describe(job))
	}
}

func TestAReplayThatALateRootHasGainsaidKeepsNoOtherFromTheJob(t *testing.T) {
	for _, pooled := range []bool{true, false} {
		y := newYard(t)
		job, _, root := y.cutOff(truthful, liar)
		y.Do(Command(TimeOut(root.Attempt)), Command(root))
		trusted := y.join(map[bool]string{true: ledger.Referee, false: "lab"}[pooled], "w", truthful)
		y.measure(trusted, pb.Action_ACTION_TRUST)
		y.finish(job, trusted)
		if y.finish(job, trusted); !slices.Equal(job.Result.GetOwners(), []string{"bonnie", ledger.Referee}) || len(job.Attempts) != 4 {
			t.Error(Describe(job))
		}
	}
}

func TestALateRootThatAgreesChangesNothing(t *testing.T) {
	y := newYard(t)
	job, north, root := y.cutOff(truthful, truthful)
	y.do(TimeOut(root.Attempt))
	y.finish(job, y.join(ledger.Referee, "pool", truthful))
	if y.do(root); !y.allClear() || len(north.ClosedRuns) > 0 {
		t.Error(Describe(y.job(1)))
	}
}

func TestFalseLateRootsCostAJobOneReplay(t *testing.T) {
	y := newYard(t)
	job, eve, first := y.cutOff(truthful, liar)
	y.do(TimeOut(first.Attempt))
	second := y.undelivered(y.give(job, eve))
	y.do(TimeOut(second.Attempt))
	pool := y.join(ledger.Referee, "pool", truthful)
	y.finish(job, pool)
	y.do(first)
	if y.measure(eve, pb.Action_ACTION_DRAIN); !y.Needs(y.job(1)).Replay {
		t.Fatal("it cannot go on without the cheat:", Describe(y.job(1)))
	}
	y.again(1, pool)
	if y.Do(Command(first), Command(second)); !y.allClear() || y.job(1).Recall != pb.Recall_RECALL_CONFIRMED || !pool.Trusted {
		t.Error(Describe(y.job(1)))
	}
}
