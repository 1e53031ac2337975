package ledger_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A chain is a yard with only two parties. Monday's job, which needs the blob "forcing",
// has the blob "restart" as its output. Tuesday's job needs that, and is running.
type chain struct {
	*yard
	north, south *ledger.Worker
}

var monday, tuesday = ledger.JobID{Batch: 1}, ledger.JobID{Batch: 2}

func newChain(t *testing.T) chain {
	c := chain{yard: unaudited(t)}
	checkRecovery(t, c.Table)
	c.north, c.south = c.join("north", "n", truthful), c.join("south", "s", truthful)
	first, second := Spec(Lasting, 1, 400), Spec(Lasting, 2, 400)
	first.Files = []*pb.Mount{{Pack: blobNamed("forcing")}}
	second.Files = []*pb.Mount{{OutputOf: "mon/mon0", Pack: blobNamed("restart")}}
	c.do(Stage("mon", nil, first))
	c.Do(c.Grant(monday, c.north.Id))
	c.deliver(c.south, "restart")
	c.do(Stage("tue", nil, second))
	c.Do(c.Grant(tuesday, c.north.Id))
	return c
}

// deliver has a worker run Monday's job, and makes a blob of the output that is handed over.
func (c chain) deliver(w *ledger.Worker, blob string) {
	c.Do(c.Grant(monday, w.Id))
	job := c.commit(c.Job(monday))
	for asked := true; asked; {
		asked = false
		for _, a := range job.Attempts {
			if game.Awaited(a) {
				answer := c.Answer(ledger.Held{Attempt: a, Job: job})
				if f := answer.GetAnswered().GetFinding(); f.GetOutput() != nil {
					f.Output = blobNamed(blob)
				}
				asked = true
				c.Do(answer)
			}
		}
	}
}

func (c chain) setLost(blob string, lost bool) ledger.Changes {
	return c.Do(Command(&ledgerpb.SetLost{Digest: blobNamed(blob).Sha256, Lost: lost}))
}

func (c chain) wantParked(parked bool) {
	c.t.Helper()
	job := c.Job(tuesday)
	if c.Parked(job.Spec) != parked || (c.Needs(job) == Need{}) != parked {
		c.t.Fatalf("Monday is %s and Tuesday is %s", Describe(c.job(1)), Describe(job))
	}
}

func TestALostOutputParksItsUsersUntilAnybodyComputesItAgain(t *testing.T) {
	c := newChain(t)
	pool := c.join(game.Referee, "pool", truthful)
	c.setLost("restart", true)
	c.wantParked(true)
	if c.Do(c.Grant(tuesday, c.south.Id), c.Grant(tuesday, pool.Id)); len(c.north.Held)+len(c.south.Held)+len(pool.Held) > 0 || c.north.SuspicionMilli > 0 {
		t.Fatal("a parked job holds a slot, or is held against its worker:", Describe(c.Job(tuesday)))
	}
	if c.do(&ledgerpb.Stop{Batch: 1, Recalls: true}); c.Needs(c.job(1)).Runs != 1 {
		t.Fatal("cancelling Monday has left Tuesday parked for ever")
	}
	c.deliver(c.north, "another output")
	c.wantParked(true)
	c.deliver(c.south, "restart")
	c.wantParked(false)
	// One of its first two parties has run it again, which confirms nothing.
	if job := c.job(1); job.Recall != pb.Recall_RECALL_UNSPECIFIED || job.Alarm || c.Batch(1) != nil {
		t.Error(Describe(job))
	}
}

func TestALieInARecomputationRaisesNoAlarmAndRestoresNothing(t *testing.T) {
	c := newChain(t)
	rogue, pool := c.join("rogue", "r", colluder), c.join(game.Referee, "pool", truthful)
	c.setLost("restart", true)
	c.deliver(rogue, "restart")
	c.wantParked(true)
	c.deliver(pool, "restart")
	c.wantParked(false)
	if job := c.job(1); job.Recall != pb.Recall_RECALL_CONFIRMED || job.Alarm || job.Attempts[2].Refuted == nil {
		t.Error(Describe(job))
	}
}

func TestALostOutputWaitsForItsOwnLostInput(t *testing.T) {
	c := newChain(t)
	c.setLost("restart", true)
	c.Do(c.Grant(monday, c.south.Id))
	if c.setLost("forcing", true); c.job(1).Recall != pb.Recall_RECALL_BLOCKED || len(c.south.Held) > 0 {
		t.Fatal(Describe(c.job(1)))
	}
	c.setLost("forcing", false)
	c.deliver(c.south, "restart")
	c.wantParked(false)
}

