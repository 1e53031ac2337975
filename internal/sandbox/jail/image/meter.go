package image

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"sort"
)

// A Meter is a place at which the program takes a weight from the count at [CounterAddr], and
// traps if that leaves nothing.
//
// Three rules make that safe in a stranger's code.
//
//   - Meters are put only on instructions that a trial has seen run, so never on a table among the code.
//   - Only that one instruction changes, into a jump (see [Image.divert]). The stub has copies of the
//     next few, but they also stay where they were, so a jump to any of them still works.
//   - The stub makes no call, and uses no register and no stack. No return address ever points
//     into it, so exceptions do not meet it. It counts where the flags are dead (see [overwritesFlags]).
//
// A hostile build may name any address. It then runs other code than it seems to, in the same
// jail, and in the same way on every machine.
type Meter struct {
	Addr   uint64 `json:"addr"`
	Weight uint32 `json:"weight"`
	// Unrolled says that the stub holds several copies of the loop around Addr, of which only
	// one counts. To count every turn of a short loop would double its time.
	Unrolled bool `json:"unrolled,omitempty"`
	// Pattern, unless it is empty, says that the meter is for generated code. Addr is then an offset in it. See pattern.go.
	Pattern string `json:"pattern,omitempty"`
}

const (
	// MaxMeters bounds those of one image, and MaxWeight the weight of each.
	MaxMeters, MaxWeight = 256, 1<<31 - 1

	// A loop of up to maxLoopBytes is copied until it fills unrolledBytes, but at most maxCopies times.
	maxLoopBytes, unrolledBytes, maxCopies = 512, 1536, 16
)

// AddMeters is an edit for [Load]. It also makes room for a [Translator].
func (img *Image) AddMeters(meters []Meter) error {
	if len(meters) > MaxMeters || slices.ContainsFunc(meters, func(m Meter) bool { return m.Weight > MaxWeight }) {
		return errors.New("its meters are too many or too heavy")
	}
	img.IsPaced = true
	img.makeRoomForCopies()
	for _, m := range meters {
		if m.Pattern == "" {
			img.meters = append(img.meters, m)
		} else if err := img.addPattern(m); err != nil {
			return err
		}
	}
	return nil
}

// installMeters follows the pinning. A meter for which there is no room is left out, which can only make steps longer.
func (img *Image) installMeters() {
	slices.SortStableFunc(img.meters, func(a, b Meter) int { return cmp.Compare(b.Addr, a.Addr) })
	// Every stub is made of the code as it was before any meter.
	paths := make([]meterPath, len(img.meters))
	for n, m := range img.meters {
		paths[n] = text{Image: img}.pathOf(m)
	}
	img.meterTraps, img.originals = map[uint64]bool{}, map[uint64]uint64{}
	// From last to first, because a jump to a stub relies on the bytes that follow it.
	following := uint64(stackTop)
	for n, m := range img.meters {
		p := paths[n]
		if p.copies == 0 || p.code[p.entry].end() > following {
			continue
		}
		var afterTrap uint64
		var originals map[uint64]uint64
		write := func(a *assembler) { afterTrap, originals = a.meter(p, m.Weight) }
		if img.divert(img.instructionAt(m.Addr), write) {
			img.meterTraps[afterTrap], following = true, m.Addr
			maps.Copy(img.originals, originals)
		}
	}
}

// HasMeters reports whether it was given any.
func (img *Image) HasMeters() bool { return len(img.meterTraps)+len(img.patterns) > 0 }

// IsAfterMeter reports whether a meter's trap leaves a process at this address.
func (img *Image) IsAfterMeter(addr uint64) bool { return img.meterTraps[addr] }

// instructionAt finds none outside the objects' own code.
func (img *Image) instructionAt(addr uint64) instruction {
	if i := Find(img.Code, addr); i < 0 || !img.Code[i].Executable || img.objectAt(addr) == nil {
		return instruction{addr: addr}
	}
	return instructionAt(addr, img.Constant(addr))
}

