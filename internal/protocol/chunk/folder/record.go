package folder

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"sort"
	"strings"
)

// An output is only the plain files that its job wrote. A job that goes on from it must find all the rest as that job left it.
// So an output has a record of the rest, unless there is nothing to say. It is one more plain file, which the same root covers.

const (
	// RecordName is that of the record in an output. LinksName is that of the list of links in the outputs of earlier releases.
	RecordName, LinksName = ".twinstep-folder", ".twinstep-links"
	// StartName is that of an input in which a submitter states the record that a job starts from. The job then heeds no output's own.
	StartName = ".twinstep-start"
	// EditedName is that of an input in which a submitter states what the lab has done to its own files since the job that this one goes on from.
	// A [File] has other contents. A [Withdrawn] one is only known to be another than the one that a job has removed.
	EditedName = ".twinstep-edited"
	// EarlierName is the directory in which a job is given files of the nights before the last. See [Item.Source].
	EarlierName = ".twinstep-earlier"

	// MaxItems and MaxRecordBytes bound a record.
	MaxItems, MaxRecordBytes = 3 * MaxEntries, 32 << 20
)

// An ItemKind is what a record says of a name.
type ItemKind string

// The kinds.
const (
	// Removed hides the lab's file of that Time and Size, and a given one of that GivenTime. Zero stands for any.
	Removed ItemKind = "removed"
	// Withdrawn hides only the given one.
	Withdrawn ItemKind = "withdrawn"
	// Link leads to Target. So does CopiedLink, for which the output has a copy of what it leads to.
	// A Link has the Time and Size of the lab's file that it has replaced. Zero says that there was none, and [NoTime] says nothing.
	Link, CopiedLink ItemKind = "link", "copied-link"
	// Directory is one that is empty, or has a Mode.
	Directory ItemKind = "directory"
	// ModeOnly gives a Mode to something that is no output.
	ModeOnly ItemKind = "mode"
	// File is in the output. It has the Mode or the Time that the job gave it.
	File ItemKind = "file"
	// Earlier is in the output of so many Nights before, as Target.
	Earlier ItemKind = "earlier"
	// Dropped is in no output, because the lab did not want it back. If it has no Time, it was written so many Nights, which here
	// count writes, before the output's file Target. With no Target, it was written that many after all of the output.
	Dropped ItemKind = "dropped"
	// Rest, in a start, stands for those Earlier items of the given record whose names have no other item.
	Rest ItemKind = "rest"
)

// An Item is one line of a record.
type Item struct {
	Kind         ItemKind
	Name, Target string
	// Mode is zero for the usual one, and otherwise has [HasMode].
	Mode uint32
	Size uint64
	// The times are those of [StoredTime].
	Time, GivenTime int64
	Nights          uint32
	// Twin, unless it is zero, is the same for the names that hard links have given to one file. A record's text has it in the place of GivenTime.
	Twin uint32
	// IsOriginal marks a [File] that is [Dropped] too. The output has its contents only as Target, a copy that stands for a link.
	IsOriginal bool
}

// original is how a record's text spells the kind of such an item.
const original ItemKind = "original"

// NoTime is one that [StoredTime] never gives. A [Removed] item has it where it hides no file.
const NoTime = 1

// HasMode tells a mode with no permissions from none.
const HasMode = 0o10000

// PipeMode is in the mode of an empty file that stands for a named pipe.
const PipeMode = 0o20000

// Source is the name under which a job is given an [Earlier] file, if it is.
func (i Item) Source() string { return fmt.Sprintf("%s/%d/%s", EarlierName, i.Nights, i.Target) }

// A Record has its items in the order of their names.
type Record []Item

const itemFormat = "%s %q %q %o %d %d %d %d\n"

// Bytes returns the record's text.
func (r Record) Bytes() []byte {
	text := []byte{}
	for _, i := range slices.Clone(r).Sorted() {
		if i.IsOriginal {
			i.Kind = original
		}
		if i.Twin != 0 {
			i.GivenTime = int64(i.Twin)
		}
		text = fmt.Appendf(text, itemFormat, i.Kind, i.Name, i.Target, i.Mode, i.Size, i.Time, i.GivenTime, i.Nights)
	}
	return text
}

