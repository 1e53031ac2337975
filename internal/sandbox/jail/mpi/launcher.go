package mpi

import (
	"bytes"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var launcherName = regexp.MustCompile(`^(mpirun|mpiexec|orterun)(\.\w+)?$`)

// IsLauncher reports whether a file has one of mpirun's names.
func IsLauncher(path string) bool { return launcherName.MatchString(filepath.Base(path)) }

// replaceLauncher tells the two apart by the names of their variables and libraries.
func replaceLauncher(executable []byte) (replacement []byte, ok bool) {
	switch {
	case bytes.Contains(executable, []byte("HYDRA_")):
		return ourFile("mpirun-mpich"), true
	case bytes.Contains(executable, []byte("libopen-rte")), bytes.Contains(executable, []byte("OMPI_")):
		return ourFile("mpirun-openmpi"), true
	}
	return nil, false
}

// LauncherVariable is given to a command whose launcher was dropped. Our library then fails it where the launcher would.
const LauncherVariable = "TWINSTEP_MPI_LAUNCHER=1"

// WithoutLauncher turns "mpirun -np 1 ./model" into "./model", which saves a process, and lets --function name
// a function of the model. It leaves other commands as they are.
func WithoutLauncher(command []string) []string {
	if len(command) > 3 && IsLauncher(command[0]) && slices.Contains([]string{"-n", "-np", "--np"}, command[1]) && command[2] == "1" &&
		!strings.HasPrefix(command[3], "-") && !slices.Contains(command, ":") {
		return command[3:]
	}
	return command
}
