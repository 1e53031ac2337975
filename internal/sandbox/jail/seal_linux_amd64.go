package jail

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A state says only which pages of the heap the program may run. The host lets it run one once that page is sealed: no twin
// can then write to it, and the parent has vetted it at every byte. A page is sealed when it is first fetched or copied.
// If the program may also write to it, its next write unseals it. So no page is writable and runnable at once.
//
// As with the twins, each of those faults changes nothing that the program can see, and the instruction runs again.
// So no state depends on which pages were sealed. Only an instruction that writes to its own page could never run, and it crashes.
//
// One rule keeps all that was learned from a page true. A seal holds the page as it was. Whenever the parent has reached
// into it, for which there is one way, or the program's rights have changed, it is compared before the process goes on.
// It does not matter which call, process or restore has made the change.

// maxSeals bounds the mappings that the host needs for them, and the parent's memory.
const maxSeals = 1 << 13

// A seal is for one page.
type seal struct {
	page uint64
	// code is nil if the program may not run the page. A translator has then found that out.
	code []byte
	// A page that may not run in place runs in translation, and one that may read the counter runs in the slow twin.
	runsInPlace, runsFast bool
	wasReached            bool
}

// seals are those of a process.
type seals struct {
	all []seal // in order of address
	// changes counts those to the list.
	changes     uint64
	needsReview bool
}

// find returns the index of the first at this page or beyond.
func (s *seals) find(page uint64) (int, bool) {
	return slices.BinarySearchFunc(s.all, page, func(s seal, page uint64) int { return cmp.Compare(s.page, page) })
}

// noteReach comes before the parent reads or writes some memory.
func (s *seals) noteReach(span image.Span) {
	for i, _ := s.find(image.PageOf(span.Addr)); i < len(s.all) && s.all[i].page < span.End(); i++ {
		s.all[i].wasReached, s.needsReview = true, true
	}
}

// runnable returns the pages that a twin may execute, in order and apart. A copy
// jumps to the program's own instruction for a system call or a trap, so in translation that is all of them.
func (s *seals) runnable(slow, translated bool) (spans []image.Span) {
	for _, seal := range s.all {
		if seal.runsFast || slow && (seal.runsInPlace || translated && seal.code != nil) {
			spans = appendPage(spans, seal.page)
		}
	}
	return spans
}

func appendPage(spans []image.Span, page uint64) []image.Span {
	if n := len(spans) - 1; n >= 0 && spans[n].End() == page {
		spans[n].Size += image.PageBytes
		return spans
	}
	return append(spans, image.Span{Addr: page, Size: image.PageBytes})
}

// codeOn returns a page as it is now, or nil if the program may not run it.
func (p *Process) codeOn(page uint64) []byte {
	if !image.Covers(p.wanted.Runnable, page) || image.Covers(p.wanted.Forbidden, page) {
		return nil
	}
	offset, _ := p.program.offsetOf(image.Span{Addr: page, Size: image.PageBytes})
	return p.memory[offset:][:image.PageBytes]
}

// Seal implements [image.Sealer].
func (p *Process) Seal(page uint64) []byte {
	i, found := p.seals.find(page)
	if !found {
		s := seal{page: page, code: bytes.Clone(p.codeOn(page))}
		s.runsInPlace = s.code != nil && p.program.image.MayRunInPlace(s.code)
		s.runsFast = s.runsInPlace && !holdsCounterRead(s.code)
		p.seals.all = slices.Insert(p.seals.all, i, s)
		p.seals.changes++
	}
	return p.seals.all[i].code
}

// unseal is the only way in which a seal ends.
func (p *Process) unseal(ends func(seal) bool) {
	p.seals.all = slices.DeleteFunc(p.seals.all, func(s seal) bool {
		if !ends(s) {
			return false
		} else if p.seals.changes++; p.copies != nil {
			p.copies.Retire(s.page)
		}
		return true
	})
}

func anySeal(seal) bool { return true }

// reviewSeals comes before each resumption.
func (p *Process) reviewSeals() {
	if !p.seals.needsReview {
		return
	}
	p.unseal(func(s seal) bool {
		now := p.codeOn(s.page)
		return len(now) != len(s.code) || s.wasReached && !bytes.Equal(now, s.code)
	})
	for i := range p.seals.all {
		p.seals.all[i].wasReached = false
	}
	p.seals.needsReview = false
}

// limitSeals is for a process that is not in the middle of a block's copy.
func (p *Process) limitSeals() {
	if len(p.seals.all) >= maxSeals {
		p.unseal(anySeal)
	}
}

// mendsFault reports whether the running twin was refused this page only because of the seals, and may now try again.
func (p *Process) mendsFault(page uint64) bool {
	img, rip := p.program.image, p.Regs.Rip
	if !img.IsGenerated(page) || p.codeOn(page) == nil {
		return false
	}
	const longestInstruction = 15
	isFetched := !p.isInCopy() && rip < page+image.PageBytes && page < rip+longestInstruction
	switch i, isSealed := p.seals.find(page); {
	case !isSealed && isFetched:
		p.limitSeals()
		p.Seal(page)
	case !isSealed, isFetched && !p.seals.all[i].runsFast && !p.slow:
		return false
	case isFetched && !p.seals.all[i].runsInPlace && p.translator == nil:
		p.beginDetour()
	default: // it was a write
		own := p.code().InstructionAt(p.place())
		if image.Covers(p.wanted.ReadOnly, page) || own.Addr < page+image.PageBytes && page < own.End() {
			return false
		}
		p.unseal(func(s seal) bool { return s.page == page })
	}
	return true
}

// code has the rights with which the process last ran.
func (p *Process) code() image.Code {
	return image.Code{Image: p.program.image, Memory: p, Runnable: p.wanted.Runnable}
}