// Sorted puts the items in order.
func (r Record) Sorted() Record {
	slices.SortStableFunc(r, func(a, b Item) int { return strings.Compare(a.Name, b.Name) })
	return r
}

// ErrBadRecord is the refusal of a record that no job would write.
const ErrBadRecord Error = "its record of the folder makes no sense, or has too many names: remove that file, or --take only what the job needs"

// ParseRecord reads the file called [RecordName], [StartName] or [LinksName], which may be hostile.
func ParseRecord(name string, text []byte) (r Record, err error) {
	kinds := []ItemKind{Removed, Withdrawn, Link, CopiedLink, Directory, ModeOnly, File, Earlier, Dropped, Rest}
	for line := range bytes.Lines(text) {
		i := Item{Kind: Link}
		if name == LinksName {
			i.Time = NoTime
			_, err = fmt.Sscanf(string(line), "%q -> %q\n", &i.Name, &i.Target)
		} else {
			_, err = fmt.Sscanf(string(line), itemFormat, &i.Kind, &i.Name, &i.Target, &i.Mode, &i.Size, &i.Time, &i.GivenTime, &i.Nights)
		}
		if i.Kind == original {
			i.Kind, i.IsOriginal = File, true
		}
		if i.Kind == File || i.Kind == Earlier || i.Kind == Dropped {
			i.Twin, i.GivenTime = uint32(i.GivenTime), 0
		}
		isTarget := i.Target != "" && len(i.Target) <= MaxTargetBytes && !strings.Contains(i.Target, "\x00")
		if err != nil || !slices.Contains(kinds, i.Kind) || !ValidName(i.Name) || len(r) == MaxItems || i.IsLink() && !isTarget || (i.Kind == Earlier || i.IsOriginal) && !ValidName(i.Target) {
			return nil, ErrBadRecord
		}
		r = append(r, i)
	}
	return r.Sorted(), nil
}

// IsLink reports whether the job had a link under the item's name.
func (i Item) IsLink() bool { return i.Kind == Link || i.Kind == CopiedLink }

// A Meeting is what becomes of an item if the lab has since changed its own file of that name.
type Meeting int

// The meetings.
const (
	// Stands is for an item that hides no file of the lab's.
	Stands Meeting = iota
	// GivesWay is for one with which no contents are lost. The job has the lab's file.
	GivesWay
	// Disputed is for one between which and the lab's only the lab can choose.
	Disputed
)

// MeetsEdit is the one rule for that. `exec` applies it to what it finds in the lab's folder, and a sweep's job to [EditedName].
func (i Item) MeetsEdit() Meeting {
	switch {
	case i.Kind == Removed || i.Kind == Dropped || i.Kind == ModeOnly:
		return GivesWay
	case i.Kind == Withdrawn || i.Name == "stdout" || i.Name == "stderr":
		return Stands
	}
	return Disputed
}

// A Held describes a name in an output.
type Held struct{ Dir, Executable bool }

