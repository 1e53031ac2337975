package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// startIn gives each of the workers a new job of a step function with one build. The batch's name begins with the prefix.
func (y *yard) startIn(prefix, build string, workers ...*ledger.Worker) *ledgerpb.Job {
	y.jobs++
	spec := Spec(Lasting, uint16(y.jobs), 20)
	spec.Bundle = &pb.Bundle{Platforms: []string{build}}
	y.do(Stage(fmt.Sprint(prefix, "batch", y.jobs), nil, spec))
	id := ledger.JobID{Batch: y.jobs}
	y.Do(y.Grant(id, 0))
	for _, w := range workers {
		c := y.Grant(id, w.Id)
		c.GetGrant().Platform = build
		y.Do(c)
	}
	return y.Job(id)
}

func TestAConvictionInALabsNativeStepFunctionReachesNoOtherLab(t *testing.T) {
	y := newYard(t)
	framed, south := y.join("north", "n", Player{Kind: Lie, Step: 5}), y.join("south", "s", truthful)
	ours, theirs := y.startIn("ice:", Platform, framed), y.startIn("ocean:", Platform, framed)
	if y.finish(y.startIn("ice:", Platform, framed, south)); framed.Faults != 1 {
		t.Fatalf("there was no verdict on %v", framed.Worker)
	}
	y.want(framed, "lab-fault")

	if ours.Attempts[0].State == ledger.Granted || len(ledger.Debts(ours)) > 0 || len(y.startIn("ice:", Platform, framed).Attempts) > 0 {
		t.Errorf("it still works for the lab that convicted it, or owes it a root: %s", Describe(ours))
	}
	if theirs.Attempts[0].State != ledger.Granted || len(ledger.Debts(theirs)) != 1 || len(y.startIn("ocean:", Platform, framed).Attempts) != 1 {
		t.Errorf("the other lab has lost it, or need not hear it: %s", Describe(theirs))
	}
	north := slices.IndexFunc(y.Parties(), func(p *ledger.Party) bool { return p.Name == "north" })
	if here, there := y.Weights(y.startIn("ice:", Platform), nil)[north], y.Weights(y.startIn("ocean:", Platform), nil)[north]; here != 0 || there == 0 {
		t.Errorf("its party has the weight %d in that lab's draws, and %d in the other's", here, there)
	}

	y.measure(framed, pb.Action_ACTION_REINSTATE)
	if y.want(framed, ""); len(y.startIn("ice:", Platform, framed).Attempts) != 1 {
		t.Error("it is reinstated, and gets no job")
	}
}

func TestAConvictionInOneLabSilencesAWorkersWordThere(t *testing.T) {
	y := newYard(t)
	eve, mal := y.join("north", "eve", liar), y.join("east", "mal", liar)
	agreed := y.commit(y.startIn("ice:", Platform, eve, mal))
	y.finish(y.startIn("ice:", Platform, eve, y.join("south", "s", truthful)))
	if y.finish(agreed); agreed.Result != nil {
		t.Errorf("its word still counts in %s", Describe(agreed))
	}
}

func TestAnyOtherConvictionReachesEveryLab(t *testing.T) {
	for prefix, build := range map[string]string{"ice:": platform.Module, "": Platform} {
		y := newYard(t)
		w := y.join("north", "n", liar)
		y.finish(y.startIn(prefix, build, w, y.join("south", "s", truthful)))
		y.want(w, "convicted")
	}
}

func TestAWorkerThatOneLabHasConvictedIsTrustedInNone(t *testing.T) {
	y := newYard(t)
	w := y.join("north", "n", liar)
	y.measure(w, pb.Action_ACTION_TRUST)
	y.finish(y.startIn("ice:", Platform, w, y.join("south", "s", truthful)))
	if y.measure(w, pb.Action_ACTION_TRUST); w.Faults != 1 || w.Trusted {
		t.Errorf("it is %v", w.Worker)
	}
}

