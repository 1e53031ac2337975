package kernel

import (
	"encoding/binary"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail/mail"
)

// Our MPI holds a send back until the program next waits, so that a whole exchange of halos is one call. But the program may
// first sleep, compute or poll a file, while another rank waits for the message. So the library shows us the sends that it
// holds, and each standstill makes them. They keep their progress in its memory. See journal/held-sends.md.

// heldSends says where a process has their number, in 8 bytes, and then their array. A lane has at most one such process.
type heldSends struct {
	process uint32 // zero for none. A child has a copy of the array, which must not be sent again.
	addr    uint64
	// newsAddr, unless it is zero, has a byte for each of the following. By those the library knows when it may answer tests by itself.
	newsAddr uint64
}

const hasMail, hasCalled = 0, 1

// holder returns the memory of that process, or nil.
func (l *Lane) holder() *addressSpace {
	if i := slices.IndexFunc(l.processes, func(p *Process) bool { return p.group.id == l.held.process }); i >= 0 {
		return l.processes[i].mm
	}
	return nil
}

// tell is for a standstill. It ignores a bad address.
func (l *Lane) tell(news uint64) {
	if mm := l.holder(); mm != nil && l.held.newsAddr != 0 {
		if mark, ok := mm.usable(l.held.newsAddr+news, 1, true); ok {
			mark[0] = 1
		}
	}
}

// sendHeld is for a standstill. It reports whether it has sent anything.
func (l *Lane) sendHeld() (bool, error) {
	const countBytes = 8
	mm := l.holder()
	if mm == nil {
		return false, nil
	}
	word, ok := mm.usable(l.held.addr, countBytes, false)
	if !ok {
		return false, spoiledSends()
	}
	count := binary.LittleEndian.Uint64(word)
	if count == 0 {
		return false, nil
	}
	x, err := readExchange(mm, l.world.World, l.rank, l.held.addr+countBytes, count, mail.All)
	if err != nil {
		return false, err
	} else if slices.ContainsFunc(x.Transfers, func(t mail.Transfer) bool { return t.Flags&mail.Send == 0 }) {
		return false, spoiledSends()
	}
	moved := x.Advance()
	l.chargeCopy(x.store() + count*transferBytes)
	return moved, nil
}

func spoiledSends() error {
	return failure("it has spoiled MPI's list of its sends: look for a stray pointer")
}
