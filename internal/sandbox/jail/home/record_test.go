package home

import (
	"os"
	"testing"
)

func TestADirectoryInTheLabsScratchIsNotTakenForMissing(t *testing.T) {
	dir, err := os.MkdirTemp(scratchDirectory, "twinstep-")
	if err != nil {
		t.Skip(err)
	}
	defer os.Remove(dir)
	r := &Recorder{Tree: &Tree{Folder: "/lab", Entries: map[string]*Entry{scratchDirectory: {Kind: Directory}}}}
	if r.NoteUnsent(nil); !r.IsUnsent(dir) || r.IsReplaceable(dir) {
		t.Errorf("a job would be told that %s is not there", dir)
	}
}
