package api

import (
	"context"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ofNoLab is the context of a caller who reaches every lab.
type ofNoLab struct{ context.Context }

func (ofNoLab) Value(any) any { return auth.Caller{} }

func TestAnAuditCountsTheJobsWhoseInputsWereDropped(t *testing.T) {
	table := NewTable(func(err error) { t.Fatal(err) })
	pair := []uint32{table.Seat("north", "n", Player{}), table.Seat("south", "s", Player{})}
	small, large := Spec(Lasting, 1, 10), Spec(Lasting, 2, 10)
	large.Files = []*pb.Mount{{Pack: &pb.Content{Sha256: make([]byte, 32), Size: 1 << 20}}}
	table.Do(Command(Stage("night", nil, small, large)))
	for index := range uint32(2) {
		for _, id := range pair {
			table.Do(table.Grant(ledger.JobID{Batch: 1, Index: index}, id))
			table.Do(table.Run(table.Worker(id).Held[0]))
		}
		table.Do(table.Answer(table.Worker(pair[1]).Held[0]))
	}
	for _, wantLeftOut := range []uint32{0, 1} { // at the drop, and a day later
		table.Do(Command(&ledgerpb.Drop{Batch: 1}))
		a := &audit{&pb.AuditResponse{}, &pb.AuditRequest{}, nil, map[uint32]*ledgerpb.Batch{}, map[uint32][]uint32{}}
		a.AsOf, _ = ledger.ReadLog(table.Store)
		for _, job := range ledger.ReadJobs(table.Store, ledger.ReadBatch(table.Store, "night"), nil) {
			a.consider(ofNoLab{t.Context()}, table.Store, job)
		}
		if a.LeftOut != wantLeftOut || a.Jobs != 2-wantLeftOut {
			t.Errorf("got {%v}, and want %d left out", a.AuditResponse, wantLeftOut)
		}
		table.NowMs += (24 * time.Hour).Milliseconds()
		table.Do(Command(&ledgerpb.Tick{ClockMs: table.NowMs}))
	}
}

func TestAnAuditStaysOpenWhileALostStartIsComputedAgain(t *testing.T) {
	const legs, stepsPerLeg = 23, 9 // so it keeps the starts of legs 5, 9 and so on
	table := NewTable(func(err error) { t.Fatal(err) })
	table.StartBytes = 1 << 20
	north, south, pool := table.Seat("north", "n", Player{}), table.Seat("south", "s", Player{}), table.Seat(game.Referee, "pool", Player{})
	give := func(job ledger.JobID, workers ...uint32) {
		for _, id := range workers {
			table.Do(table.Grant(job, id))
			for _, h := range table.Worker(id).Queue() {
				if table.Do(table.Run(h)); h.Ask() != nil {
					table.Do(table.Answer(h))
				}
			}
		}
	}
	run := ledger.JobID{Batch: 1}
	look := func() *audit {
		a := &audit{&pb.AuditResponse{}, &pb.AuditRequest{Batch: "run"}, nil, map[uint32]*ledgerpb.Batch{}, map[uint32][]uint32{}}
		a.AsOf, _ = ledger.ReadLog(table.Store)
		a.consider(ofNoLab{t.Context()}, table.Store, ledger.ReadJob(table.Store, run))
		return a
	}
	table.Do(Command(Stage("run", &pb.BatchOptions{LegSteps: stepsPerLeg}, Spec(Lasting, 1, legs*stepsPerLeg))))
	for range legs {
		give(run, north, south)
	}
	table.Do(Command(&ledgerpb.Audit{Batch: 1, Jobs: look().unchecked[1]}))
	ninth := ledger.ReadLegs(table.Store, ledger.ReadJob(table.Store, run))[8]
	advance := func(but uint32) bool {
		for _, id := range table.OpenJobs() {
			if need := table.Needs(table.Job(id)); id.Index != but && need.Replay {
				give(id, pool)
				return true
			} else if id.Index != but && need.Runs > 0 {
				give(id, north)
				return true
			}
		}
		return false
	}
	for advance(ninth.Index) {
	}
	table.Do(Command(&ledgerpb.SetLost{Digest: ninth.Spec.Leg.Start.Sha256, Lost: true}))
	for look().Open > 0 && advance(legs) {
	}
	if a := look(); a.Confirmed != 1 {
		t.Errorf("it ends as {%v}, while %d legs are open", a.AuditResponse, len(table.OpenJobs()))
	}
}

func TestAnAuditOfAWorkerTakesTheRunsThatItHasLeftToAnHeir(t *testing.T) {
	table, id := NewTable(func(err error) { t.Fatal(err) }), ledger.JobID{Batch: 1}
	table.Keyed = true
	leaver, heir, checker := table.Seat("cloud", "leaver", Player{}), table.Seat("cloud", "heir", Player{}), table.Seat("north", "n", Player{})
	table.Do(Command(&ledgerpb.SetOwner{Name: "cloud", Interchangeable: new(true)}), Command(Stage("night", nil, Spec(Lasting, 1, 400))))
	table.Do(table.Grant(id, leaver))
	table.Do(Command(table.Leave(table.Worker(leaver).Held[0], 4)))
	for _, w := range []uint32{heir, checker} {
		table.Do(table.Grant(id, w))
		table.Do(table.Run(table.Worker(w).Held[0]))
	}
	table.Do(table.Answer(table.Worker(checker).Held[0]))
	if a := (&audit{workers: map[uint32]bool{leaver: true}}); a.spares(ledger.ReadJob(table.Store, id)) {
		t.Error("it spares", Describe(ledger.ReadJob(table.Store, id)))
	}
}
