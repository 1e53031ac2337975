package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// In these nights honest workers are there all along, and no operator is. So every job must be accepted.

// mishaps is what a night's jobs went through.
type mishaps struct{ lapsed, late, replayed int }

func mishapsOf(n *Night) (m mishaps) {
	for _, b := range ledger.ReadBatches(n.Store, nil) {
		for _, job := range ledger.ReadJobs(n.Store, b, nil) {
			for _, d := range job.Draws {
				if d.Lapsed {
					m.lapsed++
				}
			}
			for _, a := range job.Attempts {
				if a.Late {
					m.late++
				}
				if a.Owner == game.Referee {
					m.replayed++
				}
			}
		}
	}
	return m
}

func wantAllAccepted(t *testing.T, n *Night, limit time.Duration) (Report, mishaps) {
	t.Helper()
	r, err := n.Finish(limit)
	m := mishapsOf(n)
	t.Logf("it took %v: %+v", r.Took.Round(time.Second), m)
	if err != nil || r.Unresolved > 0 {
		t.Fatalf("%d jobs are unresolved, status gives the reasons %q, and the error is %.400v", r.Unresolved, n.waits(), err)
	}
	return r, m
}

func TestLongMembersDoNotKeepAnEnsembleOpen(t *testing.T) {
	long.Test(t)
	for _, fleet := range []struct{ parties, slots, trusted int }{{2, 2, 1}, {2, 2, 0}, {8, 2, 1}} {
		t.Run(fmt.Sprintf("%+v", fleet), func(t *testing.T) {
			t.Parallel()
			n := New(*seed)
			if fleet.trusted > 0 {
				n.AddTrusted(fleet.trusted)
			}
			n.AddMany(fleet.parties, Machine{Slots: fleet.slots})
			n.DeclareAll()
			slots := fleet.parties * fleet.slots
			n.Submit(Batch{Name: "a", Jobs: 15 * slots, Trial: time.Second, StepTime: time.Second, RunOf: func(i int) time.Duration {
				if i >= 14*slots {
					return 2 * time.Hour
				}
				return 5 * time.Second
			}})
			if _, m := wantAllAccepted(t, n, 24*time.Hour); m.lapsed > 4*slots {
				t.Errorf("%d draws lapsed, though a busy party should not be drawn", m.lapsed)
			}
		})
	}
}

// The batches arrive a little faster than the fleet can do them, and every twentieth is larger.
func TestYoungBatchesStarveNoOlderOnesChecks(t *testing.T) {
	long.Test(t)
	n := New(*seed)
	n.AddTrusted(12)
	for i := range 32 {
		n.Add(Machine{Owner: "abacbadbace"[i%11:][:1]})
	}
	n.DeclareAll()
	for i := range 120 {
		jobs := 30
		if i%20 == 0 {
			jobs = 150
		}
		n.Submit(Batch{Name: fmt.Sprint("b", i), Jobs: jobs, Run: 330 * time.Millisecond})
		n.Pass(437 * time.Millisecond)
	}
	if _, m := wantAllAccepted(t, n, time.Hour); m != (mishaps{}) {
		t.Error("want no lapsed draw, late run or trusted replay, since nothing went wrong")
	}
}

func TestABatchEndsWhileMostOfTheWeightIsAway(t *testing.T) {
	for name, online := range map[string]int{"two parties": 2, "one party": 1} {
		t.Run(name, func(t *testing.T) {
			n := New(*seed)
			n.AddTrusted(2)
			fleet := n.AddMany(7, Machine{Slots: 2})
			for _, w := range fleet[online:] {
				w.Down()
			}
			n.Submit(Batch{Name: "a", Jobs: 60, Run: 10 * time.Second})
			// A draw needs three of the six other parties. Those that are online keep their part of it.
			if _, m := wantAllAccepted(t, n, 2*time.Hour); online == 2 && (m.replayed < 30 || m.replayed > 50) {
				t.Errorf("the referee made %d of 60 checks, and owns two thirds of the line", m.replayed)
			}
		})
	}
}

