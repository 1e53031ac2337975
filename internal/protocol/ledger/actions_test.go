package ledger_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestADrainedWorkerFinishesWhatItHasAndGetsNoMore(t *testing.T) {
	y := newYard(t)
	w := y.join("north", "n", truthful)
	job := y.start(w, y.join("south", "s", truthful))
	y.measure(w, pb.Action_ACTION_DRAIN)
	if y.finish(job); job.Result == nil || len(y.start(w).Attempts) > 0 {
		t.Fatalf("want a result and no new attempt: %v", job)
	}
}

func TestQuarantineAndSuspensionSilenceAWorkersWordUntilLifted(t *testing.T) {
	for standing, hold := range map[string]func(*yard, *ledger.Worker, bool){
		"quarantined": func(y *yard, w *ledger.Worker, on bool) {
			y.measure(w, map[bool]pb.Action{true: pb.Action_ACTION_QUARANTINE, false: pb.Action_ACTION_REINSTATE}[on])
		},
		"suspended": func(y *yard, w *ledger.Worker, on bool) { y.do(&ledgerpb.SetOwner{Name: w.Owner, Suspended: &on}) },
	} {
		y := newYard(t)
		w := y.join("north", "n", truthful)
		agreed, running := y.commit(y.start(w, y.join("south", "s", truthful))), y.start(w)
		hold(y, w, true)
		y.want(w, standing)
		if y.finish(agreed); agreed.Result != nil || y.Needs(agreed).Runs != 1 || running.Attempts[0].State == ledger.Granted {
			t.Fatalf("%s, it still counts in %v, or runs %v", standing, agreed, running)
		}
		hold(y, w, false)
		if y.finish(agreed); agreed.Result == nil || w.SuspicionMilli > 0 {
			t.Fatalf("no longer %s, it is %v in %v", standing, w.Worker, agreed)
		}
	}
}

func TestOnlyATimelyReinstatementLiftsAConviction(t *testing.T) {
	y := newYard(t)
	w := y.convict("rogue", "r")
	y.measure(w, pb.Action_ACTION_DRAIN)
	y.measure(w, pb.Action_ACTION_QUARANTINE)
	y.measure(w, pb.Action_ACTION_TRUST)
	y.do(&ledgerpb.SetOwner{Name: "rogue", Suspended: new(false)})
	y.do(&ledgerpb.TakeAction{Worker: w.Id, Action: pb.Action_ACTION_REINSTATE}) // decided before the verdict
	y.want(w, "convicted")

	y.measure(w, pb.Action_ACTION_REINSTATE)
	y.want(w, "")
	y.want(y.join("rogue", "new", truthful), "")
	if w.Faults != 1 || w.Trusted {
		t.Errorf("its record is %v", w.Worker)
	}
}

func TestAnUntrustedWorkersReplayNoLongerOverrulesAnyone(t *testing.T) {
	y := newYard(t)
	bad := y.join("lab", "bad", liar)
	y.measure(bad, pb.Action_ACTION_TRUST)
	job := y.commit(y.start(bad, y.join("north", "n", truthful)))
	y.do(&ledgerpb.Silence{Attempt: job.Attempts[0].Id, Serial: job.Attempts[0].Serial})
	y.measure(bad, pb.Action_ACTION_UNTRUST)
	if y.finish(job, y.join("rogue", "accomplice", liar)); job.Result != nil || job.Attempts[1].Refuted != nil || job.Attempts[0].Refuted == nil {
		t.Fatalf("want the former replay to be refuted: %s", Describe(job))
	}
}

func TestSilenceMakesAWorkerSuspectAndGoodWorkClearsIt(t *testing.T) {
	y := newYard(t)
	w, partner, pool := y.join("north", "n", truthful), y.join("south", "s", truthful), y.join(game.Referee, "pool", truthful)
	for w.Standing().State == roster.Active {
		job := y.commit(y.start(w, y.join("rogue", fmt.Sprint("r", y.jobs), liar)))
		y.NowMs += 10_000
		y.do(&ledgerpb.Silence{Attempt: job.Attempts[0].Id, Serial: job.Attempts[0].Serial})
		if y.finish(job, pool); y.jobs > 3 {
			t.Fatalf("after %d silences it is %v", y.jobs, w.Worker)
		}
	}
	y.want(w, "timeouts")
	y.finish(y.start(w, partner))
	y.want(w, "")
	if w.Faults+w.Drifts > 0 {
		t.Errorf("silence was held against it: %v", w.Worker)
	}
}

func TestBlamingTheProgramCostsSuspicionUnlessItIsTrue(t *testing.T) {
	y := newYard(t)
	w, pool := y.join("north", "n", truthful), y.join(game.Referee, "pool", truthful)
	y.do(Stage("broken", nil, Spec(Endless, 1, 20)))
	y.jobs++
	y.Do(y.Grant(ledger.JobID{Batch: 1}, w.Id))
	y.Do(y.Grant(ledger.JobID{Batch: 1}, y.join("south", "s", truthful).Id))
	if job := y.finish(y.commit(y.Job(ledger.JobID{Batch: 1})), pool); job.Result == nil || w.SuspicionMilli > 0 {
		t.Fatalf("it is %v after %v", w.Worker, job)
	}
	// No replay gets round to these, as when a worker floods the pool.
	for range 200 {
		y.do(BlameProgram(y.start(w).Attempts[0].Id))
	}
	y.want(w, "timeouts")
}

