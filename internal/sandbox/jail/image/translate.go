package image

import (
	"encoding/binary"
	"iter"
	"sort"
)

// A Translator runs a process on copies of its code that count their instructions. It copies a
// block only when the program gets there. So it needs to know nothing about the code beforehand,
// and no loop escapes it, whether that goes through a table, a pointer or a library loaded late.
//
// The program cannot tell. Its own code stays as it is, its stack holds its own return addresses,
// and the copies keep their values outside its memory. For a system call or a trap they jump
// to the program's own instruction. So a state is the same whether or not it was reached in
// translation, and how far a count goes depends only on the state from which it began.
//
// The process can write to some of the translator's memory, so nothing that is read from there is trusted.
type Translator struct {
	img     *Image
	process Sealer
	memory  []byte // the image's Translation, as the process has it
	base    uint64 // its address
	// tallied says whether each block also counts its own runs.
	tallied bool

	out     assembler           // the code that has not been copied to memory yet
	blocks  map[uint64]uint32   // the offset of each block's copy, by its address
	order   []Block             // those, in the order of their tallies
	buckets map[uint16]uint32   // what the table of indirect targets should hold
	exits   map[uint32]exit     // by the offset after their trap
	origins []origin            // in order of offset
	doors   map[uint64][]uint32 // by the page of generated code that their copies were made from
}

// An exit is a trap in the copies.
type exit struct {
	// target is where the program goes on.
	target uint64
	// distanceAt is the offset of the distance of the jump that leads to the trap.
	distanceAt uint32
	kind       exitKind
}

type exitKind uint8

const (
	// toLink is for a target that had no copy yet.
	toLink exitKind = iota
	// toCopyAgain is for code that the program has changed.
	toCopyAgain
	// toStop and toStopKeepingFlags are for a count that has run out.
	toStop
	toStopKeepingFlags
	// toAnswer is for generated code that asks about the processor.
	toAnswer
	// toRefuse is for a checking translation.
	toRefuse
)

// An origin says that the copies from this offset on stand for the program's code from this address on.
type origin struct {
	offset uint32
	addr   uint64
	// isStub says that they all stand for one instruction.
	isStub bool
}

// The translator's memory is near enough to the libraries for a copy to reach their data. These are offsets in it.
const (
	translationAddr = movableAddr - 256<<20

	leftAt, savedRAXAt, savedRCXAt, savedRDXAt, jumpedFromAt, undefinedAt = 0, 8, 16, 24, 32, 40

	tableAt          = PageBytes
	talliesAt        = tableAt + 4<<16
	codeAt           = talliesAt + 8*maxBlocks
	translationBytes = codeAt + 32<<20

	maxBlocks = 1 << 19
	// Blocks that follow each other are copied together, up to maxRunBytes and then one more.
	maxRunBytes, maxBlockBytes = 4 << 10, 64 * maxBlockLength
)

// TranslatorsData returns the parts of [Image.Translation] that the process may write to. If it could change the
// copies, what it did in one step could spoil a later one, in which a checking translation would find nothing.
func (img *Image) TranslatorsData() []Span {
	return []Span{{img.Translation.Addr, tableAt}, {img.Translation.Addr + talliesAt, codeAt - talliesAt}}
}

// NewTranslator takes the memory of a process's [Image.Translation].
func NewTranslator(img *Image, process Sealer, memory []byte, tallied bool) *Translator {
	t := &Translator{img: img, process: process, memory: memory, base: img.Translation.Addr, tallied: tallied}
	t.Forget()
	return t
}

// Forget drops all the copies.
func (t *Translator) Forget() {
	clear(t.memory[tableAt : talliesAt+8*len(t.order)])
	t.blocks, t.buckets, t.exits, t.order, t.origins = map[uint64]uint32{}, map[uint16]uint32{}, map[uint32]exit{}, nil, nil
	t.out, t.doors = assembler{addr: t.base + codeAt}, map[uint64][]uint32{}
	// An indirect jump comes here if the table does not lead to its target, which is in %rax.
	t.out.emit(trap)
	t.flush()
}

// Bytes returns the size of the copies.
func (t *Translator) Bytes() uint64 { return uint64(t.offset() - codeAt) }

func (t *Translator) offset() uint32 { return uint32(t.out.here() - t.base) }

func (t *Translator) flush() {
	copy(t.memory[t.out.addr-t.base:], t.out.code)
	t.out = assembler{addr: t.out.here(), code: t.out.code[:0]}
}

func (t *Translator) word(offset int) uint64 { return binary.LittleEndian.Uint64(t.memory[offset:]) }

// Allow lets the process run this many more instructions. It stops a little later, where its flags are dead.
func (t *Translator) Allow(instructions int64) {
	binary.LittleEndian.PutUint64(t.memory[leftAt:], uint64(instructions))
}

// Left returns how many of those are left.
func (t *Translator) Left() int64 { return int64(t.word(leftAt)) }

// A Block is one that has been copied. If it is generated code and has a tally, Page is what it was copied from.
type Block struct {
	Addr uint64
	Page []byte
}

// Tallies yields how often each block has run since the last call.
func (t *Translator) Tallies() iter.Seq2[Block, uint64] {
	return func(yield func(Block, uint64) bool) {
		for n, block := range t.order {
			if runs := t.word(talliesAt + 8*n); runs > 0 {
				if clear(t.memory[talliesAt+8*n:][:8]); !yield(block, runs) {
					return
				}
			}
		}
	}
}

