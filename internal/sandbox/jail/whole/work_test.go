package whole

import (
	"bytes"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/program"
)

func TestAProgramThatComputesWhileItWaitsComesToItsEnd(t *testing.T) {
	t.Parallel()
	counted := withAutomaticSteps(compileThreaded(t, "testdata/waits.c"), Pace{})
	trial := must(counted.Try(func(p program.Program) (program.Instance, error) { return p.Start(newJob(chunk.Map{}, "trial")) }, time.Hour))
	for _, p := range []*Program{counted, withAutomaticSteps(counted, Pace{Meters: trial.Pace.Meters})} {
		for deed, skipped := range map[string]uint64{"clock": idleInstructions, "sleeper": idleInstructions, "thread": instructionsInTurn - 1<<28} {
			const mostSteps = 100
			store := chunk.Map{}
			m := start(t, p, newJob(store, deed))
			must(0, step(m))
			for m.Instructions = skipped; !m.Exited; { // that saves seconds
				restored := start(t, p, newJob(store, deed))
				must(0, restored.Restore(bytes.NewReader(save(t, m))))
				if err := step(m); err != nil || m.Steps > mostSteps {
					t.Fatalf("%s: it has not ended after %d steps: %v", deed, m.Steps, err)
				}
				if err := step(restored); err != nil || !bytes.Equal(save(t, m), save(t, restored)) {
					t.Fatalf("%s: step %d differs on a restored instance: %v", deed, m.Steps, err)
				}
				restored.Close()
			}
		}
	}
}

func TestReadingsTakeLessTimeThanOnAnyMachine(t *testing.T) {
	m := start(t, compileThreaded(t, "testdata/waits.c"), newJob(chunk.Map{}, "readings"))
	must(0, finish(m))
	// A million passes take 20 ms or more, and the clock may be 0.1 s ahead.
	if took := time.Duration(must(strconv.Atoi(strings.TrimSpace(read(t, m, "stdout"))))); took > 100*time.Millisecond {
		t.Errorf("they took %v", took)
	}
}
