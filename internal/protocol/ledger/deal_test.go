package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// evenDeal has twelve parties start a job each, and all but the last few commit. It returns the deal that gives each one check.
func (y *yard) evenDeal(running int) (c *ledgerpb.Deal, jobs []*ledgerpb.Job) {
	const parties = 12
	c = new(ledgerpb.Deal)
	y.do(Stage("a", &pb.BatchOptions{}, slices.Repeat([]*pb.Spec{Spec(Lasting, 1, 40)}, parties)...))
	for i := range uint32(parties) {
		id, w := ledger.JobID{Batch: 1, Index: i}, y.Worker(y.Seat(fmt.Sprint("lab", i), "w", truthful))
		if y.Do(y.Grant(id, w.Id)); int(i) < parties-running {
			y.Do(y.Run(w.Held[0]))
		}
		c.Tickets, jobs = append(c.Tickets, w.Party()), append(jobs, y.Job(id))
		c.Jobs = append(c.Jobs, &ledgerpb.DrawFor{Batch: 1, Index: i, Checks: w.Held[0].Id})
	}
	return c, jobs
}

func TestADealGivesEachTicketToAnotherPartysJobOnce(t *testing.T) {
	y := newYard(t)
	c, jobs := y.evenDeal(0)
	y.do(c)
	y.do(c)
	checkers := map[string]bool{}
	for _, job := range jobs {
		if len(job.Draws) != 1 || !job.Draws[0].Bounded || job.Draws[0].Party == job.Attempts[0].Party || checkers[job.Draws[0].Party] {
			t.Fatalf("job %d has the draws %v", job.Index, job.Draws)
		}
		checkers[job.Draws[0].Party] = true
	}
	if odds := y.Batch(1).Odds; odds.GetDraws() != 12 || odds.LeastWeight < 11*uint64(y.Party("lab0").Weight())/2 {
		t.Errorf("the batch's odds are {%v}", odds)
	}
}

func TestADealThatCouldHelpColludersDoesNothing(t *testing.T) {
	for name, change := range map[string]func(*yard, *ledgerpb.Deal){
		"a root is not logged":   func(*yard, *ledgerpb.Deal) {},
		"a party has too many":   func(_ *yard, c *ledgerpb.Deal) { c.Tickets[1], c.Tickets[2] = "lab0", "lab0" },
		"a party is unknown":     func(_ *yard, c *ledgerpb.Deal) { c.Tickets[1] = "nobody" },
		"a party has no weight":  func(y *yard, _ *ledgerpb.Deal) { y.do(&ledgerpb.SetOwner{Name: "lab1", Slots: new(uint32(0))}) },
		"a job is named twice":   func(_ *yard, c *ledgerpb.Deal) { c.Jobs[2] = c.Jobs[1] },
		"a job has had its draw": func(y *yard, _ *ledgerpb.Deal) { y.Draw(y.Job(ledger.JobID{Batch: 1, Index: 1}), "lab2") },
		"a ticket is left over":  func(_ *yard, c *ledgerpb.Deal) { c.Jobs = c.Jobs[:11] },
		"there are no tickets":   func(_ *yard, c *ledgerpb.Deal) { c.Tickets = nil },
		"there are no jobs":      func(_ *yard, c *ledgerpb.Deal) { c.Jobs = nil },
	} {
		y, running := newYard(t), 0
		if name == "a root is not logged" {
			running = 1
		}
		c, jobs := y.evenDeal(running)
		change(y, c)
		if y.do(c); len(jobs[0].Draws) > 0 {
			t.Errorf("it is dealt although %s", name)
		}
	}
}
