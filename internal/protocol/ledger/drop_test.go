package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const dayMs = 24 * 60 * 60 * 1000

func TestALargeDropTakesManyShortEntriesAndSurvivesARestart(t *testing.T) {
	const jobs = 1000
	input := func(i int) *pb.Spec {
		return &pb.Spec{Steps: 1, Input: &pb.Content{Sha256: fmt.Appendf(nil, "%032d", i), Size: content.MaxInlineBytes + 1}}
	}
	var specs []*pb.Spec
	for i := range jobs {
		specs = append(specs, input(i/2))
	}
	store := Store{}
	nowMs := int64(1)
	// Each entry is applied by a node that has just started.
	do := func(command *ledgerpb.Command) ledger.Changes {
		return ledger.Load(store).Apply(store, ledger.Entry{NowMs: nowMs, Proposal: &ledgerpb.Proposal{Commands: []*ledgerpb.Command{command}}})
	}
	blobs := func() int { return len(slices.Collect(ledger.ReadBlobs(store))) }
	drop := Command(&ledgerpb.Drop{Batch: 1})
	do(Command(Stage("old", nil, specs...)))
	do(Command(Stage("new", nil, input(7))))
	if do(drop); ledger.ReadBatch(store, "old").DroppedMs != 0 || blobs() != jobs/2 {
		t.Fatal("a running batch was dropped")
	}

	do(Command(&ledgerpb.Stop{Batch: 1}))
	for do(drop); ledger.NextDrop(store, nowMs) != 0; {
		do(drop)
	}
	if blobs() != jobs/2 {
		t.Fatal("inputs have gone while a recall could need them")
	}
	do(Command(&ledgerpb.Tick{ClockMs: dayMs}))
	for nowMs += dayMs; ledger.NextDrop(store, nowMs) != 0; {
		if freed := len(do(drop).Blobs); freed == 0 || freed > jobs/4 {
			t.Fatalf("one entry freed %d blobs", freed)
		}
	}
	if do(drop); blobs() != 1 || ledger.ReadBlob(store, input(7).Input.Sha256) == nil {
		t.Errorf("%d blobs are left; want only the one that another batch shares", blobs())
	}
}

func TestATemporaryProgramGoesWithTheLastBatchThatRunsIt(t *testing.T) {
	store, nowMs := Store{}, int64(1)
	do := func(commands ...*ledgerpb.Command) {
		ledger.Load(store).Apply(store, ledger.Entry{NowMs: nowMs, Proposal: &ledgerpb.Proposal{Commands: commands}})
	}
	program := &pb.Program{Name: "exec", Digest: fmt.Appendf(nil, "%032d", 1), Bundle: &pb.Bundle{Size: content.MaxInlineBytes + 1}, Temporary: true}
	do(Command(program))
	for _, name := range []string{"first", "second"} {
		stage := Stage(name, nil, &pb.Spec{Steps: 1, Program: program.Digest, Bundle: program.Bundle, Input: content.Of(nil)})
		stage.Batch.Temporary = []*pb.Program{program}
		do(Command(stage))
	}
	for _, id := range []uint32{1, 2} {
		drop := Command(&ledgerpb.Drop{Batch: id})
		if do(Command(&ledgerpb.Stop{Batch: id})); id == 1 && len(ledger.ReadVersions(store, "exec")) != 1 {
			t.Fatal("it has gone before any drop")
		}
		if do(drop, drop, drop); ledger.ReadBlob(store, program.Digest) == nil {
			t.Fatalf("it has gone while a recall in batch %d could need it", id)
		}
		nowMs += dayMs
		do(Command(&ledgerpb.Tick{ClockMs: nowMs}))
		do(drop, drop)
		if kept := ledger.InputsKept(store, ledger.ReadJob(store, ledger.JobID{Batch: id})); kept != (id == 1) { // which the second keeps for it
			t.Errorf("batch %d can be run: %v", id, kept)
		}
	}
	if ledger.ReadBlob(store, program.Digest) != nil || ledger.ReadVersions(store, "exec") != nil {
		t.Error("it is still kept")
	}
}