// Two colluders are all that is online. They hold a tenth of the weight each, so about one lie in five may pass.
func TestColludersGainNothingFromTheAbsenceOfOthers(t *testing.T) {
	long.Test(t)
	accepted := 0
	const nights = 400
	for i := range uint64(nights) {
		n := New(*seed + i)
		n.AddTrusted(1)
		n.AddMany(2, Machine{Behaviour: &gang.Behaviour{Granted: (*gang.Run).Lie}})
		for _, w := range n.AddMany(9, Machine{}) {
			w.Down()
		}
		n.Submit(Batch{Name: "a", Jobs: 1, Run: time.Second})
		n.Pass(time.Minute)
		if b := ledger.ReadBatch(n.Store, "a"); b.Accepted > 0 {
			accepted++
		} else if mishapsOf(n).replayed == 0 {
			t.Fatalf("night %d: the lie was neither accepted nor replayed", i)
		}
	}
	if t.Logf("%d of %d lies were accepted", accepted, nights); accepted > nights*3/10 {
		t.Error("want about a fifth")
	}
}

func TestARecallEndsWhileTheOtherPartiesAreAway(t *testing.T) {
	n := New(*seed)
	n.AddTrusted(1)
	away := n.AddMany(4, Machine{})
	for _, w := range away {
		w.Down()
	}
	pair := n.AddMany(2, Machine{})
	for _, w := range pair {
		n.Declare(w.Owner, 4)
	}
	n.Submit(Batch{Name: "a", Jobs: 8, Run: time.Second})
	wantAllAccepted(t, n, time.Minute)

	pair[0].Down()
	pair[0].Player = ledgertest.Player{Kind: ledgertest.Flip, Step: -1}
	pair[0].Up()
	n.Submit(Batch{Name: "b", Jobs: 1, Run: time.Second})
	n.Pass(time.Hour)
	if b := ledger.ReadBatch(n.Store, "a"); b.Recalls == 0 || n.Ledger().Batch(b.Id) != nil {
		t.Errorf("want some recalls, and all of them ended: %v, %q", b, n.waits())
	}
}

func TestRecallsDoNotWaitInTurnForTheOnlyThirdPartyIfItStalls(t *testing.T) {
	const jobs = 60
	n := New(*seed)
	n.AddTrusted(4)
	pair := n.AddMany(2, Machine{Slots: 4})
	n.Submit(Batch{Name: "a", Jobs: jobs, Run: time.Minute})
	wantAllAccepted(t, n, 2*time.Hour)

	pair[0].Down()
	pair[0].Player = ledgertest.Player{Kind: ledgertest.Flip, Step: -1}
	pair[0].Up()
	n.Submit(Batch{Name: "b", Jobs: 1, Run: time.Minute})
	n.Until(time.Hour, func() bool { return ledger.ReadBatch(n.Store, "a").Recalls > 0 })
	n.Add(Machine{Owner: "staller", Slots: 1, Player: ledgertest.Player{Kind: ledgertest.Stall, Step: -1}})
	n.Pass(45 * time.Minute) // the trusted slots need 15
	if b := ledger.ReadBatch(n.Store, "a"); b.Recalls != jobs || n.Ledger().Batch(b.Id) != nil || n.Err() != nil {
		t.Errorf("%d of %d recalls are open: %v", b.OpenRecalls, b.Recalls, n.Err())
	}
}

func TestABatchThatCannotBeCheckedHoldsUpNoOther(t *testing.T) {
	n := New(*seed) // with no trusted worker to stand in
	n.AddMany(3, Machine{Slots: 2})[2].Down()
	n.DeclareAll()
	n.Submit(Batch{Name: "careful", Jobs: 400, Run: time.Second, Options: &pb.BatchOptions{DrawShare: 1}})
	n.Pass(time.Minute)
	n.Submit(Batch{Name: "after", Jobs: 40, Run: time.Second})
	if n.Pass(5 * time.Minute); n.Took("after") == Forever {
		t.Errorf("the second batch has started %d jobs, and status gives the reasons %q", ledger.ReadBatch(n.Store, "after").Started, n.waits())
	}
	if started := ledger.ReadBatch(n.Store, "careful").Started; started > 40 {
		t.Errorf("%d jobs have started that cannot be checked", started)
	}
}

