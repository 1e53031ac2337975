package image

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
)

// A stub is code of ours that runs in place of some of the program's. This file writes
// stubs, finds room for them, and makes the program jump to them.

const (
	jump, jumpBytes = "\xe9", 5
	trap            = "\xcc" // int3
	// A jump reaches 2 GiB each way. A stub that is this near can also reach what the code around its site refers to.
	nearBytes = 1 << 29

	rax, rcx, rdx = 0, 1, 2
)

// An assembler collects the code of a stub that will be at addr.
type assembler struct {
	addr  uint64
	code  []byte
	clock Clock
	// hasEstimates says that the image has the tables of estimates.go.
	hasEstimates bool
	// failed says that the code would not work at this address.
	failed bool
}

func (a *assembler) emit(code string) *assembler {
	a.code = append(a.code, code...)
	return a
}

// here returns the address of the next byte.
func (a *assembler) here() uint64 { return a.addr + uint64(len(a.code)) }

func (a *assembler) quad(n uint64) *assembler { return a.word(uint32(n)).word(uint32(n >> 32)) }

func (a *assembler) word(n uint32) *assembler {
	a.code = binary.LittleEndian.AppendUint32(a.code, n)
	return a
}

// absolute adds an instruction whose operands are a register and a fixed address below 2 GiB.
func (a *assembler) absolute(opcode string, register byte, addr uint32) *assembler {
	a.code = append(a.emit(opcode).code, register&7<<3|4, 0x25)
	return a.word(addr)
}

// relative adds the distance to a target, from the end of an instruction that has this many more bytes.
func (a *assembler) relative(target uint64, moreBytes int) *assembler {
	distance := int64(target - a.addr - uint64(len(a.code)+4+moreBytes))
	a.failed = a.failed || distance != int64(int32(distance))
	return a.word(uint32(distance))
}

// conditionalJump returns the long form of a jump, given the last byte of either form's opcode.
func conditionalJump(opcode byte) string { return string([]byte{0x0f, 0x80 | opcode&0x0f}) }

func (a *assembler) jumpIf(opcode byte, target uint64) {
	a.emit(conditionalJump(opcode)).relative(target, 0)
}

// skip adds some code, and before it a short jump over it.
func (a *assembler) skip(opcode string, skipped assembler) {
	a.code = append(append(a.emit(opcode).code, byte(len(skipped.code))), skipped.code...)
}

// operands adds all that follows an instruction's opcode, with this register in place of its own.
func (a *assembler) operands(i instruction, register byte) {
	a.code = append(a.code, i.modRM&0xc7|register&7<<3)
	rest := i.code[i.modRMAt+1 : i.length]
	if i.modRM&0xc7 == 0x05 { // an address that is relative to the instruction
		a.relative(i.end()+uint64(int32(binary.LittleEndian.Uint32(rest))), len(rest)-4)
		rest = rest[4:]
	}
	a.code = append(a.code, rest...)
}

// place puts a stub at the first free address from first to last. It returns nil if there is none.
func (img *Image) place(first, last int64, write func(*assembler)) *assembler {
	trial := assembler{clock: img.Clock}
	write(&trial)
	s := Span{uint64(max(first, lowestAddr)), uint64(len(trial.code))}
	i := sort.Search(len(img.taken), func(i int) bool { return img.taken[i].End() > s.Addr })
	for ; i < len(img.taken) && img.taken[i].Addr < s.End() && int64(s.Addr) <= last; i++ {
		s.Addr = img.taken[i].End()
	}
	stub := &assembler{addr: s.Addr, clock: img.Clock}
	if write(stub); stub.failed || int64(s.Addr) > last || s.End() > heapAddr {
		return nil
	}
	if i > 0 && img.taken[i-1].End() == s.Addr {
		img.taken[i-1].Size += s.Size
	} else {
		img.taken = slices.Insert(img.taken, i, s)
	}
	img.stubs, img.stubBytes = append(img.stubs, stub), img.stubBytes+s.Size
	return stub
}

func (img *Image) placeNear(addr uint64, write func(*assembler)) *assembler {
	return img.place(int64(addr)-nearBytes, int64(addr)+nearBytes, write)
}

// divert makes an instruction jump to a new stub, and reports whether it could.
//
// Most instructions that need a stub are shorter than a jump. The next instruction cannot
// make room, because the program may jump to it in a way that we cannot see. So the jump
// overlaps the following bytes and leaves them as they are: they become the high bytes of
// its distance, and the stub is put wherever that leads. If the place is taken, a prefix
// before the jump brings other bytes into the distance. (This is called instruction punning.)
// The following bytes must therefore never change afterwards.
func (img *Image) divert(i instruction, write func(*assembler)) bool {
	const prefix = "\x2e" // it does nothing
	head := jump
	for ; len(head) <= min(i.length, jumpBytes-1) && len(head)+4 <= len(i.code); head = prefix + head {
		from, freeBytes := i.addr+uint64(len(head)+4), i.length-len(head)
		var stub *assembler
		if freeBytes >= 4 {
			stub = img.placeNear(from, write)
		} else {
			choices := int32(1) << (8 * freeBytes)
			first := int64(from) + int64(int32(binary.LittleEndian.Uint32(i.code[len(head):]))&-choices)
			stub = img.place(first, first+int64(choices)-1, write)
		}
		if stub != nil {
			copy(i.code[:i.length], (&assembler{addr: i.addr}).emit(head).relative(stub.addr, 0).code)
			return true
		}
	}
	return false
}

// mapStubs adds the pages that hold the stubs to the image's code.
func (img *Image) mapStubs() {
	slices.SortFunc(img.stubs, func(a, b *assembler) int { return cmp.Compare(a.addr, b.addr) })
	var s *Segment
	for _, stub := range img.stubs {
		if page := stub.addr &^ (PageBytes - 1); s == nil || page > s.End() {
			img.Code = append(img.Code, Segment{Span: Span{Addr: page}, DataAddr: page, Executable: true})
			s = &img.Code[len(img.Code)-1]
		}
		gap := make([]byte, int(stub.addr-s.Addr)-len(s.Data))
		s.Data = append(append(s.Data, gap...), stub.code...)
		s.Size = RoundUp(uint64(len(s.Data)))
	}
	slices.SortFunc(img.Code, func(a, b Segment) int { return cmp.Compare(a.Addr, b.Addr) })
	img.stubs = nil
}
