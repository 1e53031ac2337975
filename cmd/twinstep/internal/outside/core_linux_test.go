package outside

import (
	"fmt"
	"os/exec"
	"runtime"
	"strings"
	"testing"
)

func TestAProgramSeesAllOurCoresOrOne(t *testing.T) {
	for oneCore, want := range map[bool]int{false: runtime.NumCPU(), true: 1} {
		var status strings.Builder
		cmd := exec.Command("nproc")
		cmd.Stdout, cmd.Env = &status, []string{}
		if err := (Job{OneCore: oneCore}).runConfined(cmd, nil); err != nil || status.String() != fmt.Sprintln(want) {
			t.Errorf("it sees %q cores, want %d (%v)", status.String(), want, err)
		}
	}
}
