package ledger_test

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A scanCounter counts the records that are scanned.
type scanCounter struct {
	Store
	scanned int
}

func (s *scanCounter) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		for k, v := range s.Store.Scan(from, to) {
			if s.scanned++; !yield(k, v) {
				return
			}
		}
	}
}

func TestLosingWorkersReadsPendingRecallsOnlyWhenThatCouldChangeThem(t *testing.T) {
	const recalls, workers = 20, 40
	for name, c := range map[string]struct {
		ownerOf func(int) string
		reviews int
	}{
		"one large owner":    {func(int) string { return "cloud" }, 1},
		"one of the pair":    {func(int) string { return "north" }, 0},
		"many small owners":  {func(i int) string { return fmt.Sprint("owner", i) }, 4}, // once few are left
		"trusted, and spare": {func(int) string { return game.Referee }, 0},
	} {
		y := newYard(t)
		y.join(game.Referee, "pool", truthful)
		bad, north := y.join("south", "bad", liar), y.join("north", "n", truthful)
		var leaving []*ledger.Worker
		for i := range workers {
			leaving = append(leaving, y.join(c.ownerOf(i), fmt.Sprint(i), truthful))
		}
		for range recalls {
			y.Cast(y.Horizon(), truthful)
			y.finish(y.start(bad, north))
		}
		if y.finish(y.start(bad, north)); length(ledger.ReadPendingRecalls(y.Store, 0)) != recalls {
			t.Fatal(name, "has too few recalls")
		}
		store := &scanCounter{Store: y.Store}
		for _, w := range leaving {
			drain := Command(&ledgerpb.TakeAction{Worker: w.Id, Action: pb.Action_ACTION_DRAIN})
			y.Apply(store, ledger.Entry{Proposal: &ledgerpb.Proposal{Commands: []*ledgerpb.Command{drain}}})
			if err := y.CheckShortcuts(y.Store); err != nil {
				t.Fatal(name, err)
			}
		}
		if store.scanned != c.reviews*recalls {
			t.Errorf("%s: %d records were scanned, want %d reviews of %d", name, store.scanned, c.reviews, recalls)
		}
	}
}

func TestARecallIsNotBlockedForALateReplayThatIsCalledOff(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	job := p.Job(ledger.JobID{Batch: 1})
	p.do(&ledgerpb.Miss{Attempt: p.give(job, p.pool).Id})
	if p.do(&ledgerpb.GiveUp{Batch: 1, After: uint32(len(job.Attempts))}); job.Obstacle != game.GivenUp || p.Wants(job).Runs() != 1 {
		t.Error(Describe(job))
	}
}

// failReplays has a trusted worker fail all the replays that a recall may have.
func (y *yard) failReplays(id ledger.JobID, pool *ledger.Worker) {
	for range 3 {
		y.do(BlameProgram(y.give(y.Job(id), pool).Id))
	}
}

// blockForWantOfParties recalls batch 3. The true result of two exposed colluders takes three other parties, and there is only one.
func blockForWantOfParties(t *testing.T) plot {
	p, id := newPlot(t, Lasting), ledger.JobID{Batch: 3}
	p.checkShortcutsAlways()
	p.Cast(p.Horizon(), truthful)
	p.Cast(p.Horizon()+1, truthful)
	p.play(Lasting, p.bonnie, p.clyde)
	p.again(p.audit(1), p.pool)
	p.again(3, p.north)
	p.failReplays(id, p.pool)
	for p.Job(id) != nil {
		p.finish(p.give(p.Job(id), p.north).Job)
	}
	if job := p.job(3); game.PhaseOf(job) != game.Blocked || len(game.RecentAttempts(job)) != game.MaxAttemptsBeforeReplay/2 {
		t.Fatal("with no other party:", Describe(job))
	}
	return p
}

func TestAnAuditEndsARecallThatIsBlockedForWantOfParties(t *testing.T) {
	p := blockForWantOfParties(t)
	if p.audit(3); p.again(3, p.pool).Recall != pb.Recall_RECALL_CONFIRMED {
		t.Error(Describe(p.job(3)))
	}
}

func TestTheOnlyThirdPartyLeavesAttemptsOfARecallForOthers(t *testing.T) {
	p := blockForWantOfParties(t)
	if job := p.again(3, p.join("east", "e", truthful), p.join("west", "w", truthful)); job.Recall != pb.Recall_RECALL_CONFIRMED {
		t.Error("with two more:", Describe(job))
	}
}

