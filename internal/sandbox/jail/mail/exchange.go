package mail

import (
	"math/bits"
	"slices"
)

// Flags of a [Transfer].
const (
	Send = 1 << iota
	// Awaited is for a receive that the exchange waits for.
	Awaited
	// Peek is for a receive that gets only the first fragment of a message, and leaves the message.
	Peek
	Done
	// Offered is for a send that its exchange need not wait for. See [Exchange.Needs].
	Offered = Peek
)

// AnyRank is the peer of a receive that takes a message from any.
const AnyRank = -1

// A Transfer is a send or a receive, laid out as the program has it. It holds all of its own progress.
type Transfer struct {
	Flags uint32
	Peer  int32
	// A receive takes a message whose tag equals its own in the bits of the mask. It then gets that message's peer and tag.
	Tag, Mask  uint64
	Addr, Size uint64
	// Moved counts the message's bytes, with any for which a receive has had no room.
	Moved uint64
}

// A Mode says which receives an exchange waits for. It always waits until its sends are in their queues.
type Mode uint64

const (
	// All waits for each that is awaited, and Any for one of those.
	All Mode = iota
	Any
	// Test is as Any, but the caller gives up at a standstill.
	Test
)

// An Exchange is one rank's call, from its start or a standstill until its end or the next standstill. One goroutine uses it at a time.
type Exchange struct {
	World *World
	Rank  int
	Mode  Mode
	// Buffers has the bytes of each transfer. If that of a receive overlaps another, they show the order in which
	// messages have come. Such an exchange may advance only at standstills.
	Transfers []Transfer
	Buffers   [][]byte
	// Arrival is the time at which its sends arrive, and Latest that of the last to arrive, among the messages that it has taken.
	Arrival, Latest uint64

	hasSeenSettled bool
	// passed counts the fresh fragments from each rank that no receive has wanted.
	passed [MaxRanks]uint32
}

// IsValid must hold before any other method is used.
func (x *Exchange) IsValid() bool {
	return x.Mode <= Test && !slices.ContainsFunc(x.Transfers, func(t Transfer) bool {
		isBad := t.Flags >= Done || t.Peer < AnyRank || int(t.Peer) >= len(x.World.Boxes) || t.Flags&Send != 0 && (t.Peer == AnyRank || t.Moved > t.Size)
		return isBad && t.Flags&Done == 0
	})
}

func (t *Transfer) isSending() bool   { return t.Flags&(Send|Done) == Send }
func (t *Transfer) isReceiving() bool { return t.Flags&(Send|Done) == 0 }
func (t *Transfer) isAwaited() bool   { return t.Flags&(Send|Done|Awaited) == Awaited }
func (t *Transfer) hasCome() bool     { return t.Flags&(Send|Done|Awaited) == Done|Awaited }

// first returns nil if no transfer passes the test.
func (x *Exchange) first(test func(*Transfer) bool) *Transfer {
	for i := range x.Transfers {
		if test(&x.Transfers[i]) {
			return &x.Transfers[i]
		}
	}
	return nil
}

// Lacks returns a transfer for which the exchange waits, which is a send if it waits for any. It returns nil if the exchange is over.
func (x *Exchange) Lacks() *Transfer { return x.lacks((*Transfer).isSending) }

// Needs is the same, but leaves out the sends that are only [Offered]. It is for standstills.
func (x *Exchange) Needs() *Transfer {
	return x.lacks(func(t *Transfer) bool { return t.isSending() && t.Flags&Offered == 0 })
}

func (x *Exchange) lacks(isSending func(*Transfer) bool) *Transfer {
	if t := x.first(isSending); t != nil || x.Mode != All && x.first((*Transfer).hasCome) != nil {
		return t
	}
	return x.first((*Transfer).isAwaited)
}

// Advance does all that can be done without waiting, and reports whether that was anything.
func (x *Exchange) Advance() (moved bool) {
	var sent, full, asked uint64 // sets of ranks
	for i := range x.Transfers {
		for t := &x.Transfers[i]; t.isSending() && full>>t.Peer&1 == 0; {
			if x.sendFragment(t, x.Buffers[i]) {
				moved, sent = true, sent|1<<t.Peer
			} else {
				full |= 1 << t.Peer
			}
		}
	}
	// Each rank is woken once, when all that it can get is there. Woken earlier, it would compete with us for the queue's lock.
	for ; sent != 0; sent &= sent - 1 {
		x.World.Wake(bits.TrailingZeros64(sent))
	}
	if !x.hasSeenSettled {
		x.hasSeenSettled, moved = true, x.takeSettled() || moved
	}
	for i := range x.Transfers {
		if t := &x.Transfers[i]; x.Mode == All && t.isAwaited() && t.Peer != AnyRank && asked>>t.Peer&1 == 0 {
			asked, moved = asked|1<<t.Peer, x.takeFresh(t.Peer) || moved
		}
	}
	return moved
}

