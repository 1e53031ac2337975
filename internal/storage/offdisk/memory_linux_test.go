package offdisk

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderThatARebootEmptiesIsTheLastChoice(t *testing.T) {
	data, home := t.TempDir(), t.TempDir()
	memory, err := os.MkdirTemp("/dev/shm", "notes")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(memory)
	if !inMemory(memory) || inMemory(data) {
		t.Skip("this needs /dev/shm in memory, and temporary files on a disk")
	}
	if n := find(data, memory, filepath.Join(memory, "new"), home); filepath.Dir(n.Path()) != home {
		t.Errorf("it writes to %q", n.Path())
	}
	if n := find(data, memory); filepath.Dir(n.Path()) != memory {
		t.Errorf("with no other folder, it writes to %q", n.Path())
	}
}

func TestAFolderInMemoryKeepsTheNotesOfAContainerWhoseHomeIsNew(t *testing.T) {
	data := t.TempDir()
	memory, err := os.MkdirTemp("/dev/shm", "notes")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(memory)
	for _, suffix := range []string{noteSuffix, ".list"} {
		if err := find(data, memory, t.TempDir()).WriteFile(suffix, []byte("confirmed")); err != nil {
			t.Fatal(err)
		}
		if text := own(t, find(data, memory, t.TempDir()), suffix); text != "confirmed" {
			t.Errorf("%s reads %q", suffix, text)
		}
	}
}
