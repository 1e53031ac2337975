package ledger_test

import (
	"bytes"
	"testing"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// threeLegs has a pair run a job whose first leg has the index 1, and returns the trusted worker.
func (y *yard) threeLegs(nature Nature, startBytes uint64, pair Player) *ledger.Worker {
	y.StartBytes, y.jobs = startBytes, 1
	y.do(Stage("mon", &pb.BatchOptions{LegSteps: 400}, Spec(nature, 1, 1200)))
	bonnie, clyde := y.join("bonnie", "b", pair), y.join("clyde", "c", pair)
	for range 3 {
		y.again(1, bonnie, clyde)
	}
	return y.join(game.Referee, "pool", truthful)
}

func (y *yard) wantSettled(alarm bool) {
	y.t.Helper()
	if err := CheckLegs(y.Store, y.job(1)); err != nil || y.job(1).Alarm != alarm || length(ledger.ReadPendingRecalls(y.Store, 1))+len(y.OpenJobs()) > 0 {
		for _, leg := range ledger.ReadLegs(y.Store, y.job(1)) {
			y.t.Error(err, Describe(leg))
		}
	}
	if y.dropAll(1); length(ledger.ReadPendingRecalls(y.Store, 1)) == 0 {
		for blob := range ledger.ReadBlobs(y.Store) {
			y.t.Error("a drop leaves", blob)
		}
	}
}

func TestTheLastLegDecidesWhetherAFalseOneGetsAnAlarm(t *testing.T) {
	for _, startBytes := range []uint64{0, 1 << 20} {
		y := newYard(t)
		pool := y.threeLegs(Lasting, startBytes, colluder)
		y.do(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{1}})
		if y.finish(y.Job(ledger.JobID{Batch: 1, Index: 1}), pool); y.job(1).Alarm || y.allClear() {
			t.Fatal("the output is not simply held:", Describe(y.job(1)))
		}
		if e := report.Gather(y.Store, ledger.ReadBatchByID(y.Store, 1)); e.RecallsWithWrongTrace+e.RecallsConfirmed > 0 {
			t.Error("the report says that the output is right")
		}
		y.do(&ledgerpb.Stop{Batch: 1, Recalls: true})
		second := y.give(y.Job(ledger.JobID{Batch: 1, Index: 2}), pool)
		y.do(&ledgerpb.SetLost{Digest: second.Task().Spec.Leg.Start.Sha256, Lost: true})
		y.drain(pool)
		y.wantSettled(true)
	}
}

func TestAFalseLegThatDoesTheOutputNoHarmBringsNoAlarm(t *testing.T) {
	for _, startBytes := range []uint64{0, 1 << 20} {
		y := newYard(t)
		pool := y.threeLegs(Failing, startBytes, colluder) // it fails in the same step from any state
		y.do(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{1}})
		if y.drain(pool); !game.Astray(y.job(1)) {
			t.Error("the first leg has ended in the true state:", Describe(y.job(1)))
		}
		y.wantSettled(false)
	}
}

func TestAReplayFromAFalseStartBearsNothingOut(t *testing.T) {
	y := newYard(t)
	pool := y.threeLegs(Lasting, 1<<20, colluder)
	for _, index := range []uint32{0, 1} { // the last leg, and then the false one
		y.do(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{index}})
		y.finish(y.Job(ledger.JobID{Batch: 1, Index: index}), pool)
		if last := y.job(1); report.Replayed(y.Store, last) != (index == 0) || game.Astray(last) != (index == 1) {
			t.Fatal("after the replay at index", index, Describe(last))
		}
	}
	y.drain(pool)
	y.wantSettled(true)
}

func TestTheRecallOfAnOlderExecutablesLaterLegBeginsAtItsFirst(t *testing.T) {
	y := unaudited(t)
	y.StartBytes, y.jobs = 1<<20, 1
	y.do(Stage("mon", &pb.BatchOptions{LegSteps: 400}, AsExecutable(Spec(Lasting, 1, 1200), 2000, 0)))
	ada, bob := y.join("ada", "a", truthful), y.join("bob", "b", truthful)
	for y.job(1).Result == nil {
		y.again(1, ada, bob)
	}
	pool := y.upgrade(y.join(game.Referee, "pool", truthful))[0]
	y.do(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{0}})
	if first := ledger.ReadFirstLeg(y.Store, y.job(1)); y.Needs(y.job(1)).Replay || !y.Needs(first).Replay {
		t.Fatal("the last leg is replayed from a state of the old jail:", Describe(y.job(1)))
	}
	if y.drain(pool); y.job(1).Recall != pb.Recall_RECALL_CONFIRMED {
		t.Error(Describe(y.job(1)))
	}
	y.wantSettled(false)
}

func TestAnOlderRunInLegsIsConfirmedByItsOutputThoughItsStatesHaveOtherBytes(t *testing.T) {
	for _, dropped := range []bool{false, true} {
		y := unaudited(t)
		pool := y.upgrade(y.threeLegs(Lasting, 1<<20, truthful))[0]
		statement := func() []byte {
			s, _ := ledger.ReadStatement(y.Store, ledger.ReadBatchByID(y.Store, 1), y.job(1))
			return s.Encode()
		}
		if dropped {
			y.dropAll(1) // which frees the starts
		}
		before := statement()
		y.do(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{0, 1, 2}})
		var start []byte
		for _, index := range []uint32{1, 2, 0} {
			leg := y.Job(ledger.JobID{Batch: 1, Index: index})
			if leg == nil || !y.Needs(leg).Replay {
				t.Fatal("no replay is asked for at index", index)
			}
			h := y.give(leg, pool)
			if !bytes.Equal(h.Task().Spec.Leg.GetStart().GetSha256(), start) {
				t.Fatal("the replay does not go on from the one before, at index", index)
			}
			y.Do(y.Run(h))
			delivery := y.Answer(h)
			if index != 0 {
				start = bytes.Repeat([]byte{byte(index)}, 32)
				delivery.GetAnswered().Finding.Output.Sha256 = start
			}
			y.Do(delivery)
		}
		if y.wantSettled(false); !bytes.Equal(statement(), before) {
			t.Error("its receipt has changed")
		}
		y.wantNoBlame()
	}
}
