package folder

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
)

// A Lacking is the name of a file that an earlier night has left, and whose contents the job needs but was not given.
type Lacking string

// LackingWords are in the reason of every job that has failed with a [Lacking].
const LackingWords = "which a night before the last has written"

func (l Lacking) Error() string {
	return fmt.Sprintf(`it needs %.200q, %s: give it that file, with --file or as an "output_of" that night`, string(l), LackingWords)
}

// unknown stands for the mount of a [leftover] whose bytes are those of a [Dropped] file. A job may replace those, or add to them.
const unknown = math.MaxUint64

// ErrDropped is the error of a job that needs such bytes.
func ErrDropped(name string) error {
	return fmt.Errorf("it needs %.200q, which --keep has left out of an earlier night's output: run that night again with a --keep for it, or --take only the other files", name)
}

// Start returns the record that the job starts from. It takes the times of the lab's own files.
func (f *Folder) Start(labsTimes ...int64) (start Record, err error) {
	if e, _, err := f.input(StartName); e != nil || err != nil {
		if start, err = recordIn(StartName, e, err); !slices.ContainsFunc(start, Item.isRest) {
			return start, err
		}
		e, _, err = f.input(RecordName)
		given, err := recordIn(RecordName, e, err)
		if start = start.completed(given); len(start) > MaxItems {
			return nil, ErrBadRecord
		}
		return start, err
	}
	older, taken := map[string]Item{}, map[string]bool{} // what records say of older nights, and the files that are taken from outputs
	for at, m := range f.mounts {
		isAlike := func(other mounted) bool { return other.From == m.From && other.Name != m.Name && other.Root != m.Root }
		if m.Name != "." && (m.From == "." || slices.ContainsFunc(f.mounts, isAlike)) { // the job gathers those, and goes on from none
			continue
		} else if m.Origin != 0 { // what the lab gives by its path is only files, though it may be a saved output
			continue
		}
		later := &Folder{store: f.store, mounts: f.mounts[:at]}
		own, err := m.start(later)
		if len(own) > 0 && err == nil {
			err = f.dateAfterInputs(m, own, labsTimes)
		}
		if len(own) == 1 && own[0].Kind == File && own[0].Target == m.From {
			if m.Time%int64(time.Millisecond) != 0 { // no node has chosen that: it is the time of the lab's copy, which stands
				own = nil
			} else if m.Name != m.From { // no output has it under that name, so it is not handed on
				own[0].Target = ""
			}
		}
		for n := 0; n < len(own) && err == nil; n++ {
			var e *entry
			i := own[n]
			if e, _, err = later.input(i.Name); e == nil && err == nil && i.IsOriginal {
				e, _, err = later.input(i.Target)
			} else if e == nil && err == nil {
				e, err = f.listedBefore(at, i)
			}
			if e == nil {
				start, taken[i.Name] = append(start, i), taken[i.Name] || i.Kind == File
			}
			if i.Kind == Earlier {
				older[i.Name] = i
			}
		}
		if err != nil {
			return nil, err
		} else if len(start) > MaxItems {
			return nil, ErrBadRecord
		}
	}
	// An older night's file that the job is given so stands for that of the record, in either order, and the next night must know of it too.
	for n, i := range start {
		if was, isOlder := older[i.Name]; isOlder && taken[i.Name] && i.Kind == File {
			start[n].Target, start[n].Nights = was.Target, was.Nights
		}
	}
	return slices.DeleteFunc(start, func(i Item) bool { return i.Kind == Earlier && taken[i.Name] }).Sorted(), nil
}

// Edits returns, by name, the kinds of the items of [EditedName].
func (f *Folder) Edits() (map[string]ItemKind, error) {
	e, _, err := f.input(EditedName)
	stated, err := recordIn(EditedName, e, err)
	edits := map[string]ItemKind{}
	for _, i := range stated {
		edits[i.Name] = i.Kind
	}
	return edits, err
}

// listedBefore returns the input, if any, that overrules an item of a mount's record although the job lists it before that mount.
// A later output counts only where it has the name. Elsewhere its modes give way to a file that the job lists by name, and its removals
// to any input. But what is taken from an output overrules the lab's directory that holds it, which has the first night's files.
func (f *Folder) listedBefore(at int, i Item) (*entry, error) {
	e, bit, err := f.input(i.Name)
	from := slices.IndexFunc(f.mounts, func(m mounted) bool { return m.bit == bit })
	if e == nil || err != nil || from <= at || i.Kind == File {
		return nil, err
	}
	output, other := f.mounts[at], f.mounts[from]
	_, holdsOutput := rebase(output.Name, other.Name, ".")
	isOverruled := output.From != "." && other.From == "." && other.Origin != 0 && holdsOutput
	if i.Kind == ModeOnly && e.kind == file && other.Name == i.Name || i.Kind == Removed && !isOverruled {
		return e, nil
	}
	return nil, nil
}