// A text is the code of an image, and a stretch of generated code, which may be empty.
type text struct {
	*Image
	addr      uint64
	generated []byte
}

func (img *Image) textOf(b Block) text { return text{img, PageOf(b.Addr), b.Page} }

func (t text) instructionAt(addr uint64) instruction {
	if addr-t.addr < uint64(len(t.generated)) {
		return instructionAt(addr, t.generated[addr-t.addr:])
	}
	return t.Image.instructionAt(addr)
}

// A meterPath is the code that a meter's stub runs in place of the program.
type meterPath struct {
	code []instruction
	// The stub is entered at code[entry], and counts before code[counted].
	entry, counted int
	// copies is more than 1 if the code is a loop, and 0 if there can be no meter.
	copies int
}

func (t text) pathOf(m Meter) meterPath {
	block := blockFrom(t.instructionAt(m.Addr))
	counted := lastStop(block)
	if counted < 0 {
		return meterPath{}
	}
	p := meterPath{block[:counted+1], 0, counted, 1}
	if m.Unrolled {
		loop := t.loopAround(m.Addr)
		entry := indexAt(loop, m.Addr)
		if entry < 0 {
			return meterPath{}
		}
		p = meterPath{loop, entry, entry + counted, min(unrolledBytes/int(spanOf(loop).Size), maxCopies)}
	}
	if t.isPinned(spanOf(p.code)) {
		return meterPath{}
	}
	for n, i := range p.code {
		p.code[n].code = bytes.Clone(i.code[:i.length])
	}
	return p
}

func spanOf(code []instruction) Span {
	return Span{code[0].addr, code[len(code)-1].end() - code[0].addr}
}

func indexAt(code []instruction, addr uint64) int {
	return slices.IndexFunc(code, func(i instruction) bool { return i.addr == addr })
}

// isPinned reports whether pinning, or a stub for writes, has changed any of these bytes, or relies on them.
func (img *Image) isPinned(s Span) bool {
	const longestJump = 2*jumpBytes - 2 // with its prefixes
	n := sort.Search(len(img.sites), func(n int) bool { return img.sites[n].addr+longestJump > s.Addr })
	return n < len(img.sites) && img.sites[n].addr < s.End() || slices.ContainsFunc(img.writers, func(w Span) bool { return w.Addr < s.End() && s.Addr < w.End() })
}

// loopAround returns the instructions of a short loop that holds addr, if it can be copied.
func (t text) loopAround(addr uint64) (loop []instruction) {
	last := t.instructionAt(addr)
	for ; last.length > 0 && last.addr-addr < maxLoopBytes; last = last.next() {
		if top, ok := last.target(); ok && top <= addr {
			break
		}
	}
	top, ok := last.target()
	if !ok || top > addr || last.end()-top > maxLoopBytes {
		return nil
	}
	for i := t.instructionAt(top); i.addr <= last.addr; i = i.next() {
		if f := i.flow(); f != toNext && f != ifCondition && f != byJump {
			return nil
		}
		loop = append(loop, i)
	}
	if len(loop) == 0 || loop[len(loop)-1].addr != last.addr {
		return nil
	}
	return loop
}

