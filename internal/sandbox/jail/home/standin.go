package home

import (
	"os"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/mpi"
)

// A few of the lab's files do not travel as they are.

// standIn returns the text that takes the place of a file, if that is known from its name.
func (r *Recorder) standIn(name string) ([]byte, bool) {
	if name == UsersFile || name == groupsFile {
		return []byte(ownLineOf(name)), true
	} else if lines := pythonLinesFor(name); lines != "" && r.runsAnyPython() {
		data, err := os.ReadFile(r.HostPath(name))
		return append(data, lines...), err == nil
	}
	return nil, false
}

// UsersAndGroups returns, by path, the texts of those two lists, if the trial has met them.
func (t *Tree) UsersAndGroups() map[string][]byte {
	texts := map[string][]byte{}
	for _, name := range []string{UsersFile, groupsFile} {
		if e := t.Entries[name]; e != nil && e.Sent {
			texts[name] = []byte(ownLineOf(name))
		}
	}
	return texts
}

// dateStandIn is for any file that has just been described.
func dateStandIn(name string, e *Entry) {
	if name == UsersFile || name == groupsFile {
		*e = Entry{Kind: File}
	} else if pythonLinesFor(name) == python2Lines { // which judges the compiled form by the time alone
		e.Time += int64(time.Second)
	}
}

// replacementFor is [Recorder.standIn] that also looks into the files which may be MPI's.
func (r *Recorder) replacementFor(name string) ([]byte, bool) {
	if text, ok := r.standIn(name); ok || !mpi.MayReplace(name) {
		return text, ok
	}
	const mostBytes = 256 << 20
	if info, err := os.Stat(r.HostPath(name)); err != nil || info.Size() > mostBytes {
		return nil, false
	}
	data, _ := os.ReadFile(r.HostPath(name))
	return mpi.Replace(name, data)
}