// Each owner uses up its budget on the first runs of one batch, since bob's small machine comes up first.
func TestBothAtOnceCannotDeadlockOnTheBudgets(t *testing.T) {
	n := New(*seed)
	both := &pb.BatchOptions{BothAtOnce: true}
	n.Add(Machine{Owner: "ada"})
	n.Declare("ada", 1)
	large := ledger.JobID{Batch: n.Submit(Batch{Name: "large", Jobs: 12, Run: 5 * time.Second, Steps: 50_000, Options: both})}
	n.Pass(time.Minute)
	n.Submit(Batch{Name: "small", Jobs: 12, Run: 5 * time.Second, Options: both})
	n.AddLimited(Machine{Owner: "bob"}, Limits{DiskBytes: resources.ToRun(ledger.ReadJob(n.Store, large).Spec, nil).DiskBytes - 1})
	n.Declare("bob", 1)
	n.Pass(time.Minute)
	n.Add(Machine{Owner: "bob"})
	wantAllAccepted(t, n, time.Hour)
}

func TestAnIdleSiteStaysUntilItHasMadeItsCheck(t *testing.T) {
	n := New(*seed)
	for range 2 {
		n.AddLimited(Machine{}, Limits{IdleExit: 10 * time.Minute})
	}
	n.Submit(Batch{Name: "a", Jobs: 1, Run: time.Hour})
	wantAllAccepted(t, n, 3*time.Hour)
	if n.Pass(11 * time.Minute); n.Fleet[0].up || n.Fleet[1].up {
		t.Error("a worker has stayed, though the work has ended")
	}
}

// The referee takes a run for ten times as long as it is, as it does if the first steps are the slow ones.
func TestWorkersWithATimeLimitTryARunThatIsThoughtTooLong(t *testing.T) {
	play := func(run time.Duration) *Night {
		n := New(*seed)
		n.Add(Machine{Owner: game.Referee, Speed: 0.1})
		for i := range 6 {
			n.AddLimited(Machine{Owner: fmt.Sprint("site", i%2)}, Limits{Time: time.Hour})
		}
		n.Submit(Batch{Name: "a", Jobs: 6, Run: run, Steps: 100_000})
		return n
	}
	wantAllAccepted(t, play(6*time.Minute), time.Hour)

	beside := play(6 * time.Minute)
	beside.Add(Machine{Owner: "own"})
	wantAllAccepted(t, beside, 50*time.Minute)

	n := play(2 * time.Hour)
	if n.Pass(55 * time.Minute); n.Ledger().Horizon()-1 != 2 || !strings.Contains(fmt.Sprint(n.waits()), "--time-limit") {
		t.Errorf("runs that are too long were tried %d times by two parties, and status gives the reasons %q", n.Ledger().Horizon()-1, n.waits())
	}
}

// Two workers have disk for two traces each, and for a while both drift on one job.
func TestOneJobsRefutedTracesDoNotFillEveryDisk(t *testing.T) {
	n := New(*seed)
	n.AddTrusted(1)
	n.Submit(Batch{Name: "first", Jobs: 1, Run: time.Second})
	trace := resources.ToRun(ledger.ReadJob(n.Store, ledger.JobID{Batch: 1}).Spec, &pb.Capacity{}).DiskBytes
	for range 2 {
		n.AddLimited(Machine{}, Limits{DiskBytes: 2*trace + trace/2})
	}
	wantAllAccepted(t, n, time.Minute)
	become := func(kind string) {
		for i, w := range n.Fleet {
			w.Down()
			w.Player = ledgertest.Player{Kind: kind, Step: 900 + i}
			w.Up()
		}
	}
	become(ledgertest.Drift)
	id := ledger.JobID{Batch: n.Submit(Batch{Name: "drifting", Jobs: 1, Run: time.Second})}
	if !n.Until(time.Minute, func() bool { return ledger.Commitments(ledger.ReadJob(n.Store, id)) >= 4 }) {
		t.Fatal("the job has not filled the disks: ", ledgertest.Describe(ledger.ReadJob(n.Store, id)))
	}
	n.Pass(10 * time.Second)
	become(ledgertest.Honest)
	n.Submit(Batch{Name: "next", Jobs: 2, Run: time.Second})
	wantAllAccepted(t, n, time.Hour)
}

// Nothing goes wrong in this night. Four of 200 members take an hour, and the others 5 s.
func TestARunThatWaitsBehindALongMemberDoesNotTimeOut(t *testing.T) {
	long.Test(t)
	n := New(*seed)
	n.AddTrusted(1)
	for party := range 5 {
		n.AddMany(8, Machine{Owner: fmt.Sprint("lab", party)})
	}
	n.DeclareAll()
	n.Submit(Batch{Name: "a", Jobs: 200, Trial: time.Second, StepTime: time.Second, RunOf: func(i int) time.Duration {
		if i%50 == 49 {
			return time.Hour
		}
		return 5 * time.Second
	}})
	if r, _ := wantAllAccepted(t, n, 24*time.Hour); r.Ousted > 0 {
		t.Errorf("%d honest runs timed out", r.Ousted)
	}
}

