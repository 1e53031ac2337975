//go:build unix

package local

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// Whole clusters are tested where the binary is, in cmd/twinstep.

// shell returns a cluster of one process, which runs script with its disk in $2.
func shell(t *testing.T, script string) (*Cluster, *Process) {
	c := &Cluster{binary: "/bin/sh", dir: t.TempDir()}
	p := c.process("p", "", "-c", script, "sh")
	c.Coordinators = []*Process{p}
	t.Cleanup(p.Kill)
	must(t, p.Start())
	return c, p
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func written(p *Process) int {
	text, _ := os.ReadFile(filepath.Join(p.path("data"), "log"))
	return len(text)
}

const scribbler = `while :; do echo >> "$2/log"; done`

func awaitWrite(t *testing.T, c *Cluster, p *Process) {
	t.Helper()
	before := written(p)
	must(t, c.Until(t.Context(), "a write", func() (bool, error) { return written(p) > before, nil }))
}

func TestAFrozenProcessStaysStillUntilItIsThawed(t *testing.T) {
	c, p := shell(t, scribbler)
	awaitWrite(t, c, p)
	must(t, freeze(p.life.process, true))
	before := written(p)
	if time.Sleep(50 * time.Millisecond); written(p) != before {
		t.Error("it went on writing")
	}
	must(t, freeze(p.life.process, false))
	awaitWrite(t, c, p)
}

func TestADiskCanBeRolledBackAndWiped(t *testing.T) {
	c, p := shell(t, scribbler)
	awaitWrite(t, c, p)
	must(t, p.CopyDisk())
	awaitWrite(t, c, p)
	latest := written(p)
	must(t, p.RollBack())
	if old := written(p); old == 0 || old >= latest {
		t.Errorf("it has %d bytes, after %d", old, latest)
	}
	must(t, p.Wipe())
	if written(p) != 0 {
		t.Error("the disk is not empty")
	}
	must(t, p.Restart())
	awaitWrite(t, c, p)
}

func TestACrashEndsAWaitWithItsLastWords(t *testing.T) {
	c, p := shell(t, `echo '{"misdeed":"lie","attempt":"3","step":9}'; echo out of disk >&2; exit 1`)
	err := c.Until(t.Context(), "nothing", func() (bool, error) { return false, nil })
	if err == nil || !strings.Contains(err.Error(), "out of disk") {
		t.Errorf("got %v", err)
	}
	if misdeeds, err := p.Misdeeds(); err != nil || len(misdeeds) != 1 || misdeeds[0].Step != 9 {
		t.Errorf("got %v, %v", misdeeds, err)
	}
}
