package coordinator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestABackupIsCompleteWithoutALostOutputThatHasAnAlarm(t *testing.T) {
	long.Test(t)
	r := newRig(t, 1)
	const pool = "referee/node-1"
	r.until("the node's replays are drained", func() bool {
		_, err := r.TakeAction(r.ctx, pool, pb.Action_ACTION_DRAIN)
		return err == nil
	})
	r.hire("bonnie", "lie:seed=7,step=2000")
	r.hire("clyde", "lie:seed=7,step=2000")
	r.submit("night", nil, 4000, "nx=64 ny=64 seed=1 wind=100", "nx=64 ny=64 seed=2 wind=100")
	r.until("one is accepted", func() bool { return must(r.Batch(r.ctx, "night")).Accepted > 0 }) // a sample may refute the other
	must(r.Cancel(r.ctx, "night"))
	must(r.TakeAction(r.ctx, pool, pb.Action_ACTION_REINSTATE))
	must(last(r.Audit(r.ctx, &pb.AuditRequest{Batch: "night"})))
	removed := 0
	for _, job := range collect(r.Results(r.ctx, "night")) {
		if output := job.Result.GetOutput(); job.Alarm && content.IsBlob(output) {
			must(0, os.Remove(r.blobFiles(fmt.Sprintf("%x", output.Sha256))[0]))
			removed++
		}
	}
	if _, err := r.Backup(r.ctx, filepath.Join(r.dir, "saved.tar")); err != nil || removed == 0 {
		t.Errorf("without %d wrong outputs: %v", removed, err)
	}
}
