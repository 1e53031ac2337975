package mpi

import (
	"bytes"
	"cmp"
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// thorough skips a test that needs Debian's two MPIs and their compilers, unless CI has asked for it.
func thorough(t *testing.T) {
	if os.Getenv("TWINSTEP_THOROUGH") == "" {
		t.Skip("it needs Open MPI and MPICH, and runs with TWINSTEP_THOROUGH=1")
	}
	t.Parallel()
}

// run gives the command a directory to work in, and in which the dynamic linker looks first.
func run(t *testing.T, dir string, command ...string) (output, errors string, err error) {
	var said strings.Builder
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	// Open MPI then starts no daemon, and reads files with ROMIO. Its own reader loses the end of a view with gaps.
	cmd.Env = append(os.Environ(), "LD_LIBRARY_PATH="+dir, "TMPDIR="+t.TempDir(), "OMPI_MCA_ess_singleton_isolated=1", "OMPI_MCA_io=^ompio",
		"OMPI_ALLOW_RUN_AS_ROOT=1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1", "OMPI_MCA_rmaps_base_oversubscribe=1", "OMPI_MCA_hwloc_base_binding_policy=none", "OMPI_MCA_mpi_yield_when_idle=1")
	cmd.Dir, cmd.Stderr = dir, &said
	printed, err := cmd.Output()
	return string(printed), said.String(), err
}

func mustRun(t *testing.T, dir string, command ...string) string {
	t.Helper()
	output, said, err := run(t, dir, command...)
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, said)
	}
	return output
}

