package worker_test

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestARunThatIsOvertakenGoesOnWhereItWas(t *testing.T) {
	t.Parallel()
	const longSteps, shortSteps = 4000, 10
	var hurries atomic.Bool
	c := newCluster(t, 1)
	c.start(worker.Config{Dir: t.TempDir(), Slots: 1, Prover: watch(func() {
		if !hurries.Load() {
			time.Sleep(20 * time.Millisecond)
		}
	})})
	long, input := oceanTask(1, 8, longSteps)
	c.order(&pb.Orders{Run: []uint64{1}, Tasks: []*pb.Task{long}})
	c.until(func(r *pb.Report) bool { return len(r.Held) > 0 && r.Held[0].RunUs > 500_000 })

	// This one goes on until the first has come to a stop, and is then called off.
	endless, _ := oceanTask(2, 8, 1<<30)
	c.order(&pb.Orders{Run: []uint64{2, 1}, Tasks: []*pb.Task{endless}, Overtakes: map[uint64]uint64{2: 1}})
	var stood *pb.Progress
	c.until(func(r *pb.Report) bool {
		return slices.ContainsFunc(r.Held, func(p *pb.Progress) bool {
			if p.SetAside && (stood == nil || p.Step != stood.Step) {
				stood = p
			}
			return p.SetAside && p.Step < longSteps && p.AsideUs > stood.AsideUs+1_500_000
		})
	})
	short, shortInput := oceanTask(3, 8, shortSteps)
	c.order(&pb.Orders{Horizon: 4, Run: []uint64{3, 1}, Tasks: []*pb.Task{short}, Overtakes: map[uint64]uint64{3: 1}})
	commitments := func(r *pb.Report) []*pb.Commitment { return r.Commitments }
	if got := await(c, 3, commitments); !bytes.Equal(got.Root, trueRoot(short, shortInput)) {
		t.Error("the run that went ahead has a wrong root")
	}
	hurries.Store(true)
	if got := await(c, 1, commitments); !bytes.Equal(got.Root, trueRoot(long, input)) {
		t.Error("the run that stood aside has a wrong root")
	}
}
