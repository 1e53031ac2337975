package capture

import (
	"context"
	"maps"

	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
)

// The last pass of a trial mostly confirms that the one before it has read everything. So a large program's
// steps are fitted meanwhile. That fitting is used only if the same bytes travel in the end, and is then
// believed no more than one that an earlier command has left. See fittings.go.

// An earlyFitting runs beside a trial. tried may be read once ended is closed, and is nil after a failure.
type earlyFitting struct {
	sent  string // as in [fitting]
	stop  func()
	ended chan struct{}
	tried *whole.Trial
}

// fitEarly comes between two passes of a trial, the first of which has reached its end.
func (c *Check) fitEarly(ctx context.Context) {
	c.EndEarlyFitting()
	isAllInBuild := c.root == "" && len(c.included) == 0 && len(c.Recorder.InBuild()) == len(c.Recorder.Sent())
	if c.fittings.path == "" || c.Limits.Captured != nil || !isAllInBuild || c.timeToLoad() <= slowRun {
		return
	}
	tree, err := c.Recorder.Snapshot()
	if err != nil {
		return
	}
	t, patience := c.Trial, c.fittingTime(c.Patience)
	t.Limits.Captured, t.inputOfFile = &whole.Build{Home: tree}, maps.Clone(t.inputOfFile)
	if !c.Given("memory-mib") {
		t.Limits.memoryMiB = uint32(c.trialMemoryBytes() >> 20)
	}
	if !c.Given("disk-mib") {
		t.Limits.diskMiB = trialDiskBytes >> 20
	}
	ctx, stop := context.WithCancel(ctx)
	early := &earlyFitting{sent: c.digestOfFiles(), stop: stop, ended: make(chan struct{})}
	c.early = early
	go func() {
		defer close(early.ended)
		if tried, err := t.measureFor(ctx, patience); err == nil { // or else the usual fitting will say what is wrong
			early.tried = tried
		}
	}()
}

// keepEarlyFitting waits for one that suits the finished trial, and remembers it.
func (c *Check) keepEarlyFitting() {
	defer c.EndEarlyFitting()
	if c.early == nil || !c.mayShareFitting() || c.early.sent != c.digestOfFiles() {
		return
	}
	if <-c.early.ended; c.early.tried != nil {
		c.keepFitting(c.early.tried)
	}
}

// EndEarlyFitting leaves no run behind, after a trial that is not followed by [Check.Fit].
func (c *Check) EndEarlyFitting() {
	if c.early != nil {
		c.early.stop()
		<-c.early.ended
		c.early = nil
	}
}
