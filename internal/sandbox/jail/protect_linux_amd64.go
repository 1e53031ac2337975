package jail

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Protect makes the process crash if it breaks these limits, and no others. The parent can still read and write all its pages.
func (p *Process) Protect(to Protection) {
	if !to.equals(p.wanted) {
		p.wanted, p.seals.needsReview = to, true
		p.seals.changes++
	}
}

func (a Protection) equals(b Protection) bool {
	return slices.Equal(a.Forbidden, b.Forbidden) && slices.Equal(a.ReadOnly, b.ReadOnly) && slices.Equal(a.Runnable, b.Runnable)
}

// rights are those that the host gives a twin.
type rights struct {
	// limited has the pages that it may not write to, by the index of their protection in [limits]. No two lists overlap.
	limited [len(limits)][]image.Span
	// They follow from the [Protection] and the seals after this many changes, and from whether it is translated.
	changes    uint64
	translated bool
}

var limits = [...]uint64{unix.PROT_NONE, unix.PROT_READ, unix.PROT_READ | unix.PROT_EXEC}

// protect brings the twin that is about to run up to date. It changes only the pages that differ.
func (p *Process) protect() error {
	was, is := p.applied, rights{changes: p.seals.changes, translated: p.translator != nil && len(p.seals.all) > 0}
	if was.changes == is.changes && was.translated == is.translated {
		return nil
	}
	runnable := p.seals.runnable(p.slow, is.translated)
	readOnly := append(difference(p.seals.runnable(true, true), p.wanted.ReadOnly), p.wanted.ReadOnly...)
	slices.SortFunc(readOnly, func(a, b image.Span) int { return cmp.Compare(a.Addr, b.Addr) })
	is.limited = [...][]image.Span{p.wanted.Forbidden, difference(difference(readOnly, p.wanted.Forbidden), runnable), runnable}
	var calls []call
	change := func(protection uint64, spans []image.Span) {
		for _, s := range spans {
			var execute uint64
			segments := p.program.image.Writable
			if i := image.Find(segments, s.Addr); p.slow && protection != unix.PROT_NONE && i >= 0 && segments[i].Executable {
				execute = unix.PROT_EXEC
			}
			calls = append(calls, call{"changing what it may do with its memory", unix.SYS_MPROTECT, [6]uint64{s.Addr, s.Size, protection | execute}})
		}
	}
	for n, protection := range limits {
		freed := was.limited[n]
		for _, spans := range is.limited {
			freed = difference(freed, spans)
		}
		change(unix.PROT_READ|unix.PROT_WRITE, freed)
		change(protection, difference(is.limited[n], was.limited[n]))
	}
	const mostAtOnce = (setupBytes-callsOffset)/callBytes - 1
	defer func(regs Registers) { p.Regs = regs }(p.Regs)
	for some := range slices.Chunk(calls, mostAtOnce) {
		written := writeSetup(p.memory, some)
		err := p.runSetup(some)
		if clear(p.memory[:written]); err != nil {
			return err
		}
	}
	p.applied = is
	return nil
}

// difference returns what the first spans hold and the second do not. Both are in order and apart.
func difference(spans, cut []image.Span) (left []image.Span) {
	for _, s := range spans {
		from := s.Addr
		for ; len(cut) > 0 && cut[0].Addr < s.End(); cut = cut[1:] {
			if from < cut[0].Addr {
				left = append(left, image.Span{Addr: from, Size: cut[0].Addr - from})
			}
			if from = max(from, cut[0].End()); from > s.End() {
				break // it reaches into the next span
			}
		}
		if from < s.End() {
			left = append(left, image.Span{Addr: from, Size: s.End() - from})
		}
	}
	return left
}
