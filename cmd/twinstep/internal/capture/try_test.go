package capture

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
)

func TestACheckWarnsOfAStartUpThatIsNearTheLimitOnAStep(t *testing.T) {
	for startUp, want := range map[time.Duration]bool{time.Second: false, 2 * time.Second: true} {
		var said strings.Builder
		c := Check{Say: func(format string, args ...any) { fmt.Fprintf(&said, format, args...) }}
		c.Limits.every, c.Limits.step = 10, 5*time.Second
		c.warn(&whole.Trial{Calls: 50, Exited: true, Call: time.Millisecond, Extra: startUp})
		if strings.Contains(said.String(), "Give it at least 11s") != want {
			t.Errorf("of a start-up of %v it says: %s", startUp, &said)
		}
	}
}
