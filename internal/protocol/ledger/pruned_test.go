package ledger_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestADroppedLieIsFoundWhileAnotherBatchKeepsItsInput(t *testing.T) {
	m, _, _, prune := dropALie(t)
	other := Spec(Lasting, 4, 400)
	other.Files = []*pb.Mount{{Pack: blobNamed("forcing")}}
	m.do(Stage("wed", nil, other))
	m.do(&ledgerpb.Stop{Batch: 4})
	m.pass(25 * time.Hour)
	prune()
	m.audit(2)
	if m.dropAll(4); !m.names("forcing") {
		t.Fatal("the input has gone, and the audit needs it:", Describe(m.job(2)))
	}
	m.again(2, m.join(game.Referee, "pool", truthful))
	if !m.job(2).Alarm || !m.job(3).Alarm || m.names("forcing") {
		t.Error("the input is kept:", m.names("forcing"), Describe(m.job(2)))
	}
}

func TestADroppedLieInALaterLegIsFoundFromTheFirstLeg(t *testing.T) {
	y := newYard(t)
	y.StartBytes = 1 << 20
	inThird := Player{Kind: Lie, Step: 25}
	eve, mal, pool := y.join("eve", "e", inThird), y.join("mal", "m", inThird), y.join(game.Referee, "pool", truthful)
	y.do(Stage("mon", &pb.BatchOptions{LegSteps: 10}, Spec(Lasting, 1, 30)))
	for range 3 {
		y.again(1, eve, mal)
	}
	blobs := func() int { return len(slices.Collect(ledger.ReadBlobs(y.Store))) }
	if y.dropAll(1); blobs() != 0 {
		t.Fatal("the drop has left starts")
	}
	y.audit(1)
	for _, index := range []uint32{1, 2, 0} { // the legs, in order
		if id := (ledger.JobID{Batch: 1, Index: index}); y.Job(id) != nil {
			y.finish(y.Job(id), pool)
		}
	}
	if !y.job(1).Alarm || blobs() != 0 {
		t.Error(blobs(), "starts are kept:", Describe(y.job(1)))
	}
}

func TestAProgramsSoftwareStaysExactlyAsLongAsTheProgram(t *testing.T) {
	for _, temporary := range []bool{false, true} {
		y := unaudited(t)
		program := &pb.Program{Name: "p", Digest: blobNamed("p").Sha256, Bundle: &pb.Bundle{Size: blobNamed("p").Size, Software: blobNamed("root")}, Temporary: temporary}
		stage := Stage("mon", nil, &pb.Spec{Steps: 1, Program: program.Digest, Bundle: program.Bundle})
		if y.do(program); temporary {
			stage.Batch.Temporary = []*pb.Program{program}
		}
		y.do(stage)
		y.do(&ledgerpb.Stop{Batch: 1})
		if y.dropAll(1); y.names("root") == temporary {
			t.Error("the software is kept, and its program is temporary:", temporary)
		}
		if ledger.Checkable(y.Store, y.job(1)) == temporary {
			t.Error("the job can be run, and its program is temporary:", temporary)
		}
	}
}

func TestAVerdictFromBeforeAnUpgradeKeepsItsInputThroughADrop(t *testing.T) {
	for _, marked := range []bool{true, false} {
		y := unaudited(t)
		spec := Spec(Lasting, 1, 400)
		spec.Input = &pb.Content{Sha256: blobNamed("input").Sha256, Size: blobNamed("input").Size, Inline: spec.Input.Inline}
		y.finish(y.open(nil, spec), y.join("north", "n", truthful), y.join("rogue", "r", liar))
		if y.upgrade(); !marked { // as the releases did that had data format 5
			amend(y.Store, 'x', func(use *ledgerpb.BlobUse) { *use = ledgerpb.BlobUse{Size: use.Size, Uses: 1} })
			y.upgradeFromData5()
		}
		y.do(&ledgerpb.Stop{Batch: 1})
		if y.dropAll(1); ledger.ReadEvidence(y.Store, 1) == nil || !y.names("input") {
			t.Error("the evidence has lost its input; it was marked:", marked)
		}
	}
}

