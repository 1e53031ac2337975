package explain

import (
	"cmp"
	"slices"
	"strings"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// MissingParties returns them without their dates, the largest first.
func (s Status) MissingParties() (missing []*pb.MissingParty) {
	away, isOnline := map[string]uint32{}, map[string]bool{}
	for _, w := range s.Workers {
		if w.Present && !w.Trusted {
			isOnline[w.PartyName] = true
		} else if !w.Trusted && !w.Removed && w.MayWork {
			away[w.PartyName]++
		}
	}
	for _, p := range s.Roll {
		if away[p.Name] > 0 && !isOnline[p.Name] && !p.Invited && p.Weight > 0 {
			missing = append(missing, &pb.MissingParty{Party: p.Name, Workers: away[p.Name]})
		}
	}
	slices.SortStableFunc(missing, func(a, b *pb.MissingParty) int { return cmp.Compare(b.Workers, a.Workers) })
	return missing
}

const nobodyOnline, onePartyOnline, onePartyAble = "no worker is online", "only one party is online", "only one party has a worker that may run it"

// LacksParties reports whether the return of a missing party could end one of [Status.Waits].
func LacksParties(reason string) bool {
	return reason == nobodyOnline || reason == onePartyOnline || strings.HasPrefix(reason, onePartyAble)
}

// Present returns the slots of each worker that is in touch, by id.
func (s Status) Present() map[uint32]uint32 {
	present := map[uint32]uint32{}
	for _, w := range s.Workers {
		if w.Present {
			present[w.Id] = uint32(w.Slots)
		}
	}
	return present
}

// Muster is [Status.Present], with what else the leader knows of those workers.
func (s Status) Muster() *ledgerpb.ListPresentResponse {
	m := &ledgerpb.ListPresentResponse{Slots: s.Present(), SetAside: map[uint32]uint32{}, InCrashLoop: map[uint32]bool{}}
	for _, o := range s.Owners {
		for _, w := range o.Dead {
			m.InCrashLoop[w.Id] = true
		}
	}
	for _, w := range s.Active {
		if w.Present && w.IsOnProbation() {
			m.InCrashLoop[w.Id] = true
		}
		for _, a := range w.Queue {
			if a.SetAside && w.Present {
				m.SetAside[w.Id]++
			}
		}
	}
	return m
}

// CrashLoops returns the owners whose new machines keep dying, by name.
func (s Status) CrashLoops() (owners []string) {
	for name, o := range s.Owners {
		if len(o.Dead) > 0 {
			owners = append(owners, name)
		}
	}
	slices.Sort(owners)
	return owners
}
