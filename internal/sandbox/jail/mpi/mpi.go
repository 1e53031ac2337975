// Package mpi replaces Open MPI and MPICH, and their mpirun, so that a model which is linked to either runs in the jail without
// being linked again. The real ones open sockets, share memory and look at the machine's hardware.
//
// The replacements are written in C (start at library/library.h) and are kept here compiled, because the lab's machine
// may have no compiler. They become a part of the lab's build like any other file, and so run
// only as the program's own code. Workers and coordinators never use this package.
// See journal/one-rank-of-mpi.md and journal/mpi-library.md.
package mpi

import (
	"bytes"
	"debug/elf"
	"embed"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

//go:generate library/build.sh compiled
//go:embed compiled
var compiled embed.FS

func ourFile(name string) []byte {
	data, _ := compiled.ReadFile("compiled/" + name)
	return data
}

// An mpiLibrary is one that we replace. It is known by its soname and by a symbol that it defines.
type mpiLibrary struct {
	soname       *regexp.Regexp
	symbol       string
	ours, needed string
}

// The version in a soname is that of the binary interface. MPICH shares its own with Intel MPI, MVAPICH and Cray's MPI.
// The libraries for mpi_f08 and C++, and MPICH's for Fortran, only call those below, and are kept.
var mpiLibraries = []mpiLibrary{
	{regexp.MustCompile(`^libmpi\.so\.40$`), "ompi_mpi_comm_world", "openmpi.so", "libc.so.6"},
	{regexp.MustCompile(`^libmpi_mpifh\.so\.40$`), "ompi_init_f", "openmpi-fortran.so", "libmpi.so.40"},
	{regexp.MustCompile(`^libmpi(ch)?\.so\.12$`), "MPI_Init", "mpich.so", "libc.so.6"},
	// Those that are kept may be linked to UCX, which they never call. It rewrites the C library's code when it is loaded.
	{regexp.MustCompile(`^libucs\.so\.0$`), "ucs_status_string", "empty.so", "libc.so.6"},
	{regexp.MustCompile(`^libucm\.so\.0$`), "ucm_set_event_handler", "empty.so", "libc.so.6"},
	{regexp.MustCompile(`^libuct\.so\.0$`), "uct_md_open", "empty.so", "libc.so.6"},
	{regexp.MustCompile(`^libucp\.so\.0$`), "ucp_init_version", "empty.so", "libc.so.6"},
	{regexp.MustCompile(`^libucc\.so\.1$`), "ucc_init_version", "empty.so", "libc.so.6"},
}

// MayReplace reports whether a file is worth giving to [Replace].
func MayReplace(path string) bool {
	return strings.Contains(filepath.Base(path), "mpi") || strings.HasPrefix(filepath.Base(path), "libuc") || IsLauncher(path)
}

// Replace returns what takes the place of a shared library or a launcher, if that is Open MPI's or MPICH's.
// A library's replacement defines every symbol that the library does. A function that it lacks ends the program, by name, when it is called.
func Replace(path string, data []byte) (replacement []byte, ok bool) {
	file, err := elf.NewFile(bytes.NewReader(data))
	if err != nil || file.Machine != elf.EM_X86_64 {
		return nil, false
	} else if IsLauncher(path) {
		return replaceLauncher(data)
	}
	sonames, _ := file.DynString(elf.DT_SONAME)
	for _, l := range mpiLibraries {
		if len(sonames) != 1 || !l.soname.MatchString(sonames[0]) {
			continue
		}
		exports, _ := file.DynamicSymbols()
		exports = slices.DeleteFunc(exports, func(s elf.Symbol) bool { return s.Section == elf.SHN_UNDEF })
		if slices.ContainsFunc(exports, func(s elf.Symbol) bool { return s.Name == l.symbol }) {
			return standIn(ourFile(l.ours), sonames[0], l.needed, exports), true
		}
	}
	return nil, false
}

// OrderLibrary returns a shared library for LD_PRELOAD. It makes a real MPI combine the values of a reduction in the order that ours does.
func OrderLibrary() []byte { return ourFile("order.so") }

// fortranName matches the spellings of a call in Open MPI's Fortran binding, such as mpi_send_, PMPI_SEND and ompi_send_f.
var fortranName = regexp.MustCompile(`^(?:[op]?mpi_([a-z0-9_]+?)|P?MPI_([A-Z0-9_]+?))(?:_cptr|_CPTR)?(?:_f|_|__)?$`)

// ourName returns what our libraries would call a function.
func ourName(name string) string {
	if match := fortranName.FindStringSubmatch(name); match != nil {
		call := strings.ToLower(match[1] + match[2])
		return "Fortran_" + strings.ToUpper(call[:1]) + call[1:]
	}
	if rest, isProfiling := strings.CutPrefix(name, "PMPI_"); isProfiling {
		return "MPI_" + rest
	}
	return name
}
