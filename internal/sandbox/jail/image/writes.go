package image

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"
)

// A stop takes twenty times as long as a small write. So a build may name the places at which its trial made many. A stub there
// appends such a write to a buffer and goes on, if the kernel has granted that for the descriptor and for the memory that it is from.
// The kernel empties the buffer at the next stop. All of this is in the state, and nothing in it is trusted. See journal/buffered-writes.md.

const (
	// The buffer begins with how many bytes of records it has. A grant is a descriptor, and the first address and the end of some memory.
	bufferAddr, bufferBytes      = lowestAddr - 2*PageBytes, 2 * PageBytes
	grantsAddr, grants           = bufferAddr + grantBytes, 8
	grantBytes                   = 32
	recordsAddr, recordsBytes    = grantsAddr + grants*grantBytes, lowestAddr - recordsAddr
	descriptorAt, sizeAt, timeAt = 0, 4, 8
	headBytes                    = 16

	// WriteCall is the number of write, and MaxBufferedBytes is the most that a buffered one has.
	WriteCall, MaxBufferedBytes = 1, 2048
	// WriteTime is by how many nanoseconds that moves the clock, as the kernel's would.
	WriteTime = 1100

	// MaxWriters bounds the places of one image.
	MaxWriters = 16
)

// BufferWrites is an edit for [Load]. It takes addresses from [Image.WriterBefore].
func (img *Image) BufferWrites(addrs []uint64) error {
	if len(addrs) > MaxWriters {
		return errors.New("it buffers writes at too many places")
	} else if img.writerAddrs = addrs; len(addrs) > 0 {
		img.Writable = slices.Insert(img.Writable, 1, Segment{Span: Span{bufferAddr, bufferBytes}})
	}
	return nil
}

// BuffersWrites reports whether its processes have a buffer.
func (img *Image) BuffersWrites() bool { return len(img.writerAddrs) > 0 }

// WriterBefore returns the address of the instruction before a system call, if that could lead to a stub. seen is as for [Image.RoomFor].
func (img *Image) WriterBefore(call uint64, seen map[uint64][]byte) (addr uint64, ok bool) {
	const farthest = 256
	for from := call - 1; from+farthest > call; from-- {
		if _, hasRun := seen[from]; !hasRun {
			continue
		} else if block := blockFrom(img.instructionAt(from)); indexAt(block, call) > 0 {
			before := block[len(block)-2]
			return before.addr, img.suitsWriter(before)
		}
	}
	return 0, false
}

// suitsWriter wants a mov, since the check trusts some other instructions when it finds them in a stub.
func (img *Image) suitsWriter(i instruction) bool {
	isMove := i.length >= jumpBytes && i.table == 0 && !i.vex && !i.evex && (i.opcode&^7 == 0xb8 || i.opcode&^2 == 0x89)
	return isMove && string(i.code[i.length:min(len(i.code), i.length+len(syscall))]) == syscall &&
		!img.isPinned(Span{i.addr, uint64(i.length + len(syscall))}) && !(Code{Image: img}).MayReadFlags(i.end()+uint64(len(syscall)))
}

// installWriters follows the pinning. A place that does not suit is left as it is.
func (img *Image) installWriters() {
	for _, addr := range img.writerAddrs {
		if i := img.instructionAt(addr); img.suitsWriter(i) && img.divert(i, func(a *assembler) { a.bufferWrite(i) }) {
			img.writers = append(img.writers, Span{addr, uint64(i.length + len(syscall))})
		}
	}
}

