package mpi

import (
	"bytes"
	"os"
	"os/exec"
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
	case isOfMPICH(executable):
		return ourFile("mpirun-mpich"), true
	case bytes.Contains(executable, []byte("libopen-rte")), bytes.Contains(executable, []byte("OMPI_")):
		return ourFile("mpirun-openmpi"), true
	}
	return nil, false
}

// LauncherVariable is given to a command whose launcher was dropped. Our library then fails it where the launcher would.
const LauncherVariable = "TWINSTEP_MPI_LAUNCHER=1"

// VariablesOfOneRank returns what a command gets in place of a launcher that was dropped. They are those of library/mpirun.c.
func VariablesOfOneRank(launcher string) []string {
	if isOfMPICH(executableOf(launcher)) {
		return []string{LauncherVariable, "PMI_RANK=0", "MPI_LOCALRANKID=0", "PMI_SIZE=1", "MPI_LOCALNRANKS=1"}
	}
	return []string{LauncherVariable, "OMPI_COMM_WORLD_RANK=0", "OMPI_COMM_WORLD_LOCAL_RANK=0", "OMPI_COMM_WORLD_NODE_RANK=0", "PMIX_RANK=0", "OMPI_COMM_WORLD_SIZE=1", "OMPI_COMM_WORLD_LOCAL_SIZE=1"}
}

// BindsOneRank reports whether a launcher that was dropped would have bound its rank to one core.
func BindsOneRank(launcher string) bool {
	policy := os.Getenv("OMPI_MCA_hwloc_base_binding_policy")
	return !isOfMPICH(executableOf(launcher)) && (policy == "" || strings.HasPrefix(policy, "core"))
}

func executableOf(command string) []byte {
	path, _ := exec.LookPath(command)
	executable, _ := os.ReadFile(path)
	return executable
}

func isOfMPICH(launcher []byte) bool { return bytes.Contains(launcher, []byte("HYDRA_")) }

// WithoutLauncher turns "mpirun -np 1 ./model" into "./model", which lets --function name
// a function of the model. It leaves other commands as they are.
func WithoutLauncher(command []string) []string {
	if len(command) > 3 && IsLauncher(command[0]) && slices.Contains([]string{"-n", "-np", "--np"}, command[1]) && command[2] == "1" &&
		!strings.HasPrefix(command[3], "-") && !slices.Contains(command, ":") {
		return command[3:]
	}
	return command
}