// recheckInVain has the only third party make a recall's run on a machine whose word does not count, and all replays fail.
// No change in the fleet follows to bring a review.
func (y *yard) recheckInVain() (exposed, sound *ledger.Worker) {
	t := y.t
	y.checkShortcutsAlways()
	north, rogue, pool := y.join("north", "n", truthful), y.join("rogue", "r", truthful), y.join(game.Referee, "pool", truthful)
	exposed, sound = y.join("south", "s1", truthful), y.join("south", "s2", truthful)
	y.play(Lasting, north, rogue)
	y.Cast(y.Horizon(), Player{Kind: Mute, Step: 200})
	y.again(y.play(Lasting, exposed, north).Batch, pool)
	y.Cast(y.Horizon(), colluder)
	y.play(Lasting, rogue, north)
	if job := y.again(1, exposed); !game.Recalled(job) {
		t.Fatal("an exposed machine has ended it:", Describe(job))
	}
	if y.failReplays(theJob, pool); y.Job(theJob) == nil {
		t.Fatal("it is blocked:", Describe(y.job(1)))
	}
	return exposed, sound
}

func TestARunThatDoesNotCountLeavesItsPartyFreeToEndTheRecall(t *testing.T) {
	y := newYard(t)
	_, sound := y.recheckInVain()
	if job := y.again(1, sound); job.Recall != pb.Recall_RECALL_CONFIRMED {
		t.Error(Describe(job))
	}
}

func (y *yard) checkShortcutsAlways() {
	y.Applied = func(e ledger.Entry, _ ledger.Changes) {
		if err := y.CheckShortcuts(y.Store); err != nil {
			y.t.Fatalf("after %v: %v", e.Proposal, err)
		}
	}
}

// Two exposed colluders have run some legs truly, there is one other party, and most replays fail. Some legs have lost their starts.
func TestNoRecallStaysBlockedForNothingWhenPartiesAreFew(t *testing.T) {
	for seed := range *entrySeeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, p := rand.New(rand.NewPCG(seed, 1)), newPlot(t, Lasting)
			const batch, legs = 3, 13
			p.checkShortcutsAlways()
			p.StartBytes, p.jobs = 1<<20, batch
			p.do(Stage("long", &pb.BatchOptions{LegSteps: 400}, Spec(Lasting, 1, legs*400)))
			for range legs {
				p.Cast(p.Horizon(), truthful)
				p.Cast(p.Horizon()+1, truthful)
				p.again(batch, p.bonnie, p.clyde)
			}
			p.again(p.audit(1), p.pool)
			for range 150 {
				index := r.Uint32N(5)
				id, next := ledger.JobID{Batch: batch, Index: index}, p.Horizon()
				switch n := r.IntN(20); {
				case n < 2:
					p.do(&ledgerpb.Audit{Batch: batch, Jobs: []uint32{index}})
				case p.Job(id) == nil:
				case n < 8:
					p.Do(p.Grant(id, p.north.Id))
					p.finish(p.Job(id))
				default:
					if p.Do(p.Grant(id, p.pool.Id)); p.Horizon() > next {
						p.do(BlameProgram(next))
					}
				}
			}
		})
	}
}

func TestAReplayThatWasTakenBackOwesNothingInALaterRecall(t *testing.T) {
	y := newYard(t)
	north, south, former := y.join("north", "n", truthful), y.join("south", "s", truthful), y.join("west", "w", truthful)
	y.measure(former, pb.Action_ACTION_TRUST)
	job := y.open(&pb.BatchOptions{}, Spec(Lasting, 1, 20))
	y.give(job, north)
	y.commit(job)
	hurried := y.Grant(ledger.IDOf(job), former.Id)
	hurried.GetGrant().Hurried = true
	y.Do(hurried)
	y.measure(former, pb.Action_ACTION_UNTRUST)
	y.finish(job, south)
	y.measure(north, pb.Action_ACTION_QUARANTINE)
	if job = y.job(y.audit(1)); !game.Recalled(job) || len(job.Attempts) != 3 {
		t.Fatal("it is not the case that was meant:", Describe(job))
	}
	if err := CheckHeard(y.Ledger, y.Store, job); err != nil || len(game.Debts(job)) > 0 {
		t.Errorf("it is owed %v (%v): %s", game.Debts(job), err, Describe(job))
	}
}
