package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// nightOfInputs has runs of about five minutes, each of whose inputs takes over one to arrive.
func nightOfInputs(seed uint64, options *pb.BatchOptions) *Night {
	n := New(seed)
	n.AddTrusted(1)
	for _, owner := range []string{"a", "b", "c", "d"} {
		for _, w := range n.AddMany(2, Machine{Owner: owner}) {
			w.DownMbit = 20
		}
	}
	n.DeclareAll()
	b := declared(64, func(i int) time.Duration { return time.Duration(240+i*37%120) * time.Second })
	b.DeclaredOf, b.OwnBytes, b.Options = always(10*time.Minute), 200*megabyte, options
	n.Submit(b)
	return n
}

func (n *Night) offered() (offers int) {
	for _, its := range n.Scheduler().Offers() {
		offers += len(its)
	}
	return offers
}

func TestAWorkerFetchesItsNextJobsInputsBeforeItIsGranted(t *testing.T) {
	n := nightOfInputs(*seed, nil)
	r := finish(t, n, 4*time.Hour)
	var fetched int64
	for _, w := range n.Fleet {
		fetched += w.inputs.arrivedBytes
	}
	// To fetch between two runs would add over a quarter to each.
	if r.Ratio() > 1.2 || r.ExtraRuns > 0 || fetched > 2*64*200*megabyte*5/4 {
		t.Errorf("the workers fetched %d MB", fetched/megabyte)
	}
}

func TestAnOfferMakesNobodyAMember(t *testing.T) {
	n := nightOfInputs(1, nil)
	if !n.Until(time.Hour, func() bool { return n.offered() > 0 }) {
		t.Fatal("nothing was offered")
	}
	offer := n.Scheduler().Offers()[n.nodes[0].id][0]
	n.Pass(10 * time.Second)
	n.worker(offer.Worker).Down()
	finish(t, n, 4*time.Hour)
	if job := jobsOf(n, "a")[offer.Index]; len(job.Attempts) != 2 || job.Attempts[0].Worker == offer.Worker {
		t.Error(ledgertest.Describe(job))
	}
}

func TestNoJobIsOfferedIfBothItsRunsAreMadeAtOnce(t *testing.T) {
	n := nightOfInputs(1, &pb.BatchOptions{BothAtOnce: true})
	if n.Until(20*time.Minute, func() bool { return n.offered() > 0 }) {
		t.Error(n.Scheduler().Offers())
	}
}

func TestVolunteersAreOfferedNoChecks(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	n.AddMany(4, Machine{})
	n.Invite("crowd", 4)
	volunteers := n.AddMany(4, Machine{Invited: "crowd"})
	n.DeclareAll()
	b := declared(48, always(5*time.Minute))
	b.OwnBytes = 20 * megabyte
	n.Submit(b)
	checks := 0
	n.Every(time.Second, func() {
		for _, offer := range n.Scheduler().Offers()[n.nodes[0].id] {
			job := n.Ledger().Job(ledger.JobID{Batch: offer.Batch, Index: offer.Index})
			if job == nil || len(job.Draws) == 0 {
				continue
			} else if checks++; slices.Contains(volunteers, n.worker(offer.Worker)) {
				t.Fatal(ledgertest.Describe(job))
			}
		}
	})
	if finish(t, n, 4*time.Hour); checks == 0 {
		t.Error("nobody else was offered one either")
	}
}