func (y *yard) upgradeFromData5() {
	from := format.Current
	from.Data = 5
	amend(y.Store, '#', func(c *ledgerpb.Counters) { c.UpgradedTo = "" })
	y.Upgrade(from)
}

func TestAnUpgradeReleasesTheSoftwareOfEachPrunedJobOnce(t *testing.T) {
	y := unaudited(t)
	for batch, name := range []string{"mon", "tue"} {
		y.do(Stage(name, nil, &pb.Spec{Steps: 1, Bundle: &pb.Bundle{Software: blobNamed("root")}}))
		y.do(&ledgerpb.Stop{Batch: uint32(batch + 1)})
	}
	amend(y.Store, 'b', func(b *ledgerpb.Batch) { b.PrunedInputs = 2 - b.Id })
	y.upgradeFromData5()
	if y.upgradeFromData5(); !y.names("root") {
		t.Fatal("the second batch has lost it")
	}
	if y.dropAll(2); y.names("root") {
		t.Error("it stays for ever")
	}
}

func TestAConvictionHasEachLegOfADroppedRunCheckedInTurn(t *testing.T) {
	y := newYard(t)
	y.StartBytes = 1 << 20
	ada, bob := y.join("ada", "a", truthful), y.join("bob", "b", truthful)
	y.jobs++
	y.do(Stage("mon", &pb.BatchOptions{LegSteps: 10}, Spec(Lasting, 1, 30)))
	for range 3 {
		y.again(1, ada, bob)
	}
	y.jobs++
	y.do(Stage("tue", nil, builtOn("mon/mon0")))
	y.dropAll(1)
	y.Cast(y.Horizon(), liar)
	y.finish(y.open(nil, Spec(Lasting, 2, 400)), ada, bob)
	y.want(ada, "convicted")
	cy := y.join("cy", "c", truthful)
	for _, index := range []uint32{1, 2, 0} {
		leg := y.Job(ledger.JobID{Batch: 1, Index: index})
		y.Do(y.Run(y.give(leg, cy)))
		if report.NewRecalls(y.Store).In(ledger.ReadBatchByID(y.Store, 2)).Count(report.Blocked) > 0 {
			t.Error("the next night is called blocked while a start is on its way")
		}
		y.finish(leg)
	}
	if y.job(1).Recall != pb.Recall_RECALL_CONFIRMED {
		t.Error(Describe(y.job(1)))
	}
}

func TestEveryRecallOfADroppedRunInLegsEndsAndLeavesNoStart(t *testing.T) {
	for seed := range uint64(30) {
		r, y := rand.New(rand.NewPCG(seed, 0)), newYard(t)
		y.StartBytes, y.jobs = 1<<20, 1
		pair := []Player{truthful, {Kind: Lie, Step: 5 + 10*r.IntN(4)}}[seed%2]
		workers := []*ledger.Worker{y.join("eve", "e", pair), y.join("mal", "m", pair), y.join(game.Referee, "pool", truthful)}
		y.do(Stage("mon", &pb.BatchOptions{LegSteps: 10}, Spec(Lasting, 1, 40)))
		for range 4 {
			y.again(1, workers[:2]...)
		}
		y.dropAll(1)
		run := func(index uint32, w *ledger.Worker) {
			if job := y.Job(ledger.JobID{Batch: 1, Index: index}); job != nil {
				y.finish(job, w)
			}
		}
		for range 40 {
			switch w := workers[r.IntN(len(workers))]; r.IntN(12) {
			case 0:
				y.do(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{r.Uint32N(4)}})
			case 1:
				y.do(&ledgerpb.Stop{Batch: 1, Recalls: true})
			case 2:
				workers = append(workers, y.join(fmt.Sprint("owner", len(workers)), "w", truthful))
			case 3:
				y.measure(w, []pb.Action{pb.Action_ACTION_DRAIN, pb.Action_ACTION_REINSTATE}[r.IntN(2)])
			case 4:
				if job := y.open(nil, Spec(Lasting, 2, 400)); !w.Trusted && y.MayWork(w) {
					y.Cast(y.Horizon(), liar)
					y.finish(job, w, workers[2])
				}
			default:
				run(r.Uint32N(4), w)
			}
		}
		y.measure(workers[2], pb.Action_ACTION_REINSTATE)
		y.do(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{0, 1, 2, 3}})
		for index := range uint32(40) {
			run(index%4, workers[2])
		}
		if len(maps.Collect(ledger.ReadPendingRecalls(y.Store, 1)))+len(slices.Collect(ledger.ReadBlobs(y.Store))) > 0 || y.job(1).Alarm != (seed%2 == 1) {
			for _, leg := range ledger.ReadLegs(y.Store, y.job(1)) {
				t.Error("seed", seed, Describe(leg), leg.StartFreed, game.ReviewedFor(leg, game.ForNextLeg))
			}
		}
	}
}

