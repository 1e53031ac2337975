package home

import (
	"cmp"
	"encoding/hex"
	"maps"
)

// A Kind is what is at a path.
type Kind uint8

// The kinds. Forbidden is a path that the lab itself may not look at.
const (
	Missing Kind = iota + 1
	Forbidden
	Directory
	File
	Link
)

// An Entry is what the trial has learned about one path.
type Entry struct {
	Kind Kind `json:"kind"`
	// Size is a file's. Time is that of the last change, in nanoseconds since 1970.
	Size       uint64 `json:"size,omitzero"`
	Time       int64  `json:"time,omitzero"`
	Executable bool   `json:"executable,omitzero"`
	// Mode has the permissions of a file or a directory in the folder, unless they are the usual ones.
	Mode uint32 `json:"mode,omitzero"`
	// ReadOnly says that the lab may not write to a directory, or to a file. For its own files in the folder, Mode says that.
	ReadOnly bool `json:"read_only,omitzero"`
	// Unreadable says that it may not open a file, or list a directory. Foreign says that it may not change the mode of a read-only directory.
	Unreadable bool `json:"unreadable,omitzero"`
	Foreign    bool `json:"foreign,omitzero"`
	// Sent says that the file's Data travels, and Library that it is loaded as code.
	Sent    bool   `json:"sent,omitzero"`
	Library bool   `json:"library,omitzero"`
	Data    []byte `json:"-"`
	// Stored is the root of the chunks that hold its Size bytes, in place of Data. See stored.go.
	Stored []byte `json:"stored,omitzero"`
	// Digest is that of a file that does not travel, if the trial was given one in its place. See [Tree.TimeOf].
	Digest []byte `json:"digest,omitzero"`
	// Inode is the same for two names of one file. It is zero for a file that has only one.
	Inode uint64 `json:"inode,omitzero"`
	// Links says how many names such a file has.
	Links uint64 `json:"links,omitzero"`
	// IsPipe is for a file that is a named pipe. It cannot be read.
	IsPipe bool `json:"is_pipe,omitzero"`
	// Target is a link's.
	Target string `json:"target,omitzero"`
	// Names are all that a directory holds. It is nil unless the trial has listed it.
	Names map[string]Kind `json:"names,omitzero"`
	// Unlisted says that a directory of the folder could not be listed, so [Tree.Unsent] lacks its names.
	Unlisted bool `json:"unlisted,omitzero"`
	// OddNames are those of them that are not UTF-8, in hexadecimal, since JSON would change them.
	OddNames map[string]Kind `json:"odd_names,omitzero"`

	sha256 []byte // of a file that is stored, on the lab's machine
}

// Listing returns a directory's Names and OddNames together.
func (e *Entry) Listing() map[string]Kind {
	if len(e.OddNames) == 0 {
		return e.Names
	}
	names := map[string]Kind{}
	maps.Copy(names, e.Names)
	for encoded, kind := range e.OddNames {
		name, _ := hex.DecodeString(encoded)
		names[string(name)] = max(kind, names[string(name)]) // in any order, though a submitter may spell a name twice
	}
	return names
}

// Permissions returns a file's mode.
func (e *Entry) Permissions() uint32 {
	if e.Mode == 0 && e.Executable {
		return 0o755
	}
	return cmp.Or(e.Mode, 0o644) & 0o7777
}

func (e *Entry) kindOf(name string) Kind {
	return cmp.Or(e.Names[name], e.OddNames[hex.EncodeToString([]byte(name))])
}