// TestBenchingGoesByDriftRate logs the figures that the journal quotes.
func TestBenchingGoesByDriftRate(t *testing.T) {
	long.Test(t)
	const runs = 400
	for _, c := range []struct {
		rate         float64
		fewest, most int // runs for each time that it is benched
	}{{0.005, runs, runs}, {0.2, runs, runs}, {0.7, 1, 15}, {1, 1, 11}} {
		y := newYard(t)
		w := y.join("north", "drifter", Player{Kind: Drift, Step: -1, Spares: 1 - c.rate})
		partner, third := y.join("south", "s", truthful), y.join("east", "e", truthful)
		benched := 0
		for range runs {
			if job := y.finish(y.start(w, partner)); job.Result == nil || game.Recalled(job) {
				y.finish(job, third)
			}
			if w.Drifting() {
				benched++
			}
			for w.Drifting() {
				y.do(&ledgerpb.Tested{Worker: w.Id, Program: []byte("toy"), Passed: true, AfterMs: w.Admissions[0].TestedMs})
			}
		}
		t.Logf("at rate %v: %d drifts, benched %d times in %d runs", c.rate, w.Drifts, benched, runs)
		if each := runs / max(benched, 1); each < c.fewest || each > c.most || w.Faults+w.SuspicionMilli > 0 {
			t.Errorf("at rate %v it is benched every %d runs, and is %v", c.rate, each, w.Worker)
		}
	}
}

func TestAnAuditNeverRestsOnWorkersThatHaveLostTheirTrust(t *testing.T) {
	y := newYard(t)
	y.play(Lasting, y.join("east", "e", truthful), y.join("west", "w", truthful))
	var moles []*ledger.Worker
	for _, owner := range []string{"north", "south"} {
		moles = append(moles, y.join(owner, "w", truthful))
	}
	y.audit(1)
	y.measure(moles[0], pb.Action_ACTION_TRUST)
	y.again(1, moles[0])
	y.measure(moles[0], pb.Action_ACTION_UNTRUST)
	y.audit(1)
	y.measure(moles[1], pb.Action_ACTION_TRUST)
	y.Do(y.Grant(theJob, moles[1].Id))
	y.measure(moles[1], pb.Action_ACTION_UNTRUST)
	if job := y.finish(y.Job(theJob)); !game.Recalled(job) || !y.Needs(job).Replay {
		t.Errorf("got %s", Describe(job))
	}
}

func TestAnAuditRaisesOneAlarmForAWrongResultAndRewritesNothing(t *testing.T) {
	y := newYard(t)
	// The lie is where no check of a delivery looks.
	colluder := Player{Kind: Lie, Step: 2500}
	a, b := y.join("bonnie", "b", colluder), y.join("clyde", "c", colluder)
	north, south, pool := y.join("north", "n", truthful), y.join("south", "s", truthful), y.join(game.Referee, "pool", truthful)
	specs := []*pb.Spec{Spec(Lasting, 1, 5000), Spec(Lasting, 2, 5000)}
	y.do(Stage("night", nil, specs...))
	for i, pair := range [][]*ledger.Worker{{a, b}, {north, south}} {
		id := ledger.JobID{Batch: 1, Index: uint32(i)}
		y.Do(y.Grant(id, 0))
		y.finish(y.Job(id), pair...)
	}
	store := maps.Clone(y.Store)
	audit := &ledgerpb.Audit{Batch: 1, Jobs: []uint32{0, 1}}
	y.do(audit)
	for i := range specs {
		id := ledger.JobID{Batch: 1, Index: uint32(i)}
		y.Do(y.Grant(id, y.join("third", fmt.Sprint(i), truthful).Id))
		if job := y.Job(id); len(job.Attempts) > 2 || y.Needs(job) != (Need{Replay: true, Background: true}) {
			t.Fatalf("an audit wants only a trusted worker: %v", job)
		}
		y.finish(y.Job(id), pool)
	}
	if y.do(audit); len(y.OpenJobs()) > 0 {
		t.Fatal("jobs that have been replayed are replayed again")
	}

	var alarms []*pb.Alarm
	for _, alarm := range ledger.ReadAlarms(y.Store, nil, nil) {
		alarms = append(alarms, alarm)
	}
	if len(alarms) != 1 || alarms[0].Job != "night0" || !slices.Equal(alarms[0].Workers, []string{"bonnie/b", "clyde/c"}) ||
		ledger.ReadBatch(y.Store, "night").Alarms != 1 {
		t.Fatalf("the alarms are %v", alarms)
	}
	before, after := ledger.ReadJob(store, ledger.JobID{Batch: 1}), ledger.ReadJob(y.Store, ledger.JobID{Batch: 1})
	if !proto.Equal(before.Result, after.Result) || !after.Alarm || !a.SharesDrift || !b.SharesDrift || !y.PartyOf("bonnie").InDoubt() || !y.PartyOf("clyde").InDoubt() ||
		!bytes.Equal(ledger.ReadOutput(store, before), ledger.ReadOutput(y.Store, after)) || a.Faults > 0 {
		t.Errorf("the job went from %v to %v", before, after)
	}
}
