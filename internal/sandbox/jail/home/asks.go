package home

import (
	"bytes"
	"debug/elf"
	"path"
	"regexp"
	"slices"
	"strings"
)

// No kernel can see a comparison. But code that has no means to ask for a file's time compares none, in any job and at any point of its run.

var (
	statCall    = regexp.MustCompile(`^(__)?(l?x?stat|fx?statat|statx|n?ftw)(64)?$|last_write_time`)
	fstatCall   = regexp.MustCompile(`^(__)?fx?stat(64)?$|^_gfortran_fstat_`)
	fortranStat = regexp.MustCompile(`^_gfortran_l?stat_`)
	pythonWords = []string{"st_mtime", "st_ctime", "getmtime", "getctime", "ST_MTIME", "ST_CTIME"}
)

// NoteAsks finds out whether the lab's own code can ask for a file's time, and whether it can for an open file's.
func (r *Recorder) NoteAsks() {
	isPython := strings.HasPrefix(path.Base(r.Executable), "python")
	for name, e := range r.Entries {
		inFolder := Within(r.Folder, name) && Package(name) == ""
		var byName, opened bool
		switch holds := func(word string) bool { return bytes.Contains(e.Data, []byte(word)) }; {
		case name == r.Executable && !isPython, e.Library && inFolder && path.Ext(name) == ".so":
			byName, opened = callsStat(e.Data)
		case isPython && name != r.Executable && !e.Library && (inFolder || IsLabsOwn(name)):
			byName = slices.ContainsFunc(pythonWords, holds)
			opened = byName && holds("fstat")
		}
		r.Times.Asks, r.Times.Heeded = r.Times.Asks || byName || opened, r.Times.Heeded || opened
	}
}

func callsStat(code []byte) (byName, opened bool) {
	file, err := elf.NewFile(bytes.NewReader(code))
	if err != nil {
		return false, false
	}
	symbols, _ := file.DynamicSymbols()
	has := func(pattern *regexp.Regexp) bool {
		return slices.ContainsFunc(symbols, func(s elf.Symbol) bool { return pattern.MatchString(s.Name) })
	}
	if needed, _ := file.ImportedLibraries(); len(needed) > 0 {
		return has(statCall) || has(fortranStat), has(fstatCall)
	}
	// A static executable holds its libraries' calls too. Only Fortran's asks by name about each file that it opens.
	symbols, _ = file.Symbols()
	return has(fortranStat) || !bytes.Contains(code, []byte("Fortran runtime error")), false
}
