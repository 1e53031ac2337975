package whole

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// Libraries ask for the time of nearly every file that they open, and no kernel can see whether a program then compares two.
// So a trial is repeated with its files in one order, and in the opposite one. See [home.Tree.Remember] for what follows from that.

// Many programs compare whole seconds, so two times that are to differ have a gap of several.
const second, gap = int64(time.Second), 3 * int64(time.Second)

// A watch is told what a pass does with its files.
type watch struct {
	// redate, if set, gives each file another time, and has the events kept.
	redate func(home.Look) int64
	// looks are by path. events has a checksum for each look, opening, read and change, and firstLook says where each path is among them.
	looks     map[string]home.Look
	events    []uint64
	firstLook map[string]int
	written   uint64
}

func newWatch(redate func(home.Look) int64) *watch {
	return &watch{redate: redate, looks: map[string]home.Look{}, firstLook: map[string]int{}}
}

func (w *watch) Look(l home.Look) int64 {
	name := string(l.Path)
	if _, seen := w.looks[name]; !seen {
		w.looks[name], w.firstLook[name] = l, len(w.events)
	}
	if w.note(xxh3.HashString("look " + name)); w.redate == nil {
		return l.Time
	}
	return w.redate(l)
}

func (w *watch) Use(name string) { w.note(xxh3.HashString(name)) }

func (w *watch) noteFiles(fingerprint uint64) {
	if fingerprint != w.written {
		w.written = fingerprint
		w.note(fingerprint)
	}
}

func (w *watch) note(event uint64) {
	const maxEvents = 1 << 24
	if w.redate != nil && len(w.events) < maxEvents {
		w.events = append(w.events, event)
	}
}

// A TimeTrial finds out whether the job of a [Capture] heeds the times of its files.
type TimeTrial struct {
	Recorder    *home.Recorder
	Seen        *Captured
	NewJob      func() (program.Job, error)
	MemoryBytes uint64
	Tick        func(time.Duration)
	// ForAnyJob says that jobs may replace other files than this one does.
	ForAnyJob bool
}

// Run adds what it finds to the recorder's tree.
func (t TimeTrial) Run(ctx context.Context) error {
	t.Recorder.NoteAsks()
	found, looks := &t.Recorder.Times, slices.Collect(maps.Values(t.Seen.looks))
	if len(looks) < 2 || found.Decisive || found.Asks && found.Heeded {
		return nil
	}
	given, oldest, newest := 0, looks[0].Time, looks[0].Time
	for _, l := range looks {
		if oldest, newest = min(oldest, l.Time), max(newest, l.Time); l.Role != home.Labs {
			given++
		}
	}
	// The given files and the lab's each keep their own order.
	if given > 0 && given < len(looks) {
		cleared, differ, err := t.bothWays(ctx, func(first bool, l home.Look, _ int) int64 {
			if first == (l.Role == home.Labs) {
				return l.Time - (newest - oldest) - gap
			}
			return l.Time
		})
		for _, l := range cleared {
			found.Clear(l)
		}
		if found.Heeded, found.Decisive = found.Heeded || differ, differ; differ || err != nil {
			return err
		}
	}
	if given > 0 && !t.ForAnyJob {
		return nil
	}
	// Every two files change places.
	cleared, differ, err := t.bothWays(ctx, func(first bool, _ home.Look, place int) int64 {
		if first {
			place = -place
		}
		return t.Recorder.Began + int64(place-len(looks)-1)*gap
	})
	for _, l := range cleared {
		found.Clear(home.Look{Path: l.Path, Role: home.Labs})
		found.Clear(home.Look{Path: l.Path, Role: home.Replacing})
	}
	found.Heeded = found.Heeded || differ
	return err
}

// bothWays runs the job twice. A file's place counts the files that the job has looked at before it.
// Unless the passes differ, it returns the files that both have looked at, and have then gone on in the same way.
func (t TimeTrial) bothWays(ctx context.Context, date func(first bool, l home.Look, place int) int64) (cleared []home.Look, differ bool, err error) {
	patience := t.Seen.Took
	if t.Seen.Exited {
		patience = 2*patience + time.Minute
	}
	var passes [2]*watch
	for i := range passes {
		places := map[string]int{}
		passes[i] = newWatch(func(l home.Look) int64 {
			if places[string(l.Path)] == 0 {
				places[string(l.Path)] = len(places) + 1
			}
			changed := date(i == 0, l, places[string(l.Path)])
			if changed/second == l.Time/second { // or Python would trust its cache in only one pass
				changed -= second
			}
			return changed
		})
		job, err := t.NewJob()
		if err != nil {
			return nil, false, err
		}
		job.Files.Untimed = true // a copy that keeps its time is no choice, and no output has the time
		// What it reads only in such a pass must not travel.
		scratch := t.Recorder.Scratch()
		scratch.Changed = false
		c, err := capturePass(ctx, scratch, job, t.MemoryBytes, patience, t.Tick, passes[i])
		switch {
		case c == nil || ctx.Err() != nil:
			return nil, false, err
		case err != nil:
			passes[i].note(1)
		case c.Exited:
			passes[i].note(0)
		}
	}
	common := min(len(passes[0].events), len(passes[1].events))
	if !slices.Equal(passes[0].events[:common], passes[1].events[:common]) {
		return nil, true, nil
	}
	for name, at := range passes[0].firstLook {
		if at+1 < common {
			cleared = append(cleared, passes[0].looks[name])
		}
	}
	return cleared, false, nil
}