func TestADroppedResultIsStillRecalledAndItsAlarmReachesWhatWasBuiltOnIt(t *testing.T) {
	p := newPlot(t, Lasting)
	p.jobs++
	p.do(Stage("tue", nil, builtOn("batch1/batch10")))
	p.do(&ledgerpb.Drop{Batch: 1})
	p.catchBonnie()
	// The day ends while the recall is open, and then while it is blocked.
	p.pass(24 * time.Hour)
	for _, action := range []pb.Action{pb.Action_ACTION_DRAIN, pb.Action_ACTION_REINSTATE} {
		if p.do(&ledgerpb.Drop{Batch: 1}); ledger.NextDrop(p.Store, p.NowMs) != 0 || ledger.ReadBatchByID(p.Store, 1).PrunedInputs > 0 {
			t.Fatal("the inputs go while a recall needs them:", Describe(p.job(1)))
		}
		p.measure(p.north, action)
	}
	if !p.replayForAlarm(p.again(1, p.north), p.pool).Alarm || !p.job(3).Alarm || ledger.NextDrop(p.Store, p.NowMs) != 1 {
		t.Error(Describe(p.job(1)), Describe(p.job(3)))
	}
}

// dropALie has colluders win batch 2, whose input goes with it. Batch 3 is built on that, and batch 2 is dropped.
func dropALie(t *testing.T) (m *mill, eve, mal *ledger.Worker, prune func() bool) {
	return dropANight(t, colluder)
}

func dropANight(t *testing.T, both Player) (m *mill, eve, mal *ledger.Worker, prune func() bool) {
	m = newMill(t, 3)
	eve, mal = m.join("eve", "e", both), m.join("mal", "m", both)
	mon := Stage("mon", nil, Spec(Lasting, 9, 400))
	mon.Batch.Temporary = []*pb.Program{{Name: "exec", Digest: fmt.Appendf(nil, "%032d", 1), Bundle: &pb.Bundle{}, Temporary: true}}
	mon.Jobs[0].Spec.Files = []*pb.Mount{{Pack: blobNamed("forcing")}}
	m.do(mon.Batch.Temporary[0])
	m.do(mon)
	m.again(2, eve, mal)
	m.do(Stage("tue", nil, builtOn("mon/mon0")))
	m.jobs = 3
	m.do(&ledgerpb.Drop{Batch: 2})
	return m, eve, mal, func() bool {
		m.do(&ledgerpb.Drop{Batch: 2})
		return !ledger.InputsKept(m.Store, m.job(2))
	}
}

func TestAWrongWallClockDeletesNoInputThatARecallMayNeed(t *testing.T) {
	m, _, _, prune := dropALie(t)
	if m.NowMs += 2 * dayMs; prune() {
		t.Fatal("the inputs have gone")
	}
}

func TestAnIdleClustersClockGoesOnSoThatADropEnds(t *testing.T) {
	y := newYard(t)
	leader := schedule.New(y.Ledger, schedule.Timeouts{}, [32]byte{})
	for range 61 * time.Minute / schedule.MaxTick {
		if plan := leader.Plan(y.Store, schedule.MaxTick, y.NowMs); len(plan) > 0 {
			y.Do(plan...)
		}
	}
	if y.ClockMs() < time.Hour.Milliseconds() {
		t.Errorf("after an hour it shows %d ms", y.ClockMs())
	}
}

func TestADropWaitsForABacklogThatMayReachItsBatch(t *testing.T) {
	m, eve, _, prune := dropALie(t)
	m.finish(m.work(m.join("cloud", "bad", colluder), 1), m.south)
	m.finish(m.finish(m.work(m.join("cloud", "good", truthful), 1), eve), m.south)
	m.want(eve, "convicted")
	if m.pass(25 * time.Hour); prune() {
		t.Fatal("the inputs have gone")
	}
}

func TestWhatWasBuiltOnADroppedResultOfSuspendedOwnersIsHeldUntilTheOperatorVouches(t *testing.T) {
	m, eve, mal, prune := dropALie(t)
	if m.pass(25 * time.Hour); !prune() {
		t.Fatal("the inputs are kept")
	}
	pool := m.join(game.Referee, "pool", truthful)
	m.do(Stage("wed", nil, AsExecutable(Spec(Lasting, 4, 400), 400, 400)))
	m.again(4, eve, mal)
	if m.auditWithNoVerdict(4, pool); m.holds(3, report.Blocked) != 1 {
		t.Fatal(Describe(m.job(2)))
	}
	m.Ledger = ledger.Load(m.Store)
	m.do(&ledgerpb.SetOwner{Name: "mal", Suspended: new(false)})
	if m.vouch(eve, mal); m.holds(2, report.Blocked)+m.holds(3, report.Blocked)+m.holds(3, report.Open) != 0 || m.job(2).Alarm {
		t.Error(Describe(m.job(2)))
	}
}

