package image

import "slices"

// This file copies generated code. Each block is made from one page, or it is one instruction that lies on two.
// Every way to its copy leads through a door, which is shut when such a page changes, and then leads to a new copy.
//
// A block that is running is never made stale, because no instruction may write to a page on which it lies. So it
// runs to its end however the other pages change, and what it counts does not depend on which copies there were.

// A Sealer is the process of a [Translator].
type Sealer interface {
	Memory
	// Seal returns a page of the heap, or nil if the program may not run it. That answer holds until [Translator.Retire].
	Seal(page uint64) []byte
}

const (
	openDoor = "\x0f\x1f\x44\x00\x00" // a nop that is as long as a jump

	longestInstruction = 15
)

// Retire shuts the doors of the copies that were made from a page.
func (t *Translator) Retire(page uint64) {
	for _, door := range t.doors[page] {
		copy(t.memory[door:], trap)
	}
	delete(t.doors, page)
}

// generatedAt returns the page of the instruction at an address, and some of the next if the instruction may need that.
func (t *Translator) generatedAt(addr uint64) (code []byte, at int) {
	code, at = t.process.Seal(PageOf(addr)), int(addr%PageBytes)
	if code == nil {
		return nil, 0
	} else if next := PageOf(addr) + PageBytes; needsNextPage(code, at) && t.img.Heap.Holds(next, 1) {
		more := t.process.Seal(next)
		return slices.Concat(code, more[:min(len(more), decodeBytes)]), at
	}
	return code, at
}

func needsNextPage(code []byte, at int) bool {
	return at > PageBytes-decodeBytes && decodeAt(code[:PageBytes], at).length == 0
}

// generatedBlock is [run.block] for the one at an address.
func (r *run) generatedBlock(addr uint64) (next uint64, more bool) {
	door, page := r.blocks[addr], PageOf(addr)
	if door == r.offset() {
		r.exits[door+uint32(len(trap))] = exit{target: addr, kind: toCopyAgain}
		r.out.emit(openDoor)
	}
	code, at := r.generatedAt(addr)
	if r.doors[page] = append(r.doors[page], door); code != nil && needsNextPage(code, at) {
		r.doors[page+PageBytes] = append(r.doors[page+PageBytes], door)
	}
	var block []instruction
	for i := instructionAt(addr, code[at:]); ; i = i.next() {
		remedy := r.img.remedyInCopy(i.decoded, code, at)
		if remedy != nil && remedy.substitute != "" {
			i = instructionAt(i.addr, []byte(remedy.substitute)) // so that it counts as a stop
		}
		block, at = append(block, i), at+i.length
		if remedy != nil || i.flow() != toNext || len(block) == maxBlockLength || at >= PageBytes || needsNextPage(code, at) {
			return r.block(block, remedy)
		}
	}
}

// replace copies the last instruction of a block as its remedy.
func (r *run) replace(i instruction, remedy *remedy) {
	if r.isChecking() {
		if r.checkX87(i); remedy == pause {
			r.defined, r.undefined = r.defined|allFlags, r.undefined&^allFlags
		}
		r.storeFlags()
	}
	switch {
	case remedy.substitute != "":
		r.exitBy(jump, toAnswer, i.addr)
	case remedy == pause:
		r.out.prepareSwitch(i.end())
		r.jumpTo(jump, SwitchAddr)
	default:
		r.withOperandInReach(i, func(i instruction) {
			r.origins = append(r.origins, origin{offset: r.offset(), addr: i.addr, isStub: true})
			r.img.writeStub(&r.out, remedy, i, maxSites+slices.Index(replacedInCopies, remedy))
		})
	}
}

// Substitute returns the pinned instruction that stands for the program's, if the outcome of a trap was [Asks].
func (t *Translator) Substitute(addr uint64) []byte {
	code, at := t.generatedAt(addr)
	if remedy := t.img.remedyInCopy(decodeAt(code, at), code, at); remedy != nil {
		return []byte(remedy.substitute)
	}
	return nil
}