// bufferWrite uses only %rcx and %r11, which a system call would spoil. Any write that it does not take goes to the program's own instruction.
// No step ends in it (see [Image.isOurs]), so the kernel never finds half a record.
func (a *assembler) bufferWrite(i instruction) {
	const below, notBelow, notEqual, above = 2, 3, 5, 7
	call, after := i.end(), i.end()+uint64(len(syscall))
	a.move(i, false)
	a.emit("\x48\x83\xf8\x01").jumpIf(notEqual, call)                                    // cmp $write, %rax
	a.emit("\x4c\x8d\x5a\xff\x49\x81\xfb").word(MaxBufferedBytes).jumpIf(notBelow, call) // lea -1(%rdx), %r11; cmp $most, %r11

	a.emit("\x89\xf9\x83\xe1\x07\xc1\xe1\x05")                                          // mov %edi, %ecx; and $grants-1, %ecx; shl $5, %ecx
	a.emit("\x39\xb9").word(grantsAddr).jumpIf(notEqual, call)                          // cmp %edi, descriptor(%rcx)
	a.emit("\x48\x3b\xb1").word(grantsAddr+8).jumpIf(below, call)                       // cmp first(%rcx), %rsi
	a.emit("\x4c\x8b\x99").word(grantsAddr+16).emit("\x49\x29\xf3").jumpIf(below, call) // mov end(%rcx), %r11; sub %rsi, %r11
	a.emit("\x49\x39\xd3").jumpIf(below, call)                                          // cmp %rdx, %r11

	a.absolute("\x8b", rcx, bufferAddr).emit("\x4c\x8d\x5c\x11\x10") // mov used, %ecx; lea head(%rcx,%rdx), %r11
	a.emit("\x49\x81\xfb").word(recordsBytes).jumpIf(above, call)    // cmp $room, %r11
	a.absolute("\x44\x89", 3, bufferAddr)                            // mov %r11d, used
	a.emit("\x89\xb9").word(recordsAddr + descriptorAt)              // mov %edi, descriptor(%rcx)
	a.emit("\x89\x91").word(recordsAddr + sizeAt)                    // mov %edx, size(%rcx)
	a.absolute(load64, rax, ClockAddr).emit("\x48\x05").word(WriteTime).absolute(store64, rax, ClockAddr)
	a.emit("\x48\x89\x81").word(recordsAddr + timeAt) // mov %rax, time(%rcx)
	// rep movsb would heed the direction flag, as Linux does not.
	again := a.emit("\x4c\x8d\x99").word(recordsAddr + headBytes).emit("\x48\x89\xd1").here() // lea data(%rcx), %r11; mov %rdx, %rcx
	a.emit("\x0f\xb6\x44\x0e\xff\x41\x88\x44\x0b\xff")                                        // again: movzbl -1(%rsi,%rcx), %eax; mov %al, -1(%r11,%rcx)
	a.emit("\x48\x83\xe9\x01").jumpIf(notEqual, again)                                        // sub $1, %rcx
	a.emit("\x48\x89\xd0")                                                                    // mov %rdx, %rax
	a.emit("\x4d\x29\xdb\x48\xb9").quad(after).emit(jump).relative(after, 0)                  // sub %r11, %r11; mov $after, %rcx
}

// A Write is one that has been buffered. The clock showed Time after it.
type Write struct {
	Descriptor uint32
	Time       uint64
	Data       []byte
}

// TakeWrites empties the buffer of a process. Their data is valid until the loop over them ends.
func TakeWrites(m Memory) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		used, _ := m.Memory(bufferAddr, 4)
		records, _ := m.Memory(recordsAddr, min(uint64(binary.LittleEndian.Uint32(used)), recordsBytes))
		clear(used)
		defer clear(records)
		for len(records) > headBytes {
			le := binary.LittleEndian
			data := records[headBytes:]
			data = data[:min(len(data), int(le.Uint32(records[sizeAt:])))]
			if !yield(Write{le.Uint32(records[descriptorAt:]), le.Uint64(records[timeAt:]), data}) {
				return
			}
			records = records[headBytes+len(data):]
		}
	}
}

// Grants say which writes a process may buffer.
type Grants [grants * grantBytes]byte

// TakeGrants leaves a process none.
func TakeGrants(m Memory) (g Grants) {
	table, _ := m.Memory(grantsAddr, uint64(len(g)))
	copy(g[:], table)
	clear(table)
	return g
}

// GiveWith gives them back, with one more, which may take the place of another.
func (g Grants) GiveWith(m Memory, descriptor uint32, from Span) {
	binary.Encode(g[descriptor%grants*grantBytes:], binary.LittleEndian, []uint64{uint64(descriptor), from.Addr, from.End()})
	table, _ := m.Memory(grantsAddr, uint64(len(g)))
	copy(table, g[:])
}
