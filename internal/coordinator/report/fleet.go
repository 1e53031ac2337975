package report

import (
	"fmt"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Waiting says what a running batch waits for, and who is missing if that is the cause. It may be empty.
func Waiting(batch string, heard *pb.ListWaitsResponse) string {
	reason := heard.GetReasons()[batch]
	if schedule.LacksParties(reason) && len(heard.Missing) > 0 {
		return reason + ". " + Missing(heard.Missing) + ". Have their workers started again, or add another owner with `twinstep owner add`"
	}
	return reason
}

// Missing names the largest of the parties that are missing, and says since when.
func Missing(parties []*pb.MissingParty) string {
	return "Missing: " + someOf(parties, func(m *pb.MissingParty) string {
		var since string
		if m.SinceMs != 0 {
			since = ", since " + time.UnixMilli(m.SinceMs).Format("2 Jan 15:04 MST")
		}
		return fmt.Sprintf("%s (%s%s)", m.Party, count(m.Workers, "worker", "workers"), since)
	})
}

// FleetNotices returns a sentence for each thing about the fleet that an operator should see to.
func FleetNotices(fleet *pb.GetFleetResponse) (notices []string) {
	if len(fleet.Missing) > 0 {
		notices = append(notices, Missing(fleet.Missing)+".")
	}
	if len(fleet.Clones) > 0 {
		names := someOf(fleet.Clones, func(w *pb.ClonedWorker) string { return w.Owner + "/" + w.Name })
		notices = append(notices, "Cloned: "+names+". Two machines with one key lose each other's runs. Have the copy of the worker's directory removed from one.")
	}
	return notices
}

func someOf[T any](all []T, name func(T) string) string {
	const few = 3
	var names []string
	for _, each := range all[:min(few, len(all))] {
		names = append(names, name(each))
	}
	if len(all) > few {
		names = append(names, fmt.Sprintf("and %d more", len(all)-few))
	}
	return strings.Join(names, ", ")
}
