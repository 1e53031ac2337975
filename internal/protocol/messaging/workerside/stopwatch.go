package workerside

import (
	"slices"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ownUses counts the uses of a slot that a worker can tell by itself.
const ownUses = pb.SlotUse_SLOT_USE_IDLE_CONNECTION + 1

// A stopwatch gives every moment of every slot to one use. Reports carry its totals, so a lost one loses nothing,
// and a run counts in full though it begins and ends between two of them.
type stopwatch struct {
	at    time.Time // zero until the first stream
	slots [ownUses]uint32
	spent [ownUses]time.Duration
}

func (s *stopwatch) runUntil(now time.Time) {
	if !s.at.IsZero() {
		for use, slots := range s.slots {
			s.spent[use] += time.Duration(slots) * now.Sub(s.at)
		}
	}
	s.at = now
}

// reset leaves the time until now to the node that has counted it.
func (s *stopwatch) reset(now time.Time) { s.at, s.spent = now, [ownUses]time.Duration{} }

func (s *stopwatch) read() *pb.Stopwatch {
	w := &pb.Stopwatch{SpentUs: make([]uint64, ownUses), SlotsNow: slices.Clone(s.slots[:])}
	for use, spent := range s.spent {
		w.SpentUs[use] = uint64(spent.Microseconds())
	}
	return w
}

// lap charges the time since the last event, and says what each slot does until the next.
func (a *Planner) lap(now time.Time) {
	s := &a.stopwatch
	if s.at.IsZero() && !a.link.up {
		return
	}
	s.runUntil(now)
	s.slots = [ownUses]uint32{}
	free := a.cfg.Slots
	give := func(use pb.SlotUse, slots int) {
		slots = min(slots, free)
		s.slots[use], free = s.slots[use]+uint32(slots), free-slots
	}
	giveRest := func(use pb.SlotUse, is bool) {
		if is {
			give(use, free)
		}
	}
	testing := countOf(a.probes, func(p *probe) bool { return p.run != None })
	give(pb.SlotUse_SLOT_USE_IDLE_ADMISSION, testing)
	give(pb.SlotUse_SLOT_USE_COMPUTING, a.cfg.Slots-a.freeSlots()-testing+a.count(lent))
	if free == 0 {
		return
	}
	// These go on beside the slots. Each counts only if it leaves one empty.
	give(pb.SlotUse_SLOT_USE_ANSWERING, a.count(replying))
	if a.count(fetching) > 0 {
		give(pb.SlotUse_SLOT_USE_FETCHING, countOf(a.wanted, func(t *attempt) bool { return t.queued() && t.lacksInput() }))
	}
	giveRest(pb.SlotUse_SLOT_USE_FETCHING, slices.ContainsFunc(a.stages, func(s *stage) bool { return s.work != None && !s.order.Wait }))
	if a.count(uploading) > 0 {
		give(pb.SlotUse_SLOT_USE_UPLOADING, countOf(a.questions, func(q *question) bool { return !q.sendable() && q.reply == None }))
	}
	give(pb.SlotUse_SLOT_USE_IDLE_DISK, a.count(syncing))
	giveRest(pb.SlotUse_SLOT_USE_IDLE_MEMORY, a.crowded)
	giveRest(pb.SlotUse_SLOT_USE_IDLE_WITHHELD, a.wantsNoWork())
	giveRest(pb.SlotUse_SLOT_USE_IDLE_CONNECTION, !a.link.up)
	giveRest(pb.SlotUse_SLOT_USE_IDLE_TURN_TO_FETCH, a.awaitsStaging())
	giveRest(pb.SlotUse_SLOT_USE_IDLE_ADMISSION, len(a.probes) > 0)
	give(pb.SlotUse_SLOT_USE_UNSPECIFIED, free)
}

func countOf[T any](items []T, matches func(T) bool) (n int) {
	for _, item := range items {
		if matches(item) {
			n++
		}
	}
	return n
}
