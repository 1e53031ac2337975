// Package mail carries messages between the ranks of a job, which may run in parallel. What each rank gets is the same under any schedule.
//
// No rank can see whether a message has come yet. It can only wait for one, or for room to send one, and neither wait can be
// undone by a third rank. So the ranks are a Kahn network: when none of them can move, which is a standstill, they and their queues
// are the same whichever way they got there. All that has to look at a queue, such as a receive from any rank, sees it as the last standstill left it.
//
// The package knows nothing of a job's files or processes, and so cannot show one rank what another has done to those. See journal/lanes.md.
package mail

import (
	"math/bits"
	"sync"
)

const (
	// MaxRanks bounds those of a world.
	MaxRanks = 64
	// FragmentBytes is the most that a [Fragment] holds. In a queue it takes headerBytes more.
	FragmentBytes, headerBytes = 32 << 10, 256
	// The queues to one rank have about boxBytes together, until they are doubled. One has at most queueBytes of that.
	boxBytes, queueBytes = 4 << 20, 1 << 20
	maxDoublings         = 32
)

// A World is the ranks of one launch. Its methods are for standstills, and its fields with a capital letter are its part of a state.
type World struct {
	Boxes []Box // by rank
	// Wake is told of each rank whose exchange may be able to go on. Any rank's goroutine may call it.
	Wake func(rank int)
}

// A Box has what was sent to one rank.
type Box struct {
	// Settled are the fragments that were there at the last standstill, oldest first. Until the next, only the box's own rank uses them.
	Settled []Fragment
	Queues  []Queue // by sender
	// IsClosed says that its rank has ended.
	IsClosed bool
}

// A Queue bounds what one rank has sent to another.
type Queue struct {
	Doublings uint8

	mu        sync.Mutex
	fresh     []Fragment // sent since the last standstill
	usedBytes uint64     // by those, and by the sender's settled ones
	isFull    bool       // for the sender's last try
}

// A Fragment is a part of a message. Those of one message follow each other.
type Fragment struct {
	From uint8
	Tag  uint64
	// It has Size of the message's Total bytes, from Offset on.
	Offset, Size, Total uint64

	data *[]byte
	time uint64 // the sender's, until a standstill has made all clocks equal
}

// NewWorld returns one whose queues are empty.
func NewWorld(ranks int) *World {
	w := &World{Boxes: make([]Box, ranks)}
	for i := range w.Boxes {
		w.Boxes[i].Queues = make([]Queue, ranks)
	}
	return w
}

func (w *World) roomOf(q *Queue) uint64 {
	fragments := min(boxBytes/len(w.Boxes), queueBytes) / FragmentBytes
	return uint64(fragments) * (FragmentBytes + headerBytes) << q.Doublings
}

// queues yields each with its sender.
func (w *World) queues(yield func(int, *Queue) bool) {
	for to := range w.Boxes {
		for from := range w.Boxes {
			if !yield(from, &w.Boxes[to].Queues[from]) {
				return
			}
		}
	}
}

// RoomBytes returns how much the queues may hold, and how much of that is in those for which a sender waits.
func (w *World) RoomBytes() (all, full uint64) {
	for _, q := range w.queues {
		if all += w.roomOf(q); q.isFull {
			full += w.roomOf(q)
		}
	}
	return all, full
}

// Double gives twice the room to each queue for which a sender waits.
func (w *World) Double() {
	for from, q := range w.queues {
		if q.isFull {
			q.Doublings, q.isFull = q.Doublings+1, false
			w.Wake(from)
		}
	}
}

// HasFresh reports whether anything has been sent to a rank since the last standstill.
func (w *World) HasFresh(rank int) bool {
	for from := range w.Boxes {
		if len(w.Boxes[rank].Queues[from].fresh) > 0 {
			return true
		}
	}
	return false
}

// Settle begins a standstill, and ends every [Exchange]. The world then has nothing but what a state holds.
// It returns the time at which the last message since the standstill before arrives.
func (w *World) Settle() (latest uint64) {
	for to := range w.Boxes {
		box := &w.Boxes[to]
		for from := range box.Queues {
			q := &box.Queues[from]
			for _, f := range q.fresh {
				latest, f.time = max(latest, f.time), 0
				box.Settled = append(box.Settled, f)
			}
			clear(q.fresh)
			if q.fresh, q.isFull = q.fresh[:0], false; q.usedBytes == 0 {
				q.Doublings = 0
			}
		}
	}
	return latest
}

// Close drops all that has been sent to a rank, or will be.
func (w *World) Close(rank int) {
	w.Boxes[rank] = Box{Queues: make([]Queue, len(w.Boxes)), IsClosed: true}
	for from := range w.Boxes {
		w.Wake(from)
	}
}

// Recount is for a world that has been read from a state, which may be hostile. It reports whether that is sound.
func (w *World) Recount() bool {
	for to := range w.Boxes {
		box, used := &w.Boxes[to], make([]uint64, len(w.Boxes))
		for _, f := range box.Settled {
			if int(f.From) >= len(used) || f.Size > FragmentBytes {
				return false
			}
			used[f.From] += f.Size + headerBytes
		}
		for from := range box.Queues {
			q := &box.Queues[from]
			if q.usedBytes = used[from]; q.Doublings > maxDoublings || q.usedBytes > w.roomOf(q) {
				return false
			}
		}
	}
	return true
}

// Contents yields the bytes of each settled fragment. In a world that has been read from a state, the caller must fill them in.
func (w *World) Contents(yield func([]byte) bool) {
	for to := range w.Boxes {
		for i := range w.Boxes[to].Settled {
			f := &w.Boxes[to].Settled[i]
			if f.data == nil {
				f.allocate()
			}
			if f.Size > 0 && !yield(f.bytes()) {
				return
			}
		}
	}
}

// buffers are by the power of two that is their size.
var buffers [16]sync.Pool

func (f *Fragment) power() int    { return bits.Len64(max(f.Size, headerBytes/4) - 1) }
func (f *Fragment) bytes() []byte { return (*f.data)[:f.Size] }
func (f *Fragment) free()         { buffers[f.power()].Put(f.data) }

func (f *Fragment) allocate() {
	if f.data, _ = buffers[f.power()].Get().(*[]byte); f.data == nil {
		f.data = new(make([]byte, 1<<f.power()))
	}
}