// withOurs returns a directory with our replacements for an executable's libraries.
func withOurs(t *testing.T, executable string) string {
	dir := t.TempDir()
	for _, found := range regexp.MustCompile(`(\S+) => (/\S+)`).FindAllStringSubmatch(mustRun(t, dir, "ldd", executable), -1) {
		library, err := os.ReadFile(found[2])
		if ours, ok := Replace(found[2], library); ok {
			err = os.WriteFile(filepath.Join(dir, found[1]), ours, 0o644)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func TestItAnswersAsTheRealLibrariesDo(t *testing.T) {
	thorough(t)
	const oneRank = "with mpirun -np N"
	inC := map[string]string{"spawn": "called MPI_Comm_spawn,", "neighbour": oneRank, "grid": oneRank, "wait": "nobody has sent", "unreceived": "nobody receives", "long": "longer than the buffer"}
	inFortran := map[string]string{"join": "(?i)called MPI_Comm_join,"}
	for _, mpi := range []string{"openmpi", "mpich"} {
		fortran := []string{"mpif90." + mpi, "-fallow-argument-mismatch", "testdata/calls.F90"}
		for name, c := range map[string]struct {
			compiler []string
			failures map[string]string
		}{
			"C":                   {[]string{"mpicc." + mpi, "testdata/calls.c"}, inC},
			"C, at fixed address": {[]string{"mpicc." + mpi, "-fno-pie", "-no-pie", "testdata/calls.c"}, inC},
			"mpif.h":              {fortran, inFortran},
			"use mpi":             {slices.Concat(fortran, []string{"-DMODULE"}), inFortran},
			"use mpi_f08":         {slices.Concat(fortran, []string{"-DF08"}), inFortran},
		} {
			t.Run(mpi+"/"+name, func(t *testing.T) {
				t.Parallel()
				calls := filepath.Join(t.TempDir(), "calls")
				mustRun(t, ".", slices.Concat(c.compiler, []string{"-o", calls})...)
				ours := withOurs(t, calls)
				want, got := strings.Split(mustRun(t, t.TempDir(), calls), "\n"), strings.Split(mustRun(t, ours, calls), "\n")
				for i := range min(len(want), len(got)) {
					if got[i] != want[i] {
						t.Errorf("line %d is\n%s\nand with the real library\n%s", i+1, got[i], want[i])
					}
				}
				if len(got) != len(want) {
					t.Errorf("it printed %d lines, and with the real library %d", len(got), len(want))
				}
				if strings.HasPrefix(name, "C") { // with Open MPI's own reader, which is its usual one
					shortReads := []string{"env", "-u", "OMPI_MCA_io", calls, "end"}
					if want, got := mustRun(t, t.TempDir(), shortReads...), mustRun(t, ours, shortReads...); got != want {
						t.Errorf("it printed %q, and with the real library %q", got, want)
					}
				}
				for argument, reason := range c.failures {
					if _, said, err := run(t, ours, calls, argument); err == nil || !regexp.MustCompile("twinstep's MPI: .*"+reason).MatchString(said) {
						t.Errorf("%s: %v: %s", argument, err, said)
					}
				}
			})
		}
	}
}

func TestTheLibrariesAreMadeFromTheirSource(t *testing.T) {
	thorough(t)
	dir := t.TempDir()
	mustRun(t, ".", "library/build.sh", dir)
	files, _ := compiled.ReadDir("compiled")
	for _, f := range files {
		if made, err := os.ReadFile(filepath.Join(dir, f.Name())); err != nil || !bytes.Equal(made, ourFile(f.Name())) {
			t.Errorf("%s is not what its source gives (%v): run go generate in this package, on Debian 12", f.Name(), err)
		}
	}
}

func TestAStandInDefinesAllThatTheRealLibraryDoes(t *testing.T) {
	function, variable := elf.ST_INFO(elf.STB_GLOBAL, elf.STT_FUNC), elf.ST_INFO(elf.STB_GLOBAL, elf.STT_OBJECT)
	exports := []elf.Symbol{{Name: "ompi_mpi_comm_world", Info: variable, Size: 512}, {Name: "ompi_mpi_int", Info: variable, Size: 512}}
	for _, name := range []string{"MPI_Send", "PMPI_Send", "MPI_Novel", "PMPI_Novel", "MPI_Other"} {
		exports = append(exports, elf.Symbol{Name: name, Info: function})
	}
	ours := ourFile("openmpi.so")
	made := standIn(ours, "libmpi.so.40", "libc.so.6", exports)
	file, err := elf.NewFile(bytes.NewReader(made))
	if err != nil {
		t.Fatal(err)
	}
	symbols, _ := file.DynamicSymbols()
	at := map[string]uint64{}
	for _, s := range symbols {
		at[s.Name] = s.Value
	}
	if at["MPI_Send"] != at["PMPI_Send"] || at["MPI_Novel"] != at["PMPI_Novel"] || at["MPI_Novel"] != at["twinstep_stubs"] ||
		at["MPI_Other"] != at["MPI_Novel"]+stubBytes || at["ompi_mpi_int"] != at["ompi_mpi_comm_world"]+512 {
		t.Errorf("the symbols are at %x", at)
	}
	if _, ok := Replace("libmpi.so", made); !ok {
		t.Error("a library with Open MPI's soname and symbols was not recognised")
	}
	for _, other := range [][]byte{nil, []byte("text"), standIn(ours, "libmine.so.40", "libc.so.6", exports)} {
		if _, ok := Replace("libmpi.so", other); ok {
			t.Error("another file was taken for MPI")
		}
	}
}

func TestOnlyALauncherOfOneRankIsDropped(t *testing.T) {
	for command, want := range map[string]string{
		"./model -np 4": "./model -np 4", "mpirun -np 1 ./model -n 4": "./model -n 4", "/usr/bin/mpiexec.hydra -n 1 model": "model",
		"mpirun -np 4 ./model": "", "mpirun ./model": "", "mpirun -n 1 -x A ./model": "", "mpirun -n 1 ./ocean : -n 1 ./air": "",
	} {
		if got := WithoutLauncher(strings.Fields(command)); strings.Join(got, " ") != cmp.Or(want, command) {
			t.Errorf("%s became %q", command, got)
		}
	}
}

func TestAnExitWithoutFinalizeFailsIfThereWasALauncher(t *testing.T) {
	thorough(t)
	for _, mpi := range []string{"openmpi", "mpich"} {
		model := filepath.Join(t.TempDir(), "model")
		mustRun(t, ".", "mpif90."+mpi, "-o", model, "testdata/stops.f90")
		ours := withOurs(t, model)
		mustRun(t, ours, model, "stop")
		mustRun(t, ours, "env", LauncherVariable, model)
		if _, said, err := run(t, ours, "env", LauncherVariable, model, "stop"); err == nil || !strings.Contains(said, "without calling MPI_Finalize") {
			t.Errorf("%s: %v: %s", mpi, err, said)
		}
	}
}