// A long run reports progress only once a minute, and short ones are queued behind it.
func TestARunThatWaitsBehindLongStepsDoesNotTimeOut(t *testing.T) {
	n := New(*seed)
	n.AddTrusted(1)
	n.AddMany(2, Machine{})
	n.Submit(Batch{Name: "short", Jobs: 100, Run: 2 * time.Second})
	n.Pass(time.Minute)
	n.Submit(Batch{Name: "long", Jobs: 2, Run: 5 * time.Minute, Trial: time.Minute, StepTime: time.Minute})
	if r, _ := wantAllAccepted(t, n, 24*time.Hour); r.Ousted > 0 {
		t.Errorf("%d honest runs timed out", r.Ousted)
	}
}

// Only small's roots could be drawn for, and it has the disk to check a job but not to start one.
func TestAPartyThatCannotStartAJobKeepsNoOtherFromIt(t *testing.T) {
	n := New(*seed)
	n.AddTrusted(1)
	id := ledger.JobID{Batch: n.Submit(Batch{Name: "a", Jobs: 40, Run: time.Second})}
	trace := resources.ToRun(ledger.ReadJob(n.Store, id).Spec, nil).DiskBytes
	n.Add(Machine{Owner: "away", Slots: 3}).Down()
	n.Declare("away", 3)
	n.AddLimited(Machine{Owner: "small"}, Limits{DiskBytes: trace + trace/2})
	n.Add(Machine{Owner: "big", Slots: 4})
	n.DeclareAll()
	wantAllAccepted(t, n, 10*time.Minute)
}

func TestAPauseHoldsBackJobsThatFoundNoRoom(t *testing.T) {
	for _, small := range []bool{false, true} {
		n := New(*seed)
		n.AddTrusted(1)
		id := ledger.JobID{Batch: n.Submit(Batch{Name: "a", Jobs: 60, Run: 10 * time.Second})}
		need := resources.ToRun(ledger.ReadJob(n.Store, id).Spec, nil)
		for range 2 {
			n.AddLimited(Machine{Slots: 2}, Limits{MemoryBytes: need.MemoryBytes()})
		}
		if small { // it makes the leader pass over every job
			n.AddLimited(Machine{}, Limits{DiskBytes: need.DiskBytes})
		}
		given := func() (jobs int) {
			for _, job := range ledger.ReadJobs(n.Store, ledger.ReadBatch(n.Store, "a"), nil) {
				jobs += min(len(job.Attempts), 1)
			}
			return jobs
		}
		n.Pass(time.Minute)
		n.Do(&ledgerpb.Pause{Batch: id.Batch, Reason: "asked for"})
		before := given()
		if n.Pass(10 * time.Minute); given() != before || before > 20 {
			t.Errorf("%d jobs had been given out at the pause, and %d have now", before, given())
		}
		n.Do(&ledgerpb.Pause{Batch: id.Batch})
		wantAllAccepted(t, n, time.Hour)
	}
}

// The stallers claim progress for ever. Their traces and those of the honest pair are kept until the job closes.
func TestStallersKeepAJobOpenOnlyForAFewRuns(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		stallers, honest int
		batch            Batch
		limit            time.Duration
	}{
		"one beside long runs": {1, 3, Batch{Run: 15 * time.Minute, Steps: 200_000}, 4 * time.Hour},
		"ten parties of 24":    {10, 14, Batch{Run: 10 * time.Second, Trial: 10 * time.Second, StepTime: time.Second}, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := New(*seed)
			n.AddTrusted(1)
			n.AddMany(c.stallers, Machine{Behaviour: gang.Named("creeping").Plot()})
			c.batch.Name, c.batch.Jobs = "a", 1
			n.Submit(c.batch)
			n.Until(time.Hour, func() bool { return n.Ledger().Horizon() > 1 })
			n.AddMany(c.honest, Machine{})
			n.DeclareAll()
			closed := n.Until(c.limit, func() bool { return len(n.Ledger().OpenJobs()) == 0 })
			if t.Logf("it was open for %v", n.Now()); !closed || ledger.ReadBatch(n.Store, "a").Accepted != 1 {
				t.Errorf("want it accepted and closed within %v", c.limit)
			}
		})
	}
}
