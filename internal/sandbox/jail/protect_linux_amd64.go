package jail

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Protect makes the process crash if it breaks these limits, and no others. The parent can still read and write all its pages.
func (p *Process) Protect(to Protection) { p.wanted = to }

// protect brings the twin that is about to run up to date. It changes only the pages that differ.
func (p *Process) protect() error {
	was, is := p.applied, p.wanted
	if slices.Equal(was.Forbidden, is.Forbidden) && slices.Equal(was.ReadOnly, is.ReadOnly) {
		return nil
	}
	read := uint64(unix.PROT_READ)
	if p.slow && p.program.image.Experiment == image.Capturing {
		read |= unix.PROT_EXEC
	}
	var calls []call
	change := func(purpose string, protection uint64, spans, except []image.Span) {
		for _, s := range difference(spans, except) {
			var execute uint64
			segments := p.program.image.Writable
			if i := image.Find(segments, s.Addr); p.slow && protection != unix.PROT_NONE && i >= 0 && segments[i].Executable {
				execute = unix.PROT_EXEC
			}
			calls = append(calls, call{purpose, unix.SYS_MPROTECT, [6]uint64{s.Addr, s.Size, protection | execute}})
		}
	}
	wasReadOnly, isReadOnly := difference(was.ReadOnly, was.Forbidden), difference(is.ReadOnly, is.Forbidden)
	change("giving it memory", read|unix.PROT_WRITE, was.Forbidden, is.Forbidden)
	change("letting it write", read|unix.PROT_WRITE, wasReadOnly, isReadOnly)
	change("keeping it from writing", read, isReadOnly, wasReadOnly)
	change("taking memory from it", unix.PROT_NONE, is.Forbidden, was.Forbidden)
	const mostAtOnce = (setupBytes-callsOffset)/callBytes - 1
	defer func(regs Registers) { p.Regs = regs }(p.Regs)
	for some := range slices.Chunk(calls, mostAtOnce) {
		written := writeSetup(p.memory, some)
		err := p.runSetup(some)
		if clear(p.memory[:written]); err != nil {
			return err
		}
	}
	p.applied = p.wanted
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