// start returns nil unless the mount is of an output.
func (m mounted) start(later *Folder) (Record, error) {
	var record Record
	isOutput := false
	for _, name := range []string{"stdout", LinksName, RecordName} {
		e, err := m.find(name)
		if other, _, _ := later.input(name); name == LinksName && (other != nil || m.From != ".") { // no receipt would show it
			continue
		}
		if e != nil && name == "stdout" {
			isOutput = IsRank(e.time)
		} else if e != nil || err != nil {
			if record, err = recordIn(name, e, err); err != nil {
				return nil, err
			}
			isOutput = true
		}
	}
	if !isOutput {
		return nil, nil
	}
	entries, err := m.all()
	held := map[string]Held{}
	for _, e := range entries {
		held[e.name] = Held{e.kind == directory, e.statusIn(m.bit).Mode == Executable}
	}
	return record.Start(held, m.From, m.Name), err
}

// dateAfterInputs is for an output of many files, whose seconds reach back before its job began. Whatever else
// was made before that job ended must be older than they are, so it moves them closer together.
func (f *Folder) dateAfterInputs(m mounted, own Record, others []int64) error {
	others, end := slices.Clone(others), m.Time
	for _, other := range f.mounts {
		if other.bit != m.bit && (other.Root == m.Root || other.Origin == 0) { // it is no file of the lab's
			continue
		}
		entries, err := other.all()
		if err != nil {
			return err
		}
		for _, e := range entries {
			if e.kind == file && other.bit == m.bit {
				end += int64(time.Second)
			} else if e.kind == file && !IsRank(e.time) {
				others = append(others, other.dated(e).time)
			}
		}
	}
	for _, i := range own {
		others = append(others, i.Time)
	}
	if m.Time == 0 {
		return nil
	}
	floor := slices.Max(append(slices.DeleteFunc(others, func(t int64) bool { return t >= end }), m.Time))
	timeOf := func(name string) int64 {
		e, _ := m.find(name) // every bucket is loaded
		if e == nil || e.kind != file || !IsRank(e.time) {
			return 0
		}
		return floor + (end-floor)/max(1, (end-m.Time)/int64(time.Second))*(e.time/int64(time.Second))
	}
	for n, i := range own {
		if i.Kind == File && i.Time == 0 && floor > m.Time {
			own[n].Time = timeOf(i.Target)
		}
	}
	own.DateDropped(end, timeOf)
	return nil
}

func recordIn(name string, e *entry, err error) (Record, error) {
	if err != nil || e == nil || e.contents.Size() == 0 {
		return nil, err
	} else if e.contents.Size() > MaxRecordBytes {
		return nil, ErrBadRecord
	}
	text := make([]byte, e.contents.Size())
	if _, err := e.contents.ReadAt(text, 0); err != nil {
		return nil, err
	}
	return ParseRecord(name, text)
}

// Inherit gives the job the file of a [File], [Earlier] or [Dropped] item. It is no output, and takes no disk, until the job changes it.
func (f *Folder) Inherit(i Item, time int64, s Status) error {
	e := &entry{name: i.Name, kind: inherited, contents: chunk.Open(f.store, chunk.Ref{Size: min(i.Size, chunk.MaxArrayBytes)}), time: time, status: s}
	source := i.Name
	if i.Kind == Earlier {
		source = i.Source()
	} else if i.IsOriginal {
		source = i.Target
	}
	switch given, mount, err := f.input(source); {
	case err != nil:
		return err
	case i.Kind == Dropped:
		e.left = leftover{unknown, 0, e.contents.Size()}
	case given != nil && given.kind == file:
		e.contents, e.left = f.take(given, mount), leftover{mount, 0, given.contents.Size()}
	case i.Size > 0:
		e.kind = lacking
	}
	return f.put(i.Name, e)
}

// Conceal removes an input, with all that is below it.
func (f *Folder) Conceal(name string) error {
	if e, _, err := f.input(name); e == nil {
		return err
	}
	return f.put(name, f.newEntry(name, removed))
}

// An Own is a name that the job has made, changed, removed or inherited.
type Own struct {
	Name string
	Info
	// HasUnknown says that some of its bytes are still those of a [Dropped] file.
	IsRemoved, IsInherited, HasUnknown bool
	// WasLinked says that another name may have its ID. IsOutdated says that the job has changed it under another name.
	WasLinked, IsOutdated bool
}

// AllOwn returns them in order, scratch files included.
func (f *Folder) AllOwn() (all []Own, err error) {
	entries, err := f.own.all()
	for i := 0; i < len(entries) && err == nil; i++ {
		e := entries[i]
		o := Own{Name: e.name, IsRemoved: e.kind == removed, IsInherited: e.isInherited(), HasUnknown: e.left.Mount == unknown && e.left.From < e.left.To}
		o.WasLinked, o.IsOutdated = e.wasLinked, e.left.Mount == outdated
		if !o.IsRemoved {
			o.Info, err = f.Stat(e.name)
		}
		all = append(all, o)
	}
	return all, err
}

func (e *entry) isInherited() bool { return e.kind == inherited || e.kind == lacking }

// mayUse comes before an entry's contents are read, or become those of an output.
func (e *entry) mayUse() error {
	if e.left.Mount == outdated {
		return ErrOutdated(e.name)
	} else if e.kind == lacking {
		return Lacking(e.name)
	}
	return nil
}