func TestWhatIsBuiltOnALegWaitsWhileItsStartIsComputedAgain(t *testing.T) {
	y := newYard(t)
	y.StartBytes, y.jobs = 1<<20, 1
	ada, bob, _ := y.join("ada", "a", truthful), y.join("bob", "b", truthful), y.join(game.Referee, "pool", truthful)
	y.do(Stage("mon", &pb.BatchOptions{LegSteps: 10}, Spec(Lasting, 1, 40)))
	for range 4 {
		y.again(1, ada, bob)
	}
	y.do(Stage("tue", nil, builtOn("mon/mon0")))
	y.dropAll(1)
	y.do(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{3}})
	if leg := ledger.ReadJob(y.Store, ledger.JobID{Batch: 1, Index: 3}); leg.Recall != pb.Recall_RECALL_BLOCKED {
		t.Fatal("its start was kept:", Describe(leg))
	}
	if in := report.NewRecalls(y.Store).In(ledger.ReadBatch(y.Store, "tue")); in.Count(report.Open) != 1 || in.Count(report.Blocked) != 0 {
		t.Error("the holds are", in.Holds)
	}
}

// dropExecutable has two workers run the job of a new batch, and drops that.
func (y *yard) dropExecutable(programStays bool, pair ...*ledger.Worker) {
	y.jobs++
	spec := AsExecutable(Spec(Lasting, uint16(y.jobs), 400), 400, 400)
	if spec.Bundle.Size = 1 << 20; programStays {
		y.do(&pb.Program{Name: "toy", Digest: spec.Program, Bundle: spec.Bundle})
	}
	y.do(Stage(fmt.Sprint("batch", y.jobs), nil, spec))
	if job := y.again(y.jobs, pair...); y.Job(ledger.IDOf(job)) != nil || y.batchesWithClaims()[y.jobs] != 1 {
		y.t.Fatal("it is open, or has no claims:", Describe(job))
	}
	y.dropAll(y.jobs)
}

func (y *yard) batchesWithClaims() map[uint32]int {
	batches := map[uint32]int{}
	for k := range y.Store.Scan([]byte{'K'}, []byte{'K' + 1}) {
		batches[binary.BigEndian.Uint32(k[1:])]++
	}
	return batches
}

func TestLiarsOfADroppedJobThatCanStillRunAreNamed(t *testing.T) {
	q := newInquest(t)
	eve, mal := q.join("eve", "e", colluder), q.join("mal", "m", colluder)
	q.dropExecutable(true, eve, mal)
	q.dropExecutable(true, q.north, q.south)
	if !ledger.Checkable(q.Store, q.job(1)) {
		t.Fatal("it cannot be checked:", Describe(q.job(1)))
	}
	if job := q.again(q.audit(1), q.pool); !job.Alarm || eve.Faults != 1 || mal.Faults != 1 {
		t.Error(Describe(job))
	}
}

