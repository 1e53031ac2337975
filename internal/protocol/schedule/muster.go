package schedule

import (
	"cmp"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// CountSlots says what the fleet's slots are doing now.
func (s *Scheduler) CountSlots() *pb.SlotCount {
	var count pb.SlotCount
	for w := range each(s, s.workers) {
		if !w.present {
			continue
		}
		// What it has been given counts, since a short run can begin and end between two reports.
		busy, all := uint32(min(w.queued, w.slots)), uint32(w.slots)
		if !s.working(w) || w.Owner == ledger.Referee { // a node's own slot counts only while it is busy
			all = busy
		}
		switch {
		case w.Trusted:
			count.TrustedBusy, count.TrustedIdle = count.TrustedBusy+busy, count.TrustedIdle+all-busy
		case !s.receiving(w) && len(w.capacity.GetStaging()) == 0:
			count.Running, count.Idle = count.Running+busy, count.Idle+all-busy
		case slices.ContainsFunc(w.queue, func(a *attempt) bool { return a.started }):
			count.Running, count.Staging = count.Running+busy, count.Staging+all-busy
		default:
			count.Staging += all
		}
	}
	return &count
}

// MissingParties returns them without their dates, the largest first.
func (s *Scheduler) MissingParties() (missing []*pb.MissingParty) {
	away, isOnline := map[string]uint32{}, map[string]bool{}
	for w := range each(s, s.workers) {
		if w.present && !w.Trusted {
			isOnline[w.Party()] = true
		} else if !w.Trusted && !w.Removed && s.ledger.MayWork(w.Worker) {
			away[w.Party()]++
		}
	}
	for _, p := range s.ledger.Parties() {
		if away[p.Name] > 0 && !isOnline[p.Name] && !p.Invited && p.Weight() > 0 {
			missing = append(missing, &pb.MissingParty{Party: p.Name, Workers: away[p.Name]})
		}
	}
	slices.SortStableFunc(missing, func(a, b *pb.MissingParty) int { return cmp.Compare(b.Workers, a.Workers) })
	return missing
}

const nobodyOnline, onePartyOnline, onePartyAble = "no worker is online", "only one party is online", "only one party has a worker that may run it"

// LacksParties reports whether the return of a missing party could end one of [Scheduler.Waits].
func LacksParties(reason string) bool {
	return reason == nobodyOnline || reason == onePartyOnline || strings.HasPrefix(reason, onePartyAble)
}
