package kernel

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// This file answers the calls by which a runtime asks about its own process. self.go has what it reads in /proc.

func (p *Process) prctl(operation uint32, argument uint64) (uint64, error) {
	const (
		getDeathSignal, getDumpable, getKeepCapabilities, setName, getName, getSeccomp, readCapability = 2, 3, 7, 15, 16, 21, 23
		getSecureBits, setTimerSlack, getSubreaper, getNoNewPrivileges, refuseHugePages                = 27, 29, 37, 39, 41
		getAuxiliaryVector, nameMemory, allowTracer                                                    = 0x4155_5856, 0x5356_4d41, 0x5961_6d61

		forbidExit = 0x7477_4d50 // ours, for package mpi
	)
	switch operation {
	case forbidExit:
		p.InMPI = argument != 0
		return 0, nil
	case setName:
		var name []byte
		for len(name) < maxNameBytes && !bytes.HasSuffix(name, []byte{0}) {
			next, err := p.mm.readable(argument+uint64(len(name)), 1)
			if name = append(name, next...); err != nil {
				return 0, err
			}
		}
		p.group.running.setName(name)
		return 0, nil
	case getName:
		var name [maxNameBytes + 1]byte
		copy(name[:], p.nameOf(p.group.running))
		return 0, p.mm.put(argument, name)
	case nameMemory, allowTracer: // for a debugger
		return 0, nil
	case refuseHugePages, setTimerSlack: // they affect only speed
		return 0, nil
	// A job cannot change these, so they are as a process begins.
	case getDumpable:
		return 1, nil
	case getKeepCapabilities, getSeccomp, getSecureBits, getNoNewPrivileges:
		return 0, nil
	case getDeathSignal, getSubreaper:
		return 0, p.mm.put(argument, uint32(0))
	case readCapability, getAuxiliaryVector: // libcap counts the first when it is loaded, and the second is newer than our release
		return 0, invalid
	}
	return 0, unanswered("prctl(%d)", operation)
}

// archPrctl answers what asks, and leaves the rest to [threadGroup.setThreadPointer].
func (p *Process) archPrctl(r *jail.Registers, operation, addr uint64) error {
	const getFS, getSupportedParts, getPermittedParts, askForPart = 0x1003, 0x1021, 0x1022, 0x1023
	const ourParts = 7 // as xgetbv says
	switch uint32(operation) {
	case getFS:
		return p.mm.put(addr, r.Fs_base)
	case getSupportedParts, getPermittedParts:
		return p.mm.put(addr, uint64(ourParts))
	case askForPart:
		return notSupported
	}
	return p.group.setThreadPointer(r, operation, addr)
}

// mincore says that every page which the process has is in memory. Which of them the host has handed out is no part of a state.
func (mm *addressSpace) mincore(addr, size, to uint64) error {
	if addr%image.PageBytes != 0 {
		return invalid
	} else if size > mm.image.Stack.End() || !mm.hasAll(image.Span{Addr: addr, Size: image.RoundUp(size)}) {
		return noMemory
	}
	answers, ok := mm.usable(to, image.RoundUp(size)/image.PageBytes, true)
	if !ok {
		return badAddress
	}
	for i := range answers {
		answers[i] = 1
	}
	return nil
}

// hasAll reports whether Linux would have all of these pages mapped.
func (mm *addressSpace) hasAll(pages image.Span) bool {
	img := mm.image
	given := slices.Concat(mm.Mapped, []image.Span{
		img.Executable.Span, {Addr: img.Heap.Addr, Size: image.RoundUp(mm.Break) - img.Heap.Addr}, {Addr: img.Stack.End() - mm.StackBytes, Size: mm.StackBytes},
	})
	for i, u := range mm.Places {
		given = append(given, image.Span{Addr: img.Places.Top(i) - u.Size, Size: u.Size})
	}
	for _, o := range img.Libraries {
		if o == img.Linker || slices.Contains(mm.Loaded, o.Addr) {
			given = append(given, o.Span)
		}
	}
	slices.SortFunc(given, func(a, b image.Span) int { return cmp.Or(byAddress(a, b), cmp.Compare(a.Size, b.Size)) })
	next := pages.Addr
	for _, s := range given {
		if s.Holds(next, 1) {
			next = s.End()
		}
	}
	return next-pages.Addr >= pages.Size
}

// capabilities is capget. A job has none.
func (p *Process) capabilities(header, to uint64) error {
	const first, second, third = 0x1998_0330, 0x2007_1026, 0x2008_0522
	var asked struct{ Version, ID uint32 }
	switch err := p.mm.get(header, &asked); {
	case err != nil:
		return err
	case asked.Version != first && asked.Version != second && asked.Version != third:
		if err := p.mm.put(header, uint32(third)); err != nil || to != 0 {
			return cmp.Or[error](err, invalid)
		}
		return nil
	case to != 0 && p.threadWith(asked.ID) == nil:
		return noSuchProcess
	case asked.Version == first:
		return p.mm.putIfAsked(to, [3]uint32{})
	}
	return p.mm.putIfAsked(to, [6]uint32{})
}

// onScheduling answers as for a thread with the usual policy, which no job can leave.
func (p *Process) onScheduling(call string, a arguments) (uint64, error) {
	const firstInFirstOut, roundRobin, unused, lastPolicy, highest = 1, 2, 4, 6, 99
	const firstAttributesBytes, attributesBytes = 48, 56
	switch policy, size := uint32(a[0]), uint32(a[2]); {
	case call == "sched_getattr" && (size < firstAttributesBytes || size > image.PageBytes):
		return 0, invalid
	case call == "sched_getattr" && p.threadWith(uint32(a[0])) == nil:
		return 0, noSuchProcess
	case call == "sched_getattr":
		attributes := make([]uint32, min(size, attributesBytes)/4)
		attributes[0] = min(size, attributesBytes)
		return 0, p.mm.put(a[1], attributes)
	case policy == unused || policy > lastPolicy:
		return 0, invalid
	case policy != firstInFirstOut && policy != roundRobin:
		return 0, nil
	case call == "sched_get_priority_min":
		return 1, nil
	}
	return highest, nil
}

// robustList is get_robust_list.
func (p *Process) robustList(id uint32, headTo, sizeTo uint64) error {
	const headBytes = 24
	t := p.threadWith(id)
	if t == nil {
		return noSuchProcess
	}
	return cmp.Or(p.mm.put(sizeTo, uint64(headBytes)), p.mm.put(headTo, t.RobustList))
}