func TestOneLabCannotTakeThePoolFromTheOthers(t *testing.T) {
	y := newYard(t)
	pool := y.join(ledger.Referee, "pool", liar)
	y.finish(y.startIn("ice:", Platform, pool, y.join("south", "s", truthful)))
	if pool.Faults != 1 || !pool.Trusted || len(y.startIn("ice:", Platform, pool).Attempts) != 0 || len(y.startIn("ocean:", Platform, pool).Attempts) != 1 {
		t.Errorf("it is %v", pool.Worker)
	}
}

func TestAWrongResultOfALabsNativeStepFunctionSuspendsItsOwnersThereOnly(t *testing.T) {
	y := newYard(t)
	unseen := Player{Kind: Lie, Step: 2500} // no check of a delivery looks there
	a, b, pool := y.join("north", "a", unseen), y.join("south", "b", unseen), y.join(ledger.Referee, "pool", truthful)
	spec := Spec(Lasting, 1, 5000)
	spec.Bundle, y.jobs = &pb.Bundle{Platforms: []string{Platform}}, 1
	y.do(Stage("ice:night", nil, spec))
	y.Do(y.Grant(theJob, 0))
	y.finish(y.Job(theJob), a, b)
	y.do(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{0}})
	if job := y.finish(y.Job(theJob), pool); !ledger.Alarmed(y.Store, theJob) {
		t.Fatalf("there is no alarm on %s", Describe(job))
	}
	other := y.join("north", "other", truthful)
	y.want(other, "lab-fault")
	if len(y.startIn("ice:", Platform, other).Attempts) != 0 || len(y.startIn("ocean:", Platform, other).Attempts) != 1 {
		t.Error("its owner is not suspended in that lab alone")
	}
	y.do(&ledgerpb.SetOwner{Name: "north", Suspended: new(false)})
	y.want(other, "")
}

func TestEnrollingAgainDoesNotWashAConvictionInOneLab(t *testing.T) {
	y := newYard(t)
	w, spare, south := y.join("north", "n", liar), y.join("north", "spare", liar), y.join("south", "s", truthful)
	y.finish(y.startIn("ice:", Platform, w, south))
	y.want(y.enrol("north", "renamed", "n", w.Token), "lab-fault")
	y.want(y.enrol("front", "moved", "n", y.joinToken("front")), "lab-fault")
	y.want(y.enrol("north", "n", "wiped disk", w.Token), "lab-fault")

	// An owner with no machine left in that lab gets none by adding one.
	y.finish(y.startIn("ice:", Platform, spare, south))
	fresh := y.enrol("north", "fresh", "unrelated", w.Token)
	if len(y.startIn("ice:", Platform, fresh).Attempts) != 0 || len(y.startIn("ocean:", Platform, fresh).Attempts) != 1 {
		t.Errorf("it is not barred in that lab alone: %v", fresh.Worker)
	}
	y.measure(w, pb.Action_ACTION_REINSTATE)
	y.want(y.enrol("north", "later", "another", w.Token), "")
}

// The ledger keeps only running batches in memory.
func TestAConvictionInOneLabRecallsResultsOfBatchesThatHaveEnded(t *testing.T) {
	y := newYard(t)
	north, south := y.join("north", "n", truthful), y.join("south", "s", truthful)
	y.finish(y.startIn("ice:", Platform, north, south))
	y.finish(y.startIn("ocean:", Platform, north, south))
	y.Cast(y.Horizon(), Player{Kind: Flip, Step: 5})
	y.finish(y.startIn("ice:", Platform, north, south))
	y.want(north, "lab-fault")

	// With no third party the recalls are blocked, and their batches leave memory again.
	east := y.join("east", "e", truthful)
	y.drain(east, south)
	for batch := range uint32(2) {
		if job := y.job(batch + 1); job.Recall != pb.Recall_RECALL_CONFIRMED {
			t.Errorf("it was not run again: %s", Describe(job))
		}
	}
}
