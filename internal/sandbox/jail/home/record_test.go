package home

import (
	"os"
	"path/filepath"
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

// A receipt would list /home/lab/data/table, or an input of that name, while a job that opened it read another file.
func TestNoLinkMayLeadAJobPastTheFilesThatItIsGiven(t *testing.T) {
	check := func(link string, paths ...string) error {
		tree := &Tree{Executable: "/x", Args: []string{"x"}, Folder: "/home/lab", Entries: map[string]*Entry{"/x": {Kind: File, Sent: true}}}
		for _, name := range paths {
			tree.Entries[name] = &Entry{Kind: Directory}
		}
		tree.Entries[link] = &Entry{Kind: Link, Target: "/fake"}
		return tree.Check()
	}
	if err := check("/home/lab/data", "/home", "/home/lab"); err != nil {
		t.Error(err)
	}
	for what, err := range map[string]error{
		"above an entry":     check("/home/lab/data", "/home", "/home/lab", "/home/lab/data/table"),
		"far above an entry": check("/home/lab/data", "/home", "/home/lab", "/home/lab/data/2024/table"),
		"above the folder":   check("/home"),
	} {
		if err == nil {
			t.Errorf("a link %s passed", what)
		}
	}
}

func TestInstalledSoftwareIsNotRunBareIfItsTrialHadArguments(t *testing.T) {
	r := &Recorder{Tree: &Tree{Folder: t.TempDir(), Executable: "/usr/bin/python3.11", Args: []string{"python3"}}}
	if r.NoteTrialsOwn([]string{"-m", "heat"}, nil); r.Script == "" {
		t.Error("a job with no arguments would run only the interpreter")
	}
}

func TestNothingIsTakenForMissingInADirectoryThatCouldNotBeListed(t *testing.T) {
	folder := t.TempDir()
	r := &Recorder{Tree: &Tree{Folder: folder, Entries: map[string]*Entry{folder: {Kind: Directory}, folder + "/shared": {Kind: Directory}}}}
	for _, name := range []string{"shared", "unasked"} { // even root cannot list a link to itself
		if err := os.Symlink(name, filepath.Join(folder, name)); err != nil {
			t.Skip(err)
		}
	}
	r.NoteUnsent(nil)
	r.NoteBelow()
	for _, name := range []string{folder + "/shared/volcano", folder + "/unasked/volcano"} {
		if e, err := r.Find(name); err != Unasked(name) {
			t.Errorf("%s gave %v, %v", name, e, err)
		}
	}
}
