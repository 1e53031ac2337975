package schedule

import (
	"cmp"
	"slices"
	"strings"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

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
