package coordinator_test

import (
	"testing"

	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// With 64 bytes of sums for each step, the first run would need 136 MB.
func TestAJobOfManyStepsReservesOnlyTheSumsThatItDeclares(t *testing.T) {
	r := newRig(t, 1)
	r.submit("night", nil, 1_000_000, "nx=4 ny=4 seed=1 wind=100")
	for _, name := range []string{"ada", "bob"} {
		r.hire(name, "", func(c *worker.Config) { c.DiskBytes = 120e6 })
	}
	r.until("the job is accepted", func() bool { return r.job("night", "j0").Result.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED })
}
