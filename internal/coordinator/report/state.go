package report

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/usable"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// State is the one word that `status` and the dashboard have for a batch.
func State(b *pb.Batch) string {
	switch answer := usable.OfBatch(b); {
	case answer == usable.Alarmed:
		return "alarm"
	case answer == usable.Recalled:
		return "rechecking"
	case answer == usable.Blocked, answer == usable.Lost:
		return "blocked"
	case b.DroppedMs != 0:
		return "dropped"
	case answer == usable.Yes:
		return "done"
	case b.Paused != "":
		return "paused"
	case b.Stopped != "":
		return "stopped"
	case answer == usable.NotAccepted:
		return "incomplete"
	case b.Started == 0:
		return "queued"
	}
	return "running"
}

// Holdup says what keeps a batch from its end, with the trusted work that it is owed if that is enough to plan for. It may be empty.
func Holdup(b *pb.Batch, heard *pb.ListWaitsResponse, clock Clock) string {
	reason := cmp.Or(b.Stopped, b.Paused, WaitingSince(b.Name, heard, clock), Unsettled(b))
	if hours := heard.GetTrustedHoursOwed()[b.Name]; hours >= 0.1 {
		reason += fmt.Sprintf("; %.1f hours of trusted work are owed", hours)
	}
	if advice := Advice(b, heard); advice != "" {
		reason += "; " + advice
	}
	return strings.TrimPrefix(reason, "; ")
}

// Advice says how a batch had better be submitted, or is empty.
func Advice(b *pb.Batch, heard *pb.ListWaitsResponse) string {
	if hours := heard.GetWouldGainByLegs()[b.Name]; hours > 0 {
		return fmt.Sprintf("its runs take %.0f hours, and trusted workers must finish each that loses its machine: submit such runs with --leg 90m", hours)
	}
	return ""
}

// Rechecking is the reason of a batch whose jobs have all ended, and that waits for recalls. For any other it is empty.
func Rechecking(b *pb.Batch) string {
	if usable.OfBatch(b) != usable.Recalled {
		return ""
	}
	return "all jobs have ended, but " + count(b.OpenRecalls, "result is", "results are") + " recalled, and may be used only after a further run"
}

// Percent says how far a batch is. The runs that are under way count too, but only outcomes can make it 100.
func Percent(b *pb.Batch, o *pb.Outlook) uint32 {
	return max(uint32(100*uint64(b.Accepted+b.BothWrong+b.Unresolved)/uint64(max(b.Jobs, 1))), min(uint32(100*o.GetShare()), 99))
}

// Unsettled says which recalls and lost outputs keep a batch from being whole, or is empty.
func Unsettled(b *pb.Batch) string {
	var parts []string
	if why := Rechecking(b); why != "" {
		parts = append(parts, why)
	}
	if b.LostOutputs > 0 {
		parts = append(parts, count(b.LostOutputs, "output", "outputs")+" lost from storage")
	}
	if b.BlockedRecalls > 0 {
		parts = append(parts, count(b.BlockedRecalls, "recall", "recalls")+" blocked, for want of a third party or of a lost input, or by an upgrade")
	}
	if len(b.RecalledSources) > 0 {
		parts = append(parts, "built on recalled results of "+strings.Join(b.RecalledSources, " and "))
	}
	return strings.Join(parts, "; ")
}

// WorkLeft says how much work a batch has left, such as "20 slot-hours", or is empty.
func WorkLeft(b *pb.Batch, heard *pb.ListWaitsResponse) string {
	switch hours := heard.GetSlotHoursLeft()[b.Name]; {
	case hours >= 10:
		return fmt.Sprintf("%.0f slot-hours", hours)
	case hours >= 0.1:
		return fmt.Sprintf("%.1f slot-hours", hours)
	}
	return ""
}
