package timeline

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A night is a ledger whose clock and workers move only when they are told to.
type night struct {
	*ledgertest.Table
	t       testing.TB
	a, b, c uint32 // honest workers of three owners
}

func newNight(t testing.TB, jobs ...int) *night {
	n := &night{Table: ledgertest.NewTable(func(err error) { t.Fatal(err) }), t: t}
	n.a, n.b, n.c = n.Seat("ada", "a", ledgertest.Player{}), n.Seat("bob", "b", ledgertest.Player{}), n.Seat("cy", "c", ledgertest.Player{})
	for i, count := range jobs {
		n.submit(fmt.Sprint("batch", i+1), new(pb.BatchOptions), count)
	}
	return n
}

func (n *night) submit(name string, options *pb.BatchOptions, jobs int) {
	var specs []*pb.Spec
	for seed := range jobs {
		specs = append(specs, ledgertest.Spec(0, uint16(seed), 40))
	}
	n.Do(ledgertest.Command(ledgertest.Stage(name, options, specs...)))
}

func (n *night) pass(seconds float64) { n.NowMs += int64(1000 * seconds) }

func (n *night) grantIn(batch, job, worker uint32) ledger.Held {
	n.t.Helper()
	id := n.Horizon()
	n.Do(n.Grant(ledger.JobID{Batch: batch, Index: job}, worker))
	h, ok := n.Attempt(id)
	if !ok {
		n.t.Fatalf("worker %d was not granted job %d", worker, job)
	}
	return h
}

// finish commits a run after some seconds, of which it says that it ran for some.
func (n *night) finish(h ledger.Held, heldS, ranS float64) {
	n.pass(heldS)
	c := n.Run(h)
	c.GetCommit().RunUs = uint64(1e6 * ranS)
	n.Do(c)
}

func (n *night) run(job, worker uint32, seconds float64) {
	n.finish(n.grantIn(1, job, worker), seconds, seconds)
}

// answer has every question answered, each after some seconds.
func (n *night) answer(seconds float64) {
	for asked := true; asked; {
		asked = false
		for id := range n.Horizon() {
			if h, ok := n.Attempt(id); ok && game.Awaited(h.Attempt) {
				n.pass(seconds)
				n.Do(n.Answer(h))
				asked = true
			}
		}
	}
}

// usual takes a job through two runs of a second.
func (n *night) usual(job uint32) {
	n.run(job, n.a, 1)
	n.run(job, n.b, 1)
	n.answer(0)
}

func (n *night) timeline(jobs *Jobs) *pb.Timeline {
	return Of(n.Store, ledger.ReadBatchByID(n.Store, 1), jobs, n.NowMs, func(id ledger.JobID) (want game.Want) {
		if job := n.Job(id); job != nil {
			want = n.Wants(job).Foremost()
		}
		return want
	})
}

func (n *night) log(node uint32, s *Sheet) {
	record := s.Record()
	record.Batch, record.Node = 1, node
	n.Do(&ledgerpb.Command{Kind: &ledgerpb.Command_Sheet{Sheet: record}})
}

func at(seconds float64) time.Time {
	return time.Unix(1e9, 0).Add(time.Duration(seconds * float64(time.Second)))
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if !(math.Abs(got-want) <= 0.003*math.Abs(want)+1e-3) {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func same(t *testing.T, got, want Amounts) {
	t.Helper()
	for use := range got {
		near(t, Use(use).String(), got[use], want[use])
	}
}