// sendFragment reports whether the queue had room.
func (x *Exchange) sendFragment(t *Transfer, buffer []byte) bool {
	box := &x.World.Boxes[t.Peer]
	if box.IsClosed {
		t.Moved, t.Flags = t.Size, t.Flags|Done
		return true
	}
	q := &box.Queues[x.Rank]
	f := Fragment{From: uint8(x.Rank), Tag: t.Tag, Offset: t.Moved, Size: min(t.Size-t.Moved, FragmentBytes), Total: t.Size, time: x.Arrival}
	q.mu.Lock()
	q.isFull = q.usedBytes+f.Size+headerBytes > x.World.roomOf(q)
	q.mu.Unlock()
	if q.isFull {
		return false
	}
	f.allocate()
	copy(f.bytes(), buffer[f.Offset:])
	q.mu.Lock()
	q.fresh, q.usedBytes = append(q.fresh, f), q.usedBytes+f.Size+headerBytes
	q.mu.Unlock()
	if t.Moved += f.Size; t.Moved == t.Size {
		t.Flags |= Done
	}
	return true
}

// receiveFor returns the index of the first receive that matches a fragment, or -1.
func (x *Exchange) receiveFor(f Fragment) int {
	for i := range x.Transfers {
		if t := &x.Transfers[i]; t.isReceiving() && (t.Peer == AnyRank || t.Peer == int32(f.From)) && (t.Tag^f.Tag)&t.Mask == 0 && t.Moved == f.Offset {
			return i
		}
	}
	return -1
}

// deliver gives a fragment to the receive with an index, and reports whether that has used it up.
func (x *Exchange) deliver(f Fragment, index int) bool {
	t, buffer := &x.Transfers[index], x.Buffers[index]
	t.Peer, t.Tag, t.Mask, x.Latest = int32(f.From), f.Tag, ^uint64(0), max(x.Latest, f.time)
	copy(buffer[min(f.Offset, uint64(len(buffer))):], f.bytes())
	if t.Flags&Peek != 0 {
		t.Moved, t.Flags = f.Total, t.Flags|Done
		return false
	}
	if t.Moved += f.Size; t.Moved >= f.Total {
		t.Flags |= Done
	}
	f.free()
	q := &x.World.Boxes[x.Rank].Queues[f.From]
	q.mu.Lock()
	wasFull := q.isFull
	q.usedBytes -= f.Size + headerBytes
	q.mu.Unlock()
	if wasFull {
		x.World.Wake(int(f.From))
	}
	return true
}

// takeSettled offers those to every receive. Receives only get narrower, so to offer them again would change nothing.
func (x *Exchange) takeSettled() (moved bool) {
	box := &x.World.Boxes[x.Rank]
	seen, kept := 0, 0
	for wants := x.first((*Transfer).isReceiving) != nil; wants && seen < len(box.Settled); seen++ {
		f, isUsed := box.Settled[seen], false
		if i := x.receiveFor(f); i >= 0 {
			isUsed, moved = x.deliver(f, i), true
			wants = x.first((*Transfer).isReceiving) != nil
		}
		if !isUsed {
			box.Settled[kept], kept = f, kept+1
		}
	}
	copy(box.Settled[seen-kept:], box.Settled[:kept])
	clear(box.Settled[:seen-kept])
	box.Settled = box.Settled[seen-kept:]
	return moved
}

// takeFresh offers one rank's fresh fragments, in order. It goes on only while the exchange must wait for that very rank. So it
// looks at no fragment without which the exchange could have ended, and what it does with each depends only on that rank's earlier ones.
func (x *Exchange) takeFresh(from int32) (moved bool) {
	q := &x.World.Boxes[x.Rank].Queues[from]
	for x.first(func(t *Transfer) bool { return t.isAwaited() && t.Peer == from }) != nil {
		at, index := int(x.passed[from]), -1
		var f Fragment
		q.mu.Lock()
		isThere := at < len(q.fresh)
		if isThere {
			f = q.fresh[at]
			index = x.receiveFor(f)
		}
		q.mu.Unlock()
		if !isThere || index >= 0 && x.Transfers[index].Peer == AnyRank { // which of its senders was first must wait for a standstill
			break
		}
		if moved = moved || index >= 0; index < 0 || !x.deliver(f, index) {
			x.passed[from]++
			continue
		}
		q.mu.Lock()
		copy(q.fresh[1:], q.fresh[:at])
		q.fresh[0], q.fresh = Fragment{}, q.fresh[1:]
		q.mu.Unlock()
	}
	return moved
}
