package kernel

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/mail"
)

// privateCalls answers those calls of a lane that need not wait for a standstill, while other lanes run.
//
// If one of them could see or change anything of another lane's, two honest workers would differ. So this type has no way to
// the job, its files or its processes, which a test checks: even its address space has lost its file system until the next standstill.
// Nor does it ever fail. It leaves all that is unusual to a standstill.
type privateCalls struct {
	mm    *addressSpace // of the running process
	world *mail.World
	rank  int
	// isShut leaves every new call to a standstill.
	isShut bool
	// The address space may use up to limitBytes, and has used mostBytes.
	limitBytes, mostBytes uint64
	// exchange is the one in which the process waits, if any.
	exchange *exchange
	// copiedBytes are those of the exchanges that it has ended.
	copiedBytes uint64
	hasAnswered bool
}

// answer reports whether the call is over.
func (c *privateCalls) answer(r *jail.Registers) bool {
	switch {
	case c.isShut:
		return false
	case r.Orig_rax == exchangeCall:
		if x, err := readExchange(c.mm, c.world, c.rank, r.Rdi, r.Rsi, modeOf(r)); err == nil && x.isApart() && c.mm.dropFlags(r) == nil {
			c.exchange = x
		}
		return c.exchange != nil && c.advance(r)
	}
	result, ok := c.changeMemory(nameOf(r.Orig_rax), argumentsIn(r))
	if ok {
		r.Rax, c.mm.forbidden, c.mostBytes = result, nil, max(c.mostBytes, c.mm.usedBytes())
		c.hasAnswered = true
	}
	return ok
}

// advance reports whether the exchange is over. Until then, only the buffers show how often it has been tried.
func (c *privateCalls) advance(r *jail.Registers) bool {
	if c.exchange.Advance(); c.exchange.Lacks() != nil {
		return false
	}
	r.Rax, c.copiedBytes, c.exchange = 0, c.copiedBytes+c.exchange.store(), nil
	c.hasAnswered = true
	return true
}

// changeMemory answers what malloc and free ask for.
func (c *privateCalls) changeMemory(call string, a arguments) (result uint64, ok bool) {
	const readAndWrite, privateAndAnonymous = 3, 0x22
	mm := c.mm
	spare := c.limitBytes - min(mm.usedBytes(), c.limitBytes)
	switch span := (image.Span{Addr: a[0], Size: image.RoundUp(a[1])}); {
	case len(mm.forbiddenPages()) > maxForbidden/2: // it may soon count as having all memory
	case call == "brk" && a[0] <= mm.Break+spare&^(image.PageBytes-1):
		return mm.brk(a[0]), true
	case call == "mmap" && a[2] == readAndWrite && a[3] == privateAndAnonymous && a[5] == 0 && span.Size-1 < spare:
		addr, err := mm.allocate(span.Size)
		return addr, err == nil && mm.mprotect(addr, span.Size, readAndWrite) == nil
	case call == "munmap" && mm.image.Heap.Holds(a[0], a[1]) && !slices.ContainsFunc(mm.Shared, func(m mapping) bool { return m.part(span.Addr, span.End()).Size > 0 }):
		return 0, mm.munmap(a[0], a[1]) == nil
	}
	return 0, false
}

const (
	maxTransfers  = 4096
	transferBytes = uint64(unsafe.Sizeof(mail.Transfer{}))
)

// An exchange is a call that sends and receives any number of messages. Its arguments are an array of [mail.Transfer], their number, and a [mail.Mode].
type exchange struct {
	mail.Exchange
	memory Memory
	// array is read once, and written once.
	array      []byte
	movedBytes uint64 // when it was read
}

func modeOf(r *jail.Registers) mail.Mode { return mail.Mode(uint32(r.Rdx)) }

// unaskedTests returns how many tests the library has answered by itself, since its last exchange.
func unaskedTests(r *jail.Registers) uint64 { return uint64(uint16(r.Rdx >> 32)) }

func readExchange(mm *addressSpace, world *mail.World, rank int, addr, count uint64, mode mail.Mode) (*exchange, error) {
	if count > maxTransfers {
		return nil, failure("it has more than %d sends and receives open at once", maxTransfers)
	}
	array, ok := mm.usable(addr, count*transferBytes, true)
	x := &exchange{memory: mm.memory, array: array, Exchange: mail.Exchange{
		World: world, Rank: rank, Mode: mode, Transfers: make([]mail.Transfer, count), Buffers: make([][]byte, count), Arrival: image.PassTime(mm.memory, 0) + travelTime,
	}}
	if copy(x.transferBytes(), array); !ok || !x.IsValid() {
		return nil, failure("it asked for an exchange of messages that makes no sense: look for a rank that does not exist, or a stray pointer")
	}
	for i, t := range x.Transfers {
		if x.movedBytes += min(t.Moved, t.Size); t.Flags&mail.Done != 0 {
			continue
		} else if x.Buffers[i], ok = mm.usable(t.Addr, t.Size, t.Flags&mail.Send == 0); !ok {
			return nil, failure("it gave MPI a buffer that it may not use itself: look for a stray pointer, or a count that is too large")
		}
	}
	return x, nil
}

func (x *exchange) transferBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(x.Transfers))), uint64(len(x.Transfers))*transferBytes)
}

// isApart reports whether no buffer that it writes to overlaps another.
func (x *exchange) isApart() bool {
	var room [8]mail.Transfer
	open := room[:0]
	for i, t := range x.Transfers {
		if len(x.Buffers[i]) > 0 {
			open = append(open, t)
		}
	}
	slices.SortFunc(open, func(a, b mail.Transfer) int { return cmp.Compare(a.Addr, b.Addr) })
	var used, written uint64 // the ends of the buffers so far
	for _, t := range open {
		writes := t.Flags&mail.Send == 0
		if t.Addr < written || writes && t.Addr < used {
			return false
		} else if used = max(used, t.Addr+t.Size); writes {
			written = used
		}
	}
	return true
}

// store shows the program how far the exchange has got. It returns the bytes that it has moved.
func (x *exchange) store() (movedBytes uint64) {
	copy(x.array, x.transferBytes())
	workUntil(x.memory, x.Latest) // a real MPI spins
	for _, t := range x.Transfers {
		movedBytes += min(t.Moved, t.Size)
	}
	return movedBytes - x.movedBytes
}
