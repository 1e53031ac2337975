package capture

import (
	"fmt"
	"sync"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
)

// `program check` is run to learn about a program, so it says all. `exec` is run every day, and warnings that
// come with nearly every model would teach its user to skip the one that matters.

// isBrief reports whether details are left out.
func (c *Check) isBrief() bool { return c.ForBatch && !c.listAll }

func (c *Check) detail(format string, args ...any) {
	if !c.isBrief() {
		c.Say(format, args...)
	}
}

// waiting stands in for details, which would themselves show what is going on.
func (c *Check) waiting(doing string) (done func()) {
	if !c.ForBatch {
		return func() {}
	}
	return terminal.Waiting(doing)
}

// An account is what a comparison says. A brief one waits for the end, and has its details only if it has failed.
type account struct {
	to      func(format string, args ...any)
	isBrief bool

	mu         sync.Mutex
	all, brief []string
}

func (a *account) say(format string, args ...any)    { a.add(fmt.Sprintf(format, args...), false) }
func (a *account) detail(format string, args ...any) { a.add(fmt.Sprintf(format, args...), true) }

func (a *account) add(line string, isDetail bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.isBrief {
		a.to("%s", line)
	} else if a.all = append(a.all, line); !isDetail {
		a.brief = append(a.brief, line)
	}
}

func (a *account) end(err error) {
	lines := a.brief
	if err != nil {
		lines = a.all
	}
	for _, line := range lines {
		a.to("%s", line)
	}
}
