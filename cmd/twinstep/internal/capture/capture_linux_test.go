package capture

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

func TestATrialMayTakeAShareOfALargeMachinesMemory(t *testing.T) {
	const labsBytes = 120 << 30
	jailtest.Require(t, jail.Probe())
	model := jailtest.Compile(t, "testdata/share.c")
	t.Chdir(filepath.Dir(model))
	c, command := &Check{Say: t.Logf, TakesAdvice: true}, new(cobra.Command)
	c.AddFlags(command)

	if _, err := c.Begin([]string{model}); err != nil {
		t.Fatal(err)
	}
	c.Recorder.Session.Machine.MemoryBytes = labsBytes
	if err := c.Capture(t.Context(), UsualPatience); err != nil {
		t.Fatal(err)
	} else if got := uint64(c.Limits.memoryMiB) << 20; got < labsBytes/6 {
		t.Errorf("its jobs get only %d bytes", got)
	}
}

func TestAFileThatIsOverwrittenDuringATrialIsNamedAsTheCause(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	t.Chdir(t.TempDir())
	fill := func(b byte) error { return os.WriteFile("wind", bytes.Repeat([]byte{b}, 1<<20), 0o666) }
	c, command := &Check{Say: t.Logf, TakesAdvice: true}, new(cobra.Command)
	c.AddFlags(command)
	if err := errors.Join(fill('a'), command.ParseFlags([]string{"--clean-env", "--file", "wind"}), c.CaptureCommand(t.Context(), []string{"cat", "wind"})); err != nil {
		t.Fatal(err)
	}
	c.Steps = trace.DefaultBound
	job, builds, release, err := c.Load(t.Context(), nil)
	if err = errors.Join(err, fill('b')); err != nil {
		t.Fatal(err)
	}
	defer release()
	if _, err = sandbox.Try(t.Context(), builds[bundle.Native], job, UsualPatience); err == nil || !strings.Contains(failedInJail(err).Error(), "was overwritten") {
		t.Error(err)
	}
}