func TestADropDeletesTheClaimsOfAJobThatCannotRunAgain(t *testing.T) {
	q := newInquest(t)
	if q.dropExecutable(false, q.north, q.south); len(q.batchesWithClaims()) != 0 {
		t.Error("they are kept")
	}
}

func TestOnlyTheLatestDroppedBatchesKeepTheirClaims(t *testing.T) {
	q := newInquest(t)
	q.dropExecutable(true, q.north, q.south)
	for k := range q.Store {
		if k[0] == 'k' { // as if the batch had been this large
			q.Store.Set([]byte(k), binary.BigEndian.AppendUint32(nil, 99_999))
		}
	}
	for _, want := range []map[uint32]int{{1: 1, 2: 1}, {2: 1, 3: 1}} {
		if q.dropExecutable(true, q.north, q.south); !maps.Equal(q.batchesWithClaims(), want) {
			t.Error(q.batchesWithClaims(), "in place of", want)
		}
	}
}

func TestAnUpgradeHoldsWhatWasBuiltOnAConvictsDroppedLie(t *testing.T) {
	for _, shared := range []bool{false, true} {
		m, eve, _, prune := dropALie(t)
		if shared {
			other := Spec(Lasting, 4, 400)
			other.Files = []*pb.Mount{{Pack: blobNamed("forcing")}}
			m.do(Stage("wed", nil, other))
			m.do(&ledgerpb.Stop{Batch: 4})
			m.jobs++
		}
		m.pass(25 * time.Hour)
		prune()
		later := m.finish(m.begin(m.join("east", "e", truthful)), m.south)
		// The conviction is put into the records, as a release that recalled no dropped result has left them.
		amend(m.Store, 'w', func(w *ledgerpb.Worker) {
			if w.Id == eve.Id {
				w.Hold, w.Faults = pb.Hold_HOLD_CONVICTED, 1
			}
		})
		amend(m.Store, 'j', func(job *ledgerpb.Job) {
			if job.Inputs, job.OutlinesGone = 0, false; ledger.IDOf(job) == ledger.IDOf(later) {
				job.Attempts = append(job.Attempts, &ledgerpb.Attempt{
					Id: m.Horizon(), Worker: eve.Id, State: ledger.TimedOut, Released: true,
					Refuted: &pb.Steps{First: 150, Last: 150}, Verdict: 1, VerdictKind: pb.VerdictKind_VERDICT_KIND_WRONG_STEP,
				})
			}
		})
		m.upgradeFromData5()
		if m.do(&ledgerpb.RecallMore{}); m.job(2).Recall != pb.Recall_RECALL_BLOCKED || m.holds(3, report.Blocked) != 1 {
			t.Error("the input is shared:", shared, Describe(m.job(2)))
		}
	}
}

// Neither of the result's own machines has been found wrong, so nobody has to vouch for one.
func TestReinstatingAnOwnerEndsTheHoldThatOnlySuspensionsHaveCaused(t *testing.T) {
	m, _, _, prune := dropANight(t, truthful)
	m.do(Stage("wed", nil, AsExecutable(Spec(Lasting, 4, 400), 400, 400)))
	m.again(4, m.join("eve", "other", colluder), m.join("mal", "other", colluder))
	if m.pass(25 * time.Hour); !prune() {
		t.Fatal("the inputs are kept")
	}
	if m.auditWithNoVerdict(4, m.join(game.Referee, "pool", truthful)); m.holds(3, report.Blocked) != 1 {
		t.Fatal("nothing holds the next night:", Describe(m.job(2)))
	}
	m.do(&ledgerpb.SetOwner{Name: "mal", Suspended: new(false)})
	if m.holds(2, report.Blocked)+m.holds(3, report.Blocked)+m.holds(3, report.Open) != 0 {
		t.Error(Describe(m.job(2)))
	}
}