func TestADroppedResultIsHeldIfItsOwnersAreDoubted(t *testing.T) {
	for lab, want := range map[string]uint32{"ice:": 1, "sea:": 1} {
		m := newMill(t, 1)
		m.finish(m.begin(m.join("east", "e", truthful)), m.join("west", "w", truthful))
		mon := Stage(lab+"mon", nil, Spec(Lasting, 9, 400))
		mon.Jobs[0].Spec.Files = []*pb.Mount{{Pack: blobNamed("forcing")}}
		m.do(mon)
		m.again(2, m.join("north", "a", colluder), m.join("south", "b", colluder))
		m.jobs = 2
		m.dropAll(2)
		if m.exposeInIce(); m.holds(2, report.Blocked) != want {
			t.Error(lab, Describe(m.job(2)))
		}
		m.do(&ledgerpb.SetOwner{Name: "north", Suspended: new(false)})
		if m.vouch(m.WorkerNamed("north", "a"), m.WorkerNamed("south", "b")); m.holds(2, report.Blocked) != 0 {
			t.Error("it is still held in", lab)
		}
	}
}

func TestDroppedResultsThatAreHeldKeepNoOtherConvictsLieFromItsAlarm(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const dropped = 4100
	m := newMill(t, 3)
	eve, mal := m.join("eve", "e", truthful), m.join("mal", "m", truthful)
	specs := make([]*pb.Spec, dropped)
	for i := range specs {
		specs[i] = Spec(Lasting, uint16(i), 400)
		specs[i].Files = []*pb.Mount{{Pack: blobNamed("forcing")}}
	}
	m.do(Stage("mon", nil, specs...))
	for index := range uint32(dropped) {
		id := ledger.JobID{Batch: 2, Index: index}
		m.Do(m.Grant(id, eve.Id))
		m.finish(m.Job(id), mal)
	}
	for m.pass(25 * time.Hour); ledger.ReadBatchByID(m.Store, 2).PrunedInputs < dropped; m.Applied = nil {
		m.do(&ledgerpb.Drop{Batch: 2})
	}
	m.do(Stage("tue", nil, AsExecutable(Spec(Lasting, 4, 400), 400, 400)))
	for _, w := range []*ledger.Worker{eve, mal} {
		m.Cast(m.Horizon(), colluder)
		m.again(3, w)
	}
	m.again(m.audit(3), m.join(game.Referee, "pool", truthful))

	cyd := m.join("cyd", "c", colluder)
	won := ledger.IDOf(m.finish(m.begin(cyd), m.join("dee", "d", colluder)))
	m.finish(m.work(m.join("cloud", "bad", colluder), 1), m.south)
	m.finish(m.finish(m.work(m.join("cloud", "good", truthful), 1), cyd), m.south) // it is convicted in a recall
	m.want(cyd, "convicted")
	m.pass(time.Hour)
	for range 3 {
		m.leaderRecallsMore()
	}
	if !game.Recalled(ledger.ReadJob(m.Store, won)) {
		t.Error(Describe(ledger.ReadJob(m.Store, won)))
	}
	// The suspended owners' own backlog still waits, which bounds how many such recalls there are. It counts as one.
	if held := m.holds(2, report.Blocked); held != dropped+1 {
		t.Errorf("%d are held", held)
	}
}

func TestWhatWasBuiltOnADroppedResultOfTwoConvictsIsHeldUntilTheOperatorVouches(t *testing.T) {
	m, eve, mal, prune := dropALie(t)
	m.pass(25 * time.Hour)
	prune()
	m.work(eve, 1)
	if m.work(mal, 1); m.holds(3, report.Blocked) != 1 {
		t.Fatal(Describe(m.job(2)))
	}
	m.measure(eve, pb.Action_ACTION_REINSTATE)
	m.vouch(eve)
	if m.vouch(mal); m.holds(3, report.Blocked)+m.holds(3, report.Open) != 0 {
		t.Error(Describe(m.job(2)))
	}
}

