package main

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/sim"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// In a scene, workers, owners, batches, jobs and faults all grow with [stage.many], and its length does not.
var scenes = map[string]func(*stage){
	"one-batch": oneBatch, "misfits": misfits, "batches": batches, "stuck-batches": stuckBatches, "staging": staging,
	"recalls": recalls, "disputes": disputes, "operator": operator,
}

const (
	slots    = 16
	run      = 20 * time.Second
	steps    = 63
	jobBytes = 2 << 30
	// A small machine has too little memory for any job.
	smallBytes = jobBytes / 2
)

func oneBatch(s *stage) {
	s.countFor("join", 10*time.Second, func() { s.addFleet(s.many, slots) })
	s.countFor("run", 3*run, func() { s.submit(sim.Batch{Jobs: 2 * slots * s.many}, 1) })
	s.expect("open jobs", len(s.Ledger().OpenJobs()), slots*s.many/2)
	s.count("queries", s.askEverything)
	s.countFor("new-leader", run, func() { s.ChangeLeader(time.Second) })
	s.countFor("end", 4*run, func() {})
	s.expect("results", s.sum((*ledgerpb.Batch).GetAccepted), slots*s.many)
}

// misfits has idle machines that are too small for any job, beside many open jobs.
func misfits(s *stage) {
	s.addFleet(s.many, slots)
	s.submit(sim.Batch{Jobs: 2 * slots * s.many, Run: time.Hour}, 1)
	s.Pass(run)
	s.expect("open jobs", len(s.Ledger().OpenJobs()), slots*s.many)
	s.countFor("join", run, s.addMisfits)
	s.count("queries", s.askEverything)
}

// batches has more small batches than the fleet can start at once.
func batches(s *stage) {
	s.addFleet(s.many, 2)
	s.countFor("run", 3*run, func() { s.submit(sim.Batch{Jobs: 8}, s.many) })
	s.expect("live batches", len(s.Ledger().Batches()), s.many/2)
	s.count("queries", s.askEverything)
	s.countFor("new-leader", run, func() { s.ChangeLeader(time.Second) })
	s.countFor("pause", 2*run, func() {
		s.forEachBatch(func(id uint32) proto.Message { return &ledgerpb.Pause{Batch: id, Reason: "for now"} })
	})
	s.count("queries-in-a-pause", s.askEverything)
	s.countFor("resume", run/2, func() { s.forEachBatch(func(id uint32) proto.Message { return &ledgerpb.Pause{Batch: id} }) })
	s.countFor("cancel", run/2, func() {
		s.forEachBatch(func(id uint32) proto.Message { return &ledgerpb.Stop{Batch: id, Reason: "enough", Recalls: true} })
	})
	s.count("drop", func() { s.forEachBatch(func(id uint32) proto.Message { return &ledgerpb.Drop{Batch: id} }) })
}

// stuckBatches has many batches that none of many machines can run.
func stuckBatches(s *stage) {
	s.AddTrusted(1)
	s.submit(sim.Batch{Jobs: 2}, s.many)
	s.countFor("join", 2*run, s.addMisfits)
	s.expect("live batches", len(s.Ledger().Batches()), s.many)
	s.count("queries", s.askEverything)
}

// staging has a batch whose jobs share an input, which the workers fetch in turn, and then many of them.
func staging(s *stage) {
	s.addFleet(s.many, 2)
	s.countFor("one", 2*run, func() { s.submit(sim.Batch{Jobs: 4 * s.many, SharedBytes: 2 << 20}, 1) })
	s.expect("started jobs", s.sum((*ledgerpb.Batch).GetStarted), s.many)
	// A worker is told of 64 batches at most, so there are more than that at both sizes.
	s.countFor("many", run/2, func() { s.copyFirstBatch(4*s.many, 2) })
	s.count("queries", s.askEverything)
}

// recalls has a fifth of the machines lie once they have vouched for many results.
func recalls(s *stage) {
	fleet := s.addFleet(s.many, 4)
	s.submit(sim.Batch{Jobs: 16 * s.many, Run: run / 4}, 1)
	s.Pass(3 * run)
	s.expect("results", s.sum((*ledgerpb.Batch).GetAccepted), 16*s.many)
	for _, w := range fleet[:s.many/5] {
		w.HangUp()
		w.Player = ledgertest.Player{Kind: ledgertest.Lie, Step: -1, Seed: uint64(w.Record().Id)}
		w.Up()
	}
	s.countFor("convict", run, func() { s.copyFirstBatch(1, 4*s.many) })
	s.expect("recalls", s.sum((*ledgerpb.Batch).GetRecalls), 4*s.many)
	s.count("queries", s.askEverything)
	s.countFor("end", 3*run, func() {})
}

