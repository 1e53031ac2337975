package capture

import (
	"context"
	"slices"
	"sync"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/outside"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Many models write tables of their own times and memory. A rounded figure there can be alike under two clocks and in two runs outside,
// and still differ between the jail and outside. This file has the experiments that change such figures. See journal/false-alarms.md.

// tryFigures runs the control, and returns more harmless experiments. Each has two runs with the control's steps.
//
// Both runs for memory are told of far more than they use. So a figure differs between them, but the result of a model that takes another way above some limit does not.
func (q *Comparison) tryFigures(ctx context.Context, byClock outside.Experiment) (harmless []outside.Experiment) {
	changes := []image.Experiment{image.Control, image.MoreInUse, image.YetMoreInUse}
	if byClock.Runs[0] != byClock.Runs[1] { // or it reads no clock, or cannot bear a fast one
		changes = append(changes, image.UnevenClock)
	}
	var dirs [4]string
	var runs sync.WaitGroup
	for i, e := range changes {
		runs.Go(func() {
			if ran := q.inOtherJail(ctx, e).Runs; ran[0] != ran[1] {
				dirs[i] = ran[1]
			}
		})
	}
	runs.Wait()
	control, more, yetMore, uneven := dirs[0], dirs[1], dirs[2], dirs[3]
	if control != "" && uneven != "" {
		harmless = append(harmless, outside.OfWords(control, byClock.Runs[1]), outside.OfWords(control, uneven))
	}
	if more == "" || yetMore == "" {
		return harmless
	}
	byMemory := outside.OfWords(more, yetMore)
	if names, _ := q.namesOfDiffering(byMemory); names != "" {
		q.say("Some of its output differs because it writes how much memory it uses, in: %.500s.", names)
	}
	return append(harmless, byMemory)
}

// tryPause is for a routine that takes a steady share of the time outside, and none that shows by any clock of the jail's.
// A long pause changes that share. It takes three times as long as a run, so it is tried only on texts in which two runs outside differ already.
func (q *Comparison) tryPause(ctx context.Context, compared [2]string, left []outside.Difference, harmless []outside.Experiment) ([]outside.Difference, error) {
	byChance, err := q.differing(harmless[0])
	if err != nil || slices.ContainsFunc(left, func(d outside.Difference) bool { return !d.IsSmallText() || !isAmong(d, byChance) }) {
		return left, err
	}
	paused, dir := q.native, q.folder("paused")
	paused.PauseAfter, paused.PauseFor = q.tookOutside/2, 2*q.tookOutside
	paused.Timeout += paused.PauseFor
	if _, err := paused.Run(ctx, dir); err != nil {
		q.detail("Warning: to see what depends on the time that it takes, it was run outside with a pause, but failed: %v.", err)
		return left, ctx.Err()
	} else if err := q.tidy(dir); err != nil {
		return nil, err
	}
	return q.remaining(compared, left, append(slices.Clip(harmless), outside.OfWords(q.folder(bare), dir)))
}
