package ledger_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// BenchmarkApply applies the log of a batch to an empty ledger. In a disputed one, each job's first worker drifts.
func BenchmarkApply(b *testing.B) {
	const jobs = 300
	for name, first := range map[string]Player{"calm": {Kind: Honest}, "disputed": {Kind: Drift, Step: 200}} {
		b.Run(name, func(b *testing.B) {
			log := logOfBatch(b, jobs, first)
			for b.Loop() {
				store := Store{}
				l := ledger.Load(store)
				for _, e := range log {
					e.Proposal = proto.CloneOf(e.Proposal) // the ledger keeps parts of it
					l.Apply(store, e)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*jobs), "µs/job")
		})
	}
}

func logOfBatch(b *testing.B, jobs int, first Player) (log []ledger.Entry) {
	table := NewTable(func(err error) { b.Fatal(err) })
	var specs []*pb.Spec
	for i := range jobs {
		specs = append(specs, Spec(Lasting, uint16(i), 400))
	}
	table.Applied = func(e ledger.Entry, _ ledger.Changes) {
		e.Proposal = proto.CloneOf(e.Proposal)
		log = append(log, e)
	}
	table.Do(Command(Stage("night", &pb.BatchOptions{}, specs...)))
	checkers := []uint32{table.Seat("north", "w", Player{Kind: Honest}), table.Seat("south", "w", Player{Kind: Honest}), table.Seat(game.Referee, "w", Player{Kind: Honest})}
	for i := range jobs {
		id := ledger.JobID{Batch: 1, Index: uint32(i)}
		for _, w := range append([]uint32{table.Seat("east", fmt.Sprint(i), first)}, checkers...) {
			table.Do(table.Grant(id, w))
			for advanceAll(table, id) {
			}
		}
		if table.Job(id) != nil {
			b.Fatal("it has not closed: ", Describe(table.Job(id)))
		}
	}
	return log
}

// advanceAll makes each move that a job waits for, and reports whether there was one.
func advanceAll(table *Table, id ledger.JobID) (moved bool) {
	for _, a := range table.Job(id).GetAttempts() {
		if h, held := table.Attempt(a.Id); held && h.State == ledger.Granted {
			table.Do(table.Run(h))
			moved = true
		} else if held && h.Ask() != nil {
			table.Do(table.Answer(h))
			moved = true
		}
	}
	return moved
}