func TestABlobThatTurnsUpEndsTheRecallAndTheSchedulerHearsOfIt(t *testing.T) {
	c := newChain(t)
	c.setLost("restart", true)
	c.setLost("forcing", true)
	if changes := c.setLost("restart", false); len(changes.Jobs) != 2 || length(ledger.ReadPendingRecalls(c.Store, 0)) > 0 {
		t.Errorf("%d jobs have changed, and Monday is %s", len(changes.Jobs), Describe(c.job(1)))
	}
	c.wantParked(false)
}

func TestADroppedOutputIsComputedAgainOnlyWhileAJobUsesIt(t *testing.T) {
	c := newChain(t)
	c.do(&ledgerpb.Drop{Batch: 1})
	if c.setLost("restart", true); !game.Recalled(c.job(1)) {
		t.Fatal(Describe(c.job(1)))
	}
	c.do(&ledgerpb.Stop{Batch: 2})
	c.Applied = nil // each Drop is a further step, so it is no repeat
	c.pass(24 * time.Hour)
	c.do(&ledgerpb.Drop{Batch: 2})
	if c.do(&ledgerpb.Drop{Batch: 2}); game.Recalled(c.job(1)) || ledger.ReadLost(c.Store) != nil {
		t.Error(Describe(c.job(1)))
	}
}

func TestTheSchedulerHearsWhenAPartyCanTakeOverFromATrustedReplay(t *testing.T) {
	c := newChain(t)
	c.measure(c.north, pb.Action_ACTION_DRAIN)
	c.measure(c.south, pb.Action_ACTION_DRAIN)
	if c.setLost("restart", true); !c.Needs(c.job(1)).Replay {
		t.Fatal(Describe(c.job(1)))
	}
	changes := c.Do(Command(&ledgerpb.TakeAction{Worker: c.south.Id, Action: pb.Action_ACTION_REINSTATE}))
	if len(changes.Jobs) != 1 || c.Needs(changes.Jobs[0]).Runs != 1 {
		t.Errorf("the jobs that changed are %v", changes.Jobs)
	}
}

func TestDroppingALostOutputWhoseRecallIsBlockedReleasesItOnce(t *testing.T) {
	c := newChain(t)
	c.Applied = nil // a drop goes further each time that it is applied
	c.do(&ledgerpb.Stop{Batch: 2})
	c.do(&ledgerpb.Drop{Batch: 2})
	c.pass(24 * time.Hour)
	c.do(&ledgerpb.Drop{Batch: 2})
	c.setLost("restart", true)
	c.setLost("forcing", true)
	c.do(&ledgerpb.Drop{Batch: 1})
	if b := ledger.ReadBatchByID(c.Store, 1); c.names("restart") || b.DroppedMs == 0 || b.PrunedOutputs != 1 {
		t.Errorf("its output is released, and the batch says {%v}", b)
	}
}

func TestAWrongOutputIsStillNeededByAJobThatHasUploadedTheSameBytes(t *testing.T) {
	c := chain{yard: unaudited(t)}
	bonnie, clyde, pool := c.join("bonnie", "b", colluder), c.join("clyde", "c", colluder), c.join(game.Referee, "pool", truthful)
	wrong, heir, uploader := blobNamed("wrong"), Spec(Lasting, 2, 400), Spec(Lasting, 3, 400)
	heir.Files, uploader.Input = []*pb.Mount{{OutputOf: "mon/mon0", Pack: wrong}}, wrong
	c.do(Stage("mon", nil, Spec(Lasting, 1, 5000)))
	c.Do(c.Grant(monday, bonnie.Id))
	c.deliver(clyde, "wrong")
	c.do(Stage("tue", nil, heir))
	c.audit(1)
	if c.deliver(pool, "right"); !c.job(1).Alarm || !ledger.IsOnlyWrongOutput(c.Store, wrong.Sha256) {
		t.Fatal("it is needed, though only an heir with an alarm has it:", Describe(c.job(1)))
	}
	c.do(&ledgerpb.Stop{Batch: 2})
	c.Applied = nil // each Drop is a further step, so it is no repeat
	for _, batch := range []uint32{2, 1} {
		if c.do(&ledgerpb.Drop{Batch: batch}); ledger.ReadBatchByID(c.Store, batch).DroppedMs == 0 || !ledger.IsOnlyWrongOutput(c.Store, wrong.Sha256) {
			t.Fatal("it is needed after the drop of batch", batch)
		}
	}
	if c.do(Stage("wed", nil, uploader)); ledger.ReadBatch(c.Store, "wed") == nil || ledger.IsOnlyWrongOutput(c.Store, wrong.Sha256) {
		t.Error("a backup may do without the input of a job that has no alarm")
	}
}
