package show

import (
	"fmt"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// FleetNotes says, beside a command's output, what the slots are doing and what needs seeing to.
func FleetNotes(fleet *pb.GetFleetResponse) {
	if len(fleet.Slots) == 0 {
		return
	}
	now := fleet.Slots[len(fleet.Slots)-1]
	var uploading string
	if now.Uploading > 0 {
		uploading = fmt.Sprintf(" %d uploading,", now.Uploading)
	}
	terminal.Note("Slots: %d running, %d staging,%s %d idle. Trusted: %d busy, %d idle.", now.Running, now.Staging, uploading, now.Idle, now.TrustedBusy, now.TrustedIdle)
	for _, notice := range report.FleetNotices(fleet, report.LocalClock) {
		terminal.Note("%s", notice)
	}
}
