package home

import (
	"cmp"
	"debug/elf"
	"encoding/binary"
	"io"
	"path"
	"slices"
)

// At home the dynamic linker binds a function at its first call. It then writes over the stack, where old Fortran keeps
// variables, and which bytes it spares depends on the processor. So a job has all its functions bound when their files are
// loaded, if that finds the same ones. It does not for MKL, which calls into libraries that are loaded after it. See journal/lazy-binding.md.

// A linkage is what a file of code says about functions.
type linkage struct {
	names, needed, defined []string
	// lazy are the functions that it lets the linker bind at their first call.
	lazy []elf.Symbol
}

// chooseBinding sets [Tree.BindsLazily]. It reports whether the linker may have refused a library that it loads at home.
func (r *Recorder) chooseBinding() (mayHaveRefused bool) {
	if !r.hasNewCode {
		return false
	}
	wasLazy := r.BindsLazily
	r.BindsLazily, r.hasNewCode = false, false
	for executable, p := range r.Programs {
		files := []*linkage{r.linkageOf(executable)}
		for _, library := range p.Libraries {
			files = append(files, r.linkageOf(library))
		}
		mayDiffer, mayFail := bindEarly(files)
		r.BindsLazily, mayHaveRefused = r.BindsLazily || mayDiffer, mayHaveRefused || mayFail && !wasLazy
	}
	return mayHaveRefused
}

// bindEarly says what can happen if the functions of an executable, which comes first, and of its libraries are bound at loading.
// Only the files that the executable needs, and those that a library needs itself, are sure to be there by then.
func bindEarly(files []*linkage) (mayDiffer, mayFail bool) {
	owners, byName := map[string][]*linkage{}, map[string]*linkage{}
	for _, f := range files {
		for _, name := range f.names {
			byName[name] = f
		}
		for _, function := range f.lazy {
			owners[function.Name] = nil
		}
	}
	for _, f := range files {
		for _, name := range f.defined {
			if others, isWanted := owners[name]; isWanted {
				owners[name] = append(others, f)
			}
		}
	}
	atStart := files[0].withNeeded(byName)
	for _, f := range files {
		withIt := f.withNeeded(byName)
		for _, function := range f.lazy {
			var isFirst, isThere, comesLater bool
			for _, owner := range owners[function.Name] {
				isFirst, isThere, comesLater = isFirst || atStart[owner], isThere || withIt[owner], comesLater || !withIt[owner]
			}
			mayFail = mayFail || !isFirst && !isThere && elf.ST_BIND(function.Info) != elf.STB_WEAK
			mayDiffer = mayDiffer || !isFirst && comesLater
		}
	}
	return mayDiffer || mayFail, mayFail
}

// withNeeded returns the file, and all that the linker loads with it.
func (l *linkage) withNeeded(byName map[string]*linkage) map[*linkage]bool {
	found := map[*linkage]bool{l: true}
	for due := []*linkage{l}; len(due) > 0; due = due[1:] {
		for _, name := range due[0].needed {
			if f := byName[path.Base(name)]; f != nil && !found[f] {
				found[f], due = true, append(due, f)
			}
		}
	}
	return found
}

type sentFile struct {
	*Tree
	name string
}

func (f sentFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.Tree.ReadAt(f.name, p, uint64(offset))
	if n < len(p) {
		err = cmp.Or(err, io.EOF)
	}
	return n, err
}

// linkageOf reads each file once. One whose tables it cannot read defines nothing, so the files that call it are bound as at home.
func (r *Recorder) linkageOf(name string) *linkage {
	if l := r.linkages[name]; l != nil {
		return l
	}
	l := &linkage{names: []string{path.Base(name)}}
	r.linkages[name] = l
	for link, target := range r.links {
		if target == name {
			l.names = append(l.names, path.Base(link))
		}
	}
	file, err := elf.NewFile(sentFile{r.Tree, name})
	if err != nil {
		return l
	}
	ownName, _ := file.DynString(elf.DT_SONAME)
	symbols, _ := file.DynamicSymbols()
	l.names = append(l.names, ownName...)
	l.needed, _ = file.ImportedLibraries()
	for _, s := range symbols {
		if s.Section != elf.SHN_UNDEF {
			l.defined = append(l.defined, s.Name)
		}
	}
	flags, _ := file.DynValue(elf.DT_FLAGS)
	slots := file.Section(".rela.plt")
	if slots == nil || len(flags) > 0 && elf.DynFlag(flags[0])&elf.DF_BIND_NOW != 0 {
		return l
	}
	const relocationBytes, symbolOffset = 24, 12
	relocations, _ := slots.Data()
	for slot := range slices.Chunk(relocations[:len(relocations)/relocationBytes*relocationBytes], relocationBytes) {
		if n := binary.LittleEndian.Uint32(slot[symbolOffset:]) - 1; n < uint32(len(symbols)) { // those lack the first, which is empty
			l.lazy = append(l.lazy, symbols[n])
		}
	}
	return l
}
