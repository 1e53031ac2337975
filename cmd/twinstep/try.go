package main

import (
	"context"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
)

// tryExecutable is `program check` for an unmodified executable. Such a program can
// hide no state, so the questions are whether it runs in the jail, and at what cost.
func tryExecutable(ctx context.Context, a *cli.App, builds map[string]sandbox.Runner, job trace.Job, limits *programLimits) error {
	const (
		patience     = 10 * time.Second
		checkedSteps = 3
	)
	t, err := sandbox.Try(ctx, builds[bundle.Native], job, patience)
	if err != nil {
		return err
	}
	every := t.Every()
	if t.Exited {
		a.Out.Line("It ran in the jail to its exit, and called %s %d times, at %v a call.", limits.function, t.Calls, rounded(t.Call))
	} else {
		a.Out.Line("It ran in the jail for its first %d calls of %s, at %v a call.", t.Calls, limits.function, rounded(t.Call))
	}
	a.Out.Line("Its state holds %s of memory, and committing to that takes %v a step.", humanize.IBytes(t.MemoryBytes), rounded(t.Commitment))
	a.Out.Line("Add it with --every %d --memory-mib %d. Commitment then costs %.1f%%, and a step takes %v.",
		every, t.Limit>>20, 100*t.Overhead(every), rounded(t.Call*time.Duration(every)))
	if t.Exited {
		a.Out.Line(`This job then has "steps": %d.`, (t.Calls+every-1)/every)
	} else {
		a.Out.Line(`A job's "steps" are then its number of calls divided by %d, rounded up.`, every)
	}
	if step := t.Call * time.Duration(every); 3*step > limits.step {
		a.Out.Line("Warning: a slower machine could pass --step-limit %v. Give it at least %v.", limits.step, (5 * step).Round(time.Second))
	}
	if t.Unpinned != nil {
		a.Out.Line("Warning: %v, which the jail cannot pin. Machines may disagree on such a step, and nobody is ever blamed for it.", t.Unpinned)
	}
	job.Task.Spec.Partial = true // these runs stop short of its exit
	steps := min(checkedSteps, (t.Calls-1)/limits.every)
	if err := sandbox.Check(ctx, builds, job, steps); err != nil {
		return err
	}
	a.Out.Line("Every state was the same, over %s: run twice, and restored.", terminal.Count(steps, "step"))
	return nil
}

// rounded keeps two significant digits.
func rounded(d time.Duration) time.Duration {
	unit := time.Duration(1)
	for d >= 100*unit {
		unit *= 10
	}
	return d.Round(unit)
}
