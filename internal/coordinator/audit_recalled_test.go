package coordinator_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// heldBack is honest, and answers about one job only once it is let go.
type heldBack struct {
	trace.Prover
	input string
	asked notify.Notifier
	goOn  chan struct{}
}

func (p heldBack) Reply(ctx context.Context, job trace.Job, ask *pb.Ask, file trace.File) (*pb.Answer, [][]byte, error) {
	if string(job.Input) == p.input {
		p.asked.Notify()
		select {
		case <-p.goOn:
		case <-ctx.Done():
		}
	}
	return p.Prover.Reply(ctx, job, ask, file)
}

func TestAnAuditWaitsForTheOutputOfARecallsReplay(t *testing.T) {
	long.Test(t)
	r := newRig(t, 1)
	act := func(worker string, action pb.Action) {
		r.until("the worker has enrolled", func() bool { _, err := r.TakeAction(r.ctx, worker, action); return err == nil })
	}
	act("referee/node-1", pb.Action_ACTION_DRAIN)
	r.hire("bonnie", "lie:seed=7,step=200000")
	r.hire("clyde", "lie:seed=7,step=200000")
	// A sampled stretch refutes one such job in 12,500, which then never ends. So there is a spare one.
	r.submit("night", nil, 400_000, "nx=4 ny=4 seed=0 wind=100", "nx=4 ny=4 seed=1 wind=100", "nx=4 ny=4 seed=2 wind=100")
	r.until("two are accepted", func() bool { return must(r.Batch(r.ctx, "night")).Accepted >= 2 })
	must(r.Cancel(r.ctx, "night"))
	accepted := slices.DeleteFunc(collect(r.Results(r.ctx, "night")), func(job *pb.JobResult) bool { return job.Result.GetRoot() == nil })
	first, second := accepted[0].Name, accepted[1].Name
	input := string(r.job("night", second).Spec.Input.Inline)
	asked, goOn := notify.New(), make(chan struct{})
	r.hire("own", "", func(c *worker.Config) {
		c.Prover = func(p program.Program) trace.Prover { return heldBack{trace.Honest(p), input, asked, goOn} }
	})
	act("own", pb.Action_ACTION_TRUST)

	// The first audit exposes the colluders, so their other result is recalled and replayed.
	must(last(r.Audit(r.ctx, &pb.AuditRequest{Batch: "night", Job: first})))
	asked.Wait(r.ctx, time.Minute)
	var got *pb.AuditResponse
	readings := 0
	for progress, err := range r.Audit(r.ctx, &pb.AuditRequest{Batch: "night", Job: second}) {
		if readings++; readings == 2 { // the first only starts the audit
			close(goOn)
		}
		got = must(progress, err)
	}
	if got.Alarms+got.WrongTraces != 1 {
		t.Errorf("the audit ended with {%v}", got)
	}
}
