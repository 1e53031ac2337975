package home

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
)

// Epoch returns the whole second at which the program's clock begins, in nanoseconds since 1970.
func (t *Tree) Epoch() int64 {
	return int64((time.Duration(t.Began) + time.Second - 1).Truncate(time.Second))
}

// HasOwnTime reports whether an entry is of a directory or a link of the lab's own, whose time changes though no file does.
func HasOwnTime(name string, e *Entry) bool {
	return (e.Kind == Directory || e.Kind == Link) && IsLabsOwn(name+"/")
}

// TimeOf returns the time of a file or directory that a job is given at a path, and what a file is to the lab.
//
// That is its own time, if it has one. Only a file that could be mistaken for the lab's by its size and its whole
// seconds is a second newer, because that is how Python judges its cache.
func (t *Tree) TimeOf(name string, given folder.Info) (int64, Role) {
	changed := given.Time
	if changed == 0 || folder.IsRank(changed) { // another job's output is a fresh copy, made in the order of its files
		changed += t.Epoch()
	}
	changed = folder.RealTime(changed)
	if given.Dir {
		if e, _ := t.Find(name); e != nil && e.Kind == Directory && given.Time == 0 {
			changed = e.Time
		}
		return changed, 0
	}
	if given.IsOutput { // it has the time of its job, and the lab's copy of it that of the download
		return changed, Added
	}
	real, e, err := t.labsAt(name)
	if _, unasked := err.(Unasked); unasked {
		if t.hasStamp(stamp(name, given.Size, changed)) && t.isFrom(name, given) {
			return changed, Labs
		}
		return changed, Replacing
	} else if err != nil || e.Kind != File {
		return changed, Added
	}
	if t.recorder != nil && e.Digest == nil && !e.Sent { // now, because this member's file may differ in size and the next one's not
		e.Digest = DescribeFile(real).Contents.Append(nil)
	}
	const second = int64(time.Second)
	if e.Size != given.Size || e.Time/second != changed/second {
		return changed, Replacing
	}
	labs := e.Digest
	if e.Sent {
		labs = e.contents().Append(nil)
	}
	if labs != nil && !bytes.Equal(labs, given.Contents.Append(nil)) {
		return (changed/second + 1) * second, Replacing
	}
	return changed, Labs
}

// NoteGiven is told of a file that a job other than the trial's is given at a path. It sees to it that [Tree.TimeOf] can tell that from the lab's.
func (r *Recorder) NoteGiven(name string, given os.FileInfo) {
	real, err := filepath.EvalSymlinks(name)
	if e := r.Entries[real]; err == nil && e != nil && !e.Sent && e.Digest == nil && e.Size == uint64(given.Size()) && e.Time/int64(time.Second) == time.Unix(0, folder.Nanoseconds(given.ModTime())).Unix() {
		if labs, err := os.Stat(real); err == nil && !os.SameFile(labs, given) {
			e.Digest = DescribeFile(real).Contents.Append(nil)
		}
	}
}

// A job of a batch file may be given one of the lab's files at its own path, though the trial never asked for it. That replaces nothing.
func stamp(name string, size uint64, changed int64) uint32 {
	return checksum(fmt.Sprint(name, "/", size, "/", changed))
}

// isFrom reports whether a given file was read from this very path. Another may have the same size and time, as in an archive.
func (t *Tree) isFrom(name string, given folder.Info) bool {
	return given.Origin == folder.OriginOf(strings.TrimSuffix(name, "/"+given.Below)) || t.hasStamp(linkStamp(name, given.ReadFrom()))
}

// linkStamp says where a file in a linked folder really is, since an origin is a path with no link in it.
func linkStamp(name string, origin uint32) uint32 { return checksum(fmt.Sprint(name, "//", origin)) }

func (t *Tree) hasStamp(sum uint32) bool {
	_, found := slices.BinarySearch(t.Stamps, sum)
	return found
}

// ScriptLine returns the #! line of the lab's file at a path, with its end, or nil.
func (t *Tree) ScriptLine(name string) []byte {
	_, e, err := t.labsAt(name)
	if err != nil || !bytes.HasPrefix(e.Data, []byte("#!")) {
		return nil
	}
	return bytes.SplitAfterN(e.Data, []byte("\n"), 2)[0]
}

// IsExecutable reports whether a given file is a copy of the program's executable, if that is known.
func (t *Tree) IsExecutable(given folder.Info) bool {
	e := t.Entries[t.Executable]
	return e == nil || e.contents() == given.Contents
}

// labsAt returns what a path leads to on the lab's machine, whatever the trial was given there.
func (t *Tree) labsAt(name string) (string, *Entry, error) {
	find := func(name string) (*Entry, error) {
		if e := t.Entries[name]; e != nil {
			return e, nil
		}
		return t.Find(name)
	}
	name, err := Follow(name, true, find)
	if err != nil || IsMadeUp(name) {
		return name, missing, err
	}
	e, err := find(name)
	return name, e, err
}

// DescribeFile returns what a job's folder would say of one of this machine's files or directories, if the job was given it.
func DescribeFile(path string) folder.Info {
	stat, err := os.Stat(path)
	if err != nil {
		return folder.Info{}
	}
	info := folder.Info{Dir: stat.IsDir(), Time: folder.StoredTime(stat.ModTime()), Given: true}
	if !stat.Mode().IsRegular() {
		return info
	}
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		info.Size, info.Contents = uint64(stat.Size()), refOf(file)
	}
	return info
}

func refOf(contents io.Reader) (ref chunk.Ref) {
	var leaves []chunk.Digest
	for piece := make([]byte, chunk.MaxBytes); ; {
		n, _ := io.ReadFull(contents, piece)
		if n == 0 {
			return chunk.Ref{Size: ref.Size, Root: chunk.Join(chunk.Map{}, leaves)}
		}
		ref.Size, leaves = ref.Size+uint64(n), append(leaves, chunk.Sum(piece[:n]))
	}
}
