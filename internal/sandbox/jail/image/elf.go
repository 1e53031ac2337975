package image

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"iter"
)

// An Object is an executable or a shared library, at its place in an image.
type Object struct {
	Span
	Name string
	File []byte
	// Base is added to the addresses in the file. It is 0 if those are absolute.
	Base  uint64
	Entry uint64
	// Headers is the address of its program headers, of which it has HeaderCount.
	Headers, HeaderCount uint64
	// Interpreter is the path of the dynamic linker that it asks for, if any.
	Interpreter string
	Writable    []Segment

	code          []Segment
	headersOffset uint64
	sections      []elf.Section64
	namesSection  int // the index of the one that names the others
	codeOnStack   bool
}

const (
	maxSegments     = 64
	maxFileAddr     = 1 << 40
	maxSymbolLength = 1024
)

var errMalformed = errors.New("it is not a well-formed ELF file")

// parse reads an ELF file, and places it at base unless its addresses are absolute.
// It uses only the types of debug/elf, whose reader is not meant for hostile files.
func parse(name string, file []byte, base uint64) (*Object, error) {
	headers := table[elf.Header64](file, 0, 1)
	if headers == nil || !bytes.HasPrefix(file, []byte(elf.ELFMAG+"\x02\x01")) || elf.Machine(headers[0].Machine) != elf.EM_X86_64 {
		return nil, errors.New("it is not an ELF file for x86-64")
	}
	h := headers[0]
	switch elf.Type(h.Type) {
	case elf.ET_EXEC:
		base = 0
	case elf.ET_DYN:
	default:
		return nil, errors.New("it is neither an executable nor a shared library")
	}
	if h.Phnum > maxSegments {
		return nil, errMalformed
	}
	o := &Object{
		Name: name, File: file, Base: base, Entry: base + h.Entry, HeaderCount: uint64(h.Phnum), headersOffset: h.Phoff,
		sections: table[elf.Section64](file, h.Shoff, uint64(h.Shnum)), namesSection: int(h.Shstrndx),
	}
	var loadedBytes uint64
	for _, p := range o.ProgramHeaders() {
		data := slice(file, p.Off, p.Filesz)
		switch elf.ProgType(p.Type) {
		case elf.PT_INTERP:
			o.Interpreter = string(bytes.TrimRight(data, "\x00"))
		case elf.PT_GNU_STACK:
			o.codeOnStack = elf.ProgFlag(p.Flags)&elf.PF_X != 0
		case elf.PT_LOAD:
			// Segments that shared the file's bytes would let a small file fill our memory.
			if loadedBytes += p.Filesz; uint64(len(data)) != p.Filesz || loadedBytes > uint64(len(file)) {
				return nil, errMalformed
			}
			if err := o.addSegment(p, data); err != nil {
				return nil, err
			}
			if (Span{p.Off, p.Filesz}).Holds(h.Phoff, 1) {
				o.Headers = base + p.Vaddr + h.Phoff - p.Off
			}
		}
	}
	if len(o.code) == 0 {
		return nil, errMalformed
	}
	return o, nil
}

// ProgramHeaders returns those of the file.
func (o *Object) ProgramHeaders() []elf.Prog64 {
	return table[elf.Prog64](o.File, o.headersOffset, o.HeaderCount)
}

func (o *Object) addSegment(p elf.Prog64, data []byte) error {
	if p.Memsz == 0 {
		return nil
	}
	flags, addr := elf.ProgFlag(p.Flags), o.Base+p.Vaddr
	first := addr &^ (PageBytes - 1)
	if p.Vaddr > maxFileAddr || p.Memsz > maxFileAddr || p.Memsz < p.Filesz || first < max(o.End(), lowestAddr) ||
		flags&elf.PF_W == 0 && p.Memsz != p.Filesz {
		return errMalformed
	}
	s := Segment{Span{first, RoundUp(addr+p.Memsz) - first}, addr, data, flags&elf.PF_X != 0}
	if o.Size == 0 {
		o.Addr = first
	}
	o.Size = s.End() - o.Addr
	if flags&elf.PF_W != 0 {
		o.Writable = append(o.Writable, s)
	} else {
		o.code = append(o.code, s)
	}
	return nil
}

// Read copies from the file as the dynamic linker must see it, which is with no
// segment aligned to more than a page. Otherwise the linker would choose an address
// for the library itself.
func (o *Object) Read(to []byte, offset uint64) int {
	const headerBytes, alignmentOffset = 56, 48
	n := copy(to, o.File[min(offset, uint64(len(o.File))):])
	for i := range o.HeaderCount {
		header := o.headersOffset + i*headerBytes
		field := slice(to[:n], header+alignmentOffset-offset, 8)
		if field != nil && elf.ProgType(binary.LittleEndian.Uint32(o.File[header:])) == elf.PT_LOAD {
			binary.LittleEndian.PutUint64(field, PageBytes)
		}
	}
	return n
}

// section returns the one with this name, or an empty one.
func (o *Object) section(name string) elf.Section64 {
	if o.namesSection < len(o.sections) {
		names := slice(o.File, o.sections[o.namesSection].Off, o.sections[o.namesSection].Size)
		for _, s := range o.sections {
			if string(slice(names, uint64(s.Name), uint64(len(name)+1))) == name+"\x00" {
				return s
			}
		}
	}
	return elf.Section64{}
}

// A Symbol is a named function or variable.
type Symbol struct {
	Span
	Name     []byte
	Function bool
	// Local says that only its own source file can refer to it.
	Local bool
}

// Symbols yields those that the file defines.
func (o *Object) Symbols() iter.Seq[Symbol] {
	return func(yield func(Symbol) bool) {
		seen := map[elf.SectionType]bool{}
		for _, section := range o.sections {
			kind := elf.SectionType(section.Type)
			if kind != elf.SHT_SYMTAB && kind != elf.SHT_DYNSYM || seen[kind] || int(section.Link) >= len(o.sections) {
				continue
			}
			seen[kind] = true
			names := slice(o.File, o.sections[section.Link].Off, o.sections[section.Link].Size)
			for _, s := range table[elf.Sym64](o.File, section.Off, section.Size/elf.Sym64Size) {
				if elf.SectionIndex(s.Shndx) == elf.SHN_UNDEF || int(s.Name) >= len(names) {
					continue
				}
				name := names[s.Name:]
				name, _, _ = bytes.Cut(name[:min(len(name), maxSymbolLength)], []byte{0})
				if !yield(Symbol{Span{o.Base + s.Value, s.Size}, name, elf.ST_TYPE(s.Info) == elf.STT_FUNC, elf.ST_BIND(s.Info) == elf.STB_LOCAL}) {
					return
				}
			}
		}
	}
}

// slice returns n bytes of the file, or nil if it does not have them.
func slice(file []byte, offset, n uint64) []byte {
	if !(Span{0, uint64(len(file))}).Holds(offset, n) {
		return nil
	}
	return file[offset : offset+n : offset+n]
}

// table decodes count records of the file, or returns nil if it does not have them.
func table[T any](file []byte, offset, count uint64) []T {
	data := slice(file, offset, min(count, maxFileAddr)*uint64(binary.Size(new(T))))
	if len(data) == 0 {
		return nil
	}
	records := make([]T, count)
	binary.Decode(data, binary.LittleEndian, records)
	return records
}

// LinkerOf returns the path of the dynamic linker that an executable asks for, or "" if it is static.
func LinkerOf(executable []byte) (string, error) {
	o, err := parse("", executable, movableAddr)
	if err != nil {
		return "", err
	}
	return o.Interpreter, nil
}
