package whole

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

func TestThisMachineReproducesTheGoldenTrace(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	if err := Probe(); err != nil {
		t.Error(err)
	}
}

func TestTheGoldenExecutableIsMadeFromItsSource(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	executable, err := os.ReadFile(jailtest.Compile(t, "golden/golden.S", "-nostdlib", "-static", "-Wl,--build-id=none,-z,noseparate-code"))
	if err = errors.Join(err, reproduce(executable)); err != nil {
		t.Error(err)
	}
}

func TestAMachineThatComputesOneBitDifferentlyIsUnfit(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	const third, nextFloat = "\xab\xaa\xaa\x3e", "\xac\xaa\xaa\x3e"
	err := reproduce(bytes.Replace(goldenExecutable, []byte(third), []byte(nextFloat), 1))
	if !errors.Is(err, program.ErrUnfit) || !strings.Contains(err.Error(), "golden trace") {
		t.Error(err)
	}
}

func BenchmarkGoldenTrace(b *testing.B) {
	jailtest.Require(b, Probe())
	for b.Loop() {
		reproduce(goldenExecutable)
	}
}
