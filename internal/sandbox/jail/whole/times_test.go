package whole

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

func TestASecondRunHasTheSameStatesHoweverTheyAreReached(t *testing.T) {
	t.Parallel()
	l := fitLoops(t)
	p := l.load()
	for _, path := range []string{"usual", "tight"} { // the second ends its first run with its instructions counted
		once := start(t, p, newJob(chunk.Map{}, path, "3000000"))
		if err := finish(once); err != nil {
			t.Fatal(err)
		}
		var first []uint64
		for _, way := range []string{"straight", "restored", "rebuilt"} {
			job := newJob(chunk.Map{}, path, "3000000")
			m := start(t, p, job)
			m.kernel.Looks = home.Looks{{Time: int64(time.Hour), Role: home.Labs}, {Role: home.Replacing, Mount: 1}}
			save(t, m)
			var states []uint64
			for !m.Exited {
				var err error
				if way == "restored" {
					state := save(t, m)
					err = errors.Join(m.reboot(), m.Restore(bytes.NewReader(state)))
				} else if way == "rebuilt" && m.kernel.Again != nil && m.runSteps() < 3 {
					err = m.rebuild(m.Steps)
				}
				if err = errors.Join(err, step(m)); err != nil {
					t.Fatal(err)
				}
				states = append(states, m.Fingerprint())
			}
			if first == nil {
				first = states
			}
			if m.Steps != 2*once.Steps || !slices.Equal(states, first) || read(t, m, "stdout") != read(t, once, "stdout") {
				t.Errorf("%s, %s: it took %d steps where one run takes %d, or had other states or another output", path, way, m.Steps, once.Steps)
			}
		}
	}
}
