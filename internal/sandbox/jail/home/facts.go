package home

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail/mpi"
)

// A Fact is all that a job can learn from an [Entry], but for the names of a directory, and the time of that or of a link.
type Fact struct {
	Kind       Kind   `json:"kind"`
	Size       uint64 `json:"size,omitzero"`
	Time       int64  `json:"time,omitzero"`
	Executable bool   `json:"executable,omitzero"`
	Mode       uint32 `json:"mode,omitzero"`
	ReadOnly   bool   `json:"read_only,omitzero"`
	Unreadable bool   `json:"unreadable,omitzero"`
	Target     string `json:"target,omitzero"`
	// SHA256 is that of the bytes that travel, if any do.
	SHA256 string `json:"sha256,omitzero"`
}

// Fact returns what the entry says.
func (e *Entry) Fact() Fact {
	if e.Kind != File {
		return Fact{Kind: e.Kind, ReadOnly: e.ReadOnly, Unreadable: e.Unreadable, Target: e.Target}
	}
	f := Fact{Kind: File, Size: e.Size, Time: e.Time, Executable: e.Executable, Mode: e.Mode, ReadOnly: e.ReadOnly, Unreadable: e.Unreadable}
	if e.Stored != nil || e.Sent && e.sha256 != nil {
		f.SHA256 = fmt.Sprintf("%x", e.sha256)
	} else if e.Sent {
		f.SHA256 = fmt.Sprintf("%x", sha256.Sum256(e.Data))
	}
	return f
}

// Agrees reports whether two facts can be of the same file, although only one may know its contents.
func (f Fact) Agrees(other Fact) bool {
	if (f.SHA256 == "") != (other.SHA256 == "") {
		// A library of MPI gets another size when it is read, and so replaced.
		f.SHA256, f.Size = other.SHA256, other.Size
	}
	return f == other
}

// WithTodaysStandIn brings up to date the fact of a part of MPI, or of the lab's user. That has the size and digest of what travels in its place, which each release may change.
func (r *Recorder) WithTodaysStandIn(name string, f Fact) Fact {
	if f.SHA256 == "" || !mpi.MayReplace(name) && !isEarlierLineOf(name, f) {
		return f
	} else if ours, isReplaced := r.replacementFor(name); isReplaced {
		f.Size, f.SHA256 = uint64(len(ours)), fmt.Sprintf("%x", sha256.Sum256(ours))
	}
	return f
}

// isEarlierLineOf is true of the same user or group as earlier releases spelled it, with no further groups and with the shell sh.
func isEarlierLineOf(name string, f Fact) bool {
	if name != UsersFile && name != groupsFile {
		return false
	}
	line, _, _ := strings.Cut(ownLineOf(name), "\n")
	if name == UsersFile {
		line = line[:strings.LastIndex(line, ":")] + ":/bin/sh"
	}
	return f.SHA256 == fmt.Sprintf("%x", sha256.Sum256([]byte(line+"\n")))
}

// Holds reports whether a trial that began now would learn the same of a path. It does not change the recorder.
func (r *Recorder) Holds(name string, f Fact) bool {
	return r.holds(name, f, false) || r.holds(name, f, true) // only a trial shows whether the program runs Python
}

func (r *Recorder) holds(name string, f Fact, assumesPython bool) bool {
	now := &Recorder{Options: r.Options, Tree: &Tree{Folder: r.Folder, Executable: r.Executable, Entries: map[string]*Entry{}}, links: map[string]string{}}
	now.recorder, now.assumesPython = now, assumesPython
	e, err := now.Find(name)
	if err == nil && f.SHA256 != "" {
		_, err = now.Send(name)
	}
	return err == nil && e.Fact() == f
}

// Digest is the same for two trials that found the same, but for the files' contents. It leaves out what changes by itself: the
// date, the other names in /tmp, /dev/shm, the home and beside an image, and the times of those, of the folder and of the directories above them.
func (t *Tree) Digest() [sha256.Size]byte {
	steady := *t
	steady.Began, steady.BesideImage, steady.SharedWithImage, steady.Entries = 0, nil, nil, maps.Clone(t.Entries)
	steady.Unsent = slices.DeleteFunc(slices.Clone(t.Unsent), func(sum uint32) bool { return t.inScratch[sum] })
	for name, e := range t.Entries {
		if Within(name, t.Folder) || IsScratchTop(name) || slices.ContainsFunc(t.Homes, func(dir string) bool { return Within(name, dir) }) {
			timeless := *e
			timeless.Time, steady.Entries[name] = 0, &timeless
		}
	}
	text, _ := json.Marshal(steady)
	return sha256.Sum256(text)
}