// meter writes a stub. It returns the address after its trap, and the program's address for each of its own.
// The copies of a loop form a ring: what goes back to the top in the program goes on to the next copy here.
func (a *assembler) meter(p meterPath, weight uint32) (afterTrap uint64, originals map[uint64]uint64) {
	const ifNothingLeft = "\x0f\x8e" // jle
	// Every jump has a distance of four bytes, so a first pass finds out where everything will be.
	starts, begin, failed := make([]uint64, p.copies*len(p.code)), len(a.code), a.failed
	var afterCount uint64
	for range 2 {
		a.code, a.failed = a.code[:begin], failed
		if p.entry > 0 {
			a.emit(jump).relative(starts[p.entry], 0)
		}
		for n := range starts {
			i, copyStart := p.code[n%len(p.code)], n-n%len(p.code)
			if starts[n] = a.here(); n == p.counted {
				a.absolute("\x48\x81", 5, CounterAddr).word(weight) // subq $weight, counter
				afterCount = a.emit(ifNothingLeft).relative(afterTrap-1, 0).here()
			}
			target, branches := i.target()
			if inside := indexAt(p.code, target); inside == 0 {
				target = starts[(copyStart+len(p.code))%len(starts)]
			} else if inside > 0 {
				target = starts[copyStart+inside]
			}
			switch endsCopy := (n+1)%len(p.code) == 0 && n+1 < len(starts); {
			case !branches:
				a.move(i, false)
			case endsCopy && i.flow() == ifCondition:
				a.jumpIf(i.opcode^1, i.end()) // the opposite condition leaves the loop
			case endsCopy:
			case i.flow() == ifCondition:
				a.jumpIf(i.opcode, target)
			default:
				a.emit(jump).relative(target, 0)
			}
		}
		a.emit(jump).relative(spanOf(p.code).End(), 0)
		afterTrap = a.emit(trap).here()
		a.emit(jump).relative(afterCount, 0)
	}
	originals = map[uint64]uint64{afterTrap: p.code[p.counted].addr, afterCount: p.code[p.counted].addr}
	for n, start := range starts {
		originals[start] = p.code[n%len(p.code)].addr
	}
	return afterTrap, originals
}

// A Spot is where a block of code could have a meter.
type Spot struct {
	// Addr is that of the last instruction in the block before which a step may end. Blocks
	// that begin at different addresses and end at the same one share it.
	Addr uint64
	// Copies is how many an unrolled meter would make of the loop around it, or 0. That loop is left to the Exits.
	Copies int
	Exits  []uint64
}

// SpotIn returns the spot of a block, if it has one.
func (img *Image) SpotIn(b Block) (s Spot, ok bool) {
	t := img.textOf(b)
	block := blockFrom(t.instructionAt(b.Addr))
	n := lastStop(block)
	if n < 0 {
		return s, false
	}
	s.Addr = block[n].addr
	if p := t.pathOf(Meter{Addr: s.Addr, Unrolled: true}); p.copies > 0 {
		s.Copies, s.Exits = p.copies, []uint64{spanOf(p.code).End()}
		for _, i := range p.code {
			if target, ok := i.target(); ok && indexAt(p.code, target) < 0 && !slices.Contains(s.Exits, target) {
				s.Exits = append(s.Exits, target)
			}
		}
	}
	return s, true
}

// RoomFor returns a meter, with no weight, at an instruction that can be turned into a jump to its stub. That runs as often
// as the block at blockAddr. The image does not change. seen has the page of each [Block] of the trial, by its address.
func (img *Image) RoomFor(blockAddr uint64, unrolled bool, seen map[uint64][]byte) (m Meter, ok bool) {
	t := img.textOf(Block{blockAddr, seen[blockAddr]})
	block := blockFrom(t.instructionAt(blockAddr))
	block = block[:lastStop(block)+1]
	// glibc jumps over a lock prefix while it has one thread. The instruction must still be there when it has more.
	if before := img.Constant(blockAddr - 1); len(block) > 0 && block[0].onMemory() && bytes.HasPrefix(before, []byte{lock}) {
		block = block[1:]
	}
	// One that is as long as a jump can reach a stub that lies beside the others. Of those, the last needs the fewest copies.
	slices.Reverse(block)
	slices.SortStableFunc(block, func(a, b instruction) int { return min(b.length, jumpBytes) - min(a.length, jumpBytes) })
	for _, i := range block {
		m = Meter{Addr: i.addr, Unrolled: unrolled}
		p, trial := t.pathOf(m), Image{taken: slices.Clone(img.taken)}
		i.code = bytes.Clone(i.code[:min(len(i.code), decodeBytes)])
		switch {
		case p.copies == 0 || i.code[0] == lock:
		case t.generated == nil:
			ok = trial.divert(i, func(a *assembler) { a.meter(p, 0) })
		case t.generatedPath(m).copies > 0:
			m, ok = t.asPattern(m, seen)
		}
		if ok {
			return m, true
		}
	}
	return Meter{}, false
}
