package outside

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
)

// useSystemPrograms lets a test find the shell and coreutils, even if the PATH has only Go.
func useSystemPrograms(t *testing.T) { t.Setenv("PATH", os.Getenv("PATH")+":/usr/bin:/bin") }

func TestAProgramSeesAllOurCoresOrOne(t *testing.T) {
	useSystemPrograms(t)
	for oneCore, want := range map[bool]int{false: runtime.NumCPU(), true: 1} {
		var status strings.Builder
		cmd := exec.Command("nproc")
		cmd.Stdout, cmd.Env = &status, []string{}
		if err := (Job{OneCore: oneCore}).runConfined(cmd, nil); err != nil || status.String() != fmt.Sprintln(want) {
			t.Errorf("it sees %q cores, want %d (%v)", status.String(), want, err)
		}
	}
}

func TestAPauseReachesAGrandchildAndEnds(t *testing.T) {
	useSystemPrograms(t)
	cmd := exec.Command("sh", "-c", `sh -c 'trap "echo continued; exit" CONT; echo ready; while :; do :; done'; :`)
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	var first, second string
	fmt.Fscanln(out, &first)
	pauseAll(0)
	fmt.Fscanln(out, &second)
	if err := cmd.Wait(); err != nil || second != "continued" {
		t.Errorf("it said %q and %q, and ended with %v", first, second, err)
	}
}

func TestTheCopyOfAProgramRunsWhileOtherProcessesAreStarted(t *testing.T) {
	program, err := exec.LookPath("true")
	if err != nil {
		t.Skip(err)
	}
	var all sync.WaitGroup
	for range 8 {
		copied := filepath.Join(t.TempDir(), "true")
		all.Go(func() {
			for range 100 {
				if err := errors.Join(copyAll(copied, program), exec.Command(copied).Run(), os.Remove(copied)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	all.Wait()
}
