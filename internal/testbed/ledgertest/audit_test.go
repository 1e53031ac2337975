package ledgertest

import (
	"testing"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestOnlyAnAlarmOnASourceExcusesOneOnATrueResult(t *testing.T) {
	for source, excused := range map[string]bool{"": false, "monday/sound": false, "monday/wrong": true} {
		for _, copied := range []bool{false, true} {
			job := &ledgerpb.Job{Spec: Spec(Lasting, 1, 100), Alarm: true}
			if mounts := []*pb.Mount{{Name: "start", OutputOf: source}}; copied {
				job.Copied = mounts
			} else {
				job.Spec.Files = mounts
			}
			root, _ := Replay(job.Spec)
			job.Result = &pb.Result{Root: root}
			au := NewAuditor()
			au.alarmed["monday"], au.alarmed["monday/wrong"] = true, true
			if err := au.checkAlarm(job); (err == nil) != excused {
				t.Errorf("built on %q, copied %v: %v", source, copied, err)
			}
		}
	}
}
