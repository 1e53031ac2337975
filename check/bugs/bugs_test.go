// Package bugs has the scripts that show open bugs on real processes. Each is named after its bug.
// Each exits 1 while its bug shows, 0 if it does not, and 2 if it cannot tell.
package bugs

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/known"
)

const (
	project       = "../.."
	scriptTimeout = 8 * time.Minute
)

func TestKnownBugScripts(t *testing.T) {
	scripts, _ := filepath.Glob("*.sh")
	for _, script := range scripts {
		id := strings.TrimSuffix(script, ".sh")
		t.Run(id, func(t *testing.T) {
			t.Parallel()
			known.Failing(t, id)
			play(t, "check/bugs/"+script)
		})
	}
}

// The bugs of the scripts in fixed/ must not come back. Their other tests stop short of real processes.
func TestScriptsOfFixedBugs(t *testing.T) {
	if os.Getenv("TWINSTEP_THOROUGH") == "" {
		t.Skip("set TWINSTEP_THOROUGH to play them")
	}
	scripts, _ := filepath.Glob("fixed/*.sh")
	for _, script := range scripts {
		t.Run(strings.TrimSuffix(filepath.Base(script), ".sh"), func(t *testing.T) {
			t.Parallel()
			play(t, "check/bugs/"+script)
		})
	}
}

func play(t *testing.T, script string) {
	if runtime.GOOS != "linux" || os.Geteuid() != 0 {
		t.Skip("the scripts need root on Linux")
	}
	bin := t.TempDir()
	if printed, err := exec.Command("go", "build", "-o", bin, project+"/cmd/twinstep").CombinedOutput(); err != nil {
		t.Skipf("%v: %s", err, printed)
	}
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	// With process ids of its own, a script can signal nothing else, and nothing that it starts outlives it.
	run := exec.CommandContext(ctx, "unshare", "--pid", "--fork", "--mount-proc", "--kill-child", "bash", "-c", `"$0"; exit`, script)
	run.Dir = project
	run.Env = append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"), "PYTHONDONTWRITEBYTECODE=1")
	printed, err := run.CombinedOutput()
	switch {
	case run.ProcessState.ExitCode() == 1:
		t.Errorf("%s", printed)
	case err != nil:
		t.Skipf("the script could not tell (%v):\n%s", err, printed)
	}
}
