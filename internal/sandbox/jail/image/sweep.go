package image

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"slices"
)

// Only instructions may be rewritten, and hand-written assembly keeps tables among its code.
// This file tells the two apart.

// A stretch is a function, or what lies between two functions.
type stretch struct {
	addr       uint64
	code       []byte // to the end of its segment
	size       int
	isFunction bool
}

// stretches divides the object's code, of which it makes a copy that may be rewritten.
func (o *Object) stretches() (all []stretch) {
	functions := o.unwoundFunctions()
	for i := range o.code {
		s := &o.code[i]
		if !s.Executable {
			continue
		}
		s.Data = bytes.Clone(s.Data)
		rest := o.instructionsIn(s)
		take := func(size uint64, isFunction bool) {
			if size > 0 {
				all = append(all, stretch{rest.Addr, s.Data[rest.Addr-s.DataAddr:], int(size), isFunction})
			}
			rest = Span{rest.Addr + size, rest.Size - size}
		}
		for _, f := range functions {
			if rest.Holds(f.Addr, f.Size) {
				take(f.Addr-rest.Addr, false)
				take(f.Size, true)
			}
		}
		take(rest.Size, false)
	}
	return all
}

// instructionsIn returns the part of a segment's data that runs from its first section of
// code to its last. Some linkers put constants around that.
func (o *Object) instructionsIn(s *Segment) Span {
	data := Span{s.DataAddr, uint64(len(s.Data))}
	from, to := data.End(), data.Addr
	for _, section := range o.sections {
		if addr := o.Base + section.Addr; elf.SectionFlag(section.Flags)&elf.SHF_EXECINSTR != 0 && data.Holds(addr, section.Size) {
			from, to = min(from, addr), max(to, addr+section.Size)
		}
	}
	if from >= to { // the file has no table of sections
		return data
	}
	return Span{from, to - from}
}

// unwoundFunctions returns, in order of address, the functions that .eh_frame describes.
// Compilers describe all of theirs, and stripping a file leaves that section.
func (o *Object) unwoundFunctions() (functions []Span) {
	const entryBytes = 16 // a length, an offset that is not zero for a function, its relative address, and its size
	le, section := binary.LittleEndian, o.section(".eh_frame")
	entries := slice(o.File, section.Off, section.Size)
	for at := 0; at+entryBytes <= len(entries); at += 4 + int(le.Uint32(entries[at:])&(1<<30-1)) {
		if e := entries[at:]; le.Uint32(e) > 0 && le.Uint32(e[4:]) != 0 {
			functions = append(functions, Span{o.Base + section.Addr + uint64(at+8) + uint64(int32(le.Uint32(e[8:]))), uint64(le.Uint32(e[12:]))})
		}
	}
	slices.SortFunc(functions, func(a, b Span) int { return cmp.Or(cmp.Compare(a.Addr, b.Addr), cmp.Compare(a.Size, b.Size)) })
	return functions
}

// sweep decodes a stretch from start to end, and appends the instructions that need a remedy.
//
// A function is all code, unless it has more nonsense than the odd instruction that we do not know.
// Then it is like what lies between functions. That may be tables, or code that was written
// without unwinding information, and there we have to judge. About one random byte in eight is
// nonsense. So a site is taken to be in a table if nonsense comes shortly before it with no padding
// in between, or shortly after it with no jump or return in between.
func (s stretch) sweep(sites []site) []site {
	const near, mostNonsenseInCode = 128, 3
	tableEnd, first, settled, nonsense := 0, len(sites), len(sites), 0
	usesFutex, setsCodes := false, false
	for at := s.skipOrdinary(0); at < s.size && len(sites) < maxSites; {
		code, addr := s.code[at:s.size], s.addr+uint64(at)
		d := decodeAt(code, 0)
		if s.isFunction && isNonsense(d) {
			if nonsense++; nonsense > mostNonsenseInCode {
				s.isFunction = false
				return s.sweep(sites[:first])
			}
		}
		switch {
		case !s.isFunction && isNonsense(d):
			for len(sites) > settled && addr-sites[len(sites)-1].addr < near {
				sites = sites[:len(sites)-1]
			}
			tableEnd = at + near
		case d.length == 0:
		case isLongNop(d):
			tableEnd = 0
		case leaves(d):
			settled = len(sites)
		case at >= tableEnd:
			if r := remedyFor(d, code); r != nil {
				sites = append(sites, site{addr: addr, remedy: r})
				setsCodes = setsCodes || r == x87Function
			} else if s.isFunction && isPlainStatus(d) {
				sites = append(sites, site{addr: addr, remedy: x87Status})
			}
		}
		setsCodes = setsCodes || setsX87Codes(d)
		if usesFutex = usesFutex || loadsFutexNumber(d, code); at >= tableEnd {
			if r := cmp.Or(s.turnRemedy(d, at, usesFutex), s.spellingRemedy(d, at)); r != nil {
				sites = append(sites, site{addr: addr, remedy: r})
			}
		}
		at = s.skipOrdinary(at + max(d.length, 1))
	}
	if setsCodes {
		return sites[:first+len(slices.DeleteFunc(sites[first:], func(s site) bool { return s.remedy == x87Status }))]
	}
	return sites
}

func isLongNop(d decoded) bool { return d.table == 1 && d.opcode == 0x1f }

// leaves is true of a return, and of a direct jump with no condition.
func leaves(d decoded) bool {
	return d.table == 0 && (d.opcode == 0xc3 || d.opcode == 0xe9 || d.opcode == shortJump)
}

// isNonsense is true of bytes that are no instruction, and of two that are common in tables and not in programs.
func isNonsense(d decoded) bool {
	return d.length == 0 || d.table == 0 && (d.opcode == 0 && d.modRM == 0 || d.opcode == 0xff && d.reg() == 7)
}
