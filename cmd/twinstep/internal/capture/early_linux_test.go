package capture

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// TestMain lets this binary be the child that fits a program.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != sandbox.ChildCommand {
		os.Exit(m.Run())
	}
	sandbox.Serve(func(p program.Program, _ io.Writer) trace.Prover { return trace.Honest(p) })
}

// tryLoader returns the finished trial of a large program.
func tryLoader(t *testing.T, deed string, flags ...string) *Check {
	long.Test(t)
	jailtest.Require(t, jail.Probe())
	model := jailtest.Compile(t, "testdata/loader.c", "-ldl")
	t.Chdir(filepath.Dir(model))
	c, command := &Check{Say: t.Logf, TakesAdvice: true, ForBatch: true}, new(cobra.Command)
	c.AddFlags(command)
	c.RememberIn(filepath.Join(t.TempDir(), "fittings"))
	t.Cleanup(c.EndEarlyFitting)
	if err := errors.Join(command.ParseFlags(flags), os.WriteFile("more", []byte("1"), 0o666), os.WriteFile("ballast", nil, 0o666),
		os.Truncate("ballast", 64<<20), c.CaptureCommand(t.Context(), []string{model, deed})); err != nil {
		t.Fatal(err)
	}
	if c.early == nil {
		t.Fatal("no fitting has begun beside the trial")
	}
	c.Seen.Took = 0 // however busy this machine is
	return c
}

func TestAnEarlyFittingIsUsedButNotBelievedToHaveSeenAll(t *testing.T) {
	c := tryLoader(t, "same")
	tried, err := c.Fit(t.Context())
	if err != nil || !c.isRecalled || tried.Exited || len(c.Limits.Captured.Pace.Meters) == 0 {
		t.Errorf("recalled is %v for %+v: %v", c.isRecalled, tried, err)
	}
}

func TestAnEarlyFittingIsDroppedIfTheLastPassReadsMore(t *testing.T) {
	c := tryLoader(t, "more")
	<-c.early.ended
	c.early.tried = new(whole.Trial) // as if it had done without that file
	tried, err := c.Fit(t.Context())
	if err != nil || c.isRecalled || !tried.Exited || len(c.fittings.all) != 1 {
		t.Errorf("recalled is %v for %+v, one of %d: %v", c.isRecalled, tried, len(c.fittings.all), err)
	}
}

func TestAnEarlyFittingHidesNoLimitThatIsTooLow(t *testing.T) {
	c := tryLoader(t, "write", "--disk-mib", "1")
	if _, err := c.Fit(t.Context()); err == nil || !strings.Contains(err.Error(), "--disk-mib") || len(c.fittings.all) > 0 {
		t.Errorf("it has kept %d fittings: %v", len(c.fittings.all), err)
	}
}
