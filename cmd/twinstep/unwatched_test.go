package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/testbed/local"
)

// Under the race detector, a sandbox's child runs from an ordinary build. It is always ended by a kill, and nobody reads what
// it has printed, so a race in it would fail no test here. The sandbox's own tests watch its code. See journal/waiting-in-tests.md.

// unwatched is that build's name. It lies beside twinstep, since a child is given no variables.
const unwatched = "twinstep-unwatched"

// As in main.go, only the first thread may start another program and still die with its parent.
func init() {
	if len(os.Args) > 1 && os.Args[1] == sandbox.ChildCommand && local.WithRaceDetector() {
		self, _ := os.Executable()
		syscall.Exec(filepath.Join(filepath.Dir(self), unwatched), os.Args, os.Environ()) // a copy in another folder goes on as it is
	}
}

// withUnwatched makes that build, once twinstep is on the PATH.
type withUnwatched struct{ *testing.M }

func (m withUnwatched) Run() int {
	if local.WithRaceDetector() {
		watched, _ := exec.LookPath("twinstep")
		build := exec.Command("go", "build", "-race=false", "-buildvcs=false", "-o", filepath.Join(filepath.Dir(watched), unwatched), ".")
		if said, err := build.CombinedOutput(); err != nil {
			fmt.Printf("building %s: %v\n%s", unwatched, err, said)
			return 1
		}
	}
	return m.M.Run()
}
