package ensemble

import (
	"context"
	"errors"
	"fmt"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/capture"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
)

// A member that outlasts its trial, or is slow to load or to run, is compared with a run outside the jail while the batch runs. Until that has passed,
// [memo.Uncompared] is set and no run of the command exits 0. Nothing is saved while it runs, since outputs may replace its inputs.

// A comparison is one that runs beside the batch. Its other fields may be read once ended is closed.
type comparison struct {
	stop   func()
	ended  chan struct{}
	said   []string
	err    error
	agreed agreed
}

// noteTrial follows the first trial of a run.
func (e *execution) noteTrial() {
	e.noteNewVariables()
	e.memo.Uncompared, e.memo.Uncopied = e.memo.Uncompared && !e.Compared(), ""
	if e.Compared() && e.memo.Batches[e.current] == "" {
		e.memo.Agreed = agreed{e.current, e.Agreed}
	}
	if e.MayMissVariables() {
		e.memo.Uncopied = e.WithheldDigest(e.memo.Command)
	}
}

func (e *execution) noteNewVariables() {
	if e.memo.Uncopied != "" && !e.spentInputs && e.memo.Uncopied != e.WithheldDigest(e.memo.Command) {
		e.memo.Uncompared = true
	}
}

// compareBeside starts the comparison if one is owed, and none has been started. One that finds a difference ends the command.
func (e *execution) compareBeside(ctx context.Context) error {
	if e.noteNewVariables(); !e.memo.Uncompared || !e.NeedsComparison() || e.comparison != nil {
		return nil
	} else if e.spentInputs {
		return cli.Exit(fmt.Errorf("its files were never compared with a run outside the jail, and outputs in %s have taken the place of the inputs", e.dir),
			cli.ExitNotAccepted, "With --jail-only the same command carries on without that.")
	}
	if err := e.prepare(ctx); err != nil || !e.NeedsComparison() {
		return err
	}
	if !e.Seen.Exited {
		terminal.Note("To compare its files, one member runs to its end here too, in the jail and outside, while the workers run the batch.")
	}
	ctx, stop := context.WithCancel(ctx)
	c := &comparison{stop: stop, ended: make(chan struct{}), agreed: agreed{Member: e.current}}
	e.comparison = c
	q := e.Comparison(func(format string, args ...any) { c.said = append(c.said, fmt.Sprintf(format, args...)) })
	q.MaxSteps = e.bound
	go func() {
		defer close(c.ended)
		if c.err = q.Run(ctx); c.err != nil && ctx.Err() == nil && !c.failedInJail() {
			e.abort(errCompared)
		}
		c.agreed.Files = q.Agreed
	}()
	return nil
}

var errCompared = errors.New("the comparison has failed")

// failedInJail is no reason to stop the batch. The member will fail there too, and a cure may help.
func (c *comparison) failedInJail() bool {
	_, failed := errors.AsType[capture.JailFailure](c.err)
	return failed
}

// awaitComparison returns once none is running, and notes if it has passed.
func (e *execution) awaitComparison() {
	c := e.comparison
	if c == nil {
		return
	}
	select {
	case <-c.ended:
	default:
		terminal.Note("Waiting for the comparison with a run outside the jail.")
		<-c.ended
	}
	for _, line := range c.said {
		terminal.Note("%s", line)
	}
	if c.said, e.memo.Uncompared = nil, c.err != nil; c.err == nil {
		e.memo.Agreed = c.agreed
	}
}

// lacksShortComparison is for a command that is ending early. Short members are not worth saving uncompared.
func (e *execution) lacksShortComparison() bool {
	e.awaitComparison()
	return e.IsPostponed() && e.comparison != nil && e.memo.Uncompared
}

// dropComparison ends one that has not passed, so that [execution.compareBeside] can start another.
func (e *execution) dropComparison(ctx context.Context) {
	if c := e.comparison; c != nil {
		c.stop()
		if <-c.ended; c.err != nil && ctx.Err() == nil {
			e.comparison = nil
		}
	}
}

// requireComparison comes before exit 0.
func (e *execution) requireComparison(ctx context.Context) error {
	if err := e.compareBeside(ctx); err != nil {
		return err
	}
	switch e.awaitComparison(); {
	case !e.memo.Uncompared:
	case !e.NeedsComparison():
		terminal.Note("Because of --jail-only, no output was compared with a run outside the jail.")
	case e.comparison.failedInJail():
		return cli.Exit(fmt.Errorf("its files could not be compared with a run outside the jail, because on this machine, %w", e.comparison.err),
			cli.ExitFailed, "With --jail-only the same command carries on without that.")
	default:
		return e.comparison.err
	}
	return nil
}

// endComparison leaves no run behind. If the comparison is what has ended the command, it returns why.
func (e *execution) endComparison(ctx context.Context) error {
	c := e.comparison
	if c == nil {
		return nil
	}
	c.stop()
	if <-c.ended; context.Cause(ctx) != errCompared {
		if c.err != nil && ctx.Err() == nil {
			terminal.Note("Warning: no output in %s has been compared with a run outside the jail, because the member that was tried here has failed.", e.dir)
		}
		return nil
	}
	if e.awaitComparison(); e.app.HasToken() && e.memo.Batch != "" {
		terminal.Note("Do not use the outputs of %s until you know why its comparison has failed. Its workers are not at fault. If it is still running, `twinstep cancel %[1]s` ends it.", e.memo.Batch)
	}
	return c.err
}