// Enter returns the address at which the process should go on, if the program is at addr.
func (t *Translator) Enter(addr uint64) uint64 {
	if t.img.Translation.Holds(addr, 1) || !IsCanonical(addr) {
		return addr
	}
	t.makeRoom()
	offset, ok := t.blocks[addr]
	if !ok {
		offset = t.translate(addr)
	}
	return t.base + uint64(offset)
}

// IsCanonical reports whether every processor takes this for an address.
func IsCanonical(addr uint64) bool { return int64(addr) == int64(addr<<16)>>16 }

// Trapped are the registers of a process that has trapped in a copy.
type Trapped struct{ Rip, Rax, Rcx, Rdx, Eflags *uint64 }

// An Outcome says why it did.
type Outcome int

const (
	// GoesOn is for a jump to code that had no copy yet.
	GoesOn Outcome = iota
	// Spent is for a count that has run out.
	Spent
	// Crashed is for a jump to no address, or for a trap that is not the translator's.
	Crashed
	// Asks is for an instruction that the parent must answer. See [Translator.Substitute].
	Asks
	// Refused is for something that may not be the same on every machine. See checking.go.
	Refused
)

// AfterTrap deals with a trap in a copy. Unless the process goes on, it leaves the registers as the program has them.
func (t *Translator) AfterTrap(r Trapped) Outcome {
	const auxiliaryCarry = 0x10
	offset := uint32(*r.Rip - t.base)
	e, ok := t.exits[offset]
	switch {
	case offset == codeAt+uint32(len(trap)):
		target := *r.Rax
		*r.Rax, *r.Rcx, *r.Rdx = t.word(savedRAXAt), t.word(savedRCXAt), t.word(savedRDXAt)
		if !IsCanonical(target) { // a processor blames the jump
			*r.Rip = t.Origin(t.base + uint64(uint32(t.word(jumpedFromAt))))
			return Crashed
		}
		*r.Rip = t.Enter(target)
		t.addToTable(target)
	case !ok:
		return Crashed
	case e.kind == toRefuse, e.kind == toStopKeepingFlags && t.keepsUndefinedFlag():
		*r.Rip = e.target
		return Refused
	case e.kind == toAnswer:
		*r.Rip = e.target
		return Asks
	case e.kind == toStop:
		*r.Rip, *r.Eflags = e.target, *r.Eflags&^ArithmeticFlags
		return Spent
	case e.kind == toStopKeepingFlags:
		*r.Rip, *r.Eflags = e.target, *r.Eflags&^auxiliaryCarry // which is often undefined, and which no jump can test
		return Spent
	case t.makeRoom():
		*r.Rip = t.Enter(e.target)
	case e.kind == toLink:
		*r.Rip = t.Enter(e.target)
		t.link(e.distanceAt, *r.Rip)
	default:
		// Other copies lead to the first copy of this code, so that one leads on to the newest.
		first := t.blocks[e.target]
		*r.Rip = t.base + uint64(t.translate(e.target))
		copy(t.memory[first:], jump)
		t.link(first+uint32(len(jump)), *r.Rip)
	}
	return GoesOn
}

// link leads the jump that has its distance at this offset to an address, if that is in a copy.
func (t *Translator) link(distanceAt uint32, addr uint64) {
	if t.img.Translation.Holds(addr, 1) {
		binary.LittleEndian.PutUint32(t.memory[distanceAt:], uint32(addr-t.base)-distanceAt-4)
	}
}

// makeRoom drops all the copies, and reports that it did, unless there is room for another run of blocks.
func (t *Translator) makeRoom() bool {
	full := t.offset()+4*(maxRunBytes+maxBlockBytes) > translationBytes || len(t.order)+maxRunBytes > maxBlocks
	if full {
		t.Forget()
	}
	return full
}

// Origin returns the address of the program's instruction whose copy has faulted at this address.
func (t *Translator) Origin(addr uint64) uint64 {
	offset := uint32(addr - t.base)
	n := sort.Search(len(t.origins), func(n int) bool { return t.origins[n].offset > offset })
	if n == 0 || !t.img.Translation.Holds(addr, 1) {
		return addr
	} else if t.origins[n-1].isStub {
		return t.origins[n-1].addr
	}
	return t.origins[n-1].addr + uint64(offset-t.origins[n-1].offset)
}

// standsFor notes that the next instruction does what the program's at addr does.
func (t *Translator) standsFor(addr uint64) *assembler {
	if n := len(t.origins); n == 0 || t.origins[n-1].isStub || t.origins[n-1].addr+uint64(t.offset()-t.origins[n-1].offset) != addr {
		t.origins = append(t.origins, origin{offset: t.offset(), addr: addr})
	}
	return &t.out
}

// codeFrom returns what the process would run at an address. It is fixed unless the program can write to it.
func (t *Translator) codeFrom(addr uint64) (code []byte, fixed bool) {
	if t.img.IsGenerated(addr) {
		page, at := t.generatedAt(addr)
		return page[at:], true
	}
	if n := Find(t.img.Writable, addr); n >= 0 && t.img.Writable[n].Executable {
		code, _ = t.process.Memory(addr, t.img.Writable[n].End()-addr)
		return code, false
	}
	return t.img.Constant(addr), true
}