// Start turns the record of an output that holds these names into that from which a job starts, if it is given from under a name.
func (r Record) Start(held map[string]Held, from, name string) (start Record) {
	said, copies := map[string]Item{}, map[string]bool{}
	top, isOneFile := held[from]
	isOneFile = isOneFile && !top.Dir
	originals, mustStay := r.originals(held, from, name)
	for _, i := range r {
		ours, isGiven := rebase(i.Name, from, name)
		_, staysInside := rebase(path.Join(path.Dir(i.Name), i.Target), from, name)
		switch h, isHeld := held[i.Name]; {
		case !isGiven || !ValidName(ours) || isOneFile && i.Name != from || i.IsOriginal:
			continue
		case i.Kind == File:
			said[i.Name] = i
			continue
		case i.Kind == CopiedLink && (!isHeld || mustStay[i.Name] || from != "." && (i.Name == from || !staysInside || path.IsAbs(i.Target))): // only the copy has what it led to
			continue
		case i.Kind == CopiedLink:
			copies[i.Name] = true
		case isHeld && !(h.Dir && (i.Kind == Removed || i.Kind == Directory || i.Kind == ModeOnly)): // the lab has put something there
			continue
		case i.Kind == Link && i.Name == from && !path.IsAbs(i.Target):
			i = r.takenLink(i, name)
		case from != name && (i.Kind == Removed || i.Kind == ModeOnly): // that is about the lab's file of the old name
			continue
		case from != name && i.Kind == Link && !path.IsAbs(i.Target) && path.Join(path.Dir(i.Name), i.Target) == ours:
			start = append(start, r.leftAt(ours, held)...)
			continue
		}
		if from != name && i.Kind == Link {
			i.Time, i.Size = NoTime, 0
		}
		i.Name = ours
		start = append(start, i)
	}
	fileOf := func(ours, theirs string) Item {
		i := said[theirs]
		if i.Mode&ownerExecutes != 0 != held[theirs].Executable { // the lab has changed it since
			i.Mode = 0
		}
		return Item{Kind: File, Name: ours, Mode: i.Mode, Time: i.Time, Target: theirs, Twin: i.Twin}
	}
	isRestored := map[string]bool{}
	for _, o := range originals {
		if IsAtOrBelow(copies, o.Target) && !isRestored[o.Name] {
			i := fileOf(o.Name, o.Target)
			i.IsOriginal, isRestored[o.Name] = true, true
			start = append(start, i)
		}
	}
	for _, theirs := range slices.Sorted(maps.Keys(held)) {
		switch ours, isGiven := rebase(theirs, from, name); {
		case !isGiven || !ValidName(ours):
		case from == "." && (theirs == RecordName || theirs == LinksName) || IsAtOrBelow(copies, theirs):
			start = append(start, Item{Kind: Withdrawn, Name: ours})
		case held[theirs].Dir:
			start = append(start, Item{Kind: Directory, Name: ours})
		default:
			start = append(start, fileOf(ours, theirs))
		}
	}
	return start.Sorted()
}

// originals returns those that a job can get back from their copies. Each other copy must stay one, so mustStay has its name and those above it.
func (r Record) originals(held map[string]Held, from, name string) (originals Record, mustStay map[string]bool) {
	mustStay = map[string]bool{}
	for _, i := range r {
		if !i.IsOriginal {
			continue
		}
		_, isGiven := rebase(i.Name, from, name)
		_, isReplaced := held[i.Name]
		if h, hasCopy := held[i.Target]; hasCopy && !h.Dir && isGiven && from == name && !isReplaced {
			originals = append(originals, i)
			continue
		}
		for above := i.Target; above != "."; above = path.Dir(above) {
			mustStay[above] = true
		}
	}
	return originals, mustStay
}

// leftAt returns what a job has for a link that it takes under the very name to which that leads. Nothing stands for the lab's own file.
func (r Record) leftAt(name string, held map[string]Held) (left Record) {
	for _, i := range r.below(name, held) {
		if i.Kind != Link || path.IsAbs(i.Target) {
			left = append(left, i)
			continue
		}
		// The job is not given the rest of that folder, so such a link would lead to the lab's file in place of an older night's.
		end := r.endOf(i.Name)
		behind := r.below(end, held)
		if at := slices.IndexFunc(behind, func(b Item) bool { return b.Name == end && (b.Kind == Earlier || b.Kind == Dropped) }); at >= 0 {
			behind[at].Name = i.Name
			left = append(left, behind[at])
		} else if _, isLeft := rebase(end, name, "."); isLeft || len(behind) == 0 && end == path.Join(path.Dir(i.Name), i.Target) {
			left = append(left, i)
		} else if i.Target = strings.Repeat("../", strings.Count(i.Name, "/")) + end; len(left)+len(behind) < MaxItems {
			left = append(append(left, i), behind...)
		}
	}
	return left
}

// below returns the items at and below a name, for a job that is given none of the output's files there. It fails if it reads one.
func (r Record) below(name string, held map[string]Held) Record {
	if _, isHeld := held[name]; isHeld && name != "." {
		return Record{{Kind: Earlier, Name: name, Target: name, Size: 1}}
	}
	items := slices.Concat(r.between(name, name+"\x00"), r.between(name+"/", name+"0"))
	return slices.DeleteFunc(items, func(i Item) bool { return i.Kind == File || i.Kind == CopiedLink })
}

func (r Record) between(from, to string) Record {
	first := func(name string) int { return sort.Search(len(r), func(at int) bool { return r[at].Name >= name }) }
	return r[first(from):first(to)]
}

