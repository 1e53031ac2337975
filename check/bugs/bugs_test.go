// Package bugs has scripts that show bugs on real processes: the open ones here and in open/, and the others in fixed/.
// preamble/common.sh says how to run one, and what its exit status means.
package bugs

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/known"
	"github.com/twinstep/twinstep/internal/testbed/local"
)

const (
	project   = "../.."
	sawItsBug = "the script saw its bug"
)

// Bash and Python exit with 1 after errors of their own too, so a script must also say that it saw its bug.
var finding = regexp.MustCompile(`(?m)^(BUG|FAIL): `)

func TestKnownBugScripts(t *testing.T) {
	scripts, _ := filepath.Glob("*.sh")
	for _, script := range scripts {
		id := strings.TrimSuffix(script, ".sh")
		t.Run(id, func(t *testing.T) {
			t.Parallel()
			known.Failing(t, id, sawItsBug)
			play(t, script)
		})
	}
}

// Each folder of open/ has the finds of one independent test.
// Together they take long, and some need what check/releases.sh builds to be on the PATH.
func TestKnownBugFinds(t *testing.T) {
	if os.Getenv("TWINSTEP_THOROUGH") == "" {
		t.Skip("set TWINSTEP_THOROUGH to play them")
	}
	scripts, _ := filepath.Glob("open/*/[0-9]*.sh")
	for _, script := range scripts {
		id := filepath.Base(filepath.Dir(script)) + "-" + strings.TrimSuffix(filepath.Base(script), ".sh")
		t.Run(id, func(t *testing.T) {
			t.Parallel()
			known.Failing(t, "b2-"+id, sawItsBug)
			play(t, script)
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
			play(t, script)
		})
	}
}

var binaries string

func TestMain(m *testing.M) {
	local.Lenient = os.Getenv(local.StrictVariable) == ""
	m.Run()
	os.RemoveAll(binaries)
}

// built returns a folder with the one twinstep that all scripts use.
var built = sync.OnceValues(func() (_ string, err error) {
	if binaries, err = os.MkdirTemp("", "twinstep-bugs-"); err != nil {
		return "", err
	}
	build := exec.Command("go", "build", "-ldflags=-X=main.seedVariable=TWINSTEP_TEST_SEED", "-o", binaries, project+"/cmd/twinstep")
	if printed, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, printed)
	}
	return binaries, os.Chmod(binaries, 0o755) // some scripts act as another user
})

func play(t *testing.T, script string) {
	if runtime.GOOS != "linux" || os.Geteuid() != 0 {
		t.Skip("the scripts need root on Linux")
	}
	bin, err := built()
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*local.Patience(4*time.Minute)) // a wait inside the script ends first
	defer cancel()
	// With process ids of its own, a script can signal nothing else, and nothing that it starts outlives it.
	run := exec.CommandContext(ctx, "unshare", "--pid", "--fork", "--mount-proc", "--kill-child", "bash", "-c", `"$0"; exit`, "check/bugs/"+script)
	run.Dir = project
	run.Env = append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"), "TWINSTEP="+bin+"/twinstep", "PYTHONDONTWRITEBYTECODE=1")
	printed, err := run.CombinedOutput()
	switch {
	case run.ProcessState.ExitCode() == 1 && finding.Match(printed):
		t.Errorf("%s:\n%s", sawItsBug, printed)
	case err != nil: // a script that no longer reaches its case shows nothing, and guards nothing
		t.Errorf("the script could not tell (%v):\n%s", err, printed)
	}
}