// disputes has liars that do not answer, machines that vanish, and many trusted ones to make up for them.
func disputes(s *stage) {
	fleet := s.addFleet(s.many, 4)
	for i := range s.many / 4 {
		s.Add(sim.Machine{Slots: 4, Player: ledgertest.Player{Kind: ledgertest.Mute, Step: -1, Seed: uint64(i)}})
	}
	for _, w := range fleet[:s.many/10] {
		w.Trust()
	}
	s.countFor("open", 3*run, func() { s.submit(sim.Batch{Jobs: 4}, 2*s.many) })
	s.expect("disputes", s.sum((*ledgerpb.Batch).GetOpenDisputes), s.many/2)
	s.count("queries", s.askEverything)
	s.countFor("vanish", 3*run, func() {
		for _, w := range fleet[s.many/2:] {
			w.Down()
		}
	})
	s.count("queries-after", s.askEverything)
}

// operator does something to each of many workers and owners, while runs are under way and results are being audited.
func operator(s *stage) {
	s.addFleet(s.many, 4)
	s.submit(sim.Batch{Jobs: 4, Run: run / 4}, s.many)
	s.Pass(2 * run)
	s.expect("results", s.sum((*ledgerpb.Batch).GetAccepted), 4*s.many)
	s.count("audit", func() {
		s.forEachBatch(func(id uint32) proto.Message { return &ledgerpb.Audit{Batch: id, Jobs: []uint32{0, 1, 2, 3}} })
	})
	s.expect("audits", s.sum((*ledgerpb.Batch).GetOpenRecalls), 4*s.many)
	s.copyFirstBatch(s.many, 4)
	s.Pass(time.Second)
	forEachWorker := func(part string, command func(*ledger.Worker) proto.Message) {
		s.count(part, func() {
			for _, w := range s.Fleet[:s.many/2] {
				s.Do(command(w.Record()))
			}
		})
	}
	act := func(action pb.Action) func(*ledger.Worker) proto.Message {
		return func(w *ledger.Worker) proto.Message {
			return &ledgerpb.TakeAction{Worker: w.Id, Action: action, Faults: w.Faults, Key: w.Key}
		}
	}
	forEachWorker("resize", func(w *ledger.Worker) proto.Message { return &ledgerpb.SetOwner{Name: w.Owner, Slots: new(uint32(5))} })
	forEachWorker("drain", act(pb.Action_ACTION_DRAIN))
	forEachWorker("quarantine", act(pb.Action_ACTION_QUARANTINE))
	forEachWorker("reinstate", act(pb.Action_ACTION_REINSTATE))
	forEachWorker("suspend", func(w *ledger.Worker) proto.Message { return &ledgerpb.SetOwner{Name: w.Owner, Suspended: new(true)} })
	forEachWorker("revoke", func(w *ledger.Worker) proto.Message { return &ledgerpb.RevokeTokens{Owner: w.Owner} })
	forEachWorker("remove", func(w *ledger.Worker) proto.Message { return &ledgerpb.Remove{Workers: []uint32{w.Id}} })
	s.countFor("enrol", time.Second, func() { s.AddMany(s.many, sim.Machine{}) })
}

// addFleet adds machines that each have an owner of their own, and a few trusted slots.
func (s *stage) addFleet(machines, slots int) []*sim.Worker {
	s.AddTrusted(s.many / 10)
	fleet := s.AddMany(machines, sim.Machine{Slots: slots})
	s.DeclareAll()
	return fleet
}

func (s *stage) addMisfits() {
	for range s.many {
		s.AddLimited(sim.Machine{}, sim.Limits{MemoryBytes: smallBytes})
	}
}

// submit submits a batch so many times.
func (s *stage) submit(b sim.Batch, times int) {
	mean := b.Run
	if mean == 0 {
		mean = run
	}
	b.Name, b.Steps = "batch1", steps
	b.RunOf = func(i int) time.Duration { return mean * time.Duration(6+i%9) / 10 }
	b.Shape = func(_ int, spec *pb.Spec) {
		spec.Bundle = &pb.Bundle{Platforms: []string{ledgertest.Platform}, MemoryBytes: jobBytes}
	}
	s.Submit(b)
	s.copyFirstBatch(times-1, b.Jobs)
}

// copyFirstBatch submits its first jobs again. [sim.Night.Submit] would have the simulator watch each copy and
// set a test for it, which no node does.
func (s *stage) copyFirstBatch(times, jobs int) {
	first := ledger.ReadBatch(s.Store, "batch1")
	last := s.sum(func(*ledgerpb.Batch) uint32 { return 1 })
	for i := range times {
		specs := make([]*pb.Spec, jobs)
		for index := range specs {
			specs[index] = ledger.ReadJob(s.Store, ledger.JobID{Batch: first.Id, Index: uint32(index)}).Spec
		}
		s.Do(ledgertest.Stage(fmt.Sprint("batch", last+i+1), &pb.BatchOptions{}, specs...))
	}
}

func (s *stage) forEachBatch(command func(id uint32) proto.Message) {
	for id := range s.sum(func(*ledgerpb.Batch) uint32 { return 1 }) {
		s.Do(command(uint32(id + 1)))
	}
}

// sum adds up a figure over all batches.
func (s *stage) sum(figure func(*ledgerpb.Batch) uint32) (total int) {
	for _, b := range ledger.ReadBatches(s.Store, nil) {
		total += int(figure(b))
	}
	return total
}