// endOf returns the name to which the record's relative links lead another.
func (r Record) endOf(name string) string {
	return BehindLinks(name, func(link string) string {
		for _, i := range r.between(link, link+"\x00") {
			if i.IsLink() {
				return i.Target
			}
		}
		return ""
	})
}

// BehindLinks returns the name to which the relative ones among some links lead another. targetOf returns "" for what is no link.
func BehindLinks(name string, targetOf func(link string) string) string {
	for link, left := name, MaxLinksInPath; link != path.Dir(link) && left > 0; {
		if target := targetOf(link); target == "" || path.IsAbs(target) {
			link = path.Dir(link)
		} else {
			name = path.Join(path.Dir(link), target, name[len(link):])
			link, left = name, left-1
		}
	}
	return name
}

// MaxLinksInPath is as in Linux.
const MaxLinksInPath = 40

// takenLink returns what a job has for a link that it takes by itself, under a name. It must not dangle for want of the rest of the folder.
func (r Record) takenLink(link Item, name string) Item {
	for range MaxLinksInPath {
		end := path.Join(path.Dir(link.Name), link.Target)
		at := slices.IndexFunc(r, func(i Item) bool { return i.Name == end && (i.Kind == Earlier || i.Kind == Dropped || i.Kind == Link) })
		switch {
		case at >= 0 && r[at].Kind == Link && !path.IsAbs(r[at].Target):
			link = r[at]
			continue
		case at >= 0:
			return r[at]
		case end == name: // last night was given that file, and no output has it. So the job fails if it reads it.
			return Item{Kind: Earlier, Target: link.Name, Size: 1}
		case path.Dir(name) != path.Dir(link.Name):
			link.Target = strings.Repeat("../", strings.Count(name, "/")) + end
		}
		break
	}
	return link
}

// DateDropped dates the files that a night has written and not kept, among those that it has kept. Their own times would make its output depend on its clock.
// timeOf returns the time of a file of the output, or zero.
func (r Record) DateDropped(end int64, timeOf func(name string) int64) {
	for at, i := range r {
		switch {
		case i.Kind != Dropped || i.Time != 0:
			continue
		case ValidName(i.Target):
			r[at].Time = min(cmp.Or(timeOf(i.Target), end), end) - int64(i.Nights)
		default:
			r[at].Time = end + int64(i.Nights)
		}
		r[at].Target, r[at].Nights = "", 0
	}
}

// Shortened returns a start that says the same to a job which is given this record. A night may have thousands of jobs, each with a long history.
func (r Record) Shortened(given Record) Record {
	count, has, omitted := map[string]int{}, map[Item]bool{}, map[Item]bool{}
	for _, i := range r {
		count[i.Name], has[i] = count[i.Name]+1, true
	}
	for _, i := range given {
		if i.Kind == Earlier && count[i.Name] == 0 {
			return r
		} else if i.Kind == Earlier && count[i.Name] == 1 && has[i] {
			omitted[i] = true
		}
	}
	if len(omitted) == 0 || !has[Item{Kind: Withdrawn, Name: RecordName}] { // which shows that the job has that very record
		return r
	}
	return append(slices.DeleteFunc(slices.Clone(r), func(i Item) bool { return omitted[i] }), Item{Kind: Rest, Name: RecordName})
}

// completed is the reverse of [Record.Shortened].
func (r Record) completed(given Record) Record {
	named := map[string]bool{}
	for _, i := range r {
		named[i.Name] = true
	}
	given = slices.DeleteFunc(given, func(i Item) bool { return i.Kind != Earlier || named[i.Name] })
	return append(slices.DeleteFunc(r, Item.isRest), given...).Sorted()
}

func (i Item) isRest() bool { return i.Kind == Rest }

const ownerExecutes = 0o100

// IsAtOrBelow reports whether a set has a name, or a directory above it.
func IsAtOrBelow(set map[string]bool, name string) bool {
	for ; name != "." && name != "/"; name = path.Dir(name) {
		if set[name] {
			return true
		}
	}
	return false
}

// Hides reports whether a [Removed] item is about a given file with this time. One with another has been made since.
func (i Item) Hides(givenTime int64) bool { return cmp.Or(i.GivenTime, givenTime) == givenTime }