func TestWhatWasBuiltOnADroppedResultOfAConvictAndASuspendedOwnerIsHeld(t *testing.T) {
	for _, convictFirst := range []bool{false, true} {
		m, eve, mal, prune := dropALie(t)
		m.pass(25 * time.Hour)
		if prune(); convictFirst {
			m.work(eve, 1)
		}
		m.do(Stage("wed", nil, AsExecutable(Spec(Lasting, 4, 400), 400, 400)))
		m.again(4, m.join("cyd", "c", colluder), mal)
		if m.auditWithNoVerdict(4, m.join(game.Referee, "pool", truthful)); !convictFirst {
			m.work(eve, 1)
		}
		if m.holds(3, report.Blocked) != 1 {
			t.Fatal(convictFirst, Describe(m.job(2)))
		}
		m.do(&ledgerpb.Remove{Workers: []uint32{eve.Id, mal.Id}})
		if convictFirst {
			m.measure(eve, pb.Action_ACTION_REINSTATE)
		} else {
			m.do(&ledgerpb.SetOwner{Name: "mal", Suspended: new(false)})
		}
		if m.vouch(eve, mal); m.holds(3, report.Blocked)+m.holds(3, report.Open) != 0 {
			t.Error(convictFirst, Describe(m.job(2)))
		}
	}
}

func TestTheOperatorsWordFreesAChainThatOneFlippedBitHasHeld(t *testing.T) {
	m, eve, mal, prune := dropANight(t, truthful)
	m.pass(25 * time.Hour)
	prune()
	for range 2 { // a new fault ends that word
		m.Cast(m.Horizon(), Player{Kind: Flip, Step: 200})
		m.work(eve, 1)
		if m.measure(mal, pb.Action_ACTION_VOUCH); m.holds(3, report.Blocked) != 1 {
			t.Fatal("nobody has vouched for the convict:", Describe(m.job(2)))
		}
		m.measure(eve, pb.Action_ACTION_VOUCH)
		if m.want(eve, "convicted"); m.holds(3, report.Blocked)+m.holds(3, report.Open) != 0 {
			t.Error("a right output is held:", Describe(m.job(2)))
		}
		m.measure(eve, pb.Action_ACTION_REINSTATE)
	}
}

func TestWhatWasBuiltOnADroppedLieOfOneConvictIsHeldThoughItIsReinstated(t *testing.T) {
	m, eve, _, prune := dropALie(t)
	m.pass(25 * time.Hour)
	prune()
	m.work(eve, 1)
	if m.want(eve, "convicted"); m.holds(3, report.Blocked)+m.holds(3, report.Open) == 0 {
		t.Error("nothing holds the next night")
	}
	if m.measure(eve, pb.Action_ACTION_REINSTATE); m.holds(3, report.Blocked) != 1 {
		t.Error("a repair has ended the hold")
	}
}

func TestADroppedLieIsHeldIfAColluderIsConvictedUnderALaterName(t *testing.T) {
	m, eve, mal, prune := dropALie(t)
	m.pass(25 * time.Hour)
	prune()
	m.work(eve, 1)
	m.do(&ledgerpb.Remove{Workers: []uint32{mal.Id}})
	token := m.joinToken("mal")
	m.Seat("mal", "later", colluder)
	later := m.enrol("mal", "later", string(mal.Key), token)
	m.work(later, 1)
	m.want(eve, "convicted")
	m.pass(time.Hour)
	m.leaderRecallsMore() // the results of its earlier name are a backlog
	if m.want(later, "convicted"); m.holds(3, report.Blocked) != 1 {
		t.Error("nothing holds the next night")
	}
}

func TestVouchingForEitherNameOfAConvictEndsTheHoldOfADroppedResult(t *testing.T) {
	for name := range 2 {
		m, eve, mal, prune := dropALie(t)
		m.pass(25 * time.Hour)
		prune()
		m.do(&ledgerpb.Remove{Workers: []uint32{mal.Id}})
		token := m.joinToken("mal")
		m.Seat("mal", "later", colluder)
		later := m.enrol("mal", "later", string(mal.Key), token)
		m.work(later, 1)
		if m.work(eve, 1); m.holds(3, report.Blocked) != 1 {
			t.Fatal(Describe(m.job(2)))
		}
		m.Ledger = ledger.Load(m.Store)
		if m.vouch(eve, []*ledger.Worker{mal, later}[name]); m.job(2).Recall != pb.Recall_RECALL_UNSPECIFIED {
			t.Error(name, Describe(m.job(2)))
		}
	}
}

