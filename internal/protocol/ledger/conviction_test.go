package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/game"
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

func TestAConvictionReachesEveryLab(t *testing.T) {
	for _, prefix := range []string{"ice:", ""} {
		for _, build := range []string{platform.Module, Platform} {
			y := newYard(t)
			w := y.join("north", "n", liar)
			y.measure(w, pb.Action_ACTION_TRUST)
			y.finish(y.startIn(prefix, build, w, y.join("south", "s", truthful)))
			y.want(w, "convicted")
			if y.measure(w, pb.Action_ACTION_TRUST); w.Trusted || len(y.startIn("ocean:", Platform, w).Attempts) > 0 {
				t.Errorf("it is trusted, or works for another lab: %v", w.Worker)
			}
			y.want(y.enrol("north", "renamed", "n", w.Token), "quarantined")
		}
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

var unseen = Player{Kind: Lie, Step: 2500} // no check of a delivery looks there

// longJobIn returns a new job of a native step function, in which that lie passes.
func (y *yard) longJobIn(prefix string) *ledgerpb.Job {
	y.jobs++
	spec, id := Spec(Lasting, uint16(y.jobs), 5000), ledger.JobID{Batch: y.jobs}
	spec.Bundle = &pb.Bundle{Platforms: []string{Platform}}
	y.do(Stage(fmt.Sprint(prefix, "night", y.jobs), nil, spec))
	y.Do(y.Grant(id, 0))
	return y.Job(id)
}

// exposeInIce has an audit in the lab "ice" find a wrong result of the owners north and south.
func (y *yard) exposeInIce() (a, b, pool *ledger.Worker) {
	a, b, pool = y.join("north", "a", unseen), y.join("south", "b", unseen), y.join(game.Referee, "pool", truthful)
	y.convictAndReinstate(a)
	y.convictAndReinstate(b)
	for _, w := range []*ledger.Worker{a, b} {
		y.do(&ledgerpb.SetOwner{Name: w.Owner, Suspended: new(false)}) // which ends the doubt
	}
	id := ledger.IDOf(y.finish(y.longJobIn("ice:"), a, b))
	y.do(&ledgerpb.Audit{Batch: id.Batch, Jobs: []uint32{0}})
	if job := y.finish(y.Job(id), pool); !ledger.Alarmed(y.Store, id) {
		y.t.Fatalf("there is no alarm on %s", Describe(job))
	}
	return a, b, pool
}

func TestAWrongResultOfAStepFunctionHasItsOwnersDoubtedAndBarsThemNowhere(t *testing.T) {
	y := newYard(t)
	y.exposeInIce()
	other := y.join("north", "other", truthful)
	y.want(other, "doubted")
	if len(y.startIn("ice:", Platform, other).Attempts) != 1 || len(y.startIn("ocean:", Platform, other).Attempts) != 1 {
		t.Error("its owner is barred with no verdict")
	}
	y.do(&ledgerpb.SetOwner{Name: "north", Suspended: new(false)})
	y.want(other, "")
}

func TestWhatADoubtedOwnerChecksIsRecalled(t *testing.T) {
	y := newYard(t)
	y.exposeInIce()
	if job := y.finish(y.longJobIn("ocean:"), y.join("east", "e", unseen), y.join("north", "other", unseen)); !game.Recalled(job) {
		t.Error(Describe(job))
	}
}

func TestDoubtedOwnersCannotWorkThatOff(t *testing.T) {
	y := newYard(t)
	y.exposeInIce()
	amend(y.Store, 'g', func(p *ledgerpb.Party) { p.Doubt = 0 })
	if y.Ledger = ledger.Load(y.Store); y.PartyOf("north").InDoubt() {
		t.Fatal("the party is still in doubt")
	}
	if job := y.finish(y.longJobIn("ocean:"), y.join("north", "fresh", unseen), y.join("south", "fresh", unseen)); job.Result != nil || !y.Needs(job).Replay {
		t.Error(Describe(job))
	}
}

func TestAnUpgradeHasAnOwnerDoubtedThatOneLabHadSuspended(t *testing.T) {
	y := newYard(t)
	a, _, _ := y.exposeInIce()
	amend(y.Store, 'p', func(o *ledgerpb.Owner) {
		if o.Name == a.Owner {
			o.SuspendedIn, o.SparedAt = []string{"ice"}, 0
		}
	})
	y.upgradeFromData(2)
	y.want(y.Worker(a.Id), "doubted")
}

func TestAReportStillDoubtsWhatAnOwnerDidBeforeItsSuspensionWasLifted(t *testing.T) {
	m := newMill(t, 1)
	m.finish(m.begin(m.join("north", "old", colluder)), m.join("east", "e", colluder))
	m.jobs = 1
	m.pass(25 * time.Hour)
	m.exposeInIce()
	m.do(&ledgerpb.SetOwner{Name: "north", Suspended: new(true)})
	m.do(&ledgerpb.SetOwner{Name: "north", Suspended: new(false)})
	if r := report.Gather(m.Store, ledger.ReadBatchByID(m.Store, 1)); r.Doubtful != 1 {
		t.Error("nothing is said of", Describe(m.job(1)))
	}
}

func TestColludersThatOneLabHasExposedGetNothingAcceptedInAnother(t *testing.T) {
	for _, partner := range []string{"south", "east"} { // the second has not been exposed
		y := newYard(t)
		a, _, pool := y.exposeInIce()
		job := y.finish(y.longJobIn("ocean:"), a, y.join(partner, "partner", unseen))
		if job.Result != nil || !y.Needs(job).Replay {
			t.Fatalf("with %s, no replay is awaited for %s", partner, Describe(job))
		}
		y.finish(job, pool)
		y.want(a, "convicted")
	}
}

func TestAnOwnerThatOneLabHasFramedStillGetsResultsAcceptedInAnother(t *testing.T) {
	y := newYard(t)
	_, _, pool := y.exposeInIce()
	job := y.finish(y.longJobIn("ocean:"), y.join("north", "c", truthful), y.join("south", "d", truthful))
	if y.finish(job, pool); job.Result.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED {
		t.Errorf("it is %s", Describe(job))
	}
}

// The ledger keeps only running batches in memory.
func TestAWrongResultInOneLabRecallsResultsOfBatchesThatHaveEnded(t *testing.T) {
	y := newYard(t)
	north, south := y.join("north", "n", truthful), y.join("south", "s", truthful)
	y.finish(y.startIn("ice:", Platform, north, south))
	y.finish(y.startIn("ocean:", Platform, north, south))
	y.exposeInIce()
	y.join("east", "e", truthful)
	if job := y.job(2); job.Recall == pb.Recall_RECALL_UNSPECIFIED {
		t.Errorf("it was not recalled: %s", Describe(job))
	}
}

func TestAColluderThatOneLabHasExposedClearsNoRecallInAnother(t *testing.T) {
	y := newYard(t)
	id := ledger.IDOf(y.finish(y.longJobIn("ocean:"), y.join("north", "first", unseen), y.join("east", "hidden", unseen)))
	_, exposed, pool := y.exposeInIce()
	if job := y.finish(y.Job(id), exposed); !game.Recalled(y.job(id.Batch)) {
		t.Fatalf("its word has ended the recall of %s", Describe(job))
	}
	if job := y.finish(y.Job(id), pool); !ledger.Alarmed(y.Store, id) {
		t.Errorf("there is no alarm on %s", Describe(job))
	}
}

func TestEveryLabsReportShowsOwnersThatOneLabHasExposedAsDoubted(t *testing.T) {
	y := newYard(t)
	id := ledger.IDOf(y.finish(y.longJobIn("ocean:"), y.join("north", "n", unseen), y.join("south", "s", unseen)))
	y.exposeInIce()
	r := report.Gather(y.Store, ledger.ReadBatchByID(y.Store, id.Batch))
	if len(r.Workers) != 2 || r.Workers[0].Standing != "doubted" || r.Workers[1].Standing != "doubted" {
		t.Errorf("the other lab's report is %v", r)
	}
}

func TestAnOwnerThatOneLabHasExposedIsTrustedInNone(t *testing.T) {
	y := newYard(t)
	w := y.join("north", "trusted", truthful)
	y.measure(w, pb.Action_ACTION_TRUST)
	y.exposeInIce()
	if y.measure(w, pb.Action_ACTION_TRUST); w.Trusted {
		t.Errorf("it is %v", w.Worker)
	}
}

// The ledger keeps only running batches in memory.
func TestAConvictionInOneLabRecallsResultsOfBatchesThatHaveEnded(t *testing.T) {
	y := newYard(t)
	north, south := y.join("north", "n", truthful), y.join("south", "s", truthful)
	y.finish(y.startIn("ice:", Platform, north, south))
	y.finish(y.startIn("ocean:", Platform, north, south))
	y.Cast(y.Horizon(), Player{Kind: Flip, Step: 5})
	y.finish(y.startIn("ice:", Platform, north, south))
	y.want(north, "convicted")

	// With no third party the recalls are blocked, and their batches leave memory again.
	east := y.join("east", "e", truthful)
	y.drain(east, south)
	for batch := range uint32(2) {
		if job := y.job(batch + 1); job.Recall != pb.Recall_RECALL_CONFIRMED {
			t.Errorf("it was not run again: %s", Describe(job))
		}
	}
}

// Lost and late runs can bring every party into one job. In a fleet of two that is the rule, but here it is rare.
func TestARecallOfAResultThatEveryPartyVouchedForGetsAReplay(t *testing.T) {
	y := newYard(t)
	north, south, east := y.join("north", "n", truthful), y.join("south", "s", truthful), y.join("east", "e", truthful)
	pool := y.join(game.Referee, "pool", truthful)
	job := y.start(north, south)
	y.do(&ledgerpb.Miss{Attempt: job.Attempts[1].Id})
	if y.finish(job, east); len(y.job(1).Result.GetOwners()) != 3 {
		t.Fatal(Describe(job))
	}
	y.Cast(y.Horizon(), Player{Kind: Flip, Step: 5})
	y.finish(y.startIn("", Platform, north, south))
	if y.drain(south, east, pool); y.job(1).Recall != pb.Recall_RECALL_CONFIRMED {
		t.Error(Describe(y.job(1)))
	}
}
