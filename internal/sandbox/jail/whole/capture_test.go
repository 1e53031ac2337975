package whole

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

func TestATrialIsNotCutShortBeforeTheLibrariesAreLoaded(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	// The dynamic linker searches all of these before it finds a library, and the trial has no patience at all.
	var missing []string
	for i := range 1200 {
		missing = append(missing, fmt.Sprint("/none/", i))
	}
	const memoryBytes = 128 << 20
	executable := jailtest.Compile(t, "testdata/stuck.c", "-Wl,-rpath,"+strings.Join(missing, ":"))
	p := must(Load(must(gatherFor(0, executable, nil, "advance", 1, memoryBytes)), memoryBytes, time.Hour))
	if err := finish(start(t, p, newJob(chunk.Map{}, "flags alone"))); err != nil {
		t.Error(err)
	}
}