func TestNoNumberOfNewDisksEndsTheHoldOfADroppedResult(t *testing.T) {
	m, eve, mal, prune := dropALie(t)
	m.pass(25 * time.Hour)
	prune()
	m.do(&ledgerpb.Remove{Workers: []uint32{mal.Id}})
	token := m.joinToken("mal")
	m.Seat("mal", "later", colluder)
	m.work(m.enrol("mal", "later", string(mal.Key), token), 1)
	m.work(eve, 1)
	for disk := range 20 {
		for _, name := range []string{mal.Name, "later"} {
			m.enrol("mal", name, name+string(rune('a'+disk)), token)
			if m.leaderRecallsMore(); m.holds(3, report.Blocked) != 1 {
				t.Fatalf("disk %d of %s has ended it: %s", disk, name, Describe(m.job(2)))
			}
		}
	}
}

func TestTheReportSaysWhatEndsTheHoldOfADroppedResult(t *testing.T) {
	m, eve, mal, prune := dropALie(t)
	m.pass(25 * time.Hour)
	prune()
	m.work(eve, 1)
	m.work(mal, 1)
	r := report.Gather(m.Store, ledger.ReadBatchByID(m.Store, 3))
	r.Batch = &pb.Batch{Name: "tue", Jobs: 1, Accepted: 1, BlockedRecalls: m.holds(3, report.Blocked)}
	if next := report.Explain(r).Next; !strings.Contains(next.Text+next.Command, "workers vouch") {
		t.Errorf("it advises %+v", next)
	}
}

func TestTheHoldsOfTwoConvictsHaveABound(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const dropped = 9000 // over twice what a backlog recalls at once
	m := newMill(t, 3)
	eve, mal := m.join("eve", "e", truthful), m.join("mal", "m", truthful)
	specs := make([]*pb.Spec, dropped)
	for i := range specs {
		specs[i] = Spec(Lasting, uint16(i), 400)
		specs[i].Files = []*pb.Mount{{Pack: blobNamed("forcing")}}
	}
	m.do(Stage("mon", nil, specs...))
	for index := range uint32(dropped) {
		id := ledger.JobID{Batch: 2, Index: index}
		m.Do(m.Grant(id, eve.Id))
		m.finish(m.Job(id), mal)
	}
	for m.pass(25 * time.Hour); ledger.ReadBatchByID(m.Store, 2).PrunedInputs < dropped; m.Applied = nil {
		m.do(&ledgerpb.Drop{Batch: 2})
	}
	for _, w := range []*ledger.Worker{eve, mal} {
		m.Cast(m.Horizon(), colluder)
		m.work(w, 1)
	}
	m.pass(time.Hour)
	for range 10 {
		m.leaderRecallsMore()
	}
	if held := m.holds(2, report.Blocked); held >= dropped {
		t.Errorf("%d are held at once", held)
	}
	m.vouch(eve, mal)
	for range 10 {
		m.leaderRecallsMore()
	}
	if held := m.holds(2, report.Blocked) + m.holds(2, report.Open); held > 0 {
		t.Errorf("%d are held though the operator has vouched", held)
	}
}

// vouch is for the workers of batch 2, which must be held until then.
func (m *mill) vouch(workers ...*ledger.Worker) {
	if m.t.Helper(); m.holds(2, report.Blocked) == 0 {
		m.t.Error("the hold has ended, and nobody has vouched")
	}
	for _, w := range workers {
		m.measure(w, pb.Action_ACTION_VOUCH)
	}
}

func TestABlockedRecallOpensWhenALaterBatchBringsItsInputBack(t *testing.T) {
	m := newMill(t, 3)
	eve, mal := m.join("eve", "e", colluder), m.join("mal", "m", colluder)
	night := func(name string, seed int) {
		batch := Stage(name, nil, Spec(Lasting, 9, uint64(400+seed)))
		batch.Jobs[0].Spec.Files = []*pb.Mount{{Pack: blobNamed("forcing")}}
		m.do(batch)
	}
	night("mon", 0)
	m.again(2, eve, mal)
	night("tue", 1)
	m.again(3, m.north, m.south)
	m.jobs = 3
	m.dropAll(2)
	m.dropAll(3)
	m.work(eve, 1)
	if m.want(eve, "convicted"); m.holds(2, report.Blocked) != 1 || ledger.InputsKept(m.Store, m.job(2)) {
		t.Fatal("it is not blocked for its input:", Describe(m.job(2)))
	}
	if night("wed", 2); m.holds(2, report.Open) != 1 {
		t.Error(Describe(m.job(2)))
	}
}
