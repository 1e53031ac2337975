package referee

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/trace"
)

// Two stretches of a run are timed, and the quicker one counts. A pause of the node in the only
// stretch would be multiplied by the run's length, and so would the wait for a lost worker.
//
// A stretch lasts timeFor, unless a step takes longer than that. Three runs of every batch are
// timed, so a longer time would be much of the coordinators' work on small batches.
const (
	stretches = 2
	timeFor   = 5 * time.Millisecond
)

// Time estimates how long a run of so many steps would take, from its first ones.
// The program's start is left out, but a run that ends meanwhile counts as no longer than it took. run makes the run
// and reports its progress, until its context ends. The estimate is zero if the program fails.
func Time(ctx context.Context, steps uint64, now func() time.Time, run func(context.Context, func(step uint64)) error) (time.Duration, error) {
	running, stop := context.WithCancel(ctx)
	defer stop()
	var first uint64
	var estimates []time.Duration
	began := now()
	firstAt := began
	err := run(running, func(step uint64) {
		switch timed := now().Sub(firstAt); {
		case first == 0:
			first, firstAt = step, now()
		case len(estimates) < stretches && step > first && timed >= timeFor:
			const longest = float64(365 * 24 * time.Hour)
			estimates = append(estimates, time.Duration(min(longest, float64(timed)*float64(steps)/float64(step-first))))
			if first, firstAt = step, now(); len(estimates) == stretches {
				stop()
			}
		}
	})
	if took := now().Sub(began); err == nil && took > 0 { // it may have had only one stretch, and far fewer steps than were expected
		estimates = append(estimates, took)
	}
	switch {
	case len(estimates) > 0:
		return slices.Min(estimates), nil
	case errors.Is(err, trace.ErrProgram):
		return 0, nil
	}
	return 0, err
}
