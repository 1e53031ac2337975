package report

import (
	"fmt"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Clock words a moment, in Unix milliseconds, in its reader's zone.
type Clock func(ms int64) string

// LocalClock is for a terminal.
func LocalClock(ms int64) string { return time.UnixMilli(ms).Format("2 Jan 15:04 MST") }

// Waiting is [WaitingSince] with no time of day, for a text that is kept and so has no one reader.
func Waiting(batch string, heard *pb.ListWaitsResponse) string {
	return WaitingSince(batch, heard, nil)
}

// WaitingSince says what a running batch waits for, and who is missing since when if that is the cause. It may be empty.
func WaitingSince(batch string, heard *pb.ListWaitsResponse, clock Clock) string {
	reason := heard.GetReasons()[batch]
	if schedule.LacksParties(reason) && len(heard.Missing) > 0 {
		return reason + ". " + missing(heard.Missing, clock) + ". Have their workers started again, or add another owner with `twinstep owner add`"
	}
	return reason
}

// missing names the largest of the parties that are missing.
func missing(parties []*pb.MissingParty, clock Clock) string {
	return "Missing: " + someOf(parties, func(m *pb.MissingParty) string {
		var since string
		if m.SinceMs != 0 && clock != nil {
			since = ", since " + clock(m.SinceMs)
		}
		return fmt.Sprintf("%s (%s%s)", m.Party, count(m.Workers, "worker", "workers"), since)
	})
}

// FleetNotices returns a sentence for each thing about the fleet that an operator should see to.
func FleetNotices(fleet *pb.GetFleetResponse, clock Clock) (notices []string) {
	if len(fleet.Missing) > 0 {
		notices = append(notices, missing(fleet.Missing, clock)+".")
	}
	if len(fleet.Clones) > 0 {
		names := someOf(fleet.Clones, func(w *pb.ClonedWorker) string { return w.Owner + "/" + w.Name })
		notices = append(notices, "Cloned: "+names+". Two machines with one key lose each other's runs. Have the copy of the worker's directory removed from one.")
	}
	if len(fleet.CrashLoops) > 0 {
		names := someOf(fleet.CrashLoops, func(owner string) string { return owner })
		notices = append(notices, "Crash loop: new machines of "+names+" keep dying before they end a run, so the next ones get little work. Have their owner look at why.")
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
