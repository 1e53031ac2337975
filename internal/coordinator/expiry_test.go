package coordinator_test

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (r *rig) listed(name string) *pb.WorkerStatus {
	all := collect(r.Workers(r.ctx))
	if i := slices.IndexFunc(all, func(s *pb.WorkerStatus) bool { return s.Worker.Name == name }); i >= 0 {
		return all[i]
	}
	return nil
}

// visit runs a worker until the function that it returns is called.
func (r *rig) visit(cfg worker.Config) (leave func()) {
	cfg.Dir, cfg.Slots = filepath.Join(r.dir, cfg.Name), 1
	ctx, cancel := context.WithCancel(r.ctx)
	left := make(chan error)
	go func() { left <- worker.Run(ctx, cfg) }()
	return func() { cancel(); must(0, <-left) }
}

func TestAWorkerThatIsGoneExpiresAndReturnsWithItsRecord(t *testing.T) {
	long.Test(t)
	r := newRig(t, 1, func(c *config.Config) { c.WorkerExpiryMs = 300 })
	plan := must(cheat.Parse("lie"))
	honest := worker.Config{Name: "honest", Token: r.token(pb.Role_ROLE_JOIN, "north", 0)}
	liar := worker.Config{Name: "liar", Token: r.token(pb.Role_ROLE_JOIN, "south", 0), Prover: func(p program.Program) trace.Prover {
		return plan.Prover(p, func(cheat.Misdeed) {}, cheat.Sleep)
	}}
	honestLeaves, liarLeaves := r.visit(honest), r.visit(liar)
	r.submit("monday", nil, 300, "nx=4 ny=4 seed=1 wind=100")
	r.until("the liar is judged", func() bool { return len(collect(r.Verdicts(r.ctx, ""))) > 0 })
	r.hire("stays", "")
	must(r.Wait(r.ctx, "monday"))
	liarLeaves()
	time.Sleep(100 * time.Millisecond) // so that it would be the first to expire
	honestLeaves()

	r.until("the honest worker expires", func() bool { return r.listed("honest") == nil })
	if r.listed("liar") == nil || r.listed("stays") == nil {
		t.Fatalf("left on the list: %v", collect(r.Workers(r.ctx)))
	}
	must(0, r.RemoveWorker(r.ctx, "liar"))
	if name := collect(r.Verdicts(r.ctx, ""))[0].Worker; r.listed("liar") != nil || name != "liar" {
		t.Errorf("after the removal, the verdict names %q, and the list has {%v}", name, r.listed("liar"))
	}

	defer r.visit(honest)()
	defer r.visit(liar)()
	r.until("both are back", func() bool { return r.listed("honest").GetState() == "active" && r.listed("liar") != nil })
	if honest, liar := r.listed("honest"), r.listed("liar"); honest.Worker.Vouched != 1 || liar.Reason != "convicted" {
		t.Errorf("they came back as {%v} and {%v}", honest, liar)
	}
}

func TestAWorkerWithATimeLimitGetsOnlyTheRunsThatItCanFinish(t *testing.T) {
	r := newRig(t, 1)
	r.hire("rented", "", func(c *worker.Config) { c.Deadline = time.Now().Add(10 * time.Minute) })
	r.hire("owned", "", func(c *worker.Config) { c.Slots, c.Deadline = 2, time.Now().Add(1000*time.Hour) })
	r.submit("short", nil, 20_000, "nx=16 ny=16 seed=1 wind=100")
	must(r.Wait(r.ctx, "short"))

	r.submit("hours", nil, 10_000_000_000, "nx=16 ny=16 seed=2 wind=100", "nx=16 ny=16 seed=3 wind=100")
	r.until("a long run has begun", func() bool { return r.listed("owned").Running > 0 })
	r.flush("later")
	if running := r.listed("rented").Running; running > 0 {
		t.Errorf("a worker with ten minutes left was given %d runs of hours", running)
	}
}
