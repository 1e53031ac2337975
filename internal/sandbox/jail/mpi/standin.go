package mpi

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"slices"
	"strings"
)

// The dynamic linker refuses a program if any of its libraries imports a symbol that is missing, and HDF5 or
// mpi_f08 import hundreds that a model never calls. Which ones differs between versions of MPI. So we add to our
// library a new table of symbols, made from the library that it replaces.

const (
	pageBytes = 4096
	stubBytes = 5 // see library/lacks.c
	// Variables are aligned for any use.
	variableAlignment = 64
)

var le = binary.LittleEndian

// A symbolTable is the three tables by which the dynamic linker finds a symbol.
type symbolTable struct {
	symbols []elf.Sym64
	names   []byte
	hashes  []uint32 // of each symbol's name
}

func (t *symbolTable) addName(name string) uint32 {
	offset := len(t.names)
	t.names = append(append(t.names, name...), 0)
	return uint32(offset)
}

func (t *symbolTable) add(s elf.Symbol) {
	t.symbols = append(t.symbols, elf.Sym64{Name: t.addName(s.Name), Info: s.Info, Other: s.Other, Shndx: uint16(s.Section), Value: s.Value, Size: s.Size})
	var hash uint32 // as the System V ABI defines it
	for _, c := range []byte(s.Name) {
		hash = hash<<4 + uint32(c)
		hash = (hash ^ hash>>24&0xf0) & 0x0fff_ffff
	}
	t.hashes = append(t.hashes, hash)
}

// hashTable returns what DT_HASH points to: two counts, the buckets and the chains.
func (t *symbolTable) hashTable() []uint32 {
	n := uint32(len(t.symbols))
	buckets, chains := make([]uint32, n), make([]uint32, n)
	for i := uint32(1); i < n; i++ {
		bucket := &buckets[t.hashes[i]%n]
		chains[i], *bucket = *bucket, i
	}
	return slices.Concat([]uint32{n, n}, buckets, chains)
}

// symbolsFor returns our library's symbols, which keep their places because its relocations refer to them, and then the
// other exports. Each of those becomes another name for one of our functions, a stub, or a variable of zeros, from
// the address end on. Open MPI's predefined handles are such variables, and only their addresses matter.
func symbolsFor(ours *elf.File, exports []elf.Symbol, end uint64) (t symbolTable, newEnd uint64) {
	own, _ := ours.DynamicSymbols()
	defined := map[string]elf.Symbol{}
	t.add(elf.Symbol{})
	for _, s := range own {
		if t.add(s); s.Section != elf.SHN_UNDEF {
			defined[s.Name] = s
		}
	}
	stubs, functions := defined["twinstep_stubs"], map[string]uint64{}
	// A stub reports the first name that it has. In this order that is MPI_Name, or MPI_NAME for Fortran.
	slices.SortFunc(exports, func(a, b elf.Symbol) int { return strings.Compare(a.Name, b.Name) })
	for _, s := range exports {
		kind, name := elf.ST_TYPE(s.Info), ourName(s.Name)
		switch {
		case defined[s.Name].Name != "":
			continue
		case kind == elf.STT_OBJECT:
			s.Value = roundUp(end, variableAlignment)
			end = s.Value + max(s.Size, 1)
		case kind != elf.STT_FUNC:
			continue
		case defined[name].Name != "":
			s.Value, s.Size = defined[name].Value, defined[name].Size
		case functions[name] != 0:
			s.Value, s.Size = functions[name], stubBytes
		case stubBytes*uint64(len(functions)) < stubs.Size:
			s.Value, s.Size = stubs.Value+stubBytes*uint64(len(functions)), stubBytes
			functions[name] = s.Value
		default: // if anything imports it, the dynamic linker will name it
			continue
		}
		s.Section = stubs.Section // any that exists will do
		t.add(s)
	}
	return t, end
}

func roundUp(n, unit uint64) uint64 { return (n + unit - 1) / unit * unit }

// standIn returns a copy of one of our libraries that has this soname, needs that library, and defines all the exports.
// It relies on the layout that library/build.sh gives: the program headers end with one for RELRO, which we can do
// without, the last segment is the writable one, and the dynamic section has spare entries.
func standIn(library []byte, soname, needed string, exports []elf.Symbol) []byte {
	ours, _ := elf.NewFile(bytes.NewReader(library))
	var header elf.Header64
	binary.Decode(library, le, &header)
	segments := make([]elf.Prog64, header.Phnum)
	binary.Decode(library[header.Phoff:], le, segments)
	data := &segments[slices.IndexFunc(ours.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_LOAD && p.Flags&elf.PF_W != 0 })]
	table, end := symbolsFor(ours, exports, data.Vaddr+data.Memsz)
	data.Memsz = end - data.Vaddr

	// The new tables go at the end of the file, as a segment of their own.
	offset, addr := roundUp(uint64(len(library)), pageBytes), roundUp(end, pageBytes)
	file := append(library, make([]byte, offset-uint64(len(library)))...)
	place := func(content any) uint64 {
		at := addr + uint64(len(file)) - offset
		file, _ = binary.Append(file, le, content)
		return at
	}
	changed := map[elf.DynTag]uint64{elf.DT_SONAME: uint64(table.addName(soname)), elf.DT_NEEDED: uint64(table.addName(needed))}
	changed[elf.DT_SYMTAB] = place(table.symbols)
	changed[elf.DT_HASH] = place(table.hashTable())
	changed[elf.DT_STRTAB], changed[elf.DT_STRSZ] = place(table.names), uint64(len(table.names))
	size := uint64(len(file)) - offset
	segments[len(segments)-1] = elf.Prog64{
		Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R), Off: offset, Vaddr: addr, Paddr: addr, Filesz: size, Memsz: size, Align: pageBytes,
	}
	binary.Encode(file[header.Phoff:], le, segments)

	dynamic := ours.SectionByType(elf.SHT_DYNAMIC)
	entries := make([]elf.Dyn64, dynamic.Size/dynamic.Entsize)
	binary.Decode(file[dynamic.Offset:], le, entries)
	entries[slices.Index(entries, elf.Dyn64{})].Tag = int64(elf.DT_NEEDED)
	for i, e := range entries {
		if value, ok := changed[elf.DynTag(e.Tag)]; ok {
			entries[i].Val = value
		}
	}
	binary.Encode(file[dynamic.Offset:], le, entries)

	// The dynamic linker reads no sections, but the jail does, to name a place in the code.
	sections := make([]elf.Section64, header.Shnum)
	binary.Decode(file[header.Shoff:], le, sections)
	move := func(s *elf.Section64, to uint64, bytes int) {
		s.Addr, s.Off, s.Size = to, offset+to-addr, uint64(bytes)
	}
	symbols := &sections[slices.Index(ours.Sections, ours.SectionByType(elf.SHT_DYNSYM))]
	move(symbols, changed[elf.DT_SYMTAB], binary.Size(table.symbols))
	move(&sections[symbols.Link], changed[elf.DT_STRTAB], len(table.names))
	binary.Encode(file[header.Shoff:], le, sections)
	return file
}
